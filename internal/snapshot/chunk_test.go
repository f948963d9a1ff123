package snapshot

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"reflect"
	"strings"
	"testing"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/names"
	"github.com/norvane/dagkv/internal/store"
)

// makeChunks returns one encoded chunk of each kind.
func makeChunks() (chunks [][]byte) {
	dot := block.Dot{Writer: 1 << 50, Sequence: 7}
	for _, through := range []string{"z", "b"} {
		builder := chunkBuilder{interval: Interval{After: []byte("a"), Through: []byte(through)}, isPartial: through == "b"}
		builder.addVersion(store.SnapshotVersion{Key: []byte("key"), Version: block.Version{Time: 1, HashPrefix: 2}})
		builder.addVersion(store.SnapshotVersion{Key: []byte("key"), Version: block.Version{Time: 3}, Dot: dot, Content: &store.Content{Author: []byte("a"), Value: make([]byte, 500)}})
		set := &store.NameSet{Names: []store.Name{{Time: 2, Check: 5}, {Time: 3}}, Floor: store.Name{Time: 1, Check: 4}, Groups: []names.Group{{EndTime: 4, Shorts: []names.Short{6, 7}}}}
		builder.addVersion(store.SnapshotVersion{Key: []byte("key"), Version: block.Version{Time: 4}, Dot: dot, Origin: block.Dot{Writer: 3 << 50, Sequence: 1}, Names: set})
		chunks = append(chunks, builder.encode())
	}
	compact := chunkBuilder{isCompact: true}
	for _, key := range []string{"first", "second"} {
		value := []byte(`{"at":"2026-03-02T06:00:00Z","count":1234,"text":"` + strings.Repeat(key, 20) + `"}`)
		compact.addVersion(store.SnapshotVersion{Key: []byte(key), Version: block.Version{Time: 3}, Dot: dot, Content: &store.Content{Value: value}})
	}
	chunks = append(chunks, appendDigest(compact.appendNameColumns(compact.encodeCompact())))
	context := contextChunk{through: lastWriter, entries: []store.ContextEntry{{Writer: dot.Writer, Count: 7, Check: 9}}}
	target := Target{Heads: []block.Link{{Dot: dot}}, BlockCount: 9}
	return append(chunks, context.encode(), encodeDigests([]byte("a"), []store.RangeDigest{{Through: []byte("m"), Sum: 1}, {Sum: 2}}), target.EncodeChunk(), appendDigest([]byte{Format, kindNeedsFilter}))
}

func TestDecodeChunkRejectsEveryChangedByte(t *testing.T) {
	for _, encoded := range makeChunks() {
		_, err := DecodeChunk(encoded)
		requireNoError(t, err)
		for i := range encoded {
			changed := bytes.Clone(encoded)
			changed[i] ^= 1
			if _, err := DecodeChunk(changed); !errors.Is(err, codec.ErrMalformed) {
				t.Fatalf("DecodeChunk with byte %d changed = %v, expected ErrMalformed", i, err)
			}
		}
	}
}

func FuzzDecodeChunk(f *testing.F) {
	for _, encoded := range makeChunks() {
		f.Add(encoded[:len(encoded)-sha256.Size])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		chunk, err := DecodeChunk(appendDigest(bytes.Clone(body)))
		if err != nil {
			return
		}
		for i, version := range chunk.Versions {
			isLastKey := bytes.Equal(version.Key, chunk.Versions[len(chunk.Versions)-1].Key)
			if !chunk.contains(version.Key) && !chunk.isPartial || chunk.isPartial && isLastKey && bytes.Compare(version.Key, chunk.Through) <= 0 {
				t.Fatalf("accepted key %q in interval %q", version.Key, chunk.Interval)
			}
			if !version.Dot.IsValid() || i > 0 && compareVersions(chunk.Versions[i-1], version) >= 0 {
				t.Fatalf("accepted version %s with dot %s at index %d", version.Version, version.Dot, i)
			}
		}
		if chunk.isPartial && len(chunk.Versions) == 0 {
			t.Fatal("accepted a partial chunk without versions")
		}
		if chunk.Target != nil {
			if again, err := DecodeChunk(chunk.Target.EncodeChunk()); err != nil || !reflect.DeepEqual(again.Target, chunk.Target) {
				t.Fatalf("target %v does not survive its encoding: %v", chunk.Target, err)
			}
		}
	})
}

func FuzzDecodeRequest(f *testing.F) {
	dot := block.Dot{Writer: 1 << 50, Sequence: 7}
	for _, request := range []Request{
		{Base: []block.Ref{{Dot: dot}}, IsContext: true, AfterWriter: 3, ThroughWriter: 9},
		{Interval: Interval{[]byte("a"), []byte("z")}, SkipThrough: block.Version{Time: 1}, Keys: [][]byte{[]byte("b"), []byte("c")}},
		{IsListing: true, Excluded: []Interval{{[]byte("b"), []byte("c")}}},
		{Filter: &Filter{Behind: []block.Dot{dot}, End: lastWriter}},
		{Keys: [][]byte{[]byte("b")}, HeldNames: [][]store.Name{{{Time: 1, Check: 2}}}, OmitsMarkers: true},
	} {
		f.Add(request.Encode())
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		request, err := DecodeRequest(encoded)
		if err != nil {
			return
		}
		if again, err := DecodeRequest(request.Encode()); err != nil || !reflect.DeepEqual(again, request) {
			t.Fatalf("request %v is %v, %v after its encoding", request, again, err)
		}
		for _, key := range request.Keys {
			if !request.contains(key) {
				t.Fatalf("accepted key %q in interval %q", key, request.Interval)
			}
		}
	})
}
