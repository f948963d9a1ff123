package files

import (
	"context"
	"io"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/norvane/dagkv/internal/backoff"
)

// Scope says which peers a download asks besides its holders.
type Scope int

// The scopes, each of which includes the previous one.
const (
	ScopeHolders Scope = iota
	ScopeRelays
	ScopeAll
)

const (
	noOffset = -1
	// maxHolders limits download.holders.
	maxHolders = 16
)

// Options configures a Download. Those of one file are combined.
type Options struct {
	// Holders are peers that are known to have the file. They are asked first, then the upstream, the relays and the tablets.
	Holders []string
	Scope   Scope
	// Priority orders the files that one peer sends, the highest first. Equal ones go in the order of their Fetch.
	Priority int
	// IsInterleaved lets the files of one priority that have it advance at the same pace, for a reader that merges them.
	IsInterleaved bool
	// Wake may be nil. It is called when an extent is verified or the state changes. It must not block or call the exchange.
	Wake func()
}

// Status is the state of a download.
type Status struct {
	// ReceivedBytes of the content are verified, among them the first VerifiedPrefix.
	ReceivedBytes, VerifiedPrefix int64
	// SavedBytes is the part of ReceivedBytes that is synced. Store.Sync makes the partial file's name durable.
	SavedBytes int64
	// ArrivedBytes counts all that peers have sent since the first Fetch, verified or not.
	ArrivedBytes int64
	// IsComplete says that the file is durable in its store.
	IsComplete bool
	// IsUnavailable says that each connected peer in the scope has refused. The download keeps asking.
	IsUnavailable bool
	// IsRefused says that a peer has refused, and that no other one is being asked.
	IsRefused bool
	// Err is a failure of the disk, such as a lack of space. The download keeps trying.
	Err error
}

// download is the state that the Downloads of one file share.
type download struct {
	exchange   *Exchange
	file       *File
	isComplete atomic.Bool
	// claims has the download from its admission until a failure of the disk or its Close. remainingBytes of the content are not verified.
	claims         *Claims
	remainingBytes atomic.Int64

	// syncMutex is held by flush, and writeMutex by a write. Whoever has both may close the file, and sets partial to nil.
	syncMutex, writeMutex sync.Mutex
	partial               *partialFile

	// Exchange.mutex guards the rest.
	handles       []*Download
	holders       []string
	scope         Scope
	priority      int
	isInterleaved bool
	status        Status
	// changed is closed at the next change of status. It is nil while nobody waits.
	changed chan struct{}

	// isVerified and isRequested are indexed by segment. missingCount segments are not verified.
	isVerified, isRequested []bool
	missingCount            int
	// resumeOffset is that of partial. nextOffset continues a partly requested segment, or is noOffset.
	resumeOffset, nextOffset int64
	// The search for the next extent begins at cursor. unrequestedCount segments are neither verified nor requested.
	cursor, unrequestedCount int
	// generation is raised when the requests in flight become void.
	generation uint64
	// unsyncedBytes were written since the last flush, the first of them at unsyncedSince.
	unsyncedBytes int64
	unsyncedSince time.Time

	// peer is the sender, or nil. refusals has the names of those that were asked in vain since the last retry.
	peer     *Peer
	refusals map[string]bool
	retry    backoff.Backoff
}

// Download is one user's interest in a file. It is safe for concurrent use.
type Download struct {
	shared *download
	wake   func()
}

// Fetch begins or resumes the download of ref into store, or repairs a damaged copy. The result is complete at once if store has the file.
// It reads what an earlier download has left.
func (e *Exchange) Fetch(now time.Time, store *Store, ref Ref, options Options) (*Download, error) {
	if err := ref.validate(); err != nil {
		return nil, err
	}
	store.downloadMutex.Lock()
	defer store.downloadMutex.Unlock()
	d := store.downloads[ref]
	isNew := d == nil || d.isComplete.Load()
	if isNew {
		var err error
		if d, err = e.openDownload(store, ref); err != nil {
			return nil, err
		}
		store.downloads[ref] = d
	}
	handle := &Download{d, options.Wake}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	d.handles, d.scope = append(d.handles, handle), max(d.scope, options.Scope)
	if d.status.IsComplete {
		return handle, nil
	}
	if isNew || options.Priority > d.priority {
		d.priority, d.isInterleaved = options.Priority, options.IsInterleaved
		e.enqueue(d)
	}
	for _, name := range options.Holders {
		d.addHolder(name)
	}
	if d.needsFlush(now) {
		e.requestFlush()
	}
	d.askAgain(now)
	return handle, nil
}

