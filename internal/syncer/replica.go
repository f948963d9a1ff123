// Package syncer keeps a store in sync with its peers.
//
// A Replica and its Sessions hold all protocol logic and take the time as an
// argument. They do no network I/O and need no goroutines, so production
// (driver.go) and the simulator drive the same code.
package syncer

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/attachment"
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/download"
	"github.com/norvane/dagkv/internal/files"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/layer"
	"github.com/norvane/dagkv/internal/layersync"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/purgeproof"
	"github.com/norvane/dagkv/internal/readiness"
	"github.com/norvane/dagkv/internal/schedule"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/transfer"
	"github.com/norvane/dagkv/internal/tree"
	"github.com/norvane/dagkv/internal/wire"
)

// checkInterval paces timeouts, offers and scheduling.
const checkInterval = 200 * time.Millisecond

// obsoleteCacheName is a directory of Config.Directory in which earlier releases kept the chunks that they sent.
const obsoleteCacheName = "snapshot-cache"

// Config configures a Replica.
type Config struct {
	Name    string
	IsRelay bool
	Store   *store.Store
	// Resources, if set, are shared with the replicas of other datasets.
	Resources *transfer.Resources
	// FS and Directory hold partly received blocks and snapshots.
	FS        vfs.FS
	Directory string
	// SegmentDirectory holds a relay's encoded segments of the log.
	SegmentDirectory string
	// LayerDirectory holds the layers that a relay serves. Without it, the relay has none.
	LayerDirectory string
	// RunID is a random number that differs in each run of the process.
	RunID uint64
	// ExpectsInbound makes a joining or recovering node wait for peers that dial it.
	ExpectsInbound bool
	// ForceReady skips the wait of a joining or recovering node.
	ForceReady bool
	// FleetID identifies the CA whose revocations IsRevoked reports.
	FleetID string
	// PreviouslyRevoked has the names that the previous CA had revoked, at the first start under a new one.
	PreviouslyRevoked []string
	// IsRevoked and GetHealth may be nil. IsRevoked must not block or call the replica.
	IsRevoked func(name string) bool
	// IsUnlistedRelay is readiness.Identity.IsUnlisted, under the same rules.
	IsUnlistedRelay func(name string) bool
	// IsStayingRelay, under the same rules, reports whether a relay holds the dataset and is not leaving it.
	IsStayingRelay func(name string) bool
	// HasOnlyTabletAddresses, under the same rules, reports whether no seed and no learned address may be that of a relay.
	HasOnlyTabletAddresses func() bool
	// GetHealth returns what the relays report for this node. Only Tick calls it.
	GetHealth func(now time.Time) readiness.OwnHealth
	// Release is the version of dagkv that they report.
	Release string
	// SnapshotMinBytes is the least backlog for which a relay offers a snapshot instead of blocks that it has.
	// At 0 a node neither offers nor accepts that. It still exchanges state where no peer has the blocks.
	SnapshotMinBytes int64
	// RetentionBytes is the size to which the node prunes its log. At 0 it never prunes, unless it has a RetentionAge.
	RetentionBytes int64
	// RetentionAge, unless it is 0, is the age at which the node prunes a block and erases the values that it has superseded.
	RetentionAge time.Duration
	// EraseDerived, if set, ends each erasure. It removes the caller's copies of the values that the blocks below log position end have superseded.
	EraseDerived func(ctx context.Context, end uint64) error
	// TombstoneRetention is the age at which a relay purges a tombstone. At 0 it never does.
	TombstoneRetention time.Duration
	// Signer signs the purges of a relay, and verifies those that a tablet forwards.
	Signer purgeproof.Signer
	// IsPurgerPaused may be nil. It is for simulation.
	IsPurgerPaused func() bool
	// OnPackIngested may be nil. It is for simulation, and gets the blocks of each fetched pack and the number of its duplicates.
	OnPackIngested func(hashes []block.Hash, duplicateCount int)
	// Synchronous reads blocks and writes log records without goroutines or timeouts, for simulation.
	Synchronous bool
	// DictionaryEditBytes replaces pack.DictionaryEditBytes unless it is 0, for simulation.
	DictionaryEditBytes int
	// SegmentBlocks replaces the size of a segment unless it is 0, for simulation.
	SegmentBlocks uint64
	// CutBlocks replaces the interval between two cuts unless it is 0, for tests.
	CutBlocks uint64
	// UsesAllEdits uses edits however little they save, for simulation.
	UsesAllEdits bool
	// OffersAllLayers does the same for layers.
	OffersAllLayers bool
	// OmittedCapabilities makes the node act like a build without them, for simulation.
	OmittedCapabilities []wire.Capability
	Logger              *slog.Logger
}

