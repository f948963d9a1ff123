package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store/layerset"
	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/store/state"
	"github.com/norvane/dagkv/internal/valuemodel"
)

// pruneLog removes all of the log, also unreplicated writes, and with it the value cache.
func (f *layerFixture) pruneLog() {
	f.t.Helper()
	requireNoError(f.t, f.Checkpoint())
	if f.View().End > f.View().GetPrunedEnd() {
		f.pruneAll()
	}
}

// layerModel is a store under random maintenance. Its scan must show the state of the step that has opened it.
type layerModel struct {
	*layerFixture
	random       *rand.Rand
	scanner      *Scanner
	scannedState modelState
	// collection advances by single steps, with anything between them.
	collection *state.Collection
}

func (m *layerModel) finishScan() {
	if m.scanner != nil {
		scanned := make(modelState)
		scanKeys(m.t, m.scanner, scanned, 100)
		requireEqualStates(m.t, scanned, m.scannedState)
		requireNoError(m.t, m.scanner.Close())
	}
	m.scanner = nil
}

// runRandomStep does something that may happen during an installation.
func (m *layerModel) runRandomStep() {
	var err error
	switch m.random.IntN(11) {
	case 0, 1:
		if m.end > 0 {
			m.writeLocally(fmt.Sprintf("order/%02d", m.random.IntN(20)), fmt.Sprint(m.random.Uint32()))
		}
	case 2:
		err = m.Checkpoint()
	case 3:
		err = m.state.CopyValues()
	case 4:
		m.pruneLog()
	case 5:
		if err = m.collect(m.random.IntN(4) == 0); errors.Is(err, state.ErrInstalling) {
			err = nil
		}
	case 6:
		m.finishScan()
	case 7:
		if m.scanner == nil {
			m.scanner, err = m.NewScanner(nil, nil)
			m.scannedState = m.history.mergeBlocks(m.merged)
		}
	default:
		if m.collection == nil {
			m.collection = m.newCollection(m.random.IntN(2) == 0)
		}
		var more bool
		if more, err = m.stepCollection(m.collection); errors.Is(err, state.ErrInstalling) {
			err = nil
		} else if !more {
			m.collection = nil
		}
	}
	requireNoError(m.t, err)
}

// Each step is followed by a comparison with the merge of the blocks.
func TestLayerModel(t *testing.T) {
	const blockCount = 300
	runSeeds(t, 60, func(t *testing.T, random *rand.Rand) {
		f := &layerModel{layerFixture: newLayerFixture(t, vfs.NewMem(), generateEdits(t, random, blockCount)), random: random}
		drawEnd := func(start int) int { return min(blockCount, start+1+random.IntN(1+random.IntN(20))) }
		for f.end < blockCount {
			switch ends := []int{drawEnd(f.end)}; random.IntN(8) {
			case 0, 1, 2:
				f.receiveBlocks(ends[0])
			case 3:
				f.finishScan()
				f.reopen()
				f.collection = nil
			case 4:
				installation := f.prepareSnapshot(f.history, makeSet(f.history.blocks[:ends[0]]))
				f.runRandomStep()
				f.commitLayers(installation, ends[0])
			default:
				for range random.IntN(1 + random.IntN(12)) {
					ends = slices.Compact(append(ends, drawEnd(ends[len(ends)-1])))
				}
				snapshot := f.downloadLayers(ends...)
				for i := range snapshot.Layers {
					snapshot.Layers[i].Content = arrivingContent{snapshot.Layers[i].Content, make(map[[2]int64]bool)}
				}
				installation, err := f.prepareLayers(snapshot)
				requireNoError(t, err)
				for range random.IntN(4) {
					f.runRandomStep()
				}
				f.commitLayers(installation, ends[len(ends)-1])
			}
			for range random.IntN(3) {
				f.runRandomStep()
			}
			f.requireMergedState()
		}
		f.finishScan()
		f.requireVerified()

		f.pruneLog()
		requireNoError(t, f.collect(true))
		f.requireMergedState()
		versionCount := 0
		for _, versions := range f.history.mergeBlocks(f.merged) {
			versionCount += len(versions)
		}
		if adopted, valueCount := f.listAdoptedFiles(), f.countIndexedValues(); len(adopted) > 0 || valueCount != versionCount {
			t.Fatalf("the store has the files %v and %d values, expected no file and %d values", adopted, valueCount, versionCount)
		}
	})
}

// newEditFixture returns a store with 100 blocks, whose values are not copied yet.
func newEditFixture(t testing.TB, fileSystem vfs.FS) *layerFixture {
	f := newLayerFixture(t, fileSystem, generateEdits(t, rand.New(rand.NewPCG(1, 2)), 300))
	f.receiveBlocks(100)
	return f
}

