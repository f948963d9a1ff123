package workload

import "github.com/cespare/xxhash/v2"

// StateDigest identifies a set of records, whatever order they were added in.
type StateDigest struct {
	KeyCount int    `json:"key_count"`
	Sum      uint64 `json:"sum"`
}

// HashRecord returns the hash that StateDigest.AddHash takes.
func HashRecord(key string, value []byte) uint64 {
	return mixBits(mixBits(xxhash.Sum64String(key)) ^ xxhash.Sum64(value))
}

// AddHash adds the record with the given hash.
func (d *StateDigest) AddHash(recordHash uint64) {
	d.KeyCount++
	d.Sum += recordHash
}
