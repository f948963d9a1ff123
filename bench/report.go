package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/history"
	"github.com/norvane/dagkv/internal/testkit/linkproxy"
	"github.com/norvane/dagkv/internal/testkit/nodeprocess"
)

const (
	megabyte = 1e6
	mebibyte = 1 << 20
)

// result is one catch-up.
type result struct {
	System        string
	Link          string
	BitsPerSecond int64
	Spec          history.Spec
	FloorBytes    int64
	// Progress is below 1 if the run timed out.
	Progress      float64
	Seconds       float64
	Wire          linkproxy.Statistics
	Receiver      nodeprocess.Usage
	SourceCPUTime time.Duration
	DiskBytes     int64
	Idle          *idleResult
	VerifySeconds float64
}

// idleResult is the receiver once its background work has ended.
type idleResult struct {
	Seconds   float64
	Usage     nodeprocess.Usage
	DiskBytes int64
}

func (r *result) countWrites() float64 { return r.Progress * float64(r.Spec.WriteCount) }

func (r *result) computeRate() float64 { return r.countWrites() / r.Seconds }

// printResults prints one Markdown table. A row shows one system's median run, the slower one of an even count.
func printResults(output io.Writer, writes writesSummary, resultsBySystem [][]result) {
	first := &resultsBySystem[0][0]
	writeCount := float64(first.Spec.WriteCount)
	fmt.Fprintf(output, "\n%s, %s, %s: %d writes of %d keys, %.0f B per write, floor %.1f B, %d runs each\n\n", first.Link, formatWorkload(first.Spec.Workload), first.Spec.Shape,
		first.Spec.WriteCount, first.Spec.KeyCount, float64(writes.RawBytes)/writeCount, float64(writes.FloorBytes)/writeCount, len(resultsBySystem[0]))
	fmt.Fprintln(output, "| System | Writes/s (min to max) | Time, s | Wire B/write (over floor) | Link use | Cuts | Peak RSS, MiB | CPU, s | Source CPU, s | Disk, MB | Written, MB |")
	fmt.Fprintln(output, "|---|---|---|---|---|---|---|---|---|---|---|")
	for _, results := range resultsBySystem {
		slices.SortFunc(results, func(a, b result) int { return cmp.Compare(a.computeRate(), b.computeRate()) })
		median := &results[(len(results)-1)/2]
		name, linkUse := median.System, ""
		if slices.ContainsFunc(results, func(run result) bool { return run.Progress < 1 }) {
			name += " (timed out, unverified)"
		}
		if median.BitsPerSecond > 0 {
			linkUse = fmt.Sprintf("%.0f%%", 100*8*float64(median.Wire.BytesToClient)/median.Seconds/float64(median.BitsPerSecond))
		}
		wireBytes := float64(median.Wire.BytesToClient+median.Wire.BytesToTarget) / median.countWrites()
		fmt.Fprintf(output, "| %s | %.0f (%.0f to %.0f) | %.2f | %.1f (%+.1f) | %s | %d | %d | %.1f | %.1f | %.0f | %.0f |\n",
			name, median.computeRate(), results[0].computeRate(), results[len(results)-1].computeRate(), median.Seconds,
			wireBytes, wireBytes-float64(median.FloorBytes)/writeCount, linkUse, median.Wire.CutCount,
			median.Receiver.PeakRSSBytes/mebibyte, median.Receiver.CPUTime.Seconds(), median.SourceCPUTime.Seconds(),
			float64(median.DiskBytes)/megabyte, float64(median.Receiver.WrittenBytes)/megabyte)
	}
	for _, results := range resultsBySystem {
		median := &results[(len(results)-1)/2]
		fmt.Fprintf(output, "\n%s: state read in %.1f s", median.System, median.VerifySeconds)
		if idle := median.Idle; idle != nil {
			fmt.Fprintf(output, "; idle after %.1f s, peak RSS %d MiB, CPU %.1f s, disk %.0f MB, written %.0f MB", idle.Seconds,
				idle.Usage.PeakRSSBytes/mebibyte, idle.Usage.CPUTime.Seconds(), float64(idle.DiskBytes)/megabyte, float64(idle.Usage.WrittenBytes)/megabyte)
		}
	}
	fmt.Fprintln(output)
}
