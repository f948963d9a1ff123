package fleet

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/norvane/dagkv/internal/testkit/fleet/checker"
	"github.com/norvane/dagkv/internal/testkit/fleet/record"
)

const (
	// convergenceWaitTimeout exceeds checker.ConvergenceTimeout, so that the checker, and not the harness, reports a late node.
	convergenceWaitTimeout = checker.ConvergenceTimeout + 5*time.Second
	// finalScanTimeout bounds a scan of millions of keys.
	finalScanTimeout = 10 * time.Minute
)

// finishRun ends all writes and faults, waits for convergence, and records the final states.
func (r *runner) finishRun(ctx context.Context) {
	r.load.setRates(ctx, nil, loadRates{})
	r.faults.endAll()
	forEachNode(r.nodes, func(n *node) {
		r.network.GetLink(n.Index).EndFaults()
		r.recordFailure(ctx, n.Name, n.setWithheld(ctx, new(faultsRequest)))
	})
	r.load.stop()
	r.recorder.Append(record.Event{Kind: record.KindFaultsEnded})
	r.Logger.Info("writes and faults have ended")
	r.beginPhase(ctx, "convergence")
	forEachNode(r.nodes, func(n *node) {
		if n.isDamaged.Load() {
			r.repairDamage(ctx, n)
		}
	})
	var oldReads sync.WaitGroup
	oldReads.Go(func() { r.load.readAfterOldestEdit(ctx) })
	// The checker reports a node that has not converged.
	hasConverged := false
	if len(r.Machines) == 1 {
		hasConverged = r.waitUntilConverged(ctx, r.nodes, convergenceWaitTimeout) == nil
	} else {
		// This machine cannot tell when the others have converged, so it keeps sampling.
		_ = waitUntil(ctx, convergenceWaitTimeout, "the timeout", func() bool {
			pollHeads(ctx, r.nodes)
			return false
		})
	}
	oldReads.Wait()
	if r.Scenario.ExpectsPurges {
		forEachNode(r.nodes, func(n *node) { r.recordFailure(ctx, n.Name, r.load.waitUntilPurged(ctx, n)) })
	}
	r.beginPhase(ctx, "final scans")
	for _, dataset := range append([]string{""}, r.Scenario.ListDatasetNames()...) {
		r.recordFinalStates(ctx, listHolders(r.nodes, dataset))
	}
	// A root purges without a client, so the last samples must be of one round. The checker still limits the time until those heads.
	r.samplingMutex.Lock()
	defer r.samplingMutex.Unlock()
	if hasConverged {
		_ = r.waitUntilConverged(ctx, r.nodes, convergenceWaitTimeout)
	}
	forEachNode(r.nodes, func(n *node) { r.recordFailure(ctx, n.Name, n.stop()) })
}

// pollHeads samples nodes, and reports whether they hold just the granted datasets, and are ready with equal heads in each.
func pollHeads(ctx context.Context, nodes []*node) bool {
	if len(nodes) == 0 {
		return true
	}
	isConverged := haveLeft(ctx, listReplicas(nodes))
	for _, replica := range nodes[0].replicas {
		isConverged = pollDataset(ctx, listHolders(nodes, replica.dataset)) && isConverged
	}
	return isConverged
}

func pollDataset(ctx context.Context, nodes []*node) bool {
	digests := make([]string, len(nodes))
	var polls errgroup.Group
	polls.SetLimit(runtime.GOMAXPROCS(0) * 4)
	for index, n := range nodes {
		polls.Go(func() error {
			if status, err := n.sampleStatus(ctx, false); err == nil && status.State == "ready" {
				digests[index] = status.HeadsDigest
			}
			return nil
		})
	}
	_ = polls.Wait() // The polls return no error.
	return !slices.ContainsFunc(digests, func(digest string) bool { return digest == "" || digest != digests[0] })
}

func (r *runner) waitUntilConverged(ctx context.Context, nodes []*node, timeout time.Duration) error {
	return waitUntil(ctx, timeout, "the nodes are ready with equal heads", func() bool { return pollHeads(ctx, nodes) })
}

// recordFinalStates scans all keys on a sample of each group, and the audit keys on the other nodes.
func (r *runner) recordFinalStates(ctx context.Context, nodes []*node) {
	slices.SortStableFunc(nodes, func(a, b *node) int { return cmp.Compare(a.Number, b.Number) })
	var recordedDigests sync.Map
	var scans errgroup.Group
	scans.SetLimit(runtime.GOMAXPROCS(0) * 2)
	for position, n := range nodes {
		prefix := record.AuditPrefix
		if position < r.Scenario.FullScanCount {
			prefix = ""
		}
		scans.Go(func() error {
			n.waitForWatcher(ctx)
			event, err := n.scanFinalState(ctx, prefix)
			if err != nil {
				r.recordFailure(ctx, n.Name, fmt.Errorf("final scan: %w", err))
				return nil
			}
			if _, event.Final.Repeated = recordedDigests.LoadOrStore(prefix+event.Final.Digest, true); event.Final.Repeated {
				event.Entries, event.Final.Conflicts = nil, nil
			}
			n.appendEvent(event)
			if r.Scenario.Verify && n.dataset == "" { // That covers all datasets.
				r.recordFailure(ctx, n.Name, n.api.verify(ctx))
			}
			_, _ = n.sampleStatus(ctx, true) // The checks of the counters need a last sample with no transfer in progress.
			return nil
		})
	}
	_ = scans.Wait() // The scans return no error.
}

// waitForWatcher lets the watcher drain its stream. The checker reports a watcher that stays behind.
func (n *node) waitForWatcher(ctx context.Context) {
	var entries []record.Entry
	err := n.api.listRecords(ctx, "/v1/kv", n.getWatchPrefix(), func(line wireRecord) { entries = append(entries, line.convertToEntry()) })
	if err == nil {
		_ = waitUntil(ctx, requestTimeout, "the watcher is current", func() bool { return n.watcher.matchesScan(entries) })
	}
}

func (n *node) scanFinalState(ctx context.Context, prefix string) (record.Event, error) {
	ctx, cancel := context.WithTimeout(ctx, finalScanTimeout)
	defer cancel()
	final := &record.Final{Conflicts: map[string][]string{}}
	event := record.Event{Kind: record.KindFinal, Node: n.Name, Start: record.Now(), Prefix: prefix, Final: final}
	digest := sha256.New()
	err := n.api.listRecords(ctx, "/v1/kv", prefix, func(line wireRecord) {
		fmt.Fprintf(digest, "%s\x00%s\x00%d\x00%s%s", line.Key, line.Version, len(line.Value)+len(line.ValueBase64), line.Value, line.ValueBase64)
		if entry := line.convertToEntry(); entry.WriteID == record.BulkWriteID {
			final.BulkKeyCount++
		} else {
			event.Entries = append(event.Entries, entry)
		}
	})
	var conflictKeys []string
	if err == nil {
		err = n.api.listRecords(ctx, "/v1/conflicts", prefix, func(line wireRecord) { conflictKeys = append(conflictKeys, line.Key) })
	}
	if err != nil {
		return event, err
	}
	for _, key := range conflictKeys {
		if final.Conflicts[key], err = n.api.listVersions(ctx, key); err != nil {
			return event, err
		}
		fmt.Fprintln(digest, key, final.Conflicts[key])
	}
	final.Digest = hex.EncodeToString(digest.Sum(nil))
	return event, nil
}
