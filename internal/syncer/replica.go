// Package syncer keeps a store in sync with its peers.
//
// A Replica and its Sessions hold all protocol logic and take the time as an
// argument. They do no network I/O and need no goroutines, so production
// (driver.go) and the simulator drive the same code.
package syncer

import (
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/schedule"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/transfer"
	"github.com/norvane/dagkv/internal/tree"
)

// checkInterval paces timeouts, offers and scheduling.
const checkInterval = 200 * time.Millisecond

// Config configures a Replica.
type Config struct {
	Name    string
	IsRelay bool
	Store   *store.Store
	// FS and Directory hold partly received blocks and snapshots.
	FS        vfs.FS
	Directory string
	// RunID is a random number that differs in each run of the process.
	RunID uint64
	// ExpectsInbound makes a joining or recovering node wait for peers that dial it.
	ExpectsInbound bool
	// ForceReady skips the wait of a joining or recovering node.
	ForceReady bool
	// IsRevoked and GetHealth may be nil. IsRevoked must not block or call the replica.
	IsRevoked func(name string) bool
	// GetHealth returns the health code that the relays report for this node, or "" if it is current.
	GetHealth func() string
	// Release is the version of dagkv that they report.
	Release string
	// SnapshotMinBytes is the least backlog for which a relay offers a snapshot instead of blocks that it has.
	// At 0 a node neither offers nor accepts that. It still exchanges state where no peer has the blocks.
	SnapshotMinBytes int64
	// RetentionBytes is the size to which the node prunes its log. At 0 it never prunes.
	RetentionBytes int64
	// Synchronous reads blocks without goroutines or timeouts, for simulation.
	Synchronous bool
	// DictionaryEditBytes replaces pack.DictionaryEditBytes unless it is 0, for simulation.
	DictionaryEditBytes int
	// EditsAllLivePacks uses edits however little they save, for simulation.
	EditsAllLivePacks bool
	Logger            *slog.Logger
}

// Replica is the sync state of one node.
type Replica struct {
	config    Config
	store     *store.Store
	logger    *slog.Logger
	startedAt time.Time

	server       *transfer.Server
	partials     *transfer.PartialSet
	dictionaries pack.DictionarySet

	totals totals
	// withholdsState is set by SetFaults.
	withholdsState atomic.Bool

	// isTickDeferred holds while Run sleeps past the next check.
	isTickDeferred                    atomic.Bool
	snapshotClient                    snapshotClient
	snapshotServer                    snapshotServer
	maintenanceRequests, tickRequests chan struct{}

	// mutex guards the fields below and the control state of every session. The
	// store's merge hook takes it, so it is never held while committing.
	mutex    sync.Mutex
	sessions []*Session
	// sessionsByName has the newest session of each peer.
	sessionsByName map[string]*Session
	scheduler      *schedule.Scheduler
	readiness      readinessDriver
	devices        deviceDriver
	upload         uploadState
	repair         repairClient
	orphans        orphanState
	carryover      carryover
	deltaBackoff   deltaBackoff
	gaps           gapTracker
	waiters        []*blockWaiter
	pruning        pruning
	space          spaceState
	stateNeeds     stateNeeds
	pacers         pacerSet

	tree         *tree.Tree
	isUploadOnly bool
	// upstream is the session of the tree's upstream edge, or nil.
	upstream *Session

	// generation is that of the view that the sessions' positions refer to.
	generation uint64
	nextCheck  time.Time
}

// New returns the replica of config.Store. Tick must then be called as it asks.
func New(now time.Time, config Config) (*Replica, error) {
	r := &Replica{
		config: config, store: config.Store, logger: config.Logger,
		startedAt:           now,
		scheduler:           schedule.New(config.IsRelay),
		sessionsByName:      make(map[string]*Session),
		gaps:                gapTracker{records: make(map[block.Ref]gapRecord)},
		stateNeeds:          make(stateNeeds),
		tickRequests:        make(chan struct{}, 1),
		pacers:              makePacerSet(),
		tree:                tree.New(now, config.Name, config.IsRelay),
		generation:          config.Store.View().Generation,
		maintenanceRequests: make(chan struct{}, 1),
	}
	if r.logger == nil {
		r.logger = slog.New(slog.DiscardHandler)
	}
	r.server = transfer.NewServer(transfer.Config{
		Store: r.store, IsRelay: config.IsRelay, Synchronous: config.Synchronous,
		DictionaryEditBytes: config.DictionaryEditBytes, EditsAllLivePacks: config.EditsAllLivePacks, Logger: r.logger,
	})
	var err error
	if r.partials, err = transfer.OpenPartialSet(config.FS, config.FS.PathJoin(config.Directory, "blocks")); err != nil {
		return nil, err
	}
	if err := r.acceptSalvage(); err != nil {
		return nil, err
	}
	if err := errors.Join(r.loadDevices(), r.loadReadiness(), r.resumeDownload(now), config.FS.RemoveAll(r.getCacheDirectory())); err != nil {
		return nil, err
	}
	r.upload.recordedBytes = r.store.View().LocalBytes // Those of a salvage are of unknown age.
	r.updateUploadMeter(now, r.store.View())
	r.store.SetMergeHook(r.recordMerge)
	r.startOrphanPass()
	return r, nil
}

