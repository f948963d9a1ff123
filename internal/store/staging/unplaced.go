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
func (r Reader) ReadNextOrUnplaced(counters Counters, cursor *uint64, isStored func(block.Ref) (bool, error)) (*pack.Pack, error) {
	return readNext(counters, cursor, func(number uint64) (*pack.Pack, error) {
		// One commit replaces a staged pack with its unplaced blocks, so this order cannot miss them.
		if p, err := r.readUnmerged(number); p != nil || err != nil {
			return p, err
		}
		p, _, err := r.readUnplaced(number, isStored)
		return p, err
	})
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

// MakeUnplacedRemoval returns the record that removes all unplaced blocks, or nil if there are none, and the number of those that are not stored.
func (r Reader) MakeUnplacedRemoval(counters Counters, isStored func(block.Ref) (bool, error)) (record *mergelog.Record, absentCount uint64, err error) {
	var mutations []mergelog.Mutation
	for number := range counters.firstPack {
		absent, found, err := r.readUnplaced(number, isStored)
		if err != nil {
			return nil, 0, err
		}
		if found {
			mutations = append(mutations, mergelog.Mutation{Key: keyspace.MakeUnplacedKey(number)})
		}
		if absent != nil {
			absentCount += uint64(absent.Len())
		}
	}
	if len(mutations) > 0 {
		record = &mergelog.Record{Mutations: mutations}
	}
	return record, absentCount, nil
}
