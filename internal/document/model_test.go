package document

import (
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

var seedCount = flag.Int("seeds", 500, "the number of histories of each mode of TestModel")

var modelMembers = []string{"status", "priority", "slot"}

// modelStamp is the oracle's record of one member. An empty value is a removed member.
type modelStamp struct {
	rank  uint32
	time  uint64
	value string
}

func compareStamps(a, b modelStamp) int {
	return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.time, b.time), cmp.Compare(a.value, b.value))
}

// modelOrigin names the put or the delete that a document started from. value is empty for a delete.
type modelOrigin struct {
	time  uint64
	value string
}

// modelWrite is one block: a put, a patch, a delete without a value, or a purge, which leaves no version.
type modelWrite struct {
	time, hash uint64
	value      []byte
	isPurge    bool
	superseded []int

	// The oracle reads only these fields, and never a stored value. inherited is the merged versions that a patch started from.
	origin    modelOrigin
	changes   map[string]modelStamp
	inherited []int
}

// modelReplica keeps only live versions and a context, as a pruned tablet does. Both hold indexes of model.writes.
type modelReplica struct {
	live, context map[int]bool
	clockOffset   int
	// shown has the successive stamps of each member.
	shown map[string][]modelStamp
}

type model struct {
	t      *testing.T
	seed   int
	random *rand.Rand
	writes []modelWrite
	// hasOnlyPatches says that no write follows the first put but patches, so that no edit may ever be hidden.
	hasOnlyPatches bool
}

// TestModel compares replicas that exchange blocks or state with an oracle that has every write.
func TestModel(t *testing.T) {
	for seed := range *seedCount {
		for _, hasOnlyPatches := range []bool{true, false} {
			(&model{t: t, seed: seed, random: rand.New(rand.NewPCG(uint64(seed), 0)), hasOnlyPatches: hasOnlyPatches}).runHistory()
		}
	}
}

func (m *model) runHistory() {
	replicas := make([]*modelReplica, 4)
	for i := range replicas {
		offset := []int{0, 0, -50, 1000}[m.random.IntN(4)]
		replicas[i] = &modelReplica{live: map[int]bool{}, context: map[int]bool{}, clockOffset: offset, shown: map[string][]modelStamp{}}
	}
	if m.hasOnlyPatches || m.random.IntN(2) == 0 {
		m.writes = append(m.writes, m.makePut(1))
		for _, replica := range replicas {
			m.mergeBlock(replica, 0)
		}
	}
	for now := 1; now <= 60; now++ {
		order := m.random.Perm(len(replicas))
		replica, source := replicas[order[0]], replicas[order[1]]
		switch action := m.random.Float64(); {
		case action < 0.45:
			m.writeLocally(replica, uint64(max(1, now+replica.clockOffset)))
		case action < 0.75:
			missing := slices.DeleteFunc(slices.Sorted(maps.Keys(source.context)), func(dot int) bool { return replica.context[dot] })
			for _, dot := range missing[:m.random.IntN(len(missing)+1)] {
				m.mergeBlock(replica, dot)
			}
		default:
			m.mergeState(replica, source)
		}
	}
	for _, target := range slices.Repeat(replicas, 2) {
		for _, source := range replicas {
			m.mergeState(target, source)
		}
	}
	first, _ := m.readDocument(replicas[0])
	for _, replica := range replicas[1:] {
		if other, _ := m.readDocument(replica); string(other.EncodeStored()) != string(first.EncodeStored()) {
			m.t.Fatalf("seed %d: replicas end with %s and %s", m.seed, first.EncodeStored(), other.EncodeStored())
		}
	}
}

func (m *model) makePut(time uint64) modelWrite {
	write, object := modelWrite{time: time, changes: map[string]modelStamp{}}, map[string]uint64{}
	for _, name := range modelMembers {
		object[name] = m.random.Uint64()
		write.changes[name] = modelStamp{value: fmt.Sprint(object[name])}
	}
	write.value, _ = json.Marshal(object)
	write.origin = modelOrigin{time, string(write.value)}
	return write
}

func (m *model) writeLocally(replica *modelReplica, clock uint64) {
	live, time := m.listLive(replica), clock
	if len(live) > 0 {
		time = max(clock, m.writes[live[0]].time+1)
	}
	var write modelWrite
	switch action := m.random.Float64(); {
	case m.hasOnlyPatches || action < 0.7:
		write = m.makePatch(replica, clock)
	case action < 0.8:
		write = m.makePut(time)
	default:
		write.origin.time = time
		write.isPurge = len(live) > 0 && !slices.ContainsFunc(live, func(dot int) bool { return m.writes[dot].value != nil })
	}
	write.time, write.hash, write.superseded = time, m.random.Uint64(), live
	m.writes = append(m.writes, write)
	m.mergeBlock(replica, len(m.writes)-1)
}

