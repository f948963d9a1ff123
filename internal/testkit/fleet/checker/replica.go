package checker

import (
	"cmp"
	"math"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/norvane/dagkv/internal/testkit/fleet/record"
)

// step is the start or the end of a write or a read on one node.
type step struct {
	time  record.Time
	isEnd bool
	write *write
	read  *read
}

// listSteps orders the node's requests. At equal times a start goes first, so
// that a request is held only to what was certainly known before it was sent.
func (n *node) listSteps() []step {
	steps := make([]step, 0, 2*len(n.writes)+2*len(n.reads))
	for _, w := range n.writes {
		steps = append(steps, step{time: w.start, write: w})
	}
	for index := range n.reads {
		// A watch event can wait in a buffer while later reads overtake it, so it has no start.
		if r := &n.reads[index]; r.event.Kind != record.KindWatch {
			steps = append(steps, step{time: r.event.Start, read: r})
		}
	}
	for _, w := range n.writes {
		if w.outcome == record.OutcomeAcknowledged {
			steps = append(steps, step{time: w.end, isEnd: true, write: w})
		}
	}
	for index := range n.reads {
		steps = append(steps, step{time: n.reads[index].event.End, isEnd: true, read: &n.reads[index]})
	}
	slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(a.time, b.time) })
	return steps
}

// knownWrites lists the writes that a node acknowledged or showed, in that order. A replaced disk with excused writes starts a new list.
type knownWrites struct {
	index    int
	writes   []*write
	isListed map[*write]bool
}

func (h *history) newKnownWrites(writes []*write) *knownWrites {
	known := &knownWrites{index: h.knownListCount, isListed: map[*write]bool{nil: true}}
	h.knownListCount++
	for _, w := range writes {
		known.add(w)
	}
	return known
}

func (k *knownWrites) add(w *write) {
	if !k.isListed[w] {
		k.isListed[w] = true
		k.writes = append(k.writes, w)
	}
}

// linkDependencies fills n.known, and sets the dependencies of n's writes, for the unlinked steps before end.
func (n *node) linkDependencies(end record.Time) {
	if n.unlinkedSteps == nil {
		n.unlinkedSteps = n.listSteps()
	}
	for ; len(n.unlinkedSteps) > 0 && n.unlinkedSteps[0].time < end; n.unlinkedSteps = n.unlinkedSteps[1:] {
		switch s := n.unlinkedSteps[0]; {
		case s.write != nil && s.isEnd:
			n.known.add(s.write)
		case s.write != nil:
			s.write.dependencies, s.write.dependencyCount = n.known, len(n.known.writes)
		case s.isEnd:
			n.known.add(s.read.after)
			for _, o := range s.read.observations {
				n.known.add(o.write)
			}
		}
	}
}

func (h *history) forEachNode(visit func(*node)) {
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for _, n := range h.nodes {
		workers.Go(func() error {
			visit(n)
			return nil
		})
	}
	_ = workers.Wait() // The workers return no error.
}

// checkReplicas replays each node's requests against the least state that the node must have had.
func (h *history) checkReplicas() {
	h.findLiveWrites()
	for _, n := range h.nodes {
		n.known = h.newKnownWrites(nil)
	}
	for _, r := range h.listReplacements() {
		h.forEachNode(func(n *node) { n.linkDependencies(r.start) })
		h.excuseUnreachableWrites(r)
	}
	h.forEachNode(func(n *node) {
		n.linkDependencies(math.MaxInt64)
		n.unlinkedSteps, n.known.isListed = nil, nil
	})
	h.forEachNode(func(n *node) { h.newReplica(n).replayRequests() })
}

func (h *history) newReplica(n *node) *replica {
	return &replica{
		history:       h,
		node:          n,
		isMerged:      make([]bool, len(h.writes)),
		mergedCounts:  make([]int, h.knownListCount),
		minimums:      make([]minimum, len(h.keyByName)),
		watchedRanks:  map[*key]rank{},
		watcherMirror: map[*key]observation{},
	}
}

// evidence is the reason for which a replica must hold a version.
type evidence int8

const (
	byDependency evidence = iota
	byRead
	byAcknowledgement
)

var (
	promiseByEvidence     = [...]Promise{CausallyClosed, MonotonicReads, WritesSurvive}
	explanationByEvidence = [...]string{"it shows a write that depends on or is batched with", "it had already returned", "it had acknowledged"}
)

// minimum is the least version that a replica may return for a key.
type minimum struct {
	rank     rank
	evidence evidence
}

// replica is the model of one node: the writes that it has provably merged, closed under dependencies.
type replica struct {
	*history
	node     *node
	isMerged []bool
	// mergedCounts[i] is the length of the merged prefix of the knownWrites with index i.
	mergedCounts []int
	minimums     []minimum
	// undoLog is non-nil during a tentative merge.
	undoLog []func()
	pending []*write

	watchedRanks map[*key]rank
	// watcherMirror is the state of a client that scanned once and then applied watch events.
	watcherMirror map[*key]observation
	watchPrefix   string
}

func (r *replica) replayRequests() {
	checkCount, replacements := 0, r.node.replacements
	for _, s := range r.node.listSteps() {
		for ; len(replacements) > 0 && replacements[0].start <= s.time; replacements = replacements[1:] {
			r.forgetExcusedWrites(replacements[0])
		}
		switch {
		case s.write != nil && s.isEnd:
			r.mergeWrite(s.write)
			for _, op := range s.write.operations {
				r.raiseMinimum(op.key, minimum{s.write.getRank(op.key), byAcknowledgement})
			}
		case s.write != nil:
			r.checkWrite(s.write)
			r.checkAcceptedCondition(s.write)
		case s.isEnd:
			r.applyRead(s.read)
			checkCount += len(s.read.observations)
		case isScan(s.read.event):
			r.checkScan(s.read)
		default:
			r.checkAfter(s.read)
			r.checkObservation(s.read.event, s.read.observations[0])
		}
	}
	r.result.addChecks(CausallyClosed, checkCount)
	r.result.addChecks(MonotonicReads, checkCount)
	r.checkWatcherMirror()
}

