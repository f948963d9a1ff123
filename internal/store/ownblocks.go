package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/journal"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/recovery"
	"github.com/norvane/dagkv/internal/store/retirement"
)

// A local write is synced to the log and then to the journal, and each is completed from the other.

// refillBatchBytes limits the frames of one segment that refillJournal writes.
const refillBatchBytes = 1 << 20

// ownBlocks is what a store knows about the blocks of its journal.
type ownBlocks struct {
	// unsynced are the local packs whose commits await their fsync. Store.mutex guards it.
	unsynced []*pack.Pack
	// areMerged says that the store has merged every run that is not carried. That lasts, since it merges each new block.
	areMerged     atomic.Bool
	unmergedCount atomic.Uint64
	// hasDotlessWrites says that View.earlierWrites starts with a block that the journal cannot number.
	hasDotlessWrites atomic.Bool
	// dotlessCount is the result of recordUnmergedDotless, whose caller owns unmergedDotless. retired is set once the store has started.
	dotlessCount    atomic.Uint64
	unmergedDotless map[block.ID]bool
	retired         atomic.Pointer[retirement.Set]
	// refillMutex guards the rest. unreadable are the missing blocks that the last refillJournal has not found in the log.
	refillMutex      sync.Mutex
	unreadable       []journal.Span
	hasRemovedCopies bool
	// lacksStagedCopies says that layout.OwnStagedDirectoryName is known to be absent. Store.commitMutex guards it.
	lacksStagedCopies bool
	// heldRereads spaces the reads of held segments. Store.carryMutex guards it.
	heldRereads recovery.RereadSchedule
	clones      ownClones
}

// unmergedRun is a run whose last block is not known to be merged.
type unmergedRun struct {
	journal.Run
	// The context counts countedCount of its blocks, which may be a clone's. A hash proves mergedCount, and the journal has storedCount of the others.
	countedCount, mergedCount, storedCount uint64
	// destroyed, unless its dot is zero, is a block of which no copy is left, and whose count no hash proves.
	destroyed block.Ref
}

func (d *dataDirectory) openJournal() (err error) {
	if d.journal = d.options.Journal; d.journal == nil {
		d.journal, err = journal.Open(d.retryFS, d.options.Directory)
	}
	return err
}

func (d *dataDirectory) closeJournal() {
	if d.journal != nil && d.options.Journal == nil {
		_ = d.journal.Close() // Each acknowledged write is durable, and the next start reads the open segments.
	}
}

// completeJournal runs in a start. It enters the local blocks that only the log has, and merges those that only the journal has.
// No failed write stops the start: maintenance repeats the first, and HasUnmergedWrites reports the second.
func (s *Store) completeJournal() {
	s.loadUnmergedDotless()
	if last := s.frontier.Local.Last; !last.Dot.IsLegacy() {
		s.journal.Extend(last)
	}
	// The log is synced first, so it has lost a part that was visible, which may have had the blocks of other devices too.
	hasLostEnd, err := s.hasLostEnd()
	if hasLostEnd && !s.IsRebuilt() && s.retired.IsEmpty() {
		s.rebuild.isUnacknowledged.Store(true)
		err = s.PutSettings(Setting{Name: salvagedSetting, Value: []byte{1}})
	}
	if err == nil {
		err = s.MergeJournal()
	}
	// Maintenance copies the blocks of a lost confirmation, which may be the whole log.
	if progress := s.journal.GetProgress(); progress.PeerNumber >= progress.RemovedNumber {
		err = errors.Join(err, s.refillJournal(SpaceExhausted))
	}
	if s.publishReplication(); err != nil {
		s.options.Logger.Warn("cannot complete the log and the journal from each other yet", "error", err)
	}
}

// hasLostEnd is HasUnmergedWrites for the blocks that follow the last AcknowledgeRebuild, which has accounted for the earlier ones.
func (s *Store) hasLostEnd() (bool, error) {
	unmerged, err := s.listUnmergedRuns(false)
	if len(unmerged) == 0 {
		return false, err
	}
	acknowledged, _ := s.GetSetting(acknowledgedSetting) // Without it, the loss is reported again.
	number := codec.NewReader(acknowledged).Uint()
	return slices.ContainsFunc(unmerged, func(run unmergedRun) bool { return s.needsCarriers(run) && run.GetEnd() > number }), nil
}

