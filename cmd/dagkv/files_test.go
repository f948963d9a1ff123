package main

import (
	"bufio"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/httpapi/protocol"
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

func TestImportHintFollowsTheContent(t *testing.T) {
	for prefix, expected := range map[string]string{
		"\x1f\x8b\x08":                          "gzipped",
		strings.Repeat("\x00", 257) + "ustar":   "restore",
		"\x3a\xa2\x65roots\x81":                 "--format car",
		"\ufeff [{\"key\":":                     "array",
		"\xff\xfe[\x00{\x00":                    "array",
		"{\r\n  \"key\": \"a\"":                 "one line",
		"{\n  \"operations\": [":                "dagkv batch",
		`{"total_rows":2,"offset":0,"rows":[`:   "CouchDB",
		`{"_id":{"$oid":"01"},"task":"flush"}`:  "MongoDB",
		"key;value\r\na;1":                      "CSV",
		`{"key":"a","value":1}`:                 "",
		`{"id":"a","task":"flush","parts":[1]}`: "",
	} {
		if hint := findImportHint([]byte(prefix)); !strings.Contains(hint, expected) || expected == "" && hint != "" {
			t.Errorf("%.40q: got hint %q, expected %q", prefix, hint, expected)
		}
	}
}

func TestImportFormatsKeepEveryDigit(t *testing.T) {
	const document = `{"_id":"a","serial":9007199254740993,"price":1.10}`
	for _, test := range []struct{ format, input, expectedValue, expectedError string }{
		{"json", "\ufeff[\r\n{\"key\": \"a\",\r\n \"value\": " + strings.ReplaceAll(document, ",", ", ") + "}]\r\n", document, ""},
		{"json", `{"operations": [{"key": "a", "value": "done"}]}`, "done", ""},
		{"json", "{\n\"key\": \"a\",\n\"value\": 1e3\n}\n", "1e3", ""},
		{"couchdb", `{"total_rows":1,"offset":0,"rows":[{"id":"a","key":"a","value":{"rev":"1"},"doc":` + document + `}],"more":{"rows":[1]}}`, document, ""},
		{"couchdb", `{"id":"a","key":"a","value":{"rev":"1"},"doc":` + document + `}`, document, ""},
		{"mongodb", document, document, ""},
		{"mongodb", `[{"_id":{"$oid":"a"}}]`, `{"_id":{"$oid":"a"}}`, ""},
		{"etcd", `{"header":{"cluster_id":1},"kvs":[{"key":"YQ==","mod_revision":2,"value":"/w=="}],"count":1}`, "\xff", ""},
		{"mongodb", `{"_id":{"part":"a"}}`, "", "must be a string, an integer or an ObjectId"},
		{"etcd", `{"header":{},"kvs":[{"key":"YQ=="}],"more":true,"count":200}`, "", "lacks keys"},
		{"etcd", `{"key":"/w==","mod_revision":2}`, "", "record 1"},
		{"couchdb", `{"rows":[{"id":"a","key":"a","value":{"rev":"1"}}]}`, "", "include_docs"},
		{"json", `[{"key":"a","value":"1"}, 7]`, "", "record 2"},
		{"json", `[{"key":"a","value":"1"}`, "", "unexpected EOF"},
	} {
		var lines []byte
		err := documentFormats[test.format].convertToLines(strings.NewReader(test.input), func(input io.Reader) (err error) {
			lines, err = io.ReadAll(input)
			return err
		})
		if test.expectedError != "" {
			if err == nil || !strings.Contains(err.Error(), test.expectedError) {
				t.Errorf("%s: the error is %v, expected %q", test.input, err, test.expectedError)
			}
			continue
		}
		operation, decodeError := new(protocol.LineDecoder).DecodeOperation(lines)
		if err != nil || decodeError != nil || operation.Key != "a" || string(operation.Value) != test.expectedValue {
			t.Errorf("%s: got %q and the errors %v and %v, expected the value %s", test.input, lines, err, decodeError, test.expectedValue)
		}
	}
}

func TestDumpsWithNumericIDsAndDeletedDocuments(t *testing.T) {
	for _, test := range []struct {
		format, input, expectedKey string
		isDelete                   bool
	}{
		{"mongodb", `{"_id": 9007199254740993}`, "9007199254740993", false},
		{"mongodb", `{"_id": {"$numberLong": "-7"}}`, "-7", false},
		{"mongodb", `{"_id": "a\"b"}`, `a"b`, false},
		{"couchdb", `{"id":"a","key":"a","value":{"rev":"2","deleted":true},"doc":null}`, "a", true},
	} {
		err := documentFormats[test.format].convertToLines(strings.NewReader(test.input), func(input io.Reader) error {
			lines, _ := io.ReadAll(input)
			operation, err := new(protocol.LineDecoder).DecodeOperation(lines)
			if operation.Key != test.expectedKey || operation.Delete != test.isDelete {
				t.Errorf("%s: got %s, expected the key %q and delete=%v", test.input, lines, test.expectedKey, test.isDelete)
			}
			return err
		})
		if err != nil {
			t.Errorf("%s: %v", test.input, err)
		}
	}
}

func TestImportFormatsDropNoRecord(t *testing.T) {
	const objectID = `"65a1b2c3d4e5f60718293a4b"`
	for _, test := range []struct{ format, input, expectedError string }{
		{"json", `{"operations":[]} {"key":"a","value":"1"}`, `object 2 has no "operations"`},
		{"json", `{"operations":{"key":"a","value":"1"}}`, "not an array"},
		{"json", `{"operations":[]} "a"`, "not a JSON object"},
		{"json", `{"operations":null} {"operations":[]} [{"key":"a","value":"1"}]`, ""},
		{"couchdb", `{"rows":[]} {"error":"timeout"} {"rows":[]}`, `the error "timeout"`},
		{"couchdb", `{"rows":[],"error":"timeout"}`, `the error "timeout"`},
		{"etcd", `{"header":{},"count":5}`, `object 1 has no "kvs"`},
		{"etcd", `{"header":{}} {"key":"YQ=="}`, `object 2 has no "kvs"`},
		{"etcd", `{"header":{}} {"header":{},"count":0}`, ""},
		{"mongodb", `{"_id":{"$oid":` + objectID + `}} {"_id":` + objectID + `}`, "record 2: its \"_id\" differs"},
		{"mongodb", `{"_id":"\u0031042"} {"_id":1042}`, "record 2: its \"_id\" differs"},
		{"mongodb", `{"_id":1} {"_id":"2"} {"_id":{"$numberLong":"1"}} {"_id":"2"}`, ""},
	} {
		err := documentFormats[test.format].convertToLines(strings.NewReader(test.input), func(lines io.Reader) error {
			_, err := io.Copy(io.Discard, lines)
			return err
		})
		if (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("%s %s: got the error %v, expected %q", test.format, test.input, err, test.expectedError)
		}
	}
}

func TestImportOfARefusedBatchWritesNothing(t *testing.T) {
	const first, second = `{"key":"a","value":"1"}`, `{"key":"b","value":"2"}`
	large := strings.Repeat(`{"key":"a","value":"`+strings.Repeat("x", 1<<20)+`"},`, protocol.MaxBatchBodyBytes>>20+1)
	for _, test := range []struct {
		input, expectedError string
		expectedLineCount    int
	}{
		{`{"operations":[` + first + `],"dry_run":true}`, "no dry run; no operation", 0},
		{`{"operations":[` + first + `]} {"operations":[` + second + `],"if_absent":true}`, "is a condition", 1},
		{`{"operations":[` + first + `,7]}`, "the earlier records were saved", 1},
		{`{"operations":[` + first + `],"comment":"a"} [` + second + `]`, "", 2},
		{`{"operations":[` + large + first + `],"dry_run":true}`, "the earlier records were saved", protocol.MaxBatchBodyBytes>>20 + 2},
	} {
		var lines []byte
		err := documentFormats["json"].convertToLines(strings.NewReader(test.input), func(input io.Reader) (err error) {
			lines, err = io.ReadAll(input)
			return err
		})
		if (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("%.120s: got the error %v, expected %q", test.input, err, test.expectedError)
		}
		if lineCount := strings.Count(string(lines), "\n"); lineCount != test.expectedLineCount {
			t.Errorf("%.120s: got %d lines, expected %d", test.input, lineCount, test.expectedLineCount)
		}
	}
}

func TestIdleInputDelaysNoConvertedRecord(t *testing.T) {
	reader, writer := io.Pipe()
	defer writer.Close()
	timer := time.AfterFunc(scriptTimeout, func() { writer.CloseWithError(os.ErrDeadlineExceeded) })
	go func() {
		for _, text := range []string{` {"oper`, `ations":[{"key":"a","value":"1"}`} {
			_, _ = io.WriteString(writer, text)
		}
	}()
	_ = documentFormats["json"].convertToLines(reader, func(lines io.Reader) error {
		line, err := bufio.NewReader(lines).ReadString('\n')
		if isInTime := timer.Stop(); err != nil || !isInTime || !strings.Contains(line, `"key":"a"`) {
			t.Errorf("got the line %q and the error %v, expected the record before the end of the input", line, err)
		}
		return writer.Close()
	})
}
