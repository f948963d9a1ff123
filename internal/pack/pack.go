// Package pack encodes runs of blocks in topological order for disk and wire.
//
// A pack numbers its table: first the parents outside the pack, then its own
// blocks. Links are runs of table indexes, so the links and payload sections
// mean the same on every replica and travel from disk to wire to disk without
// re-encoding. Only the table, with its dots, is encoded differently on disk and on the wire.
package pack

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/bits"
	"runtime"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
)

// Format is the version of the pack encoding. A disk header of legacyFormat has no dots.
const Format, legacyFormat = 2, 1

// Limits of one pack. Any valid block fits in a pack by itself.
const (
	MaxBlocks = 4096
	// MaxTableSize limits externals plus blocks, so any subset of a pack is a valid pack.
	MaxTableSize  = 8192
	MaxOperations = 16384
	// MaxRawBytes limits the uncompressed payload.
	MaxRawBytes = block.MaxBytes + block.MaxSupersedes*block.VersionBytes + 1<<20
	// MaxLinkBytes limits the uncompressed links section.
	MaxLinkBytes = 4 * (MaxLinks + MaxBlocks)
	// MaxLinks limits the parents of all blocks together.
	MaxLinks = 1 << 18
	// TargetBytes is the uncompressed size of a full pack. Larger packs compress
	// better, and cost more to read one value from.
	TargetBytes = 256 << 10
	// SmallBytes is the uncompressed size up to which a pack is handled as a live one.
	SmallBytes = TargetBytes / 4
)

// Pack is a run of blocks. The Decode methods fill the derived fields and are
// idempotent; a pack may be shared between goroutines once they have returned.
type Pack struct {
	// Table holds the hashes of the external parents, then those of the blocks.
	Table []block.Hash
	// Dots is indexed like Table.
	Dots          []block.Dot
	ExternalCount int
	// Links and Payload are the encoded sections.
	Links, Payload []byte

	// HasChild is indexed like Table. DecodeLinks sets it.
	HasChild []bool
	// Blocks is set by DecodeKeys, without values, and completed by DecodeValues.
	Blocks []block.Block

	parents    []uint16
	parentEnds []uint32
	// valueSizes has one entry per operation.
	valueSizes []uint32
	hasValues  bool
}

// Len returns the number of blocks.
func (p *Pack) Len() int { return len(p.Table) - p.ExternalCount }

// Hashes returns the hashes of the blocks.
func (p *Pack) Hashes() []block.Hash { return p.Table[p.ExternalCount:] }

// Externals returns the hashes of the parents outside the pack.
func (p *Pack) Externals() []block.Hash { return p.Table[:p.ExternalCount] }

// GetLink returns the hash and the dot at a table index.
func (p *Pack) GetLink(tableIndex int) block.Link {
	return block.Link{Hash: p.Table[tableIndex], Dot: p.Dots[tableIndex]}
}

// GetBlockLink returns the hash and the dot of block index.
func (p *Pack) GetBlockLink(index int) block.Link { return p.GetLink(p.ExternalCount + index) }

// HasValues reports whether the pack is completely decoded.
func (p *Pack) HasValues() bool { return p.hasValues && p.HasChild != nil }

// YieldIfLarge lets waiting goroutines run before a stage of a catch-up does. The stages wake each
// other, and Go runs a woken goroutine ahead of its queue, so they would delay a read for 10 ms at a time.
func (p *Pack) YieldIfLarge() {
	if p.RawSize() > SmallBytes {
		runtime.Gosched()
	}
}

// Decode decodes links, keys and values.
func (p *Pack) Decode() error {
	if err := p.DecodeLinks(); err != nil {
		return err
	}
	return p.DecodeValues()
}

// ComputeHashes validates every block and derives its hash from its content.
// The external hashes and all dots must be set.
func (p *Pack) ComputeHashes(encoder *block.Encoder) error {
	if err := p.Decode(); err != nil {
		return err
	}
	for i := range p.Blocks {
		if err := p.hashBlock(encoder, i, &p.Blocks[i]); err != nil {
			return err
		}
	}
	return p.checkDistinct()
}

// hashBlock sets the dot of b, which is block index, and then its hash in the table.
func (p *Pack) hashBlock(encoder *block.Encoder, index int, b *block.Block) error {
	b.Dot = p.Dots[p.ExternalCount+index]
	err := b.Validate()
	if err == nil {
		p.Hashes()[index], err = encoder.Hash(b, p.Table, p.Parents(index))
	}
	if err != nil {
		return fmt.Errorf("%w: block %d: %w", codec.ErrMalformed, index, err)
	}
	return nil
}

// checkDistinct rejects a table that repeats a hash, which would merge a block twice.
func (p *Pack) checkDistinct() error {
	slots := make([]uint16, 2<<bits.Len(uint(len(p.Table))))
	mask := uint32(len(slots) - 1)
	for i := range p.Table {
		slot := binary.LittleEndian.Uint32(p.Table[i][:]) & mask
		for ; slots[slot] != 0; slot = (slot + 1) & mask {
			if p.Table[slots[slot]-1].ID() == p.Table[i].ID() {
				return fmt.Errorf("%w: pack repeats block %s", codec.ErrMalformed, p.Table[i])
			}
		}
		slots[slot] = uint16(i + 1)
	}
	return nil
}

// computeDigest covers the hashes of the blocks without a child in the pack, which in turn cover
// every other block and link. No hash in the pack covers the dots of the external parents, so it adds those.
func (p *Pack) computeDigest() block.ID {
	covered := make([]byte, 0, p.ExternalCount*maxDotBytes+len(block.Hash{}))
	for _, dot := range p.Dots[:p.ExternalCount] {
		covered = dot.Append(covered)
	}
	for i := p.ExternalCount; i < len(p.Table); i++ {
		if !p.HasChild[i] {
			covered = append(covered, p.Table[i][:]...)
		}
	}
	return block.Hash(sha256.Sum256(covered)).ID()
}

// AppendHeader appends the self-contained disk form of all but the payload.
func (p *Pack) AppendHeader(buffer []byte) []byte {
	buffer = p.appendCounts(buffer)
	for i := range p.Table {
		buffer = append(buffer, p.Table[i][:]...)
	}
	return codec.AppendBytes(new(dotEncoder).appendDots(buffer, p.Dots), p.Links)
}

// ReadHeader reads what AppendHeader wrote. Errors are recorded in reader.
func ReadHeader(reader *codec.Reader) *Pack {
	p, format := readCounts(reader)
	for i := range p.Table {
		reader.Fill(p.Table[i][:])
	}
	if format != legacyFormat {
		new(dotDecoder).readDots(reader, p.Dots)
	}
	p.Links = reader.Bytes()
	return p
}

func (p *Pack) appendCounts(buffer []byte) []byte {
	return codec.AppendUints(buffer, Format, uint64(p.ExternalCount), uint64(p.Len()))
}

func readCounts(reader *codec.Reader) (p *Pack, format uint64) {
	format = reader.Uint()
	if format != Format && format != legacyFormat {
		reader.Failf("pack format %d is not supported, expected %d or %d", format, legacyFormat, Format)
	}
	externalCount := reader.Count(MaxTableSize)
	blockCount := reader.Count(min(MaxBlocks, MaxTableSize-externalCount))
	if blockCount == 0 {
		reader.Failf("pack has no blocks")
	}
	size := externalCount + blockCount
	return &Pack{Table: make([]block.Hash, size), Dots: make([]block.Dot, size), ExternalCount: externalCount}, format
}
