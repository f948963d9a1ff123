package checker

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/norvane/dagkv/internal/testkit/fleet/record"
)

// rank is the position of a version in the bytewise order of all versions. Zero is "no version".
type rank int32

type write struct {
	index      int
	id         string
	node       *node
	start, end record.Time
	outcome    record.Outcome
	// version is known if the write was acknowledged, or was read afterwards.
	version string
	rank    rank
	// versionByKey overrides version for the keys of a batch, which may have different times. rankByKey has their ranks.
	versionByKey map[*key]string
	rankByKey    map[*key]rank
	operations   []operation
	// The write depends on dependencies.writes[:dependencyCount].
	dependencies    *knownWrites
	dependencyCount int
	// ifVersion is the version of the If-Match header, if there was one.
	ifVersion                    string
	isConditionFailed, isOnRelay bool
}

func (w *write) getRank(k *key) rank { return cmp.Or(w.rankByKey[k], w.rank) }

func (w *write) getVersion(k *key) string { return cmp.Or(w.versionByKey[k], w.version) }

func (w *write) setVersion(k *key, version string) {
	if w.versionByKey == nil {
		w.versionByKey, w.rankByKey = map[*key]string{}, map[*key]rank{}
	}
	w.versionByKey[k] = version
}

// getBlockSuffix returns the part of version that follows its time, and names its block.
func getBlockSuffix(version string) string {
	const hashDigits = 16
	return version[max(0, len(version)-hashDigits):]
}

type operation struct {
	key      *key
	isDelete bool
}

type key struct {
	index  int
	name   string
	seeded bool
	// puts and deletes exclude refused writes.
	puts, deletes []*write
	// liveWrites are the key's live versions in the final state.
	liveWrites []*write
}

// observation is an entry of a read, resolved against the writes.
type observation struct {
	key       *key
	rank      rank
	isPresent bool
	// write is nil for an absent key, a bulk value, and a delete whose response was lost.
	write *write
}

type read struct {
	event        *record.Event
	observations []observation
	// after is the write that the after parameter named, or nil.
	after *write
}

type node struct {
	record.Node
	writes []*write
	reads  []read
	// statusEvents holds the node's status and disk events.
	statusEvents []*record.Event
	// expiryIndexes has the length of statusEvents at each expiry of the watch cursor.
	expiryIndexes  []int
	offlinePeriods []*record.Event
	final          *record.Event
	accessEvents   []*record.Event
	known          *knownWrites
	unlinkedSteps  []step
	// replacements lists the new disks that have excused writes.
	replacements []*replacement
}

// history is a record indexed for checking.
type history struct {
	result     *Result
	nodes      []*node
	nodeByName map[string]*node
	writes     []*write
	writeByID  map[string]*write
	keyByName  map[string]*key
	// keysByPrefix has an element for each prefix that was scanned.
	keysByPrefix map[string][]*key
	// versions is sorted and indexed by rank.
	versions      []string
	rankByVersion map[string]rank
	// bulkKeyCount and bulkBlockCount cover the initial dataset and all imports.
	bulkKeyCount, bulkBlockCount uint64
	faultsEndTime                record.Time
	faults                       []*record.Event
	hasNoRelay                   bool
	knownListCount               int
}

func buildHistory(events []*record.Event, result *Result) *history {
	h := &history{
		result:       result,
		nodeByName:   map[string]*node{},
		writeByID:    map[string]*write{},
		keyByName:    map[string]*key{},
		keysByPrefix: map[string][]*key{},
	}
	h.addMachines(events)
	for _, event := range events {
		h.addEvent(event)
	}
	h.rankVersions(events)
	h.indexWrites()
	h.resolveReads()
	return h
}

