package block

import (
	"encoding/binary"
	"slices"
)

// Origin names the block whose operations a carrier block repeats. Those operations keep their versions.
type Origin struct {
	HashPrefix uint64
	// Dot is zero if the original has format 1, or if damage has destroyed its dot.
	Dot Dot
	// IsAncestor says that the carrier descends from the original, so it only removes versions. Dot is then zero.
	IsAncestor bool
}

var ancestorDot = Dot{Sequence: 1}

// OriginBytes is the size of an encoded Origin.
const OriginBytes = 24

// Append appends the hash prefix, the writer and the sequence number, each as 8 bytes. IsAncestor is the number 1 of writer 0.
func (o *Origin) Append(buffer []byte) []byte {
	dot := o.Dot
	if o.IsAncestor {
		dot = ancestorDot
	}
	for _, number := range []uint64{o.HashPrefix, uint64(dot.Writer), dot.Sequence} {
		buffer = binary.BigEndian.AppendUint64(buffer, number)
	}
	return buffer
}

// DecodeOrigin reverses Origin.Append.
func DecodeOrigin(encoded *[OriginBytes]byte) *Origin {
	order := binary.BigEndian
	origin := &Origin{HashPrefix: order.Uint64(encoded[:]), Dot: Dot{Writer(order.Uint64(encoded[8:])), order.Uint64(encoded[16:])}}
	if origin.Dot == ancestorDot {
		origin.Dot, origin.IsAncestor = Dot{}, true
	}
	return origin
}

// IsCarrier reports whether b repeats the operations of another block under their original versions.
func (b *Block) IsCarrier() bool { return b.Origin != nil }

// MayLackPredecessors reports whether b may be a carrier that was made from live versions instead of a block. Its operations may then supersede
// other versions than those of its original, and its time may be that of a raised version. A forwarder writes such carriers without
// an origin dot, and a store that has lost a block writes one for each version, with the time of that.
func (b *Block) MayLackPredecessors() bool {
	return b.IsCarrier() && !b.Origin.IsAncestor && (b.Origin.Dot.IsLegacy() || len(b.Operations) == 1 && b.Operations[0].Time == 0)
}

// GetOriginalDot returns the dot of the block that has first written the versions of b.
func (b *Block) GetOriginalDot() Dot {
	if b.Origin != nil {
		return b.Origin.Dot
	}
	return b.Dot
}

// MakeCarrier returns a carrier of b, which has hash, without a dot. It omits purges, and returns nil if no operation remains.
// The carrier of a carrier has the same original.
func (b *Block) MakeCarrier(hash *Hash) *Block {
	carrier := &Block{Time: b.Time, Author: b.Author}
	carrier.Operations = slices.DeleteFunc(slices.Clone(b.Operations), func(operation Operation) bool { return operation.Purged })
	if len(carrier.Operations) == 0 {
		return nil
	}
	for i := range carrier.Operations {
		if operation := &carrier.Operations[i]; slices.ContainsFunc(operation.Supersedes, isAtMaxTime) {
			operation.Supersedes = slices.DeleteFunc(slices.Clone(operation.Supersedes), isAtMaxTime)
		}
	}
	if b.Origin != nil {
		carrier.Origin = &Origin{HashPrefix: b.Origin.HashPrefix, Dot: b.Origin.Dot}
	} else {
		carrier.Origin = &Origin{HashPrefix: hash.ID().HashPrefix(), Dot: b.Dot}
	}
	return carrier
}

// isAtMaxTime holds for the versions that no carrier supersedes. Neither a time nor a hash orders a carrier after one,
// so two blocks could supersede each other, and leave their key without a version.
func isAtMaxTime(version Version) bool { return version.Time == MaxTime }

func (b *Block) isValidCarrier() bool {
	return !b.Dot.IsLegacy() && b.Origin.Dot.IsValid() && len(b.Operations) > 0 &&
		!slices.ContainsFunc(b.Operations, func(operation Operation) bool {
			return operation.Purged || slices.ContainsFunc(operation.Supersedes, isAtMaxTime)
		})
}
