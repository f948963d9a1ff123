package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/norvane/dagkv/internal/testkit/fleet/record"
)

// maxTraceInterval is the time without a trace write after which the fleet counts as idle.
const maxTraceInterval = 2 * time.Second

func isTrace(write *record.Event) bool {
	return write != nil && strings.HasPrefix(write.Operations[0].Key, record.TracePrefix)
}

// hasFault reports whether a step's fault affected node between first and last.
func (s *summary) hasFault(node string, first, last record.Time) bool {
	overlaps := func(fault *record.Event) bool { return fault.Start <= last && first <= fault.End }
	return slices.ContainsFunc(s.faultsByNode[node], overlaps) || slices.ContainsFunc(s.faultsByNode[""], overlaps)
}

// writeLatencies prints the time from sending a write to its watch event on another node.
// It omits pairs in which either node was down, paused, slowed down, offline or partitioned.
func (s *summary) writeLatencies(table io.Writer) {
	fmt.Fprintln(table, "\nphase\tlength\twrites/s\twrite p50\tp99\tvisible p50\tp99\tmax\ton every replica p50\tp99\tslowest replica (p99)\tpairs\tomitted")
	for _, p := range s.phases {
		if len(p.writeLatencies) == 0 {
			continue
		}
		isSound := func(writer, reader string) bool { return !s.lossyNodes[writer] && !s.lossyNodes[reader] }
		s.writeLatencyRow(table, p, p.name, func(_, _ string) bool { return true })
		if len(s.lossyNodes) > 0 && len(s.lossyNodes) < len(s.groupByNode) {
			s.writeLatencyRow(table, p, "  fault-free links", isSound)
			s.writeLatencyRow(table, p, "  one faulty link", func(writer, reader string) bool {
				return s.lossyNodes[writer] != s.lossyNodes[reader]
			})
		}
		if s.hasRelayFault(p) {
			s.writeLatencyRow(table, p, "  fault-free tablets", func(writer, reader string) bool {
				return isSound(writer, reader) && !s.relays[writer] && !s.relays[reader]
			})
		}
	}
}

func (s *summary) hasRelayFault(p *phase) bool {
	for node, isRelay := range s.relays {
		if isRelay && s.hasFault(node, p.start, p.end) {
			return true
		}
	}
	return false
}

// writeLatencyRow also omits the pairs of nodes that isIncluded rejects.
func (s *summary) writeLatencyRow(table io.Writer, p *phase, label string, isIncluded func(writer, reader string) bool) {
	var latencies []time.Duration
	maxByWrite := map[*record.Event]time.Duration{}
	slowestNode, slowestLatency, omittedCount := "-", time.Duration(0), 0
	for node, arrivals := range s.arrivalsByNode {
		nodeStart := len(latencies)
		for _, arrival := range arrivals {
			switch sent := arrival.write.End; {
			case s.findPhase(sent) != p:
			case !isIncluded(arrival.write.Node, node), s.hasFault(node, sent, arrival.time) || s.hasFault(arrival.write.Node, sent, arrival.time):
				omittedCount++
			default:
				latencies = append(latencies, arrival.time.Sub(sent))
				maxByWrite[arrival.write] = max(maxByWrite[arrival.write], arrival.time.Sub(sent))
			}
		}
		if latency := computeQuantile(latencies[nodeStart:], 0.99); latency > slowestLatency {
			slowestNode, slowestLatency = node, latency
		}
	}
	length := p.end.Sub(p.start)
	fmt.Fprintf(table, "%s\t%s\t%.0f\t%s\t%s\t%s\t%s %s\t%d\t%d\n", label, length.Round(100*time.Millisecond),
		float64(len(p.writeLatencies))/length.Seconds(), formatQuantiles(p.writeLatencies, 0.5, 0.99),
		formatQuantiles(latencies, 0.5, 0.99, 1), formatQuantiles(slices.Collect(maps.Values(maxByWrite)), 0.5, 0.99),
		slowestNode, slowestLatency.Round(time.Millisecond), len(latencies), omittedCount)
}

// addFailoverTimes measures, for each node whose source failed, the time until it shows a trace write sent after that.
func (s *summary) addFailoverTimes() {
	for node, samples := range s.samplesByNode {
		for index, sample := range samples[:len(samples)-1] {
			source := sample.Status.Source
			for _, fault := range s.faultsByNode[source] {
				if source != "" && sample.End <= fault.Start && fault.Start < samples[index+1].End {
					s.addFailoverTime(node, fault)
				}
			}
		}
	}
}

func (s *summary) addFailoverTime(node string, fault *record.Event) {
	arrivals := s.arrivalsByNode[node]
	index := slices.IndexFunc(arrivals, func(arrival traceArrival) bool { return arrival.write.End > fault.Start })
	wasUnderLoad := slices.ContainsFunc(arrivals, func(arrival traceArrival) bool {
		return fault.Start < arrival.write.End && arrival.write.End < min(fault.End, fault.Start.Add(maxTraceInterval))
	})
	if wasUnderLoad && !s.hasFault(node, fault.Start, arrivals[index].time) {
		name := "failover after " + fault.Name + " of the source"
		if s.lossyNodes[node] {
			name += ", lossy link"
		}
		s.durations[name] = append(s.durations[name], arrivals[index].time.Sub(fault.Start))
	}
}

// addUploadTimes measures, for each outage, the time from its end until another node shows the last trace written in it.
func (s *summary) addUploadTimes() {
	firstArrivalTimes := map[*record.Event]record.Time{}
	for _, arrivals := range s.arrivalsByNode {
		for _, arrival := range arrivals {
			if first, isSet := firstArrivalTimes[arrival.write]; !isSet || arrival.time < first {
				firstArrivalTimes[arrival.write] = arrival.time
			}
		}
	}
	for node, faults := range s.faultsByNode {
		for _, fault := range faults {
			if fault.Name != record.FaultOffline {
				continue
			}
			var arrival record.Time
			for write, arrivalTime := range firstArrivalTimes {
				if write.Node == node && fault.Start < write.End && write.End < fault.End {
					arrival = max(arrival, arrivalTime)
				}
			}
			if arrival != 0 && !s.hasFault(node, fault.End+1, arrival) {
				const name = "reconnect to own writes on a peer"
				s.durations[name] = append(s.durations[name], arrival.Sub(fault.End))
			}
		}
	}
}
