package block

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
)

// CBOR major types, shifted into the initial byte.
const (
	majorUint  = 0 << 5
	majorBytes = 2 << 5
	majorText  = 3 << 5
	majorArray = 4 << 5
	majorMap   = 5 << 5
)

// linkPrefix is tag 42, a byte string of 37 bytes, the identity multibase prefix and the CID prefix.
const linkPrefix = "\xd8\x2a\x58\x25\x00" + cidPrefix

// writerField is the key "writer" and the head of a byte string of 8 bytes.
const writerField = "\x66writer\x48"

const proofField = "\x65proof"

// originField is the key "origin" and the head of a byte string of OriginBytes.
const originField = "\x66origin\x58\x18"

const linkBytes = len(linkPrefix) + len(Hash{})

// Encoder produces canonical bytes in a reused buffer. The zero value is ready to use.
type Encoder struct {
	buffer []byte
	order  [MaxParents]uint64
}

// Hash returns the hash of the bytes that Encode returns.
func (e *Encoder) Hash(b *Block, table []Hash, parents []uint16) (Hash, error) {
	canonical, err := e.Encode(b, table, parents)
	return sha256.Sum256(canonical), err
}

// Encode returns the canonical bytes of b, whose parents are table[i] for each
// i in parents, in any order. The result is valid until the next call.
func (e *Encoder) Encode(b *Block, table []Hash, parents []uint16) (canonical []byte, err error) {
	e.buffer, err = e.appendCanonical(e.buffer[:0], b, table, parents)
	return e.buffer, err
}

func (e *Encoder) appendCanonical(out []byte, b *Block, table []Hash, parents []uint16) ([]byte, error) {
	if len(parents) > MaxParents {
		return nil, fmt.Errorf("block has %d parents, limit %d", len(parents), MaxParents)
	}
	order, err := e.sortParents(table, parents)
	if err != nil {
		return nil, err
	}
	// DAG-CBOR orders map keys by length, then bytewise.
	fieldCount, format := byte(2), uint64(LegacyFormat)
	if !b.Dot.IsLegacy() {
		fieldCount, format = 4, Format
	}
	if len(b.Proof) > 0 {
		fieldCount++
	}
	if b.IsCarrier() {
		fieldCount++
	}
	if b.IsJoin() {
		out = append(out, majorMap|fieldCount)
	} else {
		out = appendHead(append(append(out, majorMap|(fieldCount+3)), "\x64time"...), majorUint, b.Time)
		if len(b.Proof) > 0 {
			out = appendString(append(out, proofField...), majorBytes, b.Proof)
		}
		out = appendString(append(out, "\x66author"...), majorText, b.Author)
	}
	out = appendHead(append(out, "\x66format"...), majorUint, format)
	if b.IsCarrier() {
		out = b.Origin.Append(append(out, originField...))
	}
	if format == Format {
		out = binary.BigEndian.AppendUint64(append(out, writerField...), uint64(b.Dot.Writer))
	}
	out = appendHead(append(out, "\x67parents"...), majorArray, uint64(len(order)))
	start := len(out)
	out = slices.Grow(out, len(order)*linkBytes)[:start+len(order)*linkBytes]
	for i, entry := range order {
		link := (*[linkBytes]byte)(out[start+i*linkBytes:])
		copy(link[:], linkPrefix)
		*(*Hash)(link[len(linkPrefix):]) = table[uint16(entry)]
	}
	if format == Format {
		out = appendHead(append(out, "\x68sequence"...), majorUint, b.Dot.Sequence)
	}
	if !b.IsJoin() {
		out = appendHead(append(out, "\x6aoperations"...), majorArray, uint64(len(b.Operations)))
		for i := range b.Operations {
			out = appendOperation(out, &b.Operations[i])
		}
	}
	return out, nil
}

// sortParents returns the table indexes in hash order, each in the low 16 bits
// of an entry whose high 48 bits are the hash prefix. Hashes are uniform, so one
// bucket pass leaves the insertion sort almost nothing to move.
func (e *Encoder) sortParents(table []Hash, parents []uint16) ([]uint64, error) {
	order := e.order[:len(parents)]
	if len(parents) == 1 {
		order[0] = uint64(parents[0])
		return order, nil
	}
	var offsets [129]uint16
	for _, parent := range parents {
		offsets[table[parent][0]>>1+1]++
	}
	var total uint16
	for i, count := range &offsets {
		total += count
		offsets[i] = total
	}
	for _, parent := range parents {
		prefix := binary.BigEndian.Uint64(table[parent][:])
		order[offsets[prefix>>57]] = prefix&^math.MaxUint16 | uint64(parent)
		offsets[prefix>>57]++
	}
	for i := 1; i < len(order); i++ {
		for j := i; j > 0 && order[j-1]>>16 >= order[j]>>16; j-- {
			if order[j-1]>>16 == order[j]>>16 {
				comparison := CompareHashes(table[uint16(order[j-1])], table[uint16(order[j])])
				if comparison == 0 {
					return nil, errors.New("block repeats a parent")
				}
				if comparison < 0 {
					break
				}
			}
			order[j-1], order[j] = order[j], order[j-1]
		}
	}
	return order, nil
}

func appendOperation(out []byte, operation *Operation) []byte {
	if operation.Time == 0 {
		out = appendString(append(out, "\xa3\x63key"...), majorText, operation.Key)
	} else {
		out = appendString(append(out, "\xa4\x63key"...), majorText, operation.Key)
		out = appendHead(append(out, "\x64time"...), majorUint, operation.Time)
	}
	out = append(out, "\x65value"...)
	switch {
	case operation.Purged:
		out = append(out, 0xf4) // false
	case operation.Deleted:
		out = append(out, 0xf6) // null
	default:
		out = appendString(out, majorBytes, operation.Value)
	}
	out = appendHead(append(out, "\x6asupersedes"...), majorArray, uint64(len(operation.Supersedes)))
	for _, version := range operation.Supersedes {
		out = version.Append(append(out, majorBytes|VersionBytes))
	}
	return out
}

func appendString(out []byte, major byte, content []byte) []byte {
	return append(appendHead(out, major, uint64(len(content))), content...)
}

func appendHead(out []byte, major byte, value uint64) []byte {
	switch {
	case value < 24:
		return append(out, major|byte(value))
	case value <= math.MaxUint8:
		return append(out, major|24, byte(value))
	case value <= math.MaxUint16:
		return binary.BigEndian.AppendUint16(append(out, major|25), uint16(value))
	case value <= math.MaxUint32:
		return binary.BigEndian.AppendUint32(append(out, major|26), uint32(value))
	default:
		return binary.BigEndian.AppendUint64(append(out, major|27), value)
	}
}

// HashWithParents returns the hash of b with the given parents, in any order.
func (e *Encoder) HashWithParents(b *Block, parents []Link) (Hash, error) {
	table, indexes := make([]Hash, len(parents)), make([]uint16, len(parents))
	for i, parent := range parents {
		table[i], indexes[i] = parent.Hash, uint16(i)
	}
	return e.Hash(b, table, indexes)
}
