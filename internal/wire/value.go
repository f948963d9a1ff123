package wire

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/readiness"
)

// varint and delimited are embedded in a value to give its wire type.
type (
	varint    struct{}
	delimited struct{}
)

func (varint) getType() protowire.Type    { return protowire.VarintType }
func (delimited) getType() protowire.Type { return protowire.BytesType }

type integer interface {
	~uint8 | ~uint64 | ~int | ~int64
}

type uintValue[T integer] struct {
	varint
	target *T
	limit  T
}

func makeUint[T ~uint8 | ~uint64](target *T) value { return makeBoundedUint(target, ^T(0)) }

func makeBoundedUint[T integer](target *T, limit T) value {
	return uintValue[T]{target: target, limit: limit}
}

func (v uintValue[T]) isZero() bool            { return *v.target == 0 }
func (v uintValue[T]) describe(IDNamer) string { return fmt.Sprint(*v.target) }

func (v uintValue[T]) appendContent(buffer []byte) []byte {
	return codec.AppendUints(buffer, uint64(*v.target))
}

func (v uintValue[T]) readContent(reader *codec.Reader) {
	if number := reader.Uint(); number > uint64(v.limit) {
		reader.Failf("number %d exceeds limit %d", number, uint64(v.limit))
	} else {
		*v.target = T(number)
	}
}

type boolValue struct {
	varint
	target *bool
}

func makeBool(target *bool) value { return boolValue{target: target} }

func (v boolValue) isZero() bool                       { return !*v.target }
func (v boolValue) appendContent(buffer []byte) []byte { return codec.AppendBool(buffer, *v.target) }
func (v boolValue) readContent(reader *codec.Reader)   { *v.target = reader.Bool() }
func (v boolValue) describe(IDNamer) string            { return fmt.Sprint(*v.target) }

type idValue struct {
	delimited
	target []byte
}

func makeID(target *block.ID) value { return idValue{target: target[:]} }

func (v idValue) isZero() bool                       { return slices.Max(v.target) == 0 }
func (v idValue) appendContent(buffer []byte) []byte { return append(buffer, v.target...) }
func (v idValue) readContent(reader *codec.Reader)   { reader.Fill(v.target) }
func (v idValue) describe(nameID IDNamer) string     { return nameID(block.ID(v.target)) }

// refValue is an element of a list: an ID and a dot.
type refValue struct {
	delimited
	target *block.Ref
}

func makeRefs(target *[]block.Ref, limit int) value {
	return makeList(target, limit, func(ref *block.Ref) value { return refValue{target: ref} })
}

func (v refValue) isZero() bool                   { return false }
func (v refValue) describe(nameID IDNamer) string { return nameID(v.target.ID) }

func (v refValue) appendContent(buffer []byte) []byte {
	return v.target.Dot.Append(append(buffer, v.target.ID[:]...))
}

func (v refValue) readContent(reader *codec.Reader) {
	reader.Fill(v.target.ID[:])
	dotValue{target: &v.target.Dot}.readContent(reader)
}

// dotValue is an element of a list.
type dotValue struct {
	delimited
	target *block.Dot
}

func (v dotValue) isZero() bool                       { return false }
func (v dotValue) appendContent(buffer []byte) []byte { return v.target.Append(buffer) }
func (v dotValue) describe(IDNamer) string            { return v.target.String() }

func (v dotValue) readContent(reader *codec.Reader) {
	if reader.Len() == 0 {
		reader.Failf("a dot is missing")
	}
	*v.target = block.ReadDot(reader)
	if v.target.Writer.IsSingle() || v.target.Sequence > block.MaxSequence {
		reader.Failf("dot %s is invalid", v.target)
	}
}

type versionValue struct {
	delimited
	target *block.Version
}

func makeVersion(target *block.Version) value { return versionValue{target: target} }

func (v versionValue) isZero() bool                       { return *v.target == block.Version{} }
func (v versionValue) appendContent(buffer []byte) []byte { return v.target.Append(buffer) }
func (v versionValue) describe(IDNamer) string            { return v.target.String() }

func (v versionValue) readContent(reader *codec.Reader) {
	var encoded [block.VersionBytes]byte
	reader.Fill(encoded[:])
	*v.target = block.DecodeVersion(encoded[:])
}

type bytesValue struct {
	delimited
	target *[]byte
}

func makeBytes(target *[]byte) value { return bytesValue{target: target} }

