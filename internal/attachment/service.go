// Package attachment keeps the content of a dataset's attachments, which is stored outside the DAG and named by references in values.
//
// A new file is pinned: it is in a directory of its own, and nothing removes it. A tablet offers its pinned files to one relay. That relay
// fetches and pins them, and offers them to the other relays. It unpins a file once another relay has it, and the tablet then does so too.
// An unpinned file is kept by a relay while a value refers to it, and by a tablet as long as its cache has room.
// The directory that a file is in says whether it is pinned. A local write has a second copy while it is.
// The record has the files that a node should have and lacks. The repair, a relay's refill, Verify, the status and backups all read it.
package attachment

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/norvane/dagkv/internal/files"
	"github.com/norvane/dagkv/internal/store/layout"
)

// diskFullDuration outlasts the interval at which a tablet repeats its offer.
const diskFullDuration = 2 * stallTimeout

// ErrLogGap is the result of Host.ReadNewValues where the log does not have the values.
var ErrLogGap = errors.New("the log has a hole at that position")

// ValueVisitor takes a value and the time of its version.
type ValueVisitor func(value []byte, writtenAt time.Time)

// Host is the node of a Service. The service holds none of its locks that AddPeer or Peer.Close need while it calls it.
type Host interface {
	// AdmitBytes returns an error unless the disk has room for byteCount more. isLocal marks the content of a local write.
	AdmitBytes(byteCount int64, isLocal bool) error
	// ListRelays returns the dataset's relays, except this node and the revoked ones.
	ListRelays() []string
	// IsStayingRelay reports whether the copy of the relay name counts.
	IsStayingRelay(name string) bool
	// AnnounceStatus tells the relays of a change of Status.UnreplicatedBytes at once, since a tablet may lose its link at any time.
	AnnounceStatus()
	IsReady() bool
	// IsCurrent reports whether the node has the blocks of its peers.
	IsCurrent() bool
	// IsIsolated reports whether the node lacks only a connected peer for IsCurrent, and knows of no block that it has not merged.
	IsIsolated() bool
	// MayDownload is false in a sync mode that forbids it.
	MayDownload() bool
	// CountOwnBlocks returns how many blocks this device has written, and how many of them a relay has confirmed.
	CountOwnBlocks() (writtenCount, confirmedCount uint64)
	// WaitForConfirmation returns once confirmedCount has reached blockCount, or ctx has ended.
	WaitForConfirmation(ctx context.Context, blockCount uint64)
	// ScanValues visits the values of all live versions, as of the log position that it returns or later.
	ScanValues(ctx context.Context, visit ValueVisitor) (end uint64, err error)
	// ReadNewValues visits the values in the log from position on.
	ReadNewValues(ctx context.Context, position uint64, visit ValueVisitor) (end uint64, err error)
}

// Config configures a Service.
type Config struct {
	Host     Host
	Exchange *files.Exchange
	// DatasetName is for the commands that errors name.
	DatasetName string
	// Directory is that of the dataset.
	Directory layout.Directory
	IsRelay   bool
	// CacheBytes limits the unpinned files of a tablet.
	CacheBytes int64
	// RetentionAge, unless it is 0, limits how long an unreferenced file stays.
	RetentionAge time.Duration
	Logger       *slog.Logger
}

// Service has the attachments of one replica. It is safe for concurrent use.
type Service struct {
	config Config
	host   Host
	// A file moves only from pinned to unpinned, so whoever looks for it does so in that order.
	pinned, unpinned *files.Store
	// duplicates has the second copies of pinned files. Peers do not read it.
	duplicates *files.Store
	// ctx ends the tasks.
	ctx       context.Context
	cancel    context.CancelFunc
	tasks     sync.WaitGroup
	closeOnce sync.Once
	// placement is held for writing while a complete file is added, moved or removed, and for reading while one is opened. It precedes mutex.
	placement sync.RWMutex

	// mutex guards the rest, and the state of each peer. Its holder uses neither the disk nor the host.
	mutex sync.Mutex
	// changed is closed at the next change of the pins, the peers, the missing files or the passes.
	changed chan struct{}
	// hasFiles holds once this node has stored an attachment, and isInUse also once a peer has. Until then the service does nothing.
	hasFiles, isInUse bool
	peers             []*Peer
	pins              map[files.Ref]*pin
	pinCount          uint64
	status            Status
	refusedAt         time.Time
	// growthBytes is the change in the size of the unpinned files since Open, without those that a relay lacked at its first scan or had lost.
	growthBytes int64
	cache       cache
	record      record
	copier      copier
	collector   collector

	// uploadRelayName is the relay that a tablet offers its pins to, or "".
	uploadRelayName string

	uploadTask, maintenanceTask, repairTask task
}