// listUnmergedRuns also updates Replication.UnmergedCount. It includes the carried runs with includesCarried.
func (s *Store) listUnmergedRuns(includesCarried bool) (unmerged []unmergedRun, err error) {
	if s.own.areMerged.Load() && !includesCarried {
		return nil, nil
	}
	latest, peerNumber := s.GetLatestView(), s.journal.GetProgress().PeerNumber
	var unreplicatedCount uint64
	for _, run := range s.journal.ListRuns() {
		if run.CarriedEnd > 0 && !includesCarried {
			continue
		}
		found, isMerged, err := s.compareRun(run)
		if err != nil {
			return nil, err
		}
		if isMerged {
			continue
		}
		if unmerged = append(unmerged, found); run.CarriedEnd == 0 {
			unreplicatedCount += run.GetEnd() - min(run.GetEnd(), max(run.Base+found.countedCount, peerNumber))
		}
	}
	s.own.unmergedCount.Store(unreplicatedCount)
	s.publishReplication()
	if !slices.ContainsFunc(unmerged, func(run unmergedRun) bool { return run.CarriedEnd == 0 }) {
		// A failed fsync would discard the merges that the context has shown.
		if durable := s.View(); durable.Generation == latest.Generation && durable.sequence >= s.GetLatestView().sequence {
			s.own.areMerged.Store(true)
		}
	}
	return unmerged, nil
}

// compareRun finds which blocks of run are merged.
func (s *Store) compareRun(run journal.Run) (found unmergedRun, isMerged bool, err error) {
	entry, err := s.FindContextEntry(run.GetWriter())
	if entry.EndsWith(run.Last) || err != nil {
		return found, true, err
	}
	found = unmergedRun{Run: run, countedCount: min(entry.Count, run.Last.Dot.Sequence)}
	if entry.Count >= run.Last.Dot.Sequence {
		// A peer that has confirmed the run has compared the hash.
		if _, isMerged, err = s.FindPosition(run.Last.ID); isMerged || err != nil || run.GetEnd() <= s.journal.GetProgress().PeerNumber {
			return found, true, err
		}
		if len(s.GetLatestView().Holes) == 0 {
			found.countedCount--
		}
		if found.destroyed, err = s.findDestroyedBlock(run); err != nil {
			return found, false, err
		}
	} else if entry.Count > 0 {
		counted, err := s.journal.FindRef(run.Base + entry.Count)
		if err != nil {
			return found, false, err
		}
		if entry.EndsWith(counted) || counted.ID == (block.ID{}) && run.Base+entry.Count <= s.journal.GetProgress().RemovedNumber {
			found.mergedCount = entry.Count
		} else if counted.ID != (block.ID{}) {
			if found.destroyed, err = s.findDestroyedBlock(run); err != nil {
				return found, false, err
			}
		}
	}
	found.storedCount = s.journal.CountStored(found.getSpan())
	return found, found.storedCount == 0 && found.countedCount == run.Last.Dot.Sequence && !found.hasDestroyedBlock(), nil
}

// HasUnmergedWrites reports whether a block of this device is neither merged nor carried, unless only a peer that has confirmed it still has it.
func (s *Store) HasUnmergedWrites() (bool, error) {
	unmerged, err := s.listUnmergedRuns(false)
	return slices.ContainsFunc(unmerged, s.needsCarriers), err
}

func (s *Store) needsCarriers(run unmergedRun) bool {
	return run.CarriedEnd == 0 && (run.storedCount > 0 || run.GetEnd() > s.journal.GetProgress().PeerNumber)
}

// visitSpan calls visit for each pack of the journal with a block of span.
func (s *Store) visitSpan(span journal.Span, visit func(*pack.Pack) error) error {
	errEndOfSpan := errors.New("the span ends here")
	run, _ := s.journal.FindRun(span.Writer)
	err := s.journal.VisitPacks(run.Base+span.First-1, func(p *pack.Pack) error {
		if first := p.GetBlockLink(0).Dot; first.Writer != span.Writer || first.Sequence > span.Last {
			return errEndOfSpan
		}
		return errors.Join(p.DecodeLinks(), p.DecodeKeys(), visit(p))
	})
	if errors.Is(err, errEndOfSpan) {
		return nil
	}
	return err
}

func (r unmergedRun) getSpan() journal.Span {
	return journal.Span{Writer: r.GetWriter(), First: r.mergedCount + 1, Last: r.Last.Dot.Sequence}
}

// IngestMergeable is Ingest for the blocks of a journal. It stages none, since their author may be unable to send their ancestors.
// They have no source, since their author has not merged them either.
func (s *Store) IngestMergeable(p *pack.Pack, now time.Time) (IngestResult, error) {
	return s.ingestRemote(p, ingestOrigin{skipsStaging: true}, now)
}

