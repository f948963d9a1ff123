package syncer

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/backoff"
	"github.com/norvane/dagkv/internal/download"
	"github.com/norvane/dagkv/internal/wire"
)

// stateUploadFleet has a relay, and tablets that dial it again after each cut.
type stateUploadFleet struct {
	*testNetwork
	relay   *testNode
	uploads []*stateUpload
}

type stateUpload struct {
	tablet       *testNode
	bytesPerStep int
	uplink       *testEnd
	// closedBytes were sent on earlier connections.
	closedBytes int
}

func (u *stateUpload) countBytes() int { return u.closedBytes + u.uplink.sentBytes }

func newStateUploadFleet(t *testing.T) *stateUploadFleet {
	t.Helper()
	network := newTestNetwork(t)
	return &stateUploadFleet{testNetwork: network, relay: network.addNode("relay", true)}
}

// addPrunedTablet returns a tablet that has keyCount keys, of about 25 B each on the wire, only as state.
func (f *stateUploadFleet) addPrunedTablet(name string, keyCount int) *testNode {
	tablet := f.addNode(name, false)
	tablet.write(name, keyCount)
	tablet.pruneLog()
	return tablet
}

func (f *stateUploadFleet) startUpload(tablet *testNode, bytesPerStep int) *stateUpload {
	upload := &stateUpload{tablet: tablet, bytesPerStep: bytesPerStep}
	f.uploads = append(f.uploads, upload)
	f.dialRelay(upload)
	return upload
}

func (f *stateUploadFleet) dialRelay(upload *stateUpload) {
	upload.uplink = f.connect(f.relay, upload.tablet)
	upload.uplink.bytesPerStep, upload.uplink.reportsPartialFrames = upload.bytesPerStep, true
}

func (f *stateUploadFleet) runUploadsUntil(timeout time.Duration, description string, holds func() bool) {
	f.t.Helper()
	f.maintainUntil(timeout, description, func() bool {
		for _, upload := range f.uploads {
			if upload.uplink.isClosed && f.now.UnixMilli()%500 == 0 {
				upload.closedBytes += upload.uplink.sentBytes
				f.dialRelay(upload)
			}
		}
		return holds()
	})
}

func (f *stateUploadFleet) waitForKey(timeout time.Duration, key string) {
	f.t.Helper()
	f.runUploadsUntil(timeout, "the relay has "+key, func() bool { return f.relay.hasKey(key) })
}

func (f *stateUploadFleet) listDownloadDirectories() []string {
	names, err := f.relay.fs.List("transfers")
	requireNoError(f.t, err)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "snapshot") })
}

// Each large state takes about 500 kB and 50 s. Neither is sent twice, and the small ones wait for none of them.
func TestUnrelatedStatesShareTheDownload(t *testing.T) {
	t.Parallel()
	f := newStateUploadFleet(t)
	first := f.startUpload(f.addPrunedTablet("first", 20000), 100)
	f.runUploadsUntil(time.Minute, "a chunk arrives", func() bool { return f.relay.Status(0).SnapshotBytes > 300_000 })
	second := f.startUpload(f.addPrunedTablet("second", 20000), 100)
	f.runUploadsUntil(time.Minute, "the second download starts", func() bool { return second.countBytes() > 50_000 })
	for i := range 5 {
		f.startUpload(f.addPrunedTablet(fmt.Sprint("small-", i), 10), 0)
	}
	f.runUploadsUntil(backoff.ConvergenceTime/3, "the small states are installed", func() bool { return f.relay.Counters().SnapshotsInstalled == 5 })
	f.waitForKey(5*time.Minute, "first/19999")
	f.waitForKey(5*time.Minute, "second/19999")
	if limit := 700_000; first.countBytes() > limit || second.countBytes() > limit {
		t.Errorf("the tablets have sent %d and %d bytes, expected at most %d each", first.countBytes(), second.countBytes(), limit)
	}
	if names := f.listDownloadDirectories(); len(names) > 0 || !f.relay.hasKey("first/0") || !f.relay.hasKey("small-4/9") {
		t.Errorf("the relay lacks a key, or keeps the directories %q", names)
	}
}

