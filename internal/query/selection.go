package query

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/go-json-experiment/json/jsontext"
)

// afterAll is greater than any tag and than the first byte of any key.
const afterAll = "\xff"

// Conditions select documents of an index. Each value is JSON, and a nil From or To is no bound.
type Conditions struct {
	Equal    [][]byte
	From, To []byte
	// StartAfter is empty, or the members after those of Equal and then a key.
	StartAfter [][]byte
}

// Selection is the sort keys from lower up to, and without, upper. A document's sort key is its encoded members and then its key.
type Selection struct{ lower, upper string }

func (s Selection) contains(sortKey string) bool { return s.lower <= sortKey && sortKey < s.upper }

// Select returns the selection of conditions in an index of d.
func (d Definition) Select(conditions Conditions) (Selection, error) {
	freeCount := len(d.Members) - len(conditions.Equal)
	if freeCount < 0 || freeCount == 0 && (conditions.From != nil || conditions.To != nil) {
		return Selection{}, fmt.Errorf("index %q has %d members, which are too few for %d equal values and the bounds", d.Name, len(d.Members), len(conditions.Equal))
	}
	prefix, err := encodeValues("equal", conditions.Equal)
	if err != nil {
		return Selection{}, err
	}
	selection := Selection{prefix, prefix + afterAll}
	var typeTags []byte
	for name, bound := range map[string][]byte{"from": conditions.From, "to": conditions.To} {
		if bound == nil {
			continue
		}
		encoded, err := encodeBound(name, bound)
		if err != nil {
			return Selection{}, err
		}
		first, last := getTypeTags(encoded[0])
		lower, upper := encoded, string([]byte{last + 1})
		if name == "to" {
			lower, upper = string([]byte{first}), encoded+afterAll
		}
		selection, typeTags = Selection{max(selection.lower, prefix+lower), min(selection.upper, prefix+upper)}, append(typeTags, first)
	}
	if len(typeTags) == 2 && typeTags[0] != typeTags[1] {
		return Selection{}, errors.New("from and to have different JSON types")
	}
	if len(conditions.StartAfter) == 0 {
		return selection, nil
	}
	start, err := encodeStart(conditions.StartAfter, freeCount)
	selection.lower = max(selection.lower, prefix+start+"\x00")
	return selection, err
}

// encodeValues accepts an array or an object only for start_after, which repeats the members of a document.
func encodeValues(name string, values [][]byte) (string, error) {
	var encoded []byte
	for _, text := range values {
		value := jsontext.Value(bytes.TrimSpace(text))
		if !value.IsValid(storedValueOptions...) {
			return "", fmt.Errorf(`%s %.64q is not JSON; a string needs its quotes, as in "open"`, name, text)
		}
		if kind := value.Kind(); (kind == '{' || kind == '[') && name != "start_after" {
			return "", fmt.Errorf("%s %.64q is not a string, a number, a boolean or null", name, text)
		}
		encoded = appendValue(encoded, value)
	}
	return string(encoded), nil
}

func encodeBound(name string, bound []byte) (string, error) {
	encoded, err := encodeValues(name, [][]byte{bound})
	if len(encoded) > MaxOrderedBytes+16 {
		return "", fmt.Errorf("%s has over %d bytes, beyond which an index has no order", name, MaxOrderedBytes)
	}
	return encoded, err
}

func encodeStart(values [][]byte, memberCount int) (string, error) {
	key, err := jsontext.AppendUnquote(nil, bytes.TrimSpace(values[len(values)-1]))
	if len(values) != memberCount+1 || err != nil {
		return "", fmt.Errorf("start_after must have the %d members that equal does not fix, and then a key", memberCount)
	}
	members, err := encodeValues("start_after", values[:memberCount])
	return members + string(key), err
}