// Status describes the pinned and the missing files.
type Status struct {
	// PinnedBytes is their size, and UnreplicatedBytes that of those which no relay is known to have.
	PinnedBytes, UnreplicatedBytes int64
	// DamagedCount counts the files, pinned or not, that have failed a read and are not yet repaired, unless a scan has found no reference.
	DamagedCount int
	// MissingCount counts the referenced files that a relay does not have. LostCount counts those that it has had, and the overdue ones.
	MissingCount, LostCount int
	// IsDiskFull says that a relay has recently had no room for a file.
	IsDiskFull bool
	// IsErasureOverdue says that Config.RetentionAge should have removed a file.
	IsErasureOverdue bool
}

// Open loads the attachments of a directory, and lets the exchange serve them. Its tasks run until ctx ends or Close.
func Open(ctx context.Context, config Config) (s *Service, err error) {
	s = &Service{config: config, host: config.Host, changed: make(chan struct{}), pins: make(map[files.Ref]*pin), cache: makeCache(), copier: makeCopier()}
	admitPinned := s.admitDownload
	if !config.IsRelay {
		admitPinned = func(byteCount int64) error { return s.makeRoom(byteCount, true) } // A tablet pins only its own writes.
	}
	if s.pinned, err = files.OpenStore(config.Directory.FS, config.Directory.Join(layout.PinnedDirectoryName), admitPinned); err != nil {
		return nil, err
	}
	if s.unpinned, err = files.OpenStore(config.Directory.FS, config.Directory.Join(layout.AttachmentDirectoryName), s.admitDownload); err != nil {
		return nil, err
	}
	duplicateDirectory := config.Directory.GetChild(layout.AttachmentDirectoryName).Join(duplicateDirectoryName)
	if s.duplicates, err = files.OpenStore(config.Directory.FS, duplicateDirectory, admitPinned); err != nil {
		config.Logger.Warn("cannot list the second copies of attachments", "error", err)
	}
	duplicates, _ := s.duplicates.List() // The first copies do not need them.
	pinned, pinnedError := s.pinned.List()
	unpinned, err := s.unpinned.List()
	if err = errors.Join(pinnedError, err); err != nil {
		return nil, err
	}
	// A killed process may have named a file without syncing its directory, and peers are about to be told that it is durable.
	if len(pinned) > 0 {
		_ = s.pinned.Sync() // A full disk must not prevent a start.
	}
	s.loadCache(unpinned)
	s.loadMarks()
	hasInventory := s.loadRecord(pinned, unpinned)
	s.ctx, s.cancel = context.WithCancel(ctx)
	config.Exchange.Serve(s.pinned)
	config.Exchange.Serve(s.unpinned)
	writtenCount, _ := s.host.CountOwnBlocks()
	s.mutex.Lock()
	for _, entry := range pinned {
		if !entry.IsPartial {
			p := s.addPin(entry.Ref)
			p.isNeeded, p.blockCount = true, writtenCount
		}
	}
	obsolete := s.loadDuplicates(duplicates, unpinned, writtenCount)
	s.mutex.Unlock()
	for _, ref := range obsolete {
		_ = s.duplicates.Remove(ref) // The next start tries again.
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(pinned)+len(unpinned)+len(duplicates) > 0 {
		s.recordFile()
	} else if hasInventory && config.IsRelay {
		s.recordUse()
	}
	return s, nil
}

// Close returns once the tasks have ended.
func (s *Service) Close() {
	s.mutex.Lock()
	s.cancel()
	s.mutex.Unlock()
	s.tasks.Wait()
	s.closeOnce.Do(func() { s.saveChanges(0) })
}

// GetStatus does not use the disk.
func (s *Service) GetStatus() Status {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	status := s.status
	status.DamagedCount = len(slices.DeleteFunc(append(s.pinned.ListDamaged(), s.unpinned.ListDamaged()...), func(ref files.Ref) bool {
		return s.collector.isMarked(ref) && s.pins[ref] == nil
	}))
	counts := &s.record.counts
	awaitedCount := counts[StateAbsent] + counts[StateUnknown]
	status.MissingCount, status.LostCount = awaitedCount+counts[StateLost], min(s.record.overdueCount, awaitedCount)+counts[StateLost]
	status.IsDiskFull = s.config.IsRelay && time.Since(s.refusedAt) < diskFullDuration
	status.IsErasureOverdue = !s.collector.overdueAt.IsZero() && time.Now().After(s.collector.overdueAt)
	return status
}

// GetUnreplicatedBytes returns that field of GetStatus.
func (s *Service) GetUnreplicatedBytes() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.status.UnreplicatedBytes
}

