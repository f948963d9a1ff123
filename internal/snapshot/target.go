package snapshot

import (
	"crypto/sha256"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/store"
)

// Target is the history whose state a snapshot has.
type Target struct {
	// Digest names the target. It covers Heads, BlockCount, Purges and HasDotless.
	Digest  block.ID
	Genesis block.Hash
	Heads   []block.Link
	// BlockCount is the sum of the context.
	BlockCount uint64
	Purges     store.PurgeWitnesses
	// HasDotless says that the dataset has blocks of format 1.
	HasDotless bool
	// KnowsEveryBlock says that the sender can tell by hash which blocks it has merged. Digest omits it.
	KnowsEveryBlock bool
}

// NewTarget returns the target of a pinned view.
func NewTarget(view *store.View) Target {
	t := Target{Genesis: view.Genesis, Heads: store.ListLinks(view.Heads), BlockCount: view.BlockCount, Purges: view.Purges.PurgeWitnesses, HasDotless: view.HasDotless()}
	t.KnowsEveryBlock = view.KnowsEveryBlock()
	headsDigest := view.Digest()
	t.Digest = block.Hash(sha256.Sum256(t.appendLastFields(headsDigest[:]))).ID()
	return t
}

func (t *Target) appendLastFields(buffer []byte) []byte {
	return t.Purges.Append(codec.AppendBool(codec.AppendUints(buffer, t.BlockCount), t.HasDotless))
}

// EncodeChunk returns t as a chunk, since any number of heads must get through a short connection.
func (t *Target) EncodeChunk() []byte {
	encoded := append(append(codec.AppendUints(nil, Format, kindTarget), t.Digest[:]...), t.Genesis[:]...)
	encoded = codec.AppendUints(encoded, uint64(len(t.Heads)))
	for _, head := range t.Heads {
		encoded = head.Dot.Append(append(encoded, head.Hash[:]...))
	}
	return appendDigest(codec.AppendBool(t.appendLastFields(encoded), t.KnowsEveryBlock))
}

func readTarget(reader *codec.Reader) *Target {
	t := &Target{}
	reader.Fill(t.Digest[:])
	reader.Fill(t.Genesis[:])
	t.Heads = make([]block.Link, reader.Count(reader.Len()/len(block.Hash{})))
	for i := range t.Heads {
		reader.Fill(t.Heads[i].Hash[:])
		t.Heads[i].Dot = block.ReadDot(reader)
	}
	t.BlockCount, t.HasDotless, t.Purges = reader.Uint(), reader.Bool(), store.ReadPurgeWitnesses(reader)
	if t.KnowsEveryBlock = reader.Bool(); len(t.Heads) == 0 || t.BlockCount > block.MaxTime {
		reader.Failf("a target of %d blocks has %d heads", t.BlockCount, len(t.Heads))
	}
	return t
}

func appendRefs(buffer []byte, refs []block.Ref) []byte {
	buffer = codec.AppendUints(buffer, uint64(len(refs)))
	for _, ref := range refs {
		buffer = ref.Dot.Append(append(buffer, ref.ID[:]...))
	}
	return buffer
}

func readRefs(reader *codec.Reader) []block.Ref {
	refs := make([]block.Ref, reader.Count(reader.Len()/len(block.ID{})))
	for i := range refs {
		reader.Fill(refs[i].ID[:])
		refs[i].Dot = block.ReadDot(reader)
	}
	return refs
}

// appendDots appends dots whose writers ascend, each writer as its difference to the previous one.
func appendDots(buffer []byte, dots []block.Dot) []byte {
	buffer = codec.AppendUints(buffer, uint64(len(dots)))
	var previous block.Writer
	for _, dot := range dots {
		buffer, previous = codec.AppendUints(buffer, uint64(dot.Writer-previous), dot.Sequence), dot.Writer
	}
	return buffer
}

func readDots(reader *codec.Reader) []block.Dot {
	dots := make([]block.Dot, reader.Count(reader.Len()/2))
	var previous block.Writer
	for i := range dots {
		dots[i] = block.Dot{Writer: previous + block.Writer(reader.Uint()), Sequence: reader.Uint()}
		if dots[i].Writer <= previous || dots[i].Sequence > block.MaxSequence {
			reader.Failf("dot %s is invalid or out of order", dots[i])
		}
		previous = dots[i].Writer
	}
	return dots
}