func TestTabletWithTheSameStateGetsNoSlice(t *testing.T) {
	t.Parallel()
	f := newStateUploadFleet(t)
	first, second := f.addNode("first", false), f.addNode("second", false)
	first.write("depot", 20000)
	second.copyLog(first)
	second.write("later", 10)
	first.pruneLog()
	second.pruneLog()
	upload := f.startUpload(first, 100)
	f.runUploadsUntil(time.Minute, "a chunk arrives", func() bool { return hasChunks(f.relay.Status(0)) })
	f.startUpload(second, 100)
	f.runUploadsUntil(5*time.Minute, "the relay has the state", func() bool {
		if len(f.relay.snapshotFiles.suspended) > 0 {
			t.Fatalf("the download was suspended after %d bytes, expected one download", upload.countBytes())
		}
		return f.relay.hasKey("later/9")
	})
}

func TestRestartKeepsTheLargestSuspendedDownload(t *testing.T) {
	t.Parallel()
	f := newStateUploadFleet(t)
	f.startUpload(f.addPrunedTablet("first", 20000), 20)
	f.runUploadsUntil(time.Minute, "a chunk arrives", func() bool { return hasChunks(f.relay.Status(0)) })
	f.startUpload(f.addPrunedTablet("second", 20000), 200)
	f.runUploadsUntil(time.Minute, "the second download is the larger one", func() bool { return f.relay.Status(0).SnapshotBytes > 200_000 })
	f.relay.close()
	f.relay.open()
	if names, size := f.listDownloadDirectories(), f.relay.Status(0).SnapshotBytes; len(names) != 1 || size < 200_000 {
		t.Errorf("the relay has the directories %q and %d saved bytes, expected one with over 200000", names, size)
	}
}

func TestSuspendedDownloadIsDiscardedOnceItsGapsAreFilled(t *testing.T) {
	t.Parallel()
	f := newStateUploadFleet(t)
	holder, first := f.addNode("holder", false), f.addNode("first", false)
	holder.write("depot", 20000)
	first.copyLog(holder)
	first.pruneLog()
	f.startUpload(first, 20)
	f.runUploadsUntil(time.Minute, "a chunk arrives", func() bool { return hasChunks(f.relay.Status(0)) })
	f.startUpload(f.addPrunedTablet("small", 10), 0)
	f.waitForKey(time.Minute, "small/9")
	f.uploads = nil
	first.disconnect()
	f.relay.copyLog(holder)
	f.maintainUntil(time.Minute, "no download remains", func() bool { return len(f.listDownloadDirectories()) == 0 })
}

// The saved progress of the second download still has its first target when that is suspended, and its sender has a later one.
func TestSuspendedDownloadDoesNotResumeWithAnUnsavedTarget(t *testing.T) {
	t.Parallel()
	f := newStateUploadFleet(t)
	var isFailing atomic.Bool
	f.relay.close()
	f.relay.fs = errorfs.Wrap(f.relay.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && operation.Kind == errorfs.OpCreate && strings.HasPrefix(operation.Path, "transfers/snapshot-1/") {
			return syscall.EIO
		}
		return nil
	}))
	f.relay.open()
	files := &f.relay.snapshotFiles
	f.startUpload(f.addPrunedTablet("first", 20000), 100)
	f.runUploadsUntil(time.Minute, "a chunk arrives", func() bool { return hasChunks(f.relay.Status(0)) })
	second := f.startUpload(f.addPrunedTablet("second", 20000), 100)
	f.runUploadsUntil(time.Minute, "the second download has chunks", func() bool { return second.countBytes() > 70_000 })
	savedDigest := files.resume.Digest
	isFailing.Store(true)
	second.tablet.close()
	second.tablet.open()
	second.tablet.write("second/9", 10)
	f.runUploadsUntil(time.Minute, "the second download has another target", func() bool {
		return files.owner.name == "second" && files.resume.Digest != savedDigest
	})
	f.uploads = f.uploads[:1]
	second.tablet.disconnect()
	f.runUploadsUntil(time.Minute, "the first download resumes", func() bool { return files.owner.name == "first" })
	isFailing.Store(false)
	f.startUpload(second.tablet, 100)
	f.runUploadsUntil(5*time.Minute, "the second download resumes", func() bool { return files.owner.name == "second" })
	if files.resume.Digest == savedDigest {
		t.Error("the download has resumed with its saved target, expected the target of the sender's view")
	}
	f.waitForKey(5*time.Minute, "second/9/9")
	f.waitForKey(5*time.Minute, "first/19999")
}

