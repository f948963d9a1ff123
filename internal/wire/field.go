package wire

import (
	"fmt"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
)

type field struct {
	number int
	name   string
	value  value
}

// value points into a message.
type value interface {
	isZero() bool
	appendTo(frame []byte) []byte
	read(reader *codec.Reader)
	describe(nameID IDNamer) string
}

func appendFields(frame []byte, fields []field) []byte {
	for _, f := range fields {
		frame = f.value.appendTo(frame)
	}
	return frame
}

func readFields(reader *codec.Reader, fields []field) {
	for _, f := range fields {
		f.value.read(reader)
	}
}

func parseFields(body []byte, fields []field) error {
	reader := codec.NewReader(body)
	readFields(reader, fields)
	return reader.Finish()
}

type uintValue[T ~uint8 | ~uint64 | ~int] struct {
	target *T
	limit  T
}

func makeUint[T ~uint8 | ~uint64](target *T) value { return uintValue[T]{target, ^T(0)} }

func makeBoundedUint[T ~uint8 | ~uint64 | ~int](target *T, limit T) value {
	return uintValue[T]{target, limit}
}

func (v uintValue[T]) isZero() bool { return *v.target == 0 }
func (v uintValue[T]) appendTo(frame []byte) []byte {
	return codec.AppendUints(frame, uint64(*v.target))
}
func (v uintValue[T]) describe(IDNamer) string { return fmt.Sprint(*v.target) }
func (v uintValue[T]) read(reader *codec.Reader) {
	if number := reader.Uint(); number > uint64(v.limit) {
		reader.Failf("number %d exceeds limit %d", number, uint64(v.limit))
	} else {
		*v.target = T(number)
	}
}

type boolValue struct{ target *bool }

func makeBool(target *bool) value                { return boolValue{target} }
func (v boolValue) isZero() bool                 { return !*v.target }
func (v boolValue) appendTo(frame []byte) []byte { return codec.AppendBool(frame, *v.target) }
func (v boolValue) read(reader *codec.Reader)    { *v.target = reader.Bool() }
func (v boolValue) describe(IDNamer) string      { return "true" }

// hashValue is a block.ID or a block.Hash.
type hashValue []byte

func (v hashValue) isZero() bool                   { return slices.Max(v) == 0 }
func (v hashValue) appendTo(frame []byte) []byte   { return append(frame, v...) }
func (v hashValue) read(reader *codec.Reader)      { reader.Fill(v) }
func (v hashValue) describe(nameID IDNamer) string { return nameID(block.ID(v)) }

type bytesValue struct{ target *[]byte }

func makeBytes(target *[]byte) value              { return bytesValue{target} }
func (v bytesValue) isZero() bool                 { return len(*v.target) == 0 }
func (v bytesValue) appendTo(frame []byte) []byte { return codec.AppendBytes(frame, *v.target) }
func (v bytesValue) read(reader *codec.Reader)    { *v.target = reader.Bytes() }
func (v bytesValue) describe(IDNamer) string      { return fmt.Sprintf("%.32q", *v.target) }

type restValue struct{ bytesValue }

func (v restValue) appendTo(frame []byte) []byte { return append(frame, *v.target...) }
func (v restValue) read(reader *codec.Reader)    { *v.target = reader.Rest() }

type structValue []field

func (v structValue) isZero() bool                   { return false }
func (v structValue) appendTo(frame []byte) []byte   { return appendFields(frame, v) }
func (v structValue) read(reader *codec.Reader)      { readFields(reader, v) }
func (v structValue) describe(nameID IDNamer) string { return "{" + describeFields(v, nameID) + "}" }

type listValue[T any] struct {
	target      *[]T
	limit       int
	makeElement func(*T) value
}

func makeIDs(target *[]block.ID, limit int) value {
	return listValue[block.ID]{target, limit, func(id *block.ID) value { return hashValue(id[:]) }}
}

func makeHashes(target *[]block.Hash, limit int) value {
	return listValue[block.Hash]{target, limit, func(hash *block.Hash) value { return hashValue(hash[:]) }}
}

func makeUints(target *[]uint64, limit int) value {
	return listValue[uint64]{target, limit, makeUint[uint64]}
}

func makeStructs[T any, P interface {
	*T
	Message
}](target *[]T, limit int) value {
	return listValue[T]{target, limit, func(element *T) value { return structValue(P(element).listFields()) }}
}

func (v listValue[T]) isZero() bool { return len(*v.target) == 0 }

func (v listValue[T]) appendTo(frame []byte) []byte {
	frame = codec.AppendUints(frame, uint64(len(*v.target)))
	for i := range *v.target {
		frame = v.makeElement(&(*v.target)[i]).appendTo(frame)
	}
	return frame
}

func (v listValue[T]) read(reader *codec.Reader) {
	*v.target = make([]T, reader.Count(v.limit))
	for i := range *v.target {
		v.makeElement(&(*v.target)[i]).read(reader)
	}
}

func (v listValue[T]) describe(nameID IDNamer) string {
	return describeList(*v.target, func(element T) string { return v.makeElement(&element).describe(nameID) })
}

// counterList has one counter for each ID, without a count of its own.
type counterList struct{ *Counters }

func (v counterList) isZero() bool            { return len(v.IDs) == 0 }
func (v counterList) describe(IDNamer) string { return fmt.Sprint(v.Counters.Counters) }

func (v counterList) appendTo(frame []byte) []byte {
	for _, counter := range v.Counters.Counters {
		frame = codec.AppendUints(frame, counter.RunID, counter.End)
	}
	return frame
}

func (v counterList) read(reader *codec.Reader) {
	for range v.IDs {
		v.Counters.Counters = append(v.Counters.Counters, DeviceCounter{reader.Uint(), reader.Uint()})
	}
}

type bitsValue struct {
	target *[]bool
	limit  int
}

func makeBits(target *[]bool, limit int) value { return bitsValue{target, limit} }

func (v bitsValue) isZero() bool { return len(*v.target) == 0 }

func (v bitsValue) appendTo(frame []byte) []byte {
	bitmap := make([]byte, (len(*v.target)+7)/8)
	for i, isSet := range *v.target {
		if isSet {
			bitmap[i/8] |= 1 << (i % 8)
		}
	}
	return append(codec.AppendUints(frame, uint64(len(*v.target))), bitmap...)
}

func (v bitsValue) read(reader *codec.Reader) {
	bits := make([]bool, reader.Count(v.limit))
	bitmap := reader.Next((len(bits) + 7) / 8)
	for i := 0; i < len(bits) && bitmap != nil; i++ {
		bits[i] = bitmap[i/8]>>(i%8)&1 == 1
	}
	*v.target = bits
}

func (v bitsValue) describe(IDNamer) string {
	return describeList(*v.target, func(isSet bool) string {
		if isSet {
			return "1"
		}
		return "0"
	})
}
