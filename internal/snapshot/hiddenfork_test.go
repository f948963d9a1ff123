package snapshot

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
)

const forkedWriter, otherWriter block.Writer = 1 << 40, 2 << 40

// writeBlock merges a block of writer that links all heads, and supersedes the live versions of key.
func (r *replica) writeBlock(writer block.Writer, sequence, timeMillis uint64, key, value string) {
	r.t.Helper()
	live, err := r.FindVersions([]byte(key))
	requireNoError(r.t, err)
	operation := block.Operation{Key: []byte(key), Value: []byte(value)}
	for _, entry := range slices.Backward(live) {
		operation.Supersedes = append(operation.Supersedes, entry.Version)
	}
	r.mergeOperation(block.Dot{Writer: writer, Sequence: sequence}, timeMillis, operation)
}

// mergeOperation merges a block with dot above the heads.
func (r *replica) mergeOperation(dot block.Dot, timeMillis uint64, operation block.Operation) {
	r.t.Helper()
	r.mergeBlock(block.Block{Dot: dot, Time: timeMillis, Author: []byte("writer"), Operations: []block.Operation{operation}})
}

func (r *replica) mergeBlock(content block.Block) {
	r.t.Helper()
	parents := store.ListLinks(r.View().Heads)
	hash, err := new(block.Encoder).HashWithParents(&content, parents)
	requireNoError(r.t, err)
	var builder pack.Builder
	builder.Add(hash, parents, &content)
	built, err := builder.Build()
	requireNoError(r.t, err)
	_, err = r.Ingest(built, nil, time.Time{})
	requireNoError(r.t, errors.Join(err, r.Sync()))
}

func (r *replica) hasValue(value string) bool {
	return slices.ContainsFunc(r.listVersions(), func(line string) bool { return strings.HasSuffix(line, " "+value) })
}

// copyPruned returns a new replica that has merged and pruned the log of r.
func (r *replica) copyPruned(name string) *replica {
	pruned := openReplica(r.t, name, vfs.NewMem())
	pruned.pull(r)
	pruned.pruneBelow(pruned.View().End)
	return pruned
}

// openBranches returns two replicas that store one branch of forkedWriter each. Only the shorter branch descends from
// the second block of otherWriter, which writes the value "ancestor". The longer one has a later version of that key.
func openBranches(t *testing.T) (short, long *replica) {
	t.Helper()
	short, long = openFounder(t, "short"), openReplica(t, "long", vfs.NewMem())
	short.writeBlock(otherWriter, 1, 1, "common", "common")
	long.pull(short)
	short.writeBlock(otherWriter, 2, 2, "key", "ancestor")
	short.writeBlock(forkedWriter, 1, 3, "branch", "short")
	const overwrittenCount, longCount = 4, 7
	for sequence := uint64(1); sequence <= longCount; sequence++ {
		long.writeBlock(forkedWriter, sequence, 10+sequence, "key", "long")
	}
	// The longer branch has a later version of each key that the shorter one has written last.
	for index := range uint64(overwrittenCount) {
		short.writeBlock(forkedWriter, 2+index, 4, fmt.Sprint("sample/", index), "earlier")
		long.writeBlock(forkedWriter, longCount+1+index, 20, fmt.Sprint("sample/", index), "later")
	}
	return short, long
}

// The sender claims the base by the count of the other branch, and its inflated block count confirms that.
func TestContextEntryOverridesTheBase(t *testing.T) {
	t.Parallel()
	short, long := openBranches(t)
	tablet := short.copyPruned("tablet")
	c := long.copyPruned("sender").openSender().connect(tablet.startDownload())
	c.inflateBlockCount(1)
	requireNoError(t, c.run())
	if tablet.install(c.download); !tablet.hasValue("ancestor") || !tablet.hasValue("long") {
		t.Errorf("the versions are %q, expected both concurrent ones of the key", tablet.listVersions())
	}
}

// The first merge drops the head of the shorter branch, and the next prune forgets that head.
func TestMergeKeepsTheVersionsOfABranchThatThePeerLacks(t *testing.T) {
	t.Parallel()
	short, long := openBranches(t)
	tablet := short.copyPruned("tablet")
	tablet.mergeState(long.copyPruned("sender"), true)
	tablet.pruneBelow(tablet.View().End)
	if tablet.verifyState(long); !tablet.hasValue("ancestor") || !tablet.hasValue("short") {
		t.Fatalf("the versions are %q, expected those of both branches", tablet.listVersions())
	}
	long.pull(short)
	requireEqualLines(t, tablet.name, tablet.listVersions(), long.listVersions())
}

// A repair installs a version, its block merges afterwards, and a write supersedes it before the next checkpoint.
func TestBlockOfAnInstalledVersionLeavesNoStaleEntry(t *testing.T) {
	t.Parallel()
	long := openFounder(t, "long")
	short := long.clone("short")
	short.writeBlock(forkedWriter, 1, 1, "key", "short")
	long.writeBlock(forkedWriter, 1, 2, "other", "long")
	long.writeBlock(forkedWriter, 2, 3, "other", "long")
	peer := short.copyPruned("peer")
	peer.mergeState(long, true)
	if long.verifyState(peer); !long.hasValue("short") {
		t.Fatalf("the versions are %q, expected that of the short branch", long.listVersions())
	}
	long.pull(short)
	long.writeBlock(otherWriter, 1, 4, "key", "later")
	if long.pruneBelow(long.View().End); long.hasValue("short") {
		t.Errorf("the versions are %q, expected only the later one of the key", long.listVersions())
	}
}

// A readiness target with such a head would otherwise be awaited for ever.
func TestHoleMayHideAClonedBlock(t *testing.T) {
	t.Parallel()
	sender := openFounder(t, "sender")
	receiver := sender.clone("receiver")
	receiver.writeBlock(forkedWriter, 1, 1, "stored", "stored")
	sender.writeBlock(forkedWriter, 1, 2, "cloned", "cloned")
	cloned := sender.View().Heads[0].Ref()
	if receiver.MayHideClonedBlock(cloned) {
		t.Error("MayHideClonedBlock holds without a hole")
	}
	sender.writeBlock(otherWriter, 1, 3, "later", "later")
	receiver.mergeState(sender, true)
	if isMerged, err := receiver.IsMerged(cloned); err != nil || !isMerged && !receiver.MayHideClonedBlock(cloned) {
		t.Errorf("after the state merge, neither IsMerged nor MayHideClonedBlock holds; the error is %v", err)
	}
}
