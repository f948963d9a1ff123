package snapshot

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/purgeproof/purgeprooftest"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/store/state"
)

// writeKeyRange puts the keys with the indexes below count, 1,000 in each block.
func (r *replica) writeKeyRange(count int) {
	for first := 0; first < count; first += 1000 {
		write := &store.Write{Author: r.name, Now: time.UnixMilli(1)}
		for index := first; index < min(count, first+1000); index++ {
			write.Operations = append(write.Operations, store.Operation{Key: fmt.Appendf(nil, "key/%08d", index), Value: []byte("value")})
		}
		requireNoError(r.t, r.Write(write))
		r.finishMaintenance()
	}
}

func TestVerificationListsOnlyTheRangesThatDiffer(t *testing.T) {
	t.Parallel()
	const rangeCount, differingCount = 500, 50
	relay := openFounder(t, "relay")
	relay.writeKeyRange(rangeCount * testRangeKeys)
	clone := relay.clone("clone")
	for sequence := uint64(1); sequence <= differingCount; sequence++ {
		clone.writeBlock(forkedWriter, sequence, 10, fmt.Sprintf("key/%08d", 10*testRangeKeys*(sequence-1)), "covered")
		relay.writeBlock(forkedWriter, sequence, 10+sequence, "other", "other")
	}
	relay.writeBlock(forkedWriter, differingCount+1, 99, "other", "other")
	tablet := relay.copyPruned("tablet")
	if result, size := tablet.verifyState(relay); result != (store.InstallResult{}) || size > 16*rangeCount {
		t.Fatalf("the verification of equal states gave %+v in %d bytes, expected no change and at most %d", result, size, 16*rangeCount)
	}

	relay.pull(clone)
	relay.writeBlock(otherWriter, 1, 100, "above", "above")
	tablet.pullRange(relay, store.Range{First: relay.View().End - 1, End: relay.View().End})
	d, err := StartVerification(tablet.fs, downloadDirectory, tablet.Store)
	requireNoError(t, err)
	c, requestCount, listedCount := relay.openSender().connect(d), 0, 0
	c.onMessage = func(int) error {
		requestCount++
		return nil
	}
	c.isExclusive, c.onChunk = true, func(chunk *Chunk) error {
		if len(chunk.Versions) > 0 && d.request.IsListing {
			listedCount += len(chunk.Versions)
		}
		return nil
	}
	if requireNoError(t, c.run()); !tablet.install(d).HasRepaired || requestCount > 20 || listedCount > (differingCount+1)*testRangeKeys {
		t.Errorf("the repair took %d requests and listed %d versions, expected at most 20 and %d", requestCount, listedCount, (differingCount+1)*testRangeKeys)
	}
	requireEqualLines(t, tablet.name, tablet.describe(), relay.describe())
}

// The receiver's version is older than every name that the sender keeps or sends.
func TestFloorRemovesAVersionWhoseNameIsForgotten(t *testing.T) {
	t.Parallel()
	relay := openFounder(t, "relay")
	relay.writeBlock(otherWriter, 1, 1, "key", "first")
	away, concurrent := relay.clone("away"), relay.clone("concurrent")
	concurrent.writeBlock(forkedWriter, 1, 2, "key", "concurrent")
	for sequence := uint64(2); sequence <= 3*state.KeptNameCount; sequence++ {
		relay.writeBlock(otherWriter, sequence, 10+sequence, "key", "later")
	}
	relay.pruneBelow(relay.View().End)
	relay.forgetSuperseded()
	live, err := away.FindVersions([]byte("key"))
	requireNoError(t, err)
	if isNamed, err := relay.IsSuperseded([]byte("key"), live[0].Version, block.Dot{}); isNamed || err != nil {
		t.Fatalf("IsSuperseded = %t, %v by the name alone, expected that the name is forgotten", isNamed, err)
	}

	// The floor passes through a replica that has only taken state, and decides in both directions.
	tablet := openReplica(t, "tablet", vfs.NewMem())
	tablet.mergeState(relay, true)
	away.writeBlock(3*forkedWriter, 1, 3, "other", "other")
	relay.mergeState(away, true)
	away.mergeState(tablet, true)
	concurrent.mergeState(tablet, true)
	if requireEqualLines(t, away.name, away.describe(), relay.describe()); away.hasValue("first") || !concurrent.hasValue("concurrent") {
		t.Errorf("the versions are %q and %q, expected no first one, and the concurrent one", away.listVersions(), concurrent.listVersions())
	}
}

