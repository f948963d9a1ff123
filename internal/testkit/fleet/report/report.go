// Package report summarizes the record of a fleet run: verdicts, latencies and resource use.
package report

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/norvane/dagkv/internal/testkit/fleet/checker"
	"github.com/norvane/dagkv/internal/testkit/fleet/record"
)

// summary is a record indexed for the report.
type summary struct {
	run         *record.Run
	groups      []string
	groupByNode map[string]string
	lossyNodes  map[string]bool
	phases      []*phase
	// faultsByNode holds faults of the whole fleet under the empty name.
	faultsByNode  map[string][]*record.Event
	samplesByNode map[string][]*record.Event
	// arrivalsByNode holds, in order, the first watch event for each trace key.
	arrivalsByNode map[string][]traceArrival
	durations      map[string][]time.Duration
	outcomeCounts  map[record.Outcome]int
	relays         map[string]bool
	rootSelections []*record.Event
}

type phase struct {
	name           string
	start, end     record.Time
	writeLatencies []time.Duration
}

type traceArrival struct {
	write *record.Event
	time  record.Time
}

// Write prints the report on events, which must be ordered by End, and on the checker's result for them.
func Write(output io.Writer, events []*record.Event, result *checker.Result) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	if s := summarizeEvents(events); s.run != nil {
		fmt.Fprintf(table, "scenario %s: %d nodes on %d machines, %d initial keys; writes: %d acknowledged, %d refused, %d unknown\n",
			s.run.Scenario, len(s.groupByNode), s.run.MachineCount, s.run.SeedKeys,
			s.outcomeCounts[record.OutcomeAcknowledged], s.outcomeCounts[record.OutcomeRefused], s.outcomeCounts[record.OutcomeUnknown])
		s.writeLatencies(table)
		s.writeUsage(table)
		s.writeCopies(table, result.Copies)
		s.writeCoverage(table)
		s.addFailoverTimes()
		s.addUploadTimes()
		if result.Verdicts[checker.Convergence].ViolationCount == 0 {
			s.durations["end of writes and faults to convergence"] = []time.Duration{result.ConvergenceTime}
		}
		fmt.Fprintln(table, "\nmeasurement\tcount\tp50\tp99\tmax")
		for _, name := range slices.Sorted(maps.Keys(s.durations)) {
			fmt.Fprintf(table, "%s\t%d\t%s\n", name, len(s.durations[name]), formatQuantiles(s.durations[name], 0.5, 0.99, 1))
		}
	}
	writeVerdicts(table, result)
	return table.Flush()
}

func summarizeEvents(events []*record.Event) *summary {
	s := &summary{
		groupByNode:    map[string]string{},
		lossyNodes:     map[string]bool{},
		relays:         map[string]bool{},
		faultsByNode:   map[string][]*record.Event{},
		samplesByNode:  map[string][]*record.Event{},
		arrivalsByNode: map[string][]traceArrival{},
		durations:      map[string][]time.Duration{},
		outcomeCounts:  map[record.Outcome]int{},
	}
	writeByID := map[string]*record.Event{}
	type nodeAndWrite struct {
		node  string
		write *record.Event
	}
	isSighted := map[nodeAndWrite]bool{}
	for _, event := range events {
		switch event.Kind {
		case record.KindRun:
			s.addRun(event.Run)
		case record.KindPhase:
			if !slices.ContainsFunc(s.phases, func(p *phase) bool { return p.name == event.Name }) {
				s.phases = append(s.phases, &phase{name: event.Name, start: event.End, end: event.End})
			}
		case record.KindWrite:
			writeByID[event.Name] = event
		case record.KindWriteResult:
			s.outcomeCounts[event.Outcome]++
			if p := s.findPhase(event.End); p != nil && event.Outcome == record.OutcomeAcknowledged {
				p.writeLatencies = append(p.writeLatencies, event.End.Sub(writeByID[event.Name].End))
			}
		case record.KindWatch:
			write := writeByID[event.Entries[0].WriteID]
			if pair := (nodeAndWrite{event.Node, write}); isTrace(write) && write.Node != event.Node && !isSighted[pair] {
				isSighted[pair] = true
				s.arrivalsByNode[event.Node] = append(s.arrivalsByNode[event.Node], traceArrival{write, event.End})
			}
		case record.KindFault:
			s.faultsByNode[event.Node] = append(s.faultsByNode[event.Node], event)
		case record.KindStatus:
			if event.Dataset != "" {
				continue // The samples of the default dataset have the usage of the process.
			}
			s.samplesByNode[event.Node] = append(s.samplesByNode[event.Node], event)
			s.relays[event.Node] = event.Status.IsRelay
		case record.KindRoot:
			s.rootSelections = append(s.rootSelections, event)
		case record.KindDuration:
			s.durations[event.Name] = append(s.durations[event.Name], event.End.Sub(event.Start))
		}
		if len(s.phases) > 0 {
			s.phases[len(s.phases)-1].end = event.End
		}
	}
	return s
}

func (s *summary) addRun(run *record.Run) {
	s.run = run
	for _, node := range run.Nodes {
		if s.groupByNode[node.Name] = node.Group; node.IsLossy {
			s.lossyNodes[node.Name] = true
		}
		if !slices.Contains(s.groups, node.Group) {
			s.groups = append(s.groups, node.Group)
		}
	}
}

func (s *summary) findPhase(t record.Time) *phase {
	for _, p := range slices.Backward(s.phases) {
		if p.start <= t {
			return p
		}
	}
	return nil
}

func writeVerdicts(table io.Writer, result *checker.Result) {
	fmt.Fprintln(table, "\npromise\tchecks\tviolations")
	for _, promise := range checker.Promises {
		fmt.Fprintf(table, "%s\t%d\t%d\n", promise, result.Verdicts[promise].CheckCount, result.Verdicts[promise].ViolationCount)
	}
	if result.ExcusedWriteCount > 0 {
		fmt.Fprintf(table, "Replaced disks were excused for %d writes whose holders were all unreachable.\n", result.ExcusedWriteCount)
	}
	for _, promise := range checker.Promises {
		for _, example := range result.Verdicts[promise].Examples {
			fmt.Fprintf(table, "VIOLATION (%s): %s\n", promise, example)
		}
	}
}

// computeQuantile sorts values and returns the nearest-rank quantile, or zero if there are none.
func computeQuantile[Number time.Duration | float64](values []Number, quantile float64) Number {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[max(0, int(math.Ceil(quantile*float64(len(values))))-1)]
}

func formatQuantiles(values []time.Duration, quantiles ...float64) string {
	cells := slices.Repeat([]string{"-"}, len(quantiles))
	for index, quantile := range quantiles {
		if len(values) > 0 {
			cells[index] = computeQuantile(values, quantile).Round(time.Millisecond).String()
		}
	}
	return strings.Join(cells, "\t")
}
