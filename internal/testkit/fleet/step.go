package fleet

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/norvane/dagkv/internal/testkit/fleet/network"
	"github.com/norvane/dagkv/internal/testkit/fleet/record"
	"github.com/norvane/dagkv/internal/testkit/fleet/scenario"
)

const (
	defaultStepTimeout = 60 * time.Second
	// markersPerImport recorded writes divide an import, so that the checker sees how much of it is visible.
	markersPerImport = 10
	// markerBytes random bytes identify a value in the log.
	markerBytes = 16
	// maxDocumentBytes leaves room for the write ID within the limit on a value.
	maxDocumentBytes = 1<<20 - 1024
)

// stepRun is one repetition of a step.
type stepRun struct {
	scenario.Step
	index int
	// time is when the step is scheduled.
	time     time.Time
	selected []*scenario.Node
	// local holds the selected nodes of this machine.
	local []*node
}

// runSteps keeps a schedule that only sleep steps advance, so that all machines agree on it.
// Without a start time, the schedule also waits for each step.
func (r *runner) runSteps(ctx context.Context) {
	var repetitions sync.WaitGroup
	defer repetitions.Wait()
	scheduledTime := cmp.Or(r.StartTime, time.Now())
	if lateness := time.Since(r.StartTime); !r.StartTime.IsZero() && r.segmentIndex == 0 && lateness > 0 {
		r.Logger.Warn("the nodes started after the start time", "lateness", lateness)
	}
	for index, step := range r.Scenario.Steps {
		if !network.Sleep(ctx, time.Until(scheduledTime)) {
			return
		}
		firstTime := scheduledTime
		switch {
		case step.Action == scenario.Sleep:
			scheduledTime = scheduledTime.Add(step.Duration)
		case step.Repeat > 0:
			repetitions.Go(func() {
				for repetition := range step.Repeat {
					if next := firstTime.Add(time.Duration(repetition) * step.Interval); network.Sleep(ctx, time.Until(next)) {
						r.runStep(ctx, index, repetition, next)
					}
				}
			})
		default:
			r.runStep(ctx, index, 0, scheduledTime)
			if r.StartTime.IsZero() {
				scheduledTime = time.Now()
			}
		}
	}
	network.Sleep(ctx, time.Until(scheduledTime))
}

func (r *runner) runStep(ctx context.Context, index, repetition int, scheduledTime time.Time) {
	s := stepRun{Step: r.Scenario.Steps[index], index: index, time: scheduledTime, selected: r.Scenario.SelectNodes(index, repetition)}
	s.Timeout = cmp.Or(s.Timeout, defaultStepTimeout)
	for _, description := range s.selected {
		if n := r.nodeByIndex[description.Index]; n != nil {
			s.local = append(s.local, n)
		}
	}
	if s.isObsolete(r.resumeTime) {
		return
	}
	if s.Root {
		r.selectRoot(ctx, &s)
	}
	if repetition == 0 {
		r.Logger.Info("step", "number", index+1, "action", s.Action, "name", s.Name, "node_count", len(s.local))
	}
	switch s.Action {
	case scenario.Phase:
		r.beginPhase(ctx, s.Name)
	case scenario.SetLoad:
		writerShare := float64(len(s.local)) / float64(len(s.selected))
		readerShare := float64(len(r.nodes)) / float64(len(r.Scenario.Nodes))
		r.load.setRates(ctx, s.local, loadRates{
			writes: s.WritesPerSecond * writerShare, traces: r.Scenario.TracesPerSecond * writerShare,
			reads: cmp.Or(s.ReadsPerSecond, s.WritesPerSecond) * readerShare, edits: s.EditsPerSecond * writerShare,
			deletes: s.DeletesPerSecond * writerShare,
		})
	case scenario.Offline:
		for _, description := range s.selected {
			r.injectOffline(ctx, description, s.getDeadline())
		}
	case scenario.Partition:
		r.injectPartition(s.selected, s.getDeadline())
	case scenario.Recover:
		r.faults.endFaults(func(slot faultSlot) bool {
			return len(s.Nodes) == 0 || slices.ContainsFunc(s.selected, func(n *scenario.Node) bool { return n.Name == slot.nodeName })
		})
	case scenario.WaitConverged:
		r.finishStep(ctx, s, "", record.Now(), r.waitUntilConverged(ctx, s.local, s.Timeout))
	default:
		start := record.Now()
		forEachNode(s.local, func(n *node) { r.finishStep(ctx, s, n.Name, start, r.runStepOnNode(ctx, s, n)) })
	}
}

// getDeadline returns when the step's fault ends, or zero if only a recover step ends it.
func (s stepRun) getDeadline() time.Time {
	if s.Duration == 0 {
		return time.Time{}
	}
	return s.time.Add(s.Duration)
}

