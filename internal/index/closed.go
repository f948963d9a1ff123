package index

import (
	"errors"
	"io/fs"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// HasAbsentTable reports whether the catalog of the closed index in directory lists a table that is not there, and whose bounds include keys from start
// up to end. An IntactIterator does not notice such a table. isKnown is false if the catalog or the directory is unreadable. It changes no file.
func HasAbsentTable(fileSystem vfs.FS, directory string, start, end []byte) (isAbsent, isKnown bool) {
	catalog := &catalogFS{MemFS: vfs.NewMem(), disk: fileSystem, directory: directory, format: pebbleFormat}
	catalog.damaged.errors = make(map[blockAddress]error)
	var err error
	if catalog.latest, err = catalog.readCatalog(catalogFileName); err != nil {
		catalog.latest, err = catalog.readCatalog(catalogCopyName)
	}
	if err != nil || catalog.loadManifest() != nil {
		return false, false
	}
	db, err := pebble.Open(pebbleDirectory, &pebble.Options{
		FS: catalog, Comparer: comparer, ReadOnly: true, DisableConsistencyCheck: true, DisableTableStats: true, CacheSize: 1 << 20, Logger: logger{slog.New(slog.DiscardHandler)},
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
	})
	if err != nil {
		return false, false
	}
	defer db.Close()
	_, err = db.SSTables(pebble.WithKeyRangeFilter(start, end))
	isAbsent = errors.Is(err, fs.ErrNotExist)
	return isAbsent, isAbsent || err == nil
}