func (f *layerFixture) countEditsOfStoredBases() (count int) {
	for key := range f.history.mergeBlocks(f.merged) {
		live, err := f.FindVersions([]byte(key))
		requireNoError(f.t, err)
		for _, entry := range live {
			if _, hasBase := entry.Reference.GetBase(); hasBase {
				count++
			}
		}
	}
	return count
}

func TestInstallationOfLayersWritesNoValue(t *testing.T) {
	t.Parallel()
	f := newEditFixture(t, vfs.NewMem())
	f.installLayers(130, 150)
	if valueCount, editCount := f.countIndexedValues(), f.countEditsOfStoredBases(); valueCount > 0 || editCount == 0 {
		t.Errorf("the index has %d values, and %d edits have their base in the log, expected 0 and some", valueCount, editCount)
	}
	f.requireMergedState()

	var versions []KeyVersion
	for key, live := range f.history.mergeBlocks(f.merged) {
		if !live[0].deleted {
			versions = append(versions, KeyVersion{Key: []byte(key), Version: live[0].version})
		}
	}
	slices.SortFunc(versions, KeyVersion.Compare)
	contents, visitedCount := f.history.listContents(versions), 0
	slices.SortFunc(contents, func(a, b VersionContent) int { return a.Compare(b.KeyVersion) })
	f.VisitValues(versions, func(index int, value []byte) bool {
		if visitedCount++; !bytes.Equal(value, contents[index].Value) {
			t.Errorf("VisitValues gave %q for key %q, expected %q", value, versions[index].Key, contents[index].Value)
		}
		return true
	})
	if visitedCount != len(versions) {
		t.Errorf("VisitValues gave %d values, expected %d", visitedCount, len(versions))
	}
}

func TestCommitNeedsTheValuesWhoseBasesAreMissing(t *testing.T) {
	t.Parallel()
	f := newEditFixture(t, vfs.NewMem())
	for key := range f.history.mergeBlocks(f.merged) {
		f.writeLocally(key, "local")
	}
	installation, err := f.StartInstallation(f.downloadLayers(150))
	requireNoError(t, err)
	if isDone, err := installation.MergeLayers(1000); !isDone || len(installation.ListMissingValues()) == 0 {
		t.Fatalf("MergeLayers = %t, %v without a missing value, expected true and some", isDone, err)
	}
	if _, err := installation.Commit(); !errors.Is(err, ErrMissingContent) {
		t.Fatalf("Commit = %v, expected ErrMissingContent", err)
	}
	f.requireMergedState()
	f.installLayers(150)
	f.requireMergedState()
}

func TestLayersAreLimitedAndDroppedWhenDead(t *testing.T) {
	t.Parallel()
	f := newEditFixture(t, vfs.NewMem())
	for f.end < 260 {
		f.installLayers(f.end + 2)
	}
	before := f.listAdoptedFiles()
	if files, _ := f.layers.ListFiles(); !layerset.ExceedsLimits(files) {
		t.Fatalf("%d files do not exceed the limit", len(files))
	}
	pin, err := f.NewPin()
	requireNoError(t, err)
	pinnedState := f.history.mergeBlocks(f.merged)
	f.freeDeadBytes(time.Hour)
	if files, _ := f.layers.ListFiles(); layerset.ExceedsLimits(files) || len(files) == 0 {
		t.Fatalf("%d files remain, expected a few", len(files))
	}
	f.requireMergedState()

	for key := range pinnedState {
		f.writeLocally(key, "local")
	}
	f.freeDeadBytes(maxCollectionInterval)
	for _, name := range before {
		if _, err := f.options.FS.Stat(f.options.FS.PathJoin(f.GetLayerDirectory(), name)); err == nil || f.HoldsLayerFile(name) {
			t.Errorf("the dead layer %s remains", name)
		}
	}
	scanner, err := pin.NewScanner(nil)
	requireNoError(t, err)
	scanned := make(modelState)
	scanKeys(t, scanner, scanned, 100)
	requireEqualStates(t, scanned, pinnedState)
	requireNoError(t, errors.Join(scanner.Close(), pin.Close()))
}

func TestErasureRemovesLayersAndBases(t *testing.T) {
	t.Parallel()
	f := newEditFixture(t, vfs.NewMem())
	requireNoError(t, f.flushToIndex())
	f.installLayers(150, 200)
	f.eraseLog()
	versionCount := 0
	for _, versions := range f.history.mergeBlocks(f.merged) {
		versionCount += len(versions)
	}
	names, err := layout.Directory{FS: f.options.FS, Path: f.GetLayerDirectory()}.List()
	if requireNoError(t, err); len(names) > 0 || f.countIndexedValues() != versionCount {
		t.Errorf("the store has the files %v and %d values, expected no file and %d values", names, f.countIndexedValues(), versionCount)
	}
	f.requireMergedState()
}

