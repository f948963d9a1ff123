package report

import (
	"strings"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/testkit/fleet/checker"
	"github.com/norvane/dagkv/internal/testkit/fleet/record"
)

func TestWriteComputesTheFigures(t *testing.T) {
	events := []*record.Event{}
	add := func(milliseconds int, event record.Event) {
		event.End = record.Time(milliseconds * 1000)
		events = append(events, &event)
	}
	writeTrace := func(milliseconds int, node, id string) {
		add(milliseconds, record.Event{Kind: record.KindWrite, Node: node, Name: id, Operations: []record.Operation{{Key: record.TracePrefix + id}}})
		add(milliseconds+2, record.Event{Kind: record.KindWriteResult, Name: id, Outcome: record.OutcomeAcknowledged})
	}
	watchTrace := func(milliseconds int, node, id string) {
		add(milliseconds, record.Event{Kind: record.KindWatch, Node: node, Entries: []record.Entry{{WriteID: id}}})
	}
	add(0, record.Event{Kind: record.KindRun, Run: &record.Run{Nodes: []record.Node{{Name: "r", Group: "relay"}, {Name: "a", Group: "tablet"}, {Name: "b", Group: "tablet"}}}})
	add(0, record.Event{Kind: record.KindPhase, Name: "peak"})
	add(0, record.Event{Kind: record.KindStatus, Node: "b", Name: "start", Status: &record.Status{Source: "r"}})
	writeTrace(1000, "a", "w1")
	watchTrace(1050, "r", "w1")
	watchTrace(1120, "b", "w1")
	writeTrace(2100, "a", "w2") // r is dead from 2000 to 4000.
	watchTrace(2700, "b", "w2")
	add(4000, record.Event{Kind: record.KindFault, Node: "r", Name: "kill", Start: 2000_000})
	watchTrace(4500, "r", "w2")
	writeTrace(5500, "a", "w3") // a is offline from 5000 to 6000.
	add(6000, record.Event{Kind: record.KindFault, Node: "a", Name: record.FaultOffline, Start: 5000_000})
	watchTrace(6300, "r", "w3")
	watchTrace(6400, "b", "w3")
	add(10000, record.Event{Kind: record.KindStatus, Node: "b", Name: "peak", Status: &record.Status{
		CPUTime: time.Second / 2, PeakRSSBytes: 40 << 20, BytesReceived: 900, BytesSent: 100, BlocksReceived: 4, WalksStarted: 2, SourceChanges: 3,
	}})
	add(10000, record.Event{Kind: record.KindRoot, Node: "r", Name: "kill"})
	for index, isRoot := range []bool{false, true, true} {
		status := &record.Status{ProcessStart: 4000_000, IsRelay: true, IsRoot: isRoot, CPUTime: time.Duration(index*index) * time.Second / 10}
		add(10000+1000*index, record.Event{Kind: record.KindStatus, Node: "r", Name: "peak", Status: status})
	}

	result := checker.Check(nil)
	var output strings.Builder
	if err := Write(&output, events, result); err != nil {
		t.Fatal(err)
	}
	for _, expected := range []string{
		"peak 12s 0 2ms 2ms 120ms 600ms 600ms 120ms 600ms b 600ms 3 3",
		"peak tablet 1 5.0 5.0 40 40 100 100 250 2 2 3 3",
		"fault-free tablets 12s 0 2ms 2ms 120ms 600ms 600ms 120ms 600ms b 600ms 2 4",
		"peak (root) 1 30.0 30.0",
		"failover after kill of the source 1 700ms",
		"event count kill 1 kill of the root 1 offline 1",
		"reconnect to own writes on a peer 1 300ms",
	} {
		if !strings.Contains(strings.Join(strings.Fields(output.String()), " "), expected) {
			t.Errorf("the report lacks the row %q:\n%s", expected, &output)
		}
	}
}
