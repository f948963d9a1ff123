package importfile

import (
	"cmp"
	"encoding/binary"
	"slices"
)

const (
	// A bucket has the entries whose hashes start with the same byte. Memory holds one chunk of each bucket, and later one whole bucket.
	bucketCount  = 256
	chunkEntries = 1024
	entryBytes   = 16
)

// keyEntry locates a line of a spool.
type keyEntry struct {
	keyHash   uint64
	offset    int64
	mayRepeat bool
}

// keyIndex sorts the entries of a spool by hash, in a temporary file.
type keyIndex struct {
	file    *temporaryFile
	buckets [bucketCount]struct {
		chunkOffsets []int64
		pending      []byte
	}
}

func (x *keyIndex) add(entry keyEntry) error {
	bucket, location := &x.buckets[entry.keyHash>>56], uint64(entry.offset)<<1
	if entry.mayRepeat {
		location |= 1
	}
	bucket.pending = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(bucket.pending, entry.keyHash), location)
	if len(bucket.pending) < chunkEntries*entryBytes {
		return nil
	}
	offset, err := x.file.append(bucket.pending)
	bucket.chunkOffsets, bucket.pending = append(bucket.chunkOffsets, offset), bucket.pending[:0]
	return err
}

// visitBuckets passes visit all entries, one bucket per call, sorted by hash and then by offset.
func (x *keyIndex) visitBuckets(visit func([]keyEntry) error) error {
	var entries []keyEntry
	chunk := make([]byte, chunkEntries*entryBytes)
	for i := range x.buckets {
		entries = appendEntries(entries[:0], x.buckets[i].pending)
		for _, offset := range x.buckets[i].chunkOffsets {
			if _, err := x.file.ReadAt(chunk, offset); err != nil {
				return err
			}
			entries = appendEntries(entries, chunk)
		}
		slices.SortFunc(entries, func(a, b keyEntry) int {
			return cmp.Or(cmp.Compare(a.keyHash, b.keyHash), cmp.Compare(a.offset, b.offset))
		})
		if err := visit(entries); err != nil {
			return err
		}
	}
	return nil
}

func appendEntries(entries []keyEntry, data []byte) []keyEntry {
	for entry := range slices.Chunk(data, entryBytes) {
		location := binary.BigEndian.Uint64(entry[8:])
		entries = append(entries, keyEntry{binary.BigEndian.Uint64(entry), int64(location >> 1), location&1 == 1})
	}
	return entries
}
