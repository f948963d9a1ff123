package checker

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/testkit/fleet/record"
)

// builder writes a record of the nodes a, b and c, with requests that do not overlap.
type builder struct {
	events     []*record.Event
	now        record.Time
	writeCount int
}

var nodeNames = []string{"a", "b", "c"}

func newBuilder() *builder {
	b := new(builder)
	run := &record.Run{MachineCount: 1}
	b.add(record.Event{Kind: record.KindRun, Run: run})
	for _, name := range nodeNames {
		run.Nodes = append(run.Nodes, record.Node{Name: name, MaxCopies: 1})
		b.add(record.Event{Kind: record.KindDisk, Node: name})
	}
	return b
}

func (b *builder) add(event record.Event) *record.Event {
	if event.Start == 0 {
		event.Start = b.now.Add(time.Millisecond)
	}
	b.now = b.now.Add(2 * time.Millisecond)
	event.End = b.now
	b.events = append(b.events, &event)
	return &event
}

func (b *builder) advance(duration time.Duration) { b.now = b.now.Add(duration) }

// send records a write whose ID is its version. The key "-k" deletes k.
func (b *builder) send(node, version string, outcome record.Outcome, keys ...string) {
	event := record.Event{Kind: record.KindWrite, Node: node, Name: version}
	for _, key := range keys {
		name, isDelete := strings.CutPrefix(key, "-")
		event.Operations = append(event.Operations, record.Operation{Key: name, Delete: isDelete})
	}
	b.add(event)
	result := record.Event{Kind: record.KindWriteResult, Node: node, Name: version, Outcome: outcome}
	if outcome == record.OutcomeAcknowledged {
		result.Version = version
	}
	b.add(result)
	b.writeCount++
}

func (b *builder) write(node, version string, keys ...string) {
	b.send(node, version, record.OutcomeAcknowledged, keys...)
}

// sendIfMatch records a conditional write of k, and returns its result event.
func (b *builder) sendIfMatch(node, version, ifVersion string, outcome record.Outcome) *record.Event {
	b.send(node, version, outcome, "k")
	request, result := b.events[len(b.events)-2], b.events[len(b.events)-1]
	request.Version, result.IsConditionFailed = ifVersion, outcome == record.OutcomeRefused
	return result
}

// parseEntries reads "k=v1" as a value, "-k=v1" as a tombstone and "k" as an absent key.
func parseEntries(texts []string) []record.Entry {
	var entries []record.Entry
	for _, text := range texts {
		text, isTombstone := strings.CutPrefix(text, "-")
		key, version, _ := strings.Cut(text, "=")
		entries = append(entries, record.Entry{Key: key, Version: version, WriteID: version})
		if isTombstone {
			entries[len(entries)-1].WriteID = ""
		}
	}
	return entries
}

func (b *builder) read(kind record.Kind, node string, entries ...string) *record.Event {
	return b.add(record.Event{Kind: kind, Node: node, Prefix: "k", Entries: parseEntries(entries)})
}

func (b *builder) sample(node string, status record.Status) {
	status.State = "ready"
	b.add(record.Event{Kind: record.KindStatus, Node: node, Status: &status})
}

// finish ends the run with equal states, and returns its events by node and kind.
func (b *builder) finish(conflicts map[string][]string, entries ...string) map[string]*record.Event {
	b.add(record.Event{Kind: record.KindFaultsEnded})
	first := len(b.events)
	for _, node := range nodeNames {
		b.sample(node, record.Status{ProcessStart: 9, HeadsDigest: "final", MergedBlocks: uint64(b.writeCount)})
		b.add(record.Event{Kind: record.KindFinal, Node: node, Entries: parseEntries(entries), Final: &record.Final{Digest: "final", Conflicts: conflicts}})
	}
	events := map[string]*record.Event{}
	for _, event := range b.events[first:] {
		events[fmt.Sprint(event.Node, " ", event.Kind)] = event
	}
	return events
}

