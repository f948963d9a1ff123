package dagkv

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/attachment"
	"github.com/norvane/dagkv/internal/files"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/instance"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/syncer"
)

// attachmentCacheBytes limits what a tablet keeps of the attachments of one dataset, besides the pinned ones.
const attachmentCacheBytes = 512 << 20

// attachmentHost is the attachment.Host of one run. The service ends before the run's store closes.
type attachmentHost struct {
	node *Node
	*instance.Run
}

// openAttachments precedes the sessions of run.
func (n *Node) openAttachments(run *instance.Run) (err error) {
	context.AfterFunc(run.Running, run.Replica.GetFiles().ShareClaims(&n.diskClaims))
	run.Replica.ShareDiskGrowth(&n.diskGrowth, n.name)
	run.Attachments, err = attachment.Open(run.Running, attachment.Config{
		Host: attachmentHost{n, run}, Exchange: run.Replica.GetFiles(), Directory: layout.Directory{FS: fileutil.Disk, Path: n.options.DataDirectory},
		DatasetName: n.name, IsRelay: n.isRelay(), CacheBytes: attachmentCacheBytes, RetentionAge: max(0, n.options.RetentionAge), Logger: n.logger,
	})
	run.Replica.SetAttachments(run.Attachments)
	return err
}

// AdmitBytes leaves room for blocks. A local attachment may use a part of the reserve that a fetched one may not.
func (h attachmentHost) AdmitBytes(byteCount int64, isLocal bool) error {
	if isLocal {
		return h.Store.AdmitFileBytes(byteCount, store.SpaceFull)
	}
	return h.Store.AdmitFileBytes(byteCount, store.SpaceLow)
}

func (h attachmentHost) ListRelays() []string { return h.node.listOtherRelays(h.Replica) }

func (h attachmentHost) IsStayingRelay(name string) bool { return h.node.isStayingRelay(name) }

func (h attachmentHost) AnnounceStatus() { h.Replica.AnnounceAttachments(time.Now()) }

func (h attachmentHost) IsReady() bool { return h.Replica.State() == syncer.StateReady }

func (h attachmentHost) IsCurrent() bool {
	return h.node.hasStatus.Load() && h.node.gate.GetRun() == h.Run && h.node.Status().IsInSyncWithPeers()
}

func (h attachmentHost) IsIsolated() bool {
	if !h.node.hasStatus.Load() || h.node.gate.GetRun() != h.Run {
		return false
	}
	status := h.node.Status()
	return (status.Health.Code == HealthReconnecting || status.Health.Code == HealthOffline) && status.LagBlocks+status.StagedBlocks+status.MissingBlocks == 0
}

func (h attachmentHost) MayDownload() bool { return h.node.getDatasetSyncMode() != SyncUploadOnly }

func (h attachmentHost) CountOwnBlocks() (writtenCount, confirmedCount uint64) {
	replication := &h.Store.View().Replication
	return replication.LastNumber, replication.LastNumber - min(replication.LastNumber, countUnconfirmedBlocks(h.Run, replication))
}

func (h attachmentHost) WaitForConfirmation(ctx context.Context, blockCount uint64) {
	for {
		view := h.Store.View()
		if _, confirmedCount := h.CountOwnBlocks(); confirmedCount >= blockCount || h.WaitFor(ctx, view.Superseded()) != nil {
			return
		}
	}
}

// ScanValues goes on after a value that it cannot read, and then returns that error.
func (h attachmentHost) ScanValues(ctx context.Context, visit attachment.ValueVisitor) (end uint64, err error) {
	return scanLiveValues(ctx, h.Store, func(_, value []byte, writtenAt time.Time) { visit(value, writtenAt) })
}

// describeReferringKeys names the keys of which a live version refers to one of refs, which may be a conflict.
func describeReferringKeys(ctx context.Context, source *store.Store, refs []files.Ref) string {
	const maxNamedKeys = 20
	isListed := make(map[files.Ref]bool, len(refs))
	for _, ref := range refs {
		isListed[ref] = true
	}
	var keys []string
	var lastKey string
	var keyCount int
	// The keys of the readable values are of use even if the scan fails.
	_, _ = scanLiveValues(ctx, source, func(key, value []byte, _ time.Time) {
		for ref := range attachment.FindReferences(value) {
			if isListed[ref] && lastKey != string(key) {
				if lastKey, keyCount = string(key), keyCount+1; keyCount <= maxNamedKeys {
					keys = append(keys, lastKey)
				}
			}
		}
	})
	if keyCount == 0 {
		return ""
	}
	return fmt.Sprintf(". If no device or backup has such a file, remove its reference from the values and conflicts of these keys (%d of %d): %.200q", len(keys), keyCount, keys)
}

func scanLiveValues(ctx context.Context, source *store.Store, visit func(key, value []byte, writtenAt time.Time)) (end uint64, err error) {
	// Each page has a view of its own, so that the scan keeps no memtable and no log file for long.
	const pageKeyCount = 16 << 10
	end = source.View().End
	var readError error
	for startAfter := []byte{}; startAfter != nil && err == nil; {
		var scanner *store.Scanner
		if scanner, err = source.NewScanner(nil, startAfter); err != nil {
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
					visit(key, content.Value, time.UnixMilli(int64(entry.Version.Time)))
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

func (h attachmentHost) ReadNewValues(ctx context.Context, position uint64, visit attachment.ValueVisitor) (end uint64, err error) {
	for view := h.Store.View(); position < view.End && ctx.Err() == nil; {
		if view.IsInHole(position) {
			return position, attachment.ErrLogGap
		}
		source, err := h.Store.ReadPack(position, store.DecodeSharedIfLarge)
		if err != nil {
			return position, err
		}
		for ; position < source.Range().End; position++ {
			merged := &source.Blocks[position-source.First]
			for _, operation := range merged.Operations {
				visit(operation.Value, time.UnixMilli(int64(max(merged.Time, operation.Time))))
			}
		}
	}
	return position, ctx.Err()
}
