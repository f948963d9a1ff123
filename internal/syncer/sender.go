package syncer

import (
	"errors"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/dag"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/snapshot"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

const (
	// firstPackBytes is the size limit of a connection's first pack. The limit then
	// grows with the bytes sent, so that a cut loses at most half of a connection's work.
	firstPackBytes = 8 << 10
	// maxSharedLiveBlocks is the longest range that is treated as live rather than bulk.
	maxSharedLiveBlocks = 1024
	workingInterval     = 500 * time.Millisecond
)

// sendControl is what the other goroutines tell the sender. Replica.mutex guards it.
type sendControl struct {
	// active holds from the peer's fetch request until this side has queued its end.
	active  bool
	request *wire.Fetch
	stop    bool
	answer  *wire.Answer
	flow    flowControl
	// echo lists blocks that the peer sent or wrote, which must not go back to it.
	echo []store.Range
	// discoveryRequiredEnd follows the last block that came from a catch-up or from
	// staging. The peer may have those, so a follow ends rather than pushes them.
	discoveryRequiredEnd uint64
	// following and cursor are published by the sender. The peer has or was sent everything below cursor.
	following bool
	cursor    uint64
	// isDeferred says that request waits for the peer's upload.
	isDeferred bool
	// checkedCursor is the cursor at lastAdvance, when a check last found the stream current or moving.
	checkedCursor uint64
	lastAdvance   time.Time
}

// sender serves the peer's fetch. Only the goroutine that calls Session.Next uses it.
type sender struct {
	session *Session
	encoder pack.StreamEncoder
	packer  packer
	current *outgoingPack

	request *wire.Fetch
	// plan is nil while following. heldPlan then keeps it for as long as the peer is ahead.
	plan, heldPlan *dag.Plan
	hasCaughtUp    bool
	echoBudget     echoBudget
	// discovery led to the blocks that a plan queued last. It is nil after a short one.
	discovery *dag.Progress
	// cursor follows the last position that was given to packer or skipped.
	cursor uint64
	// awaiting is set while a query is open. claimed lists the positions of a claim.
	awaiting bool
	claimed  []uint64
	// unclaimed follows the node's own writes in packer, and is claimed once those are sent.
	unclaimed   []store.Range
	lastWorking time.Time

	// pruned is the history behind the peer's horizon, or nil.
	pruned   *dag.Ancestors
	producer *snapshot.Producer
}

// sendState is a snapshot of the guarded inputs of one step.
type sendState struct {
	stop, toUpstream              bool
	answer                        *wire.Answer
	sentBytes                     uint64
	liveEnd, discoveryRequiredEnd uint64
	// isLagging says that a relay is late with this push.
	isLagging bool
}

func (s sendState) getSizeLimit() int {
	return int(min(max(firstPackBytes, s.sentBytes), 2*wire.MaxPayloadBytes))
}

// step does a bounded amount of work. It reports false if the sender must wait.
func (d *sender) step(now time.Time) (bool, error) {
	state := d.readControl(now)
	switch {
	case d.request == nil:
		return d.stepSnapshot(now, state.getSizeLimit()), nil
	case d.awaiting:
		if state.answer == nil {
			return false, nil
		}
		return true, d.applyAnswer(state.answer)
	case state.stop:
		d.endFetch(wire.EndDone)
	case len(d.packer.pending) > 0:
		return true, d.startPack(state)
	case len(d.unclaimed) > 0:
		d.packer.pending, d.unclaimed = d.unclaimed, nil
		return true, d.claim(state.toUpstream)
	case d.plan != nil || d.cursor == unplanned:
		if err := d.advancePlan(now, state); errors.Is(err, store.ErrPruned) {
			d.endFetch(wire.EndPruned)
		} else if err != nil {
			if !errors.Is(err, dag.ErrUnknownBlock) {
				d.session.replica.logger.Warn("cannot serve a fetch", "peer", d.session.peer.Name, "error", err)
			}
			d.endFetch(wire.EndFailed)
		}
	case d.cursor < state.discoveryRequiredEnd:
		d.endFetch(wire.EndDone)
	case d.cursor < state.liveEnd:
		return true, d.follow(state.liveEnd, state.isLagging)
	default:
		return false, nil
	}
	return true, nil
}

// follow pushes the blocks up to end. If the peer had blocks that this node
// lacked, they may be among them, so the plan goes on to find out.
func (d *sender) follow(end uint64, isLagging bool) error {
	all := store.Range{First: d.cursor, End: end}
	if d.queueRanges([]store.Range{all}, end, isLagging); d.heldPlan == nil || len(d.packer.pending) == 0 {
		return nil
	}
	d.cursor = d.packer.pending[0].First
	echoed := subtractRanges([]store.Range{{First: d.cursor, End: end}}, d.packer.pending)
	d.plan, d.heldPlan, d.packer.pending = d.heldPlan, nil, nil
	return d.plan.Extend(d.cursor, echoed)
}

// unplanned is the cursor of a fetch that has no plan yet.
const unplanned = ^uint64(0)

func (d *sender) readControl(now time.Time) sendState {
	s, r := d.session, d.session.replica
	r.mutex.Lock()
	defer r.mutex.Unlock()
	control := &s.send
	if control.isDeferred = s.awaitsUpload(now); control.request != nil && !control.isDeferred {
		d.request, d.cursor, control.request = control.request, unplanned, nil
	}
	if d.request != nil && d.cursor != unplanned {
		if control.cursor = d.cursor; len(d.packer.pending) > 0 {
			control.cursor = d.packer.pending[0].First
		} else if len(d.unclaimed) > 0 {
			control.cursor = d.unclaimed[0].First
		}
		control.following = d.plan == nil
		s.requestConfirmation()
	}
	state := sendState{control.stop, r.upstream == s, control.answer, control.flow.sent, r.getPacer(s).end, control.discoveryRequiredEnd, false}
	if r.config.IsRelay && !state.toUpstream {
		state.liveEnd, state.isLagging = r.getPacer(s).findSharedEnd(d.cursor)
	}
	control.answer = nil
	return state
}

func (d *sender) advancePlan(now time.Time, state sendState) (err error) {
	if d.plan == nil {
		if err := d.resolveHorizon(); err != nil {
			return err
		}
		if d.plan, err = dag.NewPlan(d.session.replica.store, dag.Request{Have: d.request.Have, Complete: d.request.IsComplete, Missing: d.request.Missing, Pruned: d.pruned}); err != nil {
			return err
		}
		d.session.resumeDiscovery(d.plan)
		if unreplicated := d.session.replica.store.View().Replication.Unreplicated; len(unreplicated) > 0 {
			d.plan.SuggestFork(unreplicated[0].First)
		}
		d.cursor, d.lastWorking = 0, now
	}
	var step dag.Step
	err = d.runThrottled(d.plan.End()-d.plan.Cursor(), func() (err error) {
		step, err = d.plan.Next()
		return err
	})
	switch {
	case err != nil:
		return err
	case len(step.Ask) > 0:
		d.sendQuery(wire.PredicateStored, step.Ask)
	case len(step.Send) > 0 && d.prefersSnapshot(step.Send[0].First):
		d.endFetch(wire.EndSnapshot)
	case len(step.Send) > 0:
		d.discovery = d.plan.SaveProgress()
		if d.queueRanges(step.Send, d.plan.Cursor(), false); !d.request.IsExclusive && !d.hasCaughtUp {
			return d.claim(state.toUpstream)
		}
	case step.Done && d.request.Follow:
		if d.plan.IsPeerAhead() {
			d.heldPlan = d.plan
		}
		if d.cursor, d.plan = d.plan.End(), nil; !d.hasCaughtUp {
			d.hasCaughtUp, d.request.AcceptsSnapshot = true, false
			d.session.queueUnlocked(&wire.CaughtUp{})
		}
	case step.Done:
		d.cursor = d.plan.End()
		d.endFetch(wire.EndDone)
	case now.Sub(d.lastWorking) >= workingInterval:
		d.lastWorking = now
		d.session.queueUnlocked(&wire.Working{})
	}
	return nil
}

// queueRanges queues ranges, except for what the peer sent itself, and moves the cursor to end.
func (d *sender) queueRanges(ranges []store.Range, end uint64, isLagging bool) {
	r := d.session.replica
	r.mutex.Lock()
	defer r.mutex.Unlock()
	control := &d.session.send
	d.packer.pending, d.cursor = subtractRanges(ranges, control.echo), end
	if d.plan == nil && d.heldPlan == nil && d.toleratesEcho(ranges[0], d.packer.pending, isLagging) {
		d.packer.pending = ranges
	}
	control.echo = slices.DeleteFunc(control.echo, func(positions store.Range) bool { return positions.End <= end })
}

// subtractRanges returns the parts of ranges outside removed. Both are ascending and disjoint.
func subtractRanges(ranges, removed []store.Range) []store.Range {
	var result []store.Range
	for _, positions := range ranges {
		for len(removed) > 0 && removed[0].End <= positions.First {
			removed = removed[1:]
		}
		for _, cut := range removed {
			if cut.First >= positions.End {
				break
			}
			if cut.First > positions.First {
				result = append(result, store.Range{First: positions.First, End: cut.First})
			}
			positions.First = min(cut.End, positions.End)
		}
		if positions.Len() > 0 {
			result = append(result, positions)
		}
	}
	return result
}

// claim reserves the pending blocks at the peer, which is fetching from others too.
// A node uploads to one upstream, so its own unreplicated writes need no claim there.
func (d *sender) claim(toUpstream bool) error {
	replicaStore := d.session.replica.store
	unclaimed := d.packer.pending
	if toUpstream {
		unclaimed = subtractRanges(unclaimed, replicaStore.View().Replication.Unreplicated)
	}
	// The writes that precede every other block go first, since the claim may be refused.
	if pending := d.packer.pending; len(unclaimed) > 0 && pending[0].First < unclaimed[0].First {
		d.unclaimed = subtractRanges(pending, []store.Range{{End: unclaimed[0].First}})
		d.packer.pending = subtractRanges(pending, d.unclaimed)
		return nil
	}
	for _, positions := range unclaimed {
		if uint64(len(d.claimed))+positions.Len() > wire.MaxQueryCount {
			d.endFetch(wire.EndDeferred)
			return nil
		}
		for position := positions.First; position < positions.End; position++ {
			d.claimed = append(d.claimed, position)
		}
	}
	ids := make([]block.ID, len(d.claimed))
	for i, position := range d.claimed {
		// An unreadable block keeps the zero ID, and becomes a gap.
		if hash, err := replicaStore.ReadHash(position); err == nil {
			ids[i] = hash.ID()
		}
	}
	if len(ids) > 0 {
		d.sendQuery(wire.PredicateClaim, ids)
	}
	return nil
}

func (d *sender) sendQuery(predicate wire.Predicate, ids []block.ID) {
	d.awaiting = true
	d.session.queueUnlocked(&wire.Query{Predicate: predicate, IDs: ids})
}

func (d *sender) applyAnswer(answer *wire.Answer) error {
	claimed := d.claimed
	d.awaiting, d.claimed = false, nil
	switch {
	case claimed == nil:
		return d.plan.Answer(answer.Bits)
	case answer.IsRefused:
		d.endFetch(wire.EndDeferred)
		return nil
	case len(answer.Bits) != len(claimed):
		return errors.New("peer answered a claim for another number of blocks")
	}
	var stored []store.Range
	for i, position := range claimed {
		if answer.Bits[i] {
			stored = append(stored, store.Range{First: position, End: position + 1})
		}
	}
	d.packer.pending = subtractRanges(d.packer.pending, stored)
	return nil
}

func (d *sender) startPack(state sendState) error {
	r := d.session.replica
	sizeLimit := state.getSizeLimit()
	positions := d.packer.pending[0]
	isSmall := d.packer.pending[len(d.packer.pending)-1].End-positions.First <= maxSharedLiveBlocks
	var built *pack.Shared
	isBacklog := r.config.IsRelay && positions.Len() > backlogAlignment/2 && sizeLimit >= minBacklogSizeLimit
	if d.plan == nil && isSmall && !isBacklog && len(d.packer.pending) == 1 && r.reader.faults.Load() == nil {
		if shared := r.livePacks.get(&r.reader, positions); shared != nil && estimateWireBytes(shared.Pack) <= sizeLimit {
			built = shared
			d.packer.skipTo(positions.End)
		}
	}
	sharesBacklog := r.config.IsRelay && r.reader.faults.Load() == nil
	if built == nil && sharesBacklog {
		if shared := r.backlogPacks.take(&d.packer, sizeLimit, d.plan == nil); shared != nil {
			built = &pack.Shared{Pack: shared}
		}
	}
	if built == nil {
		d.packer.stopsAtBacklog = sharesBacklog && sizeLimit >= minBacklogSizeLimit
		built = new(pack.Shared)
		if err := d.runThrottled(r.store.View().End-positions.First, func() (err error) {
			built.Pack, err = d.packer.takePack(sizeLimit)
			return err
		}); err != nil {
			return err
		}
	}
	if len(d.packer.gaps) > 0 {
		d.session.queueUnlocked(&wire.Gaps{IDs: d.packer.gaps})
		d.packer.gaps = nil
	}
	if built.Pack != nil {
		d.reportPrunedParents(built.Pack)
		header, payload := d.encoder.EncodeShared(built)
		d.current = newOutgoing(header, payload, built.Len() == 1, d.request.Partials)
	}
	return nil
}

// endFetch queues the end of the fetch. Every pack has been handed over by then, so it follows them.
func (d *sender) endFetch(reason wire.EndReason) {
	s := d.session
	s.replica.mutex.Lock()
	defer s.replica.mutex.Unlock()
	if d.cursor != unplanned && len(d.packer.pending)+len(d.unclaimed) == 0 {
		s.send.cursor = d.cursor
		s.requestConfirmation()
	}
	d.request, d.plan, d.claimed, d.packer = nil, nil, nil, packer{reader: d.packer.reader}
	d.heldPlan, d.unclaimed, d.hasCaughtUp, d.echoBudget = nil, nil, false, echoBudget{}
	s.send.active, s.send.stop, s.send.following = false, false, false
	s.queue(&wire.End{Reason: reason})
}

// takeFragments returns as much of the current pack as the window allows.
func (d *sender) takeFragments(now time.Time) [][]byte {
	r, flow := d.session.replica, &d.session.send.flow
	r.mutex.Lock()
	room := flow.getSendLimit()
	r.mutex.Unlock()
	var frames [][]byte
	for size := 0; size < room && d.current != nil; {
		frame := d.current.takeFrame()
		frames, size = append(frames, frame), size+len(frame)
		if d.current.isDone() {
			d.current = nil
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, frame := range frames {
		flow.recordSend(now, len(frame))
	}
	return frames
}
