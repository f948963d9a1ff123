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

// undoOrigin returns the stored form of restored after a revert of the put and the patches of undone.
func undoOrigin(t *testing.T, restored, undone string) string {
	t.Helper()
	d, other := mergeValues(t, restored), mergeValues(t, undone)
	d.AddUndoneOrigins(other.GetOrigin())
	other.lastEdits = other.vector.dots // A revert reads the version of each patch.
	d.AddUndoneEdits(EditSet{}.AddLastEdit(other))
	stored, err := d.EncodeStored(maxStoredBytes)
	requireNoError(t, err)
	return string(stored)
}

func TestLatePatchOfAnUndonePutChangesOnlyItsLeaves(t *testing.T) {
	for seed := range *seedCount {
		original := drawDocument(t, seed)
		undone := patchValues(t, Dot{1, 2e9}, makePatch(`{"a":{"b":7},"added":1,"c":null}`), `{"a":{"z":1},"b":"wrong","c":2,"late":0}`)
		checkLatePatch(t, seed, original, undone)
		drawn := mergeValues(t, drawDocument(t, seed+*seedCount))
		drawn.origin = Origin{time: 2e9, checksum: 1}
		stored, err := drawn.EncodeStored(maxStoredBytes)
		requireNoError(t, err)
		checkLatePatch(t, seed, original, string(stored))
	}
}

// checkLatePatch requires that a patch of undone, merged with the revert to original, gives what that patch of original would.
func checkLatePatch(t *testing.T, seed uint64, original, undone string) {
	t.Helper()
	late := makePatch(`{"late":1}`)
	restored, patched := undoOrigin(t, original, undone), patchValues(t, Dot{2, 3e9}, late, undone)
	expected := mergeValues(t, patchValues(t, Dot{2, 3e9}, late, original))
	for _, values := range [][]string{{restored, patched}, {patched, restored}} {
		actual := mergeValues(t, values...)
		if !areValuesEqual(actual.EncodeObject(), expected.EncodeObject()) || !reflect.DeepEqual(listConflictValues(actual), listConflictValues(expected)) ||
			!maps.Equal(listLeafRanks(actual), listLeafRanks(expected)) {
			t.Fatalf("seed %d: the merge of %s is %s with %d conflicts, expected the content of %s", seed, values, actual.EncodeObject(), actual.CountConflicts(), original)
		}
	}
}

func TestLatePatchOfAnUndonePutReplacesTheRestoredLeaves(t *testing.T) {
	const undone = `{"a":9,"n":500,"o":{"x":9,"z":9},"r":9,"s":{"x":9}}`
	original, err := PreparePut([]byte(`{"a":1,"n":10,"o":{"x":1,"y":1},"r":1,"s":1}`), map[string]uint32{"r": 2}, 5, maxStoredBytes)
	requireNoError(t, err)
	restored := undoOrigin(t, string(original), undone)
	for _, test := range []struct {
		options                          PatchOptions
		expectedValue, expectedConflicts string
	}{
		{makePatch(`{"a":2,"o":{"x":null}}`), `{"a":2,"n":10,"o":{"y":1},"r":1,"s":1}`, ""},
		{makePatch(`{"o":5,"s":{"x":2}}`), `{"a":1,"n":10,"o":5,"r":1,"s":{"x":2}}`, ""},
		{makePatch(`{"r":2}`), `{"a":1,"n":10,"o":{"x":1,"y":1},"r":1,"s":1}`, "/r=2"},
		{PatchOptions{Add: map[string]int64{"/n": 3}}, `{"a":1,"n":13,"o":{"x":1,"y":1},"r":1,"s":1}`, ""},
	} {
		late := patchValues(t, Dot{2, 200}, test.options, undone)
		// A further patch of the restored document, or of the merge, still merges with that version.
		again := patchValues(t, Dot{3, 300}, makePatch(`{"absent":null}`), restored)
		both := patchValues(t, Dot{4, 400}, makePatch(`{"absent":null}`), late, restored)
		for _, values := range [][]string{{late, restored}, {again, late}, {both, again}, {again, both}, {both, patchValues(t, Dot{5, 500}, makePatch(`{"absent":null}`), late)}} {
			expectDocument(t, mergeValues(t, values...), test.expectedValue, test.expectedConflicts)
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
		if n.expand(); n.value != nil && n.branch.winner >= 0 {
			ranks[string(path)] = n.branch.entries[n.branch.winner].rank
		}
		return true
	})
	return ranks
}

func TestUndoneMarkersAreNoMembers(t *testing.T) {
	const name = "_dagkv.undone.5.7"
	d := mergeValues(t, patchValues(t, Dot{1, 100}, makePatch(`{"`+name+`":2}`), `{"a":1}`))
	d.AddUndoneOrigins(Origin{time: 5, checksum: 7})
	d.AddUndoneTimes("van", 20, 30)
	stored, err := d.EncodeStored(maxStoredBytes)
	requireNoError(t, err)
	parsed := mergeValues(t, string(stored))
	expectDocument(t, parsed, `{"a":1,"`+name+`":2}`, "")
	for origin, expected := range map[Origin]bool{
		{time: 5, checksum: 7}: true, {time: 5, checksum: 8}: false, {time: 25}: true, {time: 31}: false,
		{time: 25, author: computeAuthorDigest([]byte("van"))}: true, {time: 25, author: computeAuthorDigest([]byte("cart"))}: false,
	} {
		if actual := parsed.HasUndoneOrigin(origin); actual != expected {
			t.Errorf("HasUndoneOrigin(%v) is %t in %s, expected %t", origin, actual, stored, expected)
		}
	}
}

func TestUndoneStampsOfEarlierBuildsAreRead(t *testing.T) {
	parsed := mergeValues(t, `{"a":1,"_dagkv":{"base":[3,4],"undone":[[5,7]],"undone_times":[20,30]}}`)
	for origin, expected := range map[Origin]bool{{time: 5, checksum: 7}: true, {time: 5, checksum: 8}: false, {time: 25}: true, {time: 31}: false} {
		if actual := parsed.HasUndoneOrigin(origin); actual != expected {
			t.Errorf("HasUndoneOrigin(%v) is %t, expected %t", origin, actual, expected)
		}
	}
}
