package checker

import (
	"slices"

	"github.com/norvane/dagkv/internal/testkit/fleet/record"
)

// checkAfter holds a get to the write that its after parameter named. That merge is undone, as in checkScan.
func (r *replica) checkAfter(get *read) {
	if get.after == nil {
		return
	}
	r.result.addChecks(OptionsHold, 1)
	o := get.observations[0]
	previous := r.minimums[o.key.index].rank
	r.undoLog = []func(){}
	r.mergeWrite(get.after)
	if required := r.minimums[o.key.index].rank; o.rank < required && previous < required {
		r.result.addViolation(OptionsHold, "%s %s returned key %q at version %q with ?after= of write %s, expected at least version %s",
			formatTime(get.event.End), r.node.Name, o.key.name, r.versions[o.rank], get.after.id, r.versions[required])
	}
	r.undoTentativeMerge()
}

// checkAcceptedCondition requires that no version above that of If-Match was on the node when it committed w.
// A node's own versions of a key increase, so each one below that of w was committed earlier, even if the requests overlap.
func (r *replica) checkAcceptedCondition(w *write) {
	if w.ifVersion == "" || w.rank == 0 {
		return
	}
	r.result.addChecks(OptionsHold, 1)
	k := w.operations[0].key
	held := r.minimums[k.index].rank
	for _, other := range slices.Concat(k.puts, k.deletes) {
		if other.node == w.node && other.getRank(k) < w.rank {
			held = max(held, other.getRank(k))
		}
	}
	if held > r.rankByVersion[w.ifVersion] {
		r.result.addViolation(OptionsHold, "%s %s accepted write %s of key %q with If-Match %s, although it held version %s",
			formatTime(w.start), r.node.Name, w.id, k.name, w.ifVersion, r.versions[held])
	}
}

// checkWriteOptions checks the 412 responses of n, and its successes of ?wait=relay.
func (h *history) checkWriteOptions(n *node) {
	type keyAndRank struct {
		key  *key
		rank rank
	}
	lastReadStarts := map[keyAndRank]record.Time{}
	for _, r := range n.reads {
		for _, o := range r.observations {
			lastReadStarts[keyAndRank{o.key, o.rank}] = max(lastReadStarts[keyAndRank{o.key, o.rank}], r.event.Start)
		}
	}
	for _, w := range n.writes {
		if w.isConditionFailed || w.isOnRelay {
			h.result.addChecks(OptionsHold, 1)
		}
		// The harness had read ifVersion on n, so a later read of it proves that it was the winner throughout.
		if w.isConditionFailed && lastReadStarts[keyAndRank{w.operations[0].key, h.rankByVersion[w.ifVersion]}] > w.end {
			h.result.addViolation(OptionsHold, "%s %s refused write %s with If-Match %s, and returned that version afterwards",
				formatTime(w.end), n.Name, w.id, w.ifVersion)
		}
		if w.isOnRelay && n.isOffline(w.start, w.end) {
			h.result.addViolation(OptionsHold, "%s %s reported that a relay has write %s, but was offline during the whole request",
				formatTime(w.end), n.Name, w.id)
		}
	}
}
