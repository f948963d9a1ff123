// Package dagkv is a peer-to-peer replicated key-value store on a Merkle-CRDT.
//
// Each write is a content-addressed block that links the writer's heads. A Node
// saves writes locally, without waiting for the network, and exchanges blocks
// with its peers in the background. Its visible state is always the merge of a
// gap-free history, and a broken transfer resumes, from any peer, where it stopped.
//
// Init creates a dataset once, on the fleet's first node. Open runs a replica of it,
// and one of each further dataset that the device is granted; see Node.Dataset.
package dagkv

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/norvane/dagkv/internal/dataset"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/instance"
	"github.com/norvane/dagkv/internal/keyvalue"
	"github.com/norvane/dagkv/internal/keywatch"
	"github.com/norvane/dagkv/internal/nodestatus"
	"github.com/norvane/dagkv/internal/overlay"
	"github.com/norvane/dagkv/internal/progress"
	"github.com/norvane/dagkv/internal/query"
	"github.com/norvane/dagkv/internal/statement"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/syncer"
	"github.com/norvane/dagkv/internal/watermark"
)

// relayCacheBytes sizes each cache of a relay, which serves hundreds of subscribers from it.
const relayCacheBytes = 32 << 20

// Node is one replica of one dataset. Its methods are safe for concurrent use.
type Node struct {
	*host
	// name is that of the dataset.
	name           string
	gate           *instance.Gate
	table          *keyvalue.Table
	expiredCursors keywatch.ExpiredCursors
	// runMutex guards the limits of downloads, which each run inherits. The run changes only under it.
	runMutex                                   sync.Mutex
	isLeaving, needsDownload, isDownloadPaused bool
	// watermark belongs to the current run.
	watermark *watermark.Tracker
	// endedSessions passes the last status of a session to a rebuild that is waiting for a peer.
	endedSessions chan syncer.PeerStatus

	options Options
	logger  *slog.Logger
	// mesh is nil while the dataset may not connect. Only heldNode.SetMode uses isUnlisted.
	mesh       atomic.Pointer[overlay.Mesh]
	isUnlisted bool
	// hasStatus tells the replica, which runs before the network starts, that it may call Status.
	hasStatus atomic.Bool
	// givenUpRun is the run in which ForceReady has found no block. BackupWithout may omit this dataset while that run has none.
	givenUpRun atomic.Pointer[instance.Run]
	// hasOverdueMembers is the result of trackReplacedMembers.
	hasOverdueMembers atomic.Bool
	// links maps the name of each connected peer to its *overlay.Link.
	links sync.Map
	// departedPeers has the status of each peer at the end of its last connection.
	departedPeers *lru.Cache[string, departedPeer]
	estimator     progress.Estimator
	healthTimers  nodestatus.HealthTimers
	directories   subdirectories

	// startClose ends gate.closing.
	startClose context.CancelCauseFunc
	tasks      sync.WaitGroup
}

// Init creates a new dataset in dataDirectory. Run it on the fleet's first node
// only: every other node starts from an empty directory and joins.
func Init(dataDirectory, credentialsFile string) error {
	if dataDirectory == "" || credentialsFile == "" {
		return fmt.Errorf("%w: the data directory and the credentials file are required", ErrInvalid)
	}
	credentials, err := identity.LoadCredentials(credentialsFile)
	if err != nil {
		return err
	}
	if err := checkNewDirectory(dataDirectory, credentialsFile); err != nil {
		return err
	}
	if (dataset.Directory{Root: layout.Directory{FS: fileutil.Disk, Path: dataDirectory}}).HasFurtherDatasets() {
		return fmt.Errorf("%w: %s", ErrDirectoryNotEmpty, dataDirectory)
	}
	_, isNew, err := initStore(dataDirectory, credentials.Name)
	if err == nil && !isNew {
		return fmt.Errorf("%w: %s", ErrDirectoryNotEmpty, dataDirectory)
	}
	return err
}

// initStore writes a genesis block, unless the store in directory has a block. It returns the store's genesis.
func initStore(directory, author string) (genesis BlockID, isNew bool, err error) {
	replicaStore, err := store.Open(store.Options{Directory: directory})
	if err != nil {
		return "", false, err
	}
	defer func() { err = errors.Join(err, replicaStore.Close()) }()
	if view := replicaStore.View(); view.End+view.StagedCount == 0 {
		if err, isNew = watermark.NewTracker(directory, author).Record(0), true; err == nil {
			err = syncer.CreateDataset(replicaStore, author, time.Now())
		}
	}
	return BlockID(replicaStore.View().Genesis.String()), isNew, err
}

// Open runs the replica in options.DataDirectory. An empty or restored directory
// answers ErrNotReady until it has caught up with its peers; see WaitUntilReady.
func Open(options Options) (*Node, error) {
	if options.DataDirectory == "" || options.CredentialsFile == "" {
		return nil, fmt.Errorf("%w: Options.DataDirectory and Options.CredentialsFile are required", ErrInvalid)
	}
	credentials, err := identity.LoadCredentials(options.CredentialsFile)
	if err != nil {
		return nil, err
	}
	options.SyncMode = cmp.Or(options.SyncMode, SyncFull)
	if err := validateSyncMode(options.SyncMode, credentials.Role); err != nil {
		return nil, err
	}
	if err := query.ValidateDefinitions(convertIndexes(options.Indexes)); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if options.ForceReady {
		options.Logger.Warn("force-ready is set, so a restored or wiped directory serves old data; omit it at the next start")
	}
	switch isRepaired, err := identity.SyncCredentialsCopy(options.CredentialsFile); {
	case isRepaired:
		options.Logger.Warn("the credentials file is damaged, and its copy replaces it", "file", options.CredentialsFile, "error", err)
	case err != nil:
		options.Logger.Info("the credentials file has no second copy", "error", err)
	}
	h := newHost(options, credentials)
	if err := h.resumeErasure(); err != nil {
		return nil, err
	}
	if err := h.root.openReplica(); err != nil {
		return nil, err
	}
	if err := h.start(); err != nil {
		return nil, errors.Join(err, h.root.Close())
	}
	return h.root, nil
}

