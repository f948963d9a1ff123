package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"sort"
	"strings"

	"github.com/spf13/cobra"
)

const slowestRowCount = 12

func newFleetReportCommand() *cobra.Command {
	return &cobra.Command{
		Use: "fleet-report RECORD...", Short: `Print the tables of a run of "fleet" from each machine's --record, and check its final state`, Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, directories []string) (err error) {
			records := make([]*machineRecord, len(directories))
			for index, directory := range directories {
				if records[index], err = readFleetRecord(directory); err != nil {
					return err
				}
			}
			return printFleetReport(command.OutOrStdout(), records)
		},
	}
}

// fleetReport joins the records of all machines.
type fleetReport struct {
	output                     io.Writer
	machines                   []*machineRecord
	relays, tablets, returning []*nodeRecord
	// The absent tablets started at returnTime. 90% of them were current at tailTime, and all at endTime. Neither is after the last write, at stopTime.
	returnTime, tailTime, endTime, stopTime int64
}

func printFleetReport(output io.Writer, machines []*machineRecord) error {
	r := &fleetReport{output: output, machines: machines, returnTime: machines[0].ReturnTime}
	coreCounts := map[int]bool{}
	for _, machine := range machines {
		if machine.MachineIndex >= 0 {
			coreCounts[machine.CoreCount] = true
		}
		if writes := machine.Load.Writes; len(writes) > 1 {
			r.stopTime = max(r.stopTime, writes[len(writes)-2][0]) // The last one is a barrier's.
		}
		r.relays = append(r.relays, selectNodes(machine.Nodes, (*nodeRecord).isRelay)...)
		r.tablets = append(r.tablets, selectNodes(machine.Nodes, func(n *nodeRecord) bool { return !n.isRelay() })...)
	}
	r.returning = selectNodes(r.tablets, (*nodeRecord).hasReturned)
	if slices.SortFunc(r.returning, func(a, b *nodeRecord) int { return cmp.Compare(a.getEndTime(), b.getEndTime()) }); len(r.returning) > 0 {
		r.tailTime, r.endTime = min(r.stopTime, r.returning[(len(r.returning)*9-1)/10].getEndTime()), min(r.stopTime, r.returning[len(r.returning)-1].getEndTime())
		for _, coreCount := range slices.Sorted(maps.Keys(coreCounts)) {
			r.printGroups(coreCount)
		}
		r.printPhases()
		r.printRelays()
		r.printSlowest()
		r.printLatencies()
	}
	return r.checkFinalState()
}

func selectNodes(nodes []*nodeRecord, isSelected func(*nodeRecord) bool) []*nodeRecord {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *nodeRecord) bool { return !isSelected(n) })
}

// formatQuantiles prints the given percentiles of one figure of the items.
func formatQuantiles[Item any](items []Item, getFigure func(Item) float64, format string, percents ...int) string {
	figures, texts := make([]float64, len(items)), make([]string, len(percents))
	for index, item := range items {
		figures[index] = getFigure(item)
	}
	slices.Sort(figures)
	for index := 0; index < len(percents) && len(figures) > 0; index++ {
		texts[index] = fmt.Sprintf(format, figures[(len(figures)*percents[index]+99)/100-1])
	}
	return strings.ReplaceAll(strings.Join(texts, ", "), "+Inf", "unfinished")
}

func (r *fleetReport) printHeader(columns ...string) {
	fmt.Fprintf(r.output, "\n| %s |\n%s|\n", strings.Join(columns, " | "), strings.Repeat("|---", len(columns)))
}

func (r *fleetReport) printRow(cells ...any) {
	for _, cell := range cells {
		fmt.Fprint(r.output, "| ", cell, " ")
	}
	fmt.Fprintln(r.output, "|")
}

// countSeconds is infinite for a time after the last write, since the job is to catch up with a fleet that writes.
func (r *fleetReport) countSeconds(time int64) float64 {
	if time > r.stopTime {
		return math.Inf(1)
	}
	return float64(time-r.returnTime) / 1000
}

func (r *fleetReport) findLastSample(n *nodeRecord) nodeSample {
	return n.findSample(min(n.getEndTime(), r.stopTime))
}

