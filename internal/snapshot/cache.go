package snapshot

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// maxCacheBytes limits the file of one Cache, and maxCachedChunks its memory. Later chunks are built for each request.
	maxCacheBytes, maxCachedChunks = 1 << 30, 16 << 10
	scanMutexCount                 = 61
)

// Cache keeps the chunks of one pinned view in a file, so that tablets
// share one scan and one compression. The file is never synced, and after an I/O error it is not used again.
type Cache struct {
	fs   vfs.FS
	path string
	// chunkBytes is the uncompressed size of its chunks. A connection that needs smaller ones bypasses it.
	chunkBytes int

	// scanMutexes keep requests with one floor from repeating each other's scan.
	scanMutexes [scanMutexCount]sync.Mutex

	mutex sync.Mutex
	// chunks is only appended to. They may overlap.
	chunks      []*cachedChunk
	baseIndexes []*baseIndex
	file        vfs.File
	fileSize    int64
	err         error
}

type cachedChunk struct {
	Interval
	// floor follows the last position whose version or content the chunk omits. A receiver must have the log below it.
	floor        uint64
	omitsMarkers bool
	// bases is set if the chunk may have edits of them.
	bases   *baseIndex
	samples []origin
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

func (c *Cache) lockScan(floor uint64) (unlock func()) {
	mutex := &c.scanMutexes[floor%scanMutexCount]
	mutex.Lock()
	return mutex.Unlock
}

func (c *Cache) isUsable() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.err == nil
}

func (c *Cache) hasRoom() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.fileSize < maxCacheBytes && len(c.chunks) < maxCachedChunks
}

func (c *Cache) listChunks() []*cachedChunk {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.chunks
}

func (c *Cache) addChunk(chunk *cachedChunk) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.chunks = append(c.chunks, chunk)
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
	// A file may modify the buffer, which other requests are sending.
	if _, err := c.file.WriteAt(bytes.Clone(record), c.fileSize); err != nil {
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
