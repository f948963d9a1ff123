package staging

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
)

// CoverageWindowEntries bounds the table entries of the packs that a Coverage holds in memory.
const CoverageWindowEntries = 32 << 10

// membership says whether a snapshot contains a block.
type membership uint8

const (
	membershipUnknown membership = iota
	membershipContained
	membershipExcluded
)

// Coverage determines which staged blocks, and which of their parents, a snapshot
// contains. It is not safe for concurrent use, and any change of the staged blocks voids it.
//
// It reads windows of packs, newest first. The parents of a contained block are contained, and
// the children of an excluded one are excluded, so a window rarely needs more than one query.
type Coverage struct {
	reader  Reader
	baseEnd uint64
	staging Counters

	// The packs below firstPack, with unreadCount staged blocks, have not been read.
	firstPack, unreadCount uint64
	// contained numbers the entryCount table entries of the finished windows, newest pack first.
	contained  *roaring64.Bitmap
	entryCount uint64
	// containedCount is the number of staged blocks among them.
	containedCount uint64

	// window is newest first. blocks has each entry of its tables once.
	window  []coveragePack
	blocks  []*coverageBlock
	queried []*coverageBlock
}

type coverageBlock struct {
	id         block.ID
	membership membership
	// isStaged says that the block is staged in a pack of the window.
	isStaged bool
}

type coveragePack struct {
	*pack.Pack
	// entries is indexed like the table.
	entries []*coverageBlock
}

// NewCoverage starts the coverage of the packs below counters, for a snapshot that contains the first baseEnd blocks of the log.
func NewCoverage(reader Reader, counters Counters, baseEnd uint64) *Coverage {
	return &Coverage{
		reader: reader, baseEnd: baseEnd, staging: counters,
		firstPack: counters.nextPack, unreadCount: counters.blockCount, contained: roaring64.New(),
	}
}

// IsCurrent reports whether a has the staged blocks that the coverage started with. Only a new pack raises their count.
func (c *Coverage) IsCurrent(a *Area) bool {
	return a.counters.nextPack == c.staging.nextPack && a.counters.blockCount == c.staging.blockCount
}

// CountContained returns the number of staged blocks that the snapshot contains.
func (c *Coverage) CountContained() uint64 { return c.containedCount }

// IsComplete reports whether the membership of every staged block is known.
func (c *Coverage) IsComplete() bool { return c.unreadCount == 0 && len(c.window) == 0 }

// NextQuery returns up to maxCount blocks whose membership Answer must be given, or none if the coverage is complete.
func (c *Coverage) NextQuery(maxCount int) ([]block.ID, error) {
	for {
		c.propagateMembership()
		unknown := slices.DeleteFunc(slices.Clone(c.blocks), func(b *coverageBlock) bool { return b.membership != membershipUnknown })
		c.queried = sampleEndsAndMiddle(unknown, maxCount)
		if len(c.queried) > 0 {
			ids := make([]block.ID, len(c.queried))
			for i, queried := range c.queried {
				ids[i] = queried.id
			}
			return ids, nil
		}
		parents := c.finishWindow()
		if err := c.readWindow(parents); err != nil || len(c.window) == 0 {
			return nil, err
		}
	}
}

// Answer records, for each block of the last NextQuery, whether the snapshot contains it.
func (c *Coverage) Answer(isContained []bool) {
	for i, queried := range c.queried {
		queried.membership = membershipExcluded
		if isContained[i] {
			queried.membership = membershipContained
		}
	}
}

// sampleEndsAndMiddle takes a third of count from each end of blocks, and spreads the rest between them.
func sampleEndsAndMiddle(blocks []*coverageBlock, count int) []*coverageBlock {
	if len(blocks) <= count {
		return blocks
	}
	endCount := count / 3
	sample, middle := slices.Concat(blocks[:endCount], blocks[len(blocks)-endCount:]), blocks[endCount:len(blocks)-endCount]
	for i, middleCount := 0, count-2*endCount; i < middleCount; i++ {
		sample = append(sample, middle[(2*i+1)*len(middle)/(2*middleCount)])
	}
	return sample
}

