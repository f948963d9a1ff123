package documenttest

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/norvane/dagkv"
)

// writerPrefix starts the name of the member that only one writer patches. Its value is the index of that writer's latest patch.
const writerPrefix = "writer-"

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
	// times has the stamps that the patch stored. It is nil if the history lacks the patch.
	times map[string]uint64
}

type readCall struct {
	call
	members members
}

type stampedValue struct {
	rank  uint32
	time  uint64
	value string
}

func compareStampedValues(a, b stampedValue) int {
	// A removal is below every value.
	return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.time, b.time),
		cmp.Compare(strings.TrimPrefix(a.value, "null"), strings.TrimPrefix(b.value, "null")))
}

// getStampedMembers returns no members for a patch that was not stored.
func (p *patchCall) getStampedMembers() stampedMembers {
	stamped := stampedMembers{}
	if p.times != nil {
		for name, value := range p.members {
			stamped[name] = stampedValue{p.ranks[name], p.times[name], value}
		}
	}
	return stamped
}

// keyRecord has the calls of one key. Each writer's patches are in the order in which it sent them.
type keyRecord struct {
	patches []*patchCall
	reads   []readCall
}

// assignTimes takes each patch's times from the lowest version that names it, which is the one that the patch wrote.
func (r *keyRecord) assignTimes(t *testing.T, history []dagkv.KeyVersion) {
	t.Helper()
	patches := map[string]*patchCall{}
	for _, patch := range r.patches {
		patches[patch.writer+"="+patch.members[patch.writer]] = patch
	}
	slices.SortFunc(history, func(a, b dagkv.KeyVersion) int { return cmp.Compare(a.Version, b.Version) })
	for _, version := range history {
		var stored struct {
			Stamps struct {
				Times map[string]uint64 `json:"times"`
			} `json:"_dagkv"`
		}
		values, err := parseMembers(version.Value)
		requireNoError(t, err, json.Unmarshal(version.Value, &stored))
		for name, value := range values {
			if patch := patches[name+"="+value]; patch != nil && patch.times == nil {
				patch.times = stored.Stamps.Times
				if patch.isRefused || patch.version != "" && patch.version != version.Version {
					t.Fatalf("patch %+v first appears in version %s", patch, version.Version)
				}
			}
		}
	}
	for _, patch := range r.patches {
		if patch.version != "" && patch.times == nil {
			t.Fatalf("the history lacks the acknowledged patch %+v", patch)
		}
	}
}

// stampedMembers maps each name to its greatest stamped value.
type stampedMembers map[string]stampedValue

func (m stampedMembers) merge(other stampedMembers) {
	for name, candidate := range other {
		if compareStampedValues(candidate, m[name]) > 0 {
			m[name] = candidate
		}
	}
}

func (m stampedMembers) listValues() members {
	values := members{}
	for name, member := range m {
		if member.value != "null" {
			values[name] = member.value
		}
	}
	return values
}

// mergeAllPatches returns the expected final document.
func (r *keyRecord) mergeAllPatches() members {
	merged := stampedMembers{}
	for _, patch := range r.patches {
		merged.merge(patch.getStampedMembers())
	}
	return merged.listValues()
}

// observation is a call with the members that it read or stored.
type observation struct {
	call
	members stampedMembers
	// patch is nil for a read.
	patch *patchCall
}

// checkReads requires that each read is exactly the merge of the patches that it names. A writer's patches
// are causally ordered, so a gap-free history has all of them up to the one that the writer's member names.
func (r *keyRecord) checkReads(t *testing.T) (observations []observation) {
	t.Helper()
	latest, prefixes := map[string]stampedMembers{}, map[string]stampedMembers{}
	for _, patch := range r.patches {
		merged := patch.getStampedMembers()
		merged.merge(latest[patch.writer])
		latest[patch.writer], prefixes[patch.writer+"="+patch.members[patch.writer]] = merged, merged
	}
	for _, read := range r.reads {
		merged := stampedMembers{}
		for name, value := range read.members {
			merged.merge(prefixes[name+"="+value])
		}
		if expected := merged.listValues(); !maps.Equal(read.members, expected) {
			t.Fatalf("read %+v differs from the merge of the patches that it names: %v", read, expected)
		}
		observations = append(observations, observation{call: read.call, members: merged})
	}
	return observations
}

// checkCalls checks each call against all that its node had acknowledged, refused or shown before the call started.
func (r *keyRecord) checkCalls(t *testing.T) {
	t.Helper()
	byStart := r.checkReads(t)
	for _, patch := range r.patches {
		if patch.isRefused {
			// The refusal shows that the node has a status of a higher rank.
			byStart = append(byStart, observation{patch.call, stampedMembers{"status": {rank: patch.ranks["status"] + 1}}, patch})
		} else if patch.version != "" {
			byStart = append(byStart, observation{patch.call, patch.getStampedMembers(), patch})
		}
	}
	slices.SortFunc(byStart, func(a, b observation) int { return cmp.Compare(a.start, b.start) })
	byEnd := slices.SortedFunc(slices.Values(byStart), func(a, b observation) int { return cmp.Compare(a.end, b.end) })
	lowerBounds := map[string]stampedMembers{}
	for _, current := range byStart {
		if lowerBounds[current.node] == nil {
			lowerBounds[current.node] = stampedMembers{}
		}
		for ; byEnd[0].end < current.start; byEnd = byEnd[1:] {
			lowerBounds[byEnd[0].node].merge(byEnd[0].members)
		}
		for name, previous := range lowerBounds[current.node] {
			member, isPresent := current.members[name]
			switch order := compareStampedValues(member, previous); {
			case current.patch == nil && order < 0:
				t.Fatalf("member %q went back from %+v to %+v in read %+v", name, previous, member, current.call)
			case current.patch != nil && !current.patch.isRefused && isPresent && order <= 0:
				t.Fatalf("member %q is %+v in patch %+v, which does not beat the earlier %+v", name, member, current.call, previous)
			}
		}
	}
}
