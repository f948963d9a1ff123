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
	// A batch ends with the pack that reaches batchBytes, uncompressed. It holds those of its own values that are bases, and maxReadBytes from the store.
	batchBytes, maxReadBytes = 3 * pack.TargetBytes, 2 << 20
	// maxSearchedVersions limits the search for a base that is no longer live.
	maxSearchedVersions = 32
	// A search decodes whole packs, which a large batch makes far more costly than a request for the value.
	// The searches of a connection may read maxSearchDebtBytes more than searchAllowanceBytes for each base that needs one.
	searchAllowanceBytes = 2 * pack.TargetBytes
	maxSearchDebtBytes   = 32 << 20
)

// baseReader is the pack.BaseSource of a Receiver. It reads the bases of several queued packs together, which lets the disk
// serve them at once. In a catch-up another goroutine reads those of the next batch while this one is resolved and stored.
type baseReader struct {
	store *store.Store
	// isSynchronous reads the next batch on the calling goroutine.
	isSynchronous bool

	// mutex guards queued, which has the compact packs that are in no batch yet.
	mutex  sync.Mutex
	queued []*pack.Incoming

	// current and next may be nil. next belongs to readAhead until that has ended.
	current, next *baseBatch
	readAhead     sync.WaitGroup
	// searchDebtBytes is what the searches have read beyond their allowance.
	searchDebtBytes int
}

// baseBatch has the bases of packCount packs that are not yet resolved.
type baseBatch struct {
	packCount int
	// bases has a nil Value for each one that is not known yet. unread are those that the store may have.
	bases  map[pack.BaseRef]pack.Base
	unread []pack.BaseRef
	// firstSelectors has the base of the first edit of each key. That of a later edit is mostly a value of the batch itself.
	firstSelectors map[string]pack.Selector
	// values has the content of bases.
	values []byte
}

var baseBatchPool = sync.Pool{New: func() any {
	return &baseBatch{bases: make(map[pack.BaseRef]pack.Base), firstSelectors: make(map[string]pack.Selector)}
}}

func (r *baseReader) enqueue(incoming *pack.Incoming) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.queued = append(r.queued, incoming)
}

// takeBatch returns nil if no pack is queued.
func (r *baseReader) takeBatch() *baseBatch {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.queued) == 0 {
		return nil
	}
	b, _ := baseBatchPool.Get().(*baseBatch)
	for size := 0; b.packCount < len(r.queued) && size < batchBytes; b.packCount++ {
		size += r.queued[b.packCount].RawSize
		for _, ref := range r.queued[b.packCount].Bases {
			if _, isListed := b.bases[ref]; !isListed {
				b.bases[ref], b.unread = pack.Base{}, append(b.unread, ref)
			}
			if _, isEdited := b.firstSelectors[ref.Key]; !isEdited {
				b.firstSelectors[ref.Key] = ref.Selector
			}
		}
	}
	r.queued = slices.Delete(r.queued, 0, b.packCount)
	return b
}

// startPack precedes the resolution of the next compact pack, and finishPack follows it.
func (r *baseReader) startPack() {
	isNewBatch := r.current == nil
	if isNewBatch {
		r.readAhead.Wait()
		if r.current, r.next = r.next, nil; r.current == nil {
			r.current = r.takeBatch()
		}
	}
	if r.next == nil {
		r.startReadAhead()
	}
	// The previous batch is stored now, and has written some of the bases.
	if isNewBatch {
		r.current.readBases(r.store, nil)
	}
}

func (r *baseReader) startReadAhead() {
	next := r.takeBatch()
	if r.next = next; next == nil {
		return
	}
	pendingKeys := make(map[string]bool)
	for key := range next.firstSelectors {
		if _, isPending := r.current.firstSelectors[key]; isPending {
			pendingKeys[key] = true
		}
	}
	if r.isSynchronous {
		next.readBases(r.store, pendingKeys)
	} else {
		r.readAhead.Go(func() { next.readBases(r.store, pendingKeys) })
	}
}

func (r *baseReader) finishPack() {
	b := r.current
	if b.packCount--; b.packCount == 0 {
		clear(b.bases)
		clear(b.firstSelectors)
		b.unread, b.values, r.current = b.unread[:0], b.values[:0], nil
		baseBatchPool.Put(b)
	}
}

// readBases reads the unread bases that are recent or live. It does not search the index for pendingKeys, which earlier packs are about to write.
func (b *baseBatch) readBases(source *store.Store, pendingKeys map[string]bool) {
	names := make([]store.ValueName, len(b.unread))
	for index, ref := range b.unread {
		names[index] = store.ValueName{Key: []byte(ref.Key), Selector: uint16(ref.Selector)}
	}
	// The value cache needs no lookup of the version.
	source.VisitRecentValues(names, func(index int, record store.RecentValue) bool {
		return b.addBase(b.unread[index], pack.Base{Version: record.Version, Value: record.Value})
	})
	b.dropKnownBases()
	slices.SortFunc(b.unread, func(x, y pack.BaseRef) int { return strings.Compare(x.Key, y.Key) })
	var liveNames []store.ValueName
	for _, ref := range b.unread {
		if len(b.values) < maxReadBytes && !pendingKeys[ref.Key] && b.firstSelectors[ref.Key] == ref.Selector {
			liveNames = append(liveNames, store.ValueName{Key: []byte(ref.Key), Selector: uint16(ref.Selector)})
		}
	}
	source.VisitLiveValues(liveNames, func(read store.KeyVersion, value []byte) bool {
		return b.addBase(pack.BaseRef{Key: string(read.Key), Selector: pack.GetSelector(read.Version)}, pack.Base{Version: read.Version, Value: value})
	})
	b.dropKnownBases()
}

func (b *baseBatch) dropKnownBases() {
	b.unread = slices.DeleteFunc(b.unread, func(ref pack.BaseRef) bool { return b.bases[ref].Value != nil })
}

// addBase copies base, and reports whether the batch has room for another one from the store.
func (b *baseBatch) addBase(ref pack.BaseRef, base pack.Base) bool {
	if start := len(b.values); len(base.Value) > 0 {
		b.values = append(b.values, base.Value...)
		b.bases[ref] = pack.Base{Version: base.Version, Value: b.values[start:]}
	}
	return len(b.values) < maxReadBytes
}

func (r *baseReader) OfferBase(key []byte, base pack.Base) {
	if _, isListed := r.current.bases[pack.BaseRef{Key: string(key), Selector: pack.GetSelector(base.Version)}]; isListed {
		r.current.addBase(pack.BaseRef{Key: string(key), Selector: pack.GetSelector(base.Version)}, base)
	}
}

func (r *baseReader) TakeBase(ref pack.BaseRef) (base pack.Base, found bool) {
	if base = r.current.bases[ref]; base.Value != nil {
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
