package checker

import (
	"slices"

	"github.com/norvane/dagkv/internal/testkit/fleet/record"
)

// listDatasets starts with the empty name, which is that of the default dataset.
func listDatasets(events []*record.Event) []string {
	if index := slices.IndexFunc(events, func(event *record.Event) bool { return event.Kind == record.KindRun }); index >= 0 {
		return append([]string{""}, events[index].Run.Datasets...)
	}
	return []string{""}
}

// selectDataset returns the record as if the run had had only dataset. A value from another one is then a value that nobody wrote.
func selectDataset(events []*record.Event, dataset string) (selected []*record.Event) {
	for _, event := range events {
		switch {
		case event.Dataset == dataset, event.Kind == record.KindFault, event.Kind == record.KindFaultsEnded:
			selected = append(selected, event)
		case event.Kind == record.KindRun:
			copied, run := *event, *event.Run
			copied.Run, run.SeedKeys, run.SeedBlocks = &run, 0, 1
			selected = append(selected, &copied)
		}
	}
	return selected
}

func (n *node) getFinalGrant() record.Access {
	for _, event := range slices.Backward(n.accessEvents) {
		if event.Kind == record.KindGrant {
			return event.Access
		}
	}
	return record.AccessNone
}

// findAccessLimit returns the most access that n may have used between start and end.
// A node learns of a grant at its own time, so the previous access lasts until it has refused a request.
func (n *node) findAccessLimit(start, end record.Time) (limit record.Access) {
	var granted record.Access
	for _, event := range n.accessEvents {
		switch {
		case event.Kind == record.KindGrant && event.End <= end:
			granted, limit = event.Access, max(limit, event.Access)
		case event.Kind == record.KindRefusal && event.End < start:
			limit = min(limit, max(granted, event.Access))
		}
	}
	return limit
}

// checkAccess requires a grant for each read and each saved write, and that a node ends without a dataset that it has lost.
func (h *history) checkAccess(n *node) {
	h.result.addChecks(GrantsHold, len(n.reads)+len(n.writes))
	for _, r := range n.reads {
		if event := r.event; event.Kind != record.KindWatch && n.findAccessLimit(event.Start, event.End) == record.AccessNone {
			h.result.addViolation(GrantsHold, "%s %s answered a %s without a grant", formatTime(event.End), n.Name, event.Kind)
		}
	}
	for _, w := range n.writes {
		if w.outcome == record.OutcomeAcknowledged && n.findAccessLimit(w.start, w.end) < record.AccessWrite {
			h.result.addViolation(GrantsHold, "%s %s accepted write %s without write access", formatTime(w.end), n.Name, w.id)
		}
	}
	if n.getFinalGrant() == record.AccessNone && len(n.listSamplesOfLastDisk()) > 0 {
		h.result.addViolation(GrantsHold, "%s still holds the dataset at the end, without a grant", n.Name)
	}
}
