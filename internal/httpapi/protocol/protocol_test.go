package protocol

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/workload"
)

var invalidOperations = map[string]string{
	`[{"key":"a","value":"1"}]`:                     "JSON array",
	`{`:                                             "incomplete",
	`{"value":"1"}`:                                 `"key" is missing`,
	`{"key":"a"}`:                                   `needs "value"`,
	`{"key":"a","value":null}`:                      `needs "value"`,
	`{"key":"a","vaule":"1"}`:                       `needs "value"`,
	`{"key":"a","value":{"b":1}}`:                   "must be a JSON string",
	`{"key":1,"value":"1"}`:                         "must be a JSON string",
	`{"key":"a","delete":"true"}`:                   "true or false",
	`{"key":"a","value":"1","delete":true}`:         "both",
	`{"key":"a","value":"1","value":"2"}`:           "duplicate",
	`{"key":"a","value":"1","value_base64":"MQ=="}`: "second value",
	`{"key":"a","value_base64":"*"}`:                "base64",
	`{"key":"a","value":"1","if_revision":"1"}`:     "if_version",
	`{"key":"a","value":"1","ifVersion":"1"}`:       "if_version",
	`{"key":"a","value":"1","If-Match":"1"}`:        "if_version",
	`{"key":"a","value":"1","deleted":true}`:        `"deleted": true`,
	`{"key":"a","value":"","deleted":true}`:         `"deleted": true`,
	`{"key":"a","value":"1","if_version":""}`:       "empty",
	`{"key":"a","value":"1","if_version":null}`:     "JSON string",
	`{"key":"a","value":"1","if_versions":[]}`:      "non-empty",
	`{"key":"a","value":"1","if_versions":null}`:    "non-empty",
	`{"key":"a","value":"\ud800 "}`:                 "surrogate",
	"{\"key\":\"a\",\"value\":\"\xe9 \"}":           "invalid UTF-8",
	`{"key":"a","value":"1"}{"key":"b"}`:            "after the JSON object",
}

func TestDecodeOperationNamesTheCause(t *testing.T) {
	var decoder LineDecoder
	for line, expected := range invalidOperations {
		if _, err := decoder.DecodeOperation([]byte(line)); !errors.Is(err, dagkv.ErrInvalid) || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: got %v, expected ErrInvalid with %q", line, err, expected)
		}
	}
}

func isSameOperation(a, b dagkv.Operation) bool {
	hasSameValue := bytes.Equal(a.Value, b.Value)
	normalizeOperation := func(o *dagkv.Operation) {
		o.Value, o.Patch, o.Previous = nil, removeWhitespace(o.Patch), removeWhitespace(o.Previous)
	}
	normalizeOperation(&a)
	normalizeOperation(&b)
	return hasSameValue && reflect.DeepEqual(a, b)
}

func removeWhitespace(text []byte) []byte {
	return bytes.Join(bytes.Fields(bytes.TrimPrefix(text, []byte("\ufeff"))), nil)
}

// A condition that the encoding omits would make a write unconditional.
func TestEveryConditionIsEncoded(t *testing.T) {
	samples := map[reflect.Kind]any{reflect.Bool: true, reflect.String: dagkv.Version("1"), reflect.Slice: []dagkv.Version{"1", "2"}}
	for field := range reflect.TypeFor[dagkv.Operation]().Fields() {
		if slices.Contains([]string{"Key", "Value", "Delete", "Patch", "Ranks", "Add", "Replace", "Previous", "Overwrite", "Staged"}, field.Name) {
			continue
		}
		operation := dagkv.Operation{Key: "a"}
		reflect.ValueOf(&operation).Elem().FieldByIndex(field.Index).Set(reflect.ValueOf(samples[field.Type.Kind()]))
		decoded, err := new(LineDecoder).DecodeOperation(AppendOperation(nil, operation))
		if err != nil || !isSameOperation(decoded, operation) || !IsConditional(operation) {
			t.Errorf("%s: %+v decoded as %+v, %v; IsConditional is %t", field.Name, operation, decoded, err, IsConditional(operation))
		}
	}
}

// FuzzDecodeOperation checks that an accepted line is JSON, and means the same after encoding and in a batch.
func FuzzDecodeOperation(f *testing.F) {
	for line := range invalidOperations {
		f.Add([]byte(line))
	}
	f.Add([]byte(`{"k\u0065y":"a","value":"\ud83d\udd27\n","if_version":"1","other":[{}]}`))
	f.Add([]byte(`{"key":"a","value":"","delete":true,"if_present":true}`))
	f.Add([]byte(`{"key":"a","patch":{"b": [1.10], "\u0063":null},"ranks":{"b":1,"c":4294967295},"if_absent":true}`))
	f.Add([]byte(`{"key":"a","patch":{"b":{}},"add":{"/c":-9223372036854775808},"replace":["/b"]}`))
	f.Add([]byte(`{"key":"a","value":"{\"b\":2}","previous":"{\"b\":1}","ranks":{"b":1},"overwrite":true}`))
	f.Add([]byte(`{"key":"a","deleted":true,"version":"2","staged_supersedes":["1"]}`))
	f.Fuzz(func(t *testing.T, line []byte) {
		var decoder LineDecoder
		_, _ = DecodeBatch(bytes.NewReader(line))
		operation, err := decoder.DecodeOperation(line)
		if err != nil {
			return
		}
		if !json.Valid(bytes.TrimSpace(line)) {
			t.Fatalf("accepted %q, which is not JSON", line)
		}
		body, err := EncodeBatch([]dagkv.Operation{operation})
		if err != nil {
			t.Fatal(err)
		}
		decoded, err := DecodeBatch(iotest.OneByteReader(bytes.NewReader(body)))
		if err != nil || !isSameOperation(decoded[0], operation) {
			t.Fatalf("%s decoded as %+v, %v; expected %+v", body, decoded, err, operation)
		}
	})
}

