package protocol

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/norvane/dagkv"
)

// VersionsHeader carries Document.Versions, separated by commas.
const VersionsHeader = "Dagkv-Versions"

// storedValueOptions admit what a put may have written: duplicate names in a nested object, or half a surrogate pair.
var storedValueOptions = json.JoinOptions(jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))

// StreamDocument appends the JSON form of document, without a newline, and calls flush within a large value.
func StreamDocument(buffer []byte, document dagkv.Document, flush FlushFunc) []byte {
	buffer = append(appendString(append(buffer, `{"key":`...), document.Key), `,"value":`...)
	value := document.Value
	for ; len(value) > ValuePieceBytes; value = value[ValuePieceBytes:] {
		buffer = flush(append(buffer, value[:ValuePieceBytes]...))
	}
	buffer = appendStrings(append(append(buffer, value...), `,"versions":`...), document.Versions)
	if document.ConflictCount > 0 {
		buffer = strconv.AppendInt(append(buffer, `,"conflicts":`...), int64(document.ConflictCount), 10)
	}
	return append(buffer, '}')
}

// DecodeDocument decodes one line of a scan of documents. A line that reports a failure of the stream is returned as that error.
func DecodeDocument(line []byte) (dagkv.Document, error) {
	var decoded struct {
		Key           string          `json:"key"`
		Value         jsontext.Value  `json:"value"`
		Versions      []dagkv.Version `json:"versions"`
		ConflictCount int             `json:"conflicts"`
		Failure       *Error          `json:"error"`
	}
	switch err := json.Unmarshal(line, &decoded, storedValueOptions); {
	case err != nil:
		return dagkv.Document{}, Errorf(dagkv.ErrInvalid, "%s; expected one document per line", describeSyntaxError(err))
	case decoded.Failure != nil:
		return dagkv.Document{}, decoded.Failure
	case decoded.Key == "":
		return dagkv.Document{}, errMissingKey
	}
	return dagkv.Document{Key: decoded.Key, Value: decoded.Value, Versions: decoded.Versions, ConflictCount: decoded.ConflictCount}, nil
}

// ParseRanks parses texts of the form MEMBER:RANK or MEMBER=RANK. The member may contain either separator.
func ParseRanks(texts []string) (map[string]uint32, error) {
	ranks := make(map[string]uint32, len(texts))
	for _, text := range texts {
		separator := strings.LastIndexAny(text, ":=")
		rank, err := strconv.ParseUint(text[separator+1:], 10, 32)
		if separator < 0 || err != nil {
			return nil, Errorf(dagkv.ErrInvalid, "rank %.80q is not MEMBER:RANK with an integer from 0 to %d", text, uint32(math.MaxUint32))
		}
		if _, isRepeated := ranks[text[:separator]]; isRepeated {
			return nil, Errorf(dagkv.ErrInvalid, "member %.80q has two ranks", text[:separator])
		}
		ranks[text[:separator]] = uint32(rank)
	}
	return ranks, nil
}

// ParseAdditions parses texts of the form POINTER:N or POINTER=N. The pointer may contain either separator.
func ParseAdditions(texts []string) (map[string]int64, error) {
	amounts := make(map[string]int64, len(texts))
	for _, text := range texts {
		separator := strings.LastIndexAny(text, ":=")
		// A plus sign in a query string arrives as a space.
		amount, err := strconv.ParseInt(strings.TrimPrefix(text[separator+1:], " "), 10, 64)
		if separator < 0 || err != nil {
			return nil, Errorf(dagkv.ErrInvalid, "addition %.80q is not POINTER:N with an integer of 64 bits, such as /stock:-2", text)
		}
		if _, isRepeated := amounts[text[:separator]]; isRepeated {
			return nil, Errorf(dagkv.ErrInvalid, "member %.80q has two additions", text[:separator])
		}
		amounts[text[:separator]] = amount
	}
	return amounts, nil
}

// IsPlain reports whether operation is a put or a delete without any option.
func IsPlain(operation dagkv.Operation) bool {
	return !IsConditional(operation) && operation.Patch == nil && operation.Previous == nil && len(operation.Ranks)+len(operation.Add) == 0
}

// appendDocumentFields appends the fields of operation besides its key, its value and its conditions.
func appendDocumentFields(buffer []byte, operation dagkv.Operation) []byte {
	buffer = appendObject(buffer, `,"patch":`, operation.Patch)
	buffer = appendObject(buffer, `,"previous":`, operation.Previous)
	buffer = appendNumbers(appendNumbers(buffer, `,"ranks":{`, operation.Ranks), `,"add":{`, operation.Add)
	if len(operation.Replace) > 0 {
		buffer = appendStrings(append(buffer, `,"replace":`...), operation.Replace)
	}
	if operation.Overwrite {
		buffer = append(buffer, `,"overwrite":true`...)
	}
	return buffer
}

// appendObject appends a valid object on one line, or nothing for nil. JSON has line breaks only between tokens.
func appendObject(buffer []byte, opening string, object []byte) []byte {
	if object == nil {
		return buffer
	}
	if object[0] != '{' {
		object, _ = io.ReadAll(DecodeText(bytes.NewReader(object))) // Its byte order mark and its encoding are valid.
	}
	buffer = append(append(buffer, opening...), object...)
	for i := len(buffer) - len(object); i < len(buffer); i++ {
		if buffer[i] == '\n' || buffer[i] == '\r' {
			buffer[i] = ' '
		}
	}
	return buffer
}

// appendNumbers appends nothing for an empty map.
func appendNumbers[Number uint32 | int64](buffer []byte, opening string, numbers map[string]Number) []byte {
	if len(numbers) == 0 {
		return buffer
	}
	for _, name := range slices.Sorted(maps.Keys(numbers)) {
		buffer = append(appendString(append(buffer, opening...), name), ':')
		buffer, opening = strconv.AppendInt(buffer, int64(numbers[name]), 10), ","
	}
	return append(buffer, '}')
}

func (o *object) setPrevious(value jsontext.Value) (err error) {
	switch value.Kind() {
	case '{':
		o.operation.Previous = bytes.Clone(value)
	case '"':
		o.operation.Previous, err = jsontext.AppendUnquote([]byte{}, value)
	default:
		err = errors.New("must be a JSON object, or its text as a string")
	}
	return err
}

func (o *object) setAdditions(value jsontext.Value) error {
	if len(value) > dagkv.MaxValueBytes || json.Unmarshal(value, &o.operation.Add) != nil {
		return errors.New("must be an object of at most 1 MiB that maps JSON Pointers to integers of 64 bits")
	}
	if len(o.operation.Add) == 0 {
		o.operation.Add = nil
	}
	return nil
}

func (o *object) setReplacements(value jsontext.Value) error {
	if len(value) > dagkv.MaxValueBytes || json.Unmarshal(value, &o.operation.Replace) != nil {
		return errors.New("must be an array of JSON Pointers, of at most 1 MiB")
	}
	if len(o.operation.Replace) == 0 {
		o.operation.Replace = nil
	}
	return nil
}

func (o *object) setPatch(value jsontext.Value) error {
	if value.Kind() != '{' {
		return errors.New("must be a JSON object, not its text or base64")
	}
	o.operation.Patch = bytes.Clone(value)
	return nil
}

func (o *object) setRanks(value jsontext.Value) error {
	var ranks map[string]uint32
	if len(value) > dagkv.MaxValueBytes || json.Unmarshal(value, &ranks) != nil {
		return errors.New("must be an object of at most 1 MiB that maps members to integers from 0 to 4294967295")
	}
	if len(ranks) > 0 {
		o.operation.Ranks = ranks
	}
	return nil
}