func (c *Config) listCapabilities() []wire.Capability {
	return slices.DeleteFunc(wire.ListCapabilities(), func(capability wire.Capability) bool { return slices.Contains(c.OmittedCapabilities, capability) })
}

// Replica is the sync state of one node.
type Replica struct {
	config    Config
	store     *store.Store
	logger    *slog.Logger
	logs      logQueue
	startedAt time.Time

	server       *transfer.Server
	partials     *transfer.PartialSet
	dictionaries pack.DictionarySet
	files        *files.Exchange
	layerClient  *layersync.Client
	attachments  *attachment.Service
	// layers is nil unless this node serves layers. libraryRequests signals that it has work.
	layers          *layer.Library
	libraryRequests chan struct{}

	totals totals
	ticked tickSignal
	// isRestoringWrites is the last result of Store.NeedsCarry. abandonedCount is Status.AbandonedBlocks.
	isRestoringWrites atomic.Bool
	abandonedCount    atomic.Uint64
	// withholdsState is set by SetFaults.
	withholdsState atomic.Bool
	// isDownloadPaused is set by SetDownloadsPaused.
	isDownloadPaused atomic.Bool

	// writers has the *frameWriter of each running Serve as a key.
	writers sync.Map
	// isTickDeferred holds while Run sleeps past the next check.
	isTickDeferred                    atomic.Bool
	snapshotFiles                     snapshotFiles
	snapshotServer                    snapshotServer
	eraser                            eraser
	forecaster                        diskForecaster
	record                            fleetRecord
	purger                            purger
	forgetter                         forgetter
	digester                          stateDigester
	maintenanceRequests, tickRequests chan struct{}
	maintenanceMutex                  sync.Mutex
	// maintainedAt is the last call of Maintain that did more than merge layers.
	maintainedAt       time.Time
	carrierReplacement carrierReplacement

	// mutex guards the fields below and the control state of every session. The store's merge hook takes it, so it is
	// never held while committing. Its holder uses no socket and no file. It looks blocks up in the index only while the
	// replica is not ready or awaits a block that a peer could not send.
	mutex    sync.Mutex
	sessions []*Session
	// sessionsByName has the newest session of each peer.
	sessionsByName  map[string]*Session
	scheduler       *schedule.Scheduler
	snapshotClient  *download.Client
	readiness       readinessDriver
	ownPause        ownPause
	devices         deviceDriver
	rows            rowDriver
	upload          uploadState
	repair          repairClient
	fill            fillClient
	carryover       carryover
	connectionSizes connectionSizes
	deltas          deltaTotals
	gaps            gapTracker
	waiters         []*blockWaiter
	relayQueries    relayQueryState
	surplus         surplusCheck
	pruning         pruning
	verifier        verifier
	undecided       undecidedState
	endorsement     endorsement
	space           spaceState
	hints           fetchHints
	pacers          pacerSet

	tree         *tree.Tree
	endHistory   endHistory
	isUploadOnly bool
	isMetered    bool
	// upstream is the session of the tree's upstream edge, or nil.
	upstream *Session

	// generation is that of the view that the sessions' positions refer to.
	generation          uint64
	nextCheck, lastTick time.Time
	// isTickPending says that the last tick came too soon after lastTick, and did nothing.
	isTickPending bool
	// isScheduleStale says that a change awaits updateSchedule, which Tick calls at nextSchedule.
	isScheduleStale bool
	nextSchedule    time.Time
}

