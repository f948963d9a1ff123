package snapshot

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/names"
	"github.com/norvane/dagkv/internal/store"
)

// putCollidingShortName gives r a short name of "key" that matches version.
func (r *replica) putCollidingShortName(version block.Version, endTime uint64) {
	r.t.Helper()
	group := names.Group{EndTime: endTime, Shorts: []names.Short{names.Make(version).Shorten()}}
	requireNoError(r.t, r.PutNames([]store.KeyNames{{Key: []byte("key"), NameSet: store.NameSet{Groups: []names.Group{group}}}}))
}

func (r *replica) findVersions(key string) []store.Entry {
	r.t.Helper()
	live, err := r.FindVersions([]byte(key))
	requireNoError(r.t, err)
	return live
}

// openConflictOfAClone returns a replica with both branches of a fork, which conflict in "key", and one with only the branch of the winner.
func openConflictOfAClone(t *testing.T) (both, long *replica, conflict block.Version) {
	t.Helper()
	long = openFounder(t, "long")
	both = long.clone("both")
	both.writeBlock(forkedWriter, 1, 2, "key", "conflict")
	conflict = both.findVersions("key")[0].Version
	long.writeBlock(forkedWriter, 1, 3, "key", "overwritten")
	long.writeBlock(forkedWriter, 2, 4, "key", "winner")
	both.pull(long)
	return both, long, conflict
}

func TestVerificationRestoresAConflictThatAShortNameMatches(t *testing.T) {
	t.Parallel()
	relay, long, conflict := openConflictOfAClone(t)
	tablet := long.copyPruned("tablet")
	tablet.putCollidingShortName(conflict, 4)
	tablet.verifyState(relay)
	requireEqualLines(t, tablet.name, tablet.listVersions(), relay.listVersions())
}

// The relay has the version that the short name belongs to, so the snapshot tells it nothing about the conflict.
func TestShortNameOfAPeerRemovesNoConflictBesideASharedVersion(t *testing.T) {
	t.Parallel()
	relay, long, conflict := openConflictOfAClone(t)
	tablet := long.copyPruned("tablet")
	tablet.putCollidingShortName(conflict, 4)
	if relay.verifyState(tablet); !relay.hasValue("conflict") {
		t.Errorf("the relay has the versions %q, expected the conflict among them", relay.listVersions())
	}
}

// The holder lacks the winner, so the short name removes the conflict. The full name would then remove it from the relay too.
func TestShortNameDoesNotBecomeAFullName(t *testing.T) {
	t.Parallel()
	relay, long, conflict := openConflictOfAClone(t)
	holder, sender := openReplica(t, "holder", vfs.NewMem()), long.copyPruned("sender")
	holder.pullRange(relay, store.Range{End: 2})
	sender.putCollidingShortName(conflict, 4)
	if holder.mergeState(sender, true); holder.hasValue("conflict") {
		t.Fatal("the holder has the conflict, expected that the short name removes it")
	}
	relay.verifyState(holder)
	if holder.verifyState(relay); !relay.hasValue("conflict") || !holder.hasValue("conflict") {
		t.Errorf("the relay has the versions %q and the holder %q, expected the conflict on both", relay.listVersions(), holder.listVersions())
	}
}

// openFalseConflict returns two replicas with equal heads, of which there are headCount. Only holder shows a superseded version.
// The peer has its name, and does not count its dot, since a count of the other branch has covered its descendant.
func openFalseConflict(t *testing.T, headCount int) (holder, peer *replica) {
	t.Helper()
	holder = openFounder(t, "holder")
	peer = holder.clone("peer")
	holder.writeBlock(otherWriter, 1, 2, "key", "superseded")
	superseded := holder.findVersions("key")[0].Version
	holder.writeBlock(forkedWriter, 1, 3, "branch", "short")
	peer.writeBlock(forkedWriter, 1, 4, "key", "first")
	peer.writeBlock(forkedWriter, 2, 5, "key", "winner")
	holder.pull(peer)
	peer.pruneBelow(peer.View().End)
	requireNoError(t, peer.PutNames([]store.KeyNames{{Key: []byte("key"), NameSet: store.NameSet{Names: []store.Name{store.MakeName(superseded)}}}}))
	end := holder.View().End
	holder.writeBlock(3*forkedWriter, 1, 6, "join", "join")
	holder.addConcurrentBlocks(rand.New(rand.NewPCG(1, 0)), headCount, func(index int) block.Operation { return block.Operation{Key: fmt.Append(nil, index)} })
	peer.pullRange(holder, store.Range{First: end, End: holder.View().End})
	return holder, peer
}

