package snapshot

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
)

// maxLayers bounds the memory of a merge, which holds one chunk per layer. More layers are first merged into one.
const maxLayers = 12

// layers describes the file of downloaded chunks of keys.
type layers struct {
	ChunksFile int
	// Layers are the sizes of the runs of chunks, each in ascending key order. A later layer overrides a key of an earlier one.
	Layers []int64
	// Cursor is the end of the last complete chunk. It is empty after the last key.
	Cursor  []byte
	Partial partialKey
}

// partialKey describes the chunks after the last layer that end within the versions of Key. They join a layer with its last version.
type partialKey struct {
	Size int64
	// After starts the first of the chunks, and Previous is the key before Key.
	After, Previous, Key []byte
	Version              block.Version
}

func (l *layers) getCompleteSize() (size int64) {
	for _, layer := range l.Layers {
		size += layer
	}
	return size
}

func makeRecord(encoded []byte) []byte {
	return append(binary.LittleEndian.AppendUint32(nil, uint32(len(encoded))), encoded...)
}

// dropPartialKey discards the chunks of an unfinished key, which only its own target can continue.
func (d *Download) dropPartialKey() {
	if d.progress.Partial.Size > 0 {
		d.progress.Partial, d.hasDroppedChunks, d.isSaved = partialKey{}, true, false
	}
}

// appendChunk writes a chunk of keys. Unless that is partial, it returns the interval that is now complete.
func (d *Download) appendChunk(chunk *Chunk) (finished Interval, err error) {
	l := &d.progress.layers
	finished = Interval{bytes.Clone(chunk.After), bytes.Clone(chunk.Through)}
	if l.Partial.Size > 0 {
		finished.After = l.Partial.After
	}
	startsLayer := len(l.Cursor) == 0 || bytes.Compare(finished.After, l.Cursor) < 0
	if startsLayer && len(l.Layers) >= maxLayers && l.Partial.Size == 0 {
		if err := d.compactLayers(); err != nil {
			return finished, err
		}
	}
	if d.hasDroppedChunks {
		if err := d.Save(); err != nil {
			return finished, err
		}
	}
	record := makeRecord(chunk.encoded)
	file, err := d.openFile(l.ChunksFile)
	if err == nil {
		err = appendAt(file, record, l.getCompleteSize()+l.Partial.Size)
	}
	if err != nil {
		return finished, err
	}
	size := l.Partial.Size + int64(len(record))
	if chunk.isPartial {
		last := chunk.Versions[len(chunk.Versions)-1]
		l.Partial = partialKey{size, finished.After, finished.Through, last.Key, last.Version}
		return finished, nil
	}
	if startsLayer {
		l.Layers = append(l.Layers, 0)
	}
	l.Layers[len(l.Layers)-1] += size
	l.Cursor, l.Partial = finished.Through, partialKey{}
	return finished, nil
}

// compactLayers merges all layers into a new file.
func (d *Download) compactLayers() error {
	number, size, builder := d.allocateNumber(), int64(0), &chunkBuilder{}
	file, err := d.openFile(number)
	if err != nil {
		return err
	}
	flush := func() error {
		count, err := file.WriteAt(makeRecord(builder.encode()), size)
		size, builder = size+int64(count), &chunkBuilder{}
		return err
	}
	if err = d.visitVersions(context.Background(), func(version store.SnapshotVersion) (bool, error) {
		builder.addVersion(version)
		if builder.isFull(pack.TargetBytes) {
			return true, flush()
		}
		return true, nil
	}); err == nil {
		err = flush()
	}
	if err == nil {
		d.progress.ChunksFile, d.progress.Layers = number, []int64{size}
	}
	return err
}

// maxExtentBytes limits the memory of a chunkExtents, and extentOverheadBytes is that of an entry without its key.
const maxExtentBytes, extentOverheadBytes = 2 << 20, 96

// chunkExtents lets a cursor skip the chunks that an earlier one has decoded, as when a verification continues with another sender.
type chunkExtents struct {
	fileNumber int
	// byOffset has the offsets in that file as keys. The chunks of a layer are never overwritten.
	byOffset  map[int64]chunkExtent
	byteCount int
}

type chunkExtent struct {
	size int64
	// lastKey is nil for a chunk without versions.
	lastKey []byte
}

func (e *chunkExtents) addChunk(offset, size int64, versions []store.SnapshotVersion) {
	if _, isKnown := e.byOffset[offset]; isKnown || e.byteCount >= maxExtentBytes {
		return
	}
	extent := chunkExtent{size: size}
	if len(versions) > 0 {
		extent.lastKey = bytes.Clone(versions[len(versions)-1].Key)
	}
	e.byOffset[offset], e.byteCount = extent, e.byteCount+len(extent.lastKey)+extentOverheadBytes
}

