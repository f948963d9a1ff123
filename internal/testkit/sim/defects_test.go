//go:build defects

package sim

import (
	"maps"
	"regexp"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/norvane/dagkv/internal/defect"
)

// violationByDefect has a pattern for the check that each defect must fail. Other checks may fail too.
var violationByDefect = map[defect.Name]string{
	defect.MergeAboveGap:          `I1.* has merged \d+ blocks`,
	defect.SupersedeWinnerOnly:    `I1: .* it has versions`,
	defect.TrustClock:             `.* fails a write`,
	defect.LinkOneHead:            `.* does not link all that was visible`,
	defect.NoPayloadChecksum:      `I1: .* key`,
	defect.UnlistedMissingBlock:   `I2: `,
	defect.NoCheckpoint:           `I3: `,
	defect.NoFsync:                `I4: .* has shown and then lost`,
	defect.ConfirmBeforeMerge:     `I4: .* as replicated`,
	defect.NoDuplicateCheck:       `I1(, I5)?: .* has (a )?merged`,
	defect.RefetchAfterCut:        `I5: `,
	defect.UnfragmentedPack:       `I6: .* sends a frame`,
	defect.UnboundedPackCache:     `I6: mergelog.packCache`,
	defect.CommitUnderMutex:       `I14: .* under the replica's mutex`,
	defect.UnboundedLivePacks:     `I6: transfer.packCache`,
	defect.UnboundedWindow:        `I6: the data in flight`,
	defect.LeakedSendTimes:        `I6: transfer.flowControl.inFlight`,
	defect.DropPacksDuringGap:     `.*I7: `,
	defect.RestartLargeBlock:      `I8: `,
	defect.NoGapRetry:             `.*no convergence`,
	defect.NoProbeBackoff:         `.*an idle link carries`,
	defect.ServeWithoutContact:    `readiness: .* before it has caught up with a peer`,
	defect.ServeAfterOnePeer:      `readiness: .* at first contact`,
	defect.JoinRecoveringPeer:     `readiness: .* for the recovering`,
	defect.RecoverAfterRestart:    `readiness: .* after a normal restart`,
	defect.NoBarrier:              `barrier: `,
	defect.BarrierTimeout:         `barrier: `,
	defect.CurrentWhileBehind:     `I12: .* lacks what`,
	defect.PruneUnreplicated:      `pruning: `,
	defect.NoPruningWhileStaged:   `.*I11: .* stores`,
	defect.NoStateFromTablets:     `.*I9: .* is connected to tablet`,
	defect.NoGapCrossing:          `.*I9: while blocks are lost`,
	defect.NoHoleFilling:          `.*I16: .* has not taken`,
	defect.DiscardDownload:        `I5: .* discards`,
	defect.KeepSupersededVersions: `I1: `,
	defect.DropConcurrentVersions: `I4: .* has shown and then lost`,
	defect.UnprovenBase:           `I1: .* it has versions`,
	defect.ForgetPrunedBlocks:     `I(2|10): .* has (stored|merged)=false`,
	defect.IgnoreForks:            `I10: .* has not marked the fork`,
	defect.ForkAfterRestore:       `I10: .* has marked the fork .* without a clone`,
	defect.GuessInStateMerge:      `(I1[:,]|I10: .* is inexact without)`,
	defect.NoWholeState:           `.* has the lineage`,
	defect.SpreadWrongClock:       `I1: .* at time \d+, expected`,
	defect.NoListing:              `I1: `,
	defect.NoMarkers:              `I1: `,
	defect.PurgeWinner:            `I1: .* purge: `,
	defect.NoReissue:              `own writes: `,
	defect.NoLossReport:           `loss report: `,
	defect.ReuseWriter:            `I1: .* I10: .* both have dot`,
	defect.NoRollbackCheck:        `rollback: `,
}

func TestChecksDetectDefects(t *testing.T) {
	for _, name := range slices.Sorted(maps.Keys(violationByDefect)) {
		t.Run(string(name), func(t *testing.T) {
			defect.Enable(name)
			defer defect.Enable("")
			requireViolation(t, regexp.MustCompile(`^at \S+: `+violationByDefect[name]))
		})
	}
}

// requireViolation runs the seeds of CI on all cores, until one fails with an error that matches expected.
func requireViolation(t *testing.T, expected *regexp.Regexp) {
	seeds := make(chan uint64, len(scriptedSeeds)+len(rareSeeds)+minCoveringSeedCount)
	for _, seed := range slices.Concat(scriptedSeeds, rareSeeds) {
		seeds <- seed
	}
	for seed := range uint64(minCoveringSeedCount) {
		seeds <- seed + 1
	}
	close(seeds)
	var isDetected atomic.Bool
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for seed := range seeds {
				if isDetected.Load() {
					return
				}
				w := newWorld(seed, nil)
				w.isCanceled = isDetected.Load // A defect can make another seed loop for minutes.
				if _, err := runScenario(w, seed); err != nil && expected.MatchString(err.Error()) && !isDetected.Swap(true) {
					t.Logf("seed %d: %.200v", seed, err)
				}
			}
		})
	}
	if workers.Wait(); !isDetected.Load() {
		t.Errorf("none of %d seeds failed with %q", cap(seeds), expected)
	}
}
