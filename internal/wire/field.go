package wire

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/norvane/dagkv/internal/codec"
)

// field is a tagged field in the Protocol Buffers encoding. A zero value is not sent, so
// it must be the right default for a peer that predates the field. A number is never reused.
type field struct {
	number protowire.Number
	name   string
	value  value
}

// value points into a message.
type value interface {
	getType() protowire.Type
	isZero() bool
	// appendContent appends a varint, or the bytes of a length-delimited value without the length.
	appendContent(buffer []byte) []byte
	// readContent consumes what appendContent wrote.
	readContent(reader *codec.Reader)
	describe(nameID IDNamer) string
}

func appendFields(buffer []byte, fields []field) []byte {
	for _, f := range fields {
		if f.value.isZero() {
			continue
		}
		buffer = protowire.AppendTag(buffer, f.number, f.value.getType())
		if f.value.getType() == protowire.BytesType {
			buffer = protowire.AppendBytes(buffer, f.value.appendContent(nil))
		} else {
			buffer = f.value.appendContent(buffer)
		}
	}
	return buffer
}

// parseFields skips the numbers that are not in fields.
func parseFields(body []byte, fields []field) error {
	for len(body) > 0 {
		number, wireType, size := protowire.ConsumeField(body)
		if size < 0 {
			return fmt.Errorf("%w: %w", codec.ErrMalformed, protowire.ParseError(size))
		}
		if index := slices.IndexFunc(fields, func(f field) bool { return f.number == number }); index >= 0 {
			if err := parseValue(body[:size], wireType, fields[index].value); err != nil {
				return fmt.Errorf("field %s: %w", fields[index].name, err)
			}
		}
		body = body[size:]
	}
	return nil
}

// parseValue takes one whole field, with its tag.
func parseValue(encoded []byte, wireType protowire.Type, target value) error {
	if wireType != target.getType() {
		return fmt.Errorf("%w: wire type %d, expected %d", codec.ErrMalformed, wireType, target.getType())
	}
	reader := codec.NewReader(encoded)
	reader.Uint() // The tag.
	if wireType == protowire.BytesType {
		reader.Uint() // The length, which is that of the rest.
	}
	target.readContent(reader)
	return reader.Finish()
}
