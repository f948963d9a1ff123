// Package snapshot merges the state of any replica into any other.
//
// The sender builds nothing in advance. It pins a view, the target, and streams first the context entries and
// then the keys that changed since a base that the receiver names. The receiver records which target each key range
// has reached. If it has to go on with another target, from any sender, it fetches the remaining ranges and then only
// what differs in the finished ones, so a download never starts over. Range digests then verify that no key was omitted.
package snapshot

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
)

// Format is the version of the chunk encoding and of a download's directory.
const Format = 3

// Limits of one chunk.
const (
	maxChunkRawBytes = pack.MaxRawBytes - 64<<10
	maxChunkVersions = 32 << 10
)

// The kinds of chunk.
const (
	kindKeys = iota
	// kindPartialKeys ends within the versions of its last key.
	kindPartialKeys
	kindContext
	kindTarget
	// kindNeedsFilter is the whole reply to a request of keys without a filter, if the sender cannot tell all ancestors of its base.
	kindNeedsFilter
	kindDigests
	// kindCompactKeys is kindKeys in fewer bytes; see compact.go.
	kindCompactKeys
)

// The columns of a chunk of keys. Each is compressed by itself.
const (
	columnKeySize     = iota // per key: size of the prefix shared with the previous key, then of the rest
	columnKey                // per key: the rest
	columnVersionInfo        // per version: flags
	columnTime               // per version: difference to the previous version
	columnHashPrefix         // per version
	columnAuthor             // per version with content
	columnValueSize          // per version with content
	columnValue              // per version with content
	columnNameInfo           // per version: the number of names, and flags
	columnNameTime           // per name and floor, the newest first: difference to the previous time
	columnNameCheck          // per name and floor
	columnOrigin             // per carried version
	columnGroup              // per version with groups of short names; the column is omitted if it is empty
	columnCount
)

const (
	flagDeleted = 1 << iota
	flagHasContent
	// flagSameKey continues the previous key.
	flagSameKey
)

// Interval is the keys greater than After, up to and including Through. An empty Through has no bound.
type Interval struct{ After, Through []byte }

func (i *Interval) contains(key []byte) bool {
	return bytes.Compare(key, i.After) > 0 && (len(i.Through) == 0 || bytes.Compare(key, i.Through) <= 0)
}

// Chunk is one part of a snapshot: its target, or some of its context, keys or digests. Its encoding ends with its SHA-256.
type Chunk struct {
	// Target is set if the chunk is the answer to an opening.
	Target      *Target
	context     *contextChunk
	needsFilter bool
	// digests, if any, cover Interval.
	digests []store.RangeDigest

	// A chunk of keys has every changed key of Interval. If isPartial, the first versions of one more key
	// follow those, and Through, which may then equal After, is the key before it.
	Interval
	isPartial bool
	Versions  []store.SnapshotVersion
	// coderError says that an intact compact chunk does not decode to its versions, so it has none. Download.Add then falls back to plain chunks.
	coderError error
	encoded    []byte
}

// Size returns the number of bytes that the chunk took on the wire.
func (c *Chunk) Size() int64 { return int64(len(c.encoded)) }

type chunkBuilder struct {
	interval  Interval
	isPartial bool
	columns   [columnCount][]byte
	dots      []block.Dot
	lastKey   []byte
	last      block.Version
	// groupedEnd follows the index of the last version in columnGroup.
	groupedEnd int
	// isCompact allows the compact form. structuredBytes counts the values that it shrinks.
	isCompact       bool
	structuredBytes int
}

func (b *chunkBuilder) computeSize() (size int) {
	for _, column := range b.columns {
		size += len(column)
	}
	return size
}

func (b *chunkBuilder) isFull(sizeLimit int) bool {
	return b.computeSize()-b.structuredBytes+b.structuredBytes/compactFactor >= sizeLimit || len(b.dots) >= maxChunkVersions/4
}

func countSharedBytes(a, b []byte) (count int) {
	for count < min(len(a), len(b)) && a[count] == b[count] {
		count++
	}
	return count
}