// FuzzRecordEncoding checks both directions against encoding/json.
func FuzzRecordEncoding(f *testing.F) {
	f.Add("a\"\n", []byte("\x00\\<\u2028é"))
	f.Add("b", []byte{0xff})
	f.Add("c", []byte{})
	f.Fuzz(func(t *testing.T, key string, value []byte) {
		if dagkv.ValidateOperation(dagkv.Operation{Key: key, Value: value}) != nil {
			return
		}
		line := AppendRecord(nil, dagkv.Record{Key: key, Value: value, Version: "1", ConflictCount: 2})
		var reference struct {
			Key, Value  string
			ValueBase64 []byte `json:"value_base64"`
		}
		if err := json.Unmarshal(line, &reference); err != nil || reference.Key != key || reference.Value+string(reference.ValueBase64) != string(value) {
			t.Fatalf("encoding/json read %s as %+v, %v", line, reference, err)
		}
		record, err := new(LineDecoder).DecodeRecord(line)
		if err != nil || record.Key != key || !bytes.Equal(record.Value, value) || record.Version != "1" || record.ConflictCount != 2 {
			t.Fatalf("DecodeRecord read %s as %+v, %v", line, record, err)
		}
	})
}

func TestLargeValueIsStreamedInPieces(t *testing.T) {
	// The lengths of the units put a piece's end at each offset within a character.
	for _, unit := range []string{"a", "\"\x00", "é€", "𝄞€", "\xff"} {
		for _, size := range []int{ValuePieceBytes, ValuePieceBytes + len(unit), dagkv.MaxValueBytes} {
			value := bytes.Repeat([]byte(unit), size/len(unit))
			var line []byte
			flush := func(buffer []byte) []byte {
				if len(buffer) > 6*ValuePieceBytes {
					t.Fatalf("%d bytes of %q: one piece has %d bytes", size, unit, len(buffer))
				}
				line = append(line, buffer...)
				return buffer[:0]
			}
			flush(StreamRecord(nil, dagkv.Record{Key: "k", Value: value, Version: "1"}, flush))
			if record, err := new(LineDecoder).DecodeRecord(line); err != nil || !bytes.Equal(record.Value, value) {
				t.Fatalf("%d bytes of %q were decoded as %d other bytes: %v", size, unit, len(record.Value), err)
			}
		}
	}
}

func FuzzLineSplitter(f *testing.F) {
	for _, text := range []string{"", "a", "a\r\nb\r\n", "\n\n", "a\r\rb\n\r", "\r\n\r\n\na"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		expected := strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text), "\n")
		if expected[len(expected)-1] == "" {
			expected = expected[:len(expected)-1]
		}
		for _, scanner := range []*bufio.Scanner{bufio.NewScanner(strings.NewReader(text)), bufio.NewScanner(iotest.OneByteReader(strings.NewReader(text)))} {
			scanner.Buffer(nil, MaxLineBytes)
			scanner.Split(NewLineSplitter())
			var lines []string
			for scanner.Scan() {
				lines = append(lines, scanner.Text())
			}
			if !slices.Equal(lines, expected) {
				t.Fatalf("split %q into %q, expected %q", text, lines, expected)
			}
		}
	})
}

func TestErrorsKeepTheirClassOverTheWire(t *testing.T) {
	for _, class := range errorClasses {
		converted := ConvertError(fmt.Errorf("context: %w", class.sentinel))
		if received := (&Error{Code: converted.Code}); !errors.Is(received, class.sentinel) || converted.StatusCode != class.statusCode {
			t.Errorf("%v became %+v", class.sentinel, converted)
		}
	}
	if converted := ConvertError(context.Canceled); converted.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("a canceled request became %+v", converted)
	}
}

func generateRecords() (records []dagkv.Record, lines [][]byte) {
	for write := range workload.GenerateWrites(1, 4096, 1<<20) {
		record := dagkv.Record{Key: write.Key, Value: bytes.Clone(write.Value), Version: "0123456789abcdef0123456789abcdef"}
		records, lines = append(records, record), append(lines, AppendRecord(nil, record))
	}
	return records, lines
}

func BenchmarkAppendRecord(b *testing.B) {
	records, _ := generateRecords()
	var line []byte
	for i := 0; b.Loop(); i++ {
		line = AppendRecord(line[:0], records[i%len(records)])
	}
}

func BenchmarkDecodeOperation(b *testing.B) {
	_, lines := generateRecords()
	var decoder LineDecoder
	for i := 0; b.Loop(); i++ {
		if _, err := decoder.DecodeOperation(lines[i%len(lines)]); err != nil {
			b.Fatal(err)
		}
	}
}
