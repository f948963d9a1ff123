package protocol

import (
	"bytes"
	"cmp"
	"encoding/json"
	"net/url"
	"strconv"
	"strings"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/query"
)

// currentLine is the line of a dagkv.IndexEvent that has Current set. removedSuffix ends one that has Removed set.
const currentLine, removedSuffix = `{"current":true}`, `,"removed":true}`

// ParseIndex parses NAME:PREFIX:POINTER[,POINTER]... The prefix may contain colons, and ends at the last ":/".
func ParseIndex(text string) (dagkv.Index, error) {
	name, rest, _ := strings.Cut(text, ":")
	separator := strings.LastIndex(rest, ":/")
	if separator < 0 {
		return dagkv.Index{}, Errorf(dagkv.ErrInvalid, "index %.80q is not NAME:PREFIX:POINTER[,POINTER]..., as in jobs:orders/:/technician,/day", text)
	}
	members := strings.Split(rest[separator+1:], ",")
	for _, member := range members {
		if !strings.HasPrefix(member, "/") {
			return dagkv.Index{}, Errorf(dagkv.ErrInvalid, "index %.64q: member %.64q is not a JSON Pointer; start it with /, directly after the comma", name, member)
		}
	}
	return dagkv.Index{Name: name, Prefix: rest[:separator], Members: members}, nil
}

// IndexQuery is dagkv.IndexOptions as JSON texts. An empty one is absent, and StartAfter is an array.
type IndexQuery struct {
	Equal                []string
	From, To, StartAfter string
	Limit                int
}

// Parse returns the options of q.
func (q IndexQuery) Parse() (options dagkv.IndexOptions, err error) {
	parseValue := func(name, text string) any {
		if !json.Valid([]byte(text)) {
			err = cmp.Or[error](err, Errorf(dagkv.ErrInvalid, `%s %.64q is not JSON; a string needs its quotes, as in "open"`, name, text))
		}
		return json.RawMessage(text)
	}
	for _, text := range q.Equal {
		options.Equal = append(options.Equal, parseValue("equal", text))
	}
	if options.Limit = q.Limit; q.From != "" {
		options.From = parseValue("from", q.From)
	}
	if q.To != "" {
		options.To = parseValue("to", q.To)
	}
	if q.StartAfter != "" && err == nil {
		options.StartAfter, err = ParseValues("start_after", q.StartAfter)
	}
	return options, err
}

// ParseValues returns the elements of the JSON array text, which is the parameter name.
func ParseValues(name, text string) (values []any, err error) {
	// The array bounds the memory of a long text. An index refuses this many values, so the ignored ones do not matter.
	var elements [query.MaxMembers + 2]json.RawMessage
	if json.Unmarshal([]byte(text), &elements) != nil {
		return nil, Errorf(dagkv.ErrInvalid, "%s %.64q is not a JSON array", name, text)
	}
	for _, element := range elements {
		if element != nil {
			values = append(values, element)
		}
	}
	return values, nil
}

// EncodeIndexOptions returns the query parameters of options.
func EncodeIndexOptions(options dagkv.IndexOptions) (query url.Values, err error) {
	query = url.Values{"limit": {strconv.Itoa(options.Limit)}}
	addValue := func(name string, value any) {
		text, encodeError := json.Marshal(value)
		if query.Add(name, string(text)); encodeError != nil {
			err = Errorf(dagkv.ErrInvalid, "%s: %s", name, encodeError)
		}
	}
	for _, value := range options.Equal {
		addValue("equal", value)
	}
	if options.From != nil {
		addValue("from", options.From)
	}
	if options.To != nil {
		addValue("to", options.To)
	}
	if len(options.StartAfter) > 0 {
		addValue("start_after", options.StartAfter)
	}
	return query, err
}

// StreamIndexEvent is StreamDocument for a line of a live query.
func StreamIndexEvent(buffer []byte, event dagkv.IndexEvent, flush FlushFunc) []byte {
	switch {
	case event.Current:
		return append(buffer, currentLine...)
	case event.Removed:
		return append(appendString(append(buffer, `{"key":`...), event.Key), removedSuffix...)
	}
	return StreamDocument(buffer, event.Document, flush)
}

// DecodeIndexEvent reverses StreamIndexEvent. The line may start with the spaces that keep an idle connection open.
func DecodeIndexEvent(line []byte) (dagkv.IndexEvent, error) {
	switch line = bytes.TrimSpace(line); string(line) {
	case currentLine:
		return dagkv.IndexEvent{Current: true}, nil
	case "":
		return dagkv.IndexEvent{}, dagkv.ErrClosed
	}
	document, err := DecodeDocument(line)
	return dagkv.IndexEvent{Document: document, Removed: bytes.HasSuffix(line, []byte(removedSuffix))}, err
}