// The relay cannot start a second download, so that fails until the first has ended. The state of the first takes about 100 s alone.
func TestFailingStateDoesNotStarveASuspendedDownload(t *testing.T) {
	t.Parallel()
	f := newStateUploadFleet(t)
	f.relay.close()
	f.relay.fs = errorfs.Wrap(f.relay.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpMkdirAll && operation.Path == "transfers/snapshot-1" {
			return syscall.EIO
		}
		return nil
	}))
	f.relay.open()
	f.startUpload(f.addPrunedTablet("first", 20000), 50)
	f.runUploadsUntil(time.Minute, "a chunk arrives", func() bool { return hasChunks(f.relay.Status(0)) })
	f.startUpload(f.addPrunedTablet("failing", 10), 0)
	f.runUploadsUntil(time.Minute, "the first download is suspended", func() bool { return len(f.relay.snapshotFiles.suspended) > 0 })
	f.waitForKey(2*backoff.ConvergenceTime, "first/19999")
	f.waitForKey(backoff.ConvergenceTime, "failing/9")
}

// measureWriteDelay returns the longest time that a write of another tablet takes to the relay, until holds is true.
func (f *stateUploadFleet) measureWriteDelay(holds func() bool) (maxDelay time.Duration) {
	f.t.Helper()
	writer := f.addNode("writer", false)
	f.connect(writer, f.relay)
	for i, deadline := 0, f.now.Add(2*time.Minute); !holds(); i++ {
		if f.now.After(deadline) {
			f.t.Fatal("the condition does not hold after 2 minutes")
		}
		writtenAt := f.now
		writer.write(fmt.Sprint("live-", i), 1)
		f.waitForKey(backoff.ConvergenceTime, fmt.Sprint("live-", i, "/0"))
		maxDelay = max(maxDelay, f.now.Sub(writtenAt))
		f.maintainFor(500 * time.Millisecond)
	}
	return maxDelay
}

func TestCarriedBlocksDoNotPauseTheFetchesOfARelay(t *testing.T) {
	t.Parallel()
	f := newStateUploadFleet(t)
	author, carrier := f.addPrunedTablet("author", 10), f.addNode("carrier", false)
	for range 500 {
		author.writeRandom(2, 1000)
	}
	link := f.connect(carrier, author)
	f.maintainUntil(time.Minute, "the carrier has the author's state and blocks", func() bool {
		return carrier.hasKey("random/1") && carrier.store.View().CountFilledBytes(0) > 500_000
	})
	link.close(nil)
	f.startUpload(carrier, 100)
	if delay := f.measureWriteDelay(func() bool { return f.relay.hasKey("random/1") }); delay > 4*time.Second {
		t.Errorf("a write has taken %v to the relay, expected at most 4s", delay)
	}
}

// The tablet's link delivers nothing from the start of the relay's pause, for 12 s.
func TestSilentSenderDoesNotPauseTheFetchesOfARelay(t *testing.T) {
	t.Parallel()
	f := newStateUploadFleet(t)
	upload := f.startUpload(f.addPrunedTablet("silent", 10), 0)
	var silentAt time.Time
	upload.uplink.holdsFrame = func(frame []byte) bool {
		if silentAt.IsZero() && frame[0] == wire.GetKind(&wire.SnapshotResumed{}) && f.relay.snapshotClient.GetStep() == download.StepOpening {
			silentAt = f.now
		}
		return !silentAt.IsZero() && f.now.Sub(silentAt) < 12*time.Second
	}
	if delay := f.measureWriteDelay(func() bool { return f.relay.hasKey("silent/9") }); delay > 4*time.Second || silentAt.IsZero() {
		t.Errorf("a write has taken %v to the relay after the silence at %v, expected at most 4s", delay, silentAt)
	}
}