// isObsolete reports whether a resumed run skips the step, since no effect of it lasts until resumeTime.
func (s stepRun) isObsolete(resumeTime time.Time) bool {
	switch s.Action {
	case scenario.Phase, scenario.SetLoad, scenario.SetLink, scenario.Recover:
		return false
	case scenario.Kill, scenario.Stop, scenario.Pause, scenario.Throttle, scenario.StallFsync, scenario.Offline, scenario.Partition:
		return s.Duration > 0 && s.getDeadline().Before(resumeTime)
	default:
		return s.time.Before(resumeTime)
	}
}

// finishStep records a step's failure, or the duration of a step with a name.
func (r *runner) finishStep(ctx context.Context, s stepRun, nodeName string, start record.Time, err error) {
	if err != nil {
		r.recordFailure(ctx, nodeName, fmt.Errorf("step %d (%s): %w", s.index+1, s.Action, err))
	} else if s.Name != "" {
		r.recorder.Append(record.Event{Kind: record.KindDuration, Node: nodeName, Name: string(s.Action) + ": " + s.Name, Start: start})
	}
}

func (r *runner) runStepOnNode(ctx context.Context, s stepRun, n *node) error {
	switch s.Action {
	case scenario.SetLink:
		r.network.GetLink(n.Index).Configure(s.Link)
	case scenario.SetGrant:
		return n.setGrant(ctx, s.Grant)
	case scenario.Cut:
		r.network.GetLink(n.Index).Cut()
	case scenario.Write:
		return r.writeNamed(ctx, n, s.Name, s.RandomBytes)
	case scenario.Import:
		return r.importChain(ctx, s, n)
	case scenario.Withhold:
		return r.withholdBlock(ctx, s, n)
	case scenario.Throttle:
		r.injectSlowdown(ctx, n, s.Action, s.getDeadline(), func(ctx context.Context) error {
			return n.process.Process().Throttle(ctx, s.CPUPercent/100)
		})
	case scenario.StallFsync:
		r.injectSlowdown(ctx, n, s.Action, s.getDeadline(), n.stallFsync)
	case scenario.ExpectSameSource:
		return n.expectSameSource(ctx, s.getDeadline())
	case scenario.FillDisk:
		r.injectFullDisk(ctx, n, s.getDeadline())
	case scenario.DamageWrite:
		r.injectProcessFault(ctx, n, string(s.Action), s.getDeadline(), func() error { return n.damageWrite(s.Write) })
	case scenario.Release:
		return n.setWithheld(ctx, new(faultsRequest))
	case scenario.KillDuringSync:
		return r.killDuringSync(ctx, s, n)
	case scenario.WaitStored, scenario.WaitStaged:
		return n.waitForStatus(ctx, s.Timeout, fmt.Sprintf("the count reaches %d blocks", s.Blocks), func(status statusResponse) bool {
			return status.StagedBlocks >= s.Blocks || s.Action == scenario.WaitStored && status.MergedBlocks+status.StagedBlocks >= s.Blocks
		})
	case scenario.WaitPruned:
		return n.waitForStatus(ctx, s.Timeout, fmt.Sprintf("%d blocks are pruned", s.Blocks), func(status statusResponse) bool {
			return status.PrunedBlocks >= s.Blocks
		})
	case scenario.WaitSnapshot:
		return n.waitForStatus(ctx, s.Timeout, fmt.Sprintf("%d bytes of a snapshot have arrived", s.Bytes), func(status statusResponse) bool {
			return status.SnapshotBytes >= s.Bytes
		})
	case scenario.KillDuringInstall:
		return r.killDuringInstall(ctx, s, n)
	case scenario.WaitVisible:
		return waitUntil(ctx, s.Timeout, "write "+s.Write+" is visible", func() bool {
			entry, err := n.get(ctx, record.ContendedPrefix+s.Write)
			return err == nil && entry.Version != ""
		})
	case scenario.ExpectAbsent:
		entry, err := n.get(ctx, record.ContendedPrefix+s.Write)
		if err == nil && entry.Version != "" {
			return fmt.Errorf("write %s is visible at version %s", s.Write, entry.Version)
		}
		return err
	default:
		r.injectProcessFault(ctx, n, string(s.Action), s.getDeadline(), func() error { return n.beginProcessFault(ctx, s.Action) })
	}
	return nil
}

// beginPhase samples every node first, so that the report can divide resource use at this point.
func (r *runner) beginPhase(ctx context.Context, name string) {
	forEachNode(r.nodes, func(n *node) { _, _ = n.sampleStatus(ctx, true) })
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.phase = name
	r.recorder.Append(record.Event{Kind: record.KindPhase, Name: name})
}

// writeNamed writes one block: a contended key with the given name, and randomBytes of incompressible values.
func (r *runner) writeNamed(ctx context.Context, n *node, name string, randomBytes int) error {
	operations := []operation{{record.ContendedPrefix + name, []byte(`{"named":true}`)}}
	for ; randomBytes > 0; randomBytes -= maxDocumentBytes {
		document := make([]byte, min(randomBytes, maxDocumentBytes))
		_, _ = cryptorand.Read(document) // It never fails.
		operations = append(operations, operation{fmt.Sprintf("large/%s/%d", name, len(operations)), document})
	}
	if err := waitUntil(ctx, defaultStepTimeout, "the node is ready", n.isReady.Load); err != nil {
		return err
	}
	response, err := r.load.sendWrite(ctx, n, operations, writeOptions{})
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.blockByWrite[name] = response.Block
	if len(operations) > 1 {
		document := operations[1].document
		r.markerByWrite[name] = document[len(document)/2:][:min(markerBytes, len(document)/2)]
	}
	return err
}

