package query

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/norvane/dagkv/internal/store"
)

// A list of changed keys ends with the pack that reaches one of these limits.
const maxChangedBlocks, maxChangedBytes = 4096, 512 << 10

// A live query holds a list of up to unbudgetedKeyBytes freely, and longer ones share maxHeldKeyBytes. maxKeyLists further ones are being read.
const unbudgetedKeyBytes, maxHeldKeyBytes, maxKeyLists = 16 << 10, 4 << 20, 4

// Document is the merged value of a key.
type Document struct {
	// Value is nil if the key is deleted, or its winner is not a JSON object.
	Value         []byte
	ConflictCount int
}

// DocumentReader merges the live versions of the scanner's current key, whose winner is not a tombstone.
type DocumentReader func(scanner *store.Scanner, live []store.Entry) (Document, error)

// Source is the replica whose documents are indexed.
type Source struct {
	Store *store.Store
	// GetTimeline changes whenever the state of the newest view has changed without a log position, or positions were reused.
	GetTimeline func() uint64
	// NewDocumentReader returns a reader for one goroutine.
	NewDocumentReader func() DocumentReader
	// AcquirePackSlot bounds the packs that are decoded at once.
	AcquirePackSlot func() (release func())
}

// listChangedKeys returns the sorted keys with prefix that the blocks from log position first up to next have changed.
// next is end unless a limit is reached, or the keys or the blocks exceed maxCount. It fails if the log lacks one of those blocks.
func (s *Source) listChangedKeys(prefix string, first, end, maxCount uint64) (keys []string, next uint64, err error) {
	if first >= end {
		return nil, end, nil
	}
	defer s.AcquirePackSlot()()
	changed, sizeBytes := make(map[string]struct{}), 0
	for next = first; next < end && next-first < maxChangedBlocks && sizeBytes < maxChangedBytes && max(next-first, uint64(len(changed))) <= maxCount; {
		source, err := s.Store.ReadPack(next, store.DecodeKeys)
		if err != nil {
			return nil, first, err
		}
		for ; next < min(end, source.Range().End); next++ {
			operations := source.Blocks[next-source.First].Operations
			for i := range operations {
				key := operations[i].Key
				if _, isListed := changed[string(key)]; !isListed && bytes.HasPrefix(key, []byte(prefix)) {
					changed[string(key)], sizeBytes = struct{}{}, sizeBytes+entryOverheadBytes+len(key)
				}
			}
		}
	}
	return slices.Sorted(maps.Keys(changed)), next, nil
}

// computeDigest is 0 exactly for a key without a value.
func computeDigest(live []store.Entry) uint64 {
	if len(live) == 0 || live[0].Deleted {
		return 0
	}
	var versions []byte
	for _, entry := range live {
		versions = entry.Version.Append(versions)
	}
	digest := sha256.Sum256(versions)
	return max(1, binary.BigEndian.Uint64(digest[:]))
}

// rowReader derives rows from the store, on one goroutine.
type rowReader struct {
	readDocument DocumentReader
	encoder      memberEncoder
}

func (s *Source) newRowReader(definition Definition) *rowReader {
	return &rowReader{readDocument: s.NewDocumentReader(), encoder: memberEncoder{paths: definition.listPaths()}}
}

// readRow takes the live versions of the scanner's current key.
func (r *rowReader) readRow(scanner *store.Scanner, live []store.Entry) (result row, merged Document, err error) {
	if result.digest = computeDigest(live); result.digest != 0 {
		merged, err = r.readDocument(scanner, live)
	}
	if merged.Value != nil {
		result.members = r.encoder.encodeMembers(merged.Value)
	}
	return result, merged, err
}
