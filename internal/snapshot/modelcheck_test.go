package snapshot

import (
	"slices"
	"testing"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/store/state"
)

// hasFalseCounts reports whether a context may count a block that its store has not merged.
func (m *model) hasFalseCounts() bool {
	return m.hasLegacy || m.hasInflation || m.hasClones && m.findDoubtfulBlocks().bits.Sign() != 0
}

// check finishes the deferred work of r, and compares all that it shows with the oracle.
func (m *model) check(r *member) {
	r.finishMaintenance()
	r.logged = r.logged.unite(makeSet(m.readLog(r.Store, 0)))
	view := r.View()
	merged := m.findViewHistory(view)
	if r.installing != nil && merged.includes(r.installing) {
		r.merged = r.merged.unite(r.installing)
	}
	r.installing = nil
	if heads := store.ListHashes(view.Heads); len(slices.Compact(slices.SortedFunc(slices.Values(heads), block.CompareHashes))) < len(heads) {
		m.t.Fatalf("%s has a repeated head", r.name)
	}
	isExact := !m.hasFalseCounts() || len(view.Holes) == 0 && view.CorrectionCount == 0
	if isExact {
		m.checkHistory(r, merged)
	}
	if r.merged = merged; isExact {
		m.checkHeads(r, view)
		actual, expected := r.listVersions(), formatVersions(m.listVersions(merged), func(v oracleVersion) bool { return v.isLive })
		// A block may then supersede a version without descending from it. If it merges first and a purge follows, that version is live until a scan.
		if m.hasFalseCounts() && m.findPurgeLimit() > 0 {
			actual = subtract(actual, subtract(m.listVersionsAfterTheirNames(merged), expected))
		}
		requireEqualLines(m.t, r.name, actual, expected)
	}
	if invented := subtract(r.listVersions(), formatVersions(m.listVersions(makeSet(m.blocks)), nil)); len(invented) > 0 {
		m.t.Fatalf("%s has the versions %q, which no block has written", r.name, invented)
	}
	pin, err := r.NewPin()
	requireNoError(m.t, err)
	defer pin.Close()
	m.checkContext(r, pin)
	previous := r.winners
	r.winners = readWinners(m.t, pin)
	m.requireWinners(r, previous)
	if len(m.steps)%16 == 0 {
		result, err := r.Verify(m.t.Context())
		if requireNoError(m.t, err); result.ProblemCount > 0 {
			m.t.Fatalf("Verify of %s finds: %s", r.name, result.Problems[0])
		}
	}
}

// listVersionsAfterTheirNames returns the lines of the versions in history that no descendant of their block in history supersedes.
func (m *model) listVersionsAfterTheirNames(history *blockSet) []string {
	superseders := make(map[versionID][]*oracleBlock)
	versions := m.listVersions(history)
	for _, v := range versions {
		for _, version := range v.operation.Supersedes {
			superseders[versionID{v.key, version}] = append(superseders[versionID{v.key, version}], v.origin)
		}
	}
	return formatVersions(versions, func(v oracleVersion) bool {
		return !slices.ContainsFunc(superseders[v.versionID], func(b *oracleBlock) bool { return b.history.contains(v.origin) })
	})
}

// formatVersions returns the sorted lines of the versions for which isSelected holds, or of all if it is nil.
func formatVersions(versions []oracleVersion, isSelected func(oracleVersion) bool) (lines []string) {
	for _, v := range versions {
		if isSelected == nil || isSelected(v) {
			lines = append(lines, v.format())
		}
	}
	slices.Sort(lines)
	return slices.Compact(lines)
}

func readWinners(t testing.TB, pin *store.Pin) map[string]block.Version {
	scanner, err := pin.NewScanner(nil)
	requireNoError(t, err)
	defer scanner.Close()
	for winners := make(map[string]block.Version); ; {
		key, live, err := scanner.Next()
		if requireNoError(t, err); key == nil {
			return winners
		}
		winners[string(key)] = live[0].Version
	}
}

// findPurgeLimit returns the time of the newest tombstone that any block has purged, or 0.
func (m *model) findPurgeLimit() (limit uint64) {
	for _, b := range m.blocks {
		for _, operation := range b.Operations {
			if operation.Purged {
				limit = max(limit, operation.Supersedes[len(operation.Supersedes)-1].Time)
			}
		}
	}
	return limit
}

// requireWinners requires that no key of r has a lesser winner than in expected, unless mayLoseWinner holds.
func (m *model) requireWinners(r *member, expected map[string]block.Version) {
	for key, version := range expected {
		if r.winners[key].Compare(version) < 0 && !m.mayLoseWinner(key, version) {
			m.t.Fatalf("key %q of %s has the winner %s, expected at least %s", key, r.name, r.winners[key], version)
		}
	}
}

// mayLoseWinner reports whether a purge can remove the winner version of key: a purge of that key, or any
// purge of a tombstone that is at least as new, if that version or a later one has an untrustworthy dot.
func (m *model) mayLoseWinner(key string, version block.Version) bool {
	doubtful := m.findDoubtfulBlocks()
	return version.Time <= m.findPurgeLimit() && slices.ContainsFunc(m.listVersions(makeSet(m.blocks)), func(v oracleVersion) bool {
		return v.key == key && v.version.Compare(version) >= 0 && (v.operation.Purged || m.hasInflation || doubtful.contains(v.origin))
	})
}