// New returns the replica of config.Store. Tick must then be called as it asks.
func New(now time.Time, config Config) (*Replica, error) {
	if config.RetentionAge > 0 && config.RetentionBytes == 0 {
		config.RetentionBytes = unlimitedRetentionBytes
	}
	removals := &fileutil.RemovalFS{FS: config.FS}
	config.FS = removals
	r := &Replica{
		config: config, store: config.Store, logger: config.Logger,
		eraser:              eraser{removals: removals},
		startedAt:           now,
		files:               files.NewExchange(),
		verifier:            verifier{peers: make(map[string]*peerVerification)},
		forgetter:           forgetter{prunedEnd: config.Store.View().GetPrunedEnd()},
		totals:              totals{initialSnapshotCount: config.Store.View().SnapshotCount},
		scheduler:           schedule.New(config.IsRelay),
		connectionSizes:     make(connectionSizes),
		sessionsByName:      make(map[string]*Session),
		gaps:                gapTracker{records: make(map[block.Ref]gapRecord)},
		tickRequests:        make(chan struct{}, 1),
		pacers:              makePacerSet(),
		tree:                tree.New(now, config.Name, config.IsRelay),
		generation:          config.Store.View().Generation,
		maintenanceRequests: make(chan struct{}, 1),
	}
	r.snapshotClient = download.NewClient(now, downloadHost{r}, config.IsRelay)
	if r.logger == nil {
		r.logger = slog.New(slog.DiscardHandler)
	} else if !config.Synchronous {
		r.logs.handler = r.logger.Handler()
		r.logger = slog.New(queuedHandler{r.logs.handler, &r.logs})
	}
	r.server = transfer.NewServer(transfer.Config{
		Store: r.store, IsRelay: config.IsRelay, Resources: config.Resources, Synchronous: config.Synchronous, FS: config.FS, SegmentDirectory: config.SegmentDirectory,
		DictionaryEditBytes: config.DictionaryEditBytes, SegmentBlocks: config.SegmentBlocks, UsesAllEdits: config.UsesAllEdits, Logger: r.logger,
	})
	var err error
	if r.partials, err = transfer.OpenPartialSet(config.FS, config.FS.PathJoin(config.Directory, "blocks")); err != nil {
		return nil, err
	}
	if err := r.openRecord(); err != nil {
		return nil, err
	}
	if err := r.acceptRebuild(); err != nil {
		return nil, err
	}
	if err := r.openLayerClient(now); err != nil {
		return nil, err
	}
	if err := errors.Join(r.loadReadiness(), r.resumeDownload(now), config.FS.RemoveAll(config.FS.PathJoin(config.Directory, obsoleteCacheName))); err != nil {
		return nil, err
	}
	_ = r.store.FindUndecidedCarriers()                // A full disk must not prevent a start, and a state merge finds them too.
	r.upload.recordedBytes = r.store.View().LocalBytes // Those of a rebuild are of unknown age.
	r.updateUploadMeter(now, r.store.View())
	r.saveRecord(now)
	r.openLibrary()
	r.store.SetMergeHook(r.recordMerge)
	r.isRestoringWrites.Store(r.store.NeedsCarry())
	r.updateHints()
	return r, nil
}

// GetFiles returns the exchange of content-addressed files on the replica's sessions.
func (r *Replica) GetFiles() *files.Exchange { return r.files }

