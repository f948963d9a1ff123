// Package valuemodel compresses values with a static model, which is trained once on samples and needs no schema.
// Each value becomes a record that decodes alone, byte for byte, so records can be read by offset and copied between files.
//
// A value is a sequence of tokens, each a separator and a scalar. The model has the frequent separators (states) and texts
// (the vocabulary), and rANS tables for the numbers that describe a token. A value that gains nothing is stored with zstd or as it is.
// Coding uses only integers, and is equal on all platforms. See journal/value-model.md.
package valuemodel

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"sync"
)

const (
	// MaxValueBytes bounds what a record expands to. A larger value is stored uncompressed.
	MaxValueBytes = 4 << 20
	// MaxModelBytes bounds the result of Marshal.
	MaxModelBytes = 4 << 20
	// MaxSampleCount is the number of samples after which Train stops.
	MaxSampleCount = 200_000
)

var (
	// ErrMalformed reports a record or a model that no encoder has produced.
	ErrMalformed = errors.New("valuemodel: malformed input")
	// ErrWrongBase reports an edit that fails its 24-bit checksum: the base, the Context, the model or the record is not the encoder's.
	ErrWrongBase = errors.New("valuemodel: the edit does not apply to this base")
)

// Context predicts parts of a value. The decoder needs the encoder's.
type Context struct {
	Key []byte
	// Time is the version's, in Unix milliseconds.
	Time uint64
}

// Sample is a value to train on. Base is an earlier value of the key, or nil.
type Sample struct {
	Context
	Value, Base []byte
}

// text is a scalar or a word of the vocabulary, in 16 bytes, since a decoder mostly waits for memory.
type text struct {
	hash uint32
	size uint8
	// content is the text, or the offset of a longer one in Model.longTexts.
	content [11]byte
}

func (m *Model) getText(known *text) []byte {
	if int(known.size) <= len(known.content) {
		return known.content[:known.size]
	}
	return m.longTexts[binary.LittleEndian.Uint32(known.content[:]):][:known.size]
}

// Model is immutable and safe for concurrent use.
type Model struct {
	encoded   []byte
	tables    tableSet
	fields    []field
	nameCount int
	// states are sorted by separator. firstStates has the first of each by its hash, and stateEnds the end by the first.
	states      []state
	firstStates map[uint32]uint32
	stateEnds   []uint32
	texts       []text
	longTexts   []byte
	// getVocabulary returns the symbols of the texts, which only an encoder needs.
	getVocabulary func() map[string]uint32
}

var (
	encoders = sync.Pool{New: func() any { return new(encoder) }}
	decoders = sync.Pool{New: func() any { return new(decoder) }}
)

var getUntrained = sync.OnceValue(func() *Model { return Train(func(func(Sample) bool) {}, 0) })

// GetUntrained returns the model that needs no training and no download.
func GetUntrained() *Model { return getUntrained() }

// wholeFinalState is the rANS state at the end of a whole value.
const wholeFinalState = 1

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// computeFinalState returns the rANS state at the end of an edit, which would otherwise carry nothing.
func computeFinalState(value []byte) uint64 {
	return uint64(crc32.Checksum(value, checksumTable)%minState) + 1
}

// AppendRecord appends the record of a whole value. A record is not empty, lacks its own length, and is at most 2 bytes longer than value.
func (m *Model) AppendRecord(buffer []byte, context Context, value []byte) []byte {
	// Without the model, zstd rarely reaches these ratios.
	const smallValueBytes, smallRatio, largeRatio = 4 << 10, 2, 16
	e := encoders.Get().(*encoder) //nolint:forcetypeassert // The pool has only this type.
	defer encoders.Put(e)
	start := len(buffer)
	if e.startValue(m, context, value); len(m.tables.entries) == 1 || !e.encodeValue() {
		return appendFallback(buffer, value)
	}
	buffer = e.appendEncoded(buffer, wholeFinalState)
	end := len(buffer)
	if size := end - start; size*largeRatio <= len(value) || size*smallRatio <= len(value) && len(value) <= smallValueBytes {
		return buffer
	}
	return keepShorter(appendFallback(buffer, value), start, end)
}

// keepShorter takes two records at the end of buffer, which meet at middle. It prefers the second.
func keepShorter(buffer []byte, start, middle int) []byte {
	if len(buffer)-middle > middle-start {
		return buffer[:middle]
	}
	return append(buffer[:start], buffer[middle:]...)
}

// AppendEdit appends the record of value as an edit of base, or as a whole value if base does not help. The caller stores isEdit.
func (m *Model) AppendEdit(buffer []byte, context Context, value, base []byte) (result []byte, isEdit bool) {
	e := encoders.Get().(*encoder) //nolint:forcetypeassert // The pool has only this type.
	defer encoders.Put(e)
	if len(value) > MaxValueBytes {
		return appendFallback(buffer, value), false
	}
	e.startValue(m, context, value)
	newSize, isEncoded := e.encodeEdit(base)
	if !isEncoded {
		return m.AppendRecord(buffer, context, value), false
	}
	start := len(buffer)
	buffer = e.appendEncoded(buffer, computeFinalState(value))
	end := len(buffer)
	if 2*newSize < len(value) && end-start < len(value) {
		return buffer, true
	}
	buffer = m.AppendRecord(buffer, context, value)
	isEdit = len(buffer)-end > end-start
	return keepShorter(buffer, start, end), isEdit
}

// DecodeRecord appends the value of a whole record to buffer, which it returns unchanged with an error. It does not trust or keep record.
func (m *Model) DecodeRecord(buffer []byte, context Context, record []byte) ([]byte, error) {
	if len(record) == 0 || record[0] == fallbackMarker {
		return decodeFallback(buffer, record)
	}
	d := decoders.Get().(*decoder) //nolint:forcetypeassert // The pool has only this type.
	defer decoders.Put(d)
	d.startValue(m, context, record, maxModelledBytes)
	if d.decodeValue(); !d.canContinue() || !d.hasEndedWith(wholeFinalState) {
		return buffer, ErrMalformed
	}
	return append(buffer, d.value...), nil
}

// DecodeEdit is DecodeRecord for an edit. The base may come from any model or store.
func (m *Model) DecodeEdit(buffer []byte, context Context, record, base []byte) ([]byte, error) {
	d := decoders.Get().(*decoder) //nolint:forcetypeassert // The pool has only this type.
	defer decoders.Put(d)
	d.startValue(m, context, record, min(len(base)+maxModelledBytes, MaxValueBytes))
	if d.decodeEdit(base); !d.canContinue() || !d.hasEndedWith(computeFinalState(d.value)) {
		return buffer, ErrWrongBase
	}
	return append(buffer, d.value...), nil
}
