package syncer

import (
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/backoff"
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/wire"
)

// A node asks all its peers about the versions that its store cannot decide. A peer that cannot tell either asks the relays that it is
// connected to. The merge goes on after a final verdict, or once all peers and at least one have answered.
// A tablet in a fleet with relays waits until its tree reaches one, since the relays keep the history that decides.

// maxUndecidedBytes limits the versions of a query, as does a short connection, and the witnesses of an answer. Each has at least one version.
const maxUndecidedBytes = 32 << 10

// undecidedState is guarded by Replica.mutex.
type undecidedState struct {
	// isAsking holds from a query until Maintain has passed verdicts to the store.
	isAsking bool
	verdicts []block.Verdict
	// retry spaces the queries while a tablet waits for a relay.
	retry backoff.Backoff
}

// askAboutUndecided sends the next query, if the store needs one.
func (r *Replica) askAboutUndecided() {
	u, versions := &r.undecided, r.store.ListUndecided()
	if u.isAsking || len(versions) == 0 {
		return
	}
	awaitsRelay := r.needsRelayForVerdicts()
	if awaitsRelay && !u.retry.IsDue(r.lastTick) {
		return
	}
	count, maxBytes := 0, maxUndecidedBytes
	for _, s := range r.sessions {
		maxBytes = min(maxBytes, s.sender.Size.GetMessageLimit())
	}
	for size := 0; count < min(len(versions), wire.MaxQueryCount) && size < maxBytes; count++ {
		size += len(versions[count].Key) + (1+len(versions[count].Later))*block.VersionBytes
	}
	u.isAsking = true
	query := wire.Query{Predicate: wire.PredicateSuperseded, Versions: versions[:count], HopLimit: 1}
	r.collectVerdicts(query, make([]block.Verdict, count), func(*Session) bool { return true }, func(verdicts []block.Verdict, answerCount int, isRefused bool) {
		if awaitsRelay && answerCount > 0 {
			verdicts = verdicts[:r.store.CountDecisive(verdicts)]
			isRefused = len(verdicts) == 0
			u.retry.RecordFailure(r.lastTick, slowProbePolicy)
		}
		if u.isAsking = answerCount > 0 && !isRefused; u.isAsking {
			u.verdicts = verdicts
			r.requestMaintenance()
		}
	})
}

// needsRelayForVerdicts reports whether this node is a tablet that is cut off from the relays.
// The first release has recorded only their addresses, and a fleet may have none.
func (r *Replica) needsRelayForVerdicts() bool {
	_, knowsRelay := r.devices.table.FindOtherRelay()
	reachesRelay := r.config.IsRelay || r.tree.ReachesRelay() && r.upstream != nil && r.upstream.offer.hasAnnouncement
	mayHaveRelayAddress := r.config.HasOnlyTabletAddresses == nil || !r.config.HasOnlyTabletAddresses()
	return !reachesRelay && (knowsRelay || mayHaveRelayAddress && r.store.View().HasDotless())
}

// awaitsVerdictOfRelay reports whether the connected peers have left a version undecided, and no relay is in reach.
func (r *Replica) awaitsVerdictOfRelay() bool {
	return r.undecided.retry.HasFailed() && r.undecided.verdicts == nil && r.needsRelayForVerdicts()
}

func isProvisional(verdict block.Verdict) bool { return !verdict.IsFinal }

// collectVerdicts joins the answers of the selected peers to verdicts, and keeps those that every answer has. It calls finish once all are final, or when each
// of those peers has answered or left. isRefused says that a peer which has refused might know a remaining one.
func (r *Replica) collectVerdicts(query wire.Query, verdicts []block.Verdict, isSelected func(*Session) bool, finish func(verdicts []block.Verdict, answerCount int, isRefused bool)) {
	openCount, answerCount, isRefused, isFinished := 1, 0, false, false
	closeQuery := func() {
		openCount--
		if hasUnknown := slices.ContainsFunc(verdicts, isProvisional); !isFinished && (openCount == 0 || !hasUnknown) {
			isFinished = true
			finish(slices.Clone(verdicts), answerCount, isRefused && hasUnknown)
		}
	}
	onAnswer := r.makeLockedHandler(func(_ time.Time, answer *wire.Answer) {
		if !answer.IsRefused {
			verdicts = verdicts[:min(len(verdicts), len(answer.Verdicts))]
			for i := range verdicts {
				verdicts[i].Join(answer.Verdicts[i])
			}
		}
		answerCount, isRefused = answerCount+1, isRefused || answer.IsRefused
		closeQuery()
	})
	for _, s := range r.sessions {
		switch {
		case s.hasFailed || !s.offer.hasAnnouncement || s.peer.IsReadOnly || !s.hasCapability(wire.CapabilityVerdicts) || !isSelected(s):
		case len(s.queries.open) >= maxOpenQueries:
			isRefused = true
		default:
			sent := query
			s.sendQuery(&sent, onAnswer).onClose, openCount = closeQuery, openCount+1
		}
	}
	closeQuery()
}

// answerUndecided runs without Replica.mutex. A damaged index has lost its names, and any other failure may pass.
func (s *Session) answerUndecided(query *wire.Query) {
	r := s.replica
	verdicts, err := r.store.JudgeVersions(query.Versions)
	if err != nil && !r.store.HasDamagedIndex() {
		s.queueUnlocked(query.Refuse())
		return
	} else if err != nil {
		verdicts = make([]block.Verdict, len(query.Versions))
	}
	isAsked := func(other *Session) bool {
		return other != s && other.peer.IsRelay && query.HopLimit > 0 && slices.ContainsFunc(verdicts, isProvisional)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.collectVerdicts(wire.Query{Predicate: query.Predicate, Versions: query.Versions}, verdicts, isAsked, func(verdicts []block.Verdict, _ int, isRefused bool) {
		if isRefused {
			s.queue(query.Refuse())
		} else {
			s.queue(&wire.Answer{RequestID: query.RequestID, Verdicts: limitVerdicts(verdicts)})
		}
	})
}

// limitVerdicts returns the first of verdicts that fit an answer.
func limitVerdicts(verdicts []block.Verdict) []block.Verdict {
	const maxDotBytes = 18
	count := 0
	for size := 0; count < len(verdicts) && size < maxUndecidedBytes; count++ {
		for _, witness := range verdicts[count].Witnesses {
			size += (1 + len(witness)) * maxDotBytes
		}
	}
	return verdicts[:count]
}

// maintainUndecided passes the verdicts to the store, which stores names and merges the waiting blocks.
func (r *Replica) maintainUndecided() {
	r.mutex.Lock()
	verdicts, isDownloading := r.undecided.verdicts, r.isDownloading()
	r.mutex.Unlock()
	if verdicts == nil {
		if !isDownloading {
			r.store.ForgetVerdicts()
		}
		return
	}
	if err := r.store.Decide(verdicts); err != nil {
		r.logger.Debug("cannot store the names of superseded versions yet", "error", err)
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.undecided = undecidedState{}
	r.askAboutUndecided()
	sendSignal(r.tickRequests)
}
