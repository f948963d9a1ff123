package dagkv_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/norvane/dagkv"
)

func TestRevertRestoresTheBytesOfAnObjectAndAcceptsANewImport(t *testing.T) {
	nodes := openOfflineNodes(t, newTestFleet(t))
	relay, faulty := nodes[0], nodes[1]
	for _, original := range []string{`{"b":1,"a":2}`, "\ufeff{ \"b\": 1,\n \"a\": 2, \"a\": 3 }\n", "\xff\xfe{\x00}\x00"} {
		for _, fault := range []dagkv.Operation{{Key: "order", Delete: true}, {Key: "order", Value: []byte(`{"a":0,"c":0}`)}} {
			putValue(t, relay, "order", original)
			copyHistory(t, relay, faulty)
			applyOperations(t, faulty, fault)
			copyHistory(t, faulty, relay)
			if outcome := revertOrder(t, relay, "left", time.Unix(1, 0)); outcome != dagkv.RevertRestored {
				t.Fatalf("the outcome for %q is %s, expected restored", original, outcome)
			}
			requireValue(t, relay, "order", original)
			if records := scanAll(t, relay, dagkv.ScanOptions{}); len(records) != 1 || string(records[0].Value) != original {
				t.Errorf("a scan returns %+v, expected the value %q", records, original)
			}
			_, err := relay.Import(t.Context(), func(yield func(dagkv.Operation, error) bool) {
				yield(dagkv.Operation{Key: "order", Value: []byte(`{"a":0,"c":0}`)}, nil)
			}, 1)
			requireNoError(t, err)
			requireValue(t, relay, "order", `{"a":0,"c":0}`)
		}
	}
}

func TestRepeatedRevertOfOwnWritesAddsNoVersionBesideAConflict(t *testing.T) {
	nodes := openOfflineNodes(t, newTestFleet(t))
	faulty, start := nodes[1], time.Now().Add(-time.Hour)
	for i, node := range []*dagkv.Node{nodes[0], nodes[2], faulty} {
		putOrderAt(t, node, node.Status().Name, start.Add(time.Duration(i)*time.Second))
	}
	copyHistory(t, nodes[0], faulty)
	copyHistory(t, nodes[2], faulty)
	for _, expected := range []dagkv.RevertOutcome{dagkv.RevertRestored, dagkv.RevertUnchanged} {
		if outcome := revertOrder(t, faulty, "left", start); outcome != expected {
			t.Fatalf("the outcome is %s, expected %s", outcome, expected)
		}
	}
}

// A node cannot tell the first of many reverted puts from an offline put of that time, so the members of either stay a conflict.
func TestLatePatchOfTheFirstOfManyRevertedPutsChangesOnlyItsLeaves(t *testing.T) {
	nodes := openOfflineNodes(t, newTestFleet(t))
	relay, faulty, tablet := nodes[0], nodes[1], nodes[2]
	putValue(t, relay, "order", `{"technician":"ana","status":"open"}`)
	copyHistory(t, relay, faulty)
	for i := range 100 {
		if putValue(t, faulty, "order", fmt.Sprintf(`{"technician":"nobody %d","status":"open"}`, i)); i == 0 {
			copyHistory(t, faulty, tablet)
		}
	}
	copyHistory(t, faulty, relay)
	revertOrder(t, relay, "left", time.Unix(1, 0))
	waitForLaterClock(t, relay, "order")
	patchDocument(t, tablet, "order", `{"status":"completed"}`, nil)
	copyHistory(t, tablet, relay)
	revertOrder(t, relay, "left", time.Unix(1, 0))
	conflict := expectDocument(t, relay, "order", `{"technician":"ana","status":"completed"}`, 2, 1).Conflicts[0]
	if expected := `{"technician":"nobody 0","status":"completed"}`; conflict.Path != "" || string(conflict.Value) != expected {
		t.Errorf("the conflict is %+v, expected the whole value %s", conflict, expected)
	}
	patchDocument(t, relay, "order", `{"status":"invoiced"}`, nil)
	versions := expectDocument(t, relay, "order", `{"technician":"ana","status":"invoiced"}`, 2, 1).Versions
	applyOperations(t, relay, dagkv.Operation{Key: "order", Patch: []byte("{}"), IfVersions: versions})
	expectDocument(t, relay, "order", `{"technician":"ana","status":"invoiced"}`, 1, 0)
}

func TestLatePatchOfARevertedPatchBeforeManyPutsChangesOnlyItsLeaves(t *testing.T) {
	for _, earlierPutCount := range []int{0, 1} {
		t.Run(fmt.Sprint(earlierPutCount), func(t *testing.T) {
			nodes := openOfflineNodes(t, newTestFleet(t))
			relay, faulty, tablet := nodes[0], nodes[1], nodes[2]
			putValue(t, relay, "order", `{"technician":"ana","status":"open"}`)
			copyHistory(t, relay, faulty)
			for i := range 70 {
				if i == earlierPutCount {
					patchDocument(t, faulty, "order", `{"technician":"patched"}`, nil)
					copyHistory(t, faulty, tablet)
				}
				putValue(t, faulty, "order", fmt.Sprintf(`{"technician":"nobody %d","status":"open"}`, i))
			}
			copyHistory(t, faulty, relay)
			revertOrder(t, relay, "left", time.Unix(1, 0))
			waitForLaterClock(t, relay, "order")
			patchDocument(t, tablet, "order", `{"status":"completed"}`, nil)
			copyHistory(t, tablet, relay)
			// A patch of a put that only undone_times covers is also a whole conflict.
			expectDocument(t, relay, "order", `{"technician":"ana","status":"completed"}`, 2, earlierPutCount)
		})
	}
}
