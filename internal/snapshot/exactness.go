package snapshot

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/dag"
	"github.com/norvane/dagkv/internal/store"
)

// These steps collect the proofs that store.MergePlan needs, and refuse a target before its keys are requested if one is lacking.

// Policy says which merges a download may lead to.
type Policy struct {
	// AllowsInexact accepts a merge that cannot decide every version of format 1.
	AllowsInexact bool
	// RequiresAdoption refuses a merge unless it adopts the sender's lineage.
	RequiresAdoption bool
	// SenderAddsValues holds for a sender of an earlier release, which answers samples with values and cannot decode Filter.Overlap.
	SenderAddsValues bool
}

// Refusal is the reason why a download cannot use its current target. A later target of the same sender may differ.
type Refusal uint8

const (
	// RefusalInexact is store.ErrInexactMerge.
	RefusalInexact Refusal = iota + 1
	// RefusalNoAdoption means that Policy.RequiresAdoption does not hold. Usually the target lacks local blocks.
	RefusalNoAdoption
)

// sharedHistory is what a download knows about the local blocks that its target has, besides those of the base.
type sharedHistory struct {
	// coveredEnd is the length of a log prefix that the target includes. The opaque prefix of askedEnd blocks was asked about.
	coveredEnd, askedEnd         uint64
	askedWitness, coveredWitness []block.Ref
	legacy                       *legacyScan
	// isAdoptionSafe says that checkAdoption has accepted the target.
	isAdoptionSafe bool
}

// legacyScan classifies the local format 1 blocks after the base.
type legacyScan struct {
	// ancestors are those of the target's witness or legacy horizon, or nil if this replica lacks both.
	ancestors *dag.Ancestors
	// isWitness says that ancestors include every format 1 block of the target, so that no question is needed.
	isWitness bool
	// isReliable says that the sender recognises each of its format 1 blocks outside ancestors.
	isReliable bool
	// hasAskedHeads says that askAboutLegacyHeads has run.
	hasAskedHeads bool
	// The positions below end are classified, unless hasSkipped.
	end               uint64
	hasSkipped        bool
	shared, localOnly *roaring64.Bitmap
}

func (l *legacyScan) contains(position uint64) bool {
	return l.shared.Contains(position) || l.ancestors != nil && l.ancestors.Contains(position)
}

// SetPolicy applies to the next steps.
func (d *Download) SetPolicy(policy Policy) { d.policy = policy }

// hasKeys reports whether the download has stored a chunk of keys.
func (d *Download) hasKeys() bool { return len(d.progress.Layers) > 0 || d.progress.Partial.Size > 0 }

func (d *Download) getCoveredEnd() uint64 { return max(d.getPass().BaseEnd, d.coveredEnd) }

// askAboutOpaquePrefix extends the base, which cannot advance within a download, to the blocks that this replica does not store.
func (d *Download) askAboutOpaquePrefix() (*Step, error) {
	view := d.destination.View()
	prefix := view.GetOpaquePrefix()
	if view.Legacy.BlockCount == 0 && !d.progress.IsWhole || prefix.End <= max(d.getCoveredEnd(), d.askedEnd) || d.installation != nil {
		return nil, nil
	}
	return d.askAll(store.ListRefs(prefix.Heads), func(containsAll bool) {
		if d.askedEnd = prefix.End; containsAll {
			d.coveredEnd, d.legacy = prefix.End, nil
		}
	}), nil
}

// askAboutLegacy finds out which local format 1 blocks the target has: usually all.
func (d *Download) askAboutLegacy() (*Step, error) {
	view := d.destination.View()
	witness := view.Legacy.Witness
	// An installation that has begun keeps its answers. If it turns out to be outdated, they are brought up to date.
	if slices.Equal(witness, d.coveredWitness) || d.installation != nil || d.getCoveredEnd() >= view.End {
		return nil, nil
	}
	if d.askedWitness == nil || d.coveredWitness != nil {
		return d.askAll(witness, func(containsAll bool) {
			d.askedWitness, d.coveredWitness = witness, nil
			if containsAll {
				d.coveredWitness = witness
			}
		}), nil
	}
	if d.legacy == nil {
		if err := d.startLegacyScan(); err != nil {
			return nil, err
		}
	}
	if scan := d.legacy; !scan.isReliable && !scan.hasAskedHeads {
		return d.askAboutLegacyHeads(witness)
	}
	// One doubtful answer decides the refusal.
	if scan := d.legacy; scan.isWitness || !scan.isReliable && !scan.localOnly.IsEmpty() && !d.policy.AllowsInexact {
		return nil, nil
	}
	return d.continueLegacyScan(view)
}

func (d *Download) startLegacyScan() error {
	target := &d.getPass().Target
	scan := &legacyScan{isReliable: len(target.LegacyHorizon) == 0, end: d.getCoveredEnd(), shared: roaring64.New(), localOnly: roaring64.New()}
	for index, refs := range [][]block.Ref{target.Legacy.Witness, target.LegacyHorizon} {
		isMerged, err := d.destination.AreMerged(refs)
		var ancestors *dag.Ancestors
		if isMerged && len(refs) > 0 {
			ancestors, err = dag.FindAncestors(d.destination, refs)
		}
		if err != nil {
			return err
		}
		if ancestors != nil && ancestors.IsExact {
			scan.ancestors, scan.isWitness, scan.isReliable, scan.end = ancestors, index == 0, true, max(scan.end, ancestors.Floor())
			break
		}
	}
	d.legacy = scan
	return nil
}

