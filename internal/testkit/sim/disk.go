package sim

import (
	"bytes"
	"errors"
	"hash/crc32"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/store/retirement"
)

const (
	dataDirectory     = "/data"
	transferDirectory = dataDirectory + "/transfers"
	cutDirectory      = dataDirectory + "/cuts"
	segmentDirectory  = dataDirectory + "/edits"
	sectorBytes       = 512
)

// findStoreDirectory returns the subdirectory name of the current store on disk.
func findStoreDirectory(disk vfs.FS, name string) string {
	return retirement.FindCurrentDirectory(layout.Directory{FS: disk, Path: dataDirectory}).Join(name)
}

// isInStoreDirectory reports whether path is in the subdirectory name of the current or of a retired store.
func isInStoreDirectory(path, name string) bool {
	path = strings.TrimPrefix(path, dataDirectory+"/")
	if strings.HasPrefix(path, layout.StoreDirectoryPrefix) {
		_, path, _ = strings.Cut(path, "/")
	}
	return strings.HasPrefix(path, name)
}

type crashKind uint8

const (
	crashKill crashKind = iota
	crashPowerLoss
)

func (k crashKind) String() string { return [...]string{"kill", "power loss"}[k] }

// diskFaults is the I/O error injector of one process. A crash takes an image
// of the disk; the process then finishes its call on the old disk, and its results are discarded.
type diskFaults struct {
	process *process
	// crashCountdown is the number of mutating operations until the crash, or 0.
	crashCountdown int
	crashKind      crashKind
	// crashTrigger, if set, delays the countdown until an operation on a path that contains it.
	crashTrigger             string
	logReadCount, errorCount int
	// isChecking suspends read errors while the model reads the links of new blocks.
	isChecking bool
	// isCompacting suspends all faults during compactDeepIndex.
	isCompacting bool
}

// interceptOperation ignores the reads and removals in the index, which Pebble also issues from its own goroutines.
func (d *diskFaults) interceptOperation(operation errorfs.Op) error {
	isRead := operation.Kind.ReadOrWrite() == errorfs.OpIsRead
	if isInStoreDirectory(operation.Path, layout.IndexDirectoryName) && (isRead || operation.Kind == errorfs.OpRemove) {
		return nil
	}
	p, n := d.process, d.process.node
	if p.replica != nil && !p.hasCrashed && p.replica.IsLocked() {
		n.world.failf("I14: %s uses the file %s under the replica's mutex", n.name, operation.Path)
	}
	isLog := isInStoreDirectory(operation.Path, layout.LogDirectoryName)
	switch {
	case p.hasCrashed, d.isCompacting:
		return nil
	case isRead:
		if isLog && operation.Kind == errorfs.OpFileReadAt {
			return d.interceptLogRead()
		}
		return nil
	case isLog:
		p.hasCommits = true
	}
	if strings.Contains(operation.Path, d.crashTrigger) {
		d.crashTrigger = ""
	}
	if d.crashCountdown > 0 && d.crashTrigger == "" {
		if d.crashCountdown--; d.crashCountdown == 0 {
			n.world.logf("%s: crash point at operation %d on %s", n.name, operation.Kind, operation.Path)
			if n.world.counts[countCrashAtOperation]++; p.replica == nil {
				n.world.counts[countCrashAtStart]++
			}
			p.crash(d.crashKind)
			return nil
		}
	}
	isFull := needsSpace(operation.Kind) && n.countFreeBytes() == 0
	if p.replica != nil && (isFull || n.diskErrorRate > 0 && n.world.drawBool(n.diskErrorRate)) {
		n.world.logf("%s: operation %d on %s fails", n.name, operation.Kind, operation.Path)
		d.errorCount++
		n.world.counts[countDiskError]++
		return syscall.ENOSPC
	}
	return nil
}

