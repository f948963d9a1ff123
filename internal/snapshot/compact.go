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
// dictionary, and ends with a checksum of those versions. A value may be an edit of one that the receiver has, with a
// checksum of the result. See journal/state-encoding.md.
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
	// maxTriedBases limits the live versions of a key to which a receiver applies an edit.
	maxTriedBases = 8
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
	fieldHasBase
)

func isStructured(value []byte) bool {
	return len(value) <= maxStructuredBytes && delta.IsStructured(value)
}

// hasManyFields excludes a value that is mostly one text or attachment, which columns do not shrink.
func hasManyFields(value []byte) bool {
	const maxMeanFieldBytes = 128
	return isStructured(value) && len(value) <= maxMeanFieldBytes*(1+bytes.Count(value, []byte{','}))
}

// isWorthEditing reports whether an edit saves more than its checksum and the read of its base cost.
func isWorthEditing(editSize, valueSize int) bool { return editSize+16 < valueSize*3/4 }

// valueEdit is the value of the version at index of a chunk. checksum is that of the result, if hasBase is set.
type valueEdit struct {
	index    int
	edit     delta.Edit
	hasBase  bool
	checksum uint64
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
func (c *versionCoder) addToChecksum(version *store.SnapshotVersion, value *valueEdit) {
	buffer := codec.AppendUints(c.buffer[:0], c.checksum, uint64(version.Dot.Writer), version.Dot.Sequence)
	buffer = codec.AppendBool(version.Version.Append(codec.AppendBytes(buffer, version.Key)), version.Deleted)
	if content := version.Content; content != nil {
		valueChecksum := value.checksum
		if !value.hasBase {
			valueChecksum = xxhash.Sum64(content.Value)
		}
		buffer = codec.AppendUints(codec.AppendBytes(buffer, content.Author), valueChecksum)
	}
	c.checksum, c.buffer = xxhash.Sum64(buffer), buffer
}

// codeVersion codes version, except that value stands for its value.
func (c *versionCoder) codeVersion(version *store.SnapshotVersion, value *valueEdit) {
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
		value.hasBase = c.CodeBool(fieldHasBase, 0, value.hasBase)
		if value.hasBase {
			value.checksum = c.CodeBits(value.checksum, 64)
		}
		value.edit = c.CodeEdit(value.edit, value.hasBase, version.Version.Time)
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

// addBase makes base that of the versions from index first on.
func (b *chunkBuilder) addBase(first int, base []byte) {
	for index := first; index < len(b.dots) && base != nil && b.baseBytes < maxCompactBytes; index++ {
		if b.bases == nil {
			b.bases = make(map[int][]byte)
		}
		b.bases[index], b.baseBytes = base, b.baseBytes+len(base)
	}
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
	var value valueEdit
	size := len(b.columns[columnValue])
	for index, version := range expected.Versions {
		if size += len(version.Key); version.Content != nil {
			value.computeEdit(&differ, b.bases[index], version.Content.Value)
		}
		coder.addToChecksum(&version, &value)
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

func (v *valueEdit) computeEdit(differ *delta.Differ, base, value []byte) {
	v.hasBase = len(base) > 0 && isStructured(value)
	if v.hasBase {
		v.edit, v.checksum = differ.AppendEdit(v.edit[:0], base, value), xxhash.Sum64(value)
		v.hasBase = isWorthEditing(len(v.edit), len(value))
	}
	if !v.hasBase {
		v.edit = differ.AppendEdit(v.edit[:0], nil, value)
	}
}

// apply reports whether base is the right one.
func (v *valueEdit) apply(differ *delta.Differ, base []byte) (value []byte, isCorrect bool) {
	value, err := differ.AppendValue(make([]byte, 0, len(base)+len(v.edit)), base, v.edit, maxStructuredBytes)
	return value, err == nil && xxhash.Sum64(value) == v.checksum
}

// readCompactKeys leaves the values that have a base empty, and lists them in c.edits.
func (c *Chunk) readCompactKeys(reader *codec.Reader) error {
	c.readHeader(reader)
	coder := versionCoder{ColumnCoder: delta.NewColumnDecoder(reader.Bytes(), maxCompactBytes), lastDots: make(map[uint32]block.Dot)}
	var differ delta.Differ
	var value valueEdit
	var buffer []byte
	for index, size := 0, 0; index < len(c.Versions) && coder.Err() == nil; index++ {
		version, previous := &c.Versions[index], coder.previous
		coder.codeVersion(version, &value)
		err := c.checkVersion(*version, previous)
		switch {
		case version.Content == nil || err != nil:
		case value.hasBase:
			c.edits = append(c.edits, valueEdit{index, bytes.Clone(value.edit), true, value.checksum})
		default:
			buffer, err = differ.AppendValue(buffer[:0], nil, value.edit, block.MaxValueBytes)
			version.Content.Value, size = append([]byte{}, buffer...), size+len(buffer)
		}
		coder.addToChecksum(version, &value)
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
		c.Versions, c.edits, c.coderError = nil, nil, err
	}
	return c.checkInterval()
}

// resolveEdits gives chunk its values, and a plain encoding, so that what is saved depends on no base.
// A version whose base is missing loses its content. The check for stale keys then requests that key whole.
func (d *Download) resolveEdits(chunk *Chunk) error {
	var differ delta.Differ
	size := 0
	for _, edited := range chunk.edits {
		version := &chunk.Versions[edited.index]
		value, isFound := d.applyEdit(&differ, version.Key, edited)
		if size += len(value); size > maxCompactBytes || !d.request.AcceptsEdits {
			return errUnrequested
		}
		version.Content.Value = value
		if !isFound {
			version.Content, d.progress.NeedsCheck = nil, true
			d.discardInstallation()
		}
	}
	builder := newChunkBuilder(chunk.Interval)
	defer chunkBuilders.Put(builder)
	for _, version := range chunk.Versions {
		builder.addVersion(version)
	}
	chunk.encoded, chunk.edits = builder.encode(), nil
	return nil
}

// applyEdit takes a local value that cannot be read for a missing one.
func (d *Download) applyEdit(differ *delta.Differ, key []byte, edited valueEdit) (value []byte, isFound bool) {
	live, _ := d.destination.FindVersions(key)
	for _, entry := range live[:min(len(live), maxTriedBases)] {
		if base, err := d.destination.ReadContent(key, entry); err == nil {
			if value, isFound = edited.apply(differ, base.Value); isFound {
				return value, true
			}
		}
	}
	return nil, false
}
