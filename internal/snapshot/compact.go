package snapshot

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/delta"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
)

// A compact chunk has the versions of a chunk of keys in a delta.ColumnCoder. It needs no other chunk and no
// dictionary, and ends with a checksum of those versions. See journal/state-encoding.md.
const (
	// A compact chunk takes compactFactor times the structured values of a plain one, and is still smaller.
	compactFactor = 4
	// A larger value is more likely an attachment than a record.
	maxStructuredBytes = 64 << 10
	// maxCompactBytes limits the items of a compact chunk, and likewise its keys and values together.
	maxCompactBytes = 3 << 20
	// maxCompactRatio is the size, relative to the plain chunk, above which the receiver's time is not worth the saving.
	maxCompactRatio = 0.9
	// The plain size is estimated from 1/plainSampleDivisor of the values. A compact chunk within maxEstimatedRatio of that is not compared exactly.
	plainSampleDivisor, maxEstimatedRatio = 16, 0.65
)

const (
	fieldSameKey delta.Field = iota + 1
	fieldSharedSize
	fieldKeySuffix
	fieldDeleted
	fieldHasContent
	fieldAuthor
	fieldTime
	fieldSameWriter
	fieldWriter
	fieldSequence
	fieldReserved
)

func isStructured(value []byte) bool {
	return len(value) <= maxStructuredBytes && delta.IsStructured(value)
}

// hasManyFields excludes a value that is mostly one text or attachment, which columns do not shrink.
func hasManyFields(value []byte) bool {
	const maxMeanFieldBytes = 128
	return isStructured(value) && len(value) <= maxMeanFieldBytes*(1+bytes.Count(value, []byte{','}))
}

// versionCoder describes the format of a version for both directions.
type versionCoder struct {
	*delta.ColumnCoder
	previous store.SnapshotVersion
	// lastDots has the last dot of each author.
	lastDots map[uint32]block.Dot
	// checksum covers the arguments of addToChecksum, and buffer is reused by it.
	checksum uint64
	buffer   []byte
}

// addToChecksum takes each version as the sender has read it, or as the receiver has decoded it.
func (c *versionCoder) addToChecksum(version *store.SnapshotVersion) {
	buffer := codec.AppendUints(c.buffer[:0], c.checksum, uint64(version.Dot.Writer), version.Dot.Sequence)
	buffer = codec.AppendBool(version.Version.Append(codec.AppendBytes(buffer, version.Key)), version.Deleted)
	if content := version.Content; content != nil {
		buffer = codec.AppendUints(codec.AppendBytes(buffer, content.Author), xxhash.Sum64(content.Value))
	}
	c.checksum, c.buffer = xxhash.Sum64(buffer), buffer
}

// codeVersion codes version, except that value, an edit of the empty one, stands for its value.
func (c *versionCoder) codeVersion(version *store.SnapshotVersion, value *delta.Edit) {
	version.Key = c.codeKey(version.Key)
	version.Deleted = c.CodeBool(fieldDeleted, 0, version.Deleted)
	previousTime := c.previous.Version.Time
	version.Version.Time = previousTime + uint64(c.CodeInt(fieldTime, 0, int64(version.Version.Time-previousTime)))
	version.Version.HashPrefix = c.CodeBits(version.Version.HashPrefix, 64)
	var authorNumber uint32
	if c.CodeBool(fieldHasContent, 0, version.Content != nil) {
		if version.Content == nil {
			version.Content = new(store.Content)
		}
		version.Content.Author, authorNumber = c.CodeText(fieldAuthor, version.Content.Author)
		if c.CodeBool(fieldReserved, 0, false) {
			c.Failf("the reserved flag of key %.64q is set", version.Key)
		}
		*value = c.CodeEdit(*value, false, version.Version.Time)
	}
	version.Dot = c.codeDot(version.Dot, authorNumber)
	c.previous = *version
}

func (c *versionCoder) codeKey(key []byte) []byte {
	previous := c.previous.Key
	if c.CodeBool(fieldSameKey, 0, bytes.Equal(key, previous)) {
		return previous
	}
	sharedSize := c.CodeCount(fieldSharedSize, 0, countSharedBytes(key, previous), len(previous))
	suffix, _ := c.CodeText(fieldKeySuffix, key[min(sharedSize, len(key)):])
	if sharedSize+len(suffix) > block.MaxKeyBytes {
		c.Failf("a key has %d bytes, limit %d", sharedSize+len(suffix), block.MaxKeyBytes)
		return nil
	}
	return slices.Concat(previous[:sharedSize], suffix)
}

