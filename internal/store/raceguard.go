package store

import (
	"errors"
	"fmt"
	"math"
	"sort"
	"time"

	"github.com/norvane/dagkv/internal/block"
)

// pendingPosition is the Position of an entry whose block is not yet in the log.
const pendingPosition = math.MaxUint64

// ErrNewerVersion is a write that its RaceGuard has refused.
var ErrNewerVersion = errors.New("another write changed the key while this request was in progress")

// RaceGuard keeps the unconditional operations of one request from superseding a version that was written after the request began.
// The client may have abandoned the request, and written that version itself. The commit lock guards its use by a Write.
type RaceGuard struct {
	// ConfirmationCount is Store.CountConfirmations at the start.
	ConfirmationCount uint64
	// IsExpired counts as a Confirmation of every key. An import may have skipped any of them on a node whose join block has not arrived.
	IsExpired bool
	// KeepsBackdated says that a put or a delete does not supersede a version that merges after the start and is dated before it,
	// since a slow clock may have dated that. It stays a conflict, as if it had replicated after the request.
	KeepsBackdated bool
	// AwaitedEnd is the log position after the blocks for which the request has waited. KeepsBackdated applies from there on.
	AwaitedEnd uint64

	// startPosition excludes the versions that were visible at the start, even if a wrong clock has dated them later.
	startPosition uint64
	// protectedFrom excludes older versions that merely replicate during the request.
	protectedFrom time.Time
	// ownSequences has the request's blocks, in ascending order for each writer.
	ownSequences map[block.Writer][]Range
}

// EarliestVersionTime makes a RaceGuard independent of clocks. It is after an Operation.ReplacedTime of 0.
var EarliestVersionTime = time.UnixMilli(1)

// NewRaceGuard returns a guard of the versions that merge at startPosition or later, and are dated protectedFrom or later.
func NewRaceGuard(startPosition uint64, protectedFrom time.Time) *RaceGuard {
	return &RaceGuard{startPosition: startPosition, protectedFrom: protectedFrom}
}

// IsProtectedTime reports whether timeMillis is after the grace period. g may be nil.
func (g *RaceGuard) IsProtectedTime(timeMillis uint64) bool {
	return g != nil && int64(timeMillis) >= g.protectedFrom.UnixMilli()
}

// GetProtectedMillis returns the first time for which IsProtectedTime holds.
func (g *RaceGuard) GetProtectedMillis() uint64 { return uint64(max(g.protectedFrom.UnixMilli(), 0)) }

// IsProtected reports whether a write at a log position, dated timeMillis, may be newer than the request. g may be nil.
func (g *RaceGuard) IsProtected(position, timeMillis uint64) bool {
	return g != nil && position >= g.startPosition && (g.KeepsBackdated && position >= g.AwaitedEnd || g.IsProtectedTime(timeMillis))
}

// Covers reports whether g protects every version that other does.
func (g *RaceGuard) Covers(other *RaceGuard) bool {
	return g.startPosition <= other.startPosition && g.protectedFrom.UnixMilli() <= other.protectedFrom.UnixMilli()
}

// checkVersions fails if operation would supersede a protected version among live, or adds that to operation.Kept. g may be nil.
func (g *RaceGuard) checkVersions(operation *Operation, live []Entry, writes *writeQueue) error {
	if g == nil || operation.Condition != nil && !g.IsProtectedTime(operation.ReplacedTime) {
		return nil
	}
	for _, entry := range live {
		if !g.IsProtected(entry.Position, entry.Version.Time) || g.IsOwnBlock(entry.Dot) {
			continue
		}
		if g.IsProtectedTime(entry.Version.Time) && !time.Now().Before(g.protectedFrom) &&
			g.IsProtectedTime(writes.limiter.getStartMillis(operation.Key, entry.Version)) {
			return fmt.Errorf("%w: key %.64q has the newer version %s", ErrNewerVersion, operation.Key, entry.Version)
		}
		if g.KeepsBackdated && entry.Position >= g.AwaitedEnd && operation.ReplacedTime == math.MaxInt64 {
			operation.Kept = append(operation.Kept, entry.Version)
		}
	}
	if len(live) == 0 {
		return nil
	}
	if g.IsExpired {
		return fmt.Errorf("%w: the ticket has expired, so a newer import on another node may have a line for key %.64q", ErrNewerVersion, operation.Key)
	}
	return writes.confirmations.checkKey(operation.Key, g)
}

// IsOwnBlock reports whether the request has written the block of dot. None of its writes may be in progress.
func (g *RaceGuard) IsOwnBlock(dot block.Dot) bool {
	ranges := g.ownSequences[dot.Writer]
	index := sort.Search(len(ranges), func(i int) bool { return ranges[i].End > dot.Sequence })
	return index < len(ranges) && ranges[index].Contains(dot.Sequence)
}

// addOwnBlock records a block of the request. g may be nil.
func (g *RaceGuard) addOwnBlock(dot block.Dot) {
	if g == nil {
		return
	}
	ranges := g.ownSequences[dot.Writer]
	if last := len(ranges) - 1; last >= 0 && ranges[last].End == dot.Sequence {
		ranges[last].End++
		return
	}
	if g.ownSequences == nil {
		g.ownSequences = make(map[block.Writer][]Range)
	}
	g.ownSequences[dot.Writer] = append(ranges, Range{First: dot.Sequence, End: dot.Sequence + 1})
}