func (c *Coverage) propagateMembership() {
	for _, p := range c.window {
		for index, child := range slices.Backward(p.entries[p.ExternalCount:]) {
			if child.membership == membershipContained {
				for _, parent := range p.Parents(index) {
					p.entries[parent].membership = membershipContained
				}
			}
		}
	}
	for _, p := range slices.Backward(c.window) {
		isExcluded := func(parent uint16) bool { return p.entries[parent].membership == membershipExcluded }
		for index, child := range p.entries[p.ExternalCount:] {
			if child.membership == membershipUnknown && slices.ContainsFunc(p.Parents(index), isExcluded) {
				child.membership = membershipExcluded
			}
		}
	}
}

// finishWindow records the window's result, and returns the membership of the parents outside it.
func (c *Coverage) finishWindow() map[block.ID]membership {
	for _, p := range c.window {
		for _, entry := range p.entries {
			if entry.membership == membershipContained {
				c.contained.Add(c.entryCount)
			}
			c.entryCount++
		}
	}
	parents := make(map[block.ID]membership)
	for _, b := range c.blocks {
		if !b.isStaged {
			parents[b.id] = b.membership
		} else if b.membership == membershipContained {
			c.containedCount++
		}
	}
	c.window, c.blocks = nil, nil
	return parents
}

// readWindow reads the next packs. known is the result of finishWindow.
func (c *Coverage) readWindow(known map[block.ID]membership) error {
	blocksByID := make(map[block.ID]*coverageBlock)
	for entryCount := 0; entryCount < CoverageWindowEntries && c.unreadCount > 0 && c.firstPack > 0; {
		p, state, err := c.reader.readPack(c.firstPack - 1)
		if err != nil {
			return err
		}
		if c.firstPack--; p == nil {
			continue
		}
		entries := make([]*coverageBlock, len(p.Table))
		for i, hash := range slices.Backward(p.Table) {
			id := hash.ID()
			if entries[i] = blocksByID[id]; entries[i] == nil {
				entries[i] = &coverageBlock{id: id, membership: known[id]}
				blocksByID[id], c.blocks = entries[i], append(c.blocks, entries[i])
			}
			if i >= p.ExternalCount && state.merged[i-p.ExternalCount] == 0 {
				entries[i].isStaged = true
				c.unreadCount--
			}
		}
		p.Links, p.Payload = nil, nil // They share the buffer that holds the values.
		c.window, entryCount = append(c.window, coveragePack{p, entries}), entryCount+len(entries)
	}
	c.propagateMembership()
	return c.resolveBaseBlocks()
}

// resolveBaseBlocks spares a query for each parent in the snapshot's base.
func (c *Coverage) resolveBaseBlocks() error {
	for _, b := range c.blocks {
		if b.isStaged || b.membership != membershipUnknown {
			continue
		}
		if position, found, err := c.reader.FindMerged(b.id, 0); err != nil {
			return err
		} else if found && position < c.baseEnd {
			b.membership = membershipContained
		}
	}
	return nil
}

// coveredPack is a staged pack with the result of a complete Coverage.
type coveredPack struct {
	*pack.Pack
	number uint64
	state  packState
	// isContained is indexed like the table.
	isContained []bool
}

// visitPacks calls visit for each staged pack, oldest first.
func (c *Coverage) visitPacks(visit func(p *coveredPack)) error {
	firstEntry := c.entryCount
	for number := c.firstPack; number < c.staging.nextPack; number++ {
		p, state, err := c.reader.readPack(number)
		if err != nil {
			return err
		}
		if p == nil {
			continue
		}
		firstEntry -= uint64(len(p.Table))
		isContained := make([]bool, len(p.Table))
		for i := range isContained {
			isContained[i] = c.contained.Contains(firstEntry + uint64(i))
		}
		visit(&coveredPack{p, number, state, isContained})
	}
	return nil
}
