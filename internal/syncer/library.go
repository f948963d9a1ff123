package syncer

import (
	"context"
	"runtime"
	"time"

	"github.com/norvane/dagkv/internal/layer"
	"github.com/norvane/dagkv/internal/wire"
)

// librarySlots limits how many of a process's datasets work on their layers at once, and so the cores and the memory that they take.
var librarySlots = make(chan struct{}, max(2, runtime.GOMAXPROCS(0)/4))

// libraryTurn is how long one dataset keeps its slot.
const libraryTurn = 10 * time.Second

// openLibrary gives layers to a relay that offers state.
func (r *Replica) openLibrary() {
	config := &r.config
	if !config.IsRelay || config.LayerDirectory == "" {
		return
	}
	if config.SnapshotMinBytes == 0 {
		_ = config.FS.RemoveAll(config.LayerDirectory) // An erasure retries the removals of this file system.
		return
	}
	r.libraryRequests = make(chan struct{}, 1)
	r.layers = layer.Open(layer.Config{
		Store: r.store, FS: config.FS, Directory: config.LayerDirectory, Exchange: r.files, Wake: func() { sendSignal(r.libraryRequests) },
		RunID: config.RunID, CutBlocks: config.CutBlocks, RetentionAge: config.RetentionAge, Logger: r.logger,
	})
}

// maintainLibrary is the part of Maintain for layers. Outside a simulation, runLibrary does the work.
func (r *Replica) maintainLibrary(ctx context.Context, now time.Time) (more bool) {
	if r.layers != nil && r.config.Synchronous {
		return r.stepLibrary(ctx, now)
	}
	sendSignal(r.libraryRequests)
	return false
}

func (r *Replica) runLibrary(ctx context.Context) {
	for r.layers != nil {
		select {
		case <-ctx.Done():
			return
		case <-r.libraryRequests:
		}
		select {
		case <-ctx.Done():
			return
		case librarySlots <- struct{}{}:
		}
		more := true
		for start := time.Now(); more && ctx.Err() == nil && time.Since(start) < libraryTurn; {
			more = r.stepLibrary(ctx, time.Now())
		}
		if <-librarySlots; more {
			sendSignal(r.libraryRequests)
		}
	}
}

// stepLibrary does one step of building or copying layers, and announces the result.
func (r *Replica) stepLibrary(ctx context.Context, now time.Time) (more bool) {
	// A relay that is not ready would take its own layers for those of another history.
	if r.State() != StateReady || r.store.HasDamagedIndex() {
		return false
	}
	role, subscribers := r.findLibraryRole()
	more = r.layers.Step(ctx, now, role)
	for _, s := range subscribers {
		s.layerPeer.Announce(r.layers.GetCatalog(), s.queueUnlocked)
	}
	return more
}

// findLibraryRole also returns the relays that copy this one's layers.
func (r *Replica) findLibraryRole() (role layer.Role, subscribers []*Session) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// A builder reads what SetFaults withholds.
	if role.IsRoot = r.upstream == nil && !r.withholdsState.Load(); r.upstream != nil {
		role.Upstream = &r.upstream.layerPeer
	}
	for _, s := range r.sessions {
		if s.peer.IsRelay && s.edge.GetRelation() == RelationSubscriber {
			subscribers = append(subscribers, s)
		}
	}
	return role, subscribers
}

// eraseLayers is the part of an erasure for layers.
func (r *Replica) eraseLayers(now time.Time) error {
	if r.layerClient.Expire(); r.layers == nil {
		return nil
	}
	role, _ := r.findLibraryRole()
	return r.layers.EraseExpired(now, role)
}

func (s *Session) handleLayerCatalog(m *wire.LayerCatalog) error {
	if !s.peer.IsRelay || s.replica.layers == nil {
		return nil
	}
	defer sendSignal(s.replica.libraryRequests)
	return s.layerPeer.Handle(m)
}
