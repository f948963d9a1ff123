package protocol

import (
	"bytes"
	"encoding/binary"
	"unicode"
	"unicode/utf16"

	"golang.org/x/text/transform"

	"github.com/norvane/dagkv"
)

var errInvalidUTF16 error = Errorf(dagkv.ErrInvalid, "the UTF-16 text has an unpaired surrogate or an odd byte count")

// strictTextDecoder passes only valid UTF-16 to its Transformer, which would replace the rest by U+FFFD.
type strictTextDecoder struct {
	transform.Transformer
	isStarted bool
	// order is nil unless the input starts with a byte order mark of UTF-16.
	order binary.ByteOrder
}

func (d *strictTextDecoder) Transform(output, input []byte, atEOF bool) (outputBytes, inputBytes int, err error) {
	switch {
	case d.isStarted:
	case bytes.HasPrefix(input, []byte{0xff, 0xfe}):
		d.order = binary.LittleEndian
	case bytes.HasPrefix(input, []byte{0xfe, 0xff}):
		d.order = binary.BigEndian
	}
	validBytes := d.countValidBytes(input)
	outputBytes, inputBytes, err = d.Transformer.Transform(output, input[:validBytes], atEOF || d.order != nil)
	d.isStarted = d.isStarted || inputBytes > 0
	if err == nil && validBytes < len(input) {
		if err = transform.ErrShortSrc; atEOF || len(input)-validBytes >= 4 {
			err = errInvalidUTF16
		}
	}
	return outputBytes, inputBytes, err
}

func (d *strictTextDecoder) countValidBytes(input []byte) int {
	if d.order == nil {
		return len(input)
	}
	offset := 0
	for ; offset+2 <= len(input); offset += 2 {
		if unit := rune(d.order.Uint16(input[offset:])); utf16.IsSurrogate(unit) {
			if offset+4 > len(input) || utf16.DecodeRune(unit, rune(d.order.Uint16(input[offset+2:]))) == unicode.ReplacementChar {
				break
			}
			offset += 2
		}
	}
	return offset
}
