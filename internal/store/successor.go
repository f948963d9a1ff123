package store

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/journal"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/store/recovery"
	"github.com/norvane/dagkv/internal/store/retirement"
	"github.com/norvane/dagkv/internal/store/state"
)

// successor is the store as the retirement.Successor of the retired ones.
type successor struct {
	*Store
	// prunedIDs are those of own blocks that only a hole has. RunDurably saves them, so that the store recognises their CIDs offline.
	prunedIDs []block.ID
	// check covers the carriers of one RunDurably, which commits none from the first undecided one on.
	check carryCheck
}

// openRetired lists the retired stores, and merges what needs no peer.
func (s *Store) openRetired(ctx context.Context) error {
	acknowledged, err := s.GetSetting(acknowledgedSetting)
	salvaged, salvagedError := s.GetSetting(salvagedSetting)
	if err = errors.Join(err, salvagedError); err != nil && !s.IsDamageToPrunedIndex(err) {
		return err
	}
	s.rebuild.isUnacknowledged.Store(err == nil && (s.generation > 0 && acknowledged == nil || salvaged != nil))
	if s.retired, err = retirement.Open(s.getRetryingDirectory(), s.generation, s.storeRecord, &successor{Store: s}, s.IsRebuilt(), s.options.Logger); err != nil || !s.IsRebuilt() {
		return err
	}
	// A killed Retire may have left the directory of the store without its fsync.
	if err := s.directory.Sync(); err != nil {
		return err
	}
	s.options.Logger.Warn("rebuilding the index from the log of the retired store")
	if err = s.retired.MergeAll(ctx); isDiskFull(err) {
		return nil // The owner continues with Retired().MergeNext.
	}
	return err
}

// Retired returns the retired stores.
func (s *Store) Retired() *retirement.Set { return s.retired }

// HasRetiredFiles reports whether a retired store or a held segment of the journal remains.
func (s *Store) HasRetiredFiles() bool { return !s.retired.IsEmpty() || s.journal.HasHeldSegments() }

// NeedsCarry reports whether the journal or a retired store may have a readable write that is not visible.
func (s *Store) NeedsCarry() bool {
	hasUnmerged, err := s.HasUnmergedWrites()
	return hasUnmerged || err != nil || s.retired.IsUncarried()
}

// CarryRetired follows a catch-up. It makes every readable write of the journal and of the retired stores visible, and reports the destroyed ones.
// It returns ErrUndecided while one of them may be superseded.
func (s *Store) CarryRetired(ctx context.Context, now time.Time) error {
	if err := s.carryHeldSegments(now); err != nil || !s.NeedsCarry() && s.retired.IsEmpty() {
		return err
	}
	// The staged blocks of this device are hidden too, and the originals of carried blocks would stay staged for ever.
	if s.NeedsCarry() && s.View().StagedCount > 0 {
		own, err := s.ListStagedOwnWrites(ctx)
		if len(own) > 0 {
			_, err = s.DropStaged()
		}
		if err != nil {
			return err
		}
	}
	return s.retired.Carry(ctx, now)
}

// HasUnmergedBlocks reports whether a block of the journal or of a retired log waits for an ancestor.
func (s *Store) HasUnmergedBlocks() bool {
	hasUnmerged, err := s.HasUnmergedWrites()
	return hasUnmerged || err != nil || s.retired.HasUnmergedBlocks()
}

// ReadUnmergedWrites returns the next decoded blocks of the journal that are neither merged nor carried, and advances cursor from 0 on. It returns nil at the end.
func (s *Store) ReadUnmergedWrites(cursor *uint64) (found *pack.Pack, err error) {
	runs, err := s.listUnmergedRuns(false)
	errFound := errors.New("the next pack is found")
	for i := 0; i < len(runs) && err == nil; i++ {
		span := runs[i].getSpan()
		if span.First = max(span.First, *cursor+1-min(*cursor, runs[i].Base)); span.First > span.Last {
			continue
		}
		err = s.visitSpan(span, func(p *pack.Pack) (err error) {
			*cursor = runs[i].Base + p.GetBlockLink(p.Len()-1).Dot.Sequence
			if found, err = p.Select(func(index int) bool { return span.Contains(p.Blocks[index].Dot) }); err == nil && found != nil {
				err = cmp.Or(found.DecodeValues(), errFound)
			}
			return err
		})
	}
	if errors.Is(err, errFound) {
		return found, nil
	}
	return nil, err
}

// eraseRetired leaves the files that may be hard links of those in the log or in a backup.
func (s *Store) eraseRetired() error {
	return s.retired.Erase(func(name string) bool {
		isInLog, err := s.files.Contains(name)
		links, findError := recovery.FindReplaceable(s.directory, layout.BackupDirectoryName)
		backupNames, listError := links.Current.List()
		return isInLog && s.generation == 0 || len(backupNames) > 0 || errors.Join(err, findError, listError) != nil
	})
}

