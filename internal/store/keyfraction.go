package store

import "github.com/norvane/dagkv/internal/store/keyspace"

// EstimateKeyFraction returns about which part of the state's bytes belongs to the keys up to key.
func (s *Store) EstimateKeyFraction(key []byte) float64 {
	var belowBytes, totalBytes uint64
	for _, prefix := range []byte{keyspace.State, keyspace.Value} {
		belowBytes += s.index.EstimateBytes([]byte{prefix}, keyspace.AppendKeyName(nil, prefix, key))
		totalBytes += s.index.EstimateBytes([]byte{prefix}, []byte{prefix, 0xff, 0xff})
	}
	return float64(min(belowBytes, totalBytes)) / float64(max(totalBytes, 1))
}