// SetFaults makes reads of the withheld blocks for peers fail, or hang if stall is set. It replaces earlier faults.
// The node serves no state meanwhile, which would have the effects of those blocks.
func (r *Replica) SetFaults(withheld []block.Hash, stall bool) {
	r.withholdsState.Store(len(withheld) > 0)
	r.server.SetFaults(withheld, stall)
}

// SetLostBlocks is SetFaults for a node that goes on serving state, as after damage that no peer can repair.
func (r *Replica) SetLostBlocks(lost []block.Hash) {
	r.server.SetFaults(lost, false)
	r.withholdsState.Store(false)
}

// Close releases the store. All sessions must be closed.
func (r *Replica) Close() {
	r.server.Close()
	r.closePins(func(*pinnedView) bool { return true })
	if download := r.snapshotClient.download; download != nil {
		_ = download.Close() // It resumes from the last successful save.
	}
	_ = r.saveDevices(r.store) // Other devices have the records too.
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
	view := r.store.View()
	r.mutex.Lock()
	isCheckDue := !now.Before(r.nextCheck)
	if r.updateSpace(now) && !isCheckDue {
		r.updateSchedule(now)
	}
	if isCheckDue {
		r.nextCheck = now.Add(checkInterval)
		r.runPeriodicChecks(now)
	}
	r.updateUploadMeter(now, r.store.View())
	next := r.pushLive(now, view)
	r.abortStaleSessions(view)
	for _, s := range r.sessions {
		s.sendForks()
		s.answerConfirmation()
	}
	r.mutex.Unlock()

	r.updateReadiness(now)
	if isCheckDue {
		r.updateDevices(now)
	}
	return next
}

// isIdle reports whether only keepalives and announcements are pending.
func (r *Replica) isIdle() bool {
	return r.State() == StateReady && r.snapshotClient.step == stepNone && r.store.View().MissingCount == 0 && len(r.waiters) == 0 &&
		!slices.ContainsFunc(r.sessions, func(s *Session) bool {
			isSettled := s.fetch.Phase() == schedule.PhaseFollowing || s.fetch.Phase() == schedule.PhaseIdle && (s.fetch.Relation == RelationStandby || r.isUploadOnly)
			return !isSettled || s.delay.isDeferred || len(s.gaps.watched) > 0 || s.snapshot.request != nil || len(s.device.pendingSlots) > 0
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
	r.scheduler.ExpireClaims(now)
	r.checkLiveness(now)
	for _, s := range r.sessions {
		s.reportDelay(now)
		if now.Sub(s.offer.sentAt) >= announceInterval {
			s.sendAnnouncement(now)
		}
		if err := s.checkDataset(); err != nil {
			s.abort(err)
		}
		if len(s.gaps.watched) > 0 && !now.Before(s.gaps.nextCheck) || s.snapshot.request != nil {
			s.driver.Wake()
		}
		s.evaluateOffer(now)
		s.updateLag()
		if s.fetch.Phase() != schedule.PhaseIdle {
			s.updateDeltas()
		}
		s.checkConfirmation(now)
		s.checkLegacyHorizon()
		s.endRefusalBackoff(now)
	}
	if !now.Before(r.gaps.nextSubscription) {
		r.gaps.nextSubscription = now.Add(gapSubscriptionInterval)
		r.subscribeToGaps()
		r.queryDistantRelay()
		r.crossGaps(now)
	}
	r.requestExactState(now)
	r.adaptUploadInterval(now)
	r.askAboutPruning(now)
	r.updateSchedule(now)
}

// updateSchedule brings the tree and the fetches in line with what is known.
func (r *Replica) updateSchedule(now time.Time) {
	if r.isTickDeferred.CompareAndSwap(true, false) {
		sendSignal(r.tickRequests)
	}
	previous := r.upstream
	if r.updateTree(now); r.upstream != previous {
		r.logUpstream()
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