func (h *history) addMachines(events []*record.Event) {
	seenMachines := map[int]bool{}
	machineCount := 1
	for _, event := range events {
		if event.Kind != record.KindRun || seenMachines[event.Run.MachineIndex] {
			continue
		}
		seenMachines[event.Run.MachineIndex] = true
		machineCount, h.hasNoRelay = event.Run.MachineCount, event.Run.HasNoRelay
		h.bulkKeyCount, h.bulkBlockCount = event.Run.SeedKeys, event.Run.SeedBlocks
		for _, description := range event.Run.Nodes {
			n := &node{Node: description}
			h.nodes = append(h.nodes, n)
			h.nodeByName[n.Name] = n
		}
	}
	h.result.addChecks(RunCompleted, len(h.nodes))
	if len(seenMachines) != machineCount {
		h.result.addViolation(RunCompleted, "the record covers %d of %d machines", len(seenMachines), machineCount)
	}
}

func (h *history) addEvent(event *record.Event) {
	n := h.nodeByName[event.Node]
	switch event.Kind {
	case record.KindWrite:
		w := &write{index: len(h.writes), id: event.Name, node: n, start: event.End, outcome: record.OutcomeUnknown, ifVersion: event.Version}
		for _, recorded := range event.Operations {
			k := h.getKey(recorded.Key)
			k.seeded = k.seeded || recorded.Seeded
			w.operations = append(w.operations, operation{key: k, isDelete: recorded.Delete})
		}
		h.writes = append(h.writes, w)
		h.writeByID[w.id] = w
		n.writes = append(n.writes, w)
	case record.KindWriteResult:
		w := h.writeByID[event.Name]
		w.end, w.outcome, w.version = event.End, event.Outcome, event.Version
		w.isConditionFailed, w.isOnRelay = event.IsConditionFailed, event.IsOnRelay
		for index, version := range event.Versions {
			if version != w.version {
				w.setVersion(w.operations[index].key, version)
			}
		}
	case record.KindImport:
		h.bulkKeyCount += event.Count
		h.bulkBlockCount += event.Count + event.OverwriteCount
	case record.KindGet, record.KindScan, record.KindWatchStart, record.KindWatch:
		n.reads = append(n.reads, read{event: event, after: h.writeByID[event.Name]})
	case record.KindStatus, record.KindDisk:
		n.statusEvents = append(n.statusEvents, event)
	case record.KindWatchExpired:
		n.expiryIndexes = append(n.expiryIndexes, len(n.statusEvents))
	case record.KindFault:
		h.faults = append(h.faults, event)
		if event.Name == record.FaultOffline {
			n.offlinePeriods = append(n.offlinePeriods, event)
		}
	case record.KindFinal:
		n.final = event
	case record.KindGrant, record.KindRefusal:
		n.accessEvents = append(n.accessEvents, event)
	case record.KindFaultsEnded:
		h.faultsEndTime = event.End
	case record.KindFailure:
		h.result.addViolation(RunCompleted, "%s %s: %s", formatTime(event.End), event.Node, event.Message)
	case record.KindRun:
		for _, description := range event.Run.Nodes {
			h.nodeByName[description.Name].discardLastCounters()
		}
	case record.KindPhase, record.KindDuration:
	}
}

func (h *history) getKey(name string) *key {
	k := h.keyByName[name]
	if k == nil {
		k = &key{index: len(h.keyByName), name: name}
		h.keyByName[name] = k
	}
	return k
}

// rankVersions also takes the version of each write whose response was lost from the first read of it.
func (h *history) rankVersions(events []*record.Event) {
	h.rankByVersion = map[string]rank{"": 0}
	lostWriteByBlock := map[string]*write{}
	for _, event := range events {
		h.rankByVersion[event.Version] = 0
		for _, version := range event.Versions {
			h.rankByVersion[version] = 0
		}
		for _, entry := range event.Entries {
			h.rankByVersion[entry.Version] = 0
			if w := h.writeByID[entry.WriteID]; w != nil && w.outcome == record.OutcomeUnknown && w.version == "" {
				w.version, lostWriteByBlock[getBlockSuffix(entry.Version)] = entry.Version, w
			}
		}
	}
	for _, event := range events {
		for _, entry := range event.Entries {
			h.addReadVersion(lostWriteByBlock, entry.Key, entry.Version)
		}
		if event.Final != nil {
			for name, versions := range event.Final.Conflicts {
				for _, version := range versions {
					h.addReadVersion(lostWriteByBlock, name, version)
				}
			}
		}
	}
	h.versions = slices.Sorted(maps.Keys(h.rankByVersion))
	for index, version := range h.versions {
		h.rankByVersion[version] = rank(index)
	}
}