func (e *Exchange) openDownload(store *Store, ref Ref) (d *download, err error) {
	d = &download{exchange: e, claims: e.claims.Load(), refusals: make(map[string]bool)}
	if store.Has(ref) {
		d.isComplete.Store(true)
		d.status = Status{ReceivedBytes: ref.Size, VerifiedPrefix: ref.Size, SavedBytes: ref.Size, IsComplete: true}
		d.file, err = store.Open(ref)
		return d, err
	}
	var isVerified []bool
	if d.partial, isVerified, err = store.openPartial(ref); err != nil {
		return nil, err
	}
	d.file, d.resumeOffset = d.partial.File, d.partial.getResumeOffset()
	d.partial.isSynced = make([]bool, len(isVerified))
	d.resetSegments(isVerified)
	// A process that was killed may not have synced what it wrote.
	if d.status.ReceivedBytes > 0 && d.file.file.Sync() == nil {
		d.status.SavedBytes, d.partial.isSynced = d.status.ReceivedBytes, isVerified
	}
	d.status.Err = d.admitRest()
	return d, nil
}

// admitRest asks for the room that the other running downloads on the disk still need too.
func (d *download) admitRest() error {
	ownBytes := d.remainingBytes.Load()
	if ownBytes == 0 {
		return nil
	}
	err := d.file.store.admit(ownBytes + d.claims.add(d))
	if err != nil {
		d.claims.remove(d)
	}
	return err
}

func (d *download) resetSegments(isVerified []bool) {
	d.missingCount = len(isVerified)
	d.isVerified, d.isRequested = make([]bool, d.missingCount), make([]bool, d.missingCount)
	d.status.ReceivedBytes, d.status.VerifiedPrefix, d.cursor = 0, 0, 0
	d.remainingBytes.Store(d.file.ref.Size)
	for segment := range isVerified {
		if isVerified[segment] {
			d.markVerified(segment)
		}
	}
	d.rewind()
}

func (d *download) markVerified(segment int) {
	ref, status := d.file.ref, &d.status
	if !d.isRequested[segment] {
		d.isRequested[segment] = true
		d.unrequestedCount--
	}
	d.isVerified[segment] = true
	if d.missingCount--; segment != ref.getListSegment() {
		start, end := ref.getBounds(segment)
		status.ReceivedBytes += end - start
		d.remainingBytes.Add(start - end)
	}
	for status.VerifiedPrefix < ref.Size && d.isVerified[status.VerifiedPrefix/ExtentBytes] {
		status.VerifiedPrefix = min(status.VerifiedPrefix+ExtentBytes, ref.Size)
	}
}

// rewind voids the requests in flight, so that the next one continues what the disk has.
func (d *download) rewind() {
	d.generation++
	// The cursor returns to the first extent of the run that was in flight.
	for d.cursor > 0 && d.isRequested[d.cursor-1] && !d.isVerified[d.cursor-1] {
		d.cursor--
	}
	copy(d.isRequested, d.isVerified)
	if d.unrequestedCount, d.nextOffset = d.missingCount, d.resumeOffset; d.nextOffset != noOffset {
		d.isRequested[d.file.ref.findSegment(d.nextOffset)] = true
		d.unrequestedCount--
	}
}

// hasRange reports whether takeRange would return one.
func (d *download) hasRange() bool { return d.nextOffset != noOffset || d.unrequestedCount > 0 }

// precedes reports whether d gets the next range instead of other, which is earlier in Exchange.downloads.
// That is the file with the smaller requested share. A reader needs the first extent of each before any other.
func (d *download) precedes(other *download) bool {
	getShare := func(d *download) float64 {
		extentCount := len(d.isRequested) - 1
		return float64(max(0, extentCount-d.unrequestedCount)) / float64(extentCount)
	}
	return d.isInterleaved && other.isInterleaved && d.priority == other.priority && other.nextOffset == noOffset &&
		(d.nextOffset != noOffset || getShare(d) < getShare(other))
}

// takeRange returns the next range to request. It lies within one segment, and needs hasRange.
func (d *download) takeRange(maxBytes int64) (offset, length int64) {
	ref := d.file.ref
	if d.nextOffset == noOffset {
		segment := ref.getListSegment()
		for d.isRequested[segment] {
			segment = d.cursor % ref.getListSegment()
			d.cursor = segment + 1
		}
		d.isRequested[segment] = true
		d.unrequestedCount--
		d.nextOffset, _ = ref.getBounds(segment)
	}
	offset = d.nextOffset
	_, end := ref.getBounds(ref.findSegment(offset))
	length = min(maxBytes, end-offset)
	if d.nextOffset += length; d.nextOffset == end {
		d.nextOffset = noOffset
	}
	return offset, length
}