func (c *versionCoder) codeDot(dot block.Dot, authorNumber uint32) block.Dot {
	last := c.lastDots[authorNumber]
	if !c.CodeBool(fieldSameWriter, 0, dot.Writer == last.Writer) {
		var writer [8]byte
		text, _ := c.CodeText(fieldWriter, binary.BigEndian.AppendUint64(nil, uint64(dot.Writer)))
		copy(writer[:], text)
		last = block.Dot{Writer: block.Writer(binary.BigEndian.Uint64(writer[:]))}
	}
	last.Sequence += uint64(c.CodeInt(fieldSequence, 0, int64(dot.Sequence-last.Sequence)))
	if !last.IsValid() {
		c.Failf("dot %s is invalid", last)
	}
	c.lastDots[authorNumber] = last
	return last
}

// encodeCompact returns the body of the compact form, or nil if the versions exceed its limits.
func (b *chunkBuilder) encodeCompact() []byte {
	if b.computeSize() > maxCompactBytes {
		return nil
	}
	expected := &Chunk{Versions: make([]store.SnapshotVersion, len(b.dots))}
	var columns [columnCount]codec.Reader
	for i, column := range b.columns {
		columns[i] = *codec.NewReader(column)
	}
	if expected.readVersions(&columns, b.dots) != nil {
		return nil
	}
	coder := versionCoder{ColumnCoder: delta.NewColumnEncoder(maxCompactBytes), lastDots: make(map[uint32]block.Dot)}
	var differ delta.Differ
	var value delta.Edit
	size := len(b.columns[columnValue])
	for _, version := range expected.Versions {
		if size += len(version.Key); version.Content != nil {
			value = differ.AppendEdit(value[:0], nil, version.Content.Value)
		}
		coder.addToChecksum(&version)
		coder.codeVersion(&version, &value)
	}
	data, err := coder.Finish()
	if err != nil || size > maxCompactBytes {
		return nil
	}
	return binary.BigEndian.AppendUint64(codec.AppendBytes(b.appendHeader(nil, kindCompactKeys), data), coder.checksum)
}

// estimatePlainSize returns about the size of the plain form's values.
func (b *chunkBuilder) estimatePlainSize() int {
	values := b.columns[columnValue]
	if len(values) < pack.TargetBytes {
		return 0 // A small sample compresses much worse than the whole.
	}
	return plainSampleDivisor * len(pack.AppendCompressed(nil, values[:len(values)/plainSampleDivisor]))
}

func (c *Chunk) readCompactKeys(reader *codec.Reader) error {
	c.readHeader(reader)
	coder := versionCoder{ColumnCoder: delta.NewColumnDecoder(reader.Bytes(), maxCompactBytes), lastDots: make(map[uint32]block.Dot)}
	var differ delta.Differ
	var value delta.Edit
	var buffer []byte
	for index, size := 0, 0; index < len(c.Versions) && coder.Err() == nil; index++ {
		version, previous := &c.Versions[index], coder.previous
		coder.codeVersion(version, &value)
		err := c.checkVersion(*version, previous)
		if version.Content != nil && err == nil {
			buffer, err = differ.AppendValue(buffer[:0], nil, value, block.MaxValueBytes)
			version.Content.Value, size = append([]byte{}, buffer...), size+len(buffer)
		}
		coder.addToChecksum(version)
		if size += len(version.Key); err != nil || size > maxCompactBytes {
			coder.Failf("version %d of a compact chunk is invalid, or ends after %d bytes: %v", index, maxCompactBytes, err)
		}
	}
	var checksum [8]byte
	reader.Fill(checksum[:])
	_, err := coder.Finish()
	if err == nil && binary.BigEndian.Uint64(checksum[:]) != coder.checksum {
		err = fmt.Errorf("%w: the versions of a compact chunk have checksum %x, expected %x", codec.ErrMalformed, coder.checksum, checksum)
	}
	if err != nil {
		c.Versions, c.coderError = nil, err
	}
	return c.checkInterval()
}
