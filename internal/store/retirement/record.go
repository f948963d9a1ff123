package retirement

import (
	"maps"
	"slices"
	"sync"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/control"
	"github.com/norvane/dagkv/internal/store/layout"
)

const (
	recordName = "stores"
	// recordSpareBytes is the room for about 60 further heads on a full disk.
	recordSpareBytes = 2 << 10
)

// Record is the control file that says of each store what its damaged index could not.
type Record struct {
	mutex   sync.Mutex
	file    *control.File
	entries map[uint64]storeEntry
}

type storeEntry struct {
	// heads are those of the holes, whose effects only the index has. They are unknown unless hasHeads is set.
	heads    []block.Ref
	hasHeads bool
	// isDamaged says that a run has found damage in the index, and could not retire the store.
	isDamaged bool
	// isIncomplete says that files of the retired store may be removed although its successor is empty.
	isIncomplete bool
	// wasCarried says that a loss is reported already. A store with read errors is carried again and again.
	wasCarried bool
}

// OpenRecord reads the record of the data directory root.
func OpenRecord(root layout.Directory) (*Record, error) {
	file, err := control.Open(root.FS, root.Join(control.DirectoryName), recordName, recordSpareBytes)
	if err != nil {
		return nil, err
	}
	r := &Record{file: file, entries: make(map[uint64]storeEntry)}
	for reader := codec.NewReader(file.Get()); reader.Len() > 0 && reader.Err() == nil; {
		generation, entry := reader.Uint(), storeEntry{hasHeads: reader.Bool(), isDamaged: reader.Bool(), isIncomplete: reader.Bool(), wasCarried: reader.Bool()}
		for range reader.Count(reader.Len()) {
			var head block.Ref
			copy(head.ID[:], reader.Next(len(head.ID)))
			head.Dot = block.ReadDot(reader)
			entry.heads = append(entry.heads, head)
		}
		r.entries[generation] = entry
	}
	return r, nil
}

func (r *Record) getEntry(generation uint64) storeEntry {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.entries[generation]
}

func (r *Record) updateEntry(generation uint64, update func(*storeEntry)) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	entry := r.entries[generation]
	update(&entry)
	r.entries[generation] = entry
	return r.save()
}

// IsDamaged reports whether MarkDamaged has been called for generation, also in an earlier run.
func (r *Record) IsDamaged(generation uint64) bool { return r.getEntry(generation).isDamaged }

// MayReinstate reports whether the retired store of generation has holes, and has all its files as long as its successor is empty.
func (r *Record) MayReinstate(generation uint64) bool {
	entry := r.getEntry(generation)
	return len(entry.heads) > 0 && !entry.isIncomplete
}

// SaveHeads precedes the commit of holes with heads, and the removal of any block in them. It needs no free space.
func (r *Record) SaveHeads(generation uint64, heads []block.Ref) error {
	if r.updateEntry(generation, func(entry *storeEntry) { entry.heads, entry.hasHeads = heads, true }) == nil {
		return nil
	}
	return r.file.Remove() // Earlier heads would pass for all of them.
}

// MarkDamaged durably records damage to the index of generation.
func (r *Record) MarkDamaged(generation uint64) error {
	return r.updateEntry(generation, func(entry *storeEntry) { entry.isDamaged = true })
}

// markIncomplete ends MayReinstate, on a full disk by removing the record.
func (r *Record) markIncomplete(generation uint64) {
	if r.updateEntry(generation, func(entry *storeEntry) { entry.isIncomplete = true }) != nil {
		_ = r.file.Remove() // A disk that fails this also fails the removal of the store's files.
	}
}

func (r *Record) markCarried(generation uint64) error {
	return r.updateEntry(generation, func(entry *storeEntry) { entry.wasCarried = true })
}

// removeEntry takes effect with the next save.
func (r *Record) removeEntry(generation uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.entries, generation)
}

func (r *Record) save() error {
	var content []byte
	for _, generation := range slices.Sorted(maps.Keys(r.entries)) {
		entry := r.entries[generation]
		content = codec.AppendBool(codec.AppendBool(codec.AppendUints(content, generation), entry.hasHeads), entry.isDamaged)
		content = codec.AppendUints(codec.AppendBool(codec.AppendBool(content, entry.isIncomplete), entry.wasCarried), uint64(len(entry.heads)))
		for _, head := range entry.heads {
			content = head.Dot.Append(append(content, head.ID[:]...))
		}
	}
	if r.file.IsSaved(content) {
		return nil
	}
	return r.file.Save(content)
}
