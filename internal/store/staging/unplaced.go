package staging

import (
	"errors"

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
	readPack := func(number uint64) (*pack.Pack, error) {
		// One commit replaces a staged pack with its unplaced blocks, so this order cannot miss them.
		if p, err := r.readUnmerged(number); p != nil || err != nil {
			return p, err
		}
		p, _, err := r.readUnplaced(number, isStored)
		return p, err
	}
	// A sweep may stage unplaced blocks again during the read, under a new number.
	for counters := getCounters(); *cursor < counters.nextPack; counters = getCounters() {
		if p, err := readNext(counters, cursor, readPack); p != nil || err != nil {
			return p, err
		}
	}
	return nil, nil //nolint:nilnil // The cursor is at the end.
}

// readUnplaced returns the unplaced blocks of a former pack that are not stored, or nil. found says that it has any, stored or not.
func (r Reader) readUnplaced(number uint64, isStored func(block.Ref) (bool, error)) (absent *pack.Pack, found bool, err error) {
	encoded, err := r.GetValue(keyspace.MakeUnplacedKey(number))
	if encoded == nil || err != nil {
		return nil, false, err
	}
	p, err := decodePack(encoded)
	if err != nil {
		return nil, true, err
	}
	var lookupError error
	absent, err = p.Select(func(i int) bool {
		isPresent, err := isStored(p.GetBlockLink(i).Ref())
		lookupError = errors.Join(lookupError, err)
		return !isPresent
	})
	return absent, true, errors.Join(err, lookupError)
}

// ReadNextUnplaced is ReadNext for the unplaced blocks that have not been stored again.
func (r Reader) ReadNextUnplaced(counters Counters, cursor *uint64, isStored func(block.Ref) (bool, error)) (*pack.Pack, error) {
	return readNext(counters, cursor, func(number uint64) (*pack.Pack, error) {
		p, _, err := r.readUnplaced(number, isStored)
		return p, err
	})
}

// BlockSelector returns some of the blocks of a pack, or nil.
type BlockSelector func(*pack.Pack) (*pack.Pack, error)

// MakeUnplacedRemoval returns the record that removes the unplaced blocks of the first former pack numbered *cursor or higher,
// except for the result of selectKept, and advances the cursor. It returns nil at the end.
func (r Reader) MakeUnplacedRemoval(counters Counters, cursor *uint64, isStored func(block.Ref) (bool, error), selectKept BlockSelector) (*mergelog.Record, error) {
	for *cursor < counters.firstPack {
		mutation := mergelog.Mutation{Key: keyspace.MakeUnplacedKey(*cursor)}
		kept, found, err := r.readUnplaced(*cursor, isStored)
		if *cursor++; kept != nil && err == nil {
			kept, err = selectKept(kept)
		}
		if err != nil {
			return nil, err
		}
		if kept != nil {
			mutation.Value = append(kept.AppendHeader(nil), kept.Payload...)
		}
		if found {
			return &mergelog.Record{Mutations: []mergelog.Mutation{mutation}}, nil
		}
	}
	return nil, nil //nolint:nilnil // There is nothing to commit.
}

// PlacementState has the values of a store whose change can show that an unplaced block is new, or that it is merged.
type PlacementState struct{ LegacyBlockCount, Lineage, HorizonEnd uint64 }

// UnplacedPass visits the unplaced blocks once after each change of the PlacementState. It is not durable, so a start makes a pass too.
type UnplacedPass struct {
	state PlacementState
	// The pass has yet to visit the pack numbers from cursor up to end. No number below first has unplaced blocks.
	first, cursor, end uint64
}

// IsDue reports whether Step has work to do.
func (u *UnplacedPass) IsDue(counters Counters, state PlacementState) bool {
	return u.cursor < u.end || u.first < counters.firstPack && (u.state != state || u.end != counters.firstPack)
}

// Step passes the next former pack's unplaced blocks that are not stored to ingest. If all of them are stored afterwards, it returns
// the record that removes them. No restaging may be in progress.
func (u *UnplacedPass) Step(r Reader, counters Counters, state PlacementState, isStored func(block.Ref) (bool, error), ingest func(*pack.Pack) error) (*mergelog.Record, error) {
	if u.cursor >= u.end {
		u.state, u.cursor, u.end = state, u.first, counters.firstPack
	}
	for limit := min(u.end, u.cursor+maxSkippedNumbers); u.cursor < limit; {
		number := u.cursor
		absent, found, err := r.readUnplaced(number, isStored)
		if absent != nil && err == nil {
			if err = ingest(absent); err == nil {
				absent, _, err = r.readUnplaced(number, isStored)
			}
		}
		if err != nil {
			return nil, err
		}
		if u.cursor++; absent != nil {
			break
		}
		if found {
			return &mergelog.Record{Mutations: []mergelog.Mutation{{Key: keyspace.MakeUnplacedKey(number)}}}, nil
		}
		if u.first == number {
			u.first++
		}
	}
	return nil, nil //nolint:nilnil // There is nothing to commit.
}