// writeOffline makes v1 of k on a, and v2 on b, while a is offline.
func (b *builder) writeOffline() {
	start := b.now
	b.advance(5 * time.Second)
	b.write("a", "v1", "k")
	b.write("b", "v2", "k")
	b.advance(5 * time.Second)
	b.add(record.Event{Kind: record.KindFault, Node: "a", Name: record.FaultOffline, Start: start})
}

// wipeAfterWrite has a write v1 of k on a, which b shows. The disk of a is then replaced, under the
// given fault, and a returns k as absent and writes v2 of k2.
func (b *builder) wipeAfterWrite(hasNoRelay bool, fault record.Event) {
	b.events[0].Run.HasNoRelay = hasNoRelay
	b.write("a", "v1", "k")
	b.read(get, "b", "k=v1")
	fault.Kind, fault.Start = record.KindFault, b.now
	b.add(record.Event{Kind: record.KindDisk, Node: "a"})
	b.sample("a", record.Status{ProcessStart: b.now})
	b.read(get, "a", "k")
	b.write("a", "v2", "k2")
	b.add(fault)
}

const blockSuffix, earlierVersion, laterVersion = "0123456789abcdef", "1" + blockSuffix, "2" + blockSuffix

// writeBatchWithTwoTimes gives k earlierVersion and k2 laterVersion. Every read returns k2 at readVersion.
func (b *builder) writeBatchWithTwoTimes(outcome record.Outcome, readVersion string) {
	if b.send("a", earlierVersion, outcome, "k", "k2"); outcome == record.OutcomeAcknowledged {
		b.events[len(b.events)-1].Versions = []string{earlierVersion, laterVersion}
	}
	entries := []string{"k=" + earlierVersion, "k2=" + readVersion}
	b.read(scan, "b", entries...)
	b.finish(nil, entries...)
	for _, event := range b.events {
		for i := range event.Entries {
			event.Entries[i].WriteID = earlierVersion
		}
	}
}

const (
	get, scan, watch = record.KindGet, record.KindScan, record.KindWatch
	noViolation      = Promise("")
)

