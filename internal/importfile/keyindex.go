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
	// pageEntries is what one lookup reads.
	pageEntries = 64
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
	// pages locate all entries in sorted order, after buildPages. Entries with one hash are in one page.
	pages []keyPage
	page  []byte
}

type keyPage struct {
	lastHash  uint64
	offset    int64
	sizeBytes int
}

func (e keyEntry) appendTo(data []byte) []byte {
	location := uint64(e.offset) << 1
	if e.mayRepeat {
		location |= 1
	}
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(data, e.keyHash), location)
}

func (x *keyIndex) add(entry keyEntry) error {
	bucket := &x.buckets[entry.keyHash>>56]
	if bucket.pending = entry.appendTo(bucket.pending); len(bucket.pending) < chunkEntries*entryBytes {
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

func (x *keyIndex) buildPages() error {
	return x.visitBuckets(func(entries []keyEntry) error {
		for i, entry := range entries {
			x.page = entry.appendTo(x.page)
			if i+1 < len(entries) && (len(x.page) < pageEntries*entryBytes || entries[i+1].keyHash == entry.keyHash) {
				continue
			}
			offset, err := x.file.append(x.page)
			if err != nil {
				return err
			}
			x.pages, x.page = append(x.pages, keyPage{entry.keyHash, offset, len(x.page)}), x.page[:0]
		}
		return nil
	})
}

// findOffsets returns those of the entries with keyHash, in ascending order.
func (x *keyIndex) findOffsets(keyHash uint64) (offsets []int64, err error) {
	index, _ := slices.BinarySearchFunc(x.pages, keyHash, func(page keyPage, hash uint64) int { return cmp.Compare(page.lastHash, hash) })
	if index == len(x.pages) {
		return nil, nil
	}
	x.page = slices.Grow(x.page[:0], x.pages[index].sizeBytes)[:x.pages[index].sizeBytes]
	if _, err := x.file.ReadAt(x.page, x.pages[index].offset); err != nil {
		return nil, err
	}
	for _, entry := range appendEntries(make([]keyEntry, 0, pageEntries), x.page) {
		if entry.keyHash == keyHash {
			offsets = append(offsets, entry.offset)
		}
	}
	return offsets, nil
}

func appendEntries(entries []keyEntry, data []byte) []keyEntry {
	for entry := range slices.Chunk(data, entryBytes) {
		location := binary.BigEndian.Uint64(entry[8:])
		entries = append(entries, keyEntry{binary.BigEndian.Uint64(entry), int64(location >> 1), location&1 == 1})
	}
	return entries
}
