package snapshot

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

// makeFormat1Chain returns a genesis block and 9 descendants.
func makeFormat1Chain(t *testing.T) []*oracleBlock {
	o := oracle{t: t, byHash: make(map[block.Hash]*oracleBlock)}
	chain := []*oracleBlock{o.add(block.Block{Time: 1, Author: []byte("founder")}, nil)}
	for index := range 9 {
		write := &store.Write{Author: "writer", Now: time.UnixMilli(2), Operations: []store.Operation{{Key: fmt.Append(nil, index%3)}}}
		chain = append(chain, o.makeBlock(chain[index].history, block.Dot{}, write))
	}
	return chain
}

func (r *replica) ingestBlocks(t *testing.T, blocks []*oracleBlock) {
	t.Helper()
	_, err := r.Ingest(buildPack(t, blocks), nil, time.Time{})
	requireNoError(t, errors.Join(err, r.Sync()))
}

func (r *replica) requireExported(t *testing.T, expected []block.Hash) {
	t.Helper()
	var exported []block.Hash
	for cursor := uint64(0); ; {
		p, err := r.ReadStagedOrUnplaced(&cursor)
		if requireNoError(t, err); p == nil {
			break
		}
		exported = append(exported, p.Hashes()...)
	}
	if !slices.Equal(exported, expected) {
		t.Fatalf("the exported blocks are %v, expected %v", exported, expected)
	}
}

func TestStagedFormat1BlocksThatTheSenderCannotPlaceStayExportable(t *testing.T) {
	t.Parallel()
	chain := makeFormat1Chain(t)
	origin, source := openReplica(t, "origin", vfs.NewMem()), openReplica(t, "source", vfs.NewMem())
	origin.ingestBlocks(t, chain[:6])
	source.mergeState(origin, true) // This gives source a legacy horizon.

	disk := vfs.NewCrashableMem()
	receiver := openReplica(t, "receiver", disk)
	receiver.ingestBlocks(t, chain[2:4]) // The snapshot includes these, and source cannot tell.
	receiver.ingestBlocks(t, chain[8:])  // No other replica has these.
	receiver.mergeState(source, true)
	receiver.finishMaintenance()
	requireNoError(t, receiver.Sync())
	requireEqualLines(t, "receiver", receiver.describe(), source.describe())
	included, unique := buildPack(t, chain[2:4]).Hashes(), buildPack(t, chain[8:]).Hashes()
	receiver.requireExported(t, slices.Concat(included, unique))

	restarted := openReplica(t, "restarted", disk.CrashClone(vfs.CrashCloneCfg{}))
	requireNoError(t, restarted.Checkpoint())
	restarted.requireExported(t, slices.Concat(included, unique))
	if droppedCount, err := restarted.DropStaged(); droppedCount != 4 || err != nil {
		t.Fatalf("DropStaged = %d, %v, expected 4 blocks", droppedCount, err)
	}
	restarted.requireExported(t, nil)

	// A block that merges after all is no longer exported, and none merges twice.
	origin.ingestBlocks(t, chain[6:])
	receiver.ingestBlocks(t, chain[6:])
	receiver.finishMaintenance()
	requireEqualLines(t, "receiver", receiver.describe(), origin.describe())
	receiver.requireExported(t, included)
}

func TestSenderWithALegacyHorizonContainsItsGenesis(t *testing.T) {
	t.Parallel()
	chain := makeFormat1Chain(t)
	origin, source, receiver := openReplica(t, "origin", vfs.NewMem()), openReplica(t, "source", vfs.NewMem()), openReplica(t, "receiver", vfs.NewMem())
	origin.ingestBlocks(t, chain[:6])
	source.mergeState(origin, true)
	receiver.ingestBlocks(t, chain[:1])
	receiver.mergeState(source, true)
	requireEqualLines(t, "receiver", receiver.describe(), origin.describe())
}

