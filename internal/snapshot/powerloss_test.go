package snapshot

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/store"
)

// powerLossRecorder keeps the disk as a power loss before each write, sync, rename or removal would leave it.
type powerLossRecorder struct {
	fs *vfs.MemFS

	// mutex guards images, which is nil until recording starts. Pebble removes files in the background.
	mutex  sync.Mutex
	images []*vfs.MemFS
}

func (r *powerLossRecorder) intercept(operation errorfs.Op) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.images != nil && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
		// The second image has every unsynced change, so that a premature removal shows.
		r.images = append(r.images, r.fs.CrashClone(vfs.CrashCloneCfg{}),
			r.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))}))
	}
	return nil
}

// record returns the images during run. The last one is from after it.
func (r *powerLossRecorder) record(run func()) []*vfs.MemFS {
	r.mutex.Lock()
	r.images = []*vfs.MemFS{}
	r.mutex.Unlock()
	run()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	defer func() { r.images = nil }()
	return append(r.images, r.fs.CrashClone(vfs.CrashCloneCfg{}))
}

// openRecordedTablet returns a relay, and a tablet with the same history.
func openRecordedTablet(t *testing.T, random *rand.Rand, writeCount int) (relay, tablet *replica, recorder *powerLossRecorder) {
	t.Helper()
	recorder = &powerLossRecorder{fs: vfs.NewCrashableMem()}
	relay = openReplica(t, "relay", vfs.NewMem())
	tablet = openReplicaThrough(t, "tablet", recorder.fs, errorfs.Wrap(recorder.fs, errorfs.InjectorFunc(recorder.intercept)))
	requireNoError(t, relay.Write(&store.Write{Author: "relay"}))
	for range writeCount / 50 {
		relay.writeRandom(random, 100, 50)
		tablet.pull(relay)
		_, err := tablet.Maintain()
		requireNoError(t, err)
	}
	return relay, tablet, recorder
}

func requireState(t *testing.T, imageIndex int, actual *replica, expected []string) {
	t.Helper()
	requireEqualLines(t, fmt.Sprint("image ", imageIndex), actual.describe(), expected)
}

func TestPowerLossDuringInstall(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 0))
	relay, tablet, recorder := openRecordedTablet(t, random, 300)
	baseEnd := tablet.View().End
	relay.writeRandom(random, 100, 300)
	// The snapshot contains the first local writes, and not the others.
	tablet.writeRandom(random, 100, 10)
	relay.pull(tablet)
	tablet.writeRandom(random, 100, 10)
	sender := relay.openSender()
	pin := sender.pin
	relay.pull(tablet)
	before, after := tablet.describe(), relay.describe()
	// It also contains the first staged blocks. The others wait for the block at gap.
	gap := relay.View().End
	relay.writeRandom(random, 100, 21)
	tablet.pullRange(relay, store.Range{First: baseEnd + 200, End: pin.View.End})
	tablet.pullRange(relay, store.Range{First: gap + 1, End: relay.View().End})
	final := relay.describe()

	d := tablet.startDownload()
	requireNoError(t, errors.Join(sender.connect(d).run(), d.Save()))
	images := recorder.record(func() {
		_, err := d.Install(t.Context())
		requireNoError(t, err)
	})

	installedCount := 0
	for index, image := range images {
		restarted := openReplica(t, "tablet", image)
		if restarted.View().Horizon.End > 0 {
			installedCount++
		} else {
			if requireState(t, index, restarted, before); index == len(images)-1 {
				t.Fatal("the installation was lost after it had returned")
			}
			resumed, err := Resume(image, downloadDirectory, restarted.Store)
			requireNoError(t, err)
			c := sender.connect(resumed)
			c.remainingChunks = 0
			requireNoError(t, c.run())
			restarted.install(resumed)
		}
		restarted.finishMaintenance()
		requireState(t, index, restarted, after)
		// The local writes must still be readable for their upload.
		for position := baseEnd; position < baseEnd+20; position++ {
			_, err := restarted.ReadPack(position, store.DecodeValues)
			requireNoError(t, err)
		}
		if count := restarted.View().Replication.CountUnreplicated(); count != 20 {
			t.Fatalf("image %d: %d blocks are unreplicated, expected 20", index, count)
		}
		if view := restarted.View(); view.StagedCount != 20 || view.MissingCount != 1 {
			t.Fatalf("image %d: %d blocks are staged and %d missing, expected 20 and 1", index, view.StagedCount, view.MissingCount)
		}
		restarted.pullRange(relay, store.Range{First: gap, End: gap + 1})
		restarted.finishMaintenance()
		requireState(t, index, restarted, final)
	}
	if t.Logf("%d of %d images have the snapshot", installedCount, len(images)); installedCount == len(images) {
		t.Fatal("no image precedes the switch")
	}
}

func TestPowerLossDuringPrune(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(2, 0))
	relay, tablet, recorder := openRecordedTablet(t, random, 1000)
	horizon, err := tablet.ProposePrune(25 << 10)
	if requireNoError(t, err); horizon.End == 0 {
		t.Fatal("the log is within the budget")
	}
	filesBefore, err := tablet.fs.List("data/log")
	requireNoError(t, err)
	expected := tablet.describe()
	images := recorder.record(func() { tablet.prune(horizon) })
	relay.writeRandom(random, 100, 5)
	expectedLater := relay.describe()

	for index, image := range images {
		restarted := openReplica(t, "tablet", image)
		requireState(t, index, restarted, expected)
		end := restarted.View().Horizon.End
		if end != horizon.End && (end != 0 || index == len(images)-1) {
			t.Fatalf("image %d: the horizon ends at %d, expected %d", index, end, horizon.End)
		}
		for position := end; position < restarted.View().End; {
			retained, err := restarted.ReadPack(position, store.DecodeValues)
			requireNoError(t, err)
			position = retained.Range().End
		}
		restarted.prune(horizon)
		if files, err := image.List("data/log"); err != nil || slices.Contains(files, slices.Min(filesBefore)) {
			t.Fatalf("image %d: the log has the files %q and the error %v, expected the oldest to be removed", index, files, err)
		}
		for position := restarted.View().End; position < relay.View().End; position++ {
			later, err := relay.ReadPack(position, store.DecodeValues)
			requireNoError(t, err)
			_, err = restarted.Ingest(later.Pack, nil, time.Time{})
			requireNoError(t, errors.Join(err, restarted.Sync()))
		}
		requireState(t, index, restarted, expectedLater)
	}
	t.Logf("%d images", len(images))
}
