package index

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/fileutil"
)

const (
	catalogFileName = "CATALOG"
	// catalogCopyName is absent, or at least as recent as the catalog.
	catalogCopyName = catalogFileName + ".copy"
	tableSuffix     = ".sst"
	// pebbleDirectory is the directory that Pebble sees.
	pebbleDirectory = "/"
)

// ErrNotDurable is a read of changes that a crash could still undo. It succeeds once the disk does.
var ErrNotDurable = errors.New("the index has changes that the disk could not save yet")

// ErrCorrupt is an index whose files are damaged or missing.
var ErrCorrupt = errors.New("index is corrupt")

// IsCorruption reports whether err includes a read of a damaged table.
func IsCorruption(err error) bool { return pebble.IsCorruptionError(err) }

// catalogFS is the file system that Pebble sees. Tables are on disk, and all
// other files are in memory. Each fsync of the manifest saves it to disk as the
// catalog, a checksummed file that is replaced atomically and has a second copy.
//
// On a real disk, Pebble ends the process when a write of its manifest fails,
// cannot open without writing, and takes a damaged manifest for a shorter one.
// Here a failed save only leaves the catalog behind until the next one, and no
// table is removed meanwhile. See journal/damage.md.
type catalogFS struct {
	*vfs.MemFS
	disk      vfs.FS
	directory string
	format    pebble.FormatMajorVersion
	damaged   damagedBlocks

	// diskError is the last failed Stat or List, which tells a failed Open from corruption.
	diskError atomic.Pointer[error]
	// isBehind is set while latest is not durable.
	isBehind atomic.Bool
	// isChangingReads is set during the commit of a run with ChangesReads, and blocksReads until that is durable.
	isChangingReads, blocksReads atomic.Bool

	// hasFailedRemovals is set while the disk has refused to remove one of removals.
	hasFailedRemovals atomic.Bool

	mutex  sync.Mutex
	latest []byte
	// removals are the tables that the durable catalog may still name, and those whose removal has failed.
	removals []string
}

// openCatalog recreates Pebble's files in memory, and removes the tables of unfinished runs.
func openCatalog(options Options, format pebble.FormatMajorVersion) (*catalogFS, error) {
	c := &catalogFS{MemFS: vfs.NewMem(), disk: options.FS, directory: options.Directory, format: format}
	c.damaged.errors = make(map[blockAddress]error)
	names, err := c.disk.List(c.directory)
	if err != nil {
		return nil, err
	}
	mustExist := options.MustExist
	for _, name := range names {
		if isRunTable(name) {
			_ = c.disk.Remove(c.getDiskPath(name)) // The next run of that name replaces it.
		} else if isTable(name) {
			mustExist = true // A new index would remove the table, which may have the last copy of values.
		}
	}
	if !mustExist && !slices.Contains(names, catalogFileName) && !slices.Contains(names, catalogCopyName) {
		return c, nil
	}
	if c.latest, err = c.readCatalog(catalogFileName); errors.Is(err, ErrCorrupt) && slices.Contains(names, catalogCopyName) {
		options.Logger.Warn("the index catalog is damaged; restoring it from its second copy", "error", err)
		if c.latest, err = c.readCatalog(catalogCopyName); err == nil {
			err = c.disk.Rename(c.getDiskPath(catalogCopyName), c.getDiskPath(catalogFileName))
		}
	}
	// A killed process may have renamed the catalog without an fsync, and Pebble is about to remove what it does not name.
	if err == nil {
		err = fileutil.SyncDirectory(c.disk, c.directory)
	}
	if err != nil {
		return nil, err
	}
	if copied, _ := c.readCatalog(catalogCopyName); !slices.Equal(copied, c.latest) {
		_ = c.saveCopy() // A failing disk must not prevent a start, and the next save tries again.
	}
	return c, c.loadManifest()
}

// loadManifest gives Pebble the files that latest describes.
func (c *catalogFS) loadManifest() error {
	reader := codec.NewReader(c.latest[crc32.Size:])
	savedFormat, manifestName := pebble.FormatMajorVersion(reader.Uint()), string(reader.Bytes())
	return errors.Join(fileutil.WriteFile(c.MemFS, c.PathJoin(pebbleDirectory, manifestName), reader.Rest()),
		c.setMarker("manifest", manifestName), c.setMarker("format-version", savedFormat.String()))
}

// readCatalog returns ErrCorrupt if the file name is missing, has a bad sector or fails its checksum.
func (c *catalogFS) readCatalog(name string) ([]byte, error) {
	content, err := fileutil.ReadFile(c.disk, c.getDiskPath(name))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("%w: %s is missing", ErrCorrupt, name)
	case fileutil.IsUnreadable(err):
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	case err != nil:
		return nil, err
	case len(content) < crc32.Size || binary.LittleEndian.Uint32(content) != crc32.ChecksumIEEE(content[crc32.Size:]):
		return nil, fmt.Errorf("%w: %s fails its checksum", ErrCorrupt, name)
	}
	return content, nil
}

func (c *catalogFS) setMarker(name, value string) error {
	marker, _, err := atomicfs.LocateMarker(c.MemFS, pebbleDirectory, name)
	if err != nil {
		return err
	}
	return errors.Join(marker.Move(value), marker.Close())
}

func isTable(name string) bool { return strings.HasSuffix(name, tableSuffix) }

// isRunTable tells the tables of a Run from Pebble's, whose names are numbers.
func isRunTable(name string) bool { return isTable(name) && strings.Contains(name, "-") }

func (c *catalogFS) getDiskPath(name string) string {
	return c.disk.PathJoin(c.directory, c.PathBase(name))
}

