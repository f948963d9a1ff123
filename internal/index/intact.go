package index

import (
	"bytes"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/fileutil"
)

// IntactIterator reads the intact table blocks of an index that is not open, in key order. It changes no file.
// It uses no catalog, so the order of the tables is unknown: a key is deleted if any table deletes it, and otherwise has the value of any table.
// It ignores range deletions.
type IntactIterator struct {
	// Key, Value and IsDeleted describe the current entry. The slices stay valid after Next.
	Key, Value []byte
	IsDeleted  bool
	// AllValues has the value of Key in each table. It is valid until Next.
	AllValues [][]byte
	// HasSkippedDamage reports whether damage may have hidden an entry so far.
	HasSkippedDamage bool

	prefix []byte
	// pending are closed, and sorted by their first key. Only the tables that overlap the current key are open.
	pending, open []*intactTable
	err           error
}

// intactTable is a position in one table. key is nil at its end.
type intactTable struct {
	files      *catalogFS
	name       string
	key, value []byte
	isDeleted  bool
	reader     *sstable.Reader
	iterator   sstable.Iterator
	// separators has an upper bound of the keys of each data block. It is read at the first damaged one.
	separators [][]byte
}

// NewIntactIterator returns an iterator before the first key that starts with prefix in the tables of all directories. Close returns its error.
func NewIntactIterator(fileSystem vfs.FS, directories []string, prefix []byte) *IntactIterator {
	i := &IntactIterator{prefix: prefix}
	for _, directory := range directories {
		files := &catalogFS{MemFS: vfs.NewMem(), disk: fileSystem, directory: directory, format: pebbleFormat}
		files.damaged.errors = make(map[blockAddress]error)
		names, err := fileSystem.List(directory)
		if err != nil {
			i.recordError(err)
		}
		slices.Sort(names)
		for _, name := range names {
			if !isTable(name) || isRunTable(name) || i.err != nil {
				continue
			}
			table := &intactTable{files: files, name: name, key: prefix}
			i.openTable(table)
			if table.close(); table.key != nil {
				i.pending = append(i.pending, table)
			}
		}
	}
	slices.SortStableFunc(i.pending, compareTableKeys)
	return i
}

func compareTableKeys(a, b *intactTable) int { return bytes.Compare(a.key, b.key) }

// Next moves to the next key, and reports whether there is one.
func (i *IntactIterator) Next() bool {
	for len(i.pending) > 0 && (len(i.open) == 0 || compareTableKeys(i.pending[0], slices.MinFunc(i.open, compareTableKeys)) <= 0) {
		table := i.pending[0]
		i.pending, i.open = i.pending[1:], append(i.open, table)
		i.openTable(table)
		i.closeEndedTables()
	}
	if len(i.open) == 0 || i.err != nil {
		return false
	}
	first := slices.MinFunc(i.open, compareTableKeys)
	i.Key, i.Value, i.IsDeleted, i.AllValues = first.key, first.value, false, i.AllValues[:0]
	for _, table := range i.open {
		if bytes.Equal(table.key, i.Key) {
			i.IsDeleted, i.AllValues = i.IsDeleted || table.isDeleted, append(i.AllValues, table.value)
			i.advanceTable(table, false)
		}
	}
	i.closeEndedTables()
	return true
}

// Close returns the first error that is not damage.
func (i *IntactIterator) Close() error {
	for _, table := range i.open {
		table.close()
	}
	i.pending, i.open = nil, nil
	return i.err
}

func (i *IntactIterator) closeEndedTables() {
	i.open = slices.DeleteFunc(i.open, func(table *intactTable) bool {
		if table.key == nil {
			table.close()
		}
		return table.key == nil
	})
}

func (i *IntactIterator) recordError(err error) {
	if i.HasSkippedDamage = true; i.err == nil && fileutil.IsInconclusive(err) {
		i.err = err
	}
}

// openTable moves table to its first intact entry from table.key on.
func (i *IntactIterator) openTable(table *intactTable) {
	var err error
	if table.reader, _, err = table.files.openReader(context.Background(), table.name, sstable.ReaderOptions{Comparer: comparer}); err == nil {
		table.iterator, err = table.reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	}
	if err != nil {
		i.recordError(err)
		table.key = nil
		return
	}
	i.advanceTable(table, true)
}

// advanceTable moves table to the first intact entry after table.key, or with needsSeek from table.key on.
func (i *IntactIterator) advanceTable(table *intactTable, needsSeek bool) {
	for table.key != nil {
		readEntry := table.iterator.Next
		if needsSeek {
			readEntry = bindSeek(table.iterator.SeekGE, table.key)
		}
		entry := readEntry()
		if entry == nil && table.iterator.Error() != nil {
			i.recordError(table.iterator.Error())
			table.key, needsSeek = i.findNextBlock(table), true
			continue
		}
		if entry == nil || !bytes.HasPrefix(entry.K.UserKey, i.prefix) {
			table.key = nil
			return
		}
		if !needsSeek && bytes.Equal(entry.K.UserKey, table.key) {
			continue // It is an older instance of the key.
		}
		value, _, err := entry.Value(nil)
		table.key, table.value, needsSeek = bytes.Clone(entry.K.UserKey), bytes.Clone(value), false
		if table.isDeleted = entry.Kind() != pebble.InternalKeyKindSet && entry.Kind() != pebble.InternalKeyKindSetWithDelete; err == nil {
			return
		}
		i.recordError(err)
	}
}

// bindSeek is generic since the types of Pebble's entries and seek flags are internal.
func bindSeek[Flags, Entry any](seek func([]byte, Flags) Entry, key []byte) func() Entry {
	var noFlags Flags
	return func() Entry { return seek(key, noFlags) }
}

// findNextBlock returns the lowest key after the data block of table.key, or nil if there is none.
func (i *IntactIterator) findNextBlock(table *intactTable) []byte {
	if table.separators == nil {
		var err error
		if table.separators, err = readSeparators(table.reader); err != nil {
			i.recordError(err)
		}
	}
	blockIndex, _ := slices.BinarySearchFunc(table.separators, table.key, bytes.Compare)
	if blockIndex == len(table.separators) {
		return nil
	}
	return append(bytes.Clone(table.separators[blockIndex]), 0)
}

func readSeparators(reader *sstable.Reader) (separators [][]byte, err error) {
	layout, err := reader.Layout()
	if err != nil {
		return nil, err
	}
	for _, handle := range layout.Index {
		content, err := reader.BlockReader().Read(context.Background(), block.NoReadEnv, nil, handle, blockkind.SSTableIndex,
			func(*block.Metadata, []byte) error { return nil })
		if err != nil {
			return nil, err
		}
		var entries rowblk.IndexIter
		err = entries.Init(comparer, content.BlockData(), block.NoTransforms)
		for valid := err == nil && entries.First(); valid; valid = entries.Next() {
			separators = append(separators, bytes.Clone(entries.Separator()))
		}
		if content.Release(); err != nil {
			return nil, err
		}
	}
	return separators, nil
}

func (t *intactTable) close() {
	if t.iterator != nil {
		_ = t.iterator.Close() // It repeats the last failed read.
	}
	if t.reader != nil {
		_ = t.reader.Close() // The file was only read.
	}
	t.iterator, t.reader, t.value, t.separators = nil, nil, nil, nil
}
