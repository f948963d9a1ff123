package documenttest

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/json"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/norvane/dagkv"
)

// writerPrefix starts the name of the member that only one writer patches. Its value is the index of that writer's latest patch.
const writerPrefix = "writer-"

// counterName is the member to which each patch adds 1.
const counterName = "count"

// members maps each name to its JSON text.
type members map[string]string

func parseMembers(object []byte) (members, error) {
	var raw map[string]json.RawMessage
	err := json.Unmarshal(object, &raw)
	parsed := members{}
	for name, value := range raw {
		parsed[name] = string(value)
	}
	return parsed, err
}

// call is a request and its response. start and end come from one counter, so no check depends on a clock.
type call struct {
	node, key  string
	start, end int64
}

type patchCall struct {
	call
	writer  string
	members members
	ranks   map[string]uint32
	// version is set if the patch was acknowledged. With neither it nor isRefused, the outcome is unknown.
	version   dagkv.Version
	isRefused bool
	// past has the writers' members that the patch stored, which name the patches that it has seen. It is nil if the history lacks the patch.
	past writerIndexes
	// time and writerID are those of its dot.
	time     uint64
	writerID []byte

	// The remaining fields cover the stored patches of the writer up to this one. latest has the last one of each member.
	count  int
	latest map[string]*patchCall
}

// writerIndexes has the index of each writer's latest patch.
type writerIndexes map[string]int

func parseWriterIndexes(values members) writerIndexes {
	indexes := writerIndexes{}
	for name, value := range values {
		if strings.HasPrefix(name, writerPrefix) {
			indexes[name], _ = strconv.Atoi(value)
		}
	}
	return indexes
}

func (p *patchCall) hasSeen(other *patchCall) bool {
	return p.past[other.writer] >= other.past[other.writer]
}

type readCall struct {
	call
	members members
	// conflicts is nil for a scan, which does not list them.
	conflicts []dagkv.Conflict
}

// keyRecord has the calls of one key. Each writer's patches are in the order in which it sent them.
type keyRecord struct {
	patches []*patchCall
	reads   []readCall
	// stored finds a stored patch by its writer's member, and by each of its unique values.
	stored map[string]*patchCall
	// hasConcurrentEdit caches isConcurrentWithAnother.
	hasConcurrentEdit map[string]bool
}

// assignStamps takes each patch's past and dot from the lowest version that names it, which is the one that the patch wrote.
func (r *keyRecord) assignStamps(t *testing.T, history []dagkv.KeyVersion) {
	t.Helper()
	patches := map[string]*patchCall{}
	for _, patch := range r.patches {
		patches[patch.writer+"="+patch.members[patch.writer]] = patch
	}
	slices.SortFunc(history, func(a, b dagkv.KeyVersion) int { return cmp.Compare(a.Version, b.Version) })
	for _, version := range history {
		var stored struct {
			Stamps struct {
				Writers [][2]any            `json:"writers"`
				Dots    map[string][]uint64 `json:"dots"`
				Root    []uint64            `json:"root"`
			} `json:"_dagkv"`
		}
		values, err := parseMembers(version.Value)
		requireNoError(t, err, json.Unmarshal(version.Value, &stored))
		for name, value := range values {
			if patch := patches[name+"="+value]; patch != nil && patch.past == nil {
				dot, hasOwnDot := stored.Stamps.Dots[name]
				if !hasOwnDot {
					dot = stored.Stamps.Root
				}
				writerID, _ := stored.Stamps.Writers[dot[0]][0].(string)
				patch.past, patch.time = parseWriterIndexes(values), dot[1]
				patch.writerID, err = base64.RawURLEncoding.DecodeString(writerID)
				if requireNoError(t, err); patch.isRefused || patch.version != "" && patch.version != version.Version {
					t.Fatalf("patch %+v first appears in version %s", patch, version.Version)
				}
			}
		}
	}
	r.indexStoredPatches(t)
}

func (r *keyRecord) indexStoredPatches(t *testing.T) {
	t.Helper()
	r.stored, r.hasConcurrentEdit = map[string]*patchCall{}, map[string]bool{}
	previous := map[string]*patchCall{}
	for _, patch := range r.patches {
		if patch.past == nil {
			if patch.version != "" {
				t.Fatalf("the history lacks the acknowledged patch %+v", patch)
			}
			continue
		}
		patch.count, patch.latest = 1, map[string]*patchCall{}
		if earlier := previous[patch.writer]; earlier != nil {
			patch.count, patch.latest = earlier.count+1, maps.Clone(earlier.latest)
		}
		for name, value := range patch.members {
			patch.latest[name], r.stored[name+"="+value] = patch, patch
		}
		previous[patch.writer] = patch
	}
}

// merge is the expected result of some patches.
type merge struct {
	values members
	// losers has the edits of each member that no other edit of it has seen, apart from the winner.
	losers     map[string][]*patchCall
	statusRank uint32
}

