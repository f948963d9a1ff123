package dagkv

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/dataset"
	"github.com/norvane/dagkv/internal/overlay"
	"github.com/norvane/dagkv/internal/statement"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/syncer"
)

// heldNode is a Node as the dataset.Replica that the manager drives.
type heldNode struct{ *Node }

func (h heldNode) SetMode(mode dataset.Mode) {
	h.writeGate.Lock()
	h.isWritable = mode.IsWritable
	h.writeGate.Unlock()
	h.changeDownloads(func() { h.isLeaving = mode.IsLeaving })
	if !mode.IsConnected || mode.IsUnlisted != h.isUnlisted {
		h.disconnect()
	}
	if !mode.IsConnected || h.mesh.Load() != nil {
		return
	}
	h.isUnlisted = mode.IsUnlisted
	mesh := h.overlay.AddMesh(overlay.MeshConfig{Dataset: h.name, StateDirectory: h.directories.network, IsUnlisted: mode.IsUnlisted, Serve: h.serveLink})
	h.mesh.Store(mesh)
	if h.name == DefaultDataset {
		h.overlay.StartAccepting()
	}
	// A later run waits its full time for the peers to reconnect.
	run := h.getRun()
	h.tasks.Go(func() {
		if run.waitFor(context.Background(), mesh.SeedsTried()) == nil {
			run.replica.SetSeedsTried()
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
	h.replica.SetDownloadsPaused(isPaused)
}

func (h heldNode) GetProgress() dataset.Progress {
	replica := h.getRun().replica
	status := replica.Status(0)
	download, _ := replica.GetBacklogs(time.Now())
	return dataset.Progress{
		HasPeer:   slices.ContainsFunc(status.Peers, func(peer syncer.PeerStatus) bool { return peer.HasAnnounced }),
		IsCurrent: replica.State() == syncer.StateReady && download.IsInFlight() && status.SnapshotBytes == 0,
	}
}

func (h heldNode) GetContent(ctx context.Context) (content dataset.Content, err error) {
	err = h.useStore(func() error {
		view := h.store.View()
		needsDownload, err := h.hasUnmergedWrites(ctx)
		content = dataset.Content{
			Genesis: view.Genesis.ID(), BlockCount: view.BlockCount,
			HasWritten: view.Replication.LastNumber > 0, HasUnsentWrites: needsDownload || view.Replication.UnrelayedCount > 0 || h.attachments.HasPins(),
		}
		return err
	})
	return content, err
}

// hasUnmergedWrites reports whether the heads may omit a write of this device. The caller is within useStore.
func (n *Node) hasUnmergedWrites(ctx context.Context) (bool, error) {
	if n.store.NeedsCarry() || n.store.HasDamagedIndex() || n.store.View().Replication.UnmergedCount > 0 {
		return true, nil
	}
	staged, err := n.store.ListStagedOwnWrites(ctx)
	return len(staged) > 0, err
}

func (h heldNode) HandOver(ctx context.Context) error {
	return h.waitAcrossRuns(ctx, func(run *replicaRun) error {
		defer h.changeDownloads(func() { h.needsDownload = false })
		var check *syncer.CopyCheck
		var hasSentAttachments bool
		var checked *store.View
		for hasUnmerged, lastView := false, (*store.View)(nil); ; {
			tick, view := run.replica.NextTick(), run.store.View()
			if view != lastView || hasUnmerged {
				if err := h.useRun(run, func() (err error) {
					hasUnmerged, err = h.hasUnmergedWrites(ctx)
					return err
				}); err != nil {
					return err
				}
				// Those writes merge only after their ancestors, and a damaged block is sent only after its repair.
				h.changeDownloads(func() { h.needsDownload = hasUnmerged || run.store.CountDamaged() > 0 })
				lastView = view
			}
			isUploadOnly := h.isLeaving // Only the manager's calls write it, and this is one.
			if check == nil || isUploadOnly && view.Digest() != checked.Digest() || hasUnmerged {
				checked, check = view, run.replica.NewCopyCheck()
				// A relay that is still joining may need this node, as the last ready one, to become ready.
				check.RequireReadyPeer(h.isStayingRelay)
			}
			if !hasUnmerged && view.Replication.UnrelayedCount == 0 && (view.BlockCount == 0 || check.Poll(time.Now())) {
				// A relay goes on taking attachments from tablets that have not heard of its departure.
				if !hasSentAttachments || run.attachments.HasPins() {
					if err := run.waitForAttachments(ctx, false); err != nil {
						return err
					}
					hasSentAttachments, check = true, nil
					continue
				}
				return h.endHandOver(ctx, run, checked)
			}
			if err := run.waitFor(ctx, tick); err != nil {
				return err
			}
		}
	})
}

// endHandOver takes the view that a relay has confirmed.
func (h heldNode) endHandOver(ctx context.Context, run *replicaRun, checked *store.View) error {
	if !h.isLeaving {
		return ctx.Err() // The replica goes on as a reader.
	}
	// A pack that was received before the downloads ended may still have merged.
	if h.disconnect(); run.store.View().Digest() != checked.Digest() || run.attachments.HasPins() {
		return fmt.Errorf("%w: blocks or attachments have arrived during the last check", ErrBusy)
	}
	return cmp.Or(context.Cause(run.running), ctx.Err())
}

func (n *Node) isStayingRelay(peer syncer.Peer) bool {
	rights := n.statements.Set.GetRights(statement.Device{Name: peer.Name, IsRelay: true}, n.name)
	return peer.IsRelay && rights.MayConnect() && !rights.IsLeaving()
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
	if err := h.closeStore(); err != nil {
		h.logger.Warn("cannot close the store", "error", err)
	}
}

// changeDownloads calls change under runMutex, and applies the result to the replica.
func (n *Node) changeDownloads(change func()) {
	n.runMutex.Lock()
	defer n.runMutex.Unlock()
	change()
	n.limitReplica(n.replica)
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

// useWriteAccess keeps the node's grant from ending while write runs.
func (n *Node) useWriteAccess(write func() error) error {
	n.writeGate.RLock()
	defer n.writeGate.RUnlock()
	if !n.isWritable {
		return fmt.Errorf("%w: device %q has no write access to the dataset %q", ErrForbidden, n.credentials.Name, n.name)
	}
	return write()
}

// useStoreToWrite is useStore within useWriteAccess.
func (n *Node) useStoreToWrite(write func() error) error {
	return n.useStore(func() error { return n.useWriteAccess(write) })
}