// mergeWrite adds first, with everything that it depends on.
func (r *replica) mergeWrite(first *write) {
	if first == nil {
		return
	}
	r.pending = append(r.pending, first)
	for len(r.pending) > 0 {
		w := r.pending[len(r.pending)-1]
		r.pending = r.pending[:len(r.pending)-1]
		if r.isMerged[w.index] {
			continue
		}
		r.isMerged[w.index] = true
		known := cmp.Or(w.dependencies, w.node.known) // A write that is not linked yet has a dependencyCount of 0.
		previousCount := r.mergedCounts[known.index]
		if r.undoLog != nil {
			r.undoLog = append(r.undoLog, func() { r.isMerged[w.index], r.mergedCounts[known.index] = false, previousCount })
		}
		for _, op := range w.operations {
			r.raiseMinimum(op.key, minimum{w.getRank(op.key), byDependency})
		}
		if w.dependencyCount > previousCount {
			r.pending = append(r.pending, known.writes[previousCount:w.dependencyCount]...)
			r.mergedCounts[known.index] = w.dependencyCount
		}
	}
}

func (r *replica) raiseMinimum(k *key, candidate minimum) {
	previous := r.minimums[k.index]
	if candidate.rank < previous.rank || candidate.rank == previous.rank && candidate.evidence <= previous.evidence {
		return
	}
	r.minimums[k.index] = candidate
	if r.undoLog != nil {
		r.undoLog = append(r.undoLog, func() { r.minimums[k.index] = previous })
	}
}

// checkWrite requires that w outranks and supersedes every version that its node held.
func (r *replica) checkWrite(w *write) {
	if w.rank == 0 {
		return
	}
	for _, op := range w.operations {
		if held := r.minimums[op.key.index].rank; w.getRank(op.key) <= held {
			r.result.addViolation(WritesSurvive, "%s %s gave write %s of key %q version %s, which loses to version %s that it held",
				formatTime(w.start), r.node.Name, w.id, op.key.name, w.getVersion(op.key), r.versions[held])
		}
		for _, live := range op.key.liveWrites {
			if live != w && r.isMerged[live.index] {
				r.result.addViolation(CausallyClosed, "version %s of key %q is live in the final state, but write %s on %s superseded it",
					live.getVersion(op.key), op.key.name, w.id, r.node.Name)
			}
		}
	}
}

func (r *replica) checkObservation(event *record.Event, o observation) {
	if required := r.minimums[o.key.index]; o.rank < required.rank {
		r.result.addViolation(promiseByEvidence[required.evidence], "%s %s returned key %q at version %q in a %s, although %s version %s",
			formatTime(event.End), r.node.Name, o.key.name, r.versions[o.rank], event.Kind,
			explanationByEvidence[required.evidence], r.versions[required.rank])
	}
}

// checkScan holds a scan, which is one consistent view, to its own content as
// well. That merge is undone, since concurrent reads may precede the view.
func (r *replica) checkScan(scan *read) {
	r.undoLog = []func(){}
	isListed := make(map[*key]bool, len(scan.observations))
	for _, o := range scan.observations {
		r.mergeWrite(o.write)
		isListed[o.key] = true
	}
	for _, o := range scan.observations {
		r.checkObservation(scan.event, o)
	}
	for _, k := range r.keysByPrefix[scan.event.Prefix] {
		if !isListed[k] && !k.mayBeDeleted(r.minimums[k.index].rank, scan.event.End) {
			r.checkObservation(scan.event, observation{key: k})
		}
	}
	r.undoTentativeMerge()
}

func (r *replica) undoTentativeMerge() {
	for _, undo := range slices.Backward(r.undoLog) {
		undo()
	}
	r.undoLog = nil
}

func (r *replica) applyRead(completed *read) {
	event := completed.event
	if event.Kind == record.KindWatchStart {
		r.watchPrefix = event.Prefix
		clear(r.watcherMirror)
	}
	r.mergeWrite(completed.after)
	for _, o := range completed.observations {
		r.mergeWrite(o.write)
		r.raiseMinimum(o.key, minimum{o.rank, byRead})
		if event.Kind == record.KindWatch {
			if previous := r.watchedRanks[o.key]; o.rank < previous {
				r.result.addViolation(MonotonicReads, "%s %s sent a watch event for key %q at version %s after one at version %s",
					formatTime(event.End), r.node.Name, o.key.name, r.versions[o.rank], r.versions[previous])
			}
			r.watchedRanks[o.key] = o.rank
		}
		if (event.Kind == record.KindWatch || event.Kind == record.KindWatchStart) && o.rank > r.watcherMirror[o.key].rank {
			r.watcherMirror[o.key] = o
		}
	}
}

// checkWatcherMirror requires that the node's watcher missed no change.
func (r *replica) checkWatcherMirror() {
	if r.watchPrefix == "" || r.node.final == nil {
		return
	}
	keys := r.keysByPrefix[r.watchPrefix]
	r.result.addChecks(WritesSurvive, len(keys))
	for _, k := range keys {
		mirrored, required := r.watcherMirror[k], k.findGreatestRank()
		if mirrored.rank < required && (mirrored.isPresent || !k.mayBeDeleted(required, r.node.final.End)) {
			r.result.addViolation(WritesSurvive, "the watcher of %s ended with key %q at version %q, expected version %s",
				r.node.Name, k.name, r.versions[mirrored.rank], r.versions[required])
		}
	}
}
