package delta

import "strings"

// An alphabet spells a byte as one, two or three nibbles, since the model's time is proportional to the bits that it codes.
// A first nibble below shortCodeCount is complete, one of longCodePrefix precedes two more, and another precedes one.
const (
	maxCodeBits     = 12
	shortCodeCount  = 13
	longCodePrefix  = 15
	mediumCodeCount = (longCodePrefix - shortCodeCount) << 4
)

type alphabet struct {
	// codes are padded to maxCodeBits, under a leading 1. values is indexed by the padded code.
	codes  [256]uint16
	values [1 << maxCodeBits]byte
}

var (
	symbolAlphabet = newAlphabet("")
	textAlphabet   = newAlphabet(" etaoinsrlcd\"hupmgbfwvky.\x000123456789-_,CRSTPB@")
	digitAlphabet  = newAlphabet("0123456789.\"\x00- /:,_+abcdefetoinsrlhupmwSTRCPB")
)

// newAlphabet gives the shortest codes to the first bytes of frequent, and the next to the lowest other bytes.
func newAlphabet(frequent string) *alphabet {
	for value := range 256 {
		frequent += string([]byte{byte(value)})
	}
	a, rank := new(alphabet), 0
	for index, value := range []byte(frequent) {
		if strings.IndexByte(frequent, value) < index {
			continue
		}
		code := longCodePrefix<<8 | int(value)
		if rank < shortCodeCount {
			code = rank << 8
		} else if rank < shortCodeCount+mediumCodeCount {
			code = (shortCodeCount<<4 + rank - shortCodeCount) << 4
		}
		a.codes[value], a.values[code], rank = uint16(1<<maxCodeBits|code), value, rank+1
	}
	return a
}

// isCompleteCode takes up to two nibbles under a leading 1.
func isCompleteCode(prefix uint32) bool {
	return prefix>>4 == 1 && prefix&15 < shortCodeCount || prefix>>8 == 1 && prefix>>4&15 < longCodePrefix
}