func (d *download) notify() {
	if d.changed != nil {
		close(d.changed)
		d.changed = nil
	}
	for _, handle := range d.handles {
		if handle.wake != nil {
			handle.wake()
		}
	}
}

// GetStatus does not use the disk.
func (h *Download) GetStatus() Status {
	h.shared.exchange.mutex.Lock()
	defer h.shared.exchange.mutex.Unlock()
	status := h.shared.status
	status.IsRefused = h.shared.needsPeer() && len(h.shared.refusals) > 0
	return status
}

// AddHolder records that the peer name has the file now, even if it has refused it. It does not use the disk.
func (h *Download) AddHolder(now time.Time, name string) {
	d := h.shared
	d.exchange.mutex.Lock()
	defer d.exchange.mutex.Unlock()
	d.addHolder(name)
	d.choosePeer(now)
}

// Close ends the download once it has no other user. The next Fetch resumes it. It waits for the disk, and is idempotent.
func (h *Download) Close() error {
	d, e, store := h.shared, h.shared.exchange, h.shared.file.store
	store.downloadMutex.Lock()
	defer store.downloadMutex.Unlock()
	e.mutex.Lock()
	isLast := len(d.handles) == 1 && d.handles[0] == h
	if d.handles = slices.DeleteFunc(d.handles, func(other *Download) bool { return other == h }); isLast {
		e.dequeue(d)
	}
	d.notify()
	e.mutex.Unlock()
	if !isLast {
		return nil
	}
	if store.downloads[d.file.ref] == d {
		delete(store.downloads, d.file.ref)
	}
	d.syncMutex.Lock()
	defer d.syncMutex.Unlock()
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	d.partial = nil
	d.claims.remove(d)
	return d.file.Close()
}

// ReadAt is File.ReadAt for bytes that are verified. It returns ErrNotReceived for others.
func (h *Download) ReadAt(buffer []byte, offset int64) (int, error) {
	d, end := h.shared, min(offset+int64(len(buffer)), h.shared.file.ref.Size)
	if !d.isComplete.Load() && offset >= 0 && offset < end {
		d.exchange.mutex.Lock()
		isMissing := slices.Contains(d.isVerified[offset/ExtentBytes:(end-1)/ExtentBytes+1], false)
		d.exchange.mutex.Unlock()
		if isMissing {
			return 0, ErrNotReceived
		}
	}
	return d.file.ReadAt(buffer, offset)
}

// NewReader is File.NewReader with reads that wait as Wait does. The download continues at an extent that a read waits for.
func (h *Download) NewReader(ctx context.Context, timeout time.Duration) *io.SectionReader {
	d := h.shared
	return d.file.newReader(func(extent int) error {
		return h.waitUntil(ctx, timeout, func() bool {
			if !d.isRequested[extent] {
				d.cursor = extent
			}
			return d.isVerified[extent]
		})
	})
}

// Wait returns once the file is complete. It returns ErrUnavailable or Status.Err once that state has lasted for timeout.
func (h *Download) Wait(ctx context.Context, timeout time.Duration) error {
	return h.waitUntil(ctx, timeout, func() bool { return false })
}

// WaitForStart is Wait for the hash list only, which shows that a peer has had the file.
func (h *Download) WaitForStart(ctx context.Context, timeout time.Duration) error {
	return h.waitUntil(ctx, timeout, func() bool { return h.shared.isVerified[h.shared.file.ref.getListSegment()] })
}

// waitUntil calls isDone under Exchange.mutex, while the download is incomplete.
func (h *Download) waitUntil(ctx context.Context, timeout time.Duration, isDone func() bool) error {
	d := h.shared
	var expired <-chan time.Time
	for {
		d.exchange.mutex.Lock()
		if d.status.IsComplete || isDone() {
			d.exchange.mutex.Unlock()
			return nil
		}
		if d.changed == nil {
			d.changed = make(chan struct{})
		}
		status, changed, isOpen := d.status, d.changed, slices.Contains(d.handles, h)
		d.exchange.mutex.Unlock()
		switch {
		case !isOpen:
			return fs.ErrClosed
		case status.Err == nil && !status.IsUnavailable:
			expired = nil
		case expired == nil:
			expired = time.After(timeout)
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-expired:
			if status.Err != nil {
				return status.Err
			}
			return ErrUnavailable
		}
	}
}
