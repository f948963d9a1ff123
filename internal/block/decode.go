package block

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/norvane/dagkv/internal/codec"
)

// MaxEncodedBytes bounds the canonical bytes of a valid block.
const MaxEncodedBytes = MaxBytes + MaxOperations*56 + MaxSupersedes*(VersionBytes+1) + MaxParents*linkBytes + MaxProofBytes + 1<<10

// Decode parses the canonical bytes of a valid block, and rejects every other
// input. The block aliases canonical. Errors match codec.ErrMalformed.
func Decode(canonical []byte) (*Block, []Hash, error) {
	d, b := decoder{codec.NewReader(canonical)}, &Block{}
	isJoin := d.readHead(majorMap, 8) <= 4
	if !isJoin {
		d.expectText("\x64time")
		b.Time = d.readHead(majorUint, MaxTime)
		if bytes.HasPrefix(canonical[len(canonical)-d.Len():], []byte(proofField)) {
			d.expectText(proofField)
			b.Proof = d.readString(majorBytes, MaxProofBytes)
		}
		d.expectText("\x66author")
		b.Author = d.readString(majorText, MaxAuthorBytes)
	}
	d.expectText("\x66format")
	format := d.readHead(majorUint, MaxTime)
	switch format {
	case LegacyFormat:
	case Format:
		if bytes.HasPrefix(canonical[len(canonical)-d.Len():], []byte(originField)) {
			var origin [OriginBytes]byte
			d.expectText(originField)
			d.Fill(origin[:])
			b.Origin = DecodeOrigin(&origin)
		}
		var writer [8]byte
		d.expectText(writerField)
		d.Fill(writer[:])
		b.Dot.Writer = Writer(binary.BigEndian.Uint64(writer[:]))
	default:
		d.Failf("block format %d is not supported, expected %d or %d", format, LegacyFormat, Format)
	}
	d.expectText("\x67parents")
	parents := d.readLinks(MaxParents)
	if format == Format {
		d.expectText("\x68sequence")
		b.Dot.Sequence = d.readHead(majorUint, MaxSequence)
	}
	if !isJoin {
		d.expectText("\x6aoperations")
		b.Operations = make([]Operation, d.readHead(majorArray, uint64(min(MaxOperations, d.Len()))))
		for i := range b.Operations {
			d.readOperation(&b.Operations[i])
		}
	}
	if err := d.Finish(); err != nil {
		return nil, nil, err
	}
	if err := b.Validate(); err != nil {
		return nil, nil, fmt.Errorf("%w: %w", codec.ErrMalformed, err)
	}
	// Encoding again settles what the parser leaves open: minimal integers, map sizes and the order of parents.
	indexes := make([]uint16, len(parents))
	for i := range indexes {
		indexes[i] = uint16(i)
	}
	if encoded, err := new(Encoder).Encode(b, parents, indexes); err != nil || !bytes.Equal(encoded, canonical) {
		return nil, nil, fmt.Errorf("%w: block is not in canonical form", codec.ErrMalformed)
	}
	return b, parents, nil
}

// AppendLinks appends hashes as a DAG-CBOR list of links.
func AppendLinks(buffer []byte, hashes []Hash) []byte {
	buffer = appendHead(buffer, majorArray, uint64(len(hashes)))
	for i := range hashes {
		buffer = append(append(buffer, linkPrefix...), hashes[i][:]...)
	}
	return buffer
}

// DecodeLinks parses what AppendLinks wrote.
func DecodeLinks(encoded []byte) ([]Hash, error) {
	d := decoder{codec.NewReader(encoded)}
	hashes := d.readLinks(len(encoded) / linkBytes)
	return hashes, d.Finish()
}

type decoder struct{ *codec.Reader }

func (d decoder) readLinks(maxCount int) []Hash {
	hashes := make([]Hash, d.readHead(majorArray, uint64(maxCount)))
	for i := range hashes {
		d.expectText(linkPrefix)
		d.Fill(hashes[i][:])
	}
	return hashes
}

func (d decoder) expectText(expected string) {
	if string(d.Next(len(expected))) != expected {
		d.Failf("expected the CBOR bytes %q", expected)
	}
}

func (d decoder) readByte() byte {
	var initial [1]byte
	d.Fill(initial[:])
	return initial[0]
}

func (d decoder) readHead(major byte, limit uint64) uint64 {
	return d.readArgument(d.readByte(), major, limit)
}

func (d decoder) readArgument(initial, major byte, limit uint64) uint64 {
	value := uint64(initial & 31)
	if initial&^31 != major || value > 27 {
		d.Failf("CBOR initial byte %#x is not of major type %d", initial, major>>5)
		return 0
	}
	if value >= 24 {
		argument := d.Next(1 << (value - 24))
		value = 0
		for _, digit := range argument {
			value = value<<8 | uint64(digit)
		}
	}
	if value > limit {
		d.Failf("CBOR argument %d exceeds limit %d", value, limit)
		return 0
	}
	return value
}

func (d decoder) readString(major byte, limit uint64) []byte {
	return d.Next(int(d.readHead(major, limit)))
}

func (d decoder) readOperation(operation *Operation) {
	hasTime := d.readHead(majorMap, 4) == 4
	d.expectText("\x63key")
	operation.Key = d.readString(majorText, MaxKeyBytes)
	if hasTime {
		d.expectText("\x64time")
		operation.Time = d.readHead(majorUint, MaxTime)
	}
	d.expectText("\x65value")
	initial := d.readByte()
	operation.Purged = initial == 0xf4
	if operation.Deleted = initial == 0xf6 || operation.Purged; !operation.Deleted {
		operation.Value = d.Next(int(d.readArgument(initial, majorBytes, MaxValueBytes)))
	}
	d.expectText("\x6asupersedes")
	operation.Supersedes = make([]Version, d.readHead(majorArray, uint64(d.Len()/VersionBytes)))
	for i := range operation.Supersedes {
		var encoded [VersionBytes]byte
		copy(encoded[:], d.readString(majorBytes, VersionBytes))
		operation.Supersedes[i] = DecodeVersion(encoded[:])
	}
}
