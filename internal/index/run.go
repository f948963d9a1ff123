package index

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// firstTablePrefix is the lowest first key byte that gets its own table. Lower keys are small and share one.
const firstTablePrefix = 'g'

// maxTableBytes splits the state of a snapshot into tables that compact independently.
const maxTableBytes = 32 << 20

// yieldBytes is how much a run writes before it lets readers have its core. Go preempts only after 10 ms.
const yieldBytes = 64 << 10

// Run is a sorted set of changes that Commit applies atomically. Each first key
// byte gets its own table, so that a compaction of one key space does not rewrite another.
type Run struct {
	// ChangesReads marks a run whose content the log does not have. If it is committed and not durable, reads fail until it is.
	ChangesReads bool
	// IsCompressed compresses every key space. Otherwise only values are, since a checkpoint must be fast and is soon compacted.
	IsCompressed bool

	db     *DB
	name   string
	paths  []string
	writer *sstable.Writer
	prefix byte
	// tableBytes is the uncompressed size of the current table.
	tableBytes int
	// largestValueBytes is about the size of the run's largest block.
	largestValueBytes int
	err               error
}

// NewRun starts a run. Concurrent runs need different names.
func (d *DB) NewRun(name string) *Run { return &Run{db: d, name: name} }

// Put sets key to value, or deletes key if value is nil. Keys must ascend. Errors surface in Commit.
func (r *Run) Put(key, value []byte) {
	switch {
	case !r.prepareTable(key):
	case value == nil:
		r.err = r.writer.Delete(key)
	default:
		r.err = r.writer.Set(key, value)
		r.largestValueBytes = max(r.largestValueBytes, len(value))
		previous := r.tableBytes
		if r.tableBytes += len(key) + len(value); r.tableBytes/yieldBytes != previous/yieldBytes {
			runtime.Gosched()
		}
	}
}

// DeleteRange deletes the keys from start up to end that the index had before
// this run. It must precede the puts of its key space.
func (r *Run) DeleteRange(start, end []byte) {
	if r.prepareTable(start) {
		r.err = r.writer.DeleteRange(start, end)
	}
}

func (r *Run) prepareTable(key []byte) bool {
	isFull := r.tableBytes >= maxTableBytes && key[0] >= VersionedPrefix
	if r.err == nil && (r.writer == nil || isFull || key[0] != r.prefix && key[0] >= firstTablePrefix) {
		r.err, r.tableBytes = r.startTable(key[0]), 0
	}
	return r.err == nil
}

func (r *Run) startTable(prefix byte) error {
	if err := r.finishTable(); err != nil {
		return err
	}
	fs := r.db.options.FS
	path := fs.PathJoin(pebbleDirectory, fmt.Sprintf("%s-%d.sst", r.name, len(r.paths)))
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	options := r.db.options.MakeWriterOptions(0, r.db.db.TableFormat())
	if prefix != ValuePrefix && !r.IsCompressed {
		options.Compression = sstable.NoCompression
	}
	r.paths, r.prefix = append(r.paths, path), prefix
	r.writer = sstable.NewWriter(objstorageprovider.NewFileWritable(&bufferedFile{file, bufio.NewWriterSize(file, writeBufferBytes)}), options)
	return nil
}

// finishTable closes the current table, which also fsyncs it.
func (r *Run) finishTable() error {
	if r.writer == nil {
		return nil
	}
	writer := r.writer
	r.writer = nil
	return writer.Close()
}

// Commit applies the run and others, which cover other key spaces, completely or not at all.
// They are durable unless the disk fails; see DB.Sync.
func (r *Run) Commit(others ...*Run) (err error) {
	var paths []string
	for _, run := range append(others, r) {
		defer run.Discard()
		err, paths = errors.Join(err, run.err, run.finishTable()), append(paths, run.paths...)
		r.largestValueBytes = max(r.largestValueBytes, run.largestValueBytes)
	}
	if err == nil {
		if r.ChangesReads {
			r.db.catalog.isChangingReads.Store(true)
			defer r.db.catalog.isChangingReads.Store(false)
		}
		err = r.ingest(paths)
	}
	if err != nil {
		return fmt.Errorf("write index run: %w", err)
	}
	for _, run := range append(others, r) {
		run.paths = nil // Ingest has moved them.
	}
	return nil
}

func (r *Run) ingest(paths []string) error {
	if compactions := r.db.scheduler; compactions != nil {
		maxDepth := maxDeferredDepth
		if r.prefix >= ValuePrefix {
			maxDepth = maxDeferredValueDepth
		}
		if depthLimit := getDepthLimit(r.largestValueBytes); depthLimit < maxDepth+maxDeferredValueDepth {
			maxDepth = min(maxDepth, depthLimit/2)
			_ = r.db.reduceDepth(depthLimit) // The scheduler reports a failure, and a full disk must still take the run.
		} else if r.db.getDepth() >= maxDepth+maxDeferredValueDepth {
			time.Sleep(throttleDelay)
		}
		compactions.recordRun(maxDepth)
	}
	for largest := r.db.largestValueBytes.Load(); largest < int64(r.largestValueBytes); largest = r.db.largestValueBytes.Load() {
		r.db.largestValueBytes.CompareAndSwap(largest, int64(r.largestValueBytes))
	}
	defer r.db.lookups.suspend()()
	return r.db.db.Ingest(context.Background(), paths)
}

// Discard removes the files of a run that is not committed.
func (r *Run) Discard() {
	_ = r.finishTable() // Its file is about to be removed.
	for _, path := range r.paths {
		_ = r.db.options.FS.Remove(path) // Open clears what remains.
	}
	r.paths = nil
}

// writeBufferBytes replaces Pebble's 4 KiB, which costs a system call for each block.
const writeBufferBytes = 256 << 10

// bufferedFile is a table that is being written. Pebble syncs it before closing it.
type bufferedFile struct {
	vfs.File
	buffer *bufio.Writer
}

func (f *bufferedFile) Write(data []byte) (int, error) { return f.buffer.Write(data) }

func (f *bufferedFile) Sync() error {
	err := f.buffer.Flush()
	// Goroutines that woke while the Bloom filter was built would otherwise wait for the fsync too.
	runtime.Gosched()
	return errors.Join(err, f.File.Sync())
}