// SetFaults makes reads of the withheld blocks for peers fail, or hang if stall is set. It replaces earlier faults.
// The node serves no state meanwhile, which would have the effects of those blocks.
func (r *Replica) SetFaults(withheld []block.Hash, stall bool) {
	// The state is withheld first and released last, so it is never served beside a withheld block.
	if len(withheld) > 0 {
		r.withholdsState.Store(true)
	}
	r.server.SetFaults(withheld, stall)
	r.withholdsState.Store(len(withheld) > 0)
}

// SetLostBlocks is SetFaults for a node that goes on serving state, as after damage that no peer can repair.
func (r *Replica) SetLostBlocks(lost []block.Hash) {
	r.server.SetFaults(lost, false)
	r.withholdsState.Store(false)
}

// Close releases the store. All sessions must be closed.
func (r *Replica) Close() {
	r.server.Close()
	r.layerClient.Close()
	if r.layers != nil {
		r.layers.Close()
	}
	_ = r.digester.closePin() // A pin only reads.
	r.closePins(func(*pinnedView) bool { return true })
	if saved := r.snapshotFiles.download; saved != nil {
		_ = saved.Close() // It resumes from the last successful save.
	}
	r.saveRecord(time.Time{})
	_ = r.saveDevices(r.store) // Other devices have the records too.
	r.logs.writer.Wait()
}

// IsLocked reports whether the mutex is held, for a simulation on one goroutine.
func (r *Replica) IsLocked() bool {
	if !r.mutex.TryLock() {
		return true
	}
	r.mutex.Unlock()
	return false
}

func (r *Replica) countSessions(matches func(*Session) bool) (count int) {
	for _, s := range r.sessions {
		if matches(s) {
			count++
		}
	}
	return count
}

// Tick does the work that is due. One goroutine calls it, whenever the store
// has a new view, and at the latest at the time that it returns.
func (r *Replica) Tick(now time.Time) time.Time {
	next, isCheckDue := r.tickSessions(now)
	r.tickStorage(now, isCheckDue)
	r.files.Flush(now)
	return next
}

// tickSessions is the part of Tick that sends keepalives and pushes, so it commits nothing.
// It visits every session, and is spaced like updateSchedule, however many commits ask for it.
func (r *Replica) tickSessions(now time.Time) (next time.Time, isCheckDue bool) {
	defer r.ticked.notify()
	if r.config.IsRelay {
		r.store.ObserveClock()
	}
	r.lookUpHeads(func() []announcement {
		if now.Before(r.nextCheck) || now.Before(r.getEarliestTick()) {
			return nil
		}
		return r.listAnnouncements(func(*Session) bool { return true })
	})
	view := r.store.View()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isTickPending = now.Before(r.getEarliestTick()); r.isTickPending {
		return r.getEarliestTick(), false
	}
	r.lastTick = now
	r.ownPause.update(now)
	r.rows.commits.run(r.store.View())
	isCheckDue = !now.Before(r.nextCheck)
	if (r.updateSpace(now) || r.isScheduleStale && !now.Before(r.nextSchedule)) && !isCheckDue {
		r.updateSchedule(now)
	}
	if isCheckDue {
		r.nextCheck = now.Add(checkInterval)
		r.runPeriodicChecks(now)
	}
	r.updateUploadMeter(now, r.store.View())
	next = r.pushLive(now, view)
	if r.isScheduleStale && r.nextSchedule.Before(next) {
		next = r.nextSchedule
	}
	r.abortStaleSessions(view)
	for _, s := range r.sessions {
		s.requestConfirmation(now)
		s.announceCounts(now, view)
	}
	return next, isCheckDue
}

// getEarliestTick returns the time before which tickSessions does nothing.
func (r *Replica) getEarliestTick() time.Time {
	if len(r.sessions) < minCoalescedSessions {
		return time.Time{}
	}
	return r.lastTick.Add(time.Duration(len(r.sessions)) * scheduleIntervalPerSession)
}

