package defect

// ByName lists the defects. When the product's code moves, update the substitution.
var ByName = map[string]Defect{
	"no-fsync": {
		File:        "internal/store/commit.go",
		Original:    "if err = file.SyncData();",
		Replacement: "if _, err = file.Stat();",
	},
	"merge-above-gap": {
		File:     "internal/store/ingest.go",
		Original: "classes.states[i], classes.positions[i], err = s.locate(hash.ID(), true, 0)",
		Replacement: `classes.states[i], classes.positions[i], err = s.locate(hash.ID(), true, 0)
			if classes.states[i] == stateAbsent && s.frontier.end > 0 {
				classes.states[i], classes.positions[i] = stateMerged, s.frontier.end-1
			}`,
	},
	// ?after= and ?wait=relay return at once.
	"no-wait": {
		File:        "read.go",
		Original:    "isAccepted = merged && accept(position, view)",
		Replacement: "isAccepted = true || merged && accept(position, view)",
	},
	// If-Match is tested only before the commit lock is taken.
	"racy-condition": {
		File:     "internal/httpapi/write.go",
		Original: "operation.IfVersion = current.Version",
	},
	// The fetch resumes from 20 blocks before the cut.
	"refetch-after-cut": {
		File:     "internal/syncer/receiver.go",
		Original: "s.queue(&Message{kind: kindFetch, fetch: request})",
		Replacement: `if end := r.store.View().End; end > 20 {
				stale, _ := r.store.ReadHash(end - 21)
				request.Have, request.Complete = []block.ID{stale.ID()}, true
			}
			s.queue(&Message{kind: kindFetch, fetch: request})`,
	},
	"supersede-winner-only": {
		File:        "internal/store/write.go",
		Original:    "range slices.Backward(live)",
		Replacement: "range live[:min(1, len(live))]",
	},
	"trust-clock": {
		File:     "internal/store/write.go",
		Original: "content.Time = max(content.Time, live[0].Version.Time+1)",
	},
	"link-one-head": {
		File:        "internal/store/write.go",
		Original:    "group.parents = ListHashes(s.frontier.heads)",
		Replacement: "group.parents = ListHashes(s.frontier.heads[max(0, len(s.frontier.heads)-1):])",
	},
	"unlisted-missing-block": {
		File:     "internal/store/replay.go",
		Original: "string(prefixMissing), ",
	},
	"no-checkpoint": {
		File:        "internal/store/memtable.go",
		Original:    "return m.getUsage(maxEntries) >= 1",
		Replacement: "return false",
	},
	"confirm-before-merge": {
		File:        "internal/syncer/confirm.go",
		Original:    "FindPosition(s.confirm.awaited[0]); merged {",
		Replacement: "FindPosition(s.confirm.awaited[0]); merged || s.hasHello {",
	},
	"no-duplicate-check": {
		File:        "internal/store/ingest.go",
		Original:    "s.locate(hash.ID(), mergeable, minPosition)",
		Replacement: "s.locate(hash.ID(), minPosition == 0, minPosition)",
	},
	"unfragmented-pack": {
		File:        "internal/syncer/fragment.go",
		Original:    "min(len(o.payload), fragmentBytes-headerSize)",
		Replacement: "len(o.payload)",
	},
	"drop-packs-during-gap": {
		File:     "internal/store/ingest.go",
		Original: "if result.Merged+result.Staged == 0 {",
		// Only a pack that changes the staging area is stored.
		Replacement: "if result.Merged+result.Staged == 0 || len(s.frontier.missing) > 0 && len(c.mutations) == 0 && !origin.local {",
	},
	"restart-large-block": {
		File:     "internal/syncer/fragment.go",
		Original: "offset = min(partials[index].size, len(payload)-1)",
	},
	"no-gap-retry": {
		File:     "internal/syncer/gaps.go",
		Original: "s.queue(&Message{kind: kindProbe, ids: gaps})",
	},
	"refetch-staged-heads": {
		File:        "internal/syncer/offer.go",
		Original:    "return slices.Contains(s.gaps.reported, id) || s.replica.isStored(id)",
		Replacement: "_, isMerged, _ := s.replica.store.FindPosition(id); return isMerged",
	},
	"serve-without-contact": {
		File:        "internal/syncer/readiness.go",
		Original:    "reachedAny, reachedRelay, reachedAll := false, false, true",
		Replacement: "reachedAny, reachedRelay, reachedAll := true, true, true",
	},
	"serve-after-one-peer": {
		File:        "internal/syncer/readiness.go",
		Original:    "!reachedAny || !reachedAll ||",
		Replacement: "!reachedAny ||",
	},
	"recover-after-restart": {
		File:        "internal/syncer/readiness.go",
		Original:    "d.savedState = State(reader.Count(int(StateReady)))",
		Replacement: "if d.savedState = State(reader.Count(int(StateReady))); r.store.View().End > 1 { d.savedState = StateRecovering }",
	},
	"no-barrier": {
		File:        "internal/syncer/barrier.go",
		Original:    "if !r.isKnownDevice(s.peer.Name) {",
		Replacement: "if true {",
	},
	"prune-with-one-holder": {
		File:        "internal/syncer/horizon.go",
		Original:    "minHolders        = 2",
		Replacement: "minHolders = 1",
	},
	"unbounded-pack-cache": {
		File:        "internal/store/cache.go",
		Original:    "c.size > capacity &&",
		Replacement: "false &&",
	},
	"unbounded-live-packs": {
		File:     "internal/syncer/packer.go",
		Original: "l.entries = slices.Delete(l.entries, 0, 1)",
	},
	"unbounded-window": {
		File:        "internal/syncer/flow.go",
		Original:    "return int(f.window - min(f.window, f.sent-f.acked))",
		Replacement: "return int(f.window)",
	},
	"leaked-send-times": {
		File:        "internal/syncer/flow.go",
		Original:    "for f.inFlight[0].sent < f.acked {",
		Replacement: "for false {",
	},
	"snapshot-with-one-holder": {
		File:        "internal/syncer/snapshotserver.go",
		Original:    "len(view.holders.holders) == 0 &&",
		Replacement: "false &&",
	},
	"no-payload-checksum": {
		File:        "internal/store/record.go",
		Original:    "if len(payload) > 0 && binary.LittleEndian.Uint32(record[16:]) !=",
		Replacement: "if false && binary.LittleEndian.Uint32(record[16:]) !=",
	},
}
