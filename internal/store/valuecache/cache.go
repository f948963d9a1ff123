// Package valuecache keeps the values of recent blocks as one compressed record each, so that reading one takes a single
// read of the disk. The log has them too, in packs of hundreds, so the cache is never synced, and any part of it may be lost.
//
// A record is named by its key and a selector, the low 16 bits of its version's hash prefix. A table in
// memory maps names to records, and is rebuilt from journals at start-up.
package valuecache

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store/layout"
)

const (
	// filesPerCache is how many full files fit the size limit.
	filesPerCache = 24
	// bytesPerSlot gives a cache of 384 MiB a table of 4 MiB.
	bytesPerSlot = 768
	// A file in which less than one byte in minLiveDivisor is live is removed, unless it is one of the last keptFileCount.
	minLiveDivisor, keptFileCount = 64, 2
	// MinPrefetchCount is the number of records from which Visit starts all its reads before it waits for one.
	MinPrefetchCount = 8
)

// Name selects a record. If two versions of Key have the same Selector, it selects the later one.
type Name struct {
	Key      []byte
	Selector uint16
}

// MakeName returns the name of a version of key.
func MakeName(key []byte, version block.Version) Name { return Name{key, uint16(version.HashPrefix)} }

// Record is one cached write.
type Record struct {
	Version       block.Version
	Author, Value []byte
	// SuccessorCount is how many merged operations supersede the version, up to 2. A crash or a state merge can leave it too low.
	SuccessorCount int
}

// Cache is safe for concurrent use.
type Cache struct {
	directory layout.Directory
	maxBytes  int
	// sizeBytes is the size of all files.
	sizeBytes atomic.Int64
	isLoaded  atomic.Bool
	// evictedEnd is the result of GetEvictedEnd.
	evictedEnd atomic.Uint64

	// mutex is held from New until the end of Load.
	mutex sync.RWMutex
	// table is nil while there are no files.
	table *table
	// files are in the order of their numbers. filesByIndex has them by the low 8 bits of those.
	files        []*file
	filesByIndex [256]*file
	nextNumber   uint64
	// end follows the log position of the last record.
	end    uint64
	writer writer
	// hasUncountedDeletions says that a key has been deleted since the last removeExcessFiles.
	hasUncountedDeletions bool
	// hasStrayFiles says that directory may have files that are not in files.
	hasStrayFiles bool
}

// New returns a cache whose methods wait until Load has returned.
func New(directory layout.Directory, maxBytes int) *Cache {
	c := &Cache{directory: directory, maxBytes: min(maxBytes, filesPerCache*maxFileBytes)}
	c.mutex.Lock()
	return c
}

// Load must be called once. It keeps the files that start from log position prunedEnd up to end, and removes the others.
func (c *Cache) Load(prunedEnd, end uint64) {
	defer c.mutex.Unlock()
	defer c.isLoaded.Store(true)
	names, err := c.directory.List()
	c.hasStrayFiles = err != nil
	for _, name := range slices.Backward(names) {
		if f := parseName(name); f != nil && c.nextNumber == 0 {
			c.nextNumber = f.number + 1
		}
	}
	for _, name := range names {
		f := parseName(name)
		isCurrent := f != nil && f.firstPosition >= prunedEnd && f.firstPosition < end && c.nextNumber-f.number < 128
		if isCurrent && c.filesByIndex[uint8(f.number)] == nil && c.loadFile(f) == nil {
			continue
		}
		c.hasStrayFiles = c.hasStrayFiles || !slices.Contains(names, strings.TrimSuffix(name, journalSuffix)+recordSuffix)
	}
	c.end = end
	c.updateEvictedEnd()
	_ = c.removeStrayFiles() // The next removal tries again.
}

// GetEvictedEnd returns the log position below which the cache has no value. It is 0 until the cache is loaded.
func (c *Cache) GetEvictedEnd() uint64 { return c.evictedEnd.Load() }

func (c *Cache) updateEvictedEnd() {
	if len(c.files) > 0 {
		c.evictedEnd.Store(c.files[0].firstPosition)
	} else {
		c.evictedEnd.Store(c.end)
	}
}