func (d *diskFaults) interceptLogRead() error {
	p, w := d.process, d.process.node.world
	if d.logReadCount++; p.node.readErrorRate == 0 || p.replica == nil || d.isChecking || !w.drawBool(p.node.readErrorRate) {
		return nil
	}
	d.errorCount++
	w.counts[countReadError]++
	return syscall.EIO
}

// listFileSizes returns the size of each file under name.
func listFileSizes(disk vfs.FS, name string) map[string]int64 {
	if info, err := disk.Stat(name); err == nil && !info.IsDir() {
		return map[string]int64{name: info.Size()}
	}
	sizes := make(map[string]int64)
	children, _ := disk.List(name) // An absent directory has no files.
	for _, child := range children {
		maps.Copy(sizes, listFileSizes(disk, path.Join(name, child)))
	}
	return sizes
}

// takeCrashImage returns the disk as a crash leaves it. After a kill the unsynced
// changes remain, still unsynced. After a power loss a random part of them is
// durable. That part is drawn here, since CrashClone draws in map order.
func takeCrashImage(disk *vfs.MemFS, kind crashKind, seed uint64) (*vfs.MemFS, error) {
	image := disk.CrashClone(vfs.CrashCloneCfg{})
	keepRate := 1.0
	if kind == crashPowerLoss {
		keepRate = []float64{0, 0, 0.5, 0.9}[seed%4]
	}
	if err := copyChanges(disk, image, "/", keepRate, seed); err != nil {
		return nil, err
	}
	if kind == crashPowerLoss {
		image = cloneDisk(image)
	}
	return image, nil
}

// cloneDisk returns a copy of disk in which everything is durable.
func cloneDisk(disk *vfs.MemFS) *vfs.MemFS {
	return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
}

// copyChanges copies the share keepRate of the directory entries and sectors that image lacks.
func copyChanges(disk, image *vfs.MemFS, directory string, keepRate float64, seed uint64) error {
	names, err := disk.List(directory)
	for _, name := range names {
		name = path.Join(directory, name)
		random := rand.New(rand.NewPCG(seed, uint64(crc32.ChecksumIEEE([]byte(name)))))
		info, statError := disk.Stat(name)
		_, imageError := image.Stat(name)
		switch {
		case statError != nil, imageError != nil && random.Float64() >= keepRate:
		case info.IsDir():
			err = errors.Join(err, image.MkdirAll(name, 0o700), copyChanges(disk, image, name, keepRate, seed))
		default:
			err = errors.Join(err, copyFileChanges(disk, image, name, keepRate, random))
		}
	}
	if keepRate == 1 {
		names, _ = image.List(directory) // The directory was just created or found.
		for _, name := range names {
			if _, statError := disk.Stat(path.Join(directory, name)); statError != nil {
				err = errors.Join(err, image.RemoveAll(path.Join(directory, name)))
			}
		}
	}
	return err
}

func copyFileChanges(disk, image *vfs.MemFS, name string, keepRate float64, random *rand.Rand) error {
	current, err := disk.UnsafeGetFileDataBuffer(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil // Pebble has just removed an obsolete file.
	}
	durable, err := image.UnsafeGetFileDataBuffer(name)
	if err != nil || !bytes.HasPrefix(current, durable) {
		// The directory entry is unsynced, and the content may have been synced.
		if err == nil && random.Float64() >= keepRate {
			return nil
		}
		return createFile(image, name, current)
	}
	file, err := image.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	for offset := len(durable); offset < len(current) && err == nil; {
		end := min(len(current), (offset/sectorBytes+1)*sectorBytes)
		if random.Float64() < keepRate {
			_, err = file.WriteAt(current[offset:end], int64(offset))
		}
		offset = end
	}
	return errors.Join(err, file.Close())
}

func createFile(disk *vfs.MemFS, name string, content []byte) error {
	file, err := disk.Create(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(content, 0)
	return errors.Join(err, file.Sync(), file.Close())
}
