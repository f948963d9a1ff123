package sim

import (
	"fmt"
	"maps"
	"slices"

	"github.com/norvane/dagkv/internal/store"
)

// These name what a simulation has reached, in Result.Counts, besides the faults
// that it chose. A fault can be without effect, as when its node is already down.
const (
	countCrashAtOperation   = "crash at a disk operation"
	countCrashAtStart       = "crash during a start"
	countDiskError          = "failed disk operation"
	countCorruption         = "corrupted byte"
	countCacheCorruption    = "corrupted byte of the value cache"
	countDownloadCorruption = "corrupted byte of a download"
	countLayerCorruption    = "corrupted byte of a relay's layer"
	countSegmentCorruption  = "corrupted byte of an encoded segment"
	countJournalCorruption  = "corrupted byte of the journal"
	countCorruptedCopies    = "corrupted byte in both copies"
	countReadError          = "failed read"
	countRebuild            = "rebuild without a restart"
	countSalvage            = "salvage"
	countTabletDiskLoss     = "replaced tablet disk"
	countRelayDiskLoss      = "replaced relay disk"
	countAllRelayDisksLoss  = "all relay disks replaced at once"
	countRevertedMachine    = "machine reverted with its memory"
	countClonedMachine      = "machine cloned with its memory"
	countForgedBlock        = "forged block"
	countVerification       = "state merge without a new block"
	countCarrier            = "carrier block"
	countLastingFullDisk    = "full disk that outlasts the other faults"
	countSmallDiskPrune     = "prune on a small disk"
	countDestroyedWrite     = "destroyed unreplicated write"
	countLostBlock          = "withheld block that never returns"
	countFilledHole         = "filled hole"
	countRollback           = "rollback"
	countDetectedRollback   = "recovery from a rollback"
	countLongPartition      = "wiped disk in a long partition"
	countByteLimitCut       = "connection cut at 50 kB"
	countPlannedConnection  = "connection that a planner chose"
	countStaging            = "staging"
	countPrune              = "prune"
	countCompactPack        = "pack with edited values"
	countMissingBase        = "value requested for a missing base"
	countSnapshot           = "snapshot"
	countLayers             = "catch-up by layers"
	countPurge              = "purge"
	countListing            = "snapshot with a listing"
)

// These count the uses of the limits in faultmodel.go. No seed needs to reach them.
const countLostVersion, countRevivedVersion = "version lost under a limit", "version revived under a limit"

// countPairFormat takes the nodeKinds of two neighbours that must converge without the rest of the fleet.
const countPairFormat = "pair of %s and %s"

var nodeKinds = []string{"tablet", "pruned tablet", "relay", "pruned relay"}

// listCountNames returns every key of Result.Counts.
func listCountNames() []string {
	names := []string{
		countCrashAtOperation, countCrashAtStart, countDiskError, countCorruption, countSalvage, countTabletDiskLoss,
		countRelayDiskLoss, countAllRelayDisksLoss, countRevertedMachine, countClonedMachine, countForgedBlock, countVerification, countCarrier, countLostBlock, countDestroyedWrite, countLastingFullDisk, countSmallDiskPrune,
		countPlannedConnection, countRollback, countLongPartition, countDetectedRollback, countByteLimitCut, countStaging, countPrune, countSnapshot,
		countFilledHole, countSegmentCorruption, countLayerCorruption,
		countCorruptedCopies, countCacheCorruption, countDownloadCorruption, countReadError, countRebuild, countCompactPack, countMissingBase,
		countPurge, countListing, countLayers,
	}
	for index, first := range nodeKinds {
		for _, second := range nodeKinds[index:] {
			names = append(names, fmt.Sprintf(countPairFormat, first, second))
		}
	}
	for _, f := range faults {
		names = append(names, f.name)
	}
	return append(names, slices.Sorted(maps.Keys(lengthLimits))...)
}

// countDeltas counts the use of edits by a process that ends.
func (p *process) countDeltas() {
	compactPackCount, missingBaseCount := p.replica.CountDeltas()
	p.node.world.counts[countCompactPack] += int(compactPackCount)
	p.node.world.counts[countMissingBase] += int(missingBaseCount)
}

// countChanges counts what happened between two views of one process. previous is nil at its start.
func (n *node) countChanges(previous, view *store.View) {
	w := n.world
	switch {
	case previous == nil:
	case view.SnapshotCount > previous.SnapshotCount:
		if w.counts[countSnapshot]++; previous.End > 0 && view.Purges.CollectedEnd > previous.End {
			w.counts[countListing]++
		}
		if view.Digest() == previous.Digest() {
			w.counts[countVerification]++
		}
	case view.GetPrunedEnd() > previous.GetPrunedEnd():
		w.counts[countPrune]++
		if n.hasSmallDisk {
			w.counts[countSmallDiskPrune]++
		}
	case view.StagedCount > 0 && previous.StagedCount == 0:
		w.counts[countStaging]++
	}
}
