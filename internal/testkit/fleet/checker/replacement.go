package checker

import (
	"cmp"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/testkit/fleet/record"
)

// Without a relay, no node knows every holder of a value, so a replaced disk catches up only with the
// peers in reach. This file excuses it for exactly those writes whose holders were all unreachable.

// contactWindow is how long before a replaced disk's first answer a holder must have been reachable.
const contactWindow = 5 * time.Second

// replacement is the first process of a node on a new disk.
type replacement struct {
	node *node
	// start is that of the process, and firstAnswer the end of its first read.
	start, firstAnswer record.Time
	// retained and excused partition the writes that the old disk had provably merged.
	retained, excused []*write
}

// listReplacements returns the replacements of all nodes in order of time. It returns none if the fleet has a relay.
func (h *history) listReplacements() (replacements []*replacement) {
	if !h.hasNoRelay {
		return nil
	}
	for _, n := range h.nodes {
		for index := 2; index < len(n.statusEvents); index++ { // The first event is the initial disk.
			disk, sample := n.statusEvents[index-1], n.statusEvents[index]
			if disk.Kind != record.KindDisk || disk.Name == record.DiskRebuilt || sample.Kind != record.KindStatus {
				continue
			}
			start := sample.Status.ProcessStart
			if first := slices.IndexFunc(n.reads, func(r read) bool { return r.event.End > start }); first >= 0 {
				replacements = append(replacements, &replacement{node: n, start: start, firstAnswer: n.reads[first].event.End})
			}
		}
	}
	slices.SortFunc(replacements, func(a, b *replacement) int { return cmp.Compare(a.start, b.start) })
	return replacements
}

// excuseUnreachableWrites runs when the dependencies of all requests before r.start are linked.
func (h *history) excuseUnreachableWrites(r *replacement) {
	windowStart := max(r.start, r.firstAnswer.Add(-contactWindow))
	var held []*write
	for _, other := range h.nodes {
		if other != r.node && h.isReachable(r.node, other, windowStart, r.firstAnswer) {
			held = append(held, other.known.writes...)
		}
	}
	isHeld, wasShown := h.findAncestors(held), h.findAncestors(r.node.known.writes)
	for _, w := range h.writes {
		if wasShown[w.index] && isHeld[w.index] {
			r.retained = append(r.retained, w)
		} else if wasShown[w.index] {
			r.excused = append(r.excused, w)
		}
	}
	if len(r.excused) > 0 {
		h.result.ExcusedWriteCount += len(r.excused)
		r.node.replacements = append(r.node.replacements, r)
		r.node.known = h.newKnownWrites(r.retained)
	}
}

// findAncestors marks writes, and all that they depend on, by index.
func (h *history) findAncestors(writes []*write) []bool {
	r := h.newReplica(nil)
	for _, w := range writes {
		r.mergeWrite(w)
	}
	return r.isMerged
}

// isReachable reports whether no recorded fault affected a, b or the path between them from first to last.
func (h *history) isReachable(a, b *node, first, last record.Time) bool {
	return !slices.ContainsFunc(h.faults, func(fault *record.Event) bool {
		if fault.End < first || last < fault.Start {
			return false
		}
		isSeparated := slices.Contains(fault.Side, a.Name) != slices.Contains(fault.Side, b.Name)
		return isSeparated || fault.Node == b.Name || fault.Node == a.Name && fault.Name == record.FaultOffline
	})
}

// forgetExcusedWrites lowers the model of a replica to the writes that its new disk must have.
func (r *replica) forgetExcusedWrites(replaced *replacement) {
	retained := r.newReplica(r.node)
	for _, w := range replaced.retained {
		retained.mergeWrite(w)
	}
	r.isMerged, r.mergedCounts = retained.isMerged, retained.mergedCounts
	for _, w := range replaced.excused {
		for _, op := range w.operations {
			if lowered := retained.minimums[op.key.index]; lowered.rank < r.minimums[op.key.index].rank {
				r.minimums[op.key.index] = lowered
				r.watchedRanks[op.key] = min(r.watchedRanks[op.key], lowered.rank)
			}
		}
	}
}
