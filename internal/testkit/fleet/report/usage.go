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
	peakRSSBytes                     uint64
}

func sumUsage(samples []*record.Event, phaseName string) usage {
	var total usage
	previous := &record.Event{Status: new(record.Status)}
	for _, sample := range samples {
		if processStart := sample.Status.ProcessStart; processStart != previous.Status.ProcessStart {
			previous = &record.Event{End: processStart, Status: new(record.Status)}
		}
		if before, after := previous.Status, sample.Status; sample.Name == phaseName {
			total.elapsed += sample.End.Sub(previous.End)
			total.cpuTime += after.CPUTime - before.CPUTime
			total.byteCount += after.BytesReceived + after.BytesSent - before.BytesReceived - before.BytesSent
			total.blockCount += after.BlocksReceived - before.BlocksReceived
			total.walkCount += after.WalksStarted - before.WalksStarted
			total.peakRSSBytes = max(total.peakRSSBytes, after.PeakRSSBytes)
		}
		previous = sample
	}
	return total
}

// writeUsage prints the median and the maximum over each group's nodes. Bytes are peer traffic, both directions summed.
func (s *summary) writeUsage(table io.Writer) {
	fmt.Fprintln(table, "\nphase\tgroup\tnodes\t% of a core p50\tmax\tpeak RSS MiB p50\tmax\tB/s p50\tmax\tB/received block p50\twalks p50\tmax")
	for _, p := range s.phases {
		for _, group := range s.groups {
			var cpuPercents, rssMebibytes, byteRates, bytesPerBlock, walkCounts []float64
			for node, samples := range s.samplesByNode {
				if s.groupByNode[node] != group {
					continue
				}
				total := sumUsage(samples, p.name)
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
			}
			if len(cpuPercents) > 0 {
				fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%s\t%s\t%.0f\t%s\n", p.name, group, len(cpuPercents),
					formatMedianAndMax(cpuPercents, 1), formatMedianAndMax(rssMebibytes, 0), formatMedianAndMax(byteRates, 0),
					computeQuantile(bytesPerBlock, 0.5), formatMedianAndMax(walkCounts, 0))
			}
		}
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