// findSample returns the last sample up to time.
func (n *nodeRecord) findSample(time int64) (sample nodeSample) {
	if count := sort.Search(len(n.Samples), func(index int) bool { return n.Samples[index].Time > time }); count > 0 {
		sample = n.Samples[count-1]
	}
	return sample
}

func (n *nodeRecord) describeGroup() string {
	if n.IsCut {
		return fmt.Sprintf("%s, %g, cut", n.Group.Absence, n.Group.Megabits)
	}
	return fmt.Sprintf("%s, %g", n.Group.Absence, n.Group.Megabits)
}

// timeShares divides milliseconds of returning tablets among the causes in shareNames.
type timeShares [6]float64

var shareNames = []string{"Link full", "Computing", "Queued for a core", "Disk", "Without a peer", "Waiting for a peer"}

// addInterval gives the link what it has carried. The rest goes to threads that ran or were runnable, and what they leave is idle.
func (s *timeShares) addInterval(previous, next nodeSample, megabits float64) {
	duration := float64(next.Time - previous.Time)
	link := min(duration, max(0, float64(next.ReceivedKilobytes)-float64(previous.ReceivedKilobytes))*8/megabits)
	running, queued := max(0, float64(next.CPUMilliseconds-previous.CPUMilliseconds)), float64(next.QueuedMilliseconds-previous.QueuedMilliseconds)
	busy := min(duration-link, running+queued)
	computing := busy * running / max(1, running+queued)
	s[0], s[1], s[2] = s[0]+link, s[1]+computing, s[2]+busy-computing
	switch idle := duration - link - busy; {
	case next.IsInDiskWait:
		s[3] += idle
	case previous.PeerCount == 0 || next.PeerCount == 0:
		s[4] += idle
	default:
		s[5] += idle
	}
}

// formatShares covers the nodes' catch-ups up to endTime, in one phase or with phaseCount in all.
func formatShares(nodes []*nodeRecord, phase catchUpPhase, endTime int64) (cells []any) {
	var shares timeShares
	for _, n := range nodes {
		previous := nodeSample{Time: n.StartTime}
		for _, sample := range n.Samples {
			if sample.Time <= min(endTime, n.getEndTime()) && (phase == phaseCount || phase == previous.Phase) {
				shares.addInterval(previous, sample, n.Group.Megabits)
			}
			previous = sample
		}
	}
	var total float64
	for _, share := range shares {
		total += share
	}
	for _, share := range shares {
		cells = append(cells, fmt.Sprintf("%.0f%%", 100*share/max(1, total)))
	}
	return cells
}