// GetGrowthBytes returns a number whose changes are the growth of a relay's files. Its refill after a wipe or a loss is no growth.
func (s *Service) GetGrowthBytes() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.growthBytes + s.status.PinnedBytes
}

func (s *Service) admitDownload(byteCount int64) error {
	err := s.host.AdmitBytes(byteCount, false)
	if err != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.refusedAt = time.Now()
	}
	return err
}

// recordFile needs the mutex. It tells the peers of the first file.
func (s *Service) recordFile() {
	if s.recordUse(); !s.hasFiles {
		s.hasFiles = true
		for _, p := range s.peers {
			p.startQueries()
		}
	}
}

// recordUse needs the mutex.
func (s *Service) recordUse() {
	if !s.isInUse {
		s.isInUse = true
		s.startTask(&s.maintenanceTask, s.runMaintenance)
	}
}

// findStore returns the store that has the intact file, or nil.
func (s *Service) findStore(ref files.Ref) *files.Store {
	for _, store := range s.listStores() {
		if store.Has(ref) {
			return store
		}
	}
	return nil
}

func (s *Service) listStores() []*files.Store { return []*files.Store{s.pinned, s.unpinned} }

// fetch returns a download that is complete if the node has the file. It repairs a damaged file where that is. Pass it to closeDownload.
func (s *Service) fetch(ref files.Ref, options files.Options) (*files.Download, error) {
	s.placement.RLock()
	defer s.placement.RUnlock()
	if s.ctx.Err() != nil {
		return nil, fs.ErrClosed
	}
	store := s.findStore(ref)
	s.mutex.Lock()
	switch {
	case store != nil:
	case s.pins[ref] != nil, s.config.IsRelay && !s.unpinned.IsDamaged(ref):
		store = s.pinned
	default:
		store = s.unpinned
	}
	s.mutex.Unlock()
	return s.config.Exchange.Fetch(time.Now(), store, ref, options)
}

// closeDownload takes a result of fetch.
func (s *Service) closeDownload(ref files.Ref, download *files.Download) {
	_ = download.Close() // The exchange has synced what counts.
	if s.ctx.Err() != nil {
		return
	}
	s.mutex.Lock()
	s.recordFile()
	s.mutex.Unlock()
	if !s.config.IsRelay {
		s.unpinned.RemoveEmptyPartial(ref)
		s.touchCached(ref)
	} else if download.GetStatus().IsComplete {
		s.recordCopy(ref)
	}
}

// task runs a function on at most one goroutine, which exists only while there is work. Service.mutex guards it.
type task struct{ isRunning, isRequested bool }

// startTask needs the mutex. If t is running, run is called once more afterwards.
func (s *Service) startTask(t *task, run func()) {
	if t.isRequested = true; t.isRunning {
		return
	}
	t.isRunning = true
	s.startGoroutine(func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for t.isRequested && s.ctx.Err() == nil {
			t.isRequested = false
			s.mutex.Unlock()
			run()
			s.mutex.Lock()
		}
		t.isRunning = false
	})
}

// startGoroutine needs the mutex.
func (s *Service) startGoroutine(run func()) {
	if s.ctx.Err() == nil {
		s.tasks.Go(run)
	}
}

// notify needs the mutex.
func (s *Service) notify() {
	close(s.changed)
	s.changed = make(chan struct{})
}

// waitUntil calls holds under the mutex, after each change.
func (s *Service) waitUntil(ctx context.Context, holds func() bool) error {
	for {
		s.mutex.Lock()
		isDone, changed := holds(), s.changed
		s.mutex.Unlock()
		if isDone {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// sleep returns after duration or at event, which may be nil. It returns an error if ctx has ended.
func sleep(ctx context.Context, duration time.Duration, event <-chan struct{}) error {
	select {
	case <-time.After(duration):
	case <-event:
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}
