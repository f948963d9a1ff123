package block

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/norvane/dagkv/internal/codec"
)

// Writer names one run of one device, whose blocks form a chain.
//
// Bit 63 is clear, bit 62 is HasUnraisedTimes, the next 22 bits are the hour of its creation, and the rest is random. So new writers sort last.
// With bit 63 set, it is the single writer of one block; see NewSingleWriter.
type Writer uint64

const (
	// WriterRandomBits is the size of the random part of a Writer.
	WriterRandomBits = 40
	singleWriterBit  = 1 << 63
	unraisedTimesBit = 1 << 62
)

// NewWriter returns a writer that is created at now.
func NewWriter(now time.Time, random uint64) Writer {
	hour := min(max(now.Unix()/3600, 1), unraisedTimesBit>>WriterRandomBits-1)
	return Writer(hour)<<WriterRandomBits | Writer(random&(1<<WriterRandomBits-1))
}

// MarkUnraisedTimes returns a writer for which HasUnraisedTimes is true.
func (w Writer) MarkUnraisedTimes() Writer { return w | unraisedTimesBit }

// HasUnraisedTimes reports whether the Time of each block of w is that of its clock. It is false for the writers of earlier releases; see MaxRaisedMillis.
func (w Writer) HasUnraisedTimes() bool {
	return w&(singleWriterBit|unraisedTimesBit) == unraisedTimesBit
}

// NewSingleWriter returns the writer under which a context counts one block of a forked writer, whose dot is ambiguous.
func NewSingleWriter(hashPrefix uint64) Writer { return Writer(hashPrefix>>1 | singleWriterBit) }

// IsSingle reports whether w is a result of NewSingleWriter.
func (w Writer) IsSingle() bool { return w&singleWriterBit != 0 }

// MaxSequence keeps sums of sequence numbers from overflowing.
const MaxSequence = 1<<40 - 1

// Dot is a block's writer and its number among that writer's blocks, from 1. A block descends from its
// writer's previous one, so a gap-free history has a prefix of each writer's blocks. A format 1 block has the zero Dot.
type Dot struct {
	Writer   Writer
	Sequence uint64
}

// IsLegacy reports whether d belongs to a format 1 block.
func (d Dot) IsLegacy() bool { return d.Writer == 0 }

// IsValid reports whether a block may have d.
func (d Dot) IsValid() bool {
	return !d.Writer.IsSingle() && d.IsLegacy() == (d.Sequence == 0) && d.Sequence <= MaxSequence
}

// Compare orders dots by writer, and then by sequence number.
func (d Dot) Compare(other Dot) int {
	return cmp.Or(cmp.Compare(d.Writer, other.Writer), cmp.Compare(d.Sequence, other.Sequence))
}

// Append appends the writer's 8 bytes and the sequence number.
func (d Dot) Append(buffer []byte) []byte {
	return binary.AppendUvarint(binary.BigEndian.AppendUint64(buffer, uint64(d.Writer)), d.Sequence)
}

// ReadDot reads what Dot.Append wrote, or returns the zero Dot at the end of reader.
func ReadDot(reader *codec.Reader) Dot {
	if reader.Len() == 0 {
		return Dot{}
	}
	var writer [8]byte
	reader.Fill(writer[:])
	return Dot{Writer(binary.BigEndian.Uint64(writer[:])), reader.Uint()}
}

func (d Dot) String() string { return fmt.Sprintf("%016x.%d", uint64(d.Writer), d.Sequence) }

// Link is a block as a parent, a head or a missing block.
type Link struct {
	Hash Hash
	Dot  Dot
}

// Ref returns the short form of l.
func (l Link) Ref() Ref { return Ref{l.Hash.ID(), l.Dot} }

// Ref names a block so that any replica can tell whether it has merged it, even without the block.
type Ref struct {
	ID  ID
	Dot Dot
}

// HashPrefix returns the part of the hash that the block's versions carry.
func (id ID) HashPrefix() uint64 { return binary.BigEndian.Uint64(id[:]) }

// ListRefs returns the short form of each link.
func ListRefs(links []Link) []Ref {
	refs := make([]Ref, len(links))
	for i, link := range links {
		refs[i] = link.Ref()
	}
	return refs
}