func TestUnplacedFormat1BlocksMergeWhenTheirAncestorArrives(t *testing.T) {
	t.Parallel()
	for _, arrivesAsState := range []bool{false, true} {
		chain := makeFormat1Chain(t)
		origin, source := openReplica(t, "origin", vfs.NewMem()), openReplica(t, "source", vfs.NewMem())
		origin.ingestBlocks(t, chain[:6])
		source.mergeState(origin, true)
		disk := vfs.NewCrashableMem()
		receiver := openReplica(t, "receiver", disk)
		receiver.ingestBlocks(t, chain[2:4])
		receiver.ingestBlocks(t, chain[8:]) // No other replica has these.
		receiver.mergeState(source, true)
		receiver.finishMaintenance()
		undecided := buildPack(t, chain[2:4]).Hashes()
		if origin.ingestBlocks(t, chain[6:8]); arrivesAsState {
			receiver.mergeState(origin, true)
			undecided = nil // origin has confirmed that its state contains them.
		} else {
			receiver.ingestBlocks(t, chain[6:8])
		}
		origin.ingestBlocks(t, chain[8:])
		for _, r := range []*replica{openReplica(t, "restarted", disk.CrashClone(vfs.CrashCloneCfg{})), receiver} {
			r.finishMaintenance()
			requireEqualLines(t, fmt.Sprintf("%s with arrivesAsState = %t", r.name, arrivesAsState), r.describe(), origin.describe())
			r.requireExported(t, undecided)
		}
	}
}

// The inexact state may contain the staged block without a name. The exact one shows that it does not.
func TestUnplacedForkedBlockIsStagedAgainAfterAnAdoption(t *testing.T) {
	t.Parallel()
	author, exact := openFounder(t, "author"), openReplica(t, "exact", vfs.NewMem())
	author.writeBlock(forkedWriter, 1, 1, "first", "first")
	exact.pull(author)
	inexact, receiver := author.copyPruned("inexact"), openReplica(t, "receiver", vfs.NewMem())
	author.writeBlock(forkedWriter, 2, 2, "second", "second")
	author.writeBlock(forkedWriter, 3, 3, "third", "third")
	for _, r := range []*replica{exact, inexact, receiver} {
		requireNoError(t, errors.Join(r.MarkForks(store.Forks{{Writer: forkedWriter}}), r.Sync()))
	}
	receiver.pullRange(author, store.Range{First: 3, End: 4})
	receiver.mergeState(inexact, true)
	if receiver.finishMaintenance(); receiver.View().StagedCount != 0 {
		t.Fatalf("%d blocks are staged after the inexact state, expected 0", receiver.View().StagedCount)
	}
	receiver.mergeState(exact, true)
	if receiver.finishMaintenance(); receiver.View().StagedCount != 1 {
		t.Fatalf("%d blocks are staged after the exact state, expected 1", receiver.View().StagedCount)
	}
	receiver.pullRange(author, store.Range{First: 2, End: 3})
	receiver.finishMaintenance()
	requireEqualLines(t, receiver.name, receiver.listVersions(), author.listVersions())
	receiver.requireExported(t, nil)
}

func TestLaterSnapshotRemovesTheUnplacedBlocksThatItContains(t *testing.T) {
	t.Parallel()
	chain := makeFormat1Chain(t)
	origin, source, receiver := openReplica(t, "origin", vfs.NewMem()), openReplica(t, "source", vfs.NewMem()), openReplica(t, "receiver", vfs.NewMem())
	origin.ingestBlocks(t, chain[:6])
	source.mergeState(origin, true)
	receiver.ingestBlocks(t, chain[2:4])
	receiver.ingestBlocks(t, chain[8:]) // No other replica has these.
	receiver.mergeState(source, true)
	receiver.finishMaintenance()
	origin.ingestBlocks(t, chain[6:7])
	receiver.mergeState(origin, true)
	receiver.finishMaintenance()
	requireEqualLines(t, "receiver", receiver.describe(), origin.describe())
	receiver.requireExported(t, buildPack(t, chain[8:]).Hashes())
}

// Only chain[3] has a live version among the unplaced blocks. chain[2] is its parent in another pack, and the state lacks chain[8:].
func TestLiveVersionProvesThatUnplacedAncestorsAreMerged(t *testing.T) {
	t.Parallel()
	chain := makeFormat1Chain(t)
	origin, source, receiver := openReplica(t, "origin", vfs.NewMem()), openReplica(t, "source", vfs.NewMem()), openReplica(t, "receiver", vfs.NewMem())
	origin.ingestBlocks(t, chain[:6])
	source.mergeState(origin, true)
	for _, blocks := range [][]*oracleBlock{chain[2:3], chain[3:4], chain[8:]} {
		receiver.ingestBlocks(t, blocks)
	}
	receiver.mergeState(source, true)
	receiver.finishMaintenance()
	var proof store.MergeProof
	for more := true; more; {
		var err error
		more, err = receiver.ExtendMergeProof(&proof)
		requireNoError(t, err)
	}
	for index, expected := range map[int]bool{2: true, 3: true, 8: false, 9: false} {
		if isMerged := proof.ListMerged(buildPack(t, chain[index:index+1]))[0]; isMerged != expected {
			t.Errorf("isMerged = %t for block %d, expected %t", isMerged, index, expected)
		}
	}
}