// With more heads than a base can name, the version seemed to be one that the peer would yet receive.
func TestVerificationTakesNoKeyForAheadOfAPeerWithEveryHead(t *testing.T) {
	t.Parallel()
	holder, peer := openFalseConflict(t, maxBaseHeads+1)
	if holder.verifyState(peer); holder.hasValue("superseded") {
		t.Errorf("the key has the versions %v, expected only the winner", holder.findVersions("key"))
	}
}

// The hole has no version of the key, so a watch that passes it would report nothing.
func TestStateMergeThatOnlyRemovesAConflictIsACorrection(t *testing.T) {
	t.Parallel()
	holder, peer := openFalseConflict(t, 1)
	peer.writeBlock(4*forkedWriter, 1, 7, "key", "latest")
	holder.pullRange(peer, store.Range{First: peer.View().End - 1, End: peer.View().End})
	peer.writeBlock(4*forkedWriter, 2, 8, "other", "other")
	peer.pruneBelow(peer.View().End)
	holder.pruneBelow(holder.View().End)
	d := holder.startDownload()
	d.progress.IsUnproven = true
	c := peer.openSender().connect(d)
	requireNoError(t, c.run())
	if holder.install(d); holder.hasValue("superseded") || !holder.hasValue("other") || holder.View().CorrectionCount != 1 {
		t.Errorf("CorrectionCount = %d with the versions %q, expected 1 and no conflict", holder.View().CorrectionCount, holder.listVersions())
	}
}

// The holder has pruned a conflict of a clone, which the relay has never had. The relay counts its dot, and sends a floor above it.
func TestFloorOfASenderWithAllHistoryRemovesNoConflict(t *testing.T) {
	t.Parallel()
	for _, isExclusive := range []bool{false, true} {
		relay := openFounder(t, "relay")
		relay.writeBlock(forkedWriter, 1, 1, "common", "superseded")
		holder := relay.clone("holder")
		holder.writeBlock(forkedWriter, 2, 2, "key", "conflict")
		holder.pruneBelow(holder.View().End)
		for sequence := uint64(2); sequence <= 4*names.KeptCount; sequence++ {
			relay.writeBlock(forkedWriter, sequence, 10+sequence, []string{"key", "common"}[sequence%2], "later")
		}
		if holder.mergeState(relay, isExclusive); !holder.hasValue("conflict") || holder.hasValue("superseded") {
			t.Errorf("the versions are %q, expected the conflict and no superseded one", holder.listVersions())
		}
	}
}

func TestInstallationRecordsItsRequiredVerification(t *testing.T) {
	t.Parallel()
	sender := openFounder(t, "sender")
	receiver := openReplica(t, "receiver", vfs.NewCrashableMem())
	receiver.pull(sender)
	sender.writeBlock(otherWriter, 1, 1, "key", "value")
	receiver.mergeState(sender, true)
	restarted := openReplica(t, "restarted", receiver.fs.CrashClone(vfs.CrashCloneCfg{}))
	if record, err := restarted.ReadVerificationRecord(); !restarted.hasValue("value") || !record.IsRequired || err != nil {
		t.Errorf("after a power loss the record is %+v, %v with the versions %q, expected a requirement", record, err, restarted.listVersions())
	}
}
