package importfile

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"golang.org/x/text/encoding/unicode"

	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

// convertText returns "KEY=VALUE" for each put and "KEY deleted" for each delete, and the line of each.
func convertText(t *testing.T, input io.Reader, options Options) (operations []string, lines []int, err error) {
	t.Helper()
	spool, err := Convert(input, options)
	if err != nil {
		return nil, nil, err
	}
	return listOperations(t, spool)
}

// listOperations removes spool. An operation with a previous value ends with " was PREVIOUS".
func listOperations(t *testing.T, spool *Spool) (operations []string, lines []int, err error) {
	t.Helper()
	defer spool.Remove()
	text, err := io.ReadAll(spool.NewReader())
	for index, line := range bytes.Split(text, []byte("\n")) {
		if len(line) == 0 {
			continue
		}
		operation, err := new(protocol.LineDecoder).DecodeOperation(line)
		if err != nil {
			t.Fatalf("the converted line %s is invalid: %v", line, err)
		}
		description := operation.Key + "=" + string(operation.Value)
		if operation.Delete {
			description = operation.Key + " deleted"
		}
		if operation.Previous != nil {
			description += " was " + string(operation.Previous)
		}
		operations, lines = append(operations, description), append(lines, index+1)
	}
	return operations, lines, err
}

func checkOperations(t *testing.T, options Options, input string, expected ...string) {
	t.Helper()
	for _, reader := range []io.Reader{strings.NewReader(input), iotest.OneByteReader(strings.NewReader(input))} {
		if operations, _, err := convertText(t, reader, options); err != nil || !slices.Equal(operations, expected) {
			t.Errorf("%.300q: got %q and the error %v, expected %q", input, operations, err, expected)
			return
		}
	}
}

// checkRefusals takes each input, and a part of its error.
func checkRefusals(t *testing.T, options Options, expectedErrors map[string]string) {
	t.Helper()
	for input, expected := range expectedErrors {
		if operations, _, err := convertText(t, strings.NewReader(input), options); err == nil || !strings.Contains(err.Error(), expected) || len(err.Error()) > 500 {
			t.Errorf("%.200q: got %.200q and the error %.600v, expected a short error with %q", input, operations, err, expected)
		}
	}
}

// readSample returns the output of etcd 3.4.16 or mongoexport 100.13.0 for a few records.
func readSample(t *testing.T, name string) string {
	t.Helper()
	content, err := os.ReadFile(filepath.Join("testdata", name))
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

func encodeUTF16(text string, mark unicode.BOMPolicy) string {
	encoded, _ := unicode.UTF16(unicode.LittleEndian, mark).NewEncoder().String(text)
	return encoded
}

func TestOptionsAreChecked(t *testing.T) {
	for options, expected := range map[Options]string{
		{Format: FormatCSV}:                          "needs --key",
		{Format: FormatCSV, KeyTemplate: "id"}:       "at least one",
		{Format: FormatCSV, KeyTemplate: "{id}/{"}:   "each pair of braces",
		{Format: FormatEtcd, KeyTemplate: "{id}"}:    "takes no --key",
		{Format: FormatJSON, Encoding: "klingon"}:    "is unknown",
		{Format: FormatJSON, Encoding: "shift_jis"}:  "not valid in --encoding shift_jis",
		{Format: FormatJSON, KeyTemplate: "a/{key}"}: "not UTF-8",
	} {
		checkRefusals(t, options, map[string]string{"{\"key\":\"\xff\"}": expected})
	}
}

func TestConversionLeavesNoTemporaryFile(t *testing.T) {
	directory := t.TempDir()
	t.Setenv("TMPDIR", directory)
	checkOperations(t, csvOptions, "id\n1\n", `o/1={"id":"1"}`)
	checkRefusals(t, csvOptions, map[string]string{"id\n1\n2,3": "line 3"})
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Errorf("the temporary directory has %v, with the error %v", entries, err)
	}
}

func TestDuplicateKeyIsFoundInALargeFile(t *testing.T) {
	var text strings.Builder
	text.WriteString("id,task\n")
	const rowCount = bucketCount * chunkEntries * 5 / 4
	for i := range rowCount {
		fmt.Fprintf(&text, "%d,a\n", i)
	}
	checkRefusals(t, csvOptions, map[string]string{text.String() + "0,b\n1,b\n2,b": fmt.Sprintf("line %d: line 2 has the same key", rowCount+2)})
}

func TestReadErrorIsNotTakenForTheEnd(t *testing.T) {
	for options, text := range map[Options]string{
		csvOptions:              "id\n" + strings.Repeat("1\n", csvPrefixBytes),
		{Format: FormatJSON}:    strings.Repeat(`{"key":"a","value":"1"}`, 1000),
		{Format: FormatEtcd}:    "",
		{Format: FormatMongoDB}: strings.Repeat(`{"_id":1}`, 1000),
	} {
		_, _, err := convertText(t, io.MultiReader(strings.NewReader(text), iotest.ErrReader(os.ErrDeadlineExceeded)), options)
		if err == nil || !strings.Contains(err.Error(), os.ErrDeadlineExceeded.Error()) {
			t.Errorf("%+v: got the error %v, expected that of the input", options, err)
		}
	}
}

func TestHintFollowsTheContent(t *testing.T) {
	for prefix, expected := range map[string]string{
		"\x1f\x8b\x08":                                              "gzipped",
		strings.Repeat("\x00", 257) + "ustar":                       "restore",
		"\x3a\xa2\x65roots\x81":                                     "--format car",
		"\x1f\x00\x00\x00\x05_id\x00":                               "bsondump",
		"\ufeff [{\"key\":":                                         "array",
		encodeUTF16(`[{"key":`, unicode.UseBOM):                     "array",
		encodeUTF16(`{"key":`, unicode.IgnoreBOM):                   "UTF-16",
		"{\r\n  \"key\": \"a\"":                                     "several lines",
		"{\n  \"operations\": [":                                    "dagkv batch",
		`{"total_rows":2,"offset":0,"rows":[`:                       "CouchDB",
		`{"offset":0,"rows":[{"doc":{"_id":`:                        "CouchDB",
		`{"results":[{"seq":"1","id":"a","changes":[{"rev":"1-a"}]`: "CouchDB",
		`{"docs":[{"_id":"a","_rev":"1-a"}`:                         "CouchDB",
		`[{"_id":"a","_rev":"1-a"}]`:                                "CouchDB",
		`{"count":1,"header":{"cluster_id":1`:                       "etcd",
		`{"_id":{"$oid":"01"},"task":"flush"}`:                      "--format mongodb",
		`{ _id: ObjectId('01') }`:                                   "mongoexport",
		"key;value\r\na;1":                                          "--format csv",
		`{"id":"a","task":"flush","parts":[1]}`:                     "--key",
		`[{"id":"a"}]`:                                              "--key",
		`{"key":"a","value":{"_id":1}}`:                             "",
	} {
		if hint := FindHint([]byte(prefix), Options{Format: FormatJSONLines}); !strings.Contains(hint, expected) || expected == "" && hint != "" {
			t.Errorf("%.40q: got hint %q, expected %q", prefix, hint, expected)
		}
	}
}
