package checker

import (
	"cmp"
	"slices"

	"github.com/norvane/dagkv/internal/testkit/fleet/record"
)

// diskCounters accumulates the status samples of one data directory, across restarts.
type diskCounters struct {
	start         record.Time
	initialBlocks uint64
	// lastByProcess holds the last sample of each process.
	lastByProcess map[record.Time]*record.Status
	last          *record.Status
	// baseline is the first sample after a rebuild without a restart, whose counters include the previous disk's.
	baseline  record.Status
	isRebuilt bool
}

// checkRepeatedWork compares the nodes' counters with the growth of their stores.
// A killed process counted at least what its last sample shows, so the sums are lower bounds.
func (h *history) checkRepeatedWork() {
	for _, n := range h.nodes {
		var disks []*diskCounters
		for _, event := range n.statusEvents {
			if event.Kind == record.KindDisk {
				disks = append(disks, &diskCounters{start: event.End, initialBlocks: event.Count, isRebuilt: event.Name == record.DiskRebuilt, lastByProcess: map[record.Time]*record.Status{}})
				continue
			}
			disk, status := disks[len(disks)-1], event.Status
			if disk.last != nil && status.MergedBlocks < disk.last.MergedBlocks {
				h.result.addViolation(NoRepeatedWork, "%s %s went from %d back to %d merged blocks",
					formatTime(event.End), n.Name, disk.last.MergedBlocks, status.MergedBlocks)
			}
			if disk.last == nil && disk.isRebuilt {
				disk.baseline = *status
			}
			disk.last, disk.lastByProcess[status.ProcessStart] = status, status
		}
		h.result.addChecks(NoRepeatedWork, len(n.statusEvents))
		if len(disks) > 0 {
			h.checkCounters(n, disks)
		}
	}
}

// discardLastCounters takes the counters of the last sample before a power loss from the
// sample before it. The last one may count blocks whose fsync was still in progress.
func (n *node) discardLastCounters() {
	samples := n.listSamplesOfLastDisk()
	if len(samples) == 0 {
		return
	}
	event := *samples[len(samples)-1]
	status, earlier := *event.Status, new(record.Status)
	if len(samples) > 1 && samples[len(samples)-2].Status.ProcessStart == status.ProcessStart {
		earlier = samples[len(samples)-2].Status
	}
	status.BlocksReceived, status.BlocksMerged = earlier.BlocksReceived, earlier.BlocksMerged
	event.Status = &status
	samples[len(samples)-1] = &event
}

func (h *history) checkCounters(n *node, disks []*diskCounters) {
	var receivedCount, duplicateCount uint64
	for _, disk := range disks {
		var diskReceived, diskDuplicate, diskMerged, diskSkipped, diskStagedSkipped uint64
		for _, status := range disk.lastByProcess {
			diskReceived += status.BlocksReceived
			diskDuplicate += status.BlocksDuplicate
			diskMerged += status.BlocksMerged
			diskSkipped += status.BlocksSkipped
			diskStagedSkipped += min(status.StagedBlocksSkipped, status.BlocksSkipped)
		}
		diskReceived -= min(diskReceived, disk.baseline.BlocksReceived)
		diskDuplicate -= disk.baseline.BlocksDuplicate
		diskMerged -= min(diskMerged, disk.baseline.BlocksMerged)
		diskSkipped -= disk.baseline.BlocksSkipped
		diskStagedSkipped -= min(diskStagedSkipped, disk.baseline.StagedBlocksSkipped)
		// Only the final disk has a sample with no transfer in progress, in which counters and block counts must agree.
		if disk == disks[len(disks)-1] && disk.last != nil && n.final != nil {
			// addedCount excludes diskSkipped: blocks that a snapshot covered were neither received nor merged.
			addedCount := disk.last.MergedBlocks - min(disk.last.MergedBlocks, disk.initialBlocks+diskSkipped)
			if diskMerged > addedCount {
				h.result.addViolation(NoRepeatedWork, "%s merged %d times, but gained only %d merged blocks", n.Name, diskMerged, addedCount)
			}
			// A block that was discarded and fetched again is not counted as a duplicate.
			neededCount := addedCount - min(addedCount, n.countWritesSince(disk.start)) + disk.last.StagedBlocks + diskStagedSkipped
			diskDuplicate = max(diskDuplicate, diskReceived-min(diskReceived, neededCount))
		}
		receivedCount += diskReceived
		duplicateCount += diskDuplicate
	}
	if receivedCount == 0 {
		return
	}
	distinctCount := max(1, receivedCount-min(receivedCount, duplicateCount))
	copies := float64(receivedCount) / float64(distinctCount)
	h.result.Copies[n.Name] = max(h.result.Copies[n.Name], copies)
	if float64(distinctCount+duplicateCount) > n.MaxCopies*float64(distinctCount) {
		h.result.addViolation(NoRepeatedWork, "%s received %d blocks, %d of them again: %.4f copies, limit %g",
			n.Name, receivedCount, duplicateCount, copies, n.MaxCopies)
	}
}

