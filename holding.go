package dagkv

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/dataset"
	"github.com/norvane/dagkv/internal/instance"
	"github.com/norvane/dagkv/internal/overlay"
	"github.com/norvane/dagkv/internal/statement"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/syncer"
)

// heldNode is a Node as the dataset.Replica that the manager drives.
type heldNode struct{ *Node }

func (h heldNode) SetMode(mode dataset.Mode) {
	h.gate.SetWritable(mode.IsWritable)
	h.changeDownloads(func() { h.isLeaving = mode.IsLeaving })
	if !mode.IsConnected || mode.IsUnlisted != h.isUnlisted {
		h.disconnect()
	}
	if !mode.IsConnected || h.mesh.Load() != nil {
		return
	}
	h.isUnlisted = mode.IsUnlisted
	mesh := h.overlay.AddMesh(overlay.MeshConfig{
		Dataset: h.name, StateDirectory: h.directories.network, IsUnlisted: mode.IsUnlisted, Serve: h.serveLink, RecordUngranted: h.recordUngrantedTablet,
		HasEarlierRun: h.gate.GetRun().Store.View().End > 0,
	})
	h.mesh.Store(mesh)
	if h.name == DefaultDataset {
		h.overlay.StartAccepting()
	}
	// A later run waits its full time for the peers to reconnect.
	run := h.gate.GetRun()
	h.tasks.Go(func() {
		if run.WaitFor(context.Background(), mesh.SeedsTried()) == nil {
			run.Replica.SetSeedsTried()
		}
	})
	h.waitForRollbackCheck(mesh)
}

func (n *Node) disconnect() {
	if mesh := n.mesh.Swap(nil); mesh != nil {
		mesh.Close()
	}
}

func (h heldNode) SetDownloadsPaused(isPaused bool) {
	h.runMutex.Lock()
	defer h.runMutex.Unlock()
	h.isDownloadPaused = isPaused
	h.gate.Replica.SetDownloadsPaused(isPaused)
}

func (h heldNode) GetProgress() dataset.Progress {
	replica := h.gate.GetRun().Replica
	status := replica.Status(0)
	download, _ := replica.GetBacklogs(time.Now())
	return dataset.Progress{
		HasPeer:   slices.ContainsFunc(status.Peers, func(peer syncer.PeerStatus) bool { return peer.HasAnnounced }),
		IsCurrent: replica.State() == syncer.StateReady && download.IsInFlight() && status.SnapshotBytes == 0,
	}
}

func (h heldNode) IsReady() bool { return h.gate.GetRun().Replica.State() == syncer.StateReady }

func (h heldNode) GetGenesis() block.ID { return h.gate.GetRun().Store.View().Genesis.ID() }

func (h heldNode) GetContent(ctx context.Context) (content dataset.Content, err error) {
	err = h.gate.UseStore(func() error {
		view := h.gate.Store.View()
		needsDownload, err := h.hasUnmergedWrites(ctx)
		content = dataset.Content{
			Genesis: view.Genesis.ID(), BlockCount: view.BlockCount,
			HasWritten: view.Replication.LastNumber > 0, HasUnsentWrites: needsDownload || view.Replication.UnrelayedCount > 0 || h.gate.Attachments.HasPins(),
		}
		return err
	})
	return content, err
}

// hasUnmergedWrites reports whether the heads may omit a write of this device. The caller is within useStore.
func (n *Node) hasUnmergedWrites(ctx context.Context) (bool, error) {
	if n.gate.Store.NeedsCarry() || n.gate.Store.HasDamagedIndex() || n.gate.Store.View().Replication.UnmergedCount > 0 {
		return true, nil
	}
	staged, err := n.gate.Store.ListStagedOwnWrites(ctx)
	return len(staged) > 0, err
}