func (v bytesValue) isZero() bool                       { return len(*v.target) == 0 }
func (v bytesValue) appendContent(buffer []byte) []byte { return append(buffer, *v.target...) }
func (v bytesValue) readContent(reader *codec.Reader)   { *v.target = reader.Rest() }
func (v bytesValue) describe(IDNamer) string            { return fmt.Sprintf("%.32q", *v.target) }

// sizedValue is a string or a byte slice with its own length, so that it can be an element of a list.
type sizedValue[T ~string | ~[]byte] struct {
	delimited
	target *T
	limit  int
}

// makeText is for a device name or another short string.
func makeText(target *string) value {
	return sizedValue[string]{target: target, limit: readiness.MaxTextBytes}
}

func makeTexts(target *[]string, limit int) value { return makeList(target, limit, makeText) }

func (v sizedValue[T]) isZero() bool { return len(*v.target) == 0 }
func (v sizedValue[T]) appendContent(buffer []byte) []byte {
	return codec.AppendBytes(buffer, []byte(*v.target))
}
func (v sizedValue[T]) readContent(reader *codec.Reader) {
	*v.target = T(reader.Next(reader.Count(v.limit)))
}
func (v sizedValue[T]) describe(IDNamer) string { return fmt.Sprintf("%.32q", *v.target) }

// structValue is an element of a list: a length, and then tagged fields.
type structValue struct {
	delimited
	fields []field
}

func (v structValue) isZero() bool { return false }

func (v structValue) appendContent(buffer []byte) []byte {
	return codec.AppendBytes(buffer, appendFields(nil, v.fields))
}

func (v structValue) readContent(reader *codec.Reader) {
	if err := parseFields(reader.Bytes(), v.fields); err != nil {
		reader.Failf("list element: %v", err)
	}
}

func (v structValue) describe(nameID IDNamer) string {
	return "{" + describeFields(v.fields, nameID) + "}"
}

// listValue is packed: the contents of its elements follow each other in one field.
type listValue[T any] struct {
	delimited
	target      *[]T
	limit       int
	makeElement func(*T) value
}

func makeList[T any](target *[]T, limit int, makeElement func(*T) value) value {
	return listValue[T]{target: target, limit: limit, makeElement: makeElement}
}

func makeIDs(target *[]block.ID, limit int) value { return makeList(target, limit, makeID) }

// makeStructs is makeList for a struct whose pointer has listFields.
func makeStructs[T any, P interface {
	*T
	Message
}](target *[]T, limit int) value {
	return makeList(target, limit, func(element *T) value { return structValue{fields: P(element).listFields()} })
}

func (v listValue[T]) isZero() bool { return len(*v.target) == 0 }

func (v listValue[T]) appendContent(buffer []byte) []byte {
	var current T
	element := v.makeElement(&current)
	for _, current = range *v.target {
		buffer = element.appendContent(buffer)
	}
	return buffer
}

func (v listValue[T]) readContent(reader *codec.Reader) {
	var current, zero T
	for element := v.makeElement(&current); reader.Len() > 0; current = zero {
		if len(*v.target) == v.limit {
			reader.Failf("list exceeds limit %d", v.limit)
			return
		}
		element.readContent(reader)
		*v.target = append(*v.target, current)
	}
}

func (v listValue[T]) describe(nameID IDNamer) string {
	return describeList(*v.target, func(element T) string { return v.makeElement(&element).describe(nameID) })
}

// bitsValue is a count and a bitmap, lowest bit first.
type bitsValue struct {
	delimited
	target *[]bool
	limit  int
}

func makeBits(target *[]bool, limit int) value { return bitsValue{target: target, limit: limit} }

func (v bitsValue) isZero() bool { return len(*v.target) == 0 }

func (v bitsValue) appendContent(buffer []byte) []byte {
	bitmap := make([]byte, (len(*v.target)+7)/8)
	for i, isSet := range *v.target {
		if isSet {
			bitmap[i/8] |= 1 << (i % 8)
		}
	}
	return append(codec.AppendUints(buffer, uint64(len(*v.target))), bitmap...)
}

func (v bitsValue) readContent(reader *codec.Reader) {
	count := reader.Count(v.limit)
	bitmap := reader.Next((count + 7) / 8)
	*v.target = nil
	for i := 0; i < count && bitmap != nil; i++ {
		*v.target = append(*v.target, bitmap[i/8]>>(i%8)&1 == 1)
	}
}

func (v bitsValue) describe(IDNamer) string {
	return describeList(*v.target, func(isSet bool) string {
		if isSet {
			return "1"
		}
		return "0"
	})
}