var testCases = []struct {
	name     string
	expected Promise
	build    func(*builder)
}{
	{"stale reads", noViolation, func(b *builder) {
		b.write("a", "v1", "k")
		b.write("a", "v2", "k", "k2")
		b.read(get, "b", "k")
		b.read(scan, "b", "k=v1")
		b.read(scan, "b", "k=v2", "k2=v2")
		b.finish(nil, "k=v2", "k2=v2")
	}},
	{"the keys of a batch have different times", noViolation, func(b *builder) {
		b.writeBatchWithTwoTimes(record.OutcomeAcknowledged, laterVersion)
	}},
	{"the keys of an unacknowledged batch have different times", noViolation, func(b *builder) {
		b.writeBatchWithTwoTimes(record.OutcomeUnknown, laterVersion)
	}},
	{"a key of a batch has another version than in the response", ValuesAuthentic, func(b *builder) {
		b.writeBatchWithTwoTimes(record.OutcomeAcknowledged, "3"+blockSuffix)
	}},
	{"the keys of an unacknowledged batch are from different blocks", ValuesAuthentic, func(b *builder) {
		b.writeBatchWithTwoTimes(record.OutcomeUnknown, laterVersion+"f")
	}},
	{"a wiped peer lacks a write whose holder is across a partition", noViolation, func(b *builder) {
		b.wipeAfterWrite(true, record.Event{Side: []string{"b"}})
		b.read(scan, "c", "k2=v2") // v2 does not depend on v1.
		b.finish(nil, "k=v1", "k2=v2")
	}},
	{"a wiped peer lacks a write whose holder is down", noViolation, func(b *builder) {
		b.wipeAfterWrite(true, record.Event{Node: "b", Name: "kill"})
		b.finish(nil, "k=v1", "k2=v2")
	}},
	{"a wiped peer loses an excused write again", MonotonicReads, func(b *builder) {
		b.wipeAfterWrite(true, record.Event{Side: []string{"b"}})
		b.read(get, "a", "k=v1")
		b.read(get, "a", "k")
		b.finish(nil, "k=v1", "k2=v2")
	}},
	{"an excused write never returns", WritesSurvive, func(b *builder) {
		b.wipeAfterWrite(true, record.Event{Side: []string{"b"}})
		b.finish(nil, "k2=v2")
	}},
	{"a wiped peer lacks a write whose holder is on its side", WritesSurvive, func(b *builder) {
		b.wipeAfterWrite(true, record.Event{Side: []string{"a", "b"}})
		b.finish(nil, "k=v1", "k2=v2")
	}},
	{"a fleet with a relay has no excuse", WritesSurvive, func(b *builder) {
		b.wipeAfterWrite(false, record.Event{Side: []string{"b"}})
		b.finish(nil, "k=v1", "k2=v2")
	}},
	{"independent writes arrive in either order", noViolation, func(b *builder) {
		b.write("a", "v1", "k1")
		b.write("b", "v2", "k2")
		b.read(scan, "c", "k2=v2")
		b.finish(nil, "k1=v1", "k2=v2")
	}},
	{"a read that overlaps a scan is older", noViolation, func(b *builder) {
		b.write("a", "v1", "k")
		b.write("a", "v2", "k")
		start := b.now
		b.read(get, "b", "k=v1")
		b.read(scan, "b", "k=v2").Start = start
		b.finish(nil, "k=v2")
	}},
	{"a watch event is overtaken by a get", noViolation, func(b *builder) {
		b.read(record.KindWatchStart, "b")
		b.write("a", "v1", "k")
		b.write("a", "v2", "-k")
		b.read(get, "b", "-k=v2")
		b.read(watch, "b", "k=v1")
		b.read(watch, "b", "-k=v2")
		b.read(scan, "b")
		b.finish(nil)
	}},
	{"writes without a response take effect or not", noViolation, func(b *builder) {
		b.write("a", "v1", "k1", "k2", "k3")
		b.send("a", "v2", record.OutcomeUnknown, "k1")
		b.send("a", "v3", record.OutcomeUnknown, "k2")
		b.send("a", "v4", record.OutcomeUnknown, "-k3")
		b.read(get, "b", "-k3=v4")
		b.finish(nil, "k1=v2", "k2=v1")
	}},
	{"an offline edit is kept as a conflict", noViolation, func(b *builder) {
		b.writeOffline()
		b.finish(map[string][]string{"k": {"v2", "v1"}}, "k=v2")
	}},

	{"an offline edit is dropped", WritesSurvive, func(b *builder) {
		b.writeOffline()
		b.finish(nil, "k=v2")
	}},
	{"a write is missing after a restart", WritesSurvive, func(b *builder) {
		b.write("a", "v1", "k")
		b.read(get, "a", "k")
		b.finish(nil, "k=v1")
	}},
	{"a write is missing at the end", WritesSurvive, func(b *builder) {
		b.write("a", "v1", "k")
		b.finish(nil)
	}},
	{"an older version wins", WritesSurvive, func(b *builder) {
		b.write("a", "v1", "k")
		b.write("b", "v2", "k")
		b.finish(nil, "k=v1")
	}},
	{"a deleted key returns", WritesSurvive, func(b *builder) {
		b.write("a", "v1", "k")
		b.write("a", "v2", "-k")
		b.finish(nil, "k=v1")
	}},
	{"an overwritten write is lost", WritesSurvive, func(b *builder) {
		b.write("a", "v1", "k")
		b.write("a", "v2", "k")
		b.writeCount--
		b.finish(nil, "k=v2")
	}},
	{"a write loses to a version that it saw", WritesSurvive, func(b *builder) {
		b.write("a", "v2", "k")
		b.write("b", "v0", "k2")
		b.read(get, "b", "k=v2")
		b.advance(time.Millisecond)
		b.write("b", "v1", "k")
		b.write("c", "v3", "k")
		b.finish(nil, "k=v3", "k2=v0")
	}},
	{"an imported key is lost", WritesSurvive, func(b *builder) {
		b.add(record.Event{Kind: record.KindImport, Node: "a", Count: 5})
		b.writeCount += 5
		b.finish(nil)
	}},
	{"a watcher misses a change", WritesSurvive, func(b *builder) {
		b.read(record.KindWatchStart, "b")
		b.write("a", "v1", "k")
		b.finish(nil, "k=v1")
	}},

	{"a write is visible without its predecessor", CausallyClosed, func(b *builder) {
		b.write("a", "v1", "k1")
		b.write("a", "v2", "k2")
		b.read(scan, "b", "k2=v2")
		b.finish(nil, "k1=v1", "k2=v2")
	}},
	{"a dependency through a third node is missing", CausallyClosed, func(b *builder) {
		b.write("a", "v1", "k1")
		b.write("a", "v2", "k2")
		b.read(get, "b", "k2=v2")
		b.write("b", "v3", "k3")
		b.read(watch, "c", "k3=v3")
		b.read(get, "c", "k1")
		b.finish(nil, "k1=v1", "k2=v2", "k3=v3")
	}},
	{"half of a batch is visible", CausallyClosed, func(b *builder) {
		b.write("a", "v1", "k1")
		b.write("a", "v2", "-k1", "k2")
		b.read(scan, "b", "k1=v1", "k2=v2")
		b.finish(nil, "k2=v2")
	}},
	{"a superseded version stays a conflict", CausallyClosed, func(b *builder) {
		b.write("a", "v1", "k")
		b.read(get, "b", "k=v1")
		b.write("b", "v2", "k")
		b.finish(map[string][]string{"k": {"v2", "v1"}}, "k=v2")
	}},

	{"a get goes backwards", MonotonicReads, func(b *builder) {
		b.write("a", "v1", "k")
		b.write("a", "v2", "k")
		b.read(get, "b", "k=v2")
		b.read(get, "b", "k=v1")
		b.finish(nil, "k=v2")
	}},
	{"a wiped node answers before it has caught up", MonotonicReads, func(b *builder) {
		b.write("a", "v1", "k")
		b.read(scan, "b", "k=v1")
		b.add(record.Event{Kind: record.KindDisk, Node: "b"})
		b.read(scan, "b")
		b.finish(nil, "k=v1")
	}},
	{"a watcher sees a put after its delete", MonotonicReads, func(b *builder) {
		b.write("a", "v1", "k")
		b.write("a", "v2", "-k")
		b.read(watch, "b", "-k=v2")
		b.read(watch, "b", "k=v1")
		b.finish(nil)
	}},

	{"a refused write is visible", ValuesAuthentic, func(b *builder) {
		b.send("a", "v1", record.OutcomeRefused, "k")
		b.finish(nil, "k=v1")
	}},
	{"a value is corrupt", ValuesAuthentic, func(b *builder) {
		b.write("a", "v1", "k")
		b.read(get, "b", "k=v1").Entries[0].WriteID = record.CorruptWriteID
		b.finish(nil, "k=v1")
	}},
	{"a tombstone was never written", ValuesAuthentic, func(b *builder) {
		b.read(get, "b", "-k=v1")
		b.finish(nil)
	}},

	{"a block is a duplicate", NoRepeatedWork, func(b *builder) {
		b.write("a", "v1", "k")
		status := b.finish(nil, "k=v1")["b status"].Status
		status.BlocksReceived, status.BlocksDuplicate = 2, 1
	}},
	{"a block is discarded and received again after a restart", NoRepeatedWork, func(b *builder) {
		b.write("a", "v1", "k")
		b.sample("b", record.Status{ProcessStart: 1, BlocksReceived: 1})
		b.finish(nil, "k=v1")["b status"].Status.BlocksReceived = 1
	}},
	{"a block is merged again after a restart", NoRepeatedWork, func(b *builder) {
		b.write("a", "v1", "k")
		b.sample("b", record.Status{ProcessStart: 1, MergedBlocks: 1, BlocksMerged: 1})
		b.finish(nil, "k=v1")["b status"].Status.BlocksMerged = 1
	}},
	{"a restart loses merged blocks", NoRepeatedWork, func(b *builder) {
		b.write("a", "v1", "k")
		b.sample("b", record.Status{ProcessStart: 1, MergedBlocks: 1})
		b.sample("b", record.Status{ProcessStart: 2})
		b.finish(nil, "k=v1")
	}},

	{"a snapshot hides a second merge", NoRepeatedWork, func(b *builder) {
		b.write("a", "v1", "k")
		status := b.finish(nil, "k=v1")["b status"].Status
		status.BlocksSkipped, status.BlocksMerged = 1, 1
	}},
	{"counters continue across a rebuild", noViolation, func(b *builder) {
		b.write("a", "v1", "k")
		b.add(record.Event{Kind: record.KindDisk, Node: "b", Name: record.DiskRebuilt})
		b.sample("b", record.Status{ProcessStart: 9, BlocksMerged: 5})
		b.finish(nil, "k=v1")["b status"].Status.BlocksMerged = 7
	}},
	{"a block is merged twice after a rebuild", NoRepeatedWork, func(b *builder) {
		b.write("a", "v1", "k")
		b.add(record.Event{Kind: record.KindDisk, Node: "b", Name: record.DiskRebuilt})
		b.sample("b", record.Status{ProcessStart: 9, BlocksMerged: 5})
		b.finish(nil, "k=v1")["b status"].Status.BlocksMerged = 8
	}},
	{"a local write hides a refetch", NoRepeatedWork, func(b *builder) {
		b.write("a", "v1", "k")
		b.write("b", "v2", "k")
		b.finish(nil, "k=v2")["b status"].Status.BlocksReceived = 2
	}},
	{"a snapshot contains a staged block", noViolation, func(b *builder) {
		b.write("a", "v1", "k")
		b.write("a", "v2", "k")
		status := b.finish(nil, "k=v2")["b status"].Status
		status.BlocksReceived, status.BlocksSkipped, status.StagedBlocksSkipped = 1, 2, 1
	}},
	{"a snapshot drops staged blocks that it does not contain", NoRepeatedWork, func(b *builder) {
		b.write("a", "v1", "k")
		b.write("a", "v2", "k")
		b.write("a", "v3", "k")
		status := b.finish(nil, "k=v3")["b status"].Status
		status.BlocksReceived, status.BlocksSkipped, status.StagedBlocksSkipped = 4, 1, 2
	}},
	{"a snapshot download starts over", NoRepeatedWork, func(b *builder) {
		b.sample("b", record.Status{ProcessStart: 1, SnapshotBytes: 9})
		b.sample("b", record.Status{ProcessStart: 2, SnapshotBytes: 3})
		b.finish(nil)["b status"].Status.PrunedBlocks = 1
	}},
	{"blocks overtake a download, which is then discarded", NoRepeatedWork, func(b *builder) {
		b.sample("b", record.Status{SnapshotBytes: 9})
		b.sample("b", record.Status{MergedBlocks: 1})
		b.finish(nil)
	}},
	{"a second snapshot is sampled between its switch and its removal", noViolation, func(b *builder) {
		b.sample("b", record.Status{SnapshotBytes: 9})
		b.sample("b", record.Status{SnapshotBytes: 3, PrunedBlocks: 1, IsInstalling: true})
		b.finish(nil)["b status"].Status.PrunedBlocks = 1
	}},
	{"a snapshot download resumes, and ends a watch", noViolation, func(b *builder) {
		b.sample("b", record.Status{ProcessStart: 1, SnapshotBytes: 9})
		b.sample("b", record.Status{ProcessStart: 2, SnapshotBytes: 9})
		b.add(record.Event{Kind: record.KindWatchExpired, Node: "b"})
		b.finish(nil)["b status"].Status.PrunedBlocks = 1
	}},
	{"a watch cursor expires twice for one prune", WritesSurvive, func(b *builder) {
		b.sample("b", record.Status{PrunedBlocks: 1})
		b.add(record.Event{Kind: record.KindWatchExpired, Node: "b"})
		b.add(record.Event{Kind: record.KindWatchExpired, Node: "b"})
		b.finish(nil)["b status"].Status.PrunedBlocks = 1
	}},

	{"a normal restart recovers", WritesSurvive, func(b *builder) {
		b.sample("b", record.Status{ProcessStart: 1})
		b.add(record.Event{Kind: record.KindStatus, Node: "b", Status: &record.Status{ProcessStart: 2, State: "recovering"}})
		b.finish(nil)
	}},
	{"a replaced disk recovers", noViolation, func(b *builder) {
		b.sample("b", record.Status{ProcessStart: 1})
		b.add(record.Event{Kind: record.KindDisk, Node: "b"})
		b.add(record.Event{Kind: record.KindStatus, Node: "b", Status: &record.Status{ProcessStart: 2, State: "recovering"}})
		b.finish(nil)
	}},

	{"of two writes with one condition, the second is refused", noViolation, func(b *builder) {
		b.write("a", "v1", "k")
		b.sendIfMatch("a", "v2", "v1", record.OutcomeAcknowledged)
		b.sendIfMatch("a", "v3", "v1", record.OutcomeRefused)
		b.read(get, "a", "k=v2")
		b.read(get, "b", "k=v2").Name = "v2"
		b.finish(nil, "k=v2")
	}},
	{"a condition passes on a version older than one that was read", OptionsHold, func(b *builder) {
		b.write("a", "v1", "k")
		b.write("a", "v2", "k")
		b.read(get, "b", "k=v2")
		b.sendIfMatch("b", "v3", "v1", record.OutcomeAcknowledged)
		b.finish(nil, "k=v3")
	}},
	{"two concurrent writes pass one condition", OptionsHold, func(b *builder) {
		b.write("a", "v1", "k")
		firstResult := b.sendIfMatch("a", "v2", "v1", record.OutcomeAcknowledged)
		firstResult.End = b.sendIfMatch("a", "v3", "v1", record.OutcomeAcknowledged).End
		b.finish(nil, "k=v3")
	}},
	{"a condition that holds is refused", OptionsHold, func(b *builder) {
		b.write("a", "v1", "k")
		b.sendIfMatch("a", "v2", "v1", record.OutcomeRefused)
		b.read(get, "a", "k=v1")
		b.finish(nil, "k=v1")
	}},
	{"a read after a block lacks that block's dependency", OptionsHold, func(b *builder) {
		b.write("a", "v1", "k1")
		b.write("a", "v2", "k2")
		b.read(get, "b", "k1").Name = "v2"
		b.finish(nil, "k1=v1", "k2=v2")
	}},
	{"an offline tablet reports that a relay has its write", OptionsHold, func(b *builder) {
		b.writeOffline()
		for _, event := range b.events {
			event.IsOnRelay = event.Kind == record.KindWriteResult
		}
		b.finish(map[string][]string{"k": {"v2", "v1"}}, "k=v2")
	}},

	{"heads differ", Convergence, func(b *builder) { b.finish(nil)["c status"].Status.HeadsDigest = "other" }},
	{"a node is not ready", Convergence, func(b *builder) { b.finish(nil)["c status"].Status.State = "joining" }},
	{"states differ under equal heads", Convergence, func(b *builder) { b.finish(nil)["c final"].Final.Digest = "other" }},
	{"convergence is late", Convergence, func(b *builder) {
		event := b.finish(nil)["c status"]
		event.End = event.End.Add(ConvergenceTimeout)
	}},

	{"a process crashes", RunCompleted, func(b *builder) {
		b.add(record.Event{Kind: record.KindFailure, Node: "a"})
		b.finish(nil)
	}},
	{"the run is incomplete", RunCompleted, func(*builder) {}},
	{"a machine's record is missing", RunCompleted, func(b *builder) {
		b.events[0].Run.MachineCount = 2
		b.finish(nil)
	}},
}

func TestCheckReportsExactlyTheViolatedPromise(t *testing.T) {
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			b := newBuilder()
			b.writeCount = 1 // The genesis block.
			b.events[0].Run.SeedBlocks = 1
			for _, disk := range b.events[1:] {
				disk.Count = 1
			}
			testCase.build(b)
			verdicts := Check(b.events).Verdicts
			for _, promise := range slices.Sorted(maps.Keys(verdicts)) {
				if verdict := verdicts[promise]; (verdict.ViolationCount > 0) != (promise == testCase.expected) {
					t.Errorf("%q has %d violations: %q", promise, verdict.ViolationCount, verdict.Examples)
				}
			}
		})
	}
}
