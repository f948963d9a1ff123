package control

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/fileutil"
)

const testSpareBytes = 6000

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openRecord(t *testing.T, fileSystem vfs.FS) *File {
	t.Helper()
	file, err := Open(fileSystem, "/data/control", "record", testSpareBytes)
	requireNoError(t, err)
	return file
}

func requireContent(t *testing.T, file *File, expected ...[]byte) {
	t.Helper()
	if file.IsLost() || !slices.ContainsFunc(expected, func(content []byte) bool { return bytes.Equal(content, file.Get()) }) {
		t.Fatalf("the record has %d bytes, %.8q, and IsLost is %t; expected one of %.8q", len(file.Get()), file.Get(), file.IsLost(), expected)
	}
}

// damageCopies flips a bit in each of the four copies whose bit is set in mask.
func damageCopies(t *testing.T, fileSystem vfs.FS, mask, offset int) {
	t.Helper()
	for index, path := range ListPaths(fileSystem, "/data/control", "record") {
		data, err := fileutil.ReadFile(fileSystem, path)
		requireNoError(t, err)
		for slot := range copiesPerReplica {
			data[slot*len(data)/copiesPerReplica+offset] ^= byte(mask >> (index*copiesPerReplica + slot) & 1)
		}
		requireNoError(t, fileutil.WriteFile(fileSystem, path, data))
	}
}

func TestAnyOneCopyRestoresTheOthers(t *testing.T) {
	content := []byte("content")
	for offset := range headerBytes + len(content) {
		fileSystem := vfs.NewMem()
		requireNoError(t, openRecord(t, fileSystem).Save(content))
		for mask := range 15 {
			damageCopies(t, fileSystem, mask, offset)
			requireContent(t, openRecord(t, fileSystem), content)
		}
	}
}

func TestRemovedOrTruncatedFileIsRestored(t *testing.T) {
	fileSystem, content := vfs.NewMem(), []byte("content")
	file := openRecord(t, fileSystem)
	for _, path := range ListPaths(fileSystem, "/data/control", "record") {
		requireNoError(t, fileSystem.Remove(path))
		requireNoError(t, file.Save(content))
	}
	for _, size := range []int{0, 10, 100, 2 * fileutil.PageBytes} {
		for _, path := range ListPaths(fileSystem, "/data/control", "record") {
			data, err := fileutil.ReadFile(fileSystem, path)
			requireNoError(t, err)
			requireNoError(t, fileutil.WriteFile(fileSystem, path, data[:size]))
			requireContent(t, openRecord(t, fileSystem), content)
		}
	}
	damageCopies(t, fileSystem, 0b0111, 0)
	requireContent(t, openRecord(t, fileSystem), content)
}

func TestLossOfEveryCopyIsReportedUntilASave(t *testing.T) {
	fileSystem := vfs.NewMem()
	requireContent(t, openRecord(t, fileSystem), nil)
	damageCopies(t, fileSystem, 0b1111, 0)
	for range 2 {
		if !openRecord(t, fileSystem).IsLost() {
			t.Fatal("IsLost is false without a valid copy")
		}
	}
	requireNoError(t, openRecord(t, fileSystem).Save([]byte("new")))
	requireContent(t, openRecord(t, fileSystem), []byte("new"))
}

func TestReadErrors(t *testing.T) {
	memory, content := vfs.NewMem(), []byte("content")
	requireNoError(t, openRecord(t, memory).Save(content))
	failReads := func(suffix string, err error) vfs.FS {
		return errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, suffix) {
				return err
			}
			return nil
		}))
	}
	if !openRecord(t, failReads("", syscall.EIO)).IsLost() {
		t.Fatal("IsLost is false although every copy has a bad sector")
	}
	for _, suffix := range []string{".0", ".1"} {
		requireContent(t, openRecord(t, failReads(suffix, syscall.EIO)), content)
		if _, err := Open(failReads(suffix, fileutil.ErrReadOutage), "/data/control", "record", 0); !errors.Is(err, fileutil.ErrReadOutage) {
			t.Fatalf("Open returned %v during a read outage", err)
		}
	}
}

func TestSpareRoomServesAFullDisk(t *testing.T) {
	isFull := false
	fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isFull && op.Kind == errorfs.OpFileWrite {
			return syscall.ENOSPC
		}
		return nil
	}))
	for size := 0; size < 5*testSpareBytes; size += 1700 {
		isFull = false
		requireNoError(t, openRecord(t, fileSystem).Save(make([]byte, size)))
		isFull = true
		grown := bytes.Repeat([]byte{1}, size+testSpareBytes)
		requireNoError(t, openRecord(t, fileSystem).Save(grown))
		if err := openRecord(t, fileSystem).Save(make([]byte, 20*testSpareBytes)); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("a save beyond the spare room returned %v", err)
		}
		requireContent(t, openRecord(t, fileSystem), grown)
	}
}

// Writes fail at random, also in the repairs of Open, and the power fails before each operation.
func TestPowerLossAndWriteErrorsKeepASavedContent(t *testing.T) {
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, memory := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem()
			allowed := [][]byte{nil}
			var crashImage *vfs.MemFS
			injector := errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind.ReadOrWrite() == errorfs.OpIsRead {
					return nil
				}
				config := vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(3) * 50, RNG: random}
				requireContent(t, openRecord(t, memory.CrashClone(config)), allowed...)
				crashImage = memory.CrashClone(config)
				if random.IntN(6) == 0 {
					return syscall.EIO
				}
				return nil
			})
			file := openRecord(t, errorfs.Wrap(memory, injector))
			for step := range 12 {
				previous := allowed[random.IntN(len(allowed))]
				content := slices.Concat(previous[:random.IntN(len(previous)+1)], bytes.Repeat([]byte{byte(step)}, 1+random.IntN(3*testSpareBytes)))
				allowed = append(allowed, content)
				err := file.Save(content)
				if random.IntN(3) == 0 {
					memory = crashImage
					file = openRecord(t, errorfs.Wrap(memory, injector))
				} else if err == nil {
					allowed = [][]byte{content}
				}
			}
		})
	}
}