func (b *chunkBuilder) addVersion(version store.SnapshotVersion) {
	var flags byte
	if key := version.Key; bytes.Equal(key, b.lastKey) {
		flags |= flagSameKey
	} else {
		shared := countSharedBytes(key, b.lastKey)
		b.columns[columnKeySize] = codec.AppendUints(b.columns[columnKeySize], uint64(shared), uint64(len(key)-shared))
		b.columns[columnKey] = append(b.columns[columnKey], key[shared:]...)
		b.lastKey = append(b.lastKey[:0], key...)
	}
	if version.Deleted {
		flags |= flagDeleted
	}
	if content := version.Content; content != nil {
		flags |= flagHasContent
		b.columns[columnAuthor] = codec.AppendBytes(b.columns[columnAuthor], content.Author)
		b.columns[columnValueSize] = codec.AppendUints(b.columns[columnValueSize], uint64(len(content.Value)))
		b.columns[columnValue] = append(b.columns[columnValue], content.Value...)
		if b.isCompact && hasManyFields(content.Value) {
			b.structuredBytes += len(content.Value)
		}
	}
	b.columns[columnVersionInfo] = append(b.columns[columnVersionInfo], flags)
	b.columns[columnTime] = binary.AppendVarint(b.columns[columnTime], int64(version.Version.Time-b.last.Time))
	b.columns[columnHashPrefix] = binary.BigEndian.AppendUint64(b.columns[columnHashPrefix], version.Version.HashPrefix)
	b.addNames(version)
	b.last, b.dots = version.Version, append(b.dots, version.Dot)
}

func (b *chunkBuilder) encode() []byte { return appendDigest(b.appendNameColumns(b.encodeBody())) }

// encodeBody uses the compact form where that is allowed, and smaller.
func (b *chunkBuilder) encodeBody() []byte {
	var compact []byte
	if !b.isPartial && 2*b.structuredBytes > len(b.columns[columnValue]) {
		compact = b.encodeCompact()
	}
	if compact != nil && float64(len(compact)) <= maxEstimatedRatio*float64(b.estimatePlainSize()) {
		return compact
	}
	plain := b.appendPlainBody(nil)
	if compact != nil && float64(len(compact)) <= maxCompactRatio*float64(len(plain)) {
		return compact
	}
	return plain
}

func (b *chunkBuilder) appendHeader(encoded []byte, kind uint64) []byte {
	encoded = codec.AppendUints(encoded, Format, kind, uint64(len(b.dots)))
	return codec.AppendBytes(codec.AppendBytes(encoded, b.interval.After), b.interval.Through)
}

func (b *chunkBuilder) appendPlainBody(encoded []byte) []byte {
	kind := uint64(kindKeys)
	if b.isPartial {
		kind = kindPartialKeys
	}
	encoded = b.appendHeader(encoded, kind)
	for _, column := range b.columns[:columnNameInfo] {
		encoded = pack.AppendCompressed(encoded, column)
	}
	return appendDotColumns(encoded, b.dots)
}

func appendDigest(body []byte) []byte {
	digest := sha256.Sum256(body)
	return append(body, digest[:]...)
}

// cutDigest undoes appendDigest, and reports whether the digest matches.
func cutDigest(encoded []byte) ([]byte, bool) {
	body := encoded[:max(0, len(encoded)-sha256.Size)]
	digest := sha256.Sum256(body)
	return body, bytes.Equal(digest[:], encoded[len(body):])
}

// DecodeChunk verifies and decodes a chunk. The result aliases encoded.
func DecodeChunk(encoded []byte) (*Chunk, error) {
	body, isIntact := cutDigest(encoded)
	if !isIntact {
		return nil, fmt.Errorf("%w: snapshot chunk does not match its hash", codec.ErrMalformed)
	}
	chunk, err := decodeBody(body)
	if err == nil {
		chunk.encoded = encoded
	}
	return chunk, err
}

func decodeBody(body []byte) (*Chunk, error) {
	reader, chunk := codec.NewReader(body), new(Chunk)
	if format := reader.Uint(); format != Format {
		reader.Failf("snapshot format %d is not supported, expected %d", format, Format)
	}
	var err error
	switch kind := reader.Count(kindCompactKeys); kind {
	case kindCompactKeys:
		if err = chunk.readCompactKeys(reader); err == nil {
			err = chunk.readNameColumns(reader)
		}
	case kindDigests:
		chunk.readDigests(reader)
	case kindTarget:
		chunk.Target = readTarget(reader)
	case kindNeedsFilter:
		chunk.needsFilter = true
	case kindContext:
		chunk.context = readContextChunk(reader)
	default:
		chunk.isPartial = kind == kindPartialKeys
		if err = chunk.readKeys(reader); err == nil {
			err = chunk.readNameColumns(reader)
		}
	}
	if err = errors.Join(err, reader.Finish()); err != nil {
		return nil, err
	}
	return chunk, nil
}