// isOwn also recognises the blocks that this device has written under an earlier name.
func (s *Store) isOwn(content *block.Block) bool {
	return !content.IsJoin() && (string(content.Author) == s.options.Author || s.journal.IsOwn(content.Dot))
}

func (s *successor) IsOwnWrite(content *block.Block) bool { return s.isOwnWrite(content) }

func (s *successor) ExtendJournal(last block.Ref) {
	if !last.Dot.IsLegacy() {
		s.journal.Extend(last)
		// A full disk removes the retired file before the loss is reported. It must be able to, even if this fails.
		_ = s.journal.Save()
		s.own.areMerged.Store(false)
	}
}

func (s *successor) HasAdoptedLayer(name string) bool { return s.layers.Holds(name) }

func (s *successor) GetPurgeTimeLimit() uint64 { return s.View().Purges.Claims.GetTimeLimit() }

func (s *successor) HasEffect(key []byte, entry Entry) bool {
	s.LockPositions()
	defer s.UnlockPositions()
	entries, err := s.state.FindCommittedEntries(key)
	if err != nil || slices.ContainsFunc(entries, func(live Entry) bool { return live.Version == entry.Version }) {
		return err == nil
	}
	isSuperseded, err := s.IsSuperseded(key, entry.Version, cmp.Or(entry.Origin, entry.Dot))
	return isSuperseded && err == nil
}

func (s *successor) HasRoom(byteCount int64) bool {
	return s.MeasureSpace().Subtract(byteCount).GetLevel() == SpaceAmple
}

func (s *successor) HasReissuedOrphans() bool {
	value, _ := s.GetSetting("reissued") // After a failure, the orphans may return as conflicts.
	return value != nil
}

func (s *successor) RunDurably(change func() error) error {
	generation := s.GetLatestView().Generation
	s.check = carryCheck{}
	err := change()
	if len(s.prunedIDs) > 0 && s.GetLatestView().Horizon.End > 0 {
		err = errors.Join(err, s.MarkPruned(s.prunedIDs))
	}
	if s.prunedIDs = nil; err != nil {
		return err
	}
	return cmp.Or(s.syncGeneration(generation), s.check.err)
}

func (s *successor) AddPrunedIDs(ids []block.ID) error {
	return s.RunDurably(func() error {
		s.prunedIDs = append(s.prunedIDs, ids...)
		return nil
	})
}

// Merge needs no admission for a whole log, whose files are removed in turn. On a full disk it still classifies the blocks, for a peer's confirmation.
func (s *successor) Merge(p *pack.Pack, isStaging bool) (statuses []retirement.BlockStatus, err error) {
	if err := s.RestoreOwnBlocks(p); err != nil && !isDiskFull(err) {
		return nil, err
	}
	statuses = make([]retirement.BlockStatus, p.Len())
	hasRoom := s.GetSpace().CountBytesAbove(SpaceLow) >= 0 || s.MeasureSpace().AvailableBytes >= 2*int64(len(p.Payload))+min(maxRebuildReserveBytes, s.GetSpace().ReserveBytes/rebuildReserveDivisor)/2
	s.waitForMemtable()
	err = s.withCommitLock(func() (err error) {
		if hasRoom {
			// An operator may have moved the files to a new dataset.
			if result, err := s.ingest(p, ingestOrigin{skipsStaging: !isStaging}, s.options.Now()); err != nil && !errors.Is(err, ErrForeignDataset) || result.Merged == p.Len() {
				return err
			}
		}
		for i := 0; i < p.Len() && err == nil; i++ {
			statuses[i], err = s.findRetiredStatus(p, i, isStaging)
		}
		return err
	})
	if err == nil {
		_ = s.recordUnmergedDotless(p, statuses) // A full disk must not stop the merge.
	}
	return statuses, err
}

// findRetiredStatus returns the status of block index of p after the latest commit.
func (s *Store) findRetiredStatus(p *pack.Pack, index int, acceptsStaged bool) (retirement.BlockStatus, error) {
	ref := p.GetBlockLink(index).Ref()
	position, isCovered, err := s.findCovered(ref)
	// A clone may have raised the count, and each author checks its own.
	if err != nil || isCovered && (position != unknownPosition || !ref.Dot.IsLegacy() && !s.isOwn(&p.Blocks[index])) {
		return retirement.StatusSafe, err
	}
	if isCovered {
		return retirement.StatusUnverified, nil
	}
	if isStaged, err := s.isStaged(ref.ID); isStaged && acceptsStaged || err != nil {
		return retirement.StatusSafe, err
	}
	// The journal keeps a block until it is merged or carried.
	if s.journal.CountStored(journal.Span{Writer: ref.Dot.Writer, First: ref.Dot.Sequence, Last: ref.Dot.Sequence}) > 0 {
		if stored, err := s.journal.FindRef(s.journal.FindNumber(ref.Dot)); stored == ref || err != nil {
			return retirement.StatusJournaled, err
		}
	}
	return retirement.StatusUnmerged, nil
}