// CountRecordsFrom returns the number of records in the files with values from log position first on.
func (c *Cache) CountRecordsFrom(first uint64) (count uint64) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for _, f := range slices.Backward(c.files) {
		if count += uint64(f.recordCount); f.firstPosition <= first {
			break
		}
	}
	return count
}

func (c *Cache) loadFile(f *file) error {
	path := c.directory.Join(f.getName())
	journal, err := c.directory.FS.Open(path + journalSuffix)
	if err != nil {
		return err
	}
	defer journal.Close()
	if f.records, err = c.directory.FS.Open(path+recordSuffix, vfs.RandomReadsOption); err != nil {
		return err
	}
	info, err := f.records.Stat()
	if err != nil {
		return errors.Join(err, f.records.Close())
	}
	f.writtenBytes = int(min(info.Size(), maxFileBytes))
	c.addFile(f)
	buffer, offset := c.writer.getJournalBuffer(), 0
	for err == nil {
		var count int
		count, err = io.ReadFull(journal, buffer)
		for entries := buffer[:count]; len(entries) >= entryBytes; entries = entries[entryBytes:] {
			if (count-len(entries))%(preloadCount*entryBytes) == 0 {
				c.table.preloadSets(entries[:min(len(entries), preloadCount*entryBytes)])
			}
			hash, size := binary.LittleEndian.Uint32(entries), int(binary.LittleEndian.Uint16(entries[4:]))
			if size == 0 {
				c.table.markSuperseded(hash)
			} else if offset += size; offset <= f.writtenBytes {
				c.table.insert(hash, makeSlot(f.number, offset-size, size, hash))
				f.recordCount++
			}
		}
		f.journalBytes += count
	}
	c.sizeBytes.Add(int64(f.writtenBytes + f.journalBytes))
	return nil
}

func (c *Cache) addFile(f *file) {
	if c.table == nil {
		c.table = newTable(c.maxBytes / bytesPerSlot)
	}
	c.files, c.filesByIndex[uint8(f.number)] = append(c.files, f), f
}

// IsLoaded reports whether Load has returned.
func (c *Cache) IsLoaded() bool { return c.isLoaded.Load() }

// GetSize returns the size of the files.
func (c *Cache) GetSize() int64 { return c.sizeBytes.Load() }

// Reader holds the buffers of one goroutine's reads. The zero value is ready for use.
type Reader struct{ encoded, body []byte }

// Read returns the record of name, which is valid until the next use of reader.
func (c *Cache) Read(reader *Reader, name Name) (Record, bool) {
	hash := hashName(name.Key, name.Selector)
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	f, at := c.locateRecord(hash)
	if f == nil {
		return Record{}, false
	}
	offset, size := at.getOffset(), at.getSize()
	reader.encoded = slices.Grow(reader.encoded[:0], size)[:size]
	if offset >= f.writtenBytes {
		copy(reader.encoded, c.writer.records[offset-f.writtenBytes:])
	} else if _, err := f.records.ReadAt(reader.encoded, int64(offset)); err != nil {
		return Record{}, false
	}
	record, found := f.decodeRecord(name.Key, reader.encoded, offset, &reader.body)
	record.SuccessorCount = at.getSuccessorCount()
	return record, found
}

// locateRecord returns a nil file if hash has no record. The caller holds mutex.
func (c *Cache) locateRecord(hash uint32) (*file, slot) {
	if c.table == nil {
		return nil, 0
	}
	found := c.table.find(hash)
	if found == nil {
		return nil, 0
	}
	return c.filesByIndex[found.getFileIndex()], *found
}

// Visit calls visit with the index and the record of each of names that it finds, until visit returns false.
// The record is valid during the call. It reports whether it has reached the end of names.
func (c *Cache) Visit(names []Name, visit func(index int, record Record) bool) bool {
	for index := 0; index < len(names) && len(names) >= MinPrefetchCount; index++ {
		c.prefetchRecord(names[index])
	}
	var reader Reader
	for index, name := range names {
		if record, found := c.Read(&reader, name); found && !visit(index, record) {
			return false
		}
	}
	return true
}