// mergePatches returns the merge of each writer's patches up to its index. A writer's patches are causally ordered, so that is a gap-free history.
func (r *keyRecord) mergePatches(t *testing.T, indexes writerIndexes) merge {
	t.Helper()
	edits, count := map[string][]*patchCall{}, 0
	for writer, index := range indexes {
		last := r.stored[writer+"="+strconv.Itoa(index)]
		if last == nil {
			t.Fatalf("patch %d of %s was read, and is not in the history", index, writer)
		}
		for seenWriter, seenIndex := range last.past {
			if indexes[seenWriter] < seenIndex {
				t.Fatalf("the patches %v have a gap: patch %d of %s has seen %v", indexes, index, writer, last.past)
			}
		}
		for name, patch := range last.latest {
			edits[name] = append(edits[name], patch)
		}
		count += last.count
	}
	result := merge{values: members{}, losers: map[string][]*patchCall{}}
	if count > 0 {
		result.values[counterName] = strconv.Itoa(count)
	}
	for name, all := range edits {
		concurrent := slices.DeleteFunc(slices.Clone(all), func(patch *patchCall) bool {
			return slices.ContainsFunc(all, func(other *patchCall) bool { return other != patch && other.hasSeen(patch) })
		})
		slices.SortFunc(concurrent, func(a, b *patchCall) int {
			return cmp.Or(cmp.Compare(b.ranks[name], a.ranks[name]), cmp.Compare(b.time, a.time), bytes.Compare(b.writerID, a.writerID))
		})
		if value := concurrent[0].members[name]; value != "null" {
			result.values[name] = value
		}
		result.losers[name], result.statusRank = concurrent[1:], max(result.statusRank, concurrent[0].ranks[name])
	}
	return result
}

// mergeAllPatches returns the expected final document.
func (r *keyRecord) mergeAllPatches(t *testing.T) members {
	t.Helper()
	indexes := writerIndexes{}
	for _, patch := range r.patches {
		if patch.past != nil {
			indexes[patch.writer] = patch.past[patch.writer]
		}
	}
	return r.mergePatches(t, indexes).values
}

// isConcurrentWithAnother reports whether some edit of the member name is concurrent with the one that set value.
func (r *keyRecord) isConcurrentWithAnother(name, value string) bool {
	isConcurrent, found := r.hasConcurrentEdit[name+"="+value]
	if patch := r.stored[name+"="+value]; !found && patch != nil {
		isConcurrent = slices.ContainsFunc(r.patches, func(other *patchCall) bool {
			return other.past != nil && other.members[name] != "" && !other.hasSeen(patch) && !patch.hasSeen(other)
		})
		r.hasConcurrentEdit[name+"="+value] = isConcurrent
	}
	return isConcurrent
}

// checkConflicts requires that read reports each loser of expected, and no edit without a concurrent one.
func (r *keyRecord) checkConflicts(t *testing.T, read readCall, expected merge) {
	t.Helper()
	isReported := map[string]bool{}
	for _, conflict := range read.conflicts {
		name := strings.TrimPrefix(conflict.Path, "/")
		switch isReported[name+"="+string(conflict.Value)] = conflict.Kind != dagkv.ConflictTruncated; {
		case name == "", name == counterName, strings.HasPrefix(name, writerPrefix),
			conflict.Kind == dagkv.ConflictValue && !r.isConcurrentWithAnother(name, string(conflict.Value)):
			t.Fatalf("read %+v has the false conflict %s=%s", read.call, conflict.Path, conflict.Value)
		case conflict.Kind == dagkv.ConflictRemoved:
			isReported[name+"=null"] = true
		}
	}
	for name, losers := range expected.losers {
		for _, loser := range losers {
			if value := loser.members[name]; value != cmp.Or(read.members[name], "null") && !isReported[name+"="+value] {
				t.Fatalf("read %+v neither shows nor reports %s=%s", read.call, name, value)
			}
		}
	}
}

// observation is a call with the patches that it read, or on which it built.
type observation struct {
	call
	indexes writerIndexes
	// statusRank is that of the visible status. For a refused patch it is a lower bound.
	statusRank uint32
}

// checkReads requires that each read is exactly the merge of the patches that it names.
func (r *keyRecord) checkReads(t *testing.T) (observations []observation) {
	t.Helper()
	for _, read := range r.reads {
		indexes := parseWriterIndexes(read.members)
		expected := r.mergePatches(t, indexes)
		if !maps.Equal(read.members, expected.values) {
			t.Fatalf("read %+v has %v, and the merge of the patches that it names is %v", read.call, read.members, expected.values)
		}
		if read.conflicts != nil {
			r.checkConflicts(t, read, expected)
		}
		observations = append(observations, observation{read.call, indexes, expected.statusRank})
	}
	return observations
}

// checkCalls checks each call against all that its node had acknowledged, refused or shown before the call started.
func (r *keyRecord) checkCalls(t *testing.T) {
	t.Helper()
	byStart := r.checkReads(t)
	for _, patch := range r.patches {
		if patch.isRefused {
			byStart = append(byStart, observation{patch.call, nil, patch.ranks["status"] + 1})
		} else if patch.version != "" {
			byStart = append(byStart, observation{patch.call, patch.past, r.mergePatches(t, patch.past).statusRank})
		}
	}
	slices.SortFunc(byStart, func(a, b observation) int { return cmp.Compare(a.start, b.start) })
	byEnd := slices.SortedFunc(slices.Values(byStart), func(a, b observation) int { return cmp.Compare(a.end, b.end) })
	lowerBounds := map[string]*observation{}
	for _, current := range byStart {
		if lowerBounds[current.node] == nil {
			lowerBounds[current.node] = &observation{indexes: writerIndexes{}}
		}
		for ; byEnd[0].end < current.start; byEnd = byEnd[1:] {
			bound := lowerBounds[byEnd[0].node]
			bound.statusRank = max(bound.statusRank, byEnd[0].statusRank)
			for writer, index := range byEnd[0].indexes {
				bound.indexes[writer] = max(bound.indexes[writer], index)
			}
		}
		bound := lowerBounds[current.node]
		for writer, index := range bound.indexes {
			if current.indexes != nil && (current.indexes[writer] < index || current.statusRank < bound.statusRank) {
				t.Fatalf("call %+v went back from %+v", current, bound)
			}
		}
	}
}
