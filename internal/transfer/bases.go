package transfer

import (
	"bytes"
	"slices"
	"strings"
	"sync"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
)

const (
	// maxBaseBytes limits the values that a receiver holds for the packs in its queue.
	maxBaseBytes = 4 << 20
	// maxSearchedVersions limits the search for a base that is no longer live.
	maxSearchedVersions = 32
	// A search decodes whole packs, which a large batch makes far more costly than a request for the value.
	// The searches of a connection may read maxSearchDebtBytes more than searchAllowanceBytes for each base that needs one.
	searchAllowanceBytes = 2 * pack.TargetBytes
	maxSearchDebtBytes   = 32 << 20
)

// baseReader is the pack.BaseSource of a Receiver. It reads the bases of all queued packs together, which costs a
// fraction of single reads. So the further a receiver falls behind its link, the larger and cheaper its batches get.
type baseReader struct {
	store *store.Store

	// mutex guards queued, which has the compact packs that are in no batch yet.
	mutex  sync.Mutex
	queued []*pack.Incoming

	// batch has the bases of batchPacks. heldBytes is the size of their values.
	batch      map[pack.BaseRef]*heldBase
	batchPacks []*pack.Incoming
	heldBytes  int
	// searchDebtBytes is what the searches have read beyond their allowance.
	searchDebtBytes int
}

// heldBase has a nil Value until it is known.
type heldBase struct {
	pack.Base
	useCount int
}

func (r *baseReader) enqueue(incoming *pack.Incoming) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.queued = append(r.queued, incoming)
}

// startPack precedes the resolution of the next compact pack, and finishPack follows it.
func (r *baseReader) startPack() {
	if len(r.batchPacks) > 0 {
		return
	}
	r.mutex.Lock()
	count, size := 1, r.queued[0].RawSize
	for ; count < len(r.queued) && size+r.queued[count].RawSize <= maxBaseBytes; count++ {
		size += r.queued[count].RawSize
	}
	r.batchPacks = slices.Clone(r.queued[:count])
	r.queued = slices.Delete(r.queued, 0, count)
	r.mutex.Unlock()
	r.readBatch()
}

func (r *baseReader) finishPack() {
	if r.batchPacks = slices.Delete(r.batchPacks, 0, 1); len(r.batchPacks) == 0 {
		r.batch, r.heldBytes = nil, 0
	}
}

// readBatch reads the bases that are recent or live. Most others are values of the batch itself.
func (r *baseReader) readBatch() {
	r.batch = make(map[pack.BaseRef]*heldBase)
	var refs []pack.BaseRef
	for _, incoming := range r.batchPacks {
		for _, ref := range incoming.Bases {
			if r.batch[ref] == nil {
				r.batch[ref], refs = new(heldBase), append(refs, ref)
			}
			r.batch[ref].useCount++
		}
	}
	r.readRecentBases(refs)
	refs = slices.DeleteFunc(refs, func(ref pack.BaseRef) bool { return r.batch[ref].Value != nil })
	slices.SortFunc(refs, func(a, b pack.BaseRef) int { return strings.Compare(a.Key, b.Key) })
	var versions []store.KeyVersion
	for _, ref := range refs {
		key := []byte(ref.Key)
		entries, _ := r.store.FindCommittedVersions(key) // The base is then missing.
		if index := slices.IndexFunc(entries, func(entry store.Entry) bool { return pack.GetSelector(entry.Version) == ref.Selector }); index >= 0 {
			versions = append(versions, store.KeyVersion{Key: key, Version: entries[index].Version})
		}
	}
	r.store.VisitValues(versions, func(index int, value []byte) bool {
		if r.heldBytes < maxBaseBytes {
			r.OfferBase(versions[index].Key, pack.Base{Version: versions[index].Version, Value: value})
		}
		return r.heldBytes < maxBaseBytes
	})
}

// readRecentBases reads the bases that the store's value cache has, which needs no lookup of their versions.
func (r *baseReader) readRecentBases(refs []pack.BaseRef) {
	names := make([]store.ValueName, len(refs))
	for index, ref := range refs {
		names[index] = store.ValueName{Key: []byte(ref.Key), Selector: uint16(ref.Selector)}
	}
	r.store.VisitRecentValues(names, func(index int, record store.RecentValue) bool {
		r.OfferBase(names[index].Key, pack.Base{Version: record.Version, Value: record.Value})
		return r.heldBytes < maxBaseBytes
	})
}

func (r *baseReader) OfferBase(key []byte, base pack.Base) {
	if held := r.batch[pack.BaseRef{Key: string(key), Selector: pack.GetSelector(base.Version)}]; held != nil && held.useCount > 0 {
		r.heldBytes += len(base.Value) - len(held.Value)
		held.Base = pack.Base{Version: base.Version, Value: bytes.Clone(base.Value)}
	}
}

func (r *baseReader) TakeBase(ref pack.BaseRef) (base pack.Base, found bool) {
	held := r.batch[ref]
	if held == nil {
		return base, false
	}
	base = held.Base
	if held.useCount--; held.useCount == 0 {
		held.Base, r.heldBytes = pack.Base{}, r.heldBytes-len(base.Value)
	}
	if base.Value != nil {
		return base, true
	}
	return r.searchBase(ref)
}

// hasBase reports whether the store has a base, without taking it.
func (r *baseReader) hasBase(ref pack.BaseRef) (found bool) {
	entries, _ := r.store.FindCommittedVersions([]byte(ref.Key)) // The base is then missing.
	if slices.ContainsFunc(entries, func(entry store.Entry) bool { return pack.GetSelector(entry.Version) == ref.Selector }) {
		return true
	}
	r.store.VisitRecentValues([]store.ValueName{{Key: []byte(ref.Key), Selector: uint16(ref.Selector)}}, func(int, store.RecentValue) bool {
		found = true
		return false
	})
	if !found {
		_, found = r.searchBase(ref)
	}
	return found
}

// searchBase also finds a version that this node has superseded already, as with an edit that the sender had not received.
func (r *baseReader) searchBase(ref pack.BaseRef) (base pack.Base, found bool) {
	if r.searchDebtBytes = max(0, r.searchDebtBytes-searchAllowanceBytes); r.searchDebtBytes > maxSearchDebtBytes {
		return base, false
	}
	key := []byte(ref.Key)
	entries, _ := r.store.FindCommittedVersions(key) // The base is then missing.
	var candidates []block.Version
	for _, entry := range entries {
		candidates = append(candidates, entry.Version)
	}
	isSelected := func(version block.Version) bool { return pack.GetSelector(version) == ref.Selector }
	for index := 0; index < min(len(candidates), maxSearchedVersions) && !slices.ContainsFunc(candidates, isSelected); index++ {
		superseded, readBytes := r.store.ListSuperseded(store.KeyVersion{Key: key, Version: candidates[index]})
		candidates, r.searchDebtBytes = append(candidates, superseded...), r.searchDebtBytes+readBytes
	}
	if index := slices.IndexFunc(candidates, isSelected); index >= 0 {
		r.searchDebtBytes += r.store.VisitValues([]store.KeyVersion{{Key: key, Version: candidates[index]}}, func(_ int, value []byte) bool {
			base, found = pack.Base{Version: candidates[index], Value: bytes.Clone(value)}, true
			return false
		})
	}
	return base, found
}
