package dagkv_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/keyvalue"
)

func importOrder(t *testing.T, node *dagkv.Node, row string) {
	t.Helper()
	requireNoError(t, importRows(keyvalue.WithDocumentRows(t.Context()), node, makePutRow("order", row)))
}

// openImportingNodes returns offline nodes that have one order.
func openImportingNodes(t *testing.T, order string) (relay, office, tablet *dagkv.Node) {
	t.Helper()
	nodes := openOfflineNodes(t, newTestFleet(t))
	importOrder(t, nodes[0], order)
	copyHistory(t, nodes[0], nodes[1])
	copyHistory(t, nodes[0], nodes[2])
	return nodes[0], nodes[1], nodes[2]
}

func TestOfflinePatchMergesWithChangedRows(t *testing.T) {
	for name, test := range map[string]struct {
		patch         dagkv.Operation
		expected      string
		conflictCount int
	}{
		"unchanged member": {dagkv.Operation{Patch: []byte(`{"a":5,"o":{"x":null}}`)}, `{"a":5,"b":2,"c":{"x":2,"y":1},"o":{"y":1}}`, 0},
		"changed member":   {dagkv.Operation{Patch: []byte(`{"b":5}`)}, `{"a":1,"b":5,"c":{"x":2,"y":1},"o":{"x":1,"y":1}}`, 1},
		"changed leaf":     {dagkv.Operation{Patch: []byte(`{"c":{"x":5}}`)}, `{"a":1,"b":2,"c":{"x":5,"y":1},"o":{"x":1,"y":1}}`, 1},
		"equal value":      {dagkv.Operation{Patch: []byte(`{"b":2,"d":null}`)}, `{"a":1,"b":2,"c":{"x":2,"y":1},"o":{"x":1,"y":1}}`, 0},
		"addition":         {dagkv.Operation{Add: map[string]int64{"/a": 3}}, `{"a":4,"b":2,"c":{"x":2,"y":1},"o":{"x":1,"y":1}}`, 0},
	} {
		for _, isPatchLater := range []bool{false, true} {
			t.Run(fmt.Sprint(name, isPatchLater), func(t *testing.T) {
				relay, _, tablet := openImportingNodes(t, `{"a":1,"b":1,"c":{"x":1,"y":1},"d":1,"o":{"x":1,"y":1}}`)
				patch := test.patch
				if patch.Key = "order"; !isPatchLater {
					applyOperations(t, tablet, patch)
					waitForLaterClock(t, tablet, "order")
				}
				const last = `{"a":1,"b":2,"c":{"x":2,"y":1},"o":{"x":1,"y":1}}`
				importOrder(t, relay, `{"a":1,"b":2,"c":{"x":1,"y":1},"o":{"x":1,"y":1}}`)
				importOrder(t, relay, last)
				requireValue(t, relay, "order", last)
				if waitForLaterClock(t, relay, "order"); isPatchLater {
					applyOperations(t, tablet, patch)
				}
				copyHistory(t, tablet, relay)
				importOrder(t, relay, last)
				expectDocument(t, relay, "order", test.expected, 2, test.conflictCount)
				// A patch of the merge still merges with a further offline one.
				patchDocument(t, relay, "order", `{"absent":null}`, nil)
				expectDocument(t, relay, "order", test.expected, 1, test.conflictCount)
				patchDocument(t, tablet, "order", `{"other":null}`, nil)
				copyHistory(t, tablet, relay)
				expectDocument(t, relay, "order", test.expected, 2, test.conflictCount)
			})
		}
	}
}

func TestOfflinePatchStaysWholeIfNoLeafCanReportItsConflictWithARow(t *testing.T) {
	for name, patch := range map[string]dagkv.Operation{
		"addition to a changed member": {Key: "order", Add: map[string]int64{"/a": 3}},
		"edit of a removed member":     {Key: "order", Patch: []byte(`{"b":5}`)},
	} {
		t.Run(name, func(t *testing.T) {
			relay, _, tablet := openImportingNodes(t, `{"a":1,"b":1}`)
			applyOperations(t, tablet, patch)
			waitForLaterClock(t, tablet, "order")
			importOrder(t, relay, `{"a":2}`)
			copyHistory(t, tablet, relay)
			if conflict := expectDocument(t, relay, "order", `{"a":2}`, 2, 1).Conflicts[0]; conflict.Path != "" {
				t.Errorf("the conflict is %+v, expected a whole version", conflict)
			}
		})
	}
}

func TestRevertOfARowKeepsOfflinePatches(t *testing.T) {
	for _, hasSeenRow := range []bool{false, true} {
		t.Run(fmt.Sprint(hasSeenRow), func(t *testing.T) {
			relay, office, tablet := openImportingNodes(t, `{"a":1,"b":1,"c":1}`)
			importOrder(t, relay, `{"a":2,"b":1,"c":1}`)
			copyHistory(t, relay, office)
			importOrder(t, office, `{"a":2,"b":9,"c":1}`)
			if copyHistory(t, office, relay); hasSeenRow {
				copyHistory(t, office, tablet)
			} else {
				waitForLaterClock(t, relay, "order")
				patchDocument(t, tablet, "order", `{"c":2}`, nil)
				copyHistory(t, tablet, relay)
			}
			for _, expected := range []dagkv.RevertOutcome{dagkv.RevertRestored, dagkv.RevertEdited} {
				if outcome := revertOrder(t, relay, "left", time.Unix(1, 0)); outcome != expected {
					t.Fatalf("the outcome is %s, expected %s", outcome, expected)
				}
			}
			waitForLaterClock(t, relay, "order")
			patchDocument(t, tablet, "order", `{"c":3}`, nil)
			copyHistory(t, tablet, relay)
			expectDocument(t, relay, "order", `{"a":2,"b":1,"c":3}`, 2, 0)
		})
	}
}