// BenchmarkVerification measures 2 million keys: a first scan, one after 100 writes, and a verification of equal states.
func BenchmarkVerification(b *testing.B) {
	const keyCount = 2_000_000
	opened, err := store.Open(store.Options{Directory: b.TempDir(), Manual: true})
	requireNoError(b, err)
	b.Cleanup(func() { requireNoError(b, opened.Close()) })
	r := &replica{Store: opened, t: b, name: "relay", fs: vfs.NewMem()}
	requireNoError(b, r.Write(&store.Write{Author: r.name}))
	r.writeKeyRange(keyCount)
	requireNoError(b, r.Checkpoint())
	measure := func(unit string, run func()) {
		start := time.Now()
		run()
		b.ReportMetric(float64(time.Since(start).Milliseconds()), unit)
	}
	for b.Loop() {
		measure("ms/first-scan", func() { r.scanState() })
		for index := range uint64(100) {
			r.writeBlock(block.Writer(1+r.View().End)<<40, 1, 10+r.View().End, fmt.Sprintf("key/%08d", index*keyCount/100), "value")
		}
		measure("ms/next-scan", func() { r.scanState() })
		measure("ms/verification", func() {
			_, size := r.verifyState(r)
			b.ReportMetric(float64(size), "B/verification")
		})
	}
}

// The holder's count of a clone covers the delete and the purge, so its value returns. A scan must not undo that repair, or it would repeat.
func TestScanIgnoresTheNamesBelowAVoidMarker(t *testing.T) {
	t.Parallel()
	relay := openFounder(t, "relay")
	relay.writeKeys(purgeTestKeyCount, false, 100)
	holder, writer := relay.clone("holder"), relay.View().Heads[0].Dot.Writer
	for sequence := uint64(3); sequence <= 5; sequence++ {
		holder.writeBlock(writer, sequence, sequence, "other", "other")
	}
	relay.writeKeys(purgeTestKeyCount, true, 200)
	relay.purgeAll()
	prefix, err := relay.ReadPrefix(relay.View().End)
	requireNoError(t, errors.Join(err, relay.CollectMarkers(prefix)))
	relay.pull(holder)
	relay.verifyState(holder)
	before := relay.listVersions()
	relay.scanState()
	if requireEqualLines(t, relay.name, relay.listVersions(), before); !relay.hasValue("value of relay") {
		t.Errorf("the versions are %q, expected the holder's value", before)
	}
}

// A count of a clone covers the delete, so the tablet merges its purge above the value. The relay still has the value's name.
func TestVerificationRemovesAValueWhoseSkippedDeleteIsPurged(t *testing.T) {
	t.Parallel()
	relay := openFounder(t, "relay")
	relay.writeBlock(otherWriter, 1, 1, "order", "deleted")
	clone := relay.clone("clone")
	clone.writeBlock(forkedWriter, 1, 2, "other", "other")
	tablet := clone.copyPruned("tablet")
	live, err := relay.FindVersions([]byte("order"))
	requireNoError(t, err)
	relay.mergeOperation(block.Dot{Writer: forkedWriter, Sequence: 1}, 2, block.Operation{Key: []byte("order"), Deleted: true, Supersedes: []block.Version{live[0].Version}})
	relay.pull(clone)
	operations, _, err := relay.FindPurges(nil, relay.View().End)
	requireNoError(t, errors.Join(err, relay.Write(&store.Write{Author: relay.name, Operations: operations, PurgeSigner: purgeprooftest.Signer{IsRelay: true}})))

	tablet.pull(relay)
	if tablet.verifyState(relay); tablet.hasValue("deleted") {
		t.Errorf("the versions are %q, expected none of the purged key", tablet.listVersions())
	}
}