// importChain adds a chain of s.Blocks blocks with one key each, and the markers. The last marker has the step's name.
// The keys are new, unless s.Keys limits their number.
func (r *runner) importChain(ctx context.Context, s stepRun, n *node) error {
	firstKeyIndex := r.countLoadKeys()
	for _, earlier := range r.Scenario.Steps[:s.index] {
		firstKeyIndex += int(earlier.Blocks)
	}
	for marker := range markersPerImport {
		first, last := int(s.Blocks)*marker/markersPerImport, int(s.Blocks)*(marker+1)/markersPerImport
		for keyCount := int(cmp.Or(s.Keys, s.Blocks)); first < last; {
			count := min(last-first, keyCount-first%keyCount)
			keyIndex := firstKeyIndex + first%keyCount
			// An earlier release always overwrites, and refuses the parameter.
			overwrites := first >= keyCount && n.process.Config.Binary == r.Binary
			if err := n.api.importKeys(ctx, newGenerator(r.Scenario, uint64(keyIndex), 1, first/keyCount), keyIndex, count, 1, overwrites); err != nil {
				return err
			}
			event := record.Event{Kind: record.KindImport, Node: n.Name, Count: uint64(count)}
			if first >= keyCount {
				event.Count, event.OverwriteCount = 0, uint64(count)
			}
			r.recorder.Append(event)
			first += count
		}
		name := s.Name
		if marker < markersPerImport-1 {
			name = fmt.Sprintf("%s.%d", s.Name, marker)
		}
		if err := r.writeNamed(ctx, n, name, 0); err != nil {
			return err
		}
	}
	return nil
}

func (r *runner) withholdBlock(ctx context.Context, s stepRun, n *node) error {
	r.mutex.Lock()
	block := r.blockByWrite[s.Write]
	r.mutex.Unlock()
	if block == "" {
		return fmt.Errorf("write %s was not acknowledged on this machine, so its block is unknown", s.Write)
	}
	faults := &faultsRequest{Withhold: []string{block}, Mode: "error"}
	if s.Stall {
		faults.Mode = "stall"
	} else if s.Lost {
		faults.Mode = "lost"
	}
	return n.setWithheld(ctx, faults)
}

// killDuringSync kills and restarts n at s.Kills random points of its next s.Blocks blocks.
// A node with staged blocks is measured by its merges, and any other by what it stores.
func (r *runner) killDuringSync(ctx context.Context, s stepRun, n *node) error {
	initial, err := n.sampleStatus(ctx, true)
	if err != nil {
		return err
	}
	countBlocks := func(status statusResponse) uint64 {
		if initial.StagedBlocks >= s.Blocks {
			return status.MergedBlocks
		}
		return status.MergedBlocks + status.StagedBlocks
	}
	random := rand.New(rand.NewPCG(r.Scenario.Seed, uint64(s.index)<<32|uint64(n.Index)))
	thresholds := make([]uint64, s.Kills)
	for index := range thresholds {
		thresholds[index] = countBlocks(initial) + 1 + random.Uint64N(s.Blocks)
	}
	slices.Sort(thresholds)
	for _, threshold := range thresholds {
		err := n.waitForStatus(ctx, s.Timeout, fmt.Sprintf("the count reaches %d blocks", threshold), func(status statusResponse) bool {
			return countBlocks(status) >= threshold
		})
		if err != nil {
			return err
		}
		r.killAndRestart(ctx, n)
	}
	return nil
}

func (r *runner) killAndRestart(ctx context.Context, n *node) {
	r.injectProcessFault(ctx, n, string(scenario.Kill), time.Time{}, func() error { return n.beginProcessFault(ctx, scenario.Kill) })
	r.faults.endFaults(func(slot faultSlot) bool { return slot == faultSlot{nodeName: n.Name} })
}

// killDuringInstall kills n when it has started to install a snapshot, each time s.Duration
// later than before, so that the kills advance through the installation until one follows the switch.
func (r *runner) killDuringInstall(ctx context.Context, s stepRun, n *node) error {
	initial, err := n.sampleStatus(ctx, true)
	for kill, isInstalled := 0, false; kill < s.Kills && err == nil && !isInstalled; kill++ {
		err = n.waitForStatus(ctx, s.Timeout, "a snapshot is being installed", func(status statusResponse) bool {
			isInstalled = status.PrunedBlocks > initial.PrunedBlocks
			return status.SnapshotInstalling || isInstalled
		})
		if err == nil && network.Sleep(ctx, time.Duration(kill)*s.Duration) {
			r.killAndRestart(ctx, n)
		}
	}
	return err
}