// addReadVersion notes the first version that was read for a key of a write whose response was lost.
// The keys that were never read get the least of those versions.
func (h *history) addReadVersion(lostWriteByBlock map[string]*write, name, version string) {
	if w := lostWriteByBlock[getBlockSuffix(version)]; w != nil && w.versionByKey[h.getKey(name)] == "" {
		w.setVersion(h.getKey(name), version)
		w.version, h.rankByVersion[version] = min(w.version, version), 0
	}
}

func (h *history) indexWrites() {
	for _, w := range h.writes {
		if w.outcome == record.OutcomeRefused {
			continue
		}
		w.rank = h.rankByVersion[w.version]
		for k, version := range w.versionByKey {
			w.rankByKey[k] = h.rankByVersion[version]
		}
		for _, op := range w.operations {
			if op.isDelete {
				op.key.deletes = append(op.key.deletes, w)
			} else {
				op.key.puts = append(op.key.puts, w)
			}
		}
	}
}

func (h *history) resolveReads() {
	for _, n := range h.nodes {
		for index, r := range n.reads {
			n.reads[index].observations = h.resolveEntries(r.event)
		}
	}
	for _, n := range h.nodes {
		for _, r := range n.reads {
			if _, isIndexed := h.keysByPrefix[r.event.Prefix]; !isIndexed && isScan(r.event) {
				h.keysByPrefix[r.event.Prefix] = h.listKeys(r.event.Prefix)
			}
		}
	}
}

func isScan(event *record.Event) bool {
	return event.Kind == record.KindScan || event.Kind == record.KindWatchStart
}

func (h *history) listKeys(prefix string) []*key {
	var keys []*key
	for name, k := range h.keyByName {
		if strings.HasPrefix(name, prefix) {
			keys = append(keys, k)
		}
	}
	return keys
}

// resolveEntries finds the write behind each entry, and reports entries that no write explains.
func (h *history) resolveEntries(event *record.Event) []observation {
	h.result.addChecks(ValuesAuthentic, len(event.Entries))
	observations := make([]observation, len(event.Entries))
	for index, entry := range event.Entries {
		o := observation{key: h.getKey(entry.Key), rank: h.rankByVersion[entry.Version], isPresent: entry.WriteID != ""}
		isExplained := true
		switch {
		case entry.Version == "":
			if entry.Seeded {
				h.result.addViolation(WritesSurvive, "%s %s lacks key %q of the initial dataset", formatTime(event.End), event.Node, entry.Key)
			}
		case entry.WriteID == record.BulkWriteID:
			isExplained = entry.Seeded
		case entry.WriteID == "":
			o.write = o.key.findDelete(o.rank)
			isExplained = o.write != nil || o.key.findDelete(0) != nil
		default:
			w := h.writeByID[entry.WriteID]
			isExplained = w != nil && w.getRank(o.key) == o.rank && slices.Contains(w.operations, operation{key: o.key})
			if isExplained {
				o.write = w
			}
		}
		if !isExplained {
			h.result.addViolation(ValuesAuthentic, "%s %s returned key %q at version %s with write ID %q, which matches no accepted write",
				formatTime(event.End), event.Node, entry.Key, entry.Version, entry.WriteID)
		}
		observations[index] = o
	}
	return observations
}

func (k *key) findDelete(expected rank) *write {
	for _, w := range k.deletes {
		if w.getRank(k) == expected {
			return w
		}
	}
	return nil
}

// mayBeDeleted reports whether a delete at or above minimum, sent before deadline, could be the winner of k.
func (k *key) mayBeDeleted(minimum rank, deadline record.Time) bool {
	return slices.ContainsFunc(k.deletes, func(w *write) bool {
		return (w.rank == 0 || w.getRank(k) >= minimum) && w.start <= deadline.Add(clockTolerance)
	})
}
