package staging

import (
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// Change adds the effects of one received pack on an Area to a record.
type Change struct {
	area     *Area
	record   *mergelog.Record
	counters Counters
}

// StartChange starts a change, which the caller ends with Finish before it commits record.
func (a *Area) StartChange(record *mergelog.Record) Change { return Change{a, record, a.counters} }

// Merge schedules the sweep of the packs that wait for a block of merged.
func (c *Change) Merge(merged *pack.Pack) {
	c.counters.cursor = min(c.counters.cursor, c.resolveMissing(merged))
}

// Finish adds the counters to the record if they have changed.
func (c *Change) Finish() {
	if c.counters != c.area.counters {
		c.record.Mutations = append(c.record.Mutations, c.counters.MakeMutation())
	}
}

// resolveMissing removes the blocks of arrived from the missing set, and returns the first pack that waits for one.
func (c *Change) resolveMissing(arrived *pack.Pack) uint64 {
	firstWaiter := uint64(noPack)
	if len(c.area.missing) == 0 {
		return firstWaiter
	}
	for _, hash := range arrived.Hashes() {
		if entry, found := c.area.missing[hash]; found {
			firstWaiter = min(firstWaiter, entry.firstWaiter)
			c.record.Mutations = append(c.record.Mutations, mergelog.Mutation{Key: keyspace.MakeBytesKey(keyspace.Missing, hash[:]), Value: nil})
		}
	}
	return firstWaiter
}

// Stage stages p, unless that would exceed the limits. isAbsent says whether an external of p is not stored.
func (c *Change) Stage(p *pack.Pack, isAbsent func(tableIndex int) bool, now time.Time) bool {
	number, missingCount, tipCount := c.counters.nextPack, len(c.area.missing), len(c.area.tips)
	var mutations []mergelog.Mutation
	encodedNumber := codec.AppendUints(nil, number)
	for i, hash := range p.Table {
		_, isMissing := c.area.missing[hash]
		_, isTip := c.area.tips[hash]
		switch {
		case i >= p.ExternalCount:
			mutations = append(mutations, mergelog.Mutation{Key: keyspace.MakeIDKey(keyspace.StagedBlock, hash.ID()), Value: encodedNumber})
			if isMissing {
				missingCount--
			} else if !p.HasChild[i] {
				mutations = append(mutations, mergelog.Mutation{Key: keyspace.MakeBytesKey(keyspace.StagedTip, hash[:]), Value: p.Dots[i].Append(nil)})
				tipCount++
			}
		case isTip:
			mutations = append(mutations, mergelog.Mutation{Key: keyspace.MakeBytesKey(keyspace.StagedTip, hash[:]), Value: nil})
			tipCount--
		case isAbsent(i) && !isMissing:
			entry := missingEntry{number, uint64(max(now.UnixMilli(), 0)), p.Dots[i]}.encode()
			mutations = append(mutations, mergelog.Mutation{Key: keyspace.MakeBytesKey(keyspace.Missing, hash[:]), Value: entry})
			missingCount++
		}
	}
	if missingCount > MaxMissing || tipCount > maxTips {
		return false
	}
	state := packState{firstWaiter: c.resolveMissing(p)}
	c.record.Mutations = append(append(c.record.Mutations, mutations...),
		mergelog.Mutation{Key: keyspace.MakeNumberKey(keyspace.StagedState, number), Value: state.encode()},
		mergelog.Mutation{Key: keyspace.MakeNumberKey(keyspace.StagedPack, number), Value: append(p.AppendHeader(nil), p.Payload...)})
	c.counters.nextPack++
	c.counters.blockCount += uint64(p.Len())
	return true
}

// ResolvePruned returns the mutations that make the blocks of isPruned count as merged parents. If one is missing,
// all packs are ingested again, since only that resolves the blocks of format 1 in a store with a hole.
func (a *Area) ResolvePruned(isPruned map[block.ID]bool) []mergelog.Mutation {
	for hash := range a.missing {
		if isPruned[hash.ID()] {
			return a.ListRestagingMutations()
		}
	}
	return nil
}