// lowDisk reports availableBytes of free space.
type lowDisk struct {
	vfs.FS
	availableBytes uint64
}

func (d *lowDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.availableBytes, TotalBytes: 1 << 30}, nil
}

func TestErasureOfLayersWaitsForSpace(t *testing.T) {
	t.Parallel()
	disk := &lowDisk{vfs.NewMem(), 1 << 30}
	f := newLayerFixture(t, disk, generateEdits(t, rand.New(rand.NewPCG(1, 2)), 200))
	f.installLayers(200)
	disk.availableBytes = uint64(f.GetSpace().ReserveBytes*3/4 + 100)
	var err error
	for progress, more := new(Erasure), true; more && err == nil; {
		more, err = f.Erase(t.Context(), progress)
	}
	if !errors.Is(err, ErrDiskFull) || f.countIndexedValues() > 0 {
		t.Fatalf("Erase = %v after moving %d values, expected ErrDiskFull and none", err, f.countIndexedValues())
	}
	disk.availableBytes = 1 << 30
	if f.eraseLog(); len(f.listAdoptedFiles()) > 0 {
		t.Errorf("the layers %v remain", f.listAdoptedFiles())
	}
	f.requireMergedState()
}

func trainTestModel(h *history) *valuemodel.Model {
	return valuemodel.Train(func(yield func(valuemodel.Sample) bool) {
		for key, live := range h.mergeBlocks(makeSet(h.blocks)) {
			if !yield(valuemodel.Sample{Context: valuemodel.Context{Key: []byte(key)}, Value: []byte(live[0].value)}) {
				return
			}
		}
	}, 1_000_000)
}

func TestBackupHasLayersAndModels(t *testing.T) {
	t.Parallel()
	f := newEditFixture(t, vfs.NewMem())
	f.model = trainTestModel(f.history)
	f.installLayers(150, 200)
	requireNoError(t, f.CheckFiles(t.Context()))
	backup, err := f.StartBackup()
	requireNoError(t, err)
	requireNoError(t, f.collect(true))
	var archive bytes.Buffer
	disk := vfs.NewMem()
	requireNoError(t, errors.Join(backup.WriteArchive(&archive), backup.Close(), Restore(disk, "/data", &archive)))
	f.testStore = openTestStore(t, makeTestOptions(disk, 400))
	if f.requireMergedState(); len(f.listAdoptedFiles()) != 2 {
		t.Errorf("the restored store has the layers %v, expected 2", f.listAdoptedFiles())
	}
	f.requireVerified()
}

func TestRetiredStoreCarriesTheValuesOfItsLayers(t *testing.T) {
	t.Parallel()
	for _, areBasesCopied := range []bool{false, true} {
		f := newEditFixture(t, vfs.NewMem())
		f.model = trainTestModel(f.history)
		f.installLayers(150, 200)
		if areBasesCopied {
			f.pruneLog()
		}
		f.close()
		for _, path := range []string{catalogPath, catalogPath + ".copy"} {
			flipByte(t, f.options.FS, path, 20)
		}
		f.open()
		f.deliver(f.history.blocks[:1], 1)
		f.carry()
		f.requireMergedState()
		requireNoError(t, f.AcknowledgeRebuild())
		f.retired.ReleaseConfirmed()
		if _, err := f.options.FS.Stat("/data/layers"); !f.RetryErasure() || err == nil {
			t.Error("the layers of the retired store remain")
		}
	}
}