// manifestFile saves the catalog on each Sync.
type manifestFile struct {
	vfs.File
	catalog *catalogFS
	name    string
}

func (f manifestFile) Sync() error {
	c := f.catalog
	manifest, err := fileutil.ReadFile(c.MemFS, f.name)
	if err != nil {
		return err
	}
	content := codec.AppendUints(make([]byte, crc32.Size), uint64(c.format))
	content = append(codec.AppendBytes(content, []byte(c.PathBase(f.name))), manifest...)
	binary.LittleEndian.PutUint32(content, crc32.ChecksumIEEE(content[crc32.Size:]))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.latest = content
	_ = c.save() // DB.Sync reports it to whoever needs the durability.
	return nil
}

// save writes a new file, so it can be retried after a failed fsync. The caller holds mutex.
func (c *catalogFS) save() error {
	// The tables are durable, and their names must be before a catalog refers to them.
	err := fileutil.SyncDirectory(c.disk, c.directory)
	if err == nil {
		err = c.saveCopy()
	}
	if err == nil {
		err = fileutil.WriteFile(c.disk, c.getDiskPath(catalogFileName), c.latest)
	}
	c.blocksReads.Store(err != nil && (c.blocksReads.Load() || c.isChangingReads.Load()))
	if c.isBehind.Store(err != nil); err != nil {
		return fmt.Errorf("save the index catalog: %w", err)
	}
	c.removeTables()
	return nil
}

// saveCopy removes a copy that it cannot replace, since an outdated one would undo durable runs. The caller holds mutex.
func (c *catalogFS) saveCopy() error {
	path := c.getDiskPath(catalogCopyName)
	if fileutil.WriteFile(c.disk, path, c.latest) == nil {
		return nil
	}
	_ = c.disk.Remove(path + ".tmp") // It only takes space that the catalog may need.
	if err := c.disk.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return fileutil.SyncDirectory(c.disk, c.directory)
}

// removeTables keeps in removals the tables that it cannot remove. The caller holds mutex.
func (c *catalogFS) removeTables() {
	if c.isBehind.Load() {
		return
	}
	c.removals = slices.DeleteFunc(c.removals, func(path string) bool {
		err := c.disk.Remove(path)
		return err == nil || errors.Is(err, fs.ErrNotExist)
	})
	c.hasFailedRemovals.Store(len(c.removals) > 0)
}

// RetryRemovals repeats the failed removals of obsolete tables, which Pebble tries only once. It reports whether none remains.
func (d *DB) RetryRemovals() (isComplete bool) {
	c := d.catalog
	if c.hasFailedRemovals.Load() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.removeTables()
	}
	return !c.hasFailedRemovals.Load()
}

// Sync returns nil if every committed run is durable, and otherwise tries to make it so.
func (d *DB) Sync() error {
	c := d.catalog
	if !c.isBehind.Load() {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.save()
}

// Link creates directory as a consistent copy of the index, of hard links where the file system has them.
func (d *DB) Link(directory string) error {
	c := d.catalog
	c.mutex.Lock()
	defer c.mutex.Unlock()
	names, err := c.disk.List(c.directory)
	err = errors.Join(err, c.disk.MkdirAll(directory, 0o700))
	for i := 0; i < len(names) && err == nil; i++ {
		// The output of a compaction in progress comes along, and Open removes it.
		if isTable(names[i]) && !isRunTable(names[i]) {
			err = fileutil.LinkOrCopy(c.disk, c.getDiskPath(names[i]), c.disk.PathJoin(directory, names[i]))
		}
	}
	if err != nil {
		return err
	}
	return fileutil.WriteFile(c.disk, c.disk.PathJoin(directory, catalogFileName), c.latest)
}

func (c *catalogFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if isTable(name) {
		return c.disk.Create(c.getDiskPath(name), category)
	}
	file, err := c.MemFS.Create(name, category)
	if err == nil && strings.HasPrefix(c.PathBase(name), "MANIFEST-") {
		file = manifestFile{file, c, name}
	}
	return file, err
}

func (c *catalogFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if isTable(name) {
		return c.openTable(name, options...)
	}
	return c.MemFS.Open(name, options...)
}

// Link moves a table of a Run, which Pebble would link and then remove. Android allows no hard links.
func (c *catalogFS) Link(oldName, newName string) error {
	return c.disk.Rename(c.getDiskPath(oldName), c.getDiskPath(newName))
}

func (c *catalogFS) Remove(name string) error {
	if !isTable(name) {
		return c.MemFS.Remove(name)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !isRunTable(name) {
		c.removals = append(c.removals, c.getDiskPath(name))
		c.removeTables()
		return nil
	}
	err := c.disk.Remove(c.getDiskPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil // Link has moved it.
	}
	return err
}

func (c *catalogFS) Stat(name string) (vfs.FileInfo, error) {
	if !isTable(name) {
		return c.MemFS.Stat(name)
	}
	info, err := c.disk.Stat(c.getDiskPath(name))
	return info, c.recordDiskError(err)
}

func (c *catalogFS) List(directory string) ([]string, error) {
	names, err := c.MemFS.List(directory)
	onDisk, diskError := c.disk.List(c.directory)
	return append(names, slices.DeleteFunc(onDisk, func(name string) bool { return !isTable(name) })...), errors.Join(err, c.recordDiskError(diskError))
}

func (c *catalogFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return c.disk.GetDiskUsage(c.directory)
}

func (c *catalogFS) recordDiskError(err error) error {
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.diskError.Store(&err)
	}
	return err
}