func (c *Chunk) readHeader(reader *codec.Reader) {
	c.Versions = make([]store.SnapshotVersion, reader.Count(maxChunkVersions))
	c.After, c.Through = readKey(reader), readKey(reader)
}

func (c *Chunk) readKeys(reader *codec.Reader) (err error) {
	c.readHeader(reader)
	var columns [columnCount]codec.Reader
	readColumns(reader, columns[:columnNameInfo])
	dots := make([]block.Dot, len(c.Versions))
	readDotColumns(reader, dots)
	if reader.Err() != nil {
		return nil // The caller reports it.
	}
	if err := c.readVersions(&columns, dots); err != nil {
		return err
	}
	for i := range columns {
		err = errors.Join(err, columns[i].Finish())
	}
	return errors.Join(err, c.checkInterval())
}

func readColumns(reader *codec.Reader, columns []codec.Reader) {
	remaining := maxChunkRawBytes
	for i := range columns {
		raw := pack.ReadCompressed(reader, remaining)
		columns[i], remaining = *codec.NewReader(raw), remaining-len(raw)
	}
}

func readKey(reader *codec.Reader) []byte { return reader.Next(reader.Count(block.MaxKeyBytes)) }

func (c *Chunk) readVersions(columns *[columnCount]codec.Reader, dots []block.Dot) error {
	contents := make([]store.Content, len(c.Versions))
	previous := store.SnapshotVersion{}
	for i := range c.Versions {
		flags := columns[columnVersionInfo].Count(flagDeleted | flagHasContent | flagSameKey)
		version := store.SnapshotVersion{Key: previous.Key, Dot: dots[i], Deleted: flags&flagDeleted != 0}
		if flags&flagSameKey == 0 {
			shared := columns[columnKeySize].Count(len(previous.Key))
			version.Key = slices.Concat(previous.Key[:shared], columns[columnKey].Next(columns[columnKeySize].Count(block.MaxKeyBytes-shared)))
		}
		var prefix [8]byte
		columns[columnHashPrefix].Fill(prefix[:])
		version.Version = block.Version{Time: previous.Version.Time + uint64(columns[columnTime].Int()), HashPrefix: binary.BigEndian.Uint64(prefix[:])}
		if flags&flagHasContent != 0 {
			valueSize := columns[columnValueSize].Count(block.MaxValueBytes)
			contents[i] = store.Content{Author: columns[columnAuthor].Bytes(), Value: columns[columnValue].Next(valueSize)}
			version.Content = &contents[i]
		}
		if err := c.checkVersion(version, previous); err != nil {
			return err
		}
		c.Versions[i], previous = version, version
	}
	return nil
}

func (c *Chunk) checkVersion(version, previous store.SnapshotVersion) error {
	if version.Version.Time > block.MaxTime || compareVersions(version, previous) <= 0 || bytes.Compare(version.Key, c.After) <= 0 || !utf8.Valid(version.Key) {
		return fmt.Errorf("%w: version %s of key %q is invalid or out of order", codec.ErrMalformed, version.Version, version.Key)
	}
	return nil
}

func compareVersions(a, b store.SnapshotVersion) int {
	if comparison := bytes.Compare(a.Key, b.Key); comparison != 0 {
		return comparison
	}
	return a.Version.Compare(b.Version)
}

func (c *Chunk) checkInterval() error {
	var lastKey []byte
	if len(c.Versions) > 0 {
		lastKey = c.Versions[len(c.Versions)-1].Key
	}
	isValid := len(c.Through) == 0 || c.contains(c.Through) && bytes.Compare(lastKey, c.Through) <= 0
	if c.isPartial {
		isValid = bytes.Compare(c.Through, c.After) >= 0 && bytes.Compare(lastKey, c.Through) > 0
	}
	if !isValid {
		return fmt.Errorf("%w: a chunk's keys do not fit its interval after %q", codec.ErrMalformed, c.After)
	}
	return nil
}
