package importfile

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func compareTexts(t *testing.T, options Options, previousText, currentText string) (operations []string, lines []int) {
	t.Helper()
	var spools []*Spool
	for _, text := range []string{previousText, currentText} {
		spool, err := Convert(strings.NewReader(text), options)
		if err != nil {
			t.Fatal(err)
		}
		defer spool.Remove()
		spools = append(spools, spool)
	}
	changes, err := spools[1].CompareWithPrevious(t.Context(), spools[0])
	if err == nil {
		operations, lines, err = listOperations(t, changes)
	}
	if err != nil {
		t.Fatal(err)
	}
	return operations, lines
}

func TestComparisonKeepsOnlyChanges(t *testing.T) {
	operations, _ := compareTexts(t, Options{Format: FormatJSONLines},
		`{"key":"same","value":"text"} {"key":"text","value":"1"} {"key":"document","value":{"a":0}} {"key":"document","value":{"a":1}}
		{"key":"gone","delete":true} {"key":"deleted","value":{}} {"key":"revived","delete":true} {"key":"broken","value":"{"} {"key":"omitted","value":{}}`,
		`{"key":"same","value":"text"} {"key":"text","value":"2"} {"key":"document","value":{"a":2}} {"key":"new","value":{}}
		{"key":"gone","delete":true} {"key":"deleted","delete":true} {"key":"revived","value":{}} {"key":"broken","value":{}}`)
	if expected := []string{"text=2", `document={"a":2} was {"a":1}`, "new={} was {}", "deleted deleted", "revived={}", "broken={}"}; !slices.Equal(operations, expected) {
		t.Errorf("got %q, expected %q", operations, expected)
	}
	checkRefusals(t, Options{Format: FormatJSONLines, NeedsUniqueKeys: true}, map[string]string{`{"key":"a","value":"1"} {"key":"a","value":"2"}`: "record 1 has the same key"})
}

func TestComparisonFindsEveryRowInAnyOrder(t *testing.T) {
	const rowCount, changedID = 3 * bucketCount * pageEntries, 7
	var previous, current strings.Builder
	for i := range rowCount {
		fmt.Fprintf(&previous, "%d,open\n", i)
		fmt.Fprintf(&current, "%d,open\n", rowCount-1-i)
	}
	changed := strings.Replace(current.String(), "\n7,open", "\n7,done", 1)
	operations, lines := compareTexts(t, csvOptions, "id,status\n"+previous.String(), "id,status\n"+changed)
	if !slices.Equal(operations, []string{`o/7={"id":"7","status":"done"} was {"id":"7","status":"open"}`}) || lines[0] != rowCount-changedID+1 {
		t.Errorf("got %.200q in the lines %v, expected only the row %d", operations[:min(len(operations), 3)], lines[:min(len(lines), 3)], changedID)
	}
}
