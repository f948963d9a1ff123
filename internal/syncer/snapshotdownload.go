package syncer

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/download"
	"github.com/norvane/dagkv/internal/snapshot"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

const (
	// downloadSaveInterval bounds what a crash loses. A cut loses no complete chunk.
	downloadSaveInterval = time.Second
	// abandonedDownloadTimeout frees the disk space of a download that no peer has continued, once the node is current without it.
	abandonedDownloadTimeout = time.Hour
)

var errUnrequestedSnapshot = errors.New("peer sent part of a snapshot that was not requested")

// snapshotFiles has the chunks of the download, whose steps are those of Replica.snapshotClient.
type snapshotFiles struct {
	// mutex guards the next fields, since the download's methods do I/O. It is taken before Replica.mutex.
	mutex    sync.Mutex
	download *snapshot.Download
	savedAt  time.Time

	// resume describes the download's target for the next sender. A write needs both mutexes.
	resume wire.SnapshotOpen
	// targetBlockCount is the BlockCount of the target that resume describes, and has the same locking.
	targetBlockCount uint64
	// verifiedName is the peer of a download that is a verification, or empty. It has the same locking.
	verifiedName string
	// tailBytes is the wire.SnapshotProgress.TailBytes of that target, or nil. Replica.mutex guards it.
	tailBytes []uint64
	// savedBytes is the durable size of download.
	savedBytes atomic.Int64
	// permille is the last wire.SnapshotProgress of this download.
	permille atomic.Uint64
	// permilleBytes was savedBytes when that arrived. Replica.mutex guards it.
	permilleBytes int64

	downloadSlices
}

// transition is the part of a step that runs under Replica.mutex.
type transition func()

// resumeDownload opens the saved download, and awaits its sender as after a cut.
func (r *Replica) resumeDownload(now time.Time) error {
	f, err := &r.snapshotFiles, r.openLargestDownload()
	if saved := f.download; saved != nil {
		f.savedBytes.Store(saved.Size())
		f.describeTarget()
		if r.acceptsOptionalState() {
			r.snapshotClient.Request(now, saved.GetSenderName(), download.PurposeCatchUp)
		}
	}
	return err
}

// describeTarget needs both mutexes.
func (f *snapshotFiles) describeTarget() {
	if f.download == nil {
		f.resume, f.verifiedName = wire.SnapshotOpen{}, ""
	} else if target := f.download.GetTarget(); target.Digest != f.resume.Digest {
		newest := target.Heads[max(0, len(target.Heads)-wire.MaxPreferredHeads):]
		f.resume = wire.SnapshotOpen{Digest: target.Digest, Heads: block.ListRefs(newest)}
		f.targetBlockCount, f.tailBytes = target.BlockCount, nil
	}
}

func (f *snapshotFiles) save(now time.Time) error {
	err := f.download.Save()
	if err == nil && !f.download.IsVerification() {
		f.savedAt = now
		f.savedBytes.Store(f.download.Size())
	}
	return err
}

func (f *snapshotFiles) discard() {
	if f.download != nil {
		_ = f.download.Discard() // The next start removes what remains.
		f.download = nil
		f.savedBytes.Store(0)
		f.permille.Store(0)
	}
}