// MergeJournal durably merges each block of the journal whose parents are merged. It may be repeated.
func (s *Store) MergeJournal() error {
	errNoParent := errors.New("the block has an unmerged parent")
	unmerged, err := s.listUnmergedRuns(true)
	if len(unmerged) == 0 {
		return err
	}
	generation := s.View().Generation
	for _, run := range unmerged {
		if err := s.reportCountedParent(run); err != nil {
			return err
		}
		if err := s.visitSpan(run.getSpan(), func(p *pack.Pack) error {
			result, err := s.IngestMergeable(p, s.options.Now())
			if err == nil && result.Merged+result.Duplicates < p.Len() {
				return errNoParent // Every later block of the run descends from it.
			}
			return err
		}); err != nil && !errors.Is(err, errNoParent) {
			return fmt.Errorf("merge the journal: %w", err)
		}
	}
	if err = s.syncGeneration(generation); err == nil {
		_, err = s.listUnmergedRuns(false)
	}
	return err
}

// CarryJournal follows a catch-up. It writes carriers for the blocks of the journal that still cannot merge,
// and reports the unconfirmed ones that are destroyed. It may be repeated, also after a crash.
// areAncestorsRetired says that a retired store has the effects of all their unmerged ancestors, so that those are no loss.
func (s *Store) CarryJournal(areAncestorsRetired bool) error {
	s.carryMutex.Lock()
	defer s.carryMutex.Unlock()
	if err := s.resolveJournalParents(); err != nil {
		return err
	}
	if err := s.MergeJournal(); err != nil {
		return err
	}
	unmerged, err := s.listUnmergedRuns(true)
	if err != nil || !slices.ContainsFunc(unmerged, s.needsCarriers) {
		return err
	}
	var loss Loss
	var writers []block.Writer
	var hasLostAncestor bool
	generation := s.View().Generation
	if err := s.requireDecided(unmerged, generation); err != nil {
		return err
	}
	for _, run := range unmerged {
		deliveredCount, err := s.countDeliveredOriginals(run.Originals)
		if err != nil {
			return err
		}
		if err := s.carrySpan(run.getSpan(), generation, func(carriers []*block.Block) error {
			carriedCount, err := s.carryUnmerged(carriers)
			loss.ReissuedCount += uint64(carriedCount)
			// A clone's count also keeps blocks from merging whose ancestors are intact.
			hasLostAncestor = hasLostAncestor || carriedCount > 0 && !areAncestorsRetired && run.countedCount < run.Last.Dot.Sequence
			return err
		}); err != nil {
			return err
		}
		if s.needsCarriers(run) {
			writers = append(writers, run.GetWriter())
		}
		if run.hasDestroyedBlock() {
			run.countedCount = min(run.countedCount, run.destroyed.Dot.Sequence-1)
		}
		for _, missing := range s.journal.ListMissing(max(run.Base+max(run.countedCount, deliveredCount), s.journal.GetProgress().PeerNumber)) {
			if missing.Writer == run.GetWriter() {
				loss.LostCount += missing.Len()
			}
		}
	}
	if hasLostAncestor {
		s.options.Logger.Warn("local writes had an ancestor that no peer in reach has, and were written again", "reissued", loss.ReissuedCount)
	}
	// A carrier without a report would hide that its write follows one that is gone.
	if hasLostAncestor || loss.LostCount > 0 {
		loss.LostCount = max(loss.LostCount, 1)
		if err := s.recordLoss(loss); err != nil {
			return err
		}
	}
	return s.markCarried(generation, writers...)
}

// requireDecided returns ErrUndecided if a carrier of runs would add an undecided version.
func (s *Store) requireDecided(runs []unmergedRun, generation uint64) (err error) {
	var check carryCheck
	for i := 0; i < len(runs) && err == nil && len(s.View().Holes) > 0; i++ {
		err = s.carrySpan(runs[i].getSpan(), generation, func(carriers []*block.Block) error { return check.add(s, carriers) })
	}
	return cmp.Or(err, check.err)
}