// newNode returns a node that has no replica yet. It closes when parent ends.
func (h *host) newNode(parent context.Context, name string, options Options) *Node {
	n := &Node{host: h, name: name, options: options, logger: options.Logger, endedSessions: make(chan syncer.PeerStatus)}
	n.departedPeers, _ = lru.New[string, departedPeer](maxDepartedPeers) // It fails only for a size below 1.
	n.gate = &instance.Gate{DatasetName: name, Author: h.credentials.Name, DataDirectory: options.DataDirectory, ReadBudget: h.sharedBudget}
	n.table = keyvalue.NewTable(n.gate, h.scanGroups)
	n.gate.Closing, n.startClose = context.WithCancelCause(parent)
	return n
}

// openReplica opens the store, and starts a run on it.
func (n *Node) openReplica() error {
	if err := claimSubdirectories(n.options.DataDirectory); err != nil {
		return err
	}
	storeOptions := store.Options{Directory: n.options.DataDirectory, Author: n.credentials.Name, Logger: n.logger, LimitDivisor: n.getLimitDivisor()}
	if storeOptions.IsRelay = n.isRelay(); n.isRelay() && !n.isUnlistedRelay(n.credentials.Name) {
		storeOptions.CacheBytes, storeOptions.LiveCacheBytes = relayCacheBytes, relayCacheBytes
	}
	replicaStore, err := store.Open(storeOptions)
	if err != nil {
		return err
	}
	if n.directories, err = openSubdirectories(replicaStore, n.options.DataDirectory, n.isRelay() && n == n.root); err == nil && n.statements == nil {
		err = n.openRecords(replicaStore, n.directories, n.logger)
	}
	if err == nil {
		err = fileutil.MakeDirectory(fileutil.Disk, n.directories.network)
	}
	if err != nil {
		return errors.Join(err, replicaStore.Close())
	}
	n.watermark = watermark.NewTrackerAt(n.directories.watermark, n.credentials.Name)
	// Rebuild passes the directory's lock on only if it succeeds.
	if err = n.startFirstRun(replicaStore); err != nil && replicaStore.HasDamagedIndex() {
		err = replicaStore.Rebuild(n.gate.Closing, n.startFirstRun)
	}
	if err != nil {
		return errors.Join(err, replicaStore.Close())
	}
	n.setRunning(n, true)
	n.tasks.Go(n.runRebuilds)
	return nil
}

func (n *Node) startFirstRun(replicaStore *store.Store) error {
	isStale, err := n.checkWatermark(replicaStore)
	if err != nil {
		return err
	}
	if isStale {
		n.logger.Warn("this data directory is a copy or has been rolled back; recovering before serving", "directory", n.options.DataDirectory)
	}
	return n.startRun(replicaStore, Counters{})
}

// Close disconnects the peers and releases the data directory. Calls in progress end with ErrClosed.
// It closes all datasets, and has no effect on a Node that Dataset has returned for another one than the default.
func (n *Node) Close() error {
	if n != n.root {
		return nil
	}
	return n.closeOnce()
}

// stopReplica returns once nothing uses the store. Calls then fail with cause. It is idempotent.
func (n *Node) stopReplica(cause error) {
	n.setRunning(n, false)
	n.disconnect()
	// A rebuild in progress may start one more run.
	for isStopped := false; !isStopped; {
		run := n.gate.GetRun()
		run.Cancel(cause)
		stopped := make(chan struct{})
		go func() {
			n.tasks.Wait()
			close(stopped)
		}()
		select {
		case <-stopped:
			isStopped = true
		case <-run.Replaced:
		}
	}
	n.stopRun(n.gate.GetRun(), cause)
}

// WaitUntilReady returns once the node serves data. A new device that connects before its grant
// has reached it closes its empty default dataset. The call waits for the reopening if the grant has arrived by then.
func (n *Node) WaitUntilReady(ctx context.Context) error {
	for {
		_, changed := n.datasets.List()
		err := n.waitUntilRunIsReady(ctx)
		if n != n.root || !errors.Is(err, ErrUnknownDataset) || n.statements.Set.GetRights(n.describeSelf(), n.name).Access == statement.AccessNone {
			return err
		}
		if err := instance.WaitForEvent(ctx, n.gate.Closing, changed); err != nil {
			return err
		}
	}
}

func (n *Node) waitUntilRunIsReady(ctx context.Context) error {
	return n.gate.WaitAcrossRuns(ctx, func(run *instance.Run) error {
		// A select chooses at random if ctx has ended too.
		if run.Replica.State() != syncer.StateReady {
			if err := run.WaitFor(ctx, run.Replica.Ready()); err != nil {
				return err
			}
		}
		return context.Cause(run.Running)
	})
}
