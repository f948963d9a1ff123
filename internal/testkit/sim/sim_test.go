package sim

import (
	"cmp"
	"flag"
	"fmt"
	"io"
	"os"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"
)

var (
	seedRange   = flag.String("seeds", "", "the seeds that TestSeeds runs, as FIRST or FIRST-LAST")
	printsTrace = flag.Bool("events", false, "print every event of the simulation")
	tracedKey   = flag.String("key", "", "with -events, print each change of this key's versions on a node")
)

// minCoveringSeedCount seeds must together reach every fault and event.
const minCoveringSeedCount = 400

// journalSeedCount seeds from firstJournalSeed on are in the default run of TestSeeds.
const journalSeedCount = 8

// rareSeeds reach situations that some defects need, and that about one seed in 400 has. The default run of TestSeeds includes them.
var rareSeeds = []uint64{309, 357, 417, 951, 1221}

// regressionSeeds have failed before a fix, until a change to the protocol renumbers them. The default run of TestSeeds includes them.
var regressionSeeds = []uint64{258, 3194, 4057, 4206, 100272, 105041}

// scriptedSeeds have a fixed order of events, which a change to the protocol does not renumber. The default run of TestSeeds includes them.
var scriptedSeeds = []uint64{
	firstOpenGapSeed, firstFalseCountSeed, firstLateOriginalSeed,
	firstDownloadSeed, firstDownloadSeed + 1, firstDownloadSeed + 2, firstDownloadSeed + 3,
	firstRecoveringRelaySeed, firstRecoveringRelaySeed + 1, firstRecoveringRelaySeed + 2, firstRecoveringRelaySeed + 3,
}

func listSeeds(t *testing.T) (seeds []uint64) {
	first, last := uint64(1), uint64(48)
	switch {
	case *seedRange != "":
		firstText, lastText, _ := strings.Cut(*seedRange, "-")
		var firstError, lastError error
		first, firstError = strconv.ParseUint(firstText, 10, 64)
		last, lastError = strconv.ParseUint(cmp.Or(lastText, firstText), 10, 64)
		if err := cmp.Or(firstError, lastError); err != nil {
			t.Fatalf("-seeds=%q is not FIRST or FIRST-LAST: %v", *seedRange, err)
		}
	case testing.Short():
		last = 3
	default:
		seeds = slices.Concat(rareSeeds, regressionSeeds)
	}
	for seed := first; seed <= last; seed++ {
		seeds = append(seeds, seed)
	}
	if *seedRange == "" && !testing.Short() {
		seeds = append(seeds, scriptedSeeds...)
		for offset := range uint64(journalSeedCount) {
			seeds = append(seeds, firstJournalSeed+offset)
		}
	}
	return seeds
}

func runSeed(t *testing.T, seed uint64) Result {
	var trace io.Writer
	if *printsTrace {
		trace = os.Stdout
	}
	w := newWorld(seed, trace)
	w.tracedKey = *tracedKey
	result, err := runScenario(w, seed)
	if err != nil {
		t.Errorf("seed %d: %v\n%s\nreplay: go test ./internal/testkit/sim -run TestSeeds -events -seeds %d", seed, err, result.Description, seed)
	}
	return result
}

func TestSeeds(t *testing.T) {
	var mutex sync.Mutex
	var times []time.Duration
	total := Result{Counts: make(map[string]int)}
	t.Cleanup(func() {
		if slices.Sort(times); len(times) > 0 {
			t.Logf("%d seeds, %d blocks, %d received, %d duplicates; convergence p50 %v, p99 %v, max %v", len(times), total.BlockCount,
				total.BlocksReceived, total.BlocksDuplicate, times[len(times)/2], times[len(times)*99/100], times[len(times)-1])
		}
		for _, name := range []string{countLostVersion, countRevivedVersion, countJournalCorruption} {
			t.Logf("%8d %s", total.Counts[name], name)
		}
		for _, name := range listCountNames() {
			if t.Logf("%8d %s", total.Counts[name], name); total.Counts[name] == 0 && len(times) >= minCoveringSeedCount {
				t.Errorf("none of %d seeds reached %q", len(times), name)
			}
		}
	})
	for _, seed := range listSeeds(t) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			result := runSeed(t, seed)
			t.Logf("seed %d converged in %v with %d duplicates and trace digest %08x", seed, result.ConvergenceTime, result.BlocksDuplicate, result.TraceDigest)
			mutex.Lock()
			defer mutex.Unlock()
			times = append(times, result.ConvergenceTime)
			for name, count := range result.Counts {
				total.Counts[name] += count
			}
			total.BlockCount += result.BlockCount
			total.BlocksReceived += result.BlocksReceived
			total.BlocksDuplicate += result.BlocksDuplicate
		})
	}
}

func TestSeedReplaysTheSameTrace(t *testing.T) {
	seeds := listSeeds(t)
	if *seedRange == "" {
		seeds = seeds[:max(1, len(seeds)/8)]
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			first, _ := Run(seed, nil)
			if second, _ := Run(seed, nil); !reflect.DeepEqual(first, second) || first.TraceDigest == 0 {
				t.Errorf("the first run gave %+v, and the second %+v", first, second)
			}
		})
	}
}