func TestDamagedLayerIsRepairedWithoutARebuild(t *testing.T) {
	t.Parallel()
	const path = "/data/layers/100-200"
	for name, damage := range map[string]func(*layerFixture){
		"header":    func(f *layerFixture) { flipByte(f.t, f.options.FS, path, 20) },
		"last page": func(f *layerFixture) { flipByte(f.t, f.options.FS, path, -10) },
		"missing":   func(f *layerFixture) { requireNoError(f.t, f.options.FS.Remove(path)) },
	} {
		for _, finder := range []string{"read", "scrub", "verify"} {
			t.Run(name+", "+finder, func(t *testing.T) {
				t.Parallel()
				f := newEditFixture(t, vfs.NewMem())
				f.installLayers(200, 210)
				f.close()
				damage(f)
				f.open()
				switch finder {
				case "read":
					f.requireRightOrDamagedValues()
				case "scrub":
					for range 100 {
						f.now = f.now.Add(time.Second)
						requireNoError(t, f.Scrub(f.now))
					}
				default:
					if result, err := f.Verify(t.Context()); err != nil || result.ProblemCount == 0 || !errors.Is(f.CheckFiles(t.Context()), ErrDamaged) {
						t.Fatalf("Verify = %+v, %v, expected damage from it and from CheckFiles", result, err)
					}
				}
				// Without a repair the file stays.
				for range 3 {
					f.freeDeadBytes(time.Minute)
				}
				if !f.HoldsLayerFile("100-200") || len(f.ListDamagedValues()) == 0 {
					t.Fatalf("the store has the layers %v and lists no damaged value", f.listAdoptedFiles())
				}
				requireNoError(t, f.RepairValues(f.history.listContents(f.ListDamagedValues())))
				f.requireMergedState()
				f.freeDeadBytes(time.Minute)
				if f.HoldsLayerFile("100-200") || f.HasDamagedIndex() || f.IsRebuilt() {
					t.Errorf("the store has the layers %v, or a damaged index, expected neither the damaged layer nor a rebuild", f.listAdoptedFiles())
				}
				f.reopen()
				f.requireMergedState()
				f.requireVerified()
			})
		}
	}
}

// requireRightOrDamagedValues requires that at least one read fails.
func (f *layerFixture) requireRightOrDamagedValues() {
	damagedCount := 0
	for key, expected := range f.history.mergeBlocks(f.merged) {
		live, err := f.FindVersions([]byte(key))
		requireNoError(f.t, err)
		for i, entry := range live {
			content, err := f.ReadContent([]byte(key), entry)
			if errors.Is(err, ErrDamaged) && !errors.Is(err, ErrPruned) {
				damagedCount++
			} else if err != nil || string(content.Value) != expected[i].value {
				f.t.Fatalf("ReadContent(%q) = %q, %v, expected %q or ErrDamaged", key, content.Value, err, expected[i].value)
			}
		}
	}
	if damagedCount == 0 {
		f.t.Fatal("no read has failed, expected ErrDamaged")
	}
}

// The disk loses power before each write of an installation and a collection, or fails that write.
func TestFaultsDuringInstallationAndCollection(t *testing.T) {
	t.Parallel()
	const shardCount = 8
	for shard := range shardCount {
		t.Run(fmt.Sprint("shard=", shard), func(t *testing.T) {
			t.Parallel()
			runLayerFaults(t, shard, shardCount)
		})
	}
}

func runLayerFaults(t *testing.T, firstFault, faultStride int) {
	origin := vfs.NewCrashableMem()
	f := newLayerFixture(t, origin, generateEdits(t, rand.New(rand.NewPCG(3, 4)), 100))
	f.receiveBlocks(40)
	f.model = trainTestModel(f.history)
	f.installLayers(60)
	f.writeLocally("order/00", "local")
	snapshot, before, after := f.downloadLayers(80, 100), f.history.mergeBlocks(f.merged), f.history.mergeBlocks(makeSet(f.history.blocks))
	f.close()
	install := func(f *layerFixture) error {
		installation, err := f.prepareLayers(snapshot)
		if err == nil {
			_, err = installation.Commit()
		}
		return err
	}
	for faultIndex, hasFault := firstFault, true; hasFault; faultIndex += faultStride {
		memory := origin.CrashClone(vfs.CrashCloneCfg{})
		disk := newSwitchedDisk(memory)
		faulty := newLayerFixture(t, disk, f.history)
		listImages := injectFault(disk, memory, faultIndex)
		err := install(faulty)
		isDurable := err == nil && len(listImages()) == 0
		if err == nil {
			_ = faulty.collect(true) // The state is checked below.
		}
		disk.intercept.Store(nil)
		hasFault = len(listImages()) > 0
		restarts := []*layerFixture{faulty}
		for _, image := range append(listImages(), memory.CrashClone(vfs.CrashCloneCfg{})) {
			restarts = append(restarts, newLayerFixture(t, image, f.history))
		}
		requireNoError(t, faulty.index.Sync())
		for _, restarted := range restarts {
			if restarted.View().BlockCount < 100 {
				if restarted.requireState(before); isDurable {
					t.Fatalf("fault %d has undone the installation", faultIndex)
				}
				requireNoError(t, install(restarted))
			}
			restarted.requireState(after)
			restarted.pruneLog()
			requireNoError(t, restarted.collect(true))
			restarted.requireState(after)
			if names, err := restarted.options.FS.List(restarted.GetLayerDirectory()); len(names) > 0 || err != nil {
				t.Fatalf("fault %d has left the files %v (%v), expected none", faultIndex, names, err)
			}
			restarted.close()
		}
	}
}

