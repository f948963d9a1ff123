package layer

import (
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/layerfile"
	"github.com/norvane/dagkv/internal/names"
)

// merger replaces the layers of its stack from fromHeight on, the inputs, with one. It does not read the store.
// It decodes a value only if the key is in several inputs, or if its model differs.
type merger struct {
	*output
	// states are those of the current key in the inputs that have it, the newest first.
	states []keyState
}

// makeMergedHeader returns the header of the merge of inputs.
func makeMergedHeader(inputs []*openLayer) layerfile.Header {
	header, first := inputs[len(inputs)-1].Header, inputs[0]
	header.FromCut, header.From, header.FromBlockCount, header.Context = first.FromCut, first.From, first.FromBlockCount, overlayContexts(inputs)
	return header
}

func (m *merger) close() {}

func (m *merger) addNextKey() (isDone bool, err error) {
	inputs := m.stack[m.fromHeight:]
	key, err := inputs.findKeyAfter(m.key.Key)
	if key == nil {
		return true, err
	}
	m.startKey(key)
	m.states = m.states[:0]
	for i, input := range slices.Backward(inputs) {
		if input.current != nil && slices.Equal(input.current.Key, key) {
			m.states = append(m.states, keyState{input.current, m.fromHeight + i})
		}
	}
	last := m.states[0]
	if len(last.Versions) == 0 && m.fromHeight == 0 {
		return false, nil
	}
	m.key.Versions = append(m.key.Versions, last.Versions...)
	from := keyState{absentKey, -1}
	if len(m.states) == 1 && m.stack[last.index].Model == m.header.Model {
		m.key.Replaced = append(m.key.Replaced, last.Replaced...)
		m.key.Names.Join(last.Names)
	} else if from, err = m.joinStates(); err != nil {
		return false, err
	}
	baseIndex := chooseBase(from.Versions, &m.key)
	return false, m.writer.Add(&m.key, func(index int) error { return m.completeVersion(index, from, baseIndex) })
}

// joinStates sets the names of the current key, what it replaces and what it keeps. It returns the key's state at the start of the inputs.
func (m *merger) joinStates() (from keyState, err error) {
	if from, err = m.find(m.key.Key, m.fromHeight); err != nil {
		return from, err
	}
	before := from
	for _, state := range slices.Backward(m.states) {
		var superseded []names.Superseded
		for _, version := range listReplaced(before.Versions, state.Key) {
			if _, wasLive := slices.BinarySearchFunc(from.Versions, version.Version, compareVersion); wasLive {
				m.key.Replaced = append(m.key.Replaced, layerfile.MakeCheck(version.Version))
				continue
			}
			hasOwnDot := !version.Dot.IsLegacy() && version.Origin.IsLegacy() && !m.header.HasDotless
			superseded = append(superseded, names.Superseded{Name: names.Make(version.Version), MayBeShort: hasOwnDot && version.Version == before.GetGreatest()})
		}
		m.key.Names.Join(names.Describe(superseded, state.GetGreatest()))
		m.key.Names.Join(state.Names)
		before = state
	}
	m.key.Names.TrimLayer()
	for index := range m.key.Versions {
		version := &m.key.Versions[index]
		version.IsKept = !slices.ContainsFunc(m.states, func(state keyState) bool {
			index, isLive := slices.BinarySearchFunc(state.Versions, version.Version, compareVersion)
			return !isLive || !state.Versions[index].IsKept
		})
	}
	return from, nil
}

// listReplaced returns the versions of before that key replaces.
func listReplaced(before []layerfile.Version, key *layerfile.Key) (replaced []layerfile.Version) {
	checks := slices.Sorted(slices.Values(key.Replaced))
	for _, version := range before {
		_, isListed := slices.BinarySearch(checks, layerfile.MakeCheck(version.Version))
		if _, isLive := slices.BinarySearchFunc(key.Versions, version.Version, compareVersion); isListed && !isLive {
			replaced = append(replaced, version)
		}
	}
	return replaced
}

func compareVersion(version layerfile.Version, other block.Version) int {
	return version.Version.Compare(other)
}

// completeVersion sets the author and the record of a version of the current key.
func (m *merger) completeVersion(index int, from keyState, baseIndex int) error {
	version := &m.key.Versions[index]
	if version.IsKept {
		return nil
	}
	holder, index, err := m.findHolder(m.states[0], index)
	if err != nil {
		return err
	}
	held := &holder.Versions[index]
	if version.Author, version.HasBase, version.Base = held.Author, held.HasBase, held.Base; version.IsDeleted {
		return nil
	}
	if isFirstChange := holder.index == m.states[len(m.states)-1].index; m.stack[holder.index].Model == m.header.Model && (isFirstChange || !held.HasBase) {
		version.Record, err = m.readRecord(holder, index)
		m.workBytes += len(version.Record)
		return err
	}
	value, err := m.readValue(holder, index)
	if err != nil {
		return err
	}
	return m.encodeValue(version, value, from, baseIndex)
}
