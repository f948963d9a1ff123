// Package snapshot moves the state at a set of heads from a relay to a tablet.
//
// A relay builds nothing in advance. It pins a view and streams, in key order,
// the keys that changed since a base that the tablet names. The tablet records
// which heads each key range has reached. If it has to go on with another view,
// on any relay, it fetches the remaining ranges and then only what has changed
// in the finished ones, so a download never starts over.
package snapshot

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"unicode/utf8"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
)

// Format is the version of the chunk encoding and of a download's directory.
const Format = 1

// Limits of one chunk. All versions of a key are in the same chunk.
const (
	maxChunkRawBytes = pack.MaxRawBytes - 64<<10
	maxChunkVersions = 32 << 10
)

// The columns of a chunk. Each is compressed by itself.
const (
	columnKeySize     = iota // per key: size of the prefix shared with the previous key, then of the rest
	columnKey                // per key: the rest
	columnVersionInfo        // per key: version count; per version: flags
	columnTime               // per version: difference to the previous version
	columnHashPrefix         // per version
	columnAuthor             // per version with content
	columnValueSize          // per version with content
	columnValue              // per version with content
	columnCount
)

const (
	flagDeleted = 1 << iota
	flagHasContent
)

// Interval is the keys greater than After, up to and including Through. An empty Through has no bound.
type Interval struct{ After, Through []byte }

// Chunk has every changed key of an interval. Its encoding ends with its SHA-256.
type Chunk struct {
	Interval
	Keys    []store.KeyState
	encoded []byte
}

type chunkBuilder struct {
	interval               Interval
	columns                [columnCount][]byte
	lastKey                []byte
	lastTime               uint64
	keyCount, versionCount int
	// origins has the log position and the size of each version with content. It stays on the relay.
	origins []byte
}

var chunkBuilders = sync.Pool{New: func() any { return &chunkBuilder{} }}

func newChunkBuilder(interval Interval) *chunkBuilder {
	b, _ := chunkBuilders.Get().(*chunkBuilder)
	for i := range b.columns {
		b.columns[i] = b.columns[i][:0]
	}
	*b = chunkBuilder{interval: interval, columns: b.columns, origins: b.origins[:0]}
	return b
}

func (b *chunkBuilder) computeSize() (size int) {
	for _, column := range b.columns {
		size += len(column)
	}
	return size
}

func (b *chunkBuilder) addKey(key []byte, versionCount int) {
	shared := 0
	for shared < min(len(key), len(b.lastKey)) && key[shared] == b.lastKey[shared] {
		shared++
	}
	b.columns[columnKeySize] = codec.AppendUints(b.columns[columnKeySize], uint64(shared), uint64(len(key)-shared))
	b.columns[columnKey] = append(b.columns[columnKey], key[shared:]...)
	b.columns[columnVersionInfo] = codec.AppendUints(b.columns[columnVersionInfo], uint64(versionCount))
	b.lastKey = append(b.lastKey[:0], key...)
	b.keyCount++
	b.versionCount += versionCount
}

func (b *chunkBuilder) addVersion(version store.SnapshotVersion) {
	var flags byte
	if version.Deleted {
		flags |= flagDeleted
	}
	if content := version.Content; content != nil {
		flags |= flagHasContent
		b.columns[columnAuthor] = codec.AppendBytes(b.columns[columnAuthor], content.Author)
		b.columns[columnValueSize] = codec.AppendUints(b.columns[columnValueSize], uint64(len(content.Value)))
		b.columns[columnValue] = append(b.columns[columnValue], content.Value...)
	}
	b.columns[columnVersionInfo] = append(b.columns[columnVersionInfo], flags)
	b.columns[columnTime] = binary.AppendVarint(b.columns[columnTime], int64(version.Version.Time-b.lastTime))
	b.columns[columnHashPrefix] = binary.BigEndian.AppendUint64(b.columns[columnHashPrefix], version.Version.HashPrefix)
	b.lastTime = version.Version.Time
}

func (b *chunkBuilder) encode() []byte { return appendDigest(b.appendBody(nil)) }

