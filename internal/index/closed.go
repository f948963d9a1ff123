package index

import (
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// HasAllTables reports whether the catalog of the closed index in directory is readable, and each of its tables is present with its size.
// An IntactIterator notices no absent table. It changes no file.
func HasAllTables(fileSystem vfs.FS, directory string) bool {
	catalog := &catalogFS{MemFS: vfs.NewMem(), disk: fileSystem, directory: directory, format: pebbleFormat}
	catalog.damaged.errors = make(map[blockAddress]error)
	var err error
	if catalog.latest, err = catalog.readCatalog(catalogFileName); err != nil {
		catalog.latest, err = catalog.readCatalog(catalogCopyName)
	}
	if err != nil || catalog.loadManifest() != nil {
		return false
	}
	db, err := pebble.Open(pebbleDirectory, &pebble.Options{
		FS: catalog, Comparer: comparer, ReadOnly: true, DisableTableStats: true, CacheSize: 1 << 20, Logger: logger{slog.New(slog.DiscardHandler)},
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
	})
	return err == nil && db.Close() == nil
}