// askAboutLegacyHeads asks about the newest format 1 blocks without a child of that format. A target that lacks any
// block lacks such a one, so they usually decide a refusal, which would otherwise cost a question about each older block.
func (d *Download) askAboutLegacyHeads(witness []block.Ref) (*Step, error) {
	const maxHeadCount, maxScanCount = 64, 8192
	scan, parents := d.legacy, roaring64.New()
	scan.hasAskedHeads = true
	last, _, err := d.destination.FindPosition(witness[len(witness)-1].ID)
	if err != nil {
		return nil, err
	}
	var refs []block.Ref
	var positions []uint64
	for end, first := last+1, max(scan.end, last-min(last, maxScanCount)); end > first && len(refs) < maxHeadCount; {
		source, err := d.destination.ReadPack(end-1, store.DecodeLinks)
		if err != nil {
			break // continueLegacyScan handles it.
		}
		for ; end > max(first, source.First) && len(refs) < maxHeadCount; end-- {
			index := int(end - 1 - source.First)
			link := source.GetBlockLink(index)
			if !link.Dot.IsLegacy() {
				continue
			}
			if !parents.Contains(end - 1) {
				refs, positions = append(refs, link.Ref()), append(positions, end-1)
			}
			for _, parent := range source.Parents(index) {
				parents.Add(source.GetPosition(parent))
			}
		}
	}
	if len(refs) == 0 {
		return d.askAboutLegacy()
	}
	return d.ask(refs, func(isContained []bool) { scan.recordAnswers(positions, isContained) }), nil
}

func (l *legacyScan) recordAnswers(positions []uint64, isContained []bool) {
	for i, position := range positions {
		if isContained[i] {
			l.shared.Add(position)
		} else {
			l.localOnly.Add(position)
		}
	}
}

// continueLegacyScan asks about the next blocks. The target lacks each child of a block that it lacks.
func (d *Download) continueLegacyScan(view *store.View) (*Step, error) {
	scan, position := d.legacy, d.legacy.end
	var refs []block.Ref
	var positions []uint64
	for position < view.End && len(refs) < MaxAskedBlocks {
		source, err := d.destination.ReadPack(position, store.DecodeLinks)
		if unreadable, isSkipped := store.FindUnreadable(err); isSkipped {
			// A state merge that has brought format 1 blocks has also moved the legacy horizon, which describeSharedLegacy checks.
			scan.hasSkipped = scan.hasSkipped || position < view.GetPrunedEnd() || !view.IsInHole(position)
			position = unreadable.End
			continue
		}
		if err != nil {
			return nil, err
		}
		for ; position < min(view.End, source.Range().End) && len(refs) < MaxAskedBlocks; position++ {
			index := int(position - source.First)
			switch link := source.GetBlockLink(index); {
			case !link.Dot.IsLegacy() || scan.contains(position):
			case slices.ContainsFunc(source.Parents(index), func(parent uint16) bool { return scan.localOnly.Contains(source.GetPosition(parent)) }):
				scan.localOnly.Add(position)
			default:
				refs, positions = append(refs, link.Ref()), append(positions, position)
			}
		}
	}
	if len(refs) == 0 {
		scan.end = position
		return nil, nil
	}
	return d.ask(refs, func(isContained []bool) {
		scan.recordAnswers(positions, isContained)
		scan.end = position
	}), nil
}

func (d *Download) describeSharedLegacy(view *store.View) store.SharedLegacy {
	scan := d.legacy
	if scan == nil {
		return store.SharedLegacy{}
	}
	knownEnd := d.getCoveredEnd()
	if scan.ancestors != nil {
		knownEnd = max(knownEnd, scan.ancestors.Floor())
	}
	isComplete := (scan.isReliable || scan.localOnly.IsEmpty()) && !scan.hasSkipped && view.LegacyHorizon.End <= knownEnd
	return store.SharedLegacy{Contains: scan.contains, IsComplete: isComplete, LocalOnlyCount: scan.localOnly.GetCardinality()}
}

// checkPlan refuses a merge that the policy does not allow.
func (d *Download) checkPlan() (*Step, error) {
	if d.installation != nil {
		return nil, nil
	}
	view := d.destination.View()
	snapshot := d.describeSnapshot(view)
	switch plan, err := d.destination.PlanMerge(view, &snapshot); {
	case err != nil:
		return nil, err
	case d.policy.RequiresAdoption && !plan.AdoptsPeer:
		return &Step{Refusal: RefusalNoAdoption}, nil
	case !plan.IsExact && !d.policy.AllowsInexact:
		return &Step{Refusal: RefusalInexact}, nil
	}
	return nil, nil
}

// checkAdoption refuses a target that the merge would not adopt after all. That needs its context, and saves the download of its keys.
func (d *Download) checkAdoption() (*Step, error) {
	if !d.policy.RequiresAdoption || d.isAdoptionSafe || d.installation != nil {
		return nil, nil
	}
	view := d.destination.View()
	snapshot := d.describeSnapshot(view)
	var err error
	if snapshot.Context, err = d.openContext(d.getPass()); err != nil {
		return nil, err
	}
	switch isUnsafe, err := d.destination.IsAdoptionUnsafe(view, &snapshot); {
	case err != nil:
		return nil, err
	case isUnsafe:
		return &Step{Refusal: RefusalNoAdoption}, nil
	}
	d.isAdoptionSafe = true
	return nil, nil
}
