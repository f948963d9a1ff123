package store

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store/layout"
)

// faultyDisk fails the operations numbered first up to but excluding end.
type faultyDisk struct {
	memory     *vfs.MemFS
	first, end int64
	count      atomic.Int64
	// image is the disk after a power loss just before operation first.
	image atomic.Pointer[vfs.MemFS]
}

func (d *faultyDisk) wrap(includesReads bool) vfs.FS {
	return errorfs.Wrap(d.memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsRead && !includesReads {
			return nil
		}
		number := d.count.Add(1) - 1
		if number == d.first {
			d.image.Store(d.losePower())
		}
		if number >= d.first && number < d.end {
			return syscall.ENOSPC
		}
		return nil
	}))
}

func (d *faultyDisk) losePower() *vfs.MemFS { return d.memory.CrashClone(vfs.CrashCloneCfg{}) }

// runWorkload ignores errors, and returns the blocks that were acknowledged or visible:
// all of them, and those from before the first failed operation.
func runWorkload(t *testing.T, h *history, disk *faultyDisk, includesReads bool) (all, early blockSet) {
	all, early = make(blockSet), make(blockSet)
	options := makeTestOptions(disk.wrap(includesReads), 90)
	var s *Store
	for step, chunk := range slices.Collect(slices.Chunk(slices.Concat(h.blocks[:8], h.blocks[14:20], h.blocks[8:14], h.blocks[20:]), 2)) {
		if s != nil && step%6 == 5 {
			_, s = s.Close(), nil
		}
		if s == nil {
			if s, _ = Open(options); s == nil {
				continue
			}
		}
		if _, err := s.Ingest(buildPack(t, chunk), nil, testTime); err == nil && s.Sync() == nil {
			maps.Copy(all, makeSet(chunk))
		}
		if write := makePut("local", fmt.Sprint(step)); step%3 == 0 && s.Write(write) == nil {
			all[write.Hash] = true
		}
		_, _ = s.Maintain()
		for _, head := range s.View().Heads {
			all[head.Hash] = true
		}
		if !includesReads {
			if _, err := s.FindVersions([]byte("a")); err != nil {
				t.Fatalf("a read fails while only writes do: %v", err)
			}
		}
		if disk.count.Load() <= disk.first {
			early = maps.Clone(all)
		}
	}
	if s != nil {
		_ = s.Close()
	}
	return all, early
}

// requireRecovery checks that image has the acknowledged blocks, and can take the rest of the history.
func requireRecovery(t *testing.T, source *history, image vfs.FS, acknowledged blockSet) {
	t.Helper()
	s := openTestStore(t, makeTestOptions(image, 90))
	defer s.close()
	for hash := range acknowledged {
		if isStored, err := s.IsStored(block.Ref{ID: hash.ID()}); !isStored || s.isSalvaged() {
			t.Fatalf("acknowledged block %s: stored = %v, salvaged = %v, error = %v", hash, isStored, s.isSalvaged(), err)
		}
	}
	s.deliver(source.blocks, 50)
	s.settle()
	h := &history{blocks: slices.Clone(source.blocks), byHash: maps.Clone(source.byHash)}
	s.copyLog(h, 0)
	s.requireStored(h, makeSet(h.blocks))
	s.requireVerified()
}

func TestEveryOperationMayFailBeforePowerLoss(t *testing.T) {
	t.Parallel()
	h := generateHistory(t, rand.New(rand.NewPCG(1, 0)), 28)
	for _, mode := range []struct {
		failureCount  int64
		includesReads bool
	}{{1, true}, {12, false}, {1 << 30, false}} {
		t.Run(fmt.Sprintf("%+v", mode), func(t *testing.T) {
			t.Parallel()
			for first := int64(0); ; first++ {
				disk := &faultyDisk{memory: vfs.NewCrashableMem(), first: first, end: first + mode.failureCount}
				all, early := runWorkload(t, h, disk, mode.includesReads)
				if disk.image.Load() == nil {
					t.Logf("the workload has %d operations", first)
					return
				}
				requireRecovery(t, h, disk.losePower(), all)
				if mode.failureCount == 12 {
					requireRecovery(t, h, disk.image.Load(), early)
				}
			}
		})
	}
}

// switchedDisk runs intercept, if set, before each operation.
type switchedDisk struct {
	vfs.FS
	intercept atomic.Pointer[func(errorfs.Op) error]
}

func newSwitchedDisk(inner vfs.FS) *switchedDisk {
	d := &switchedDisk{}
	d.FS = errorfs.Wrap(inner, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if intercept := d.intercept.Load(); intercept != nil {
			return (*intercept)(operation)
		}
		return nil
	}))
	return d
}

func (d *switchedDisk) failIf(matches func(errorfs.Op) bool) {
	d.intercept.Store(new(func(operation errorfs.Op) error {
		if matches(operation) {
			return syscall.ENOSPC
		}
		return nil
	}))
}

func isSync(operation errorfs.Op) bool {
	return operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
}

