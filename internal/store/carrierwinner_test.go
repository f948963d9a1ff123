package store

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/purgeproof/purgeprooftest"
)

// deliverAboveHeads merges contents as a chain of blocks of a new writer, in packs of packSize.
func (s *testStore) deliverAboveHeads(packSize int, contents ...block.Block) {
	s.t.Helper()
	links, writer := ListLinks(s.View().Heads), block.Writer(1+s.View().End)
	var blocks []*testBlock
	for i, content := range contents {
		content.Dot = block.Dot{Writer: writer, Sequence: uint64(1 + i)}
		hash, err := new(block.Encoder).HashWithParents(&content, links)
		requireNoError(s.t, errors.Join(err, content.Validate()))
		blocks = append(blocks, &testBlock{Block: content, hash: hash, links: links})
		links = []block.Link{blocks[i].getLink()}
	}
	s.deliver(blocks, packSize)
	s.settle()
}

func makeTestCarrier(version block.Version, origin block.Dot, operation block.Operation) block.Block {
	operation.Key = []byte("key")
	return block.Block{
		Time: version.Time, Author: []byte("tablet"), Origin: &block.Origin{HashPrefix: version.HashPrefix, Dot: origin}, Operations: []block.Operation{operation},
	}
}

// readWinner returns the value of the winner of "key", before and after a checkpoint.
func (s *testStore) readWinner() (value string) {
	s.t.Helper()
	for i := range 2 {
		live, err := s.FindVersions([]byte("key"))
		if requireNoError(s.t, err); len(live) == 0 || live[0].Deleted {
			s.t.Fatalf("the key has the versions %+v, expected a value", live)
		}
		content, err := s.ReadContent([]byte("key"), live[0])
		if requireNoError(s.t, errors.Join(err, s.flushToIndex())); i > 0 && value != string(content.Value) {
			s.t.Fatalf("the value is %q after a checkpoint, expected %q", content.Value, value)
		}
		value = string(content.Value)
	}
	s.requireVerified()
	return value
}

func openStoreWithKey(t *testing.T) (*testStore, *Write) {
	s, write := openTestStore(t, makeTestOptions(vfs.NewMem(), 1000)), makePut("key", "first")
	write.Author, write.Now = "tablet", time.UnixMilli(1000)
	requireNoError(t, s.Write(&Write{Author: "founder", Now: time.UnixMilli(1)}, write))
	return s, write
}

// A clone has overwritten the key under a counted dot, and the fleet has since purged a later tombstone of another key.
func TestCarrierBelowAPurgeReplacesALiveVersion(t *testing.T) {
	s, write := openStoreWithKey(t)
	requireNoError(t, s.Write(&Write{Author: "relay", Now: time.UnixMilli(3000), Operations: []Operation{{Key: []byte("other"), Deleted: true}}}))
	operations, _, err := s.FindPurges(nil, s.View().End)
	requireNoError(t, err)
	requireNoError(t, s.Write(&Write{Author: "relay", Now: time.UnixMilli(4000), Operations: operations, PurgeSigner: purgeprooftest.Signer{IsRelay: true}}))
	requireNoError(t, s.CollectMarkers(Prefix{End: s.View().End, Heads: s.View().Heads}))

	second, third := block.Version{Time: 2000}, block.Version{Time: 2001}
	s.deliverAboveHeads(2,
		makeTestCarrier(second, write.Dot, block.Operation{Value: []byte("second"), Supersedes: []block.Version{write.Version}}),
		makeTestCarrier(third, write.Dot, block.Operation{Value: []byte("third"), Supersedes: []block.Version{second}}))
	if value := s.readWinner(); value != "third" {
		t.Errorf("the value is %q, expected that of the last carrier", value)
	}
}

// At block.MaxTime a successor need not be greater, so a carrier and another block could supersede each other.
func TestCarrierSupersedesNoVersionAtTheMaximumTime(t *testing.T) {
	superseded := []block.Version{{Time: 1}, {Time: block.MaxTime}}
	carrier := makeTestCarrier(block.Version{Time: block.MaxTime, HashPrefix: 1}, block.Dot{}, block.Operation{Supersedes: superseded})
	if carrier.Dot = (block.Dot{Writer: 1, Sequence: 1}); carrier.Validate() == nil {
		t.Errorf("a carrier that supersedes %v is valid, expected an error", superseded)
	}
	repeated := carrier.MakeCarrier(nil)
	if repeated.Dot = carrier.Dot; repeated.Validate() != nil || len(repeated.Operations[0].Supersedes) != 1 {
		t.Errorf("MakeCarrier supersedes %v, expected a valid block that supersedes %v", repeated.Operations[0].Supersedes, superseded[0])
	}
}

// Feeds and reverts skip a carrier of a live version, and no digest covers values.
func TestCarrierChangesNoContentOfALiveVersion(t *testing.T) {
	for _, forged := range []block.Operation{{Value: []byte("forged")}, {Deleted: true}} {
		s, write := openStoreWithKey(t)
		s.deliverAboveHeads(1, makeTestCarrier(write.Version, write.Dot, forged))
		if value := s.readWinner(); value != "first" {
			t.Errorf("the value is %q, expected that of the original", value)
		}
	}
}

// The original is live until a digest scan finds its name, and one run of the value copier has its removal and its value.
func TestVersionThatMergesAfterItsNameStaysReadable(t *testing.T) {
	h := newHistory(t)
	original := h.add(t, block.Block{Time: 10, Author: []byte("other"), Operations: []block.Operation{{Key: []byte("key"), Value: []byte("first")}}}, h.blocks[0].hash)
	s := openTestStore(t, makeTestOptions(vfs.NewMem(), 1000))
	s.deliver(h.blocks[:1], 1)
	superseded := []block.Version{original.GetVersion(0, &original.hash)}
	s.deliverAboveHeads(1, makeTestCarrier(block.Version{Time: 20}, block.Dot{}, block.Operation{Value: []byte("second"), Supersedes: superseded}))
	requireNoError(t, s.Checkpoint())
	s.deliver(h.blocks[1:], 1)
	requireNoError(t, errors.Join(s.Sync(), s.flushToIndex()))
	s.pruneAll()
	s.reopen()
	live, err := s.FindVersions([]byte("key"))
	for requireNoError(t, err); len(live) > 0; live = live[1:] {
		_, err := s.ReadContent([]byte("key"), live[0])
		requireNoError(t, err)
	}
}
