package identity

import (
	"bytes"
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"slices"
	"sync"
)

// MaxRevocations bounds a RevocationSet.
const MaxRevocations = 1 << 16

// revocationBucketCount is the number of bits in the result of RevocationSummary.Diff.
const revocationBucketCount = 64

// RevocationDigest is the XOR of the hashes of a set of revoked names. Only the
// CA adds names, so nobody else can construct a collision.
type RevocationDigest [8]byte

// RevocationSummary holds one digest per bucket of names. Two nodes exchange
// only the buckets that differ, so a transfer that is cut resumes by bucket.
type RevocationSummary [revocationBucketCount]RevocationDigest

// Diff returns a bit for each bucket that differs from other's.
func (s RevocationSummary) Diff(other RevocationSummary) uint64 {
	var buckets uint64
	for bucket := range s {
		if s[bucket] != other[bucket] {
			buckets |= 1 << bucket
		}
	}
	return buckets
}

// GetRevocationBucket returns the index of name's bucket.
func GetRevocationBucket(name string) int {
	return int(sha256.Sum256([]byte(name))[sha256.Size-1]) % revocationBucketCount
}

// RevocationSet is a grow-only set of revocations, keyed by name. The zero
// value is empty. It is safe for concurrent use.
type RevocationSet struct {
	mutex   sync.RWMutex
	buckets [revocationBucketCount]map[string]Revocation
	summary RevocationSummary
	// names is in the order of the calls of Add.
	names []string
}

// Add inserts revocation and reports whether its name is new.
func (s *RevocationSet) Add(revocation Revocation) (bool, error) {
	bucket := GetRevocationBucket(revocation.Name)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, found := s.buckets[bucket][revocation.Name]; found {
		return false, nil
	}
	if len(s.names) >= MaxRevocations {
		return false, fmt.Errorf("revocation list is at its limit of %d names", MaxRevocations)
	}
	if s.buckets[bucket] == nil {
		s.buckets[bucket] = map[string]Revocation{}
	}
	s.buckets[bucket][revocation.Name] = revocation
	s.names = append(s.names, revocation.Name)
	hash := sha256.Sum256([]byte(revocation.Name))
	subtle.XORBytes(s.summary[bucket][:], s.summary[bucket][:], hash[:])
	return true, nil
}

// Get returns the revocation of name, if there is one.
func (s *RevocationSet) Get(name string) (Revocation, bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	revocation, found := s.buckets[GetRevocationBucket(name)][name]
	return revocation, found
}

// Find returns the revocation whose binary form is raw, if the set has it. That needs no signature check.
func (s *RevocationSet) Find(raw []byte) (Revocation, bool) {
	name, _ := ReadRevokedName(raw) // No revocation has an empty name.
	revocation, found := s.Get(name)
	return revocation, found && bytes.Equal(revocation.Raw, raw)
}

// List returns all revocations, newest first.
func (s *RevocationSet) List() []Revocation {
	revocations := s.ListFrom(0)
	// Raw starts with the format and the big-endian time.
	slices.SortFunc(revocations, func(a, b Revocation) int { return bytes.Compare(b.Raw, a.Raw) })
	return revocations
}

// ListFrom returns the revocations in the order in which they were added, without the first skipCount.
func (s *RevocationSet) ListFrom(skipCount int) []Revocation {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	revocations := make([]Revocation, 0, len(s.names)-skipCount)
	for _, name := range s.names[skipCount:] {
		revocations = append(revocations, s.buckets[GetRevocationBucket(name)][name])
	}
	return revocations
}

// ListBucket returns the binary forms of one bucket's revocations.
func (s *RevocationSet) ListBucket(bucket int) [][]byte {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	var encoded [][]byte
	for _, revocation := range s.buckets[bucket] {
		encoded = append(encoded, revocation.Raw)
	}
	return encoded
}

// Summary returns the digests of all buckets.
func (s *RevocationSet) Summary() RevocationSummary {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.summary
}

// Digest returns a value that is equal for sets with equal names.
func (s *RevocationSet) Digest() RevocationDigest {
	var digest RevocationDigest
	for _, part := range s.Summary() {
		subtle.XORBytes(digest[:], digest[:], part[:])
	}
	return digest
}