// carryHeldSegments carries the blocks that CarryJournal could not read, once a read that is due at now succeeds.
// It repeats even those that have merged meanwhile, since their run counts as confirmed.
func (s *Store) carryHeldSegments(now time.Time) error {
	s.carryMutex.Lock()
	defer s.carryMutex.Unlock()
	if !s.journal.HasHeldSegments() || !s.own.heldRereads.IsDue(now) {
		return nil
	}
	return s.journal.ReleaseHeldSegments(func(packs []*pack.Pack) error {
		return s.commitDurably(func() error {
			var check carryCheck
			for _, p := range packs {
				if err := errors.Join(p.DecodeLinks(), p.DecodeKeys(), s.requireSpace(localCopyCount*int64(len(p.Payload)), SpaceCritical)); err != nil {
					return err
				}
				carriers, err := p.ListCarriers(func(int) bool { return true })
				if err = errors.Join(err, check.add(s, carriers)); err == nil && check.err == nil {
					err = s.commitAboveHeads(carriers...)
				}
				if err != nil {
					return err
				}
			}
			return check.err
		})
	})
}

// carrySpan passes carriers for the stored blocks of span to commit, which runs under commitMutex.
func (s *Store) carrySpan(span journal.Span, generation uint64, commit func([]*block.Block) error) error {
	return s.visitSpan(span, func(p *pack.Pack) error {
		carriers, err := p.ListCarriers(func(index int) bool { return span.Contains(p.Blocks[index].Dot) })
		if len(carriers) == 0 || err != nil {
			return err
		}
		if err := s.requireSpace(localCopyCount*int64(len(p.Payload)), SpaceCritical); err != nil {
			return err
		}
		return s.withGeneration(generation, func() error { return commit(carriers) })
	})
}

// markCarried commits a join block, whose confirmation then stands for that of the runs of writers.
func (s *Store) markCarried(generation uint64, writers ...block.Writer) error {
	err := s.withGeneration(generation, func() error { return s.commitAboveHeads(&block.Block{}) })
	if err == nil {
		err = s.syncGeneration(generation)
	}
	for i := 0; i < len(writers) && err == nil; i++ {
		err = s.journal.MarkCarried(writers[i])
	}
	_, listError := s.listUnmergedRuns(false)
	s.publishReplication()
	return errors.Join(err, listError)
}

// RestoreOwnBlocks durably adds the blocks of p that the journal lacks and that no peer has confirmed.
func (s *Store) RestoreOwnBlocks(p *pack.Pack) error {
	if err := s.adoptByAuthor(p); err != nil {
		return err
	}
	var packs []*pack.Pack
	for _, span := range s.journal.ListMissing(s.journal.GetProgress().PeerNumber) {
		selected, err := s.selectSpan(p, span)
		if err != nil {
			return err
		}
		packs = append(packs, selected...)
	}
	if len(packs) == 0 {
		return nil
	}
	return s.journal.Restore(packs)
}

// selectSpan returns the blocks of span in p, as packs of consecutive ones.
// It omits a clone's block with the last dot of span, which would hide that the run's own block is destroyed.
func (s *Store) selectSpan(p *pack.Pack, span journal.Span) (packs []*pack.Pack, err error) {
	last := block.Ref{Dot: block.Dot{Writer: span.Writer, Sequence: span.Last}}
	if slices.Contains(p.Dots[p.ExternalCount:], last.Dot) {
		if last.ID, err = s.findMissingID(span); err != nil {
			return nil, err
		}
	}
	isSelected := func(index int) bool {
		ref := p.GetBlockLink(index).Ref()
		return span.Contains(ref.Dot) && (ref.Dot != last.Dot || ref.ID == last.ID || last.ID == block.ID{})
	}
	for first := 0; first < p.Len(); first++ {
		next, end := p.GetBlockLink(first).Dot, first
		if !isSelected(first) {
			continue
		}
		selected, err := p.Select(func(index int) bool {
			if index < first || p.GetBlockLink(index).Dot != next || !isSelected(index) {
				return false
			}
			next.Sequence, end = next.Sequence+1, index
			return true
		})
		if err != nil {
			return nil, err
		}
		packs, first = append(packs, selected), end
	}
	return packs, nil
}

// refillJournal copies from the log the unconfirmed blocks that the journal lacks: after a crash between the two fsyncs, an upgrade,
// damage, or the loss of a confirmation. It stops at the level limit of free space.
func (s *Store) refillJournal(limit SpaceLevel) error {
	s.own.refillMutex.Lock()
	defer s.own.refillMutex.Unlock()
	listMissing := func() []journal.Span { return s.journal.ListMissing(s.journal.GetProgress().PeerNumber) }
	for _, span := range listMissing() {
		isKnown := func(other journal.Span) bool {
			return other.Writer == span.Writer && other.First <= span.First && span.Last <= other.Last
		}
		if slices.ContainsFunc(s.own.unreadable, isKnown) {
			continue
		}
		if err := s.refillSpan(span, limit); errors.Is(err, syscall.ENOSPC) {
			return nil // More space requests maintenance.
		} else if err != nil {
			return fmt.Errorf("copy unreplicated writes from the log to the journal: %w", err)
		}
	}
	missing := listMissing()
	if s.own.unreadable = nil; s.own.areMerged.Load() && s.CountDamaged() == 0 {
		s.own.unreadable = missing
	}
	// Earlier store formats have kept their second copies there.
	if len(missing) == 0 && !s.own.hasRemovedCopies && s.generation == 0 && !s.migration.isDue.Load() {
		s.own.hasRemovedCopies = s.directory.GetChild(layout.CopyDirectoryName).RemoveAll() == nil
	}
	return nil
}