func TestRevertUndoesAPatchThatHasMergedWithARow(t *testing.T) {
	for _, laterWrite := range []string{"none", "merging patch", "offline patch"} {
		t.Run(laterWrite, func(t *testing.T) {
			relay, faulty, tablet := openImportingNodes(t, `{"a":1,"b":1,"c":1}`)
			patchDocument(t, faulty, "order", `{"a":9,"b":9}`, nil)
			copyHistory(t, faulty, tablet)
			importOrder(t, relay, `{"a":2,"b":1,"c":1}`)
			copyHistory(t, faulty, relay)
			switch waitForLaterClock(t, relay, "order"); laterWrite {
			case "merging patch":
				patchDocument(t, relay, "order", `{"absent":null}`, nil)
			case "offline patch":
				patchDocument(t, tablet, "order", `{"c":2}`, nil)
				copyHistory(t, tablet, relay)
			}
			if outcome := revertOrder(t, relay, "left", time.Unix(1, 0)); outcome != dagkv.RevertRestored {
				t.Fatalf("the outcome is %s, expected restored", outcome)
			}
			patchDocument(t, tablet, "order", `{"c":3}`, nil)
			copyHistory(t, tablet, relay)
			expectDocument(t, relay, "order", `{"a":2,"b":1,"c":3}`, 2, 0)
		})
	}
}

func TestRowAfterARevertMergesWithPatchesOfTheRevertedPut(t *testing.T) {
	for _, hasRevertedPatch := range []bool{false, true} {
		t.Run(fmt.Sprint(hasRevertedPatch), func(t *testing.T) {
			relay, faulty, tablet := openImportingNodes(t, `{"a":1,"b":1,"c":1,"d":1}`)
			importOrder(t, faulty, `{"a":9,"b":9,"c":1,"d":1}`)
			if hasRevertedPatch {
				patchDocument(t, faulty, "order", `{"d":9}`, nil)
			}
			copyHistory(t, faulty, tablet)
			copyHistory(t, faulty, relay)
			if outcome := revertOrder(t, relay, "left", time.Unix(1, 0)); outcome != dagkv.RevertRestored {
				t.Fatalf("the outcome is %s, expected restored", outcome)
			}
			importOrder(t, relay, `{"a":2,"b":1,"c":1,"d":1}`)
			importOrder(t, relay, `{"a":3,"b":1,"c":1,"d":1}`)
			waitForLaterClock(t, relay, "order")
			patchDocument(t, tablet, "order", `{"c":2}`, nil)
			copyHistory(t, tablet, relay)
			expectDocument(t, relay, "order", `{"a":3,"b":1,"c":2,"d":1}`, 2, 0)
			patchDocument(t, tablet, "order", `{"a":4}`, nil)
			copyHistory(t, tablet, relay)
			expectDocument(t, relay, "order", `{"a":4,"b":1,"c":2,"d":1}`, 2, 1)
		})
	}
}

func TestOfflinePatchOfAMergeKeepsItsLatePatchReverted(t *testing.T) {
	for _, replacement := range []string{"row", "revert"} {
		t.Run(replacement, func(t *testing.T) {
			relay, faulty, tablet := openImportingNodes(t, `{"a":1,"b":1,"c":1}`)
			if replacement == "row" {
				importOrder(t, relay, `{"a":2,"b":1,"c":1}`)
			} else {
				putValue(t, relay, "order", `{"a":2,"b":1,"c":1}`)
				copyHistory(t, relay, tablet)
				putValue(t, tablet, "order", `{"a":8,"b":8,"c":8}`)
				copyHistory(t, tablet, faulty)
				copyHistory(t, tablet, relay)
				revertOrder(t, relay, "right", time.Unix(1, 0))
			}
			patchDocument(t, faulty, "order", `{"b":9}`, nil)
			copyHistory(t, faulty, relay)
			copyHistory(t, relay, tablet)
			expectDocument(t, tablet, "order", `{"a":2,"b":9,"c":1}`, 2, 0)
			for _, expected := range []dagkv.RevertOutcome{dagkv.RevertRestored, dagkv.RevertEdited} {
				if outcome := revertOrder(t, relay, "left", time.Unix(1, 0)); outcome != expected {
					t.Fatalf("the outcome is %s, expected %s", outcome, expected)
				}
			}
			patchDocument(t, tablet, "order", `{"c":2}`, nil)
			copyHistory(t, tablet, relay)
			expectDocument(t, relay, "order", `{"a":2,"b":1,"c":2}`, 2, 0)
		})
	}
}