func (h heldNode) HandOver(ctx context.Context) error {
	return h.gate.WaitAcrossRuns(ctx, func(run *instance.Run) error {
		defer h.changeDownloads(func() { h.needsDownload = false })
		var check *copyCheck
		var checked *store.View
		for hasUnmerged, lastView := false, (*store.View)(nil); ; {
			tick, view := run.Replica.NextTick(), run.Store.View()
			if view != lastView || hasUnmerged {
				if err := h.gate.UseRun(run, func() (err error) {
					hasUnmerged, err = h.hasUnmergedWrites(ctx)
					return err
				}); err != nil {
					return err
				}
				lastView = view
			}
			// Those writes merge only after their ancestors, and a damaged block is sent only after its repair.
			// A damaged pin ends with its repair, or with the arrival of the deletion of its key.
			hasPins := run.Attachments.HasPins()
			needsDownload := hasUnmerged || run.Store.CountDamaged() > 0 || hasPins && run.Attachments.GetStatus().DamagedCount > 0
			if needsDownload != h.needsDownload { // Only the manager's calls write it, and this is one.
				h.changeDownloads(func() { h.needsDownload = needsDownload })
			}
			isUploadOnly := h.isLeaving
			if check == nil || isUploadOnly && (view.Digest() != checked.Digest() || hasPins) || hasUnmerged {
				checked, check = view, h.newCopyCheck(run, true)
			}
			if !hasUnmerged && !hasPins && view.Replication.UnrelayedCount == 0 {
				// A relay goes on taking attachments from tablets that have not heard of its departure.
				if isConfirmed, err := check.poll(ctx); err != nil {
					return err
				} else if isConfirmed && !run.Attachments.HasPins() {
					return h.endHandOver(ctx, run, checked)
				} else if isConfirmed {
					check = nil
				}
			}
			if err := run.WaitFor(ctx, tick); err != nil {
				return err
			}
		}
	})
}

// endHandOver takes the view that a relay has confirmed.
func (h heldNode) endHandOver(ctx context.Context, run *instance.Run, checked *store.View) error {
	if !h.isLeaving {
		return ctx.Err() // The replica goes on as a reader.
	}
	// A pack that was received before the downloads ended may still have merged.
	if h.disconnect(); run.Store.View().Digest() != checked.Digest() || run.Attachments.HasPins() {
		return fmt.Errorf("%w: blocks or attachments have arrived during the last check", ErrBusy)
	}
	return cmp.Or(context.Cause(run.Running), ctx.Err())
}

func (n *Node) isStayingRelay(name string) bool {
	rights := n.statements.Set.GetRights(statement.Device{Name: name, IsRelay: true}, n.name)
	return rights.MayConnect() && !rights.IsLeaving() && !n.isRevoked(name)
}

// listOtherRelays returns the dataset's relays, except this node and the revoked ones.
func (n *Node) listOtherRelays(replica *syncer.Replica) (names []string) {
	descriptor := n.statements.Set.GetDescriptor(n.name)
	if descriptor == nil {
		return replica.ListRelays()
	}
	for _, relay := range descriptor.Relays {
		if relay.Name != n.credentials.Name && !n.isRevoked(relay.Name) {
			names = append(names, relay.Name)
		}
	}
	return names
}

func (h heldNode) Close() {
	h.stopHolding(ErrClosed)
	if h.Node != h.root { // The lock of that store stays until the other datasets have closed.
		h.closeStoreAndLog()
	}
}

func (h heldNode) CloseForErasure() error {
	h.stopHolding(fmt.Errorf("%w: this node has left %q", ErrUnknownDataset, h.name))
	if h.closeStoreAndLog(); h.Node == h.root {
		return h.lockRoot()
	}
	return nil
}

func (h heldNode) stopHolding(cause error) {
	if h.Node != h.root {
		h.startClose(cause)
	}
	h.stopReplica(cause)
}

func (h heldNode) closeStoreAndLog() {
	if err := h.gate.CloseStore(); err != nil {
		h.logger.Warn("cannot close the store", "error", err)
	}
}

// changeDownloads calls change under runMutex, and applies the result to the replica.
func (n *Node) changeDownloads(change func()) {
	n.runMutex.Lock()
	defer n.runMutex.Unlock()
	change()
	n.limitReplica(n.gate.Replica)
}

// limitReplica needs runMutex.
func (n *Node) limitReplica(replica *syncer.Replica) {
	replica.SetUploadOnly(n.GetSyncMode() == SyncUploadOnly || n.isLeaving && !n.needsDownload)
	replica.SetMetered(n.GetSyncMode() == SyncMetered)
	replica.SetDownloadsPaused(n.isDownloadPaused)
}

// getDatasetSyncMode is SyncUploadOnly for a dataset that is being left, whose peers announce nothing new.
func (n *Node) getDatasetSyncMode() SyncMode {
	n.runMutex.Lock()
	defer n.runMutex.Unlock()
	if mode := n.GetSyncMode(); mode == SyncOff || !n.isLeaving || n.needsDownload {
		return mode
	}
	return SyncUploadOnly
}

func (n *Node) limitDownloads() { n.changeDownloads(func() {}) }
