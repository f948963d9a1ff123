package checker

import (
	"testing"

	"github.com/norvane/dagkv/internal/testkit/fleet/record"
)

func TestGrantsHold(t *testing.T) {
	grant := func(access record.Access) []record.Event {
		return []record.Event{{Kind: record.KindGrant, Access: access}}
	}
	refuse := func(access record.Access) []record.Event {
		return []record.Event{{Kind: record.KindRefusal, Access: access}}
	}
	scan := []record.Event{{Kind: record.KindScan, Prefix: record.ContendedPrefix}}
	sample := []record.Event{{Kind: record.KindStatus, Status: &record.Status{State: "ready"}}}
	write := []record.Event{
		{Kind: record.KindWrite, Name: "w1", Operations: []record.Operation{{Key: "key"}}},
		{Kind: record.KindWriteResult, Name: "w1", Outcome: record.OutcomeAcknowledged, Version: "1"},
	}
	const none, read, writable = record.AccessNone, record.AccessRead, record.AccessWrite
	for name, test := range map[string]struct {
		steps         [][]record.Event
		expectedCount int
	}{
		"read without a grant":          {[][]record.Event{scan}, 1},
		"write of a reader":             {[][]record.Event{grant(read), scan, write}, 1},
		"write before the grant's loss": {[][]record.Event{grant(writable), grant(none), write, scan}, 0},
		"write after a demotion":        {[][]record.Event{grant(writable), grant(read), refuse(read), scan, write}, 1},
		"write after a promotion":       {[][]record.Event{grant(read), grant(writable), refuse(read), write}, 0},
		"read after an erasure":         {[][]record.Event{grant(read), grant(none), refuse(none), scan}, 1},
		"read after a return":           {[][]record.Event{grant(read), grant(none), refuse(none), grant(read), scan}, 0},
		"dataset is never erased":       {[][]record.Event{grant(read), grant(none), sample}, 1},
	} {
		events := []*record.Event{
			{Kind: record.KindRun, Run: &record.Run{MachineCount: 1, Nodes: []record.Node{{Name: "van"}}, Datasets: []string{"north"}}},
			{Kind: record.KindDisk, Node: "van", Dataset: "north"},
		}
		for _, step := range test.steps {
			for _, event := range step {
				event.Node, event.Dataset, event.Start, event.End = "van", "north", record.Time(2*len(events)), record.Time(2*len(events)+1)
				events = append(events, &event)
			}
		}
		if verdict := Check(events).Verdicts[GrantsHold]; verdict.ViolationCount != test.expectedCount {
			t.Errorf("%s: %d violations, expected %d: %q", name, verdict.ViolationCount, test.expectedCount, verdict.Examples)
		}
	}
}