// advanceDownload runs work, under snapshotFiles.mutex alone, if this session's download is at expectedStep.
// An error ends the session, since more chunks may be in flight. Only damage to the saved chunks discards them.
func (s *Session) advanceDownload(now time.Time, expectedStep download.Step, work func(isExclusive bool) (transition, error)) error {
	r, f := s.replica, &s.replica.snapshotFiles
	f.mutex.Lock()
	defer f.mutex.Unlock()
	r.mutex.Lock()
	isExclusive, isExpected := r.snapshotClient.StartWork(downloadPeer{s}, expectedStep)
	senderName := s.getSenderNameToSave()
	r.mutex.Unlock()
	if !isExpected {
		return errUnrequestedSnapshot
	}
	var next transition
	var err error
	if expectedStep == download.StepOpening {
		err = s.switchDownload(now)
	}
	if f.download != nil {
		f.download.SetSenderName(senderName)
	}
	if err == nil {
		next, err = work(isExclusive)
	}
	if errors.Is(err, snapshot.ErrDamaged) {
		f.discard()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	f.describeTarget()
	if err != nil {
		r.recordDownloadFailure(now, err)
		return err
	}
	next()
	if step := r.snapshotClient.GetStep(); step <= download.StepWaiting || step == download.StepDraining {
		r.updateSchedule(now)
	}
	return nil
}

// getSenderNameToSave returns "" unless the download is a catch-up from a relay. A restarted node finds
// the need for any other state again, and prefers blocks if those have become available. It needs Replica.mutex.
func (s *Session) getSenderNameToSave() string {
	if !s.peer.IsRelay || s.replica.snapshotClient.GetPurpose() != download.PurposeCatchUp {
		return ""
	}
	return s.peer.Name
}

func (r *Replica) recordDownloadFailure(now time.Time, cause error) {
	if !errors.Is(cause, codec.ErrMalformed) && !errors.Is(cause, context.Canceled) {
		r.logger.Warn("cannot merge a peer's state yet", "error", cause)
	}
	r.snapshotClient.RecordFailure(now)
}

// handleSnapshotFragment takes a nil chunk for each fragment but the last.
func (s *Session) handleSnapshotFragment(now time.Time, chunk *snapshot.Chunk, byteCount uint64) error {
	r := s.replica
	r.mutex.Lock()
	isRequested := r.snapshotClient.RecordBytes(now, downloadPeer{s}, byteCount)
	r.mutex.Unlock()
	switch {
	case !isRequested:
		return errUnrequestedSnapshot
	case chunk == nil:
		return nil
	case chunk.Target != nil:
		return s.advanceDownload(now, download.StepOpening, func(isExclusive bool) (transition, error) {
			return s.addTarget(now, chunk, isExclusive)
		})
	default:
		return s.advanceDownload(now, download.StepStreaming, func(isExclusive bool) (transition, error) {
			return s.addChunk(now, chunk, isExclusive)
		})
	}
}

func (s *Session) addTarget(now time.Time, chunk *snapshot.Chunk, isExclusive bool) (_ transition, err error) {
	r, f := s.replica, &s.replica.snapshotFiles
	r.mutex.Lock()
	gaps, verifiedName, pruned := r.listReplacedGaps(), s.getVerifiedName(), slices.Clone(s.gaps.pruned)
	r.mutex.Unlock()
	areGapsFilled := len(gaps) > 0 && !slices.ContainsFunc(gaps, r.isAbsent)
	switch isMerged := r.areMerged(block.ListRefs(chunk.Target.Heads)); {
	case verifiedName != "" && !isMerged:
		return r.snapshotClient.Leave, nil // Its last blocks are in flight, and the next attempt gets the same view.
	case verifiedName == "" && (isMerged || areGapsFilled):
		// The blocks have arrived meanwhile, or the sender has no room for a newer view.
		if isMerged {
			err = r.store.CoverClonedBlocks(pruned)
		}
		return func() { r.snapshotClient.RejectSender(now) }, err
	}
	if err := s.verifyPurgeClaims(chunk.Target.Purges.Claims); err != nil {
		return nil, err
	}
	if f.download == nil || f.verifiedName != verifiedName {
		if err := s.startDownload(verifiedName, chunk.Target); err != nil {
			return nil, err
		}
	}
	hasDiverged := f.download.HasDivergentTargets()
	if _, err := f.download.Add(chunk); err != nil {
		return nil, err
	}
	next, err := s.continueDownload(now, isExclusive)
	return func() {
		r.snapshotClient.RecordTarget(hasDiverged)
		next()
	}, err
}

// startDownload replaces the download, which can only be a verification. It takes Replica.mutex itself.
func (s *Session) startDownload(verifiedName string, target *snapshot.Target) (err error) {
	r, f, start := s.replica, &s.replica.snapshotFiles, snapshot.StartVerification
	if f.discard(); verifiedName == "" {
		start = snapshot.Start
		r.logger.Info("downloading a snapshot", "peer", s.peer.Name, "merged_blocks", r.store.View().BlockCount, "peer_blocks", target.BlockCount)
	}
	f.download, err = start(r.config.FS, r.getDownloadDirectory(f.directoryNumber), r.store)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	f.verifiedName = verifiedName
	r.fill.carried.requestDeadline = time.Time{}
	return err
}

func (s *Session) handleSnapshotResumed(now time.Time) error {
	f := &s.replica.snapshotFiles
	return s.advanceDownload(now, download.StepOpening, func(isExclusive bool) (transition, error) {
		if f.download == nil {
			return nil, errUnrequestedSnapshot
		}
		return s.continueDownload(now, isExclusive)
	})
}

func (s *Session) addChunk(now time.Time, chunk *snapshot.Chunk, isExclusive bool) (transition, error) {
	f := &s.replica.snapshotFiles
	if err := s.replica.requireSpaceForChunk(chunk); err != nil {
		return nil, err
	}
	isLast, err := f.download.Add(chunk)
	if err == nil && (isLast || now.Sub(f.savedAt) >= downloadSaveInterval) {
		err = f.save(now)
	}
	next := func() { s.replica.snapshotClient.FinishWork(now, download.StepStreaming) }
	if err == nil && isLast {
		next, err = s.continueDownload(now, isExclusive)
	}
	return func() {
		if len(chunk.Versions) > 0 {
			s.replica.snapshotClient.RecordKeys()
		}
		next()
	}, err
}

// continueDownload takes the download's next step.
func (s *Session) continueDownload(now time.Time, isExclusive bool) (transition, error) {
	r, f := s.replica, &s.replica.snapshotFiles
	step, err := f.download.Next(context.Background(), isExclusive)
	target := f.download.GetTarget()
	var carriedHeads []block.Link
	if step.IsComplete {
		carriedHeads = s.listCarriedHeads(target.Heads)
	}
	var baseEnd uint64
	if step.Unchanged != nil {
		baseEnd = f.download.GetBaseEnd()
		f.discard()
	}
	return func() {
		switch {
		case step.Unchanged != nil:
			r.snapshotClient.Leave()
			r.finishVerification(now, s.peer.Name, baseEnd, *step.Unchanged)
		case step.IsComplete:
			r.snapshotClient.FinishWork(now, download.StepDraining)
			s.startCarrying(now, carriedHeads, &target, isExclusive)
		case step.NeedsReopening:
			r.snapshotClient.FinishWork(now, download.StepOpening)
			s.sendSnapshotOpen(true)
		case step.Request != nil:
			r.snapshotClient.FinishWork(now, download.StepStreaming)
			s.queue(&wire.SnapshotRequest{Request: step.Request.Encode(), Partials: r.partials.List(s.peer.Name)})
		default:
			r.snapshotClient.FinishWork(now, download.StepAsking)
			s.sendQuery(&wire.Query{Predicate: wire.PredicateInSnapshot, Refs: step.Ask}, s.handleSnapshotAnswer)
		}
	}, err
}

func (s *Session) handleSnapshotAnswer(now time.Time, answer *wire.Answer) error {
	r := s.replica
	return s.advanceDownload(now, download.StepAsking, func(isExclusive bool) (transition, error) {
		if answer.IsRefused {
			return func() { r.snapshotClient.RejectSender(now) }, nil
		}
		if err := r.snapshotFiles.download.Answer(answer.Bits); err != nil {
			return nil, err
		}
		return s.continueDownload(now, isExclusive)
	})
}

// saveDownload makes the chunks of a connection that has ended durable.
func (s *Session) saveDownload() {
	r, f := s.replica, &s.replica.snapshotFiles
	r.mutex.Lock()
	// Another sender's chunks save the download by themselves.
	needsSave := !r.isDownloading() || s.isSnapshotSender() && r.snapshotClient.GetStep() < download.StepDraining
	r.mutex.Unlock()
	if !needsSave {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.download != nil {
		_ = f.save(f.savedAt) // The next chunk saves again, and reports a failure.
	}
}

// installSnapshot merges a complete download.
func (r *Replica) installSnapshot(ctx context.Context, now time.Time) {
	f := &r.snapshotFiles
	f.mutex.Lock()
	defer f.mutex.Unlock()
	snapshotCount, baseEnd := r.store.View().SnapshotCount, f.download.GetBaseEnd()
	result, err := f.download.Install(ctx)
	if errors.Is(err, store.ErrUndecided) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.snapshotClient.PostponeInstallation()
		r.askAboutUndecided()
		return
	}
	r.storeCarriedBlocks(result.SkippedCount)
	if r.store.View().SnapshotCount > snapshotCount {
		r.logger.Info("installed a snapshot", "merged_blocks", r.store.View().BlockCount, "downloaded_bytes", f.download.Size())
		r.totals.blocksSkipped.Add(result.SkippedCount)
	}
	if err == nil || errors.Is(err, snapshot.ErrDamaged) || errors.Is(err, codec.ErrMalformed) || errors.Is(err, store.ErrMissingContent) {
		f.discard()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	defer sendSignal(r.tickRequests)
	f.describeTarget()
	switch {
	case err == nil:
		r.finishVerification(now, r.snapshotClient.GetSenderName(), baseEnd, result)
		r.finishDownload(now)
	case errors.Is(err, store.ErrSnapshotOutdated):
		r.snapshotClient.RetryExclusively(now)
	default:
		r.recordDownloadFailure(now, err)
	}
	r.nextCheck = time.Time{}
}

func (r *Replica) finishDownload(now time.Time) {
	r.snapshotClient.Finish()
	r.resumeAfterStateMerge(now)
}

func (r *Replica) resumeAfterStateMerge(now time.Time) {
	r.recordStateMerge(now)
	for _, s := range r.sessions {
		// Fetches that ended at a hole can go on at once, and each follower must be asked about the new hole.
		s.fetch.DelayUntil(now)
		s.driver.Wake()
	}
}

// discardUnneededDownload removes a download whose target has arrived as blocks, or that is abandoned. It suspends any other without a sender.
func (r *Replica) discardUnneededDownload(now time.Time) {
	f := &r.snapshotFiles
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.download == nil {
		return
	}
	isObsolete, _ := f.download.IsObsolete()
	r.mutex.Lock()
	// A short RetentionAge must not discard the chunks during a brief outage of the sender. Every erasure may take erasureGracePeriod.
	timeout := max(r.getAbandonTimeout(), erasureGracePeriod)
	isAbandoned := now.Sub(r.snapshotClient.GetLastContact()) > timeout && r.hasUpstreamBlocks()
	isIdle := r.snapshotClient.GetStep() == download.StepNone
	isUnneeded := isIdle && (isObsolete || isAbandoned)
	if isUnneeded {
		f.resume, f.verifiedName = wire.SnapshotOpen{}, ""
		r.snapshotClient.Leave()
	}
	r.mutex.Unlock()
	if isUnneeded {
		f.discard()
	} else if isIdle {
		f.download.Suspend()
	}
}
