package protocol

import (
	"bytes"
	"errors"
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

// StreamDocument appends the JSON form of document, without a newline, and calls flush within a large value.
func StreamDocument(buffer []byte, document dagkv.Document, flush FlushFunc) []byte {
	buffer = append(appendString(append(buffer, `{"key":`...), document.Key), `,"value":`...)
	value := document.Value
	for ; len(value) > ValuePieceBytes; value = value[ValuePieceBytes:] {
		buffer = flush(append(buffer, value[:ValuePieceBytes]...))
	}
	buffer = appendVersions(append(append(buffer, value...), `,"versions":`...), document.Versions)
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
	// A value that was written with a put may have duplicate names in a nested object, or half a surrogate pair.
	switch err := json.Unmarshal(line, &decoded, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)); {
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

func appendPatch(buffer []byte, operation dagkv.Operation) []byte {
	buffer = append(append(buffer, `,"patch":`...), operation.Patch...)
	if len(operation.Ranks) == 0 {
		return buffer
	}
	separator := `,"ranks":{`
	for _, name := range slices.Sorted(maps.Keys(operation.Ranks)) {
		buffer = append(appendString(append(buffer, separator...), name), ':')
		buffer, separator = strconv.AppendUint(buffer, uint64(operation.Ranks[name]), 10), ","
	}
	return append(buffer, '}')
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
