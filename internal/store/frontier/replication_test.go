package frontier

import (
	"testing"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// A salvage merges one pack with an own block of format 1, whose confirmation is lost, and a confirmed block above it.
func TestSalvagedFormat1BlockBelowAConfirmedBlockCanBeConfirmed(t *testing.T) {
	var builder pack.Builder
	var links []block.Link
	for _, dot := range []block.Dot{{}, {Writer: 1 << 40, Sequence: 1}} {
		content := &block.Block{Dot: dot, Time: 1, Author: []byte("tablet"), Operations: []block.Operation{{Key: []byte("key")}}}
		hash, err := new(block.Encoder).HashWithParents(content, links)
		if err != nil {
			t.Fatal(err)
		}
		builder.Add(hash, links, content)
		links = []block.Link{{Hash: hash, Dot: dot}}
	}
	built, err := builder.Build()
	if err != nil {
		t.Fatal(err)
	}
	f := New()
	f.Replication.join(OutboxEntry{Last: links[0].Ref()}.Confirm(Confirmation{Count: 1}, true))
	f.Apply(&mergelog.Record{Merged: &mergelog.Pack{Pack: built}, Mutations: []mergelog.Mutation{MakeLocalMutation([]mergelog.Range{{End: 1}})}})
	if r := f.Replication; r.PeerEnd != 0 || r.CountUnreplicated() != 1 {
		t.Errorf("before the confirmation: %+v, expected a PeerEnd of 0 and 1 unreplicated block", r)
	}
	entry, _ := f.Replication.Outbox.Find(0)
	f.Replication.join(entry.Confirm(Confirmation{End: 1}, true))
	if r := f.Replication; r.PeerEnd != 2 || r.CountUnreplicated() != 0 {
		t.Errorf("after the confirmation: %+v, expected a PeerEnd of 2 and no unreplicated block", r)
	}
}

// A salvage merges one pack in which the block of a later, unconfirmed writer precedes the last one of an earlier, confirmed writer.
func TestSalvagedBlockBetweenConfirmedBlocksCanBeConfirmed(t *testing.T) {
	const earlierWriter, laterWriter = 1 << 40, 2 << 40
	var builder pack.Builder
	var links []block.Link
	for _, dot := range []block.Dot{{Writer: earlierWriter, Sequence: 1}, {Writer: laterWriter, Sequence: 1}, {Writer: earlierWriter, Sequence: 2}} {
		content, parents := &block.Block{Dot: dot, Time: 1, Author: []byte("tablet")}, links[:min(len(links), 1)]
		hash, err := new(block.Encoder).HashWithParents(content, parents)
		if err != nil {
			t.Fatal(err)
		}
		builder.Add(hash, parents, content)
		links = append(links, block.Link{Hash: hash, Dot: dot})
	}
	built, err := builder.Build()
	if err != nil {
		t.Fatal(err)
	}
	f := New()
	f.Replication.join(OutboxEntry{Last: links[2].Ref()}.Confirm(Confirmation{Count: 2}, true), OutboxEntry{Last: links[1].Ref()})
	f.Apply(&mergelog.Record{Merged: &mergelog.Pack{Pack: built}})
	if r := f.Replication; r.PeerEnd != 1 || r.CountUnreplicated() != 1 {
		t.Errorf("before the confirmation: %+v, expected a PeerEnd of 1 and 1 unreplicated block", r)
	}
	entry, _ := f.Replication.Outbox.Find(laterWriter)
	f.Replication.join(entry.Confirm(Confirmation{Count: 1, End: 2}, true))
	if r := f.Replication; r.PeerEnd != 3 || r.CountUnreplicated() != 0 {
		t.Errorf("after the confirmation: %+v, expected a PeerEnd of 3 and no unreplicated block", r)
	}
}

// A peer that sends blocks and confirms none, such as a relay with a full disk, puts one of its blocks between any two local writes.
func TestJoinedRangesCountOnlyLocalWrites(t *testing.T) {
	const writeCount, confirmedCount = maxUnreplicatedRanges + 100, 56
	var r Replication
	for index := range uint64(writeCount) {
		r.addOwn(block.Ref{Dot: block.Dot{Writer: 1 << 40, Sequence: index + 1}}, mergelog.Range{First: 2 * index, End: 2*index + 1})
	}
	if count := r.CountUnreplicated(); count != writeCount || r.PeerEnd != 0 {
		t.Errorf("%d unreplicated blocks and a PeerEnd of %d, expected %d and 0", count, r.PeerEnd, writeCount)
	}
	r.join(r.Outbox[0].Confirm(Confirmation{Count: confirmedCount, End: 2*confirmedCount - 1}, true))
	if count := r.CountUnreplicated(); count != writeCount-confirmedCount || !r.IsUnreplicated(2*confirmedCount) {
		t.Errorf("%d unreplicated blocks after %d confirmations, expected %d, from position %d on", count, confirmedCount, writeCount-confirmedCount, 2*confirmedCount)
	}
}
