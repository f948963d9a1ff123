package report

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/norvane/dagkv/internal/testkit/fleet/record"
)

// writeCoverage prints what the run exercised, since a scenario passes trivially if its faults never occur.
// Counts that come from status samples are lower bounds.
func (s *summary) writeCoverage(table io.Writer) {
	counts := map[string]int{}
	for _, faults := range s.faultsByNode {
		for _, fault := range faults {
			counts[fault.Name]++
		}
	}
	for _, selection := range s.rootSelections {
		counts[selection.Name+" of the root"]++
	}
	for _, samples := range s.samplesByNode {
		previous := new(record.Status)
		for _, sample := range samples {
			status := sample.Status
			isSameProcess := status.ProcessStart == previous.ProcessStart
			switch {
			case status.BlocksSkipped > 0 && (!isSameProcess || status.BlocksSkipped > previous.BlocksSkipped):
				counts["snapshot installed"]++
			case isSameProcess && status.PrunedBlocks > previous.PrunedBlocks && previous.SnapshotBytes == 0:
				counts["history pruned"]++
			}
			if status.MissingBlocks > 0 && previous.MissingBlocks == 0 {
				counts["gap recorded"]++
			}
			previous = status
		}
	}
	fmt.Fprintln(table, "\nevent\tcount")
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(table, "%s\t%d\n", name, counts[name])
	}
}
