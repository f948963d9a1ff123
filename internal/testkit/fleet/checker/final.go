package checker

import (
	"cmp"
	"slices"

	"github.com/norvane/dagkv/internal/testkit/fleet/record"
)

// findGreatestRank returns the winner among the writes of k that are known to have taken effect.
func (k *key) findGreatestRank() rank {
	var greatest rank
	for _, w := range k.puts {
		greatest = max(greatest, w.getRank(k))
	}
	for _, w := range k.deletes {
		greatest = max(greatest, w.getRank(k))
	}
	return greatest
}

// findFullState returns a final scan of all keys, or nil.
func (h *history) findFullState() *record.Event {
	for _, n := range h.nodes {
		if n.final != nil && n.final.Prefix == "" && !n.final.Final.Repeated {
			return n.final
		}
	}
	return nil
}

// findLiveWrites sets each key's liveWrites from the conflicts of the final state.
func (h *history) findLiveWrites() {
	state := h.findFullState()
	if state == nil {
		return
	}
	for _, k := range h.keyByName {
		winner := k.findGreatestRank()
		for _, w := range slices.Concat(k.puts, k.deletes) {
			if w.rank != 0 && (w.getRank(k) == winner || slices.Contains(state.Final.Conflicts[k.name], w.getVersion(k))) {
				k.liveWrites = append(k.liveWrites, w)
			}
		}
	}
}

// checkFinalStates compares each distinct final scan with the merge of all writes.
func (h *history) checkFinalStates() {
	for _, n := range h.nodes {
		if n.final != nil && !n.final.Final.Repeated {
			h.checkFinalState(n.final)
		}
	}
	if h.findFullState() == nil {
		h.result.addViolation(RunCompleted, "the record has no final scan of all keys")
		return
	}
	for _, k := range h.keyByName {
		h.checkSuperseded(k)
	}
}

func (h *history) checkFinalState(state *record.Event) {
	listedRanks := map[*key]rank{}
	bulkKeyCount := state.Final.BulkKeyCount
	for _, o := range h.resolveEntries(state) {
		listedRanks[o.key] = o.rank
		if o.key.seeded {
			bulkKeyCount++
		}
	}
	keys := h.listKeys(state.Prefix)
	h.result.addChecks(WritesSurvive, len(keys))
	for _, k := range keys {
		listed, expected := listedRanks[k], k.findGreatestRank()
		if listed < expected && (listed != 0 || !k.mayBeDeleted(expected, state.End)) {
			h.result.addViolation(WritesSurvive, "%s ended with key %q at version %q, expected version %s",
				state.Node, k.name, h.versions[listed], h.versions[expected])
		}
	}
	if state.Prefix == "" && bulkKeyCount != h.bulkKeyCount {
		h.result.addViolation(WritesSurvive, "%s ended with %d imported keys, expected %d", state.Node, bulkKeyCount, h.bulkKeyCount)
	}
}

// checkSuperseded requires that each acknowledged write of k is live, or could have been seen by a later write.
func (h *history) checkSuperseded(k *key) {
	writes := slices.Concat(k.puts, k.deletes)
	slices.SortFunc(writes, func(a, b *write) int { return cmp.Compare(a.getRank(k), b.getRank(k)) })
	unranked := writes
	if index := slices.IndexFunc(writes, func(w *write) bool { return w.rank != 0 }); index >= 0 {
		unranked = writes[:index]
	}
	h.result.addChecks(WritesSurvive, len(writes)-len(unranked))
	for index, w := range writes {
		if w.outcome != record.OutcomeAcknowledged || slices.Contains(k.liveWrites, w) {
			continue
		}
		if !slices.ContainsFunc(writes[index+1:], w.mayPrecede) && !slices.ContainsFunc(unranked, w.mayPrecede) {
			h.result.addViolation(WritesSurvive, "write %s of key %q on %s is neither the value nor a conflict, and no later write could have seen it",
				w.id, k.name, w.node.Name)
		}
	}
}

// mayPrecede reports whether w could have reached the node of later before later was committed.
func (w *write) mayPrecede(later *write) bool {
	if later.outcome != record.OutcomeAcknowledged {
		return true // Its commit time has no upper bound.
	}
	first, last := w.start.Add(-clockTolerance), later.end.Add(clockTolerance)
	return first <= last && (w.node == later.node || !w.node.isOffline(first, last) && !later.node.isOffline(first, last))
}

func (n *node) isOffline(first, last record.Time) bool {
	return slices.ContainsFunc(n.offlinePeriods, func(period *record.Event) bool {
		return period.Start <= first && last <= period.End
	})
}
