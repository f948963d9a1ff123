package sim

import (
	"errors"
	"fmt"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

// shownState is what the reads of one disk have returned, and the writes that it has acknowledged.
type shownState struct {
	// latest has the versions of each key's last read, and those acknowledged since.
	latest map[string][]block.Version
	ever   map[*modelVersion]bool
}

func newShownState() shownState {
	return shownState{make(map[string][]block.Version), make(map[*modelVersion]bool)}
}

func (s *shownState) addVersion(v *modelVersion) {
	s.latest[v.key.name], s.ever[v] = append(s.latest[v.key.name], v.Version), true
}

// traceKey logs each change of the versions that n has of world.tracedKey.
func (n *node) traceKey() {
	if key := n.world.tracedKey; key != "" {
		entries, err := n.process.store.FindVersions([]byte(key))
		if text := fmt.Sprint(listVersions(entries), err); text != n.tracedVersions {
			n.tracedVersions = text
			n.world.logf("%s: has the versions %s of key %q", n.name, text, key)
		}
	}
}

func (n *node) checkKey(key []byte) {
	replicaStore := n.process.store
	entries, err := replicaStore.FindVersions(key)
	if err == nil {
		err = n.compareEntries(string(key), entries, func(entry store.Entry) (store.Content, error) { return replicaStore.ReadContent(key, entry) })
	}
	if err != nil && !n.isExpectedDamage(err) {
		n.world.failf("I1: %s reads key %q: %w", n.name, key, err)
	}
}

// compareEntries checks one read of key against the heads of n, and against its earlier reads.
func (n *node) compareEntries(key string, entries []store.Entry, readContent func(store.Entry) (store.Content, error)) error {
	m, shown := n.world.model, listVersions(entries)
	k := m.getKey(key)
	if err := m.compareVersions(k, shown, evidence{n.observed.visible, n.findDoubtfulBlocks()}); err != nil {
		return err
	}
	if err := n.compareWithEarlierRead(k, shown); err != nil {
		return err
	}
	delete(n.observed.shown.latest, key)
	for _, entry := range slices.Backward(entries) {
		n.observed.shown.addVersion(k.byVersion[entry.Version])
	}
	for _, entry := range slices.Backward(entries) {
		content, err := readContent(entry)
		if err == nil {
			err = k.byVersion[entry.Version].compareContent(entry, content)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// compareWithEarlierRead requires, whatever the heads and the counts say, that a version goes only
// because a block supersedes it, and that the winner goes back only in a purge of its key.
func (n *node) compareWithEarlierRead(k *modelKey, shown []block.Version) error {
	m := n.world.model
	for _, version := range n.observed.shown.latest[k.name] {
		earlier := k.byVersion[version]
		isWinnerOlder := len(shown) == 0 || shown[0].Compare(version) < 0
		switch {
		case slices.Contains(shown, version):
		case len(earlier.superseders) > 0 && (!isWinnerOlder || version.Time < k.purgeTimeLimit):
		case m.mayBeLost(earlier, shown, n.findDoubtfulBlocks()):
			n.world.counts[countLostVersion]++
			m.lostVersions = append(m.lostVersions, lostVersion{earlier, n})
		case isWinnerOlder && len(earlier.superseders) > 0 && slices.ContainsFunc(k.versions, func(later *modelVersion) bool {
			return later.Compare(version) > 0 && m.mayBeLost(later, shown, n.findDoubtfulBlocks())
		}):
		case isWinnerOlder:
			return fmt.Errorf("lost winner: it has shown %v, and now has %v", version, shown)
		default:
			return fmt.Errorf("lost conflict: it has shown %v, which nothing supersedes, and now has %v", version, shown)
		}
	}
	return nil
}

// lostVersion is a version that a limit has removed from node.
type lostVersion struct {
	*modelVersion
	node *node
}

func (n *node) compareScan() error {
	scanner, err := n.process.store.NewScanner(nil, nil)
	if err != nil {
		return err
	}
	defer scanner.Close()
	key, entries, err := scanner.Next()
	for _, expected := range n.world.model.listKeys() {
		if err != nil || key != nil && string(key) < expected {
			break
		}
		if string(key) != expected {
			if err := n.compareEntries(expected, nil, nil); err != nil {
				return fmt.Errorf("key %q: %w", expected, err)
			}
		} else if err = n.compareEntries(expected, entries, scanner.ReadContent); err != nil {
			return fmt.Errorf("key %q: %w", expected, err)
		} else {
			key, entries, err = scanner.Next()
		}
	}
	if err == nil && key != nil {
		err = fmt.Errorf("it has the key %q, which is out of order or which no block writes", key)
	}
	return err
}

// readState returns the live versions of every key of n.
func (n *node) readState() (state map[string][]store.Entry, err error) {
	scanner, err := n.process.store.NewScanner(nil, nil)
	if err != nil {
		return nil, err
	}
	state = make(map[string][]store.Entry)
	for {
		key, entries, err := scanner.Next()
		if key == nil || err != nil {
			return state, errors.Join(err, scanner.Close())
		}
		state[string(key)] = slices.Clone(entries)
	}
}

// areHeadsSufficient reports whether equal heads imply equal states.
func (m *model) areHeadsSufficient() bool { return m.doubtful.None() && m.carrierCount == 0 }

// compareStates requires that first and each of others have the same versions. It allows no limit.
func (m *model) compareStates(first *node, others ...*node) error {
	if m.areHeadsSufficient() {
		return nil
	}
	expected, err := first.readState()
	if err != nil {
		return err
	}
	keys := m.listKeys()
	for _, n := range others {
		state, err := n.readState()
		if err != nil {
			return err
		}
		for _, key := range keys {
			if a, b := listVersions(expected[key]), listVersions(state[key]); !slices.Equal(a, b) {
				return fmt.Errorf("different states: key %q has the versions %v on %s, and %v on %s", key, a, first.name, b, n.name)
			}
		}
	}
	return nil
}

// compareFinalState checks the state on which all nodes have agreed, where doubtful blocks and blind merges no longer excuse anything.
func (s *scenario) compareFinalState() error {
	m := s.model
	if m.areHeadsSufficient() {
		return nil
	}
	state, err := s.nodes[0].readState()
	if err != nil {
		return err
	}
	doubtful := m.getDoubtfulBlocks(m.hasUsedCounts)
	for _, key := range m.listKeys() {
		for _, entry := range state[key] {
			v := m.keys[key].byVersion[entry.Version]
			if v == nil || !slices.ContainsFunc(s.nodes, v.isSupersededOn) {
				continue
			}
			if !m.mayReturn(v, listVersions(state[key]), doubtful) {
				return fmt.Errorf("revived version: all nodes have version %s of key %q", v.describe(evidence{s.nodes[0].observed.visible, doubtful}), key)
			}
			s.counts[countRevivedVersion]++
		}
	}
	for _, lost := range m.lostVersions {
		shown := listVersions(state[lost.key.name])
		if len(lost.superseders) == 0 && !slices.Contains(shown, lost.Version) && !m.mayBeLostConflict(lost.modelVersion, shown) && !slices.ContainsFunc(m.purges, lost.mayBeLostTo) {
			return fmt.Errorf("lost winner: no node has version %v of key %q, which %s has shown, and which each later purger had", lost.Version, lost.key.name, lost.node.name)
		}
	}
	return nil
}

// isSupersededOn reports whether the present disk of n has had the effect of a block that supersedes v.
func (v *modelVersion) isSupersededOn(n *node) bool {
	return evidence{n.observed.visible, n.findDoubtfulBlocks()}.hasAny(v.superseders) || slices.ContainsFunc(v.superseders, func(b *modelBlock) bool {
		return n.observed.shown.ever[v.key.byVersion[b.findOperation(v.key.name).Version]]
	})
}
