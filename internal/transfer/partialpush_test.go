package transfer

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
)

// writePush commits count blocks, of which every seventh has no value bytes, and returns their positions.
func (s *testServer) writePush(count int) store.Range {
	first := s.store.View().End
	for position := first; position < first+uint64(count); position++ {
		operation := store.Operation{Key: fmt.Append(nil, position)}
		if position%7 != 0 {
			operation.Value = bytes.Repeat(fmt.Appendf(nil, `{"order":%d,"status":"open"}`, position), 20)
		}
		requireNoError(s.t, s.store.Write(&store.Write{Author: "writer", Now: time.UnixMilli(2), Operations: []store.Operation{operation}}))
	}
	requireNoError(s.t, s.store.Sync())
	return store.Range{First: first, End: s.store.View().End}
}

func TestPartialPushesArriveCompressed(t *testing.T) {
	const pushBlocks = 25
	s := newTestServer(t)
	var encoder pack.StreamEncoder
	var decoder pack.StreamDecoder
	var sentBytes, rawBytes int
	for omittedIndex := range uint64(pushBlocks) {
		push := s.writePush(pushBlocks)
		whole := s.takeSharedPack(&packer{server: s.Server, pending: []store.Range{push}}, pack.TargetBytes, true)
		omitted := store.Range{First: push.First + omittedIndex, End: push.First + omittedIndex + 1}
		p := &packer{server: s.Server, pending: subtractRanges([]store.Range{push}, []store.Range{omitted})}
		partial := s.takePartialPush(p, push, pack.TargetBytes)
		if partial == nil || len(p.pending) > 0 {
			t.Fatalf("the push without block %d has the pack %v, and leaves %v", omittedIndex, partial, p.pending)
		}
		header, payload := encoder.EncodeShared(s.cache.sampler.ShareByBlock(partial))
		incoming, err := decoder.Parse(header, payload)
		requireNoError(t, err)
		received, err := incoming.Resolve()
		requireNoError(t, err)
		if expected := slices.Delete(slices.Clone(whole.Hashes()), int(omittedIndex), int(omittedIndex)+1); !slices.Equal(received.Hashes(), expected) {
			t.Fatalf("the push without block %d has the blocks %v, expected %v", omittedIndex, received.Hashes(), expected)
		}
		sentBytes, rawBytes = len(payload), partial.RawSize()
	}
	if sentBytes > rawBytes/3 {
		t.Errorf("the last push takes %d of %d bytes, expected at most a third", sentBytes, rawBytes)
	}
}

func TestPartialPushLeavesGapsAndLargePacksToThePacker(t *testing.T) {
	s := newTestServer(t)
	push := s.writePush(25)
	pending := []store.Range{{First: push.First + 1, End: push.End}}
	p := &packer{server: s.Server, pending: slices.Clone(pending)}
	if s.takePartialPush(p, push, 1000) != nil || !slices.Equal(p.pending, pending) {
		t.Errorf("a push above the size limit leaves %v, expected %v", p.pending, pending)
	}
	withheld := s.getPushSource(push).Hashes()[5]
	s.SetFaults([]block.Hash{withheld}, false)
	if s.takePartialPush(p, push, pack.TargetBytes) != nil || !slices.Equal(p.pending, pending) {
		t.Errorf("a push with a withheld block leaves %v, expected %v", p.pending, pending)
	}
}
