package dagkv

import "github.com/norvane/dagkv/internal/memorylimit"

const (
	// The stores of a tablet with several datasets have a quarter of the usual limits. A relay's have an eighth, if it holds over maxFullSizeDatasets.
	tabletLimitDivisor, relayLimitDivisor = 4, 8
	maxFullSizeDatasets                   = 8
)

// getLimitDivisor returns store.Options.LimitDivisor. The default dataset opens before the statements are read, and may be the whole fleet's.
func (n *Node) getLimitDivisor() int {
	if n.isRelay() {
		if n != n.root && len(n.statements.Set.ListDatasets(n.describeSelf())) > maxFullSizeDatasets {
			return relayLimitDivisor
		}
		return 1
	}
	if n == n.root && !n.directory.HasFurtherDatasets() {
		return 1
	}
	return tabletLimitDivisor
}

// TabletMemoryLimitBytes is the soft limit of the Go runtime that keeps a tablet under 96 MiB, with the
// binary's pages. Open does not set it, since it applies to the whole process; see LimitTabletMemory.
const TabletMemoryLimitBytes = memorylimit.TabletMemoryLimitBytes

// LimitTabletMemory manages the soft memory limit of a process whose Go heap is one tablet. The limit is 42 MiB, and
// TabletMemoryLimitBytes in a catch-up or while collections are frequent, plus 3 MiB for each dataset after the first. It has no effect if GOMEMLIMIT
// is set, and ends when debug.SetMemoryLimit sets another limit.
func LimitTabletMemory() { memorylimit.LimitTabletMemory() }
