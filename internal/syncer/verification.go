package syncer

import (
	"cmp"
	"time"

	"github.com/norvane/dagkv/internal/backoff"
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/download"
	"github.com/norvane/dagkv/internal/schedule"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// A count can cover a block that was never merged, so equal heads do not prove equal states. A verification is a download that
// compares range digests with a peer whose heads are merged here, and takes the keys that differ. It runs
//   - when a neighbour in the tree announces another state digest,
//   - with the upstream after a state merge that was not verified, and once per day,
//   - when a peer asks for it, since that peer has repaired its state or has found that this node lacks a version.
//
// The node that verifies scans its state, and its peer scans once per pinned view. So a relay leaves it to its tablets.
const (
	// verificationInterval is aligned with UTC, so that the tablets of a relay share one view.
	verificationInterval = 24 * time.Hour
	// firstVerificationDelay applies to a store without a record, which has merged only blocks.
	firstVerificationDelay = 10 * time.Minute
	// maxVerificationLag is how many blocks the peer's view may lack. Each costs the listing of its keys.
	maxVerificationLag = 4096
	// verificationRestFactor keeps verifications below a fifth of the time, whatever the peers ask for.
	verificationRestFactor = 4
)

var verificationRetryPolicy = backoff.Policy{Min: 400 * time.Millisecond, Max: backoff.MaxConvergenceDelay}

// Verification says that at Time this node had every version of a peer, and that the peer had merged the local log up to position End.
type Verification struct {
	Time time.Time
	End  uint64
}

// verifier decides when and with whom the state is verified. Replica.mutex guards it.
type verifier struct {
	// record is the store's as of the last Maintain, if hasRecord. unsaved, if set, is a record that a verification has since satisfied.
	record    store.VerificationRecord
	hasRecord bool
	unsaved   *store.VerificationRecord
	// peers has the nodes that have been verified, or have asked or been asked for that.
	peers map[string]*peerVerification
	// attempt describes the start of the latest verification.
	attempt    verificationAttempt
	retry      backoff.Backoff
	restsUntil time.Time
	// repairedAt is when a download last repaired the state.
	repairedAt time.Time
	// irregularAt is when View.IrregularCount reached irregularCount, or else the time of the last such merge of an earlier run.
	irregularCount uint64
	irregularAt    time.Time
}

type peerVerification struct {
	last Verification
	// compared is the stateComparison that the last verification has resolved, as far as this node can.
	compared stateComparison
	// requestCount counts the peer's requests, of which servedCount precede the last verification.
	requestCount, servedCount uint64
	// neededEnd is the argument of hasVerified. neededRetry spaces the verifications with a peer that has not merged the log up to it.
	neededEnd   uint64
	neededRetry backoff.Backoff
	// isRequestDue says that the peer is yet to be sent a wire.VerifyRequest.
	isRequestDue bool
	// reportedIrregularAt is the last verifier.irregularAt for which the peer has been asked to verify.
	reportedIrregularAt time.Time
}

type verificationAttempt struct {
	startedAt    time.Time
	record       store.VerificationRecord
	compared     stateComparison
	requestCount uint64
}

// stateComparison has the summaries of both nodes, the local one first. It is zero unless both have a state digest.
type stateComparison [2]struct {
	heads              block.ID
	blockCount, digest uint64
}

func (v *verifier) getPeer(name string) *peerVerification {
	if v.peers[name] == nil {
		v.peers[name] = &peerVerification{}
	}
	return v.peers[name]
}

// GetVerification returns the last verification with the peer name in this run. It is zero if there is none.
func (r *Replica) GetVerification(name string) Verification {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if peer := r.verifier.peers[name]; peer != nil {
		return peer.last
	}
	return Verification{}
}

// hasVerified reports whether a Verification with the peer name has reached log position end, and otherwise schedules one.
// It needs Replica.mutex.
func (r *Replica) hasVerified(name string, end uint64) bool {
	peer := r.verifier.getPeer(name)
	peer.neededEnd = end
	return peer.last.End >= end
}

func (s *Session) compareStates(view *store.View) (comparison stateComparison) {
	latest, digest := &s.offer.latest, s.getAnnouncedStateDigest(view)
	if digest != 0 && latest.StateDigest != 0 {
		comparison[0].heads, comparison[0].blockCount, comparison[0].digest = view.Digest(), view.BlockCount, digest
		comparison[1].heads, comparison[1].blockCount, comparison[1].digest = latest.Digest, latest.End, latest.StateDigest
	}
	return comparison
}

// hasOtherState reports whether the peer's state differs from that of view, although no block in either direction explains it.
func (s *Session) hasOtherState(view *store.View) bool {
	c := s.compareStates(view)
	return c[0] != c[1] && s.offer.latest.areHeadsMerged() && (c[1].blockCount >= c[0].blockCount || c[1].heads == c[0].heads)
}

// mayLackVersions reports whether there is evidence that view lacks versions of the peer that no fetch will bring.
func (s *Session) mayLackVersions(view *store.View) bool {
	var peer peerVerification
	if known := s.replica.verifier.peers[s.peer.Name]; known != nil {
		peer = *known
	}
	isLeftToPeer := s.replica.config.IsRelay && !s.peer.IsRelay && s.offer.latest.End <= view.BlockCount
	return peer.requestCount > peer.servedCount || s.hasOtherState(view) && !isLeftToPeer && s.compareStates(view) != peer.compared
}

// isVerificationDue reports whether the store's record asks for a verification with any peer.
func (r *Replica) isVerificationDue(now time.Time) bool {
	v := &r.verifier
	switch {
	case !v.hasRecord || v.unsaved != nil:
		return false
	case v.record.Time.IsZero():
		return v.record.IsRequired || now.Sub(r.startedAt) >= firstVerificationDelay
	}
	return !now.Truncate(verificationInterval).Equal(v.record.Time.Truncate(verificationInterval))
}

func (s *Session) needsVerification(now time.Time, view *store.View, isDue bool) bool {
	r := s.replica
	peer := r.verifier.peers[s.peer.Name]
	isPreferred := s == r.upstream || r.upstream == nil && r.verifier.record.IsRequired && s.isTreeEdge()
	return isDue && isPreferred || peer != nil && peer.last.End < peer.neededEnd && peer.neededRetry.IsDue(now) || s.mayLackVersions(view)
}

// canVerify reports whether the two nodes are close enough for a comparison.
func (s *Session) canVerify(now time.Time, view *store.View) bool {
	latest := &s.offer.latest
	return s.offer.hasAnnouncement && latest.HeadCount > 0 && (latest.End+maxVerificationLag >= view.BlockCount || latest.Digest == view.Digest()) &&
		!s.fetch.Offer.IsFarAhead && s.fetch.Phase() != schedule.PhaseCatchingUp && s.canSendSnapshot(now)
}

// updateVerification runs in each periodic check.
func (r *Replica) updateVerification(now time.Time) {
	v, view := &r.verifier, r.store.View()
	if view.End == 0 || defect.IsEnabled(defect.NoStateDigest) {
		return
	}
	if v.irregularCount != view.IrregularCount {
		v.irregularCount, v.irregularAt = view.IrregularCount, now
	}
	// A subscriber with a hole may take a block that has merged here for the other one with its dot. One that connects a day later verifies anyway.
	isIrregular, isDue := now.Sub(v.irregularAt) < verificationInterval, r.isVerificationDue(now)
	var chosen *Session
	for _, s := range r.sessions {
		if isIrregular && s.fetch.Relation == RelationSubscriber {
			if peer := v.getPeer(s.peer.Name); !peer.reportedIrregularAt.Equal(v.irregularAt) {
				peer.isRequestDue, peer.reportedIrregularAt = true, v.irregularAt
			}
		}
		// Only the peer can resolve what this node's verification has left, and a cut may have lost the request.
		if peer, c := v.peers[s.peer.Name], s.compareStates(view); peer != nil && c == peer.compared && c != s.requestedComparison && s.hasOtherState(view) {
			peer.isRequestDue, s.requestedComparison = true, c
		}
		if peer := v.peers[s.peer.Name]; peer != nil && peer.isRequestDue && s.hasHello && !s.hasFailed {
			peer.isRequestDue = false
			s.queue(&wire.VerifyRequest{})
		}
		if c := s.compareStates(view); c[0] == c[1] && c[0].digest != 0 {
			r.recordVerification(now, s.peer.Name, view.End, verificationAttempt{now, v.record, c, v.getPeer(s.peer.Name).requestCount})
			isDue = false
		} else if (chosen == nil || s == r.upstream) && s.needsVerification(now, view, isDue) && s.canVerify(now, view) {
			chosen = s
		}
	}
	if chosen == nil || !v.retry.IsDue(now) || now.Before(v.restsUntil) || !r.isDownloadFree(now) || r.awaitsSpaceForChunk(view) {
		return
	}
	if r.snapshotFiles.verifiedName != chosen.peer.Name {
		v.attempt = verificationAttempt{now, v.record, chosen.compareStates(view), v.getPeer(chosen.peer.Name).requestCount}
	}
	v.retry.RecordFailure(now, verificationRetryPolicy)
	chosen.requestState(now, download.PurposeVerification)
}

// isDownloadFree reports whether no download runs, and none for a catch-up is saved or about to start.
func (r *Replica) isDownloadFree(now time.Time) bool {
	client := r.snapshotClient
	isRequested := client.GetSenderName() != "" && now.Sub(client.GetLastContact()) < download.SenderReturnTimeout
	return !r.isDownloading() && !isRequested && !r.hasSavedSnapshot()
}

func (r *Replica) recordVerification(now time.Time, name string, end uint64, attempt verificationAttempt) {
	v := &r.verifier
	peer := v.getPeer(name)
	peer.last, peer.compared, peer.servedCount = Verification{now, max(end, peer.last.End)}, attempt.compared, attempt.requestCount
	if peer.last.End < peer.neededEnd {
		peer.neededRetry.RecordFailure(now, verificationRetryPolicy)
	} else {
		peer.neededRetry.Reset()
	}
	if r.isVerificationDue(now) {
		v.unsaved = &attempt.record
	}
}

// finishVerification takes the result of any complete download from senderName, whose target has the local log up to baseEnd.
func (r *Replica) finishVerification(now time.Time, senderName string, baseEnd uint64, result store.InstallResult) {
	r.carryover.duplicateSenderName = ""
	v, isRequestAnswered := &r.verifier, false
	if r.snapshotClient.GetPurpose() == download.PurposeVerification {
		// Two nodes that cannot repair each other must not ask each other for ever.
		isRequestAnswered = v.attempt.requestCount > v.getPeer(senderName).servedCount && !result.HasRepaired
		r.recordVerification(now, senderName, baseEnd, v.attempt)
		v.retry.Reset()
		startedAt := v.attempt.startedAt
		if s := r.sessionsByName[senderName]; s != nil {
			startedAt = getLatest(startedAt, s.lag.firstReceivedAt) // The wait for a reconnect is no work.
		}
		v.restsUntil = now.Add(min(verificationRestFactor*now.Sub(startedAt), backoff.MaxConvergenceDelay))
	}
	r.reportDifferences(now, senderName, result, isRequestAnswered)
}

// reportDifferences asks the peers to verify, if the merge of the state of senderName has found that they may lack versions.
func (r *Replica) reportDifferences(now time.Time, senderName string, result store.InstallResult, isRequestAnswered bool) {
	v := &r.verifier
	if result.PeerDiffers && !isRequestAnswered {
		v.getPeer(senderName).isRequestDue = true
	}
	if !result.HasRepaired {
		return
	}
	v.repairedAt = now
	r.logger.Warn("the state differed from a peer's although its blocks were counted, as after a clone of a running node; it is repaired", "peer", senderName)
	for _, s := range r.sessions {
		if s.isTreeEdge() && s.peer.Name != senderName {
			v.getPeer(s.peer.Name).isRequestDue = true
		}
	}
}

// maintainVerificationRecord saves and loads the store's record.
func (r *Replica) maintainVerificationRecord(now time.Time) {
	v := &r.verifier
	r.mutex.Lock()
	unsaved, irregularAt := v.unsaved, v.irregularAt
	r.mutex.Unlock()
	if irregularAt.IsZero() {
		irregularAt, _ = r.store.ReadIrregularMergeTime() // A damaged index reports itself.
	}
	var saveError error
	if unsaved != nil {
		saveError = r.store.RecordVerification(*unsaved, now) // The record in memory changes in any case.
	}
	record, err := r.store.ReadVerificationRecord()
	if err := cmp.Or(err, saveError); err != nil {
		r.logger.Debug("cannot read or save the time of the last verification", "error", err)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	v.irregularAt = getLatest(v.irregularAt, irregularAt)
	if v.record, v.hasRecord = record, err == nil; v.unsaved == unsaved {
		v.unsaved = nil
	}
}
