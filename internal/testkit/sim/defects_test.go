//go:build defects

package sim

import (
	"maps"
	"os"
	"os/exec"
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
	defect.UnboundedLivePacks:     `I6: transfer.packLRU`,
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
	defect.DropConcurrentVersions: `I1: .* is absent`,
	defect.UnprovenBase:           `I1: .* it has versions`,
	defect.ForgetPrunedBlocks:     `I(2|10): .* has (stored|merged)=false`,
	defect.SpreadWrongClock:       `I1: .* at time \d+, expected`,
	defect.NoMarkers:              `I1: `,
	defect.PurgeWinner:            `I1: .* purge: `,
	defect.NoReissue:              `own writes: `,
	defect.NoLossReport:           `loss report: `,
	defect.ReuseWriter:            `I1: .* I10: .* both have dot`,
	defect.NoNames:                `.*(is superseded|revived version)`,
	defect.AbsenceDeletes:         `I1: .* lost winner`,
	defect.NoFloor:                `I1: .* is superseded`,
	defect.NoRangeDigests:         `I1: .* is superseded`,
	defect.NoStateDigest:          `.*different states`,
	defect.ScanIgnoresNames:       `.*(different states|revived version)`,
	defect.BlindCarrier:           `I1: .* is superseded`,
	defect.NoRollbackCheck:        `rollback: `,
}

// defectVariable names the defect of a child process. A defect is global, so only processes can search for several at once.
const defectVariable = "DAGKV_TEST_DEFECT"

// The first violation discards the seeds that run beside it, so a search starts with few workers, and each seed without one adds a worker.
const minWorkerCount, maxWorkerCount = 3, 12

func TestChecksDetectDefects(t *testing.T) {
	if name := defect.Name(os.Getenv(defectVariable)); name != "" {
		defect.Enable(name)
		requireViolation(t, regexp.MustCompile(`^at \S+: `+violationByDefect[name]))
		return
	}
	processSlots := make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/(minWorkerCount+1)))
	for _, name := range slices.Sorted(maps.Keys(violationByDefect)) {
		t.Run(string(name), func(t *testing.T) {
			t.Parallel()
			processSlots <- struct{}{}
			defer func() { <-processSlots }()
			child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestChecksDetectDefects$", "-test.v")
			child.Env = append(os.Environ(), defectVariable+"="+string(name))
			output, err := child.CombinedOutput()
			if t.Logf("%s", output); err != nil {
				t.Error(err)
			}
		})
	}
}

// requireViolation runs the seeds of CI until one fails with an error that matches expected.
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
	var workerCount atomic.Int64
	var startWorker func()
	startWorker = func() {
		if workerCount.Add(1) > int64(min(maxWorkerCount, runtime.GOMAXPROCS(0))) {
			return
		}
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
				startWorker()
			}
		})
	}
	for range minWorkerCount {
		startWorker()
	}
	if workers.Wait(); !isDetected.Load() {
		t.Errorf("none of %d seeds failed with %q", cap(seeds), expected)
	}
}
