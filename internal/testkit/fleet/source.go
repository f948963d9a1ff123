package fleet

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/norvane/dagkv/internal/testkit/fleet/network"
	"github.com/norvane/dagkv/internal/testkit/fleet/record"
)

const (
	// rootSelectionDelay lets every machine find the root before one of them acts on it, and another relay takes its role.
	rootSelectionDelay = time.Second
	sourcePollInterval = 200 * time.Millisecond
)

// selectRoot narrows s to those of its local nodes that are the root of a tree, and postpones it by rootSelectionDelay.
func (r *runner) selectRoot(ctx context.Context, s *stepRun) {
	var mutex sync.Mutex
	var roots []*node
	forEachNode(s.local, func(n *node) {
		if status, err := n.sampleStatus(ctx, true); err == nil && status.isRoot() {
			mutex.Lock()
			defer mutex.Unlock()
			roots = append(roots, n)
		}
	})
	if len(r.Machines) == 1 && len(roots) != 1 {
		r.recordFailure(ctx, "", fmt.Errorf("step %d (%s): found %d roots, expected 1", s.index+1, s.Action, len(roots)))
	}
	s.local, s.time = roots, s.time.Add(rootSelectionDelay)
	for _, n := range roots {
		r.recorder.Append(record.Event{Kind: record.KindRoot, Node: n.Name, Name: string(s.Action)})
	}
	network.Sleep(ctx, time.Until(s.time))
}

// isRoot reports whether the node has subscribers and no source.
func (s *statusResponse) isRoot() bool {
	hasRelation := func(relation string) bool {
		return slices.ContainsFunc(s.Peers, func(peer peerResponse) bool { return peer.Connected && peer.Relation == relation })
	}
	return hasRelation("subscriber") && !hasRelation("source")
}

// expectSameSource fails if n changes its source before deadline. Polling also covers a release that does not count the changes.
func (n *node) expectSameSource(ctx context.Context, deadline time.Time) error {
	first, err := n.sampleStatus(ctx, false)
	for err == nil && time.Now().Before(deadline) && network.Sleep(ctx, sourcePollInterval) {
		var status statusResponse
		status, err = n.sampleStatus(ctx, false)
		changeCount := status.Counters.SourceChanges - first.Counters.SourceChanges
		if err == nil && (changeCount > 0 || status.findSource() != first.findSource()) {
			defer network.Sleep(ctx, time.Until(deadline)) // The report then covers the consequences.
			return fmt.Errorf("the source was %q, and is %q after %d counted changes", first.findSource(), status.findSource(), changeCount)
		}
	}
	return err
}
