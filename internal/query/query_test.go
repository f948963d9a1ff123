package query

import (
	"strings"
	"testing"
)

func TestEncodingKeepsTheOrderOfValues(t *testing.T) {
	long := strings.Repeat("a", MaxOrderedBytes)
	// The values of one group are equal.
	groups := [][]string{
		{"null"}, {"false"}, {"true"}, {"-1e400"}, {"-12"}, {"-1.25"}, {"-1.2", "-12e-1"}, {"-0.001"}, {"0", "-0", "0.0e5"}, {"1e-9"}, {"0.5", "5E-1"},
		{"1", "1.0", "0.1e+1"}, {"9"}, {"10", "1e1"}, {"9007199254740992"}, {"9007199254740993"}, {"1e99999999999999999999"},
		{`""`}, {`"\u0000"`}, {`"10"`}, {`"9"`}, {`"a"`, `"\u0061"`}, {`"` + long + `"`}, {`"` + long + `a"`}, {`"ab"`}, {`"å"`}, {"[1]", "{}"},
	}
	previous := ""
	for _, group := range groups {
		encoded := string(appendValue(nil, []byte(group[0])))
		if previous != "" && previous+afterAll >= encoded {
			t.Errorf("%.20s does not sort after all entries of the previous value", group[0])
		}
		for _, text := range group {
			if string(appendValue(nil, []byte(text))) != encoded {
				t.Errorf("%s differs from %s", text, group[0])
			}
		}
		previous = encoded
	}
}

func TestMembersFollowJSONPointers(t *testing.T) {
	const object = `{"skipped":{"a/b":0},"a/b":{"~":[5,{"c":"x"}]},"n":1,"twice":{"a":1,"a":2,"b":{"c":3},"b":{}}}`
	for member, expected := range map[string]string{
		"/a~1b/~0/1/c": `"x"`, "/a~1b/~0/0": "5", "/a~1b/~0/2": "null", "/n/x": "null", "/absent": "null", "n": "1", "/skipped": "{}",
		"/twice/a": "2", "/twice/b/c": "null",
	} {
		encoder := memberEncoder{paths: Definition{Members: []string{member}}.listPaths()}
		if actual := encoder.encodeMembers([]byte(object)); actual != string(appendValue(nil, []byte(expected))) {
			t.Errorf("member %s is %q, expected the encoding of %s", member, actual, expected)
		}
	}
}

func TestInvalidDefinitionsAndConditionsAreRefused(t *testing.T) {
	valid := Definition{Name: "jobs", Members: []string{"/a"}}
	for _, definitions := range [][]Definition{{valid, valid}, {{Name: "a/b", Members: valid.Members}}, {{Name: "a"}}, {{Name: "a", Members: []string{"/~2"}}}} {
		if ValidateDefinitions(definitions) == nil {
			t.Errorf("the definitions %v are accepted", definitions)
		}
	}
	one := []byte("1")
	for _, conditions := range []Conditions{
		{Equal: [][]byte{one, one}}, {Equal: [][]byte{one}, From: one}, {Equal: [][]byte{[]byte("open")}}, {Equal: [][]byte{[]byte("{}")}},
		{From: one, To: []byte(`"1"`)}, {To: []byte(`"` + strings.Repeat("a", MaxOrderedBytes+1) + `"`)}, {StartAfter: [][]byte{[]byte(`"key"`)}}, {StartAfter: [][]byte{one, one}},
	} {
		if _, err := valid.Select(conditions); err == nil {
			t.Errorf("the conditions %q are accepted", conditions)
		}
	}
}