func (s *Store) refillSpan(span journal.Span, limit SpaceLevel) error {
	entry, err := s.FindContextEntry(span.Writer)
	if entry.Count < span.First || err != nil {
		return err
	}
	var batch []*pack.Pack
	var batchBytes int64
	for end, isDone := min(entry.Position+1, s.View().End), false; !isDone; {
		source, err := s.ReadPack(end-1, mergelog.DecodeLinks)
		if unreadable, isSkipped := FindUnreadable(err); isSkipped {
			end = unreadable.First
		} else if err != nil {
			return err
		} else {
			end = source.First
			dots := source.Dots[source.ExternalCount:]
			isDone = slices.ContainsFunc(dots, func(dot block.Dot) bool { return dot.Writer == span.Writer && dot.Sequence <= span.First })
			if slices.ContainsFunc(dots, span.Contains) {
				if source, err = s.ReadPack(end, mergelog.DecodeValues); errors.Is(err, ErrDamaged) || errors.Is(err, ErrPruned) {
					source = &LogPack{Pack: &pack.Pack{}}
				} else if err != nil {
					return err
				}
				packs, err := s.selectSpan(source.Pack, span)
				if err != nil {
					return err
				}
				for _, p := range packs {
					batchBytes += int64(journal.EstimateFrameBytes(p))
				}
				batch = append(packs, batch...)
			}
		}
		isConfirmed, _ := s.journal.IsConfirmed(block.Dot{Writer: span.Writer, Sequence: span.Last}, false)
		if isDone = isDone || end == 0 || isConfirmed; len(batch) > 0 && !isConfirmed && (isDone || batchBytes >= refillBatchBytes) {
			if err := s.requireSpace(2*batchBytes, limit); err != nil {
				return err
			}
			if err := s.journal.Restore(batch); err != nil {
				return err
			}
			batch, batchBytes = nil, 0
		}
	}
	return nil
}

// findRemovableEnd returns the number up to which the journal's blocks are merged or carried here, and confirmed by a relay or, with byAnyPeer, by any peer.
func (s *Store) findRemovableEnd(byAnyPeer bool) (uint64, error) {
	progress := s.journal.GetProgress()
	end := progress.RelayNumber
	if byAnyPeer {
		end = progress.PeerNumber
	}
	unmerged, err := s.listUnmergedRuns(false)
	if err != nil {
		return 0, err
	}
	for _, run := range unmerged {
		if run.storedCount > 0 {
			end = min(end, run.Base+run.mergedCount)
		}
	}
	// The merges that the context has shown must be durable.
	if !s.own.areMerged.Load() {
		return end, s.Sync()
	}
	return end, nil
}

// TrimJournal removes the segments whose blocks a relay has confirmed, or with byAnyPeer any peer.
func (s *Store) TrimJournal(byAnyPeer bool) error {
	end, err := s.findRemovableEnd(byAnyPeer)
	if err != nil {
		return err
	}
	// A catch-up may need the space of the blocks that it is about to fetch from a relay, which has confirmed them by hash.
	if s.GetSpace().GetLevel() > SpaceAmple {
		end = max(end, s.journal.GetProgress().RelayNumber)
	}
	return s.journal.Trim(end)
}

// addJournalBlocks gives repair the next blocks that it needs, for as long as the journal has them.
func (s *Store) addJournalBlocks(repair *Repair) error {
	repair.own = make(map[block.ID]packedBlock)
	for _, id := range repair.Needed {
		repair.own[id] = packedBlock{}
	}
	if err := s.journal.VisitPacks(0, func(p *pack.Pack) error {
		for index, hash := range p.Hashes() {
			if _, isNeeded := repair.own[hash.ID()]; isNeeded {
				repair.own[hash.ID()] = packedBlock{p, index}
			}
		}
		return nil
	}); err != nil {
		return err
	}
	return repair.AddOwnBlocks()
}
