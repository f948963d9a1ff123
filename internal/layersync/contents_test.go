package layersync

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestContentsResumeAtAnyByte(t *testing.T) {
	source, err := store.Open(store.Options{FS: vfs.NewMem(), Directory: "data", Manual: true})
	requireNoError(t, err)
	defer source.Close()
	requireNoError(t, source.Write(&store.Write{Author: "relay"}))
	fetch, key, random := &ContentFetch{wake: func() {}}, []byte("key"), rand.NewChaCha8([32]byte{})
	var expected [][]byte
	// Each write supersedes the previous one.
	for _, size := range []int{0, 100, block.MaxValueBytes, block.MaxValueBytes, 7} {
		value := make([]byte, size)
		_, _ = random.Read(value)
		requireNoError(t, source.Write(&store.Write{Author: "relay", Operations: []store.Operation{{Key: key, Value: value}}}))
		live, err := source.FindVersions(key)
		requireNoError(t, err)
		expected, fetch.pending = append(expected, value), append(fetch.pending, store.KeyVersion{Key: key, Version: live[0].Version})
	}
	fetch.pending = append(fetch.pending, store.KeyVersion{Key: key, Version: block.Version{Time: 1}})
	var total contentResult
	for !total.isDone {
		reply, isLast := NewContentReply(source, fetch.TakeRequest(maxRequestBytes)), false
		for count := 0; count < 3 && !isLast; count++ {
			part := reply.ReadNext(20_000)
			isLast = part.IsLast
			requireNoError(t, fetch.Handle(part))
		}
		fetch.Interrupt()
		result := fetch.takeResult()
		total = contentResult{append(total.contents, result.contents...), total.hasUnavailable || result.hasUnavailable, result.isDone, total.byteCount + result.byteCount}
	}
	if len(total.contents) != len(expected) || !total.hasUnavailable || total.byteCount > 2*block.MaxValueBytes+200 {
		t.Fatalf("%d contents in %d bytes, expected %d without a repeated byte, and an unavailable one", len(total.contents), total.byteCount, len(expected))
	}
	for i, content := range total.contents {
		if !bytes.Equal(content.Value, expected[i]) || string(content.Author) != "relay" {
			t.Errorf("content %d has %d bytes of %q, expected %d of the relay", i, len(content.Value), content.Author, len(expected[i]))
		}
	}
}

func TestUnrequestedContentIsMalformed(t *testing.T) {
	fetch := &ContentFetch{wake: func() {}, pending: make([]store.KeyVersion, 1)}
	fetch.TakeRequest(maxRequestBytes)
	if err := fetch.Handle(&wire.Contents{Section: pack.AppendCompressed(nil, []byte{0, 0})}); !errors.Is(err, codec.ErrMalformed) {
		t.Errorf("Handle of two items for one version = %v, expected ErrMalformed", err)
	}
}