func (s *successor) Carry(p *pack.Pack) (int, error) {
	var lookupError error
	carriers, err := p.ListCarriers(func(index int) bool {
		status, err := s.findRetiredStatus(p, index, false)
		if lookupError = errors.Join(lookupError, err); status == retirement.StatusUnverified && !p.Blocks[index].Dot.IsLegacy() {
			s.prunedIDs = append(s.prunedIDs, p.Hashes()[index].ID())
		}
		// CarryJournal has omitted a block that was unreadable when it carried the run.
		return status != retirement.StatusSafe
	})
	if err = errors.Join(err, lookupError); err != nil {
		return 0, err
	}
	return s.commitCarriers(carriers)
}

func (s *successor) CarryVersions(versions []state.IntactVersion) (int, error) {
	var carriers []*block.Block
	for _, version := range versions {
		carrier, err := s.makeVersionCarrier(version)
		if err != nil {
			return 0, err
		}
		if carrier != nil {
			carriers = append(carriers, carrier)
		}
	}
	return s.commitCarriers(carriers)
}

func (s *successor) commitCarriers(carriers []*block.Block) (carriedCount int, err error) {
	if len(carriers) == 0 {
		return 0, nil
	}
	var byteCount int64
	for _, carrier := range carriers {
		byteCount += int64(carrier.Size())
	}
	if err := s.requireSpace(localCopyCount*byteCount, SpaceCritical); err != nil {
		return 0, err
	}
	s.waitForMemtable()
	err = s.withCommitLock(func() (err error) {
		if err = s.check.add(s.Store, carriers); err == nil && s.check.err == nil {
			carriedCount, err = s.carryUnmerged(carriers)
		}
		return err
	})
	return carriedCount, err
}

// makeVersionCarrier returns a carrier that supersedes the live versions that the retired index has superseded. It returns nil
// if the store has the version and none of those, unless that is a delete that an earlier carry has read without its author.
func (s *Store) makeVersionCarrier(version state.IntactVersion) (*block.Block, error) {
	s.LockPositions()
	live, err := s.state.FindCommittedVersions(version.Key)
	s.UnlockPositions()
	// The carrier of a block names only its direct predecessors, which the store may never have had.
	var superseded []block.Version
	for _, entry := range slices.Backward(live) {
		if entry.Version.Time < version.Version.Time && version.HasSuperseded(entry) {
			superseded = append(superseded, entry.Version)
		}
	}
	isLive := slices.ContainsFunc(live, func(entry Entry) bool { return entry.Version == version.Version })
	if err != nil || isLive && len(superseded) == 0 && (!version.Deleted || !s.wouldAddAuthor(version.Key, version.Version, version.Author, live)) {
		return nil, err
	}
	if version.LacksContent && !s.fillContent(&version, live) {
		return nil, nil //nolint:nilnil // There is no value to carry.
	}
	// Without a dot, nothing tells a concurrent version from one whose name is forgotten, or whose key is purged.
	hasLater := len(live) > 0 && live[0].Version.Compare(version.Version) > 0
	if version.Dot.IsLegacy() && (hasLater && version.HasLostEntry || !hasLater && s.View().Purges.MayHaveSuperseded(version.Version)) {
		return nil, nil //nolint:nilnil // See the comment.
	}
	carrier := makeEntryCarrier(version.Key, version.Entry, Content{Author: version.Author, Value: version.Value})
	if carrier.Operations[0].Supersedes = superseded; !hasLater || len(superseded) == 0 {
		return carrier, nil
	}
	// Any write of the key may have superseded those, so they are no evidence against the count of version. Such a carrier only removes them.
	s.LockPositions()
	defer s.UnlockPositions()
	isSuperseded, err := s.IsSuperseded(version.Key, version.Version, carrier.Origin.Dot)
	if isSuperseded {
		carrier.Origin = &block.Origin{HashPrefix: carrier.Origin.HashPrefix, IsAncestor: true}
	}
	return carrier, err
}

// fillContent sets the Content of version, and reports whether that is one of live and readable.
func (s *Store) fillContent(version *state.IntactVersion, live []Entry) bool {
	index := slices.IndexFunc(live, func(entry Entry) bool { return entry.Version == version.Version })
	if index < 0 {
		return false
	}
	content, err := s.state.ReadContent(version.Key, live[index])
	version.Content = content
	return err == nil
}

// wouldAddAuthor reports whether author is known, and version is one of live and a delete without an author.
func (s *Store) wouldAddAuthor(key []byte, version block.Version, author []byte, live []Entry) bool {
	index := slices.IndexFunc(live, func(entry Entry) bool { return entry.Version == version })
	if len(author) == 0 || index < 0 || !live[index].Deleted {
		return false
	}
	content, err := s.state.ReadContent(key, live[index])
	return err == nil && len(content.Author) == 0
}

func (s *successor) RecordLoss(carriedCount int) error {
	s.options.Logger.Error("damage has destroyed blocks that no peer in reach has")
	return s.recordLoss(Loss{LostCount: 1, ReissuedCount: uint64(carriedCount)})
}

func isDiskFull(err error) bool { return errors.Is(err, syscall.ENOSPC) }