// printGroups covers the machines with coreCount cores. Larger machines with as many tablets show what sharing one costs.
func (r *fleetReport) printGroups(coreCount int) {
	r.printHeader(append([]string{fmt.Sprintf("On %d cores: away, Mbit/s", coreCount), "Tablets", "Current, s: 50%, 90%, last", "MB", "CPU, s", "Written, MB"}, shareNames...)...)
	groups := map[string][]*nodeRecord{}
	for _, machine := range r.machines {
		for _, n := range machine.Nodes {
			if machine.CoreCount == coreCount && n.hasReturned() {
				groups[n.describeGroup()] = append(groups[n.describeGroup()], n)
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		nodes := groups[name]
		formatMedian := func(format string, getFigure func(nodeSample) float64) string {
			return formatQuantiles(nodes, func(n *nodeRecord) float64 { return getFigure(r.findLastSample(n)) }, format, 50)
		}
		r.printRow(append([]any{
			name, len(nodes), formatQuantiles(nodes, func(n *nodeRecord) float64 { return r.countSeconds(n.getEndTime()) }, "%.1f", 50, 90, 100),
			formatMedian("%.1f", func(s nodeSample) float64 { return float64(s.ReceivedKilobytes) / 1000 }),
			formatMedian("%.1f", func(s nodeSample) float64 { return float64(s.CPUMilliseconds) / 1000 }),
			formatMedian("%.0f", func(s nodeSample) float64 { return float64(s.WrittenMegabytes) }),
		}, formatShares(nodes, phaseCount, r.endTime)...)...)
	}
}

// findPhaseEnd returns the time of the sample after the last one in that phase or an earlier one.
func (n *nodeRecord) findPhaseEnd(phase catchUpPhase) int64 {
	end := n.getEndTime()
	for _, sample := range slices.Backward(n.Samples) {
		if sample.Time < n.getEndTime() && sample.Phase <= phase {
			break
		}
		end = min(end, sample.Time)
	}
	return end
}

func (r *fleetReport) printPhases() {
	r.printHeader(append([]string{"Phase; shares up to the 90%", "Tablets", "Finished, s: 50%, 90%, last"}, shareNames...)...)
	for phase, name := range append(phaseNames[:], "all") {
		nodes := selectNodes(r.returning, func(n *nodeRecord) bool {
			return phase != int(phaseInstallation) && phase != int(phaseLastBlocks) || r.findLastSample(n).Phase == phaseLastBlocks || n.getEndTime() > r.stopTime
		})
		times := formatQuantiles(nodes, func(n *nodeRecord) float64 { return r.countSeconds(n.findPhaseEnd(catchUpPhase(phase))) }, "%.1f", 50, 90, 100)
		r.printRow(append([]any{name, len(nodes), times}, formatShares(nodes, catchUpPhase(phase), r.tailTime)...)...)
	}
	fmt.Fprintf(r.output, "\nBlocks that a tablet lacked of the relays' when it counted as current, p50 and p99: %s. Tablets' peak RSS, MiB, median and largest: %s.\n",
		formatQuantiles(selectNodes(r.returning, func(n *nodeRecord) bool { return n.getEndTime() <= r.stopTime }), func(n *nodeRecord) float64 {
			var newest uint64
			for _, relay := range r.relays {
				newest = max(newest, relay.findSample(n.CurrentTime).MergedBlocks)
			}
			return float64(newest) - float64(r.findLastSample(n).MergedBlocks)
		}, "%.0f", 50, 99), formatQuantiles(r.tablets, getPeakMebibytes, "%.0f", 50, 100))
}

func getPeakMebibytes(n *nodeRecord) float64 { return float64(n.PeakRSSBytes) / mebibyte }

// fleetPeriod is a range of times.
type fleetPeriod struct {
	name       string
	start, end int64
}

func (r *fleetReport) listPeriods() []fleetPeriod {
	periods := []fleetPeriod{{"before the return", 0, r.returnTime}, {"up to the 90%", r.returnTime, r.tailTime}, {"the tail", r.tailTime, r.endTime}, {"afterwards", r.endTime, r.stopTime}}
	return slices.DeleteFunc(periods, func(period fleetPeriod) bool { return period.start >= period.end })
}

func (r *fleetReport) printRelays() {
	r.printHeader("Relays: median, highest", "Cores computing", "Threads queued for a core", "Samples in disk wait, %", "Sent, Mbit/s", "Peers at the end")
	for _, period := range r.listPeriods()[1:] {
		formatRate := func(format string, getTotal func(nodeSample) float64) string {
			return formatQuantiles(r.relays, func(n *nodeRecord) float64 {
				first, last := n.findSample(period.start), n.findSample(period.end)
				return (getTotal(last) - getTotal(first)) / float64(max(1, last.Time-first.Time))
			}, format, 50, 100)
		}
		r.printRow(period.name, formatRate("%.2f", func(s nodeSample) float64 { return float64(s.CPUMilliseconds) }),
			formatRate("%.2f", func(s nodeSample) float64 { return float64(s.QueuedMilliseconds) }),
			formatQuantiles(r.relays, func(n *nodeRecord) float64 {
				samples := slices.DeleteFunc(slices.Clone(n.Samples), func(s nodeSample) bool { return s.Time < period.start || s.Time >= period.end })
				count := len(samples)
				return 100 * float64(len(slices.DeleteFunc(samples, func(s nodeSample) bool { return !s.IsInDiskWait }))) / float64(max(1, count))
			}, "%.0f", 50, 100),
			formatRate("%.0f", func(s nodeSample) float64 { return float64(s.SentKilobytes) * 8 }),
			formatQuantiles(r.relays, func(n *nodeRecord) float64 { return float64(n.findSample(period.end).PeerCount) }, "%.0f", 50, 100))
	}
	fmt.Fprintf(r.output, "\nRelays' peak RSS, MiB: %s. Their changes of source: %s.\n", formatQuantiles(r.relays, getPeakMebibytes, "%.0f", 50, 100),
		formatQuantiles(r.relays, func(n *nodeRecord) float64 { return float64(n.Counters.SourceChanges) }, "%.0f", 50, 100))
}

func (r *fleetReport) printSlowest() {
	r.printHeader(append([]string{"The last tablets", "Away, Mbit/s", "End of each phase, s", "MB", "CPU, s", "Snapshots", "Changes of source"}, shareNames...)...)
	for _, n := range slices.Backward(r.returning[max(0, len(r.returning)-slowestRowCount):]) {
		var ends []float64
		for phase := range phaseCount {
			ends = append(ends, math.Round(r.countSeconds(n.findPhaseEnd(phase))))
		}
		last := r.findLastSample(n)
		r.printRow(append([]any{n.Name, n.describeGroup(), ends, last.ReceivedKilobytes / 1000, last.CPUMilliseconds / 1000, n.Counters.SnapshotsInstalled, n.Counters.SourceChanges},
			formatShares([]*nodeRecord{n}, phaseCount, r.endTime)...)...)
	}
}

// printLatencies leaves out the tablets whose links are cut.
func (r *fleetReport) printLatencies() {
	r.printHeader("Latency, ms: p50, p99, highest", "Writes", "Acknowledged", "Traces", "Visible on one current tablet", "On all of them")
	for _, period := range r.listPeriods() {
		var acknowledged, visible []int64
		slowest := map[int64]int64{}
		for _, machine := range r.machines {
			for _, write := range machine.Load.Writes {
				if write[0] >= period.start && write[0] < period.end {
					acknowledged = append(acknowledged, write[1])
				}
			}
		}
		for _, n := range r.tablets {
			for _, trace := range n.Traces {
				if !n.IsCut && trace[0] >= period.start && trace[0] < period.end {
					visible, slowest[trace[0]] = append(visible, trace[1]), max(slowest[trace[0]], trace[1])
				}
			}
		}
		format := func(latencies []int64) string {
			return formatQuantiles(latencies, func(latency int64) float64 { return float64(latency) }, "%.0f", 50, 99, 100)
		}
		r.printRow(period.name, len(acknowledged), format(acknowledged), len(slowest), format(visible), format(slices.Collect(maps.Values(slowest))))
	}
}

// checkFinalState compares every node with the first relay, and that one's count of blocks with the acknowledged writes.
func (r *fleetReport) checkFinalState() error {
	nodes := slices.Concat(r.relays, r.tablets)
	if len(r.relays) == 0 || len(r.relays[0].Samples) == 0 {
		return errors.New("the records have no relay that has started")
	}
	failures := []error{expectEqual("node count", len(nodes), r.machines[0].NodeCount)}
	addFailure := func(subject, text string) {
		if text != "" {
			failures = append(failures, fmt.Errorf("%s: %s", subject, text))
		}
	}
	expected, writeCount, fullCount := r.relays[0].Final, 0, 0
	for _, machine := range r.machines {
		writeCount += len(machine.Load.Writes)
		addFailure(fmt.Sprint("machine ", machine.MachineIndex), machine.Failure)
		addFailure(fmt.Sprint(machine.Load.FailedCount, " writes of machine ", machine.MachineIndex), machine.Load.LastFailure)
	}
	for _, n := range nodes {
		addFailure(n.Name, n.Failure)
		if n.CurrentTime == 0 {
			addFailure(n.Name, "was never current; away, Mbit/s: "+n.describeGroup())
		}
		addFailure("watch of "+n.Name, n.WatchFailure)
		final := n.Final
		if final.State.KeyCount > 0 {
			fullCount++
		} else {
			final.State = expected.State
		}
		failures = append(failures, expectEqual("final state of "+n.Name, final, expected))
	}
	initial := r.relays[0].findSample(r.relays[0].CurrentTime).MergedBlocks
	// A node also writes join blocks.
	if expected.MergedBlocks < initial+uint64(writeCount) {
		addFailure(r.relays[0].Name, fmt.Sprintf("merged %d blocks, expected at least %d", expected.MergedBlocks, initial+uint64(writeCount)))
	}
	err := errors.Join(failures...)
	if err == nil {
		fmt.Fprintf(r.output, "\nidentical on %d nodes: the heads and %d keys; on %d of them, all %d keys. %d writes were acknowledged, and %d blocks added.\n",
			len(nodes), expected.Sample.KeyCount, fullCount, expected.State.KeyCount, writeCount, expected.MergedBlocks-initial)
	}
	return err
}
