package transfer

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// testServer is the server of a relay whose store starts with a genesis block.
type testServer struct {
	*Server
	t     *testing.T
	store *store.Store
}

func newTestServer(t *testing.T) *testServer {
	log, err := store.Open(store.Options{FS: vfs.NewMem(), Directory: "data", Manual: true})
	requireNoError(t, err)
	requireNoError(t, errors.Join(log.Write(&store.Write{Author: "founder", Now: time.UnixMilli(1)}), log.Sync()))
	s := &testServer{NewServer(Config{Store: log, IsRelay: true, FS: vfs.NewMem(), SegmentDirectory: "segments", Synchronous: true, Logger: slog.New(slog.DiscardHandler)}), t, log}
	t.Cleanup(func() {
		s.Close()
		requireNoError(t, log.Close())
	})
	return s
}

// writeSmallPacks commits count blocks one by one, as live traffic does.
func (s *testServer) writeSmallPacks(count int) {
	for i := range count {
		requireNoError(s.t, s.store.Write(&store.Write{Author: "writer", Now: time.UnixMilli(2), Operations: []store.Operation{{Key: fmt.Append(nil, i), Value: []byte("value")}}}))
	}
	requireNoError(s.t, s.store.Sync())
}

// ingestBlock commits a block of another writer.
func (s *testServer) ingestBlock(parents []block.Link, key string) block.Link {
	content := &block.Block{Time: 5, Dot: block.Dot{Writer: block.Writer(s.store.View().End), Sequence: 1}, Operations: []block.Operation{{Key: []byte(key), Value: []byte("value")}}}
	return s.ingestContent(parents, content)
}

func (s *testServer) ingestContent(parents []block.Link, content *block.Block) block.Link {
	hash, err := new(block.Encoder).HashWithParents(content, parents)
	requireNoError(s.t, err)
	var builder pack.Builder
	builder.Add(hash, parents, content)
	built, err := builder.Build()
	requireNoError(s.t, err)
	_, err = s.store.Ingest(built, nil, time.Time{})
	requireNoError(s.t, errors.Join(err, s.store.Sync()))
	return block.Link{Hash: hash, Dot: content.Dot}
}

func TestSharedPacksHoldExactlyThePendingPositions(t *testing.T) {
	relay := newTestServer(t)
	relay.writeSmallPacks(3 * backlogAlignment)
	for _, test := range []struct {
		name        string
		pending     []store.Range
		sizeLimit   int
		isFollowing bool
		// expectedEnd is 0 if no pack is shared.
		expectedEnd uint64
	}{
		{"unaligned start", []store.Range{{First: 10, End: 600}}, pack.TargetBytes, false, 256},
		{"aligned start", []store.Range{{First: 256, End: 600}}, pack.TargetBytes, false, 512},
		{"tail of a catch-up", []store.Range{{First: 512, End: 600}}, pack.TargetBytes, false, 0},
		{"tail of a push", []store.Range{{First: 512, End: 600}}, pack.TargetBytes, true, 600},
		{"hole", []store.Range{{First: 256, End: 300}, {First: 301, End: 600}}, pack.TargetBytes, true, 0},
		{"new connection", []store.Range{{First: 256, End: 600}}, FirstPackBytes, false, 0},
	} {
		t.Run(test.name, func(t *testing.T) {
			take := func() (*pack.Shared, []store.Range) {
				p := packer{server: relay.Server, pending: slices.Clone(test.pending)}
				return relay.takeSharedPack(&p, test.sizeLimit, test.isFollowing), p.pending
			}
			shared, pending := take()
			first := test.pending[0].First
			if expected := subtractRanges(test.pending, []store.Range{{End: test.expectedEnd}}); !slices.Equal(pending, expected) {
				t.Fatalf("pending is %v, expected %v", pending, expected)
			}
			if (shared == nil) != (test.expectedEnd == 0) {
				t.Fatalf("shared is %v, expected the positions up to %d", shared, test.expectedEnd)
			}
			for position := first; position < test.expectedEnd; position++ {
				expected, err := relay.store.ReadLink(position)
				if requireNoError(t, err); shared.Hashes()[position-first] != expected.Hash {
					t.Fatalf("the pack has another block at position %d", position)
				}
			}
			if again, _ := take(); again != shared {
				t.Error("a second peer got a pack of its own")
			}
		})
	}
}

func TestPackSizeLimitCoversOutsideParents(t *testing.T) {
	node := newTestServer(t)
	genesis := store.ListLinks(node.store.View().Heads)
	var siblings []block.Link
	for i := range 2000 {
		siblings = append(siblings, node.ingestBlock(genesis, fmt.Sprint(i)))
	}
	first := node.store.View().End
	for i := 0; i < len(siblings); i += 100 {
		node.ingestBlock(siblings[i:i+100], "child")
	}
	children := packer{server: node.Server, pending: []store.Range{{First: first, End: node.store.View().End}}}
	built, err := children.takePack(FirstPackBytes)
	requireNoError(t, err)
	if size := len(new(pack.StreamEncoder).AppendHeader(nil, built)) + len(built.Payload); size > 2*FirstPackBytes {
		t.Errorf("the pack takes %d bytes under a limit of %d", size, FirstPackBytes)
	}
}

