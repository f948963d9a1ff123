package statement

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"sync"

	"github.com/norvane/dagkv/internal/codec"
)

// BucketCount is the number of parts in which two sets are compared.
const BucketCount = 256

// Summary has a digest of the keys and serial numbers in each bucket.
type Summary [BucketCount]uint64

// GetBucket returns the bucket of key.
func GetBucket(key Key) int { return int(sha256.Sum256(AppendKey(nil, key))[0]) }

func (s *Statement) computeDigest() uint64 {
	digest := sha256.Sum256(codec.AppendUints(AppendKey(nil, s.Key), s.Serial))
	return binary.LittleEndian.Uint64(digest[:])
}

// Set holds the statement with the highest serial number of each key. The zero value is empty. Its methods are safe for concurrent use.
type Set struct {
	mutex sync.RWMutex
	// indexes has the index in log of each key.
	indexes map[Key]int
	// log has the statements in the order of their arrival, and nil for each replaced one.
	log     []*Statement
	buckets [BucketCount][]Key
	summary Summary
	// descriptors indexes those of log by name.
	descriptors map[string]*Descriptor
	// isDefaultClosed is set by CloseDefault.
	isDefaultClosed bool
}

// CloseDefault makes the default dataset need a descriptor like any other. A node calls it if an earlier CA had given it one.
func (s *Set) CloseDefault() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isDefaultClosed = true
}

// IsDefaultClosed reports whether CloseDefault has been called.
func (s *Set) IsDefaultClosed() bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.isDefaultClosed
}

// Add takes verified statements in one step, and ignores each that is not newer than the one that s has.
func (s *Set) Add(statements ...*Statement) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, added := range statements {
		s.add(added)
	}
}

func (s *Set) add(added *Statement) {
	previous, bucket := s.get(added.Key), GetBucket(added.Key)
	switch {
	case added.Serial <= previous.GetSerial():
		return
	case previous != nil:
		s.log[s.indexes[added.Key]] = nil
		s.summary[bucket] ^= previous.computeDigest()
	default:
		s.buckets[bucket] = append(s.buckets[bucket], added.Key)
	}
	if s.indexes == nil {
		s.indexes, s.descriptors = map[Key]int{}, map[string]*Descriptor{}
	}
	s.indexes[added.Key], s.log = len(s.log), append(s.log, added)
	s.summary[bucket] ^= added.computeDigest()
	if added.Descriptor != nil {
		s.descriptors[added.Key.Name] = added.Descriptor
	}
}

// Get returns the statement of key, or nil.
func (s *Set) Get(key Key) *Statement {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.get(key)
}

func (s *Set) get(key Key) *Statement {
	if index, found := s.indexes[key]; found {
		return s.log[index]
	}
	return nil
}

// GetDescriptor returns the descriptor of dataset, or nil.
func (s *Set) GetDescriptor(dataset string) *Descriptor {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.descriptors[dataset]
}

// ListDescribed returns the sorted names of the datasets that have a descriptor.
func (s *Set) ListDescribed() []string {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.Sorted(maps.Keys(s.descriptors))
}

// CountChanges returns how many statements Add has taken.
func (s *Set) CountChanges() int {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return len(s.log)
}

// ListChanges returns the statements that the changes from first up to end have added, except those that have been replaced.
func (s *Set) ListChanges(first, end int) []*Statement {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.listChanges(first, end)
}

func (s *Set) listChanges(first, end int) []*Statement {
	return slices.DeleteFunc(slices.Clone(s.log[first:end]), func(listed *Statement) bool { return listed == nil })
}

// List returns all statements of one moment, in the order of their arrival.
func (s *Set) List() []*Statement {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.listChanges(0, len(s.log))
}

// ListBucket returns the statements of one bucket.
func (s *Set) ListBucket(bucket int) []*Statement {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	statements := make([]*Statement, len(s.buckets[bucket]))
	for index, key := range s.buckets[bucket] {
		statements[index] = s.get(key)
	}
	return statements
}

// GetSummary returns a value that is equal for equal sets.
func (s *Set) GetSummary() Summary {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.summary
}