// layerReader iterates over the versions of one layer, which occupies the file from its first offset up to end.
type layerReader struct {
	file        io.ReaderAt
	offset, end int64
	extents     *chunkExtents
	versions    []store.SnapshotVersion
}

// fill leaves versions empty only at the end of the layer.
func (l *layerReader) fill() error {
	for len(l.versions) == 0 && l.offset < l.end {
		var size [4]byte
		record := io.NewSectionReader(l.file, l.offset, l.end-l.offset)
		_, err := io.ReadFull(record, size[:])
		encoded := make([]byte, min(binary.LittleEndian.Uint32(size[:]), 2*maxChunkRawBytes))
		if err == nil {
			_, err = io.ReadFull(record, encoded)
		}
		if err != nil && !isEnd(err) {
			return classifyReadError(err)
		}
		chunk, err := DecodeChunk(encoded)
		if err == nil {
			err = chunk.coderError
		}
		if err != nil {
			return fmt.Errorf("%w: %v", ErrDamaged, err) //nolint:errorlint // The cause must not pass for a peer's malformed message.
		}
		recordSize := int64(len(size) + len(encoded))
		l.extents.addChunk(l.offset, recordSize, chunk.Versions)
		l.offset, l.versions = l.offset+recordSize, chunk.Versions
	}
	return nil
}

// skipBelow drops the versions that precede bound, and returns the next one, or nil.
func (l *layerReader) skipBelow(bound store.SnapshotVersion) (*store.SnapshotVersion, error) {
	for {
		for len(l.versions) == 0 && l.offset < l.end {
			extent, isKnown := l.extents.byOffset[l.offset]
			if !isKnown || bytes.Compare(extent.lastKey, bound.Key) >= 0 {
				break
			}
			l.offset += extent.size
		}
		if err := l.fill(); err != nil || len(l.versions) == 0 {
			return nil, err
		}
		if compareVersions(l.versions[0], bound) >= 0 {
			return &l.versions[0], nil
		}
		l.versions = l.versions[1:]
	}
}

// layerCursor iterates over the keys of the layers as they were when it was opened. The newest layer that has a key has its versions.
type layerCursor struct {
	fileNumber int
	readers    []layerReader
	// key is the result of findKeyAfter, and newest the index of its layer.
	key    []byte
	newest int
}

func (d *Download) openLayers() (*layerCursor, error) {
	cursor := &layerCursor{fileNumber: d.progress.ChunksFile, readers: make([]layerReader, len(d.progress.Layers))}
	if d.extents == nil || d.extents.fileNumber != cursor.fileNumber {
		d.extents = &chunkExtents{fileNumber: cursor.fileNumber, byOffset: make(map[int64]chunkExtent)}
	}
	var offset int64
	for i, size := range d.progress.Layers {
		file, err := d.openFile(cursor.fileNumber)
		if err != nil {
			return nil, err
		}
		cursor.readers[i], offset = layerReader{file: file, offset: offset, end: offset + size, extents: d.extents}, offset+size
	}
	return cursor, nil
}

// findKeyAfter returns the first key after after, or nil. The arguments of successive calls do not descend.
func (c *layerCursor) findKeyAfter(after []byte) ([]byte, error) {
	c.key = nil
	for i := range c.readers {
		next, err := c.readers[i].skipBelow(store.SnapshotVersion{Key: after, Version: block.Version{Time: block.MaxTime + 1}})
		if err != nil {
			return nil, err
		}
		if next != nil && (c.key == nil || bytes.Compare(next.Key, c.key) <= 0) {
			c.key, c.newest = next.Key, i
		}
	}
	return c.key, nil
}

// visitVersions calls visit for the versions of each key, until it returns false.
func (d *Download) visitVersions(ctx context.Context, visit func(store.SnapshotVersion) (bool, error)) error {
	cursor, err := d.openLayers()
	for more := true; more && err == nil && ctx.Err() == nil; {
		if _, err = cursor.findKeyAfter(cursor.key); cursor.key == nil || err != nil {
			break
		}
		more, err = cursor.visitKey(visit)
	}
	return cmp.Or(err, ctx.Err())
}

// visitKey visits the versions of the current key. A version's content comes from any layer that has it.
func (c *layerCursor) visitKey(visit func(store.SnapshotVersion) (bool, error)) (more bool, err error) {
	newest, older, key := &c.readers[c.newest], c.readers[:c.newest], c.key
	for more = true; more && err == nil && len(newest.versions) > 0 && bytes.Equal(newest.versions[0].Key, key); {
		version := newest.versions[0]
		for i := 0; i < len(older) && version.Content == nil; i++ {
			next, err := older[i].skipBelow(version)
			if err != nil {
				return false, err
			}
			if next != nil && compareVersions(*next, version) == 0 {
				version.Content = next.Content
			}
		}
		newest.versions = newest.versions[1:]
		if more, err = visit(version); err == nil {
			err = newest.fill()
		}
	}
	return more, err
}