func TestWithheldBlockLeavesOtherPacksShared(t *testing.T) {
	relay := newTestServer(t)
	relay.writeSmallPacks(20)
	before, after := store.Range{First: 1, End: 10}, store.Range{First: 10, End: 20}
	takeShared := func(positions store.Range) *pack.Shared {
		return relay.takeSharedPack(&packer{server: relay.Server, pending: []store.Range{positions}}, pack.TargetBytes, true)
	}
	if takeShared(before) == nil {
		t.Fatal("a push is not shared")
	}
	withheld, err := relay.store.ReadLink(5)
	requireNoError(t, err)
	relay.SetFaults([]block.Hash{withheld.Hash}, false)
	if first := takeShared(after); first == nil || takeShared(after) != first || takeShared(before) != nil {
		t.Error("expected the push without the withheld block to be shared, and the cached one with it not")
	}
}

func TestWithheldBlockIsCutOutOfItsStoredPack(t *testing.T) {
	relay := newTestServer(t)
	writes := make([]*store.Write, 9)
	for i := range writes {
		writes[i] = &store.Write{Author: "writer", Now: time.UnixMilli(2), Operations: []store.Operation{{Key: []byte{byte(i)}, Value: make([]byte, minStoredPackBytes/8)}}}
	}
	requireNoError(t, errors.Join(relay.store.Write(writes...), relay.store.Sync()))
	withheld, err := relay.store.ReadLink(5)
	requireNoError(t, err)
	relay.SetFaults([]block.Hash{withheld.Hash}, false)
	var sent []block.Hash
	p := packer{server: relay.Server, pending: []store.Range{{First: 1, End: 10}}}
	for len(p.pending) > 0 {
		built, err := p.takePack(pack.TargetBytes)
		if requireNoError(t, err); built != nil {
			sent = append(sent, built.Hashes()...)
		}
	}
	if len(sent) != 8 || slices.Contains(sent, withheld.Hash) || !slices.Equal(p.gaps, []block.Ref{withheld.Ref()}) {
		t.Errorf("%d blocks were sent and %d reported as gaps, expected 8 and only the withheld one", len(sent), len(p.gaps))
	}
}

func TestHungBulkStepFreesItsSlot(t *testing.T) {
	relay := newTestServer(t)
	relay.bulkSlots = make(chan struct{}, 1)
	hasRun := false
	relay.runInBulkSlot(nil, func() {
		for attempt := 0; attempt < 60 && !hasRun; attempt++ {
			relay.runInBulkSlot(nil, func() { hasRun = true })
		}
	})
	if !hasRun || len(relay.bulkSlots) != 0 {
		t.Errorf("hasRun is %t, and %d slots are still taken", hasRun, len(relay.bulkSlots))
	}
}

// A caller that never releases its slot stands for a snapshot's read that hangs.
func TestHungHoldersDoNotKeepTheBulkSlots(t *testing.T) {
	s := newTestServer(t)
	var releases []func()
	for range cap(s.bulkSlots) {
		releases = append(releases, s.AcquireBulkSlot())
	}
	for attempt := 0; !s.runInBulkSlot(nil, func() {}); attempt++ {
		if attempt == 20 {
			t.Fatalf("no bulk slot became free in %d attempts", attempt)
		}
	}
	for _, release := range releases {
		release()
	}
	if count := len(s.bulkSlots); count != 0 {
		t.Errorf("%d slots are taken after their release, expected 0", count)
	}
}

// The keys are short and the values absent, so nearly all bytes of these blocks are superseded versions.
func TestPackOfSeveralBlocksStaysWithinTheSizeLimit(t *testing.T) {
	relay := newTestServer(t)
	random := rand.New(rand.NewPCG(1, 2))
	parent, err := relay.store.ReadLink(0)
	requireNoError(t, err)
	for index := range uint64(40) {
		content := &block.Block{Time: 5, Dot: block.Dot{Writer: 7, Sequence: index + 1}}
		for key := range byte(20) {
			operation := block.Operation{Key: []byte{'a' + key}, Deleted: true}
			for range 12 {
				operation.Supersedes = append(operation.Supersedes, block.Version{Time: 3, HashPrefix: random.Uint64()})
			}
			slices.SortFunc(operation.Supersedes, block.Version.Compare)
			content.Operations = append(content.Operations, operation)
		}
		parent = relay.ingestContent([]block.Link{parent}, content)
	}
	p := packer{server: relay.Server, pending: []store.Range{{First: 1, End: relay.store.View().End}}}
	built, err := p.takePack(FirstPackBytes)
	if requireNoError(t, err); built.Len() < 2 || estimateWireBytes(built) > FirstPackBytes {
		t.Errorf("the pack has %d blocks in %d bytes, expected several in at most %d", built.Len(), estimateWireBytes(built), FirstPackBytes)
	}
}