// checkStateDigest requires that the cached range digests of r add up to the hashes of its live versions.
func (m *model) checkStateDigest(r *member) {
	actual, expected := r.scanState(), uint64(0)
	for key := range r.winners {
		live, err := r.FindVersions([]byte(key))
		requireNoError(m.t, err)
		for _, entry := range live {
			expected += store.HashVersion([]byte(key), entry.Version)
		}
	}
	if m.check(r); actual != expected {
		m.t.Fatalf("the state digest of %s is %x, expected %x", r.name, actual, expected)
	}
}

// checkFinalState requires one state, which has every version that a replica has merged or shown and no block has superseded,
// and no version that a merged block has superseded. It allows the limits of docs/guarantees.md for the doubtful blocks.
func (m *model) checkFinalState(shown []string) {
	first, logged := m.members[0], &blockSet{}
	for _, r := range m.members {
		requireEqualLines(m.t, r.name+", compared with the first replica,", r.describe(), first.describe())
		logged = logged.unite(r.logged)
	}
	all, doubtful, purgeLimit := m.listVersions(makeSet(m.blocks)), m.findDoubtfulBlocks(), m.findPurgeLimit()
	isSuperseded, superseded := make(map[versionID]bool), make(map[string][]block.Version)
	// A replica that has skipped a doubtful write of a key may keep any earlier version of it.
	lastDoubtful := make(map[string]uint64)
	for _, v := range all {
		if doubtful.contains(v.origin) {
			lastDoubtful[v.key] = max(lastDoubtful[v.key], v.version.Time)
		}
		for _, version := range v.operation.Supersedes {
			id := versionID{v.key, version}
			if _, isListed := isSuperseded[id]; !isListed {
				superseded[v.key] = append(superseded[v.key], version)
			}
			isSuperseded[id] = isSuperseded[id] || logged.contains(v.origin)
		}
	}
	actual := first.listVersions()
	for _, v := range all {
		_, isShown := slices.BinarySearch(actual, v.format())
		isLost := !isShown && v.isLive && (logged.contains(v.origin) || slices.Contains(shown, v.format()))
		if !isLost && (!isShown || !isSuperseded[v.versionID]) {
			continue
		}
		later := slices.DeleteFunc(slices.Clone(superseded[v.key]), func(other block.Version) bool { return other.Compare(v.version) <= 0 })
		isBeyondNames := len(later) >= state.KeptNameCount && first.winners[v.key].Compare(v.version) > 0
		isDoubtful := m.hasInflation || doubtful.contains(v.origin) || isShown && lastDoubtful[v.key] > v.version.Time
		if !isDoubtful || !isBeyondNames && v.version.Time > purgeLimit {
			m.t.Fatalf("isLost = %t and isShown = %t for version %s, which has %d later superseded versions", isLost, isShown, v.format(), len(later))
		}
	}
}

func (m *model) checkHistory(r *member, merged *blockSet) {
	view, available := r.View(), r.merged.unite(r.delivered)
	mergeable := m.findMergeable(available)
	if !merged.includes(r.merged) || !mergeable.includes(merged) {
		m.t.Fatalf("%s has lost merged blocks, or merged some above a gap", r.name)
	}
	mergedCount, stagedCount := len(slices.Collect(m.iterate(mergeable))), len(slices.Collect(m.iterate(available.subtract(mergeable))))
	if !merged.includes(mergeable) || view.End != uint64(mergedCount) || view.StagedCount != uint64(stagedCount) || (stagedCount == 0) != (view.MissingCount == 0) {
		m.t.Fatalf("%s has %d merged, %d staged and %d missing blocks, expected %d merged and %d staged",
			r.name, view.End, view.StagedCount, view.MissingCount, mergedCount, stagedCount)
	}
}

func (m *model) checkHeads(r *member, view *store.View) {
	expected, heads := makeSet(m.listHeads(r.merged)), m.findBlocks(store.ListHashes(view.Heads))
	for index, head := range heads {
		if !expected.contains(head) || slices.Index(heads, head) != index {
			m.t.Fatalf("%s has the head %s, which has a merged child or is repeated", r.name, head.Dot)
		}
	}
}

func (m *model) checkContext(r *member, pin *store.Pin) {
	expected, blockCount := m.countWriters(r.merged), uint64(0)
	requireNoError(m.t, pin.VisitContext(0, func(entry store.ContextEntry) bool {
		if blockCount += entry.Count; entry.Count != expected[entry.Writer] && !m.hasFalseCounts() {
			m.t.Errorf("%s has the context entry %+v, expected the count %d", r.name, entry, expected[entry.Writer])
		}
		delete(expected, entry.Writer)
		return true
	}))
	if max(blockCount, min(pin.View.End, 1)) != pin.View.BlockCount {
		m.t.Fatalf("%s has the BlockCount %d, expected the sum %d of its context", r.name, pin.View.BlockCount, blockCount)
	}
	if m.hasFalseCounts() {
		return
	}
	if len(expected) > 0 {
		m.t.Fatalf("the context of %s lacks the counts %v", r.name, expected)
	}
	for range min(8, len(m.blocks)) {
		b := m.blocks[m.random.IntN(len(m.blocks))]
		isMerged, err := r.IsMerged(b.link.Ref())
		if requireNoError(m.t, err); isMerged != r.merged.contains(b) {
			m.t.Fatalf("IsMerged of block %s is %v on %s", b.Dot, isMerged, r.name)
		}
	}
}
