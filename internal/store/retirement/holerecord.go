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
	holeRecordName = "stores"
	// holeRecordSpareBytes is the room for about 60 further heads on a full disk.
	holeRecordSpareBytes = 2 << 10
)

// HoleRecord is the control file that says of each store what its damaged index could not. Nothing is known of a store without an entry.
type HoleRecord struct {
	mutex   sync.Mutex
	file    *control.File
	entries map[uint64]holeEntry
}

type holeEntry struct {
	// heads are those of the holes, whose effects only the index has.
	heads []block.Ref
	// isDamaged says that a run has found damage in the index, and could not retire the store.
	isDamaged bool
}

// OpenHoleRecord reads the record of the data directory root.
func OpenHoleRecord(root layout.Directory) (*HoleRecord, error) {
	file, err := control.Open(root.FS, root.Join(control.DirectoryName), holeRecordName, holeRecordSpareBytes)
	if err != nil {
		return nil, err
	}
	r := &HoleRecord{file: file, entries: make(map[uint64]holeEntry)}
	for reader := codec.NewReader(file.Get()); reader.Len() > 0 && reader.Err() == nil; {
		generation, entry := reader.Uint(), holeEntry{isDamaged: reader.Bool()}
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

func (r *HoleRecord) findEntry(generation uint64) (entry holeEntry, found bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	entry, found = r.entries[generation]
	return entry, found
}

// IsDamaged reports whether MarkDamaged has been called for generation, also in an earlier run.
func (r *HoleRecord) IsDamaged(generation uint64) bool {
	entry, _ := r.findEntry(generation)
	return entry.isDamaged
}

// SaveHeads precedes the commit of holes with heads, and the removal of any block in them. It needs no free space.
func (r *HoleRecord) SaveHeads(generation uint64, heads []block.Ref) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.entries[generation] = holeEntry{heads, r.entries[generation].isDamaged}
	if r.save() == nil {
		return nil
	}
	return r.file.Remove() // Earlier heads would pass for all of them.
}

// MarkDamaged durably records damage to the index of generation, unless SaveHeads has never been called for it.
func (r *HoleRecord) MarkDamaged(generation uint64) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if entry, found := r.entries[generation]; found {
		r.entries[generation] = holeEntry{entry.heads, true}
	}
	return r.save()
}

// removeEntry takes effect with the next save.
func (r *HoleRecord) removeEntry(generation uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.entries, generation)
}

func (r *HoleRecord) save() error {
	var content []byte
	for _, generation := range slices.Sorted(maps.Keys(r.entries)) {
		entry := r.entries[generation]
		content = codec.AppendUints(codec.AppendBool(codec.AppendUints(content, generation), entry.isDamaged), uint64(len(entry.heads)))
		for _, head := range entry.heads {
			content = head.Dot.Append(append(content, head.ID[:]...))
		}
	}
	if r.file.IsSaved(content) {
		return nil
	}
	return r.file.Save(content)
}
