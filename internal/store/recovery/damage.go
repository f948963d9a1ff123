// Package recovery finds damage in a store, and repairs a damaged pack behind the checkpoint in place.
// Package retirement handles all other damage.
package recovery

import (
	"cmp"
	"slices"
	"sync"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// maxDamagedPacks limits a DamageSet. Further packs join it when they are next read or scrubbed.
const maxDamagedPacks = 1024

// DamageSet is the packs of the log that could not be read. Any goroutine may
// add to it, under any lock, so it is saved afterwards. The zero value is empty.
type DamageSet struct {
	mutex sync.Mutex
	// packs is in log order.
	packs     []mergelog.Range
	isChanged bool
	// ids caches what the index says about the packs.
	ids map[mergelog.Range][]block.ID
}

// Add reports whether the pack at positions has joined the set.
func (d *DamageSet) Add(positions mergelog.Range) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	at, found := slices.BinarySearchFunc(d.packs, positions.First, func(other mergelog.Range, first uint64) int { return cmp.Compare(other.First, first) })
	if found || len(d.packs) >= maxDamagedPacks {
		return false
	}
	d.packs, d.isChanged = slices.Insert(d.packs, at, positions), true
	return true
}

// Remove removes the pack at positions.
func (d *DamageSet) Remove(positions mergelog.Range) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.packs, d.isChanged = slices.DeleteFunc(d.packs, func(other mergelog.Range) bool { return other == positions }), true
	delete(d.ids, positions)
}

// List returns the log positions of the packs, in log order.
func (d *DamageSet) List() []mergelog.Range {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Clone(d.packs)
}

// Load replaces the set with one that Save encoded.
func (d *DamageSet) Load(encoded []byte) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.packs = nil
	for reader := codec.NewReader(encoded); reader.Len() > 0; {
		d.packs = append(d.packs, mergelog.Range{First: reader.Uint(), End: reader.Uint()})
	}
}

// Save calls write if the set has changed since write last succeeded. end follows the last pack, or is 0.
func (d *DamageSet) Save(write func(encoded []byte, end uint64) error) error {
	d.mutex.Lock()
	packs, isChanged := slices.Clone(d.packs), d.isChanged
	d.isChanged = false
	d.mutex.Unlock()
	if !isChanged {
		return nil
	}
	var encoded []byte
	var end uint64
	for _, positions := range packs {
		encoded, end = codec.AppendUints(encoded, positions.First, positions.End), positions.End
	}
	err := write(encoded, end)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isChanged = d.isChanged || err != nil
	return err
}
