package staging

import (
	"bytes"
	"errors"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/keyspace"
)

// Reader reads staged packs, including those that are not yet durable.
type Reader struct {
	// GetValue returns the latest value of an index key, or nil.
	GetValue func(key string) ([]byte, error)
	// FindParent returns the log position of a merged block.
	FindParent func(ref block.Ref) (position uint64, found bool, err error)
	// HasHole keeps the sweep from merging a block of format 1, which the hole may have.
	HasHole bool
	// IsUndecided keeps the sweep from merging block index of p, although its parents are merged.
	IsUndecided func(p *pack.Pack, index int) (bool, error)
}

// Contains reports whether a block is staged, other than in a pack from before a state merge.
func (r Reader) Contains(counters Counters, id block.ID) (bool, error) {
	if counters.blockCount == 0 {
		return false, nil
	}
	value, err := r.GetValue(keyspace.MakeIDKey(keyspace.StagedBlock, id))
	return value != nil && codec.NewReader(value).Uint() >= counters.firstPack, err
}

// FindDot returns the dot of a staged block.
func (r Reader) FindDot(id block.ID) (dot block.Dot, found bool, err error) {
	number, err := r.GetValue(keyspace.MakeIDKey(keyspace.StagedBlock, id))
	// Version 1 of the store has an empty value, and only blocks without a dot.
	if len(number) == 0 || err != nil {
		return dot, number != nil, err
	}
	p, _, err := r.readPack(codec.NewReader(number).Uint())
	if p == nil || err != nil {
		return dot, false, err
	}
	index := slices.IndexFunc(p.Hashes(), func(hash block.Hash) bool { return hash.ID() == id })
	if index < 0 {
		return dot, false, nil
	}
	return p.GetBlockLink(index).Dot, true, nil
}

// HasBytes reports whether the staged packs take at least byteCount bytes. It reads that many.
func (r Reader) HasBytes(counters Counters, byteCount int64) (bool, error) {
	for number := counters.nextPack; number > counters.firstPack && byteCount > 0; number-- {
		encoded, err := r.GetValue(keyspace.MakeNumberKey(keyspace.StagedPack, number-1))
		if err != nil {
			return false, err
		}
		byteCount -= int64(len(encoded))
	}
	return byteCount <= 0, nil
}

// FindNewestPack returns the unmerged blocks of the last staged pack that has one of links, or nil. It may be from before a state merge.
func (r Reader) FindNewestPack(links []block.Link) (*pack.Pack, error) {
	var end uint64
	for _, link := range links {
		number, err := r.GetValue(keyspace.MakeIDKey(keyspace.StagedBlock, link.Hash.ID()))
		if err != nil {
			return nil, err
		}
		if len(number) > 0 {
			end = max(end, codec.NewReader(number).Uint()+1)
		}
	}
	if end == 0 {
		return nil, nil //nolint:nilnil // See the comment.
	}
	return r.readUnmerged(end - 1)
}

// packState is what changes about a staged pack.
type packState struct {
	// firstWaiter is the lowest earlier pack that waits for one of these blocks, or noPack.
	firstWaiter uint64
	// merged has one byte per block, or is empty if none is merged.
	merged []byte
}

func (s packState) encode() []byte {
	return append(codec.AppendUints(nil, s.firstWaiter), s.merged...)
}

// ReadNext returns the unmerged blocks of the first staged pack numbered *cursor or
// higher, decoded, and advances the cursor. It returns nil at the end.
func (r Reader) ReadNext(counters Counters, cursor *uint64) (*pack.Pack, error) {
	*cursor = max(*cursor, counters.restageCursor)
	for *cursor < counters.nextPack {
		p, err := r.readUnmerged(*cursor)
		*cursor++
		if err != nil {
			return nil, err
		}
		if p != nil {
			return p, p.DecodeValues()
		}
	}
	return nil, nil
}

// readUnmerged returns the unmerged blocks of a staged pack, or nil if there are none.
func (r Reader) readUnmerged(number uint64) (*pack.Pack, error) {
	p, state, err := r.readPack(number)
	if p == nil || err != nil {
		return nil, err
	}
	return p.Select(func(i int) bool { return state.merged[i] == 0 })
}

// readPack returns a nil pack if all its blocks have merged.
func (r Reader) readPack(number uint64) (*pack.Pack, packState, error) {
	encodedState, err := r.GetValue(keyspace.MakeNumberKey(keyspace.StagedState, number))
	if encodedState == nil || err != nil {
		return nil, packState{}, err
	}
	encodedPack, err := r.GetValue(keyspace.MakeNumberKey(keyspace.StagedPack, number))
	// A concurrent sweep may delete the pack between the two lookups.
	if encodedPack == nil || err != nil {
		return nil, packState{}, err
	}
	p, err := decodePack(encodedPack)
	stateReader := codec.NewReader(encodedState)
	state := packState{firstWaiter: stateReader.Uint(), merged: make([]byte, p.Len())}
	// A concurrent rewrite between the two lookups makes the marks those of another pack.
	if copy(state.merged, stateReader.Rest()) > 0 && err == nil {
		var latestState []byte
		if latestState, err = r.GetValue(keyspace.MakeNumberKey(keyspace.StagedState, number)); err == nil && !bytes.Equal(latestState, encodedState) {
			return r.readPack(number)
		}
	}
	return p, state, errors.Join(err, stateReader.Err())
}

func decodePack(encoded []byte) (*pack.Pack, error) {
	reader := codec.NewReader(encoded)
	p := pack.ReadHeader(reader)
	p.Payload = reader.Rest()
	return p, errors.Join(reader.Err(), p.DecodeLinks())
}