// prefetchRecord starts to read a record into the page cache. The disk serves many such reads at once.
func (c *Cache) prefetchRecord(name Name) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if f, at := c.locateRecord(hashName(name.Key, name.Selector)); f != nil && f != c.writer.file {
		_ = f.records.Prefetch(int64(at.getOffset()), int64(at.getSize())) // It is only a hint.
	}
}

// RemoveBelow removes the files with a value of a block below log position end.
func (c *Cache) RemoveBelow(end uint64) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.removeFiles(func(f *file) bool { return f.firstPosition < end })
}

// Clear durably removes all files.
func (c *Cache) Clear() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.removeFiles(func(*file) bool { return true }); err != nil {
		return err
	}
	if _, err := c.directory.FS.Stat(c.directory.Path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return c.directory.Sync()
}

// RemoveOldest removes files, the oldest first, until byteCount bytes are free or none remains.
func (c *Cache) RemoveOldest(byteCount int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maxBytes := c.GetSize() - byteCount
	_ = c.removeFiles(func(*file) bool { return c.GetSize() > maxBytes || maxBytes <= 0 }) // The next removal tries again.
}

// RemoveDeleted removes the files that deletions have left with hardly any live value.
func (c *Cache) RemoveDeleted() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.hasUncountedDeletions {
		c.removeExcessFiles(0)
	}
}

// removeExcessFiles leaves room for a file of addedBytes, and for its slots.
func (c *Cache) removeExcessFiles(addedBytes int) {
	if c.hasUncountedDeletions = false; c.table == nil {
		return
	}
	counts, sizes := &c.table.liveCounts, &c.table.liveBytes
	liveCount, remainingCount := 0, len(c.files)
	for _, count := range counts {
		liveCount += count
	}
	_ = c.removeFiles(func(f *file) bool { // The next removal tries again.
		isExcess := c.GetSize() > int64(c.maxBytes-addedBytes) || liveCount > len(c.table.slots)*5/8 || c.nextNumber-f.number >= maxFileCount
		isDead := sizes[uint8(f.number)] < f.writtenBytes/minLiveDivisor && remainingCount > keptFileCount
		if remainingCount--; isExcess {
			liveCount -= counts[uint8(f.number)]
		}
		return isExcess || isDead
	})
}

// removeFiles calls isRemoved for each file, the oldest first. The caller holds mutex.
func (c *Cache) removeFiles(isRemoved func(*file) bool) error {
	previousCount := len(c.files)
	c.files = slices.DeleteFunc(c.files, func(f *file) bool {
		if !isRemoved(f) {
			return false
		}
		if f == c.writer.file {
			c.writer.discard()
		}
		c.hasStrayFiles = f.remove(c.directory) != nil || c.hasStrayFiles
		c.filesByIndex[uint8(f.number)] = nil
		c.sizeBytes.Add(-int64(f.writtenBytes + f.journalBytes))
		return true
	})
	if len(c.files) < previousCount {
		c.table.retainFiles(&c.filesByIndex)
		c.updateEvictedEnd()
	}
	return c.removeStrayFiles()
}

func (c *Cache) removeStrayFiles() error {
	if !c.hasStrayFiles {
		return nil
	}
	names, err := c.directory.List()
	for _, name := range names {
		if !slices.ContainsFunc(c.files, func(f *file) bool { return strings.HasPrefix(name, f.getName()) }) {
			err = errors.Join(err, c.directory.FS.Remove(c.directory.Join(name)))
		}
	}
	c.hasStrayFiles = err != nil
	return err
}

// Close writes the buffered records. The cache is empty afterwards, and must not be appended to.
func (c *Cache) Close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sealFile()
	for _, f := range c.files {
		_ = f.records.Close() // A lost record costs only time.
	}
	c.files, c.filesByIndex, c.table, c.hasStrayFiles = nil, [256]*file{}, nil, false
	c.sizeBytes.Store(0)
}
