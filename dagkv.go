// Package dagkv is a peer-to-peer replicated key-value store on a Merkle-CRDT.
//
// Each write is a content-addressed block that links the writer's heads. A Node
// saves writes locally, without waiting for the network, and exchanges blocks
// with its peers in the background. Its visible state is always the merge of a
// gap-free history, and a broken transfer resumes, from any peer, where it stopped.
//
// Init creates a dataset once, on the fleet's first node. Open runs a replica.
package dagkv

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/norvane/dagkv/internal/apitoken"
	"github.com/norvane/dagkv/internal/control"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/overlay"
	"github.com/norvane/dagkv/internal/progress"
	"github.com/norvane/dagkv/internal/revocation"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/syncer"
	"github.com/norvane/dagkv/internal/watermark"
)

// relayCacheBytes sizes each cache of a relay, which serves hundreds of subscribers from it.
const relayCacheBytes = 32 << 20

// Node is one replica. Its methods are safe for concurrent use.
type Node struct {
	// replicaRun changes under both storeGate and runMutex, so either suffices to read it.
	*replicaRun
	// runMutex also guards syncMode, which each run inherits.
	runMutex sync.Mutex
	syncMode SyncMode
	// watermark belongs to the current run.
	watermark *watermark.Tracker
	// endedSessions passes the last status of a session to a rebuild that is waiting for a peer.
	endedSessions chan syncer.PeerStatus

	options     Options
	credentials *identity.Credentials
	logger      *slog.Logger
	overlay     *overlay.Overlay
	// startedOverlay is overlay for the replica, which runs before the network starts.
	startedOverlay atomic.Pointer[overlay.Overlay]
	// links maps the name of each connected peer to its *overlay.Link.
	links sync.Map
	// departedPeers has the status of each peer at the end of its last connection.
	departedPeers *lru.Cache[string, departedPeer]
	estimator     progress.Estimator
	healthTimers  healthTimers
	readBudget    *readBudget
	patchQueue    patchQueue
	patchWriters  *patchWriters
	directories   subdirectories
	revocations   *revocation.Store
	tokens        *apitoken.Store

	// closing is done once Close is called. storeGate is held for reading by
	// each call into the store, and for writing as a run starts or stops.
	closing    context.Context
	startClose context.CancelCauseFunc
	storeGate  sync.RWMutex
	tasks      sync.WaitGroup
	closeOnce  func() error
}

// Init creates a new dataset in dataDirectory. Run it on the fleet's first node
// only: every other node starts from an empty directory and joins.
func Init(dataDirectory, credentialsFile string) (err error) {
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
	replicaStore, err := store.Open(store.Options{Directory: dataDirectory})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, replicaStore.Close()) }()
	if view := replicaStore.View(); view.End+view.StagedCount > 0 {
		return fmt.Errorf("%w: %s", ErrDirectoryNotEmpty, dataDirectory)
	}
	if err := watermark.NewTracker(dataDirectory, credentials.Name).Record(0); err != nil {
		return err
	}
	return syncer.CreateDataset(replicaStore, credentials.Name, time.Now())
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
	if err := claimSubdirectories(options.DataDirectory); err != nil {
		return nil, err
	}
	n := &Node{credentials: credentials, logger: options.Logger, readBudget: newReadBudget(credentials.Role == identity.RoleRelay)}
	n.options, n.endedSessions = options, make(chan syncer.PeerStatus)
	n.syncMode, n.patchWriters = options.SyncMode, newPatchWriters()
	n.tokens = apitoken.NewStore(fileutil.Disk, filepath.Join(options.DataDirectory, control.DirectoryName))
	n.departedPeers, _ = lru.New[string, departedPeer](maxDepartedPeers) // It fails only for a size below 1.
	if n.logger == nil {
		n.logger = slog.New(slog.DiscardHandler)
	}
	if options.ForceReady {
		n.logger.Warn("force-ready is set, so a restored or wiped directory serves old data; omit it at the next start")
	}
	storeOptions := store.Options{Directory: options.DataDirectory, Author: credentials.Name, Logger: n.logger}
	if credentials.Role == identity.RoleRelay {
		storeOptions.CacheBytes, storeOptions.LiveCacheBytes = relayCacheBytes, relayCacheBytes
		storeOptions.IsRelay = true
	}
	replicaStore, err := store.Open(storeOptions)
	if err != nil {
		return nil, err
	}
	if n.directories, err = openSubdirectories(replicaStore, credentials.Role == identity.RoleRelay); err == nil {
		err = n.openRevocations(replicaStore)
	}
	if err != nil {
		return nil, errors.Join(err, replicaStore.Close())
	}
	n.watermark = watermark.NewTrackerAt(n.directories.watermark, credentials.Name)
	n.closing, n.startClose = context.WithCancelCause(context.Background())
	n.closeOnce = sync.OnceValue(n.close)
	// Rebuild passes the directory's lock on only if it succeeds.
	if err = n.startFirstRun(replicaStore); err != nil && replicaStore.HasDamagedIndex() {
		err = replicaStore.Rebuild(n.closing, n.startFirstRun)
	}
	if err != nil {
		return nil, errors.Join(err, replicaStore.Close())
	}
	if err := n.startNetwork(options); err != nil {
		return nil, errors.Join(err, n.Close())
	}
	n.tasks.Go(n.runRebuilds)
	return n, nil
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
func (n *Node) Close() error { return n.closeOnce() }

func (n *Node) close() (err error) {
	n.startClose(ErrClosed)
	fileutil.SetSyncStalled(n.options.DataDirectory, false)
	if n.overlay != nil {
		err = n.overlay.Close()
	}
	n.tasks.Wait()
	n.tokens.Close()
	n.stopRun(n.getRun(), ErrClosed)
	n.storeGate.Lock()
	defer n.storeGate.Unlock()
	return errors.Join(err, n.store.Close())
}

// WaitUntilReady returns once the node serves data.
func (n *Node) WaitUntilReady(ctx context.Context) error {
	return n.waitAcrossRuns(ctx, func(run *replicaRun) error {
		// A select chooses at random if ctx has ended too.
		if run.replica.State() != syncer.StateReady {
			if err := run.waitFor(ctx, run.replica.Ready()); err != nil {
				return err
			}
		}
		return context.Cause(run.running)
	})
}

// useNode keeps Close from returning while use runs. use must not call it again.
func (n *Node) useNode(use func() error) error {
	n.storeGate.RLock()
	defer n.storeGate.RUnlock()
	if n.closing.Err() != nil {
		return ErrClosed
	}
	return use()
}

// useStore is useNode for calls that need the store to be open.
func (n *Node) useStore(use func() error) error {
	return n.useNode(func() error {
		if n.running.Err() != nil {
			return context.Cause(n.running)
		}
		err := use()
		if fileutil.IsOutOfDescriptors(err) && !errors.Is(err, ErrStorage) {
			return fmt.Errorf("%w: %w", ErrBusy, store.ErrOutOfDescriptors)
		}
		return n.store.ClassifyError(err)
	})
}

// useData is useStore for calls that read or write user data.
func (n *Node) useData(ctx context.Context, use func() error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	return n.useStore(func() error {
		if state := n.replica.State(); state != syncer.StateReady {
			return fmt.Errorf("%w: it is %s, and serves data once it has caught up with its peers", ErrNotReady, state)
		}
		return use()
	})
}
