// Package checker tests the record of a fleet run against dagkv's promises.
//
// It imports nothing from the product and never sees a block. Its model follows
// from the public contract: a write depends on everything that its node had
// acknowledged or shown before the write was sent, a key's value is its greatest
// version, and a version is live until a write that depends on it replaces it.
package checker

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/norvane/dagkv/internal/testkit/fleet/record"
)

// Promise names one guarantee.
type Promise string

// The promises. RunCompleted and ValuesAuthentic are preconditions of the others.
const (
	RunCompleted    Promise = "nodes keep running and every step succeeds"
	ValuesAuthentic Promise = "reads return only what was written"
	WritesSurvive   Promise = "acknowledged writes survive and reach every replica"
	CausallyClosed  Promise = "visible state is the merge of a gap-free history"
	MonotonicReads  Promise = "reads and watch events never go backwards"
	NoRepeatedWork  Promise = "no block is refetched or remerged"
	Convergence     Promise = "replicas are identical within 60 s"
	OptionsHold     Promise = "If-Match, ?after= and ?wait=relay hold"
	GrantsHold      Promise = "nodes hold and write only what they are granted"
)

// Promises lists every Promise in the order of the report.
var Promises = []Promise{RunCompleted, ValuesAuthentic, WritesSurvive, CausallyClosed, MonotonicReads, NoRepeatedWork, Convergence, OptionsHold, GrantsHold}

// ConvergenceTimeout is the promised time from the last write and fault to identical state.
const ConvergenceTimeout = 60 * time.Second

const (
	// clockTolerance bounds the difference between machines' clocks. It is applied so that a check passes in case of doubt.
	clockTolerance = time.Second
	// maxExamples bounds the violations that are described per promise.
	maxExamples = 10
)

// Verdict is the result for one promise.
type Verdict struct {
	// CheckCount is the number of comparisons, which shows whether the run exercised the promise.
	CheckCount     int
	ViolationCount int
	Examples       []string
}

// Result is the outcome of Check.
type Result struct {
	Verdicts map[Promise]*Verdict
	// ConvergenceTime runs from the end of writes and faults until the last replica showed the final heads.
	ConvergenceTime time.Duration
	// Copies is, for each node, the blocks that it received per distinct block.
	Copies map[string]float64
	// ExcusedWriteCount sums, over the replaced disks of a fleet without a relay, the writes whose holders were all unreachable.
	ExcusedWriteCount int

	mutex sync.Mutex
	// dataset is the one that is being checked.
	dataset string
}

// Check tests events, which must be ordered by End, against every promise in each dataset.
func Check(events []*record.Event) *Result {
	result := &Result{Verdicts: map[Promise]*Verdict{}, Copies: map[string]float64{}}
	for _, promise := range Promises {
		result.Verdicts[promise] = new(Verdict)
	}
	for _, result.dataset = range listDatasets(events) {
		history := buildHistory(selectDataset(events, result.dataset), result)
		history.checkReplicas()
		history.checkFinalStates()
		history.checkRepeatedWork()
		history.forEachNode(history.checkSnapshots)
		history.forEachNode(history.checkReadiness)
		history.forEachNode(history.checkWriteOptions)
		if result.dataset != "" {
			history.forEachNode(history.checkAccess)
			history.nodes = slices.DeleteFunc(history.nodes, func(n *node) bool { return n.getFinalGrant() == record.AccessNone })
		}
		history.checkConvergence()
	}
	return result
}

// CountViolations returns the number of violations of all promises.
func (r *Result) CountViolations() int {
	violationCount := 0
	for _, verdict := range r.Verdicts {
		violationCount += verdict.ViolationCount
	}
	return violationCount
}

func (r *Result) addChecks(promise Promise, checkCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.Verdicts[promise].CheckCount += checkCount
}

func (r *Result) addViolation(promise Promise, format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	verdict := r.Verdicts[promise]
	verdict.ViolationCount++
	if r.dataset != "" {
		format = "dataset " + r.dataset + ": " + format
	}
	if len(verdict.Examples) < maxExamples {
		verdict.Examples = append(verdict.Examples, fmt.Sprintf(format, arguments...))
	}
}

func formatTime(t record.Time) string {
	return time.UnixMicro(int64(t)).UTC().Format("15:04:05.000")
}
