package store

import (
	"errors"
	"fmt"
	"runtime"
	"sort"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/pack"
)

// prefixHeadsInterval is the spacing of the recorded heads of log prefixes,
// which end a walk. A walk scans up to this many blocks more than it must.
const prefixHeadsInterval = 256

const maxPrivatePackBytes = 1 << 20

// Depth says how much of a pack a reader needs.
type Depth uint8

// Each depth includes those before it.
const (
	// DepthLinks is the hashes and decoded links.
	DepthLinks Depth = iota
	// DepthPayload adds the payload, checksummed and still compressed.
	DepthPayload
	// DepthKeys adds the decoded blocks without their values.
	DepthKeys
	// DepthSharedIfLarge is DepthKeys, or DepthValues above maxPrivatePackBytes, so that readers share a large pack through the cache.
	DepthSharedIfLarge
	// DepthValues is the completely decoded pack.
	DepthValues
)

// DamageError reports log positions that cannot be read. It matches ErrDamaged.
type DamageError struct {
	Positions Range
	Cause     error
}

func (e *DamageError) Error() string {
	return fmt.Sprintf("%v: log positions %d to %d: %v", ErrDamaged, e.Positions.First, e.Positions.End-1, e.Cause)
}

// Unwrap returns ErrDamaged and the cause.
func (e *DamageError) Unwrap() []error { return []error{ErrDamaged, e.Cause} }

// ReadPack returns the pack of the merge log that contains position. The caller
// may decode it further, and must not modify it.
func (s *Store) ReadPack(position uint64, depth Depth) (*LogPack, error) {
	return s.readPackWith(position, func(at location) (*LogPack, error) { return s.readLocation(at, depth) })
}

// ReadHash returns the hash of the block at position.
func (s *Store) ReadHash(position uint64) (block.Hash, error) {
	s.mutex.RLock()
	for _, table := range []*memtable{s.active, s.frozen} {
		if table != nil && position-table.base < uint64(table.hashes.length) {
			defer s.mutex.RUnlock()
			return *table.getHash(int(position - table.base)), nil
		}
	}
	s.mutex.RUnlock()
	for _, head := range s.View().Horizon.Heads {
		if head.Position == position {
			return head.Hash, nil
		}
	}
	source, err := s.ReadPack(position, DepthLinks)
	if err != nil {
		return block.Hash{}, err
	}
	return source.Hashes()[position-source.First], nil
}

// ReadPrefixHeads returns the heads of a prefix of the log that ends near
// position, as log positions. The end is 0 if none is recorded there.
func (s *Store) ReadPrefixHeads(position uint64) (end uint64, heads []uint64, err error) {
	value, err := s.getLatest(makeNumberKey(prefixPrefixHeads, position/prefixHeadsInterval))
	if value == nil || err != nil {
		return 0, nil, err
	}
	reader := codec.NewReader(value)
	end = reader.Uint()
	heads = make([]uint64, reader.Count(reader.Len()))
	for i := range heads {
		heads[i] = end - reader.Uint()
	}
	return end, heads, reader.Finish()
}

func (s *Store) findLocation(position uint64) (location, error) {
	if err := s.checkRetained(position); err != nil {
		return location{}, err
	}
	s.mutex.RLock()
	for _, table := range []*memtable{s.active, s.frozen} {
		if table != nil && position-table.base < uint64(table.hashes.length) {
			defer s.mutex.RUnlock()
			locations := table.locations
			return locations[sort.Search(len(locations), func(i int) bool { return locations[i].positions.End > position })], nil
		}
	}
	s.mutex.RUnlock()
	iterator, err := s.index.NewIterator([]byte{prefixLocation})
	if err != nil {
		return location{}, err
	}
	var at location
	if iterator.SeekGE([]byte(makeNumberKey(prefixLocation, position))) {
		at, err = decodeLocation(iterator.Value())
	}
	if err = errors.Join(err, iterator.Close()); err == nil && !at.positions.Contains(position) {
		err = fmt.Errorf("log position %d is not stored", position)
	}
	return at, err
}

func (s *Store) readLocation(at location, depth Depth) (*LogPack, error) {
	if cached := s.cache.get(at); cached != nil {
		return cached, nil
	}
	result, err := s.readRecordAt(at, depth)
	if err != nil {
		return nil, err
	}
	if result.HasValues() {
		s.cache.add(at, result, s.cache.maxSize)
	}
	return result, nil
}

func (s *Store) readRecordAt(at location, depth Depth) (*LogPack, error) {
	file, err := s.fs.Open(s.getLogPath(at.file))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size := at.size
	if depth == DepthLinks {
		size = at.headerEnd
	}
	record := make([]byte, size)
	if _, err := file.ReadAt(record, at.offset); err != nil {
		return nil, err
	}
	c, err := decodeRecord(record, at.offset)
	if err != nil {
		return nil, err
	}
	if c.merged == nil || c.merged.Range() != at.positions {
		return nil, fmt.Errorf("%w: the record holds other blocks", codec.ErrMalformed)
	}
	if depth <= DepthPayload && at.size > pack.SmallBytes/4 {
		runtime.Gosched() // Such a reader walks the log, and would keep its core from lookups for 10 ms at a time.
	}
	needsValues := depth == DepthValues || depth == DepthSharedIfLarge && c.merged.RawSize() > maxPrivatePackBytes
	if err = c.merged.DecodeLinks(); err == nil && needsValues {
		err = c.merged.DecodeValues()
	} else if err == nil && depth >= DepthKeys {
		err = c.merged.DecodeKeys()
	}
	return c.merged, err
}

// FindPackRange returns the log positions of the pack that contains position.
func (s *Store) FindPackRange(position uint64) (Range, error) {
	at, err := s.findLocation(position)
	return at.positions, err
}

// FindCachedPack is FindPackRange, and also returns the decoded pack if it is in the cache.
func (s *Store) FindCachedPack(position uint64) (*LogPack, Range, error) {
	at, err := s.findLocation(position)
	if err != nil {
		return nil, Range{}, err
	}
	return s.cache.get(at), at.positions, nil
}
