package scenario

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const validGroups = "groups: [{name: relay, role: relay, count: 3, peers: [relay], peer_count: 1}, {name: tablet, role: tablet, count: 20}]\n"

func TestCommittedScenariosAreValid(t *testing.T) {
	for _, pattern := range []string{"../../../../scenarios/*.yaml", "../../../../scenarios/*/*.yaml"} {
		paths, _ := filepath.Glob(pattern)
		if len(paths) == 0 {
			t.Errorf("no file matches %s", pattern)
		}
		for _, path := range paths {
			if _, err := Load(path); err != nil {
				t.Error(err)
			}
		}
	}
}

func TestParseNamesTheMistake(t *testing.T) {
	for content, expected := range map[string]string{
		validGroups + "stesp: []":                              "stesp",
		validGroups + "steps: [{do: explode}]":                 "unknown action",
		validGroups + "steps: [{do: kill, nodes: [relay-3]}]":  `"relay-3"`,
		validGroups + "steps: [{do: kill, count: 24}]":         "count 24",
		validGroups + "steps: [{do: kill, every: 1s}]":         "repeat",
		validGroups + "steps: [{do: write, name: w}]":          "exactly one node",
		validGroups + "steps: [{do: withhold, write: w}]":      "earlier write",
		validGroups + "steps: [{do: restore}]":                 "earlier backup",
		"groups: [{name: t, role: tablet, peers: [t]}]":        "does not listen",
		"groups: [{name: r, role: relay, count: 99999999999}]": "above 5000",
	} {
		if _, err := Parse([]byte(content)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Parse(%q) returned %v, expected an error with %q", content, err, expected)
		}
	}
}

func TestMachinesAgreeOnRandomSelections(t *testing.T) {
	selectNames := func(repetition int) (names []string) {
		s, err := Parse([]byte("\ufeff" + validGroups + "steps:\r\n  - {do: kill, nodes: [tablet], count: 5}\r\n"))
		if err != nil {
			t.Fatal(err)
		}
		for _, n := range s.SelectNodes(0, repetition) {
			names = append(names, n.Name)
		}
		return names
	}
	if first := selectNames(0); len(first) != 5 || !slices.Equal(first, selectNames(0)) || slices.Equal(first, selectNames(1)) {
		t.Errorf("selections are %v, then %v, and %v for the next repetition", first, selectNames(0), selectNames(1))
	}
}