func (b *chunkBuilder) appendBody(encoded []byte) []byte {
	encoded = codec.AppendUints(encoded, Format, uint64(b.keyCount), uint64(b.versionCount))
	encoded = codec.AppendBytes(codec.AppendBytes(encoded, b.interval.After), b.interval.Through)
	for _, column := range b.columns {
		encoded = pack.AppendCompressed(encoded, column)
	}
	return encoded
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

var decodedChunkCount atomic.Uint64

// CountDecodedChunks returns how many chunks the process has decoded, for downloads and installations.
func CountDecodedChunks() uint64 { return decodedChunkCount.Load() }

// DecodeChunk verifies and decodes a chunk. The result aliases encoded.
func DecodeChunk(encoded []byte) (*Chunk, error) {
	decodedChunkCount.Add(1)
	body, isIntact := cutDigest(encoded)
	if !isIntact {
		return nil, fmt.Errorf("%w: snapshot chunk does not match its hash", codec.ErrMalformed)
	}
	reader := codec.NewReader(body)
	if format := reader.Uint(); format != Format {
		reader.Failf("snapshot format %d is not supported, expected %d", format, Format)
	}
	chunk := &Chunk{Keys: make([]store.KeyState, reader.Count(maxChunkVersions)), encoded: encoded}
	versions := make([]store.SnapshotVersion, reader.Count(maxChunkVersions))
	chunk.After, chunk.Through = reader.Bytes(), reader.Bytes()
	var columns [columnCount]codec.Reader
	remaining := maxChunkRawBytes
	for i := range columns {
		raw := pack.ReadCompressed(reader, remaining)
		columns[i], remaining = *codec.NewReader(raw), remaining-len(raw)
	}
	if len(chunk.After) > block.MaxKeyBytes || len(chunk.Through) > block.MaxKeyBytes || !chunk.contains(chunk.Through) && len(chunk.Through) > 0 {
		reader.Failf("chunk has an invalid key interval")
	}
	if err := reader.Err(); err != nil {
		return nil, err
	}
	err := chunk.readKeys(&columns, versions, reader.Rest())
	for i := range columns {
		err = errors.Join(err, columns[i].Finish())
	}
	return chunk, err
}

func (i *Interval) contains(key []byte) bool {
	return bytes.Compare(key, i.After) > 0 && (len(i.Through) == 0 || bytes.Compare(key, i.Through) <= 0)
}

// limitTo ends the interval at through, unless it ends earlier.
func (i *Interval) limitTo(through []byte) {
	if i.contains(through) {
		i.Through = through
	}
}

// readKeys drops the contents whose bit is set in inBase.
func (c *Chunk) readKeys(columns *[columnCount]codec.Reader, versions []store.SnapshotVersion, inBase []byte) error {
	contents := make([]store.Content, 0, len(versions))
	var previousKey []byte
	var time uint64
	for i := range c.Keys {
		shared := columns[columnKeySize].Count(len(previousKey))
		key := slices.Concat(previousKey[:shared], columns[columnKey].Next(columns[columnKeySize].Count(block.MaxKeyBytes-shared)))
		count := columns[columnVersionInfo].Count(len(versions))
		if count == 0 || !c.contains(key) || bytes.Compare(key, previousKey) <= 0 || !utf8.Valid(key) {
			return fmt.Errorf("%w: key %q of a chunk is invalid, out of order or without versions", codec.ErrMalformed, key)
		}
		c.Keys[i], versions, previousKey = store.KeyState{Key: key, Versions: versions[:count:count]}, versions[count:], key
		for j := range count {
			flags := columns[columnVersionInfo].Count(flagDeleted | flagHasContent)
			var prefix [8]byte
			columns[columnHashPrefix].Fill(prefix[:])
			time += uint64(columns[columnTime].Int())
			version := store.SnapshotVersion{Version: block.Version{Time: time, HashPrefix: binary.BigEndian.Uint64(prefix[:])}, Deleted: flags&flagDeleted != 0}
			if flags&flagHasContent != 0 {
				index, valueSize := len(contents), columns[columnValueSize].Count(block.MaxValueBytes)
				contents = append(contents, store.Content{Author: columns[columnAuthor].Bytes(), Value: columns[columnValue].Next(valueSize)})
				if index/8 >= len(inBase) || inBase[index/8]>>(index%8)&1 == 0 {
					version.Content = &contents[index]
				}
			}
			if time > block.MaxTime || j > 0 && version.Version.Compare(c.Keys[i].Versions[j-1].Version) <= 0 {
				return fmt.Errorf("%w: version %s of key %q is invalid or out of order", codec.ErrMalformed, version.Version, key)
			}
			c.Keys[i].Versions[j] = version
		}
	}
	return nil
}
