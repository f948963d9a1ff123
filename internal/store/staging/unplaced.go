package staging

import (
	"errors"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// An unplaced block was staged before a state merge that may have stood in for it. A sweep could merge it a second time,
// and no peer may have a copy. So it is kept under the number of its former pack, outside the counters, tips and missing blocks.

// KeepUnplaced stores p, a part of the last result of TakeOldPack.
func (c *Change) KeepUnplaced(p *pack.Pack) {
	key := keyspace.MakeUnplacedKey(c.counters.restageCursor - 1)
	c.record.Mutations = append(c.record.Mutations, mergelog.Mutation{Key: key, Value: append(p.AppendHeader(nil), p.Payload...)})
}

// ReadNextOrUnplaced is ReadNext, and also returns the unplaced blocks that have not been stored again.
func (r Reader) ReadNextOrUnplaced(getCounters func() Counters, cursor *uint64, isStored func(block.Ref) (bool, error)) (*pack.Pack, error) {
	var counters Counters
	readPack := func(number uint64) (*pack.Pack, error) {
		// One commit replaces a staged pack with its unplaced blocks, so this order cannot miss them.
		if number >= counters.restageCursor {
			if p, err := r.readUnmerged(number); p != nil || err != nil {
				return p, err
			}
		}
		unplaced, err := r.ReadUnplaced(counters, number, isStored)
		return unplaced.Absent, err
	}
	// A sweep may stage unplaced blocks again during the read, under a new number.
	for counters = getCounters(); *cursor < counters.nextPack; counters = getCounters() {
		if p, err := readNext(counters, cursor, readPack); p != nil || err != nil {
			return p, err
		}
	}
	return nil, nil //nolint:nilnil // The cursor is at the end.
}

// GetUnplacedEnd returns a pack number above those of all unplaced blocks.
func (s Counters) GetUnplacedEnd() uint64 { return s.restageCursor }

// UnplacedPack is what remains of a former staged pack.
type UnplacedPack struct {
	// Absent has its blocks that are not stored, or is nil.
	Absent *pack.Pack
	// IsKept says that it is a kept pack.
	IsKept bool
	number uint64
	// blockCount includes the stored blocks. It is 0 if nothing remains.
	blockCount int
}

// ReadUnplaced returns what remains of the former pack number.
func (r Reader) ReadUnplaced(counters Counters, number uint64, isStored func(block.Ref) (bool, error)) (unplaced UnplacedPack, err error) {
	var p *pack.Pack
	encoded, err := r.GetValue(keyspace.MakeUnplacedKey(number))
	if encoded != nil && err == nil {
		p, err = decodePack(encoded)
	} else if number < counters.restageCursor && err == nil {
		p, err = r.readUnmerged(number)
	}
	if p == nil || err != nil {
		return unplaced, err
	}
	var lookupError error
	absent, err := p.Select(func(i int) bool {
		isPresent, err := isStored(p.GetBlockLink(i).Ref())
		lookupError = errors.Join(lookupError, err)
		return !isPresent
	})
	return UnplacedPack{Absent: absent, IsKept: encoded == nil, number: number, blockCount: p.Len()}, errors.Join(err, lookupError)
}

// ReadNextUnplaced is ReadNext for the unplaced blocks that have not been stored again.
func (r Reader) ReadNextUnplaced(counters Counters, cursor *uint64, isStored func(block.Ref) (bool, error)) (*pack.Pack, error) {
	return readNext(counters, cursor, func(number uint64) (*pack.Pack, error) {
		unplaced, err := r.ReadUnplaced(counters, number, isStored)
		return unplaced.Absent, err
	})
}

// FindUnplaced returns the first former pack numbered *cursor or higher of which anything remains, and advances the cursor.
func (r Reader) FindUnplaced(counters Counters, cursor *uint64, isStored func(block.Ref) (bool, error)) (unplaced UnplacedPack, found bool, err error) {
	for ; *cursor < counters.restageCursor && !found && err == nil; *cursor++ {
		unplaced, err = r.ReadUnplaced(counters, *cursor, isStored)
		found = unplaced.blockCount > 0
	}
	return unplaced, found, err
}

// MakeUnplacedRemoval returns the record that removes all blocks but those of kept from unplaced, or nil if it has no others. kept and mayRewrite may be nil.
func (r Reader) MakeUnplacedRemoval(unplaced UnplacedPack, kept *pack.Pack, mayRewrite RewritePolicy) (record *mergelog.Record, err error) {
	var mutations []mergelog.Mutation
	switch key := keyspace.MakeUnplacedKey(unplaced.number); {
	case unplaced.IsKept:
		mutations, err = r.listKeptMutations(unplaced.number, kept, mayRewrite)
	case kept == nil:
		mutations = []mergelog.Mutation{{Key: key}}
	case kept.Len() < unplaced.blockCount:
		mutations = []mergelog.Mutation{{Key: key, Value: append(kept.AppendHeader(nil), kept.Payload...)}}
	}
	if len(mutations) > 0 {
		record = &mergelog.Record{Mutations: mutations}
	}
	return record, err
}

// PlacementState has the values of a store whose change can show that an unplaced block is new, or that it is merged.
// A new Generation may have discarded the commits of a pass.
type PlacementState struct {
	LegacyBlockCount, Lineage, HorizonEnd, Generation uint64
	// IsDiskFull makes a pass only count the blocks.
	IsDiskFull bool
}

// UnplacedPass visits the unplaced blocks once after each change of the PlacementState, and after
// the merge of a block that a kept one waits for. It is not durable, so a start makes a pass too.
type UnplacedPass struct {
	state PlacementState
	// The pass has yet to visit the pack numbers from cursor up to end. No number below first has unplaced blocks.
	first, cursor, end uint64
	// awaited has unmerged parents of the kept blocks that the pass has visited. hasMergedAwaited says that one has merged since.
	awaited          hashFilter
	hasMergedAwaited bool
	// absentCount counts the blocks that the pass has visited and that are not stored.
	absentCount uint64
}

// GetAbsentCount returns the number of unplaced blocks that are not stored. It is valid only if isComplete.
func (u *UnplacedPass) GetAbsentCount() (blockCount uint64, isComplete bool) {
	return u.absentCount, u.cursor >= u.end
}

// Restart abandons the pass, and makes another one due.
func (u *UnplacedPass) Restart() { *u = UnplacedPass{state: u.state, first: u.first} }

// GetFirstNumber returns a pack number below which no unplaced blocks remain.
func (u *UnplacedPass) GetFirstNumber() uint64 { return u.first }

// ObserveMerge makes another pass due if a kept block waits for a block of merged.
func (u *UnplacedPass) ObserveMerge(merged *pack.Pack) {
	if !u.awaited.isEmpty() && !u.hasMergedAwaited {
		u.hasMergedAwaited = slices.ContainsFunc(merged.Hashes(), u.awaited.mayContain)
	}
}

// IsDue reports whether Step has work to do.
func (u *UnplacedPass) IsDue(counters Counters, state PlacementState) bool {
	return u.cursor < u.end || u.state.Generation != state.Generation && counters.firstPack > 0 ||
		u.first < counters.firstPack && (u.state != state || u.end != counters.firstPack || u.hasMergedAwaited)
}

// Step passes the next former pack with unplaced blocks that are not stored to ingest. It returns the record that removes
// the pack if all its blocks are stored afterwards, or the stored ones of a kept pack. No restaging may be in progress.
func (u *UnplacedPass) Step(r Reader, counters Counters, state PlacementState, isStored func(block.Ref) (bool, error), ingest func(UnplacedPack) error) (*mergelog.Record, error) {
	if state.Generation != u.state.Generation {
		*u = UnplacedPass{}
	}
	if u.cursor >= u.end {
		*u = UnplacedPass{state: state, first: u.first, cursor: u.first, end: counters.firstPack}
	}
	for limit := min(u.end, u.cursor+maxSkippedNumbers); u.cursor < limit; {
		number := u.cursor
		unplaced, err := r.ReadUnplaced(counters, number, isStored)
		if unplaced.Absent != nil && err == nil && !state.IsDiskFull {
			if err = ingest(unplaced); err == nil {
				unplaced, err = r.ReadUnplaced(counters, number, isStored)
			}
		}
		if unplaced.Absent != nil && unplaced.IsKept && err == nil {
			err = u.addAwaited(r, unplaced.Absent)
		}
		if err != nil {
			return nil, err
		}
		if unplaced.Absent != nil {
			u.absentCount += uint64(unplaced.Absent.Len())
		}
		u.state.IsDiskFull = u.state.IsDiskFull || state.IsDiskFull
		if u.cursor++; unplaced.Absent != nil && !unplaced.IsKept || unplaced.blockCount > 0 && state.IsDiskFull {
			break
		}
		if unplaced.blockCount > 0 {
			return r.MakeUnplacedRemoval(unplaced, unplaced.Absent, nil)
		}
		if u.first == number {
			u.first++
		}
	}
	return nil, nil //nolint:nilnil // There is nothing to commit.
}

// addAwaited adds one unmerged parent of each block of kept that has no parent in kept.
func (u *UnplacedPass) addAwaited(r Reader, kept *pack.Pack) error {
	for index := range kept.Len() {
		parents := kept.Parents(index)
		if slices.ContainsFunc(parents, func(parent uint16) bool { return int(parent) >= kept.ExternalCount }) {
			continue
		}
		for _, parent := range parents {
			if _, isMerged, err := r.FindParent(kept.GetLink(int(parent)).Ref()); err != nil {
				return err
			} else if !isMerged {
				u.awaited.add(kept.Table[parent])
				break
			}
		}
	}
	return nil
}
