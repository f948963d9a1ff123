package document

import (
	"bytes"
	"iter"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
)

// areValuesEqual compares two compact values by their text, apart from the order of members.
func areValuesEqual(a, b []byte) bool {
	return bytes.Equal(a, b) || isObject(a) && isObject(b) && areMembersEqual(a, b, areValuesEqual)
}

func areMembersEqual(a, b []byte, areEqual func(a, b []byte) bool) bool {
	first, second := parseMembers(a), parseMembers(b)
	for _, member := range first.All() {
		if other := second.findMember(member.name); other == nil || !areEqual(member.value, other.value) {
			return false
		}
	}
	return first.count == second.count
}

// areValuesEquivalent is areValuesEqual apart from the escapes of strings and the notation of numbers, which a caller's JSON library may change.
// Nil, for an absent member, is equivalent only to nil.
func areValuesEquivalent(a, b []byte) bool {
	kind := jsontext.Value(a).Kind()
	if isEqual := bytes.Equal(a, b); isEqual || kind != jsontext.Value(b).Kind() {
		return isEqual
	}
	switch kind {
	case '{':
		return areMembersEqual(a, b, areValuesEquivalent)
	case '[':
		return areElementsEquivalent(a, b)
	case '"':
		first, firstError := jsontext.AppendUnquote(nil, a)
		second, secondError := jsontext.AppendUnquote(nil, b)
		return firstError == nil && secondError == nil && bytes.Equal(first, second)
	default:
		first, isFirstValid := parseDecimal(a)
		second, isSecondValid := parseDecimal(b)
		return isFirstValid && isSecondValid && first == second
	}
}

func areElementsEquivalent(a, b []byte) bool {
	getNext, stop := iter.Pull(splitElements(b))
	defer stop()
	for element := range splitElements(a) {
		if other, _ := getNext(); !areValuesEquivalent(element, other) {
			return false
		}
	}
	_, hasMore := getNext()
	return !hasMore
}

// decimal is the exact number 0.digits × 10^exponent. digits has no leading or trailing zero, and 0 is the zero value.
type decimal struct {
	isNegative bool
	digits     string
	exponent   int64
}

// parseDecimal takes a JSON number, and reports false if its exponent exceeds 32 bits.
func parseDecimal(text []byte) (number decimal, isValid bool) {
	text, isNegative := bytes.CutPrefix(text, []byte("-"))
	mantissa, exponentText, hasExponent := bytes.Cut(bytes.ToLower(text), []byte("e"))
	exponent, err := strconv.ParseInt(string(exponentText), 10, 32)
	integer, fraction, _ := bytes.Cut(mantissa, []byte("."))
	if digits := bytes.TrimLeft(append(bytes.Clone(integer), fraction...), "0"); len(digits) > 0 {
		number = decimal{isNegative, string(bytes.TrimRight(digits, "0")), exponent + int64(len(digits)-len(fraction))}
	}
	return number, err == nil || !hasExponent
}