// tickStorage is the part of Tick that commits, and so waits for any checkpoint or fsync. It takes the mutex itself.
func (r *Replica) tickStorage(now time.Time, isCheckDue bool) {
	defer r.ticked.notify()
	r.updateReadiness(now)
	r.updateHints()
	if isCheckDue {
		r.updateDevices(now)
	}
}

// isIdle reports whether only keepalives and announcements are pending.
func (r *Replica) isIdle() bool {
	return r.State() == StateReady && !r.isDownloading() && !r.fill.isActive &&
		r.store.View().MissingCount+len(r.gaps.awaited)+len(r.waiters) == 0 &&
		!slices.ContainsFunc(r.sessions, func(s *Session) bool {
			isSettled := s.fetch.Phase() == schedule.PhaseFollowing || s.fetch.Phase() == schedule.PhaseIdle && (s.fetch.Relation == RelationStandby || !s.mayFetch())
			// The tree measures the upstream's lag from check to check, by the offers as of the previous one.
			awaitsOffer := s.fetch.Offer.HasNewBlocks && s.fetch.IsEligible
			return !isSettled || awaitsOffer || s.delay.isDeferred || s.snapshot.request != nil || len(s.device.pendingSlots) > 0
		})
}

// abortStaleSessions ends the sessions once their log positions are void. They reconnect at once.
func (r *Replica) abortStaleSessions(view *store.View) {
	if view.Generation <= r.generation {
		return
	}
	r.generation, r.carryover.discoveries = view.Generation, nil
	for _, s := range r.sessions {
		s.abort(errors.New("reconnecting after a failed fsync"))
	}
}

func (r *Replica) runPeriodicChecks(now time.Time) {
	r.checkLiveness(now)
	for _, s := range r.sessions {
		s.reportDelay(now)
		s.checkAnnouncement(now, false)
		if err := s.checkDataset(); err != nil {
			s.abort(err)
		}
		if s.snapshot.request != nil || s.fill.served.isCheckDue(now) || s.standingProbe.isDue(now) {
			s.driver.Wake()
		}
		s.evaluateOffer(now)
		s.updateLag()
		if s.fetch.Phase() != schedule.PhaseIdle {
			s.updateDeltas()
		}
		s.askAboutHoles()
		s.endRefusalBackoff(now)
		s.reviewBacklog(now)
	}
	if !now.Before(r.gaps.nextCheck) {
		r.queryDistantRelay()
	}
	r.updateSurplus(now)
	r.checkRows(now)
	r.checkGaps(now)
	r.reviewSender(now)
	r.updateVerification(now)
	r.askAboutUndecided()
	r.checkEndorsements(now)
	r.adaptUploadInterval(now)
	r.askAboutPruning(now)
	r.updateFill(now)
	r.files.Tick(now)
	r.updateSchedule(now)
}

// updateSchedule brings the tree and the fetches in line with what is known.
func (r *Replica) updateSchedule(now time.Time) {
	r.isScheduleStale, r.nextSchedule = false, now.Add(time.Duration(len(r.sessions))*scheduleIntervalPerSession)
	if r.isTickDeferred.CompareAndSwap(true, false) {
		sendSignal(r.tickRequests)
	}
	previous := r.upstream
	if r.updateTree(now); r.upstream != previous {
		r.logUpstream()
		if previous != nil && previous.edge.IsLagging() {
			r.scheduler.RecordAvoidedUpstream(now)
		}
		if r.upstream != nil {
			r.totals.sourceChanges.Add(1)
			r.files.SetUpstream(r.upstream.peer.Name)
		}
		// Their pacers have changed.
		for _, s := range []*Session{previous, r.upstream} {
			if s != nil && !s.hasFailed {
				s.driver.Wake()
			}
		}
	}
	r.updateDownload(now)
	for _, action := range r.scheduler.Decide(now) {
		r.findSession(action.Peer).runAction(now, action)
	}
}