func (m *model) makePatch(replica *modelReplica, clock uint64) modelWrite {
	write := modelWrite{changes: map[string]modelStamp{}, inherited: m.listMerged(replica)}
	if live := m.listLive(replica); len(live) > 0 {
		write.origin = m.writes[live[0]].origin
	}
	current, object, ranks := m.foldChanges(write.inherited), map[string]json.RawMessage{}, map[string]uint32{}
	for _, index := range m.random.Perm(len(modelMembers))[:1+m.random.IntN(3)/2] {
		name := modelMembers[index]
		stamp := modelStamp{rank: current[name].rank, time: max(clock, current[name].time+1)}
		if name == "status" && m.random.Float64() < 0.3 {
			stamp.rank++
		}
		if object[name] = nil; m.random.IntN(8) > 0 {
			stamp.value = fmt.Sprint(m.random.Uint64())
			object[name] = []byte(stamp.value)
		}
		write.changes[name], ranks[name] = stamp, stamp.rank
	}
	d, _ := m.readDocument(replica)
	if rank := current["status"].rank; rank > 0 {
		lower, err := ParsePatch([]byte(`{"status":0}`), map[string]uint32{"status": rank - 1})
		if err != nil || !errors.Is(d.Apply(lower, int64(clock)), ErrLowerRank) {
			m.t.Fatalf("seed %d: a patch below rank %d did not fail with ErrLowerRank: %v", m.seed, rank, err)
		}
	}
	text, _ := json.Marshal(object)
	patch, err := ParsePatch(text, ranks)
	requireNoError(m.t, err)
	requireNoError(m.t, d.Apply(patch, int64(clock)))
	write.value = d.EncodeStored()
	return write
}

func (m *model) mergeBlock(replica *modelReplica, dot int) {
	for _, superseded := range m.writes[dot].superseded {
		delete(replica.live, superseded)
	}
	if replica.context[dot] = true; !m.writes[dot].isPurge {
		replica.live[dot] = true
	}
	m.checkReplica(replica)
}

func (m *model) mergeState(target, source *modelReplica) {
	maps.DeleteFunc(target.live, func(dot int, _ bool) bool { return source.context[dot] && !source.live[dot] })
	for dot := range source.live {
		if !target.context[dot] {
			target.live[dot] = true
		}
	}
	maps.Copy(target.context, source.context)
	m.checkReplica(target)
}

// listLive returns the live versions, the winner first.
func (m *model) listLive(replica *modelReplica) []int {
	return slices.SortedFunc(maps.Keys(replica.live), func(a, b int) int {
		return cmp.Or(cmp.Compare(m.writes[b].time, m.writes[a].time), cmp.Compare(m.writes[b].hash, m.writes[a].hash))
	})
}

// listMerged returns the live versions that the oracle expects in the document.
func (m *model) listMerged(replica *modelReplica) []int {
	live := m.listLive(replica)
	if len(live) == 0 || m.writes[live[0]].value == nil {
		return nil
	}
	origin := m.writes[live[0]].origin
	return slices.DeleteFunc(live, func(dot int) bool { return m.writes[dot].value == nil || m.writes[dot].origin != origin })
}

// foldChanges returns the greatest change of each member among dots and the writes that they inherit from.
func (m *model) foldChanges(dots []int) map[string]modelStamp {
	greatest, isIncluded := map[string]modelStamp{}, make([]bool, len(m.writes))
	for _, dot := range dots {
		isIncluded[dot] = true
	}
	for dot, write := range slices.Backward(m.writes) {
		if !isIncluded[dot] {
			continue
		}
		for _, inherited := range write.inherited {
			isIncluded[inherited] = true
		}
		for name, stamp := range write.changes {
			greatest[name] = slices.MaxFunc([]modelStamp{greatest[name], stamp}, compareStamps)
		}
	}
	return greatest
}

// readDocument uses the package as a node does. It also returns the number of versions that are part of the document.
func (m *model) readDocument(replica *modelReplica) (d *Document, mergedCount int) {
	d = &Document{}
	live := m.listLive(replica)
	if len(live) == 0 {
		return d, 0
	}
	winner := m.writes[live[0]]
	if winner.value == nil {
		d.Reset(winner.time)
		return d, 0
	}
	requireNoError(m.t, d.Parse(winner.value, winner.time))
	for _, dot := range slices.Backward(live[1:]) {
		isMerged, err := d.Merge(m.writes[dot].value, m.writes[dot].time)
		if requireNoError(m.t, err); isMerged {
			mergedCount++
		}
	}
	return d, mergedCount + 1
}

func (m *model) checkReplica(replica *modelReplica) {
	d, mergedCount := m.readDocument(replica)
	sources := m.listMerged(replica)
	if mergedCount != len(sources) {
		m.t.Fatalf("seed %d: %d versions merged, expected %d", m.seed, mergedCount, len(sources))
	}
	if m.hasOnlyPatches {
		sources = slices.Collect(maps.Keys(replica.context))
	}
	expected := m.foldChanges(sources)
	for _, name := range modelMembers {
		var actual modelStamp
		if found := d.findMember([]byte(name)); found != nil {
			actual = modelStamp{found.rank, found.time, string(found.value)}
		}
		if actual != expected[name] {
			m.t.Fatalf("seed %d: member %s is %v, expected %v", m.seed, name, actual, expected[name])
		}
		// A stamp that never decreases excludes both a lower rank and the return of an earlier value.
		if shown := replica.shown[name]; m.hasOnlyPatches && len(shown) > 0 && compareStamps(actual, shown[len(shown)-1]) < 0 {
			m.t.Fatalf("seed %d: member %s went back to %v after %v", m.seed, name, actual, shown)
		}
		replica.shown[name] = append(replica.shown[name], actual)
	}
}
