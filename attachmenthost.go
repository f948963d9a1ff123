package dagkv

import (
	"context"
	"errors"
	"slices"

	"github.com/norvane/dagkv/internal/attachment"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/syncer"
)

// attachmentCacheBytes limits what a tablet keeps of the attachments of one dataset, besides the pinned ones.
const attachmentCacheBytes = 512 << 20

// attachmentHost is the attachment.Host of one run. The service ends before the run's store closes.
type attachmentHost struct {
	node *Node
	*replicaRun
}

// openAttachments precedes the sessions of run.
func (n *Node) openAttachments(run *replicaRun) (err error) {
	run.attachments, err = attachment.Open(run.running, attachment.Config{
		Host: attachmentHost{n, run}, Exchange: run.replica.GetFiles(), Directory: layout.Directory{FS: fileutil.Disk, Path: n.options.DataDirectory},
		IsRelay: n.isRelay(), CacheBytes: attachmentCacheBytes, RetentionAge: max(0, n.options.RetentionAge), Logger: n.logger,
	})
	run.replica.SetAttachments(run.attachments)
	return err
}

// AdmitBytes leaves room for blocks. A local attachment may use a part of the reserve that a fetched one may not.
func (h attachmentHost) AdmitBytes(byteCount int64, isLocal bool) error {
	if isLocal {
		return h.store.AdmitFileBytes(byteCount, store.SpaceFull)
	}
	return h.store.AdmitFileBytes(byteCount, store.SpaceLow)
}

func (h attachmentHost) ListRelays() (names []string) {
	n := h.node
	descriptor := n.statements.Set.GetDescriptor(n.name)
	if descriptor == nil {
		return h.replica.ListRelays()
	}
	for _, relay := range descriptor.Relays {
		if relay.Name != n.credentials.Name && !n.isRevoked(relay.Name) {
			names = append(names, relay.Name)
		}
	}
	return names
}

func (h attachmentHost) IsStayingRelay(name string) bool {
	return !h.node.isRevoked(name) && h.node.isStayingRelay(syncer.Peer{Name: name, IsRelay: true})
}

func (h attachmentHost) IsReady() bool { return h.replica.State() == syncer.StateReady }

func (h attachmentHost) IsCurrent() bool {
	return h.node.hasStatus.Load() && h.node.getRun() == h.replicaRun && h.node.Status().IsInSyncWithPeers()
}

func (h attachmentHost) MayDownload() bool { return h.node.getDatasetSyncMode() != SyncUploadOnly }

func (h attachmentHost) CountOwnBlocks() (writtenCount, confirmedCount uint64) {
	replication := &h.store.View().Replication
	return replication.LastNumber, replication.LastNumber - min(replication.LastNumber, h.countUnconfirmedBlocks(replication))
}

func (h attachmentHost) WaitForConfirmation(ctx context.Context, blockCount uint64) {
	for {
		view := h.store.View()
		if _, confirmedCount := h.CountOwnBlocks(); confirmedCount >= blockCount || h.waitFor(ctx, view.Superseded()) != nil {
			return
		}
	}
}

// ScanValues goes on after a value that it cannot read, and then returns that error.
func (h attachmentHost) ScanValues(ctx context.Context, visit func(value []byte)) (end uint64, err error) {
	// Each page has a view of its own, so that the scan keeps no memtable and no log file for long.
	const pageKeyCount = 16 << 10
	end = h.store.View().End
	var readError error
	for startAfter := []byte{}; startAfter != nil && err == nil; {
		var scanner *store.Scanner
		if scanner, err = h.store.NewScanner(nil, startAfter); err != nil {
			break
		}
		for count := 0; count < pageKeyCount && err == nil; count++ {
			var key []byte
			var live []store.Entry
			if key, live, err = scanner.Next(); key == nil {
				startAfter = nil
				break
			}
			for _, entry := range slices.Backward(live) {
				if entry.Deleted {
					continue
				}
				if content, err := scanner.ReadContent(entry); err == nil {
					visit(content.Value)
				} else {
					readError = err
				}
			}
			startAfter = append(startAfter[:0], key...)
		}
		err = errors.Join(err, scanner.Close(), ctx.Err())
	}
	return end, errors.Join(err, readError)
}

func (h attachmentHost) ReadNewValues(ctx context.Context, position uint64, visit func(value []byte)) (end uint64, err error) {
	for view := h.store.View(); position < view.End && ctx.Err() == nil; {
		if view.IsInHole(position) {
			return position, attachment.ErrLogGap
		}
		source, err := h.store.ReadPack(position, store.DecodeSharedIfLarge)
		if err != nil {
			return position, err
		}
		for ; position < source.Range().End; position++ {
			for _, operation := range source.Blocks[position-source.First].Operations {
				visit(operation.Value)
			}
		}
	}
	return position, ctx.Err()
}

// waitForAttachments returns once the relays have each attachment of this node. With includesDownloads, a relay also has theirs.
func (run *replicaRun) waitForAttachments(ctx context.Context, includesDownloads bool) error {
	ctx, cancel := run.deriveContext(ctx)
	defer cancel()
	if includesDownloads {
		if err := run.attachments.WaitUntilCopied(ctx); err != nil {
			return err
		}
	}
	return run.attachments.WaitUntilReplicated(ctx)
}
