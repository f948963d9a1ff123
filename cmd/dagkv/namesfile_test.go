package main

import (
	"strings"
	"testing"
)

func TestNamesFileSkipsComments(t *testing.T) {
	names, err := parseNames(strings.NewReader("\ufeff# North\r\ntablet-1 # spare, broken\r\n\r\n van #3\t#\r\n\ufeffÅsa's van\nname"))
	if joined := strings.Join(names, "|"); err != nil || joined != "tablet-1|van #3|Åsa's van|name" {
		t.Errorf("got names %q and error %v", joined, err)
	}
}

func TestNamesFileRefusesWhatIsNoName(t *testing.T) {
	for content, expected := range map[string]string{
		"\r\nName\r\n----\r\ntablet-2\r\n": "line 2: \"Name\" looks like a column header",
		"Asset\n-----\ntablet-2":           "line 2: \"-----\" looks like the rule",
		"+------+\n| a    |":               "line 1: \"+------+\" looks like the rule",
		"a\nb\tnorth":                      "line 2: \"b\\tnorth\" looks like a row of a table",
		"a    north":                       "row of a table",
		"- a\n- b":                         "list marker",
		"1. a":                             "list marker",
		"'a'":                              "quoted",
		"a #spare":                         "comment",
		"a // spare":                       "comment",
		"North depot:\na":                  "title",
		strings.Repeat("tablet-1,", 9000):  "line 1: it exceeds",
		strings.Repeat("tablet-1,", 900):   "CSV row",
	} {
		if names, err := parseNames(strings.NewReader(content)); err == nil || !strings.Contains(err.Error(), expected) || len(err.Error()) > 300 {
			t.Errorf("%.40q: got names %q and error %.400v, expected a short error with %q", content, names, err, expected)
		}
	}
}
