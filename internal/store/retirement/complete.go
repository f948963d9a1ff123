package retirement

import (
	"context"
	"errors"
	"time"

	"github.com/norvane/dagkv/internal/backoff"
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/index"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/state"
)

// maxUnmergedBlocks limits the memory of ProveComplete, which fails for a log with more unmerged blocks.
const maxUnmergedBlocks = 256 << 10

// proofRetryPolicy paces ProveComplete, which reads the whole index.
var proofRetryPolicy = backoff.Policy{Min: 15 * time.Second, Max: time.Hour}

var errIncomplete = errors.New("a carry would lose a write")

// ProveComplete reports whether a Carry would give the successor the effects of every block up to heads, so that no absent device has anything to add.
// That carry then reports no loss. The retired files stay until ReleaseProof, since a start must be able to repeat the proof until its result is saved.
func (s *Set) ProveComplete(ctx context.Context, now time.Time, heads []block.Ref) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.stores) != 1 {
		return false
	}
	retired := s.stores[0]
	if !retired.isComplete && s.proofRetry.IsDue(now) {
		if retired.isComplete = retired.checkComplete(ctx, heads) == nil; !retired.isComplete {
			s.proofRetry.RecordFailure(now, proofRetryPolicy)
		}
	}
	retired.isProofNeeded = retired.isComplete
	return retired.isComplete
}

// ReleaseProof lets the next step remove the files that ProveComplete has kept.
func (s *Set) ReleaseProof() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, retired := range s.stores {
		retired.isProofNeeded = false
	}
}

// checkComplete requires that the unmerged blocks of the log lead from heads to blocks that the successor has or that the index counts,
// and that the index has the effects of those.
func (r *retiredStore) checkComplete(ctx context.Context, heads []block.Ref) error {
	entry := r.set.record.getEntry(r.generation)
	if r.isLeftover || r.hasUnlistedFiles || !entry.hasHeads || len(r.indexes) != 1 || r.isIndexSafe {
		return errIncomplete
	}
	if isAbsent, isKnown := index.HasAbsentTable(r.directory.FS, r.indexes[0].Path, nil, nil); isAbsent || !isKnown {
		return errIncomplete
	}
	// isCarried has the heads of the holes, and the unmerged blocks of the log so far. neededCounts has the other unmerged ancestors.
	isCarried, neededCounts := make(map[block.ID]bool), make(map[block.Writer]uint64)
	for _, head := range entry.heads {
		isCarried[head.ID] = true
	}
	isRestored := func(ref block.Ref) bool {
		if isCarried[ref.ID] {
			return true
		}
		isMerged, _ := r.set.successor.AreMerged([]block.Ref{ref}) // After a failure, the retired store must have the block.
		return isMerged
	}
	hasLegacyGap := false
	addAncestor := func(ref block.Ref) {
		if !isRestored(ref) {
			neededCounts[ref.Dot.Writer], hasLegacyGap = max(neededCounts[ref.Dot.Writer], ref.Dot.Sequence), hasLegacyGap || ref.Dot.IsLegacy()
		}
	}
	addPack := func(p *mergelog.Pack) error {
		for i := range p.Len() {
			if ref := p.GetBlockLink(i).Ref(); !isRestored(ref) {
				for _, parent := range p.Parents(i) {
					addAncestor(p.GetLink(int(parent)).Ref())
				}
				isCarried[ref.ID] = true
			}
		}
		if len(isCarried) > maxUnmergedBlocks {
			return errIncomplete
		}
		return nil
	}
	for _, file := range r.files {
		if file.isSafe {
			continue
		}
		if err := file.visitPacks(ctx, addPack); err != nil {
			return err
		}
	}
	for _, head := range heads {
		addAncestor(head)
	}
	if hasLegacyGap || !state.HasIntactCounts(r.indexes[0], neededCounts) {
		return errIncomplete
	}
	return r.checkVersions(ctx)
}

// checkVersions requires that each version of the index is readable, or that the successor has or supersedes it.
func (r *retiredStore) checkVersions(ctx context.Context) error {
	reader := r.newIndexReader()
	// A carry omits the markers of purges, so the successor must have those already.
	if timeLimit, err := readPurgeTimeLimit(reader.Layers.FS, reader.IndexPaths); err != nil || timeLimit > r.set.successor.GetPurgeTimeLimit() {
		return errIncomplete
	}
	hasLoss := false
	reader.OnOmitted = func(key []byte, entry state.Entry) {
		if hasLoss || r.set.successor.HasEffect(key, entry) {
			return
		}
		_, err := reader.log.readContent(entry)
		hasLoss = entry.IsInstalled() || err != nil
	}
	skipped, err := state.VisitIntactVersions(reader.IntactSource, func(state.IntactVersion) bool { return !hasLoss && ctx.Err() == nil })
	if hasLoss || skipped.HasEntries || skipped.HasNames {
		return errIncomplete
	}
	return errors.Join(err, reader.getError(), ctx.Err())
}
