package index

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// CheckTables checks the checksums of every table from its file, since a read may be answered from the cache.
// It passes the first damaged table to Options.OnCorruption.
func (d *DB) CheckTables(ctx context.Context) error {
	names, err := d.listTableNames()
	if err != nil {
		return err
	}
	for _, name := range names {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		err := d.checkTable(ctx, name)
		if errors.Is(err, fs.ErrNotExist) {
			if current, listError := d.listTableNames(); listError == nil && !slices.Contains(current, name) {
				continue // A compaction has replaced it.
			}
			err = fmt.Errorf("%w: %w", pebble.ErrCorruption, err)
		}
		if IsCorruption(err) {
			d.options.EventListener.DataCorruption(pebble.DataCorruptionInfo{Path: name, Details: err})
		}
		if err != nil {
			return fmt.Errorf("check index table %s: %w", name, err)
		}
	}
	return nil
}

func (d *DB) listTableNames() (names []string, err error) {
	levels, err := d.db.SSTables()
	for _, table := range slices.Concat(levels...) {
		names = append(names, pebbleDirectory+table.BackingSSTNum.String()+tableSuffix)
	}
	slices.Sort(names)
	return slices.Compact(names), err
}

// openReader returns a reader of the table name, and the file that the reader closes.
func (c *catalogFS) openReader(ctx context.Context, name string, options sstable.ReaderOptions) (*sstable.Reader, vfs.File, error) {
	file, err := c.openTable(name)
	if err != nil {
		return nil, nil, err
	}
	readable, err := sstable.NewSimpleReadable(file)
	var reader *sstable.Reader
	if err == nil {
		reader, err = sstable.NewReader(ctx, readable, options)
	}
	if err != nil {
		_ = file.Close() // It was only read.
		return nil, nil, err
	}
	return reader, file, nil
}

func (d *DB) checkTable(ctx context.Context, name string) error {
	reader, file, err := d.catalog.openReader(ctx, name, d.options.MakeReaderOptions())
	if err != nil {
		return err
	}
	defer func() { _ = reader.Close() }()
	if err := reader.ValidateBlockChecksums(); err != nil {
		return err
	}
	layout, err := reader.Layout()
	if err != nil {
		return err
	}
	// ValidateBlockChecksums omits the values that are stored apart from their keys. tableFile checks what it reads.
	for _, handle := range layout.ValueBlock {
		content := make([]byte, handle.Length+block.TrailerLen)
		if _, err := file.ReadAt(content, int64(handle.Offset)); err != nil {
			return err
		}
	}
	return nil
}
