package checker

import (
	"slices"

	"github.com/norvane/dagkv/internal/testkit/fleet/record"
)

func (h *history) checkSnapshots(n *node) {
	h.checkDownloads(n)
	h.checkWatchExpiries(n)
}

// checkDownloads requires that a snapshot download only grows until it is installed, also across restarts.
func (h *history) checkDownloads(n *node) {
	var downloadedBytes, prunedBefore uint64
	for _, event := range n.statusEvents {
		status := event.Status
		if event.Kind == record.KindDisk {
			downloadedBytes, prunedBefore = 0, 0
			continue
		}
		hasShrunk := status.SnapshotBytes < downloadedBytes
		if hasShrunk && status.PrunedBlocks <= prunedBefore {
			h.result.addViolation(NoRepeatedWork, "%s %s went from %d back to %d bytes of a snapshot that it has not installed",
				formatTime(event.End), n.Name, downloadedBytes, status.SnapshotBytes)
		}
		// At the end of an installation, a sample has both the download and the horizon that it brought.
		if downloadedBytes = status.SnapshotBytes; hasShrunk && !status.IsInstalling || downloadedBytes == 0 {
			prunedBefore = status.PrunedBlocks
		}
	}
}

// checkWatchExpiries requires a cause for each expired cursor, since the watcher
// then starts over: a replaced disk, a snapshot or a prune since the previous expiry.
func (h *history) checkWatchExpiries(n *node) {
	first := 1 // The first event is the initial disk.
	for _, end := range n.expiryIndexes {
		var prunedBefore uint64
		if before := n.statusEvents[first-1].Status; before != nil {
			prunedBefore = before.PrunedBlocks
		}
		// One more sample counts, since a node that was killed after its response has none in between.
		hasCause := slices.ContainsFunc(n.statusEvents[first:min(end+1, len(n.statusEvents))], func(event *record.Event) bool {
			return event.Kind == record.KindDisk || event.Status.PrunedBlocks > prunedBefore
		})
		if first = end; !hasCause {
			h.result.addViolation(WritesSurvive, "%s refused a watch cursor, without a snapshot, a prune or a replaced disk", n.Name)
		}
	}
}
