package snapshot

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sort"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// maxCacheBytes limits the file of one Cache. Later chunks are built for each request.
	maxCacheBytes = 1 << 30
	maxSeries     = 16
	// A request shares a series that covers up to maxSharedBacklog times its own count of missing blocks.
	maxSharedBacklog = 1.5
	// backlogMargin extends a new series once the requests show that their bases differ a little.
	backlogMargin = 1.2
)

// Cache keeps the chunks of one pinned view in a file, so that tablets with similar bases
// share one scan and one compression. The file is never synced, and after an I/O error it is not used again.
type Cache struct {
	fs   vfs.FS
	path string
	// chunkBytes is the uncompressed size of its chunks. A connection that needs smaller ones bypasses it.
	chunkBytes int

	mutex sync.Mutex
	// plainSeries and compactSeries ascend by floor.
	plainSeries, compactSeries, editedSeries []*series
	file                                     vfs.File
	fileSize                                 int64
	err                                      error
}

// series has chunks of the keys that changed from log position floor on.
type series struct {
	floor uint64
	// mutex is held during the scan of a chunk, so that no other request repeats it.
	mutex sync.Mutex
	// chunks ascend and are disjoint. They need not be adjacent.
	chunks []*cachedChunk
	// bases is set if the chunks have edits. The series then has none until that is complete.
	bases *baseIndex
}

type cachedChunk struct {
	Interval
	// Cache.mutex guards the rest. build is set until the record is in the file.
	build    func() []byte
	location recordLocation
}

type recordLocation struct {
	offset         int64
	size, checksum uint32
}

// NewCache returns an empty cache, which creates path with its first chunk.
func NewCache(fileSystem vfs.FS, path string, chunkBytes int) *Cache {
	return &Cache{fs: fileSystem, path: path, chunkBytes: chunkBytes}
}

// findSeries returns the series for a tablet that has the log below floor, of a view with
// end blocks, or nil. With isExact, only one that starts at floor will do.
func (c *Cache) findSeries(floor, end uint64, isExact, isCompact bool) *series {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	list := &c.plainSeries
	if isCompact {
		list = &c.compactSeries
	}
	existing := *list
	extend := func(from uint64, factor float64) uint64 { return end - min(end, uint64(factor*float64(end-from))) }
	index := sort.Search(len(existing), func(i int) bool { return existing[i].floor > floor })
	switch {
	case index > 0 && (existing[index-1].floor == floor || !isExact && existing[index-1].floor >= extend(floor, maxSharedBacklog)):
		return existing[index-1]
	case len(existing) == maxSeries:
		return nil
	case !isExact && index < len(existing) && floor >= extend(existing[index].floor, maxSharedBacklog):
		floor = extend(floor, backlogMargin)
	}
	*list = slices.Insert(existing, index, &series{floor: floor})
	return (*list)[index]
}

// findChunk returns the index of the first chunk that has keys greater than after.
func (s *series) findChunk(after []byte) int {
	return sort.Search(len(s.chunks), func(i int) bool {
		return len(s.chunks[i].Through) == 0 || bytes.Compare(s.chunks[i].Through, after) > 0
	})
}

func (c *Cache) getState() (isUsable, hasRoom bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.err == nil, c.fileSize < maxCacheBytes
}

// loadRecord returns the chunk's record, which must not be modified. The first call waits for it, and writes it to the file.
func (c *Cache) loadRecord(chunk *cachedChunk) ([]byte, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if build := chunk.build; build != nil {
		c.mutex.Unlock()
		record := build()
		c.mutex.Lock()
		if chunk.build != nil && c.err == nil {
			chunk.location, c.err = c.writeRecord(record)
			if c.err == nil {
				chunk.build = nil
			}
		}
		return record, nil
	}
	return c.readRecord(chunk.location)
}

// readRecord and writeRecord need the mutex.
func (c *Cache) readRecord(location recordLocation) ([]byte, error) {
	record := make([]byte, location.size)
	if c.err == nil {
		_, c.err = c.file.ReadAt(record, location.offset)
	}
	if c.err == nil && crc32.ChecksumIEEE(record) != location.checksum {
		c.err = fmt.Errorf("the record at offset %d of %s fails its checksum", location.offset, c.path)
	}
	return record, c.err
}

func (c *Cache) writeRecord(record []byte) (location recordLocation, _ error) {
	if c.file == nil {
		if err := c.fs.MkdirAll(c.fs.PathDir(c.path), 0o700); err != nil {
			return location, err
		}
		file, err := c.fs.OpenReadWrite(c.path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return location, err
		}
		c.file = file
	}
	if _, err := c.file.WriteAt(record, c.fileSize); err != nil {
		// On a full disk the log needs the space.
		return location, errors.Join(err, c.removeFile())
	}
	location = recordLocation{c.fileSize, uint32(len(record)), crc32.ChecksumIEEE(record)}
	c.fileSize += int64(len(record))
	return location, nil
}

func (c *Cache) removeFile() error {
	if c.file == nil {
		return nil
	}
	file := c.file
	c.file = nil
	return errors.Join(file.Close(), c.fs.Remove(c.path))
}

// Close removes the file.
func (c *Cache) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.err = errors.New("the snapshot cache is closed")
	return c.removeFile()
}
