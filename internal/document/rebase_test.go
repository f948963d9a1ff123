package document

import (
	"maps"
	"reflect"
	"testing"

	"github.com/norvane/dagkv/internal/testkit/documenttest"
)

// drawDocument returns the stored form of the document with which a random history ends.
func drawDocument(t *testing.T, seed uint64) string {
	t.Helper()
	fleet := newModelFleet(t, 3, seed)
	documenttest.RunHistory(t, fleet, 3, int(seed%5*8), seed)
	d, _ := fleet.mergeVersions(fleet.devices[0].listLive())
	stored, err := d.EncodeStored(maxStoredBytes)
	requireNoError(t, err)
	return string(stored)
}

func TestRebasedDocumentKeepsItsValueAgainstALatePatch(t *testing.T) {
	patch, err := ParsePatch(PatchOptions{Object: []byte(`{"late":1}`)})
	requireNoError(t, err)
	for seed := range *seedCount {
		original, replaced := drawDocument(t, 2*seed), drawDocument(t, 2*seed+1)
		expected, rebased, late := mergeValues(t, original), mergeValues(t, original), mergeValues(t, replaced)
		requireNoError(t, rebased.Rebase(mergeValues(t, replaced), Dot{1, 2e9}))
		for _, patched := range []*Document{expected, late} {
			_, err = patched.Apply(patch, Dot{2, 3e9}, false)
			requireNoError(t, err)
		}
		var values []string
		for _, version := range []*Document{late, rebased} {
			stored, err := version.EncodeStored(maxStoredBytes)
			requireNoError(t, err)
			values = append(values, string(stored))
		}
		actual := mergeValues(t, values...)
		if !areValuesEqual(actual.EncodeObject(), expected.EncodeObject()) || !reflect.DeepEqual(listConflictValues(actual), listConflictValues(expected)) ||
			!maps.Equal(listLeafRanks(actual), listLeafRanks(expected)) {
			t.Fatalf("seed %d: the merge of %s is %s with %d conflicts, expected the content of %s", seed, values, actual.EncodeObject(), actual.CountConflicts(), original)
		}
	}
}

func listConflictValues(d *Document) map[string]bool {
	values := map[string]bool{}
	conflicts, _ := d.ListConflicts(maxStoredBytes)
	for _, conflict := range conflicts {
		values[conflict.Path+"="+string(conflict.Value)] = true
	}
	return values
}

// listLeafRanks omits empty objects.
func listLeafRanks(d *Document) map[string]uint32 {
	ranks := map[string]uint32{}
	visitNodes(&d.members, nil, func(path []byte, n *node) bool {
		if n.expand(); n.value != nil {
			ranks[string(path)] = n.getRank()
		}
		return true
	})
	return ranks
}
