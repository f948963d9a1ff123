// Package codec holds the varint primitives that the pack, store and wire formats share.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// ErrMalformed is wrapped by every decoding error.
var ErrMalformed = errors.New("malformed data")

// Reader decodes fields from a byte slice. The first error is sticky and later
// reads return zero values, so a caller checks Err or Finish once.
type Reader struct {
	data []byte
	err  error
}

// NewReader returns a Reader whose results alias data.
func NewReader(data []byte) *Reader { return &Reader{data: data} }

// Failf records an error unless one is already recorded.
func (r *Reader) Failf(format string, arguments ...any) {
	if r.err == nil {
		r.err = fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, arguments...))
	}
	r.data = nil
}

// Err returns the first error.
func (r *Reader) Err() error { return r.err }

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.data) }

// Finish returns the first error, or an error if bytes remain.
func (r *Reader) Finish() error {
	if len(r.data) != 0 {
		r.Failf("%d trailing bytes", len(r.data))
	}
	return r.err
}

// Uint reads an unsigned varint.
func (r *Reader) Uint() uint64 {
	if len(r.data) > 0 && r.data[0] < 0x80 {
		value := r.data[0]
		r.data = r.data[1:]
		return uint64(value)
	}
	value, size := binary.Uvarint(r.data)
	if size <= 0 {
		r.Failf("truncated or overlong varint")
		return 0
	}
	r.data = r.data[size:]
	return value
}

// Int reads a zigzag varint.
func (r *Reader) Int() int64 {
	value := r.Uint()
	return int64(value>>1) ^ -int64(value&1)
}

// Count reads an unsigned varint that must not exceed limit.
func (r *Reader) Count(limit int) int {
	value := r.Uint()
	if limit < 0 || value > uint64(limit) {
		r.Failf("count %d exceeds limit %d", value, limit)
		return 0
	}
	return int(value)
}

// Bool reads a value written by AppendBool.
func (r *Reader) Bool() bool { return r.Count(1) == 1 }

// Next reads size bytes, or returns nil if fewer remain.
func (r *Reader) Next(size int) []byte {
	if size > len(r.data) {
		r.Failf("field of %d bytes exceeds the remaining %d", size, len(r.data))
		return nil
	}
	field := r.data[:size:size]
	r.data = r.data[size:]
	return field
}

// Fill reads len(destination) bytes into destination.
func (r *Reader) Fill(destination []byte) { copy(destination, r.Next(len(destination))) }

// Bytes reads a field written by AppendBytes.
func (r *Reader) Bytes() []byte { return r.Next(r.Count(len(r.data))) }

// Rest reads all remaining bytes.
func (r *Reader) Rest() []byte { return r.Next(len(r.data)) }

// AppendUints appends each value as an unsigned varint.
func AppendUints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

// AppendBool appends one byte, 0 or 1.
func AppendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

// AppendBytes appends field with its length.
func AppendBytes(buffer, field []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(field))), field...)
}
