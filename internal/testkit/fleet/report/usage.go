package report

import (
	"fmt"
	"io"
	"time"

	"github.com/norvane/dagkv/internal/testkit/fleet/record"
)

// minUsageDuration omits phases that are too short for the 10 ms resolution of CPU time.
const minUsageDuration = time.Second

// usage is what one node consumed in one phase, while it was running.
type usage struct {
	elapsed, cpuTime                 time.Duration
	byteCount, blockCount, walkCount uint64
	peakRSSBytes, sourceChangeCount  uint64
}

// intervalFilter selects the interval between two samples of a node.
type intervalFilter func(node string, before, after *record.Status) bool

func sumUsage(samples []*record.Event, phaseName string, isIncluded intervalFilter) usage {
	var total usage
	previous := &record.Event{Status: new(record.Status)}
	for _, sample := range samples {
		if processStart := sample.Status.ProcessStart; processStart != previous.Status.ProcessStart {
			previous = &record.Event{End: processStart, Status: new(record.Status)}
		}
		if before, after := previous.Status, sample.Status; sample.Name == phaseName && isIncluded(sample.Node, before, after) {
			total.elapsed += sample.End.Sub(previous.End)
			total.cpuTime += after.CPUTime - before.CPUTime
			total.byteCount += after.BytesReceived + after.BytesSent - before.BytesReceived - before.BytesSent
			total.blockCount += after.BlocksReceived - before.BlocksReceived
			total.walkCount += after.WalksStarted - before.WalksStarted
			total.sourceChangeCount += after.SourceChanges - before.SourceChanges
			if after.SourceChanges == 0 && after.Source != "" && after.Source != before.Source {
				total.sourceChangeCount++ // An earlier release has no counter, so its samples give a lower bound.
			}
			total.peakRSSBytes = max(total.peakRSSBytes, after.PeakRSSBytes)
		}
		previous = sample
	}
	return total
}

// writeUsage prints the median and the maximum over each group's nodes, and over the relays while they were the root.
// Bytes are peer traffic, both directions summed.
func (s *summary) writeUsage(table io.Writer) {
	fmt.Fprintln(table, "\nphase\tgroup\tnodes\t% of a core p50\tmax\tpeak RSS MiB p50\tmax\tB/s p50\tmax\tB/received block p50\t"+
		"walks p50\tmax\tsource changes\tmax")
	for _, p := range s.phases {
		for _, group := range s.groups {
			s.writeUsageRow(table, p, group, func(node string, _, _ *record.Status) bool { return s.groupByNode[node] == group })
		}
		s.writeUsageRow(table, p, "(root)", func(_ string, before, after *record.Status) bool {
			return after.IsRelay && before.IsRoot && after.IsRoot
		})
	}
}

func (s *summary) writeUsageRow(table io.Writer, p *phase, label string, isIncluded intervalFilter) {
	var cpuPercents, rssMebibytes, byteRates, bytesPerBlock, walkCounts []float64
	var sourceChangeCount, maxSourceChangeCount uint64
	for _, samples := range s.samplesByNode {
		total := sumUsage(samples, p.name, isIncluded)
		if total.elapsed < minUsageDuration {
			continue
		}
		cpuPercents = append(cpuPercents, 100*total.cpuTime.Seconds()/total.elapsed.Seconds())
		rssMebibytes = append(rssMebibytes, float64(total.peakRSSBytes)/(1<<20))
		byteRates = append(byteRates, float64(total.byteCount)/total.elapsed.Seconds())
		walkCounts = append(walkCounts, float64(total.walkCount))
		if total.blockCount > 0 {
			bytesPerBlock = append(bytesPerBlock, float64(total.byteCount)/float64(total.blockCount))
		}
		sourceChangeCount, maxSourceChangeCount = sourceChangeCount+total.sourceChangeCount, max(maxSourceChangeCount, total.sourceChangeCount)
	}
	if len(cpuPercents) > 0 {
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%s\t%s\t%.0f\t%s\t%d\t%d\n", p.name, label, len(cpuPercents),
			formatMedianAndMax(cpuPercents, 1), formatMedianAndMax(rssMebibytes, 0), formatMedianAndMax(byteRates, 0),
			computeQuantile(bytesPerBlock, 0.5), formatMedianAndMax(walkCounts, 0), sourceChangeCount, maxSourceChangeCount)
	}
}

func (s *summary) writeCopies(table io.Writer, copiesByNode map[string]float64) {
	fmt.Fprintln(table, "\ngroup\tcopies of each block p50\tmax")
	for _, group := range s.groups {
		var copies []float64
		for node, value := range copiesByNode {
			if s.groupByNode[node] == group {
				copies = append(copies, value)
			}
		}
		if len(copies) > 0 {
			fmt.Fprintf(table, "%s\t%s\n", group, formatMedianAndMax(copies, 4))
		}
	}
}

func formatMedianAndMax(values []float64, precision int) string {
	return fmt.Sprintf("%.*f\t%.*f", precision, computeQuantile(values, 0.5), precision, computeQuantile(values, 1))
}