// injectFault fails write number faultIndex of disk. The result returns memory as a power loss before that write would leave it, with and without its unsynced data.
func injectFault(disk *switchedDisk, memory *vfs.MemFS, faultIndex int) (listImages func() []vfs.FS) {
	var mutex sync.Mutex
	var images []vfs.FS
	disk.intercept.Store(new(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if operation.Kind.ReadOrWrite() == errorfs.OpIsRead {
			return nil
		}
		if faultIndex--; faultIndex != -1 {
			return nil
		}
		images = []vfs.FS{memory.CrashClone(vfs.CrashCloneCfg{}), memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})}
		return syscall.ENOSPC
	}))
	return func() []vfs.FS {
		mutex.Lock()
		defer mutex.Unlock()
		return slices.Clone(images)
	}
}

func TestRestartAfterAnInstallationKeepsValuesDelayed(t *testing.T) {
	t.Parallel()
	options := makeTestOptions(vfs.NewMem(), 400)
	options.ValueRunBytes = 64 << 10
	f := newLayerFixture(t, vfs.NewMem(), generateEdits(t, rand.New(rand.NewPCG(1, 2)), 300))
	f.testStore = openTestStore(t, options)
	f.receiveBlocks(1)
	requireNoError(t, f.flushToIndex())
	for i := range 10 {
		f.writeLocally(fmt.Sprint("local/", i), "value")
	}
	f.installLayers(300)
	if f.reopen(); f.isValueCopyDue() || f.state.GetCopiedEnd() > 1 {
		t.Errorf("the copy is due or has reached position %d, expected neither", f.state.GetCopiedEnd())
	}
}

// Readers and a writer run beside installations, prunes and collections.
func TestConcurrentReadsOfLayers(t *testing.T) {
	t.Parallel()
	const blockCount = 140
	h := generateEdits(t, rand.New(rand.NewPCG(5, 6)), blockCount)
	values := make(map[block.Version]map[string]string)
	for _, b := range h.blocks {
		for i, operation := range b.Operations {
			if version := b.GetVersion(i, &b.hash); values[version] == nil {
				values[version] = map[string]string{string(operation.Key): string(operation.Value)}
			} else {
				values[version][string(operation.Key)] = string(operation.Value)
			}
		}
	}
	f := newLayerFixture(t, vfs.NewMem(), h)
	f.options.Manual = false
	f.reopen()
	f.receiveBlocks(40)
	checkContent := func(key []byte, entry Entry, content Content, err error) error {
		if expected, found := values[entry.Version][string(key)]; err == nil && found && string(content.Value) != expected {
			return fmt.Errorf("key %q has the value %q, expected %q", key, content.Value, expected)
		}
		return err
	}
	scan := func() error {
		scanner, err := f.NewScanner(nil, nil)
		if err != nil {
			return err
		}
		key, live, err := scanner.Next()
		for ; key != nil && err == nil; key, live, err = scanner.Next() {
			content, readError := scanner.ReadContent(live[0])
			if err = checkContent(key, live[0], content, readError); err != nil {
				break
			}
		}
		return errors.Join(err, scanner.Close())
	}
	read := func() error {
		key := fmt.Appendf(nil, "order/%02d", rand.IntN(60))
		f.LockPositions()
		defer f.UnlockPositions()
		live, err := f.FindVersions(key)
		if len(live) == 0 {
			return err
		}
		content, err := f.ReadContent(key, live[0])
		if latest, _ := f.FindVersions(key); errors.Is(err, ErrPruned) && !slices.Contains(latest, live[0]) {
			return nil // The version has been superseded since.
		}
		return checkContent(key, live[0], content, err)
	}
	write := func() error {
		return errors.Join(f.Write(makePut(fmt.Sprintf("order/%02d", rand.IntN(5)), "local")), f.Sync())
	}
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	for _, operation := range []func() error{scan, scan, read, write} {
		group.Go(func() {
			for ; ctx.Err() == nil; sleep(ctx, time.Millisecond) {
				if err := operation(); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	for round := 0; f.end < blockCount; round++ {
		f.installLayers(f.end+5, f.end+10)
		if round%3 == 0 {
			f.pruneLog()
		}
		requireNoError(t, f.collect(round%4 == 3))
		f.receiveBlocks(f.end + 10)
	}
	if _, damaged := f.layers.ListFiles(); len(damaged) > 0 {
		t.Errorf("the files %v count as damaged, expected none", damaged)
	}
}