func TestWriteIsInvisibleUntilItsFsync(t *testing.T) {
	t.Parallel()
	for _, syncError := range []error{nil, syscall.EIO} {
		disk, h := newSwitchedDisk(vfs.NewMem()), newHistory(t)
		s := openTestStore(t, makeTestOptions(disk, 1000))
		s.deliver(h.blocks, 1)
		requireNoError(t, s.Write(makePut("a", "old")))
		s.copyLog(h, 0)
		write := makePut("a", "new")
		checkView := sync.OnceValue(func() error {
			s.requireStored(h, makeSet(h.blocks))
			return syncError
		})
		wasChecked := false
		disk.intercept.Store(new(func(operation errorfs.Op) error {
			if !isSync(operation) {
				return nil
			}
			wasChecked = true
			return checkView()
		}))
		err := s.Write(write)
		if disk.intercept.Store(nil); !wasChecked || (syncError != nil) != errors.Is(err, ErrStorage) {
			t.Fatalf("Write = %v under the fsync error %v, fsync called = %v", err, syncError, wasChecked)
		}
		requireNoError(t, s.Write(makePut("b", "later")))
		s.reopen()
		if _, isMerged, _ := s.FindPosition(write.Hash.ID()); isMerged != (syncError == nil) {
			t.Fatalf("merged = %v after the fsync error %v", isMerged, syncError)
		}
	}
}

func TestFailingCatalogOnlyDelaysWrites(t *testing.T) {
	t.Parallel()
	memory, h := vfs.NewCrashableMem(), generateHistory(t, rand.New(rand.NewPCG(2, 0)), 200)
	disk := newSwitchedDisk(memory)
	options := makeTestOptions(disk, 60)
	options.Manual = false
	s := openTestStore(t, options)
	for end := 0; end < len(h.blocks); end += 40 {
		s.deliver(h.blocks[end:end+20], 2)
		disk.failIf(func(operation errorfs.Op) bool {
			return isSync(operation) && strings.Contains(operation.Path, "CATALOG")
		})
		_ = s.Checkpoint()
		if _, err := s.Ingest(buildPack(t, h.blocks[end+20:end+21]), nil, testTime); !errors.Is(err, ErrStorage) || s.WriteError() == nil {
			t.Fatalf("Ingest = %v while the catalog cannot be saved, expected ErrStorage", err)
		}
		s.requireStored(h, makeSet(h.blocks[:end+20]))
		requireRecovery(t, h, memory.CrashClone(vfs.CrashCloneCfg{}), makeSet(h.blocks[:end+20]))
		disk.intercept.Store(nil)
		s.deliver(h.blocks[end+20:end+40], 2)
		requireNoError(t, s.WriteError())
	}
}

// countingDisk counts the bytes read from files.
type countingDisk struct {
	vfs.FS
	readBytes *atomic.Int64
}

type countingFile struct {
	vfs.File
	readBytes *atomic.Int64
}

func (d countingDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name, options...)
	return countingFile{file, d.readBytes}, err
}

func (d countingDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(name, category, options...)
	return countingFile{file, d.readBytes}, err
}

func (f countingFile) Read(buffer []byte) (int, error) {
	size, err := f.File.Read(buffer)
	f.readBytes.Add(int64(size))
	return size, err
}

func (f countingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.readBytes.Add(int64(len(buffer)))
	return f.File.ReadAt(buffer, offset)
}

// generateChain returns blocks with distinct keys and values that do not compress.
func generateChain(t testing.TB, count, valueBytes int) *history {
	h, random := newHistory(t), rand.NewChaCha8([32]byte{})
	for i := 1; i < count; i++ {
		operation := block.Operation{Key: fmt.Appendf(nil, "key%07d", i), Value: make([]byte, valueBytes)}
		_, _ = random.Read(operation.Value)
		h.add(t, block.Block{Time: 2, Operations: []block.Operation{operation}}, h.blocks[i-1].hash)
	}
	return h
}

func TestStartReadsNoHistory(t *testing.T) {
	t.Parallel()
	const blockCount, valueBytes, memtableEntries = 40_000, 200, 1600
	h := generateChain(t, blockCount, valueBytes)
	for name, blocks := range map[string][]*testBlock{"merged": h.blocks, "staged": h.blocks[1:]} {
		disk := vfs.NewCrashableMem()
		openTestStore(t, makeTestOptions(disk, memtableEntries)).deliver(blocks, 200)
		counter := countingDisk{disk.CrashClone(vfs.CrashCloneCfg{}), new(atomic.Int64)}
		view := openTestStore(t, makeTestOptions(counter, memtableEntries)).View()
		// Two memtables of about 800 blocks are a twenty-fifth of the history.
		if size := counter.readBytes.Load(); view.End+view.StagedCount != uint64(len(blocks)) || size == 0 || size > blockCount*valueBytes/12 {
			t.Errorf("%s: Open read %d bytes and found %d blocks, of %d blocks of %d bytes", name, size, view.End+view.StagedCount, len(blocks), valueBytes)
		}
	}
}

func TestUnknownFormatIsRefused(t *testing.T) {
	t.Parallel()
	for text, expected := range map[string]string{"dagkv store 4\n": `"dagkv store 4"`, layout.RestoringFormat: "restore again"} {
		s := openTestStore(t, makeTestOptions(vfs.NewMem(), 100))
		s.deliver(newHistory(t).blocks, 1)
		s.close()
		requireNoError(t, fileutil.WriteFile(s.options.FS, "/data/FORMAT", []byte(text)))
		if _, err := Open(s.options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Fatalf("Open = %v, expected an error with %s", err, expected)
		}
		requireNoError(t, fileutil.WriteFile(s.options.FS, "/data/FORMAT", layout.MakeFormatText()))
		if s.open(); s.View().End != 1 {
			t.Fatal("the refused Open changed the store")
		}
	}
}

func TestDirectoryIsLockedUnderEverySpelling(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	openTestStore(t, Options{Directory: directory})
	link := filepath.Join(t.TempDir(), "link")
	if err := os.Symlink(directory, link); err != nil {
		t.Skipf("no symbolic links: %v", err)
	}
	if second, err := Open(Options{Directory: link}); err == nil {
		t.Fatalf("a second Open succeeded; Close = %v", second.Close())
	}
}
