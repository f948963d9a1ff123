package transfer

import (
	"errors"
	"log/slog"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/dag"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// WorkingInterval spaces the Working messages of a fetch that has nothing else to send yet.
const WorkingInterval = 500 * time.Millisecond

// maxUnthrottledSteps is how many steps in a row a plan may take without a bulk slot.
const maxUnthrottledSteps = 4

// Host is what a Sender needs of its session. Only Step calls it.
type Host interface {
	// Queue sends a control message ahead of the fragments that are not yet taken.
	Queue(m wire.Message)
	// SendQuery asks the peer about refs. The answer, a refusal or a bit for each, goes to Sender.HandleAnswer.
	SendQuery(predicate wire.Predicate, refs []block.Ref)
	// GetConditions precedes each step. cursor follows the last block that the fetch has queued.
	GetConditions(now time.Time, phase Phase, cursor uint64) Conditions
	// ResumePlan gives a new plan the discovery that the peer's last connection left, if any.
	ResumePlan(plan *dag.Plan)
	// PrefersSnapshot reports whether a snapshot should replace the blocks of backlog. isFinal is false if it may be asked again.
	PrefersSnapshot(backlog store.Range) (prefers, isFinal bool)
	// OfferLayers may queue a wire.LayerOffer for a peer that lacks the blocks of backlog. The fetch then sends only those below end.
	OfferLayers(request *wire.Fetch, backlog store.Range) (end uint64, isOffered bool)
}

// Conditions are the Host's inputs to one step.
type Conditions struct {
	// DefersRequest leaves a new request waiting.
	DefersRequest bool
	// IsUpstream says that the peer is this node's upstream.
	IsUpstream bool
	// RepeatedEnd follows the own writes that need a claim at the upstream too, since another relay has been sent them.
	RepeatedEnd uint64
	// LiveEnd is where the next push ends. IsLagging says that it is late.
	LiveEnd   uint64
	IsLagging bool
	// MayEcho allows a push to include a few of the peer's own blocks, so that it shares its pack.
	MayEcho bool
	// MayEchoBacklog allows the same in a backlog.
	MayEchoBacklog bool
	// MayResumeHeaders says that the peer has wire.CapabilityResumedHeaders.
	MayResumeHeaders bool
	// HasFanOut says that many relays get the same push as this peer, except for their own blocks.
	HasFanOut bool
}

// Phase is the state of a Sender.
type Phase uint8

// In each phase from PhasePlanning on, the queued blocks are sent before the phase's own work.
const (
	// PhaseIdle has no fetch.
	PhaseIdle Phase = iota
	// PhaseStarting has a request and no plan yet.
	PhaseStarting
	// PhasePlanning takes the next blocks or question from the plan.
	PhasePlanning
	// PhaseAwaitingDiscovery waits for the answer to the plan's question.
	PhaseAwaitingDiscovery
	// PhaseAwaitingClaim waits for the peer to grant the queued blocks.
	PhaseAwaitingClaim
	// PhaseFollowing pushes new blocks as the log grows.
	PhaseFollowing
)

// Sender serves the peer's fetches, one at a time. Except for the methods
// in control.go, only the goroutine that writes to the connection uses it.
type Sender struct {
	control
	server      *Server
	host        Host
	logger      *slog.Logger
	peerName    string
	isPeerRelay bool

	encoder pack.StreamEncoder
	// decoder is that of the opposite direction, which shares its dictionary with this one.
	decoder     *pack.StreamDecoder
	compact     compactStream
	sentCompact sentCompactPacks
	// current is the pack whose fragments are being sent, or nil.
	current *outgoingPack
	// lastDiscovery is the progress of the last plan, or nil after a short discovery. isPlanDone says that the plan reached its end.
	lastDiscovery *dag.Progress
	isPlanDone    bool

	phase Phase
	fetch servedFetch
}

// servedFetch is the state of one fetch. It is zero in PhaseIdle.
type servedFetch struct {
	request *wire.Fetch
	// mayResumeHeaders is Conditions.MayResumeHeaders.
	mayResumeHeaders bool
	// plan remains in PhaseFollowing only while the peer has blocks that this node lacks.
	plan *dag.Plan
	// emptyStepCount counts the steps of plan since the last one with a result.
	emptyStepCount int
	// hasCaughtUp says that CaughtUp has been sent. A later PhasePlanning needs no claims.
	hasCaughtUp bool
	// hasOfferedLayers ends the fetch at layerStart.
	hasOfferedLayers bool
	layerStart       uint64
	// hasClaimedPush says that the last push was claimed. Another CaughtUp follows it, and releases the claim.
	hasClaimedPush bool
	// cursor follows the last position that was given to packer or skipped.
	cursor uint64
	packer packer
	// segment is nil, or the one whose first segmentPackCount packs have been passed or sent last.
	segment          *segment
	segmentPackCount int
	// push is the range of the last push, unless that was late.
	push store.Range
	// partialPush is the whole range of a push of which packer has a part. The next pack resets it.
	partialPush store.Range
	// claimed lists the positions of the open claim.
	claimed []uint64
	// unclaimed follows the node's own writes in packer, and is claimed once those are sent.
	unclaimed   []store.Range
	echoBudget  echoBudget
	lastWorking time.Time
}

// NewSender returns the sender of a new connection to the named relay or tablet.
func (s *Server) NewSender(host Host, peerName string, isPeerRelay bool) *Sender {
	d := &Sender{server: s, host: host, logger: s.config.Logger.With("peer", peerName), peerName: peerName, isPeerRelay: isPeerRelay, decoder: new(pack.StreamDecoder)}
	if d.flow.window = InitialWindowBytes; s.config.IsRelay && !isPeerRelay {
		d.encoder.UseLongWindow()
	}
	return d
}

// Phase returns the state after the last Step.
func (d *Sender) Phase() Phase { return d.phase }

// HasOfferedLayers reports whether the current fetch only brings the blocks up to the first layer.
func (d *Sender) HasOfferedLayers() bool { return d.fetch.hasOfferedLayers }

// Step does a bounded amount of work, while IsSending is false. It reports false if the sender must wait.
func (d *Sender) Step(now time.Time) (more bool, err error) {
	f := &d.fetch
	if d.phase > PhaseStarting {
		d.publishCursor(f.findFirstUnsent(), d.phase == PhaseFollowing || f.hasClaimedPush)
	}
	// The conditions come first: claimRequiredEnd then covers every block below their LiveEnd.
	conditions := d.host.GetConditions(now, d.phase, f.cursor)
	taken := d.takeInputs(!conditions.DefersRequest)
	if taken.request != nil {
		d.phase, d.fetch = PhaseStarting, servedFetch{request: taken.request, packer: packer{server: d.server}}
	} else if d.phase != PhaseIdle {
		// Only these conditions are sure to follow the peer's hello, which precedes its request.
		f.mayResumeHeaders = conditions.MayResumeHeaders
	}
	switch {
	case d.phase == PhaseIdle:
		return false, nil
	case d.phase == PhaseAwaitingDiscovery || d.phase == PhaseAwaitingClaim:
		if taken.answer == nil {
			return false, nil
		}
		return true, d.applyAnswer(taken.answer)
	case taken.isStopRequested, len(f.packer.pending) > 0 && f.packer.isAtHole():
		d.endFetch(wire.EndDone)
	case len(f.packer.pending) > 0:
		return true, d.startPack(now, taken.deltas)
	case len(f.unclaimed) > 0:
		f.packer.pending, f.unclaimed = f.unclaimed, nil
		d.claimPending(conditions)
	case d.phase != PhaseFollowing:
		if err := d.advancePlan(now, conditions); err != nil {
			d.failFetch(err)
		}
	case f.hasClaimedPush:
		f.hasClaimedPush = false
		d.host.Queue(&wire.CaughtUp{})
	case f.cursor < d.server.config.Store.View().Horizon.End:
		// The next plan finds out whether the peer has the hole's blocks.
		d.endFetch(wire.EndDone)
	case f.cursor < conditions.LiveEnd:
		return true, d.pushLive(conditions, f.cursor < taken.claimRequiredEnd)
	default:
		return false, nil
	}
	return true, nil
}

func (f *servedFetch) findFirstUnsent() uint64 {
	switch {
	case len(f.packer.pending) > 0:
		return min(f.packer.pending[0].First, f.cursor) // The cursor stays before a hole while its fill is sent.
	case len(f.unclaimed) > 0:
		return f.unclaimed[0].First
	default:
		return f.cursor
	}
}

// pushLive queues the blocks up to conditions.LiveEnd. If the peer had blocks that this
// node lacked, they may be among these, so the plan goes on to find out.
func (d *Sender) pushLive(conditions Conditions, needsClaim bool) error {
	f := &d.fetch
	all := store.Range{First: f.cursor, End: conditions.LiveEnd}
	lacking := d.subtractEcho(d.subtractDropped(all), all.End)
	if needsClaim && len(lacking) > 0 {
		f.packer.pending, f.cursor, f.hasClaimedPush = lacking, all.End, true
		d.claimPending(conditions)
		return nil
	}
	if f.plan != nil && len(lacking) > 0 {
		d.phase, f.cursor = PhasePlanning, lacking[0].First
		return f.plan.Extend(f.cursor, subtractRanges([]store.Range{{First: f.cursor, End: all.End}}, lacking))
	}
	// A run of back references would end at the first block that is left out.
	isCostly := conditions.IsLagging || d.encoder.IsInRun()
	if f.plan == nil {
		mayEcho := conditions.MayEcho && isCostly || conditions.MayEchoBacklog && all.Len() >= backlogAlignment
		lacking = f.echoBudget.fillHoles(all, lacking, func([]store.Range) bool { return mayEcho })
	}
	if !conditions.IsLagging {
		f.push = all
	}
	if conditions.HasFanOut && !conditions.IsLagging && len(lacking) > 0 && lacking[0] != all {
		f.partialPush = all
	}
	f.packer.pending, f.cursor = lacking, all.End
	return nil
}

// subtractDropped returns positions without the blocks that the peer would drop.
func (d *Sender) subtractDropped(positions store.Range) []store.Range {
	if !d.fetch.request.DropsDotless {
		return []store.Range{positions}
	}
	return subtractRanges([]store.Range{positions}, d.server.config.Store.ListDotless(positions))
}

func (d *Sender) startPlan(now time.Time) (err error) {
	f, log := &d.fetch, d.server.config.Store
	f.plan, err = dag.NewPlan(log, dag.Request{
		Have: f.request.Have, Complete: f.request.IsComplete, HeadDigests: f.request.HeadDigests, Missing: f.request.Missing,
	})
	if err != nil {
		return err
	}
	if d.server.config.IsRelay && !d.isPeerRelay {
		f.plan.Alignment = d.server.segments.getPackBlocks()
	}
	d.host.ResumePlan(f.plan)
	if received := d.getReceived(); received != (block.ID{}) {
		f.plan.MarkStored(received)
	}
	if unreplicated := log.View().Replication.Unreplicated; len(unreplicated) > 0 {
		f.plan.SuggestFork(unreplicated[0].First)
	}
	d.phase, f.lastWorking = PhasePlanning, now
	return nil
}

func (d *Sender) advancePlan(now time.Time, conditions Conditions) (err error) {
	f := &d.fetch
	if d.phase == PhaseStarting {
		if err := d.startPlan(now); err != nil {
			return err
		}
	}
	var step dag.Step
	f.plan.MaxAskCount = d.Size.GetRefLimit()
	// The peer paces the steps that send or ask, so only a long walk is bulk work.
	if f.emptyStepCount++; f.emptyStepCount <= maxUnthrottledSteps {
		step, err = f.plan.Next()
	} else {
		d.runThrottled(f.plan.End()-f.plan.Cursor(), nil, func() { step, err = f.plan.Next() })
	}
	if len(step.Send)+len(step.Ask) > 0 || step.Done {
		f.emptyStepCount = 0
	}
	d.lastDiscovery, d.isPlanDone = f.plan.SaveProgress(), step.Done
	if len(step.Send) > 0 {
		d.offerLayers(step.Send[0].First)
	} else if errors.Is(err, dag.ErrNeedsState) && len(f.request.Have) == 0 {
		d.offerLayers(0)
	}
	if f.hasOfferedLayers && len(step.Send) > 0 && !store.IsFilledPosition(step.Send[0].First) {
		step.Send = clipRanges(step.Send, f.layerStart)
	}
	switch {
	case f.hasOfferedLayers && len(step.Send) == 0 && (step.Done || f.plan.Cursor() >= f.layerStart):
		d.endFetch(wire.EndLayers)
	case err != nil:
		return err
	case len(step.Ask) > 0:
		d.phase = PhaseAwaitingDiscovery
		d.host.SendQuery(wire.PredicateStored, step.Ask)
	case len(step.Send) > 0 && d.prefersSnapshot(step.Send[0].First):
		d.endFetch(wire.EndSnapshot)
	case len(step.Send) > 0:
		if f.cursor = f.plan.Cursor(); f.hasOfferedLayers {
			f.cursor = min(f.cursor, f.layerStart)
		}
		all := store.Range{First: step.Send[0].First, End: step.Send[len(step.Send)-1].End}
		foreign := d.subtractEcho(d.subtractDropped(all), f.cursor)
		f.packer.pending = subtractRanges(foreign, subtractRanges([]store.Range{all}, step.Send))
		if !f.request.IsExclusive && !f.hasCaughtUp {
			d.claimPending(conditions)
		} else if conditions.MayEchoBacklog && all.Len() >= backlogAlignment {
			// Only the peer's own blocks may fill the holes of a backlog, so that a retry repeats nothing that it has fetched.
			f.packer.pending = f.echoBudget.fillHoles(all, f.packer.pending, func(holes []store.Range) bool {
				return d.isPeerAuthor(subtractRanges(holes, subtractRanges([]store.Range{all}, foreign)))
			})
		}
	case step.Done:
		d.finishPlan()
	case now.Sub(f.lastWorking) >= WorkingInterval:
		f.lastWorking = now
		d.host.Queue(&wire.Working{})
	}
	return nil
}

func (d *Sender) finishPlan() {
	f := &d.fetch
	f.cursor = f.plan.End()
	if !f.request.Follow {
		d.endFetch(wire.EndDone)
		return
	}
	d.phase = PhaseFollowing
	if !f.plan.IsPeerAhead() {
		f.plan = nil
	}
	if !f.hasCaughtUp {
		f.hasCaughtUp, f.request.AcceptsSnapshot, f.request.MaxLayerBytes = true, false, 0
		d.host.Queue(&wire.CaughtUp{})
	}
}

// getBacklog returns the positions from first on, and whether the peer lacks nearly all of them.
func (f *servedFetch) getBacklog(first uint64) (backlog store.Range, isLacking bool) {
	backlog = store.Range{First: first, End: f.plan.End()}
	return backlog, f.plan.CountStoredFrom(first) <= backlog.Len()/10
}

// offerLayers asks the host once per fetch.
func (d *Sender) offerLayers(first uint64) {
	f := &d.fetch
	if f.request.MaxLayerBytes == 0 {
		return
	}
	if backlog, isLacking := f.getBacklog(first); isLacking {
		f.layerStart, f.hasOfferedLayers = d.host.OfferLayers(f.request, backlog)
		f.request.MaxLayerBytes, f.request.AcceptsSnapshot = 0, f.request.AcceptsSnapshot && !f.hasOfferedLayers
	}
}

func (d *Sender) prefersSnapshot(first uint64) bool {
	f := &d.fetch
	if !f.request.AcceptsSnapshot {
		return false
	}
	backlog, isLacking := f.getBacklog(first)
	if !isLacking {
		return false
	}
	prefers, isFinal := d.host.PrefersSnapshot(backlog)
	f.request.AcceptsSnapshot = !isFinal
	return prefers
}

func (d *Sender) applyAnswer(answer *wire.Answer) error {
	wasClaim := d.phase == PhaseAwaitingClaim
	d.phase = PhasePlanning
	if wasClaim {
		if d.fetch.hasCaughtUp {
			d.phase = PhaseFollowing
		}
		d.applyClaimAnswer(answer)
		return nil
	}
	return d.fetch.plan.Answer(answer.Bits)
}

func (d *Sender) failFetch(cause error) {
	reason := wire.EndFailed
	switch {
	case errors.Is(cause, dag.ErrNeedsState):
		reason = wire.EndPruned
		d.host.Queue(&wire.Gaps{Refs: d.fetch.plan.ListLackingHoleHeads(wire.MaxPreferredHeads), IsPruned: true})
	case errors.Is(cause, store.ErrPruned):
		reason = wire.EndDone // The log was pruned under the plan, and the next one sees the hole.
	default:
		d.logger.Warn("cannot serve a fetch", "error", cause)
	}
	d.endFetch(reason)
}

// endFetch queues End. Every fragment has been taken by then, so it follows them.
func (d *Sender) endFetch(reason wire.EndReason) {
	if f := &d.fetch; d.phase > PhaseStarting && len(f.packer.pending)+len(f.unclaimed) == 0 {
		d.publishCursor(f.cursor, false)
	}
	d.phase, d.fetch = PhaseIdle, servedFetch{}
	d.publishEnd()
	d.host.Queue(&wire.End{Reason: reason})
}

// SaveDiscovery returns what the next connection can reuse of this one's questions, or nil.
// isFetching says that this node's own catch-up from the peer is unfinished.
func (d *Sender) SaveDiscovery(isFetching bool) *dag.Progress {
	switch {
	case d.phase > PhaseStarting && d.phase != PhaseFollowing && !d.fetch.hasClaimedPush:
		return d.fetch.plan.SaveProgress()
	case !d.isPlanDone, d.flow.acked == 0 && d.flow.sent > 0, isFetching:
		// State has replaced the plan, none of its blocks may have arrived, or a repetition would delay the opposite direction.
		return d.lastDiscovery
	default:
		return nil
	}
}

// runThrottled runs step, which is part of the work on blockCount blocks, unless unneeded is closed first. It reports false if it must be tried again.
//
// Bulk work for tablets shares a few slots. The run queue then stays short for handshakes, uploads,
// live packs and the streams to relays, which carry the live traffic of all their tablets.
func (d *Sender) runThrottled(blockCount uint64, unneeded <-chan struct{}, step func()) bool {
	if blockCount <= maxSharedLiveBlocks || d.isPeerRelay {
		step()
	} else if !d.server.runInBulkSlot(unneeded, step) {
		d.host.Queue(&wire.Working{}) // The peer would otherwise turn to a standby.
		return false
	}
	return true
}