// countWritesSince counts the saved writes of n that were sent after start. It had no need to receive those.
func (n *node) countWritesSince(start record.Time) (writeCount uint64) {
	for _, w := range n.writes {
		if w.rank != 0 && w.start > start {
			writeCount++
		}
	}
	return writeCount
}

// checkConvergence requires equal heads within ConvergenceTimeout, and equal final scans.
func (h *history) checkConvergence() {
	if h.faultsEndTime == 0 {
		h.result.addViolation(RunCompleted, "the record ends before writes and faults did")
		return
	}
	h.result.addChecks(Convergence, len(h.nodes))
	reference := h.findMostAdvancedStatus()
	digestByPrefix := map[string]string{}
	for _, n := range h.nodes {
		samples := n.listSamplesOfLastDisk()
		index := slices.IndexFunc(samples, func(event *record.Event) bool {
			return event.Status.HeadsDigest == reference.HeadsDigest && event.Status.State == "ready"
		})
		last := n.findLastStatus()
		if index < 0 || last.HeadsDigest != reference.HeadsDigest || n.final == nil {
			h.result.addViolation(Convergence, "%s ended in state %q with %d of %d merged blocks, %d staged and %d missing; final scan recorded: %t",
				n.Name, last.State, last.MergedBlocks, reference.MergedBlocks, last.StagedBlocks, last.MissingBlocks, n.final != nil)
			continue
		}
		elapsed := samples[index].End.Sub(h.faultsEndTime)
		h.result.ConvergenceTime = max(h.result.ConvergenceTime, elapsed)
		if elapsed > ConvergenceTimeout {
			h.result.addViolation(Convergence, "%s converged after %s", n.Name, elapsed)
		}
		if digest, isSet := digestByPrefix[n.final.Prefix]; !isSet {
			digestByPrefix[n.final.Prefix] = n.final.Final.Digest
		} else if digest != n.final.Final.Digest {
			h.result.addViolation(Convergence, "%s has the final heads, but its scan of prefix %q differs from another replica's", n.Name, n.final.Prefix)
		}
	}
	h.checkBlockCount(cmp.Or(h.countStoredHistory(reference.HeadsDigest), reference.MergedBlocks))
}

// countStoredHistory returns the highest count of a node that has headsDigest and no hole, or 0. A snapshot makes a count of format 1 blocks inexact.
func (h *history) countStoredHistory(headsDigest string) (blockCount uint64) {
	for _, n := range h.nodes {
		if last := n.findLastStatus(); last.PrunedBlocks == 0 && last.HeadsDigest == headsDigest {
			blockCount = max(blockCount, last.MergedBlocks)
		}
	}
	return blockCount
}

// checkBlockCount detects the loss of writes that were overwritten later, which no final scan shows.
func (h *history) checkBlockCount(mergedBlocks uint64) {
	expected := h.bulkBlockCount
	for _, w := range h.writes {
		if w.rank != 0 {
			expected++
		}
	}
	if mergedBlocks < expected {
		h.result.addViolation(WritesSurvive, "the final history has %d blocks, expected at least %d", mergedBlocks, expected)
	}
}

func (h *history) findMostAdvancedStatus() *record.Status {
	best := new(record.Status)
	for _, n := range h.nodes {
		if last := n.findLastStatus(); last.MergedBlocks > best.MergedBlocks {
			best = last
		}
	}
	return best
}

func (n *node) listSamplesOfLastDisk() []*record.Event {
	for index, event := range slices.Backward(n.statusEvents) {
		if event.Kind == record.KindDisk {
			return n.statusEvents[index+1:]
		}
	}
	return nil
}

func (n *node) findLastStatus() *record.Status {
	if samples := n.listSamplesOfLastDisk(); len(samples) > 0 {
		return samples[len(samples)-1].Status
	}
	return new(record.Status)
}
