package dagkv_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
)

// hookContext calls hook in the call of Err that brings remainingCount to 0. Readers of the log call Err before each step.
type hookContext struct {
	context.Context
	remainingCount int
	hook           func()
}

func (c *hookContext) Err() error {
	if c.remainingCount--; c.remainingCount == 0 {
		c.hook()
	}
	return c.Context.Err()
}

func collectUntilError[Element any](sequence iter.Seq2[Element, error]) (elements []Element, err error) {
	for element, err := range sequence {
		if err != nil {
			return elements, err
		}
		elements = append(elements, element)
	}
	return elements, nil
}

// openRelayWithHole returns a relay that lacks the blocks that writeBlocks has written on the node "source", until fillHole returns.
func openRelayWithHole(t *testing.T, writeBlocks func(source *dagkv.Node)) (relay *dagkv.Node, fillHole func()) {
	t.Helper()
	fleet := newTestFleet(t)
	fleet.configure = enableSmallSnapshots
	source := fleet.openReady("source", identity.RoleRelay)
	requireNoError(t, fleet.openReady("relay", identity.RoleRelay, source).Close())
	writeBlocks(source)
	overwriteKeys(t, source, 1, 100, 5000)
	requireNoError(t, errors.Join(fleet.openReady("tablet", identity.RoleTablet, source).Close(), source.Close()))
	tablet := fleet.open("tablet", identity.RoleTablet)
	relay = fleet.openReady("relay", identity.RoleRelay, tablet)
	if waitForConvergence(t, relay, tablet); !relay.Status().HistoryIncomplete {
		t.Fatal("the relay has no hole")
	}
	return relay, func() {
		fleet.open("source", identity.RoleRelay, relay)
		waitUntil(t, "the history is complete", func() bool { return !relay.Status().HistoryIncomplete })
	}
}

func putAndPurgeOrder(t *testing.T, node *dagkv.Node) {
	t.Helper()
	putOrderAt(t, node, "original", time.Now().Add(-2*time.Hour))
	requireNoError(t, node.ApplyAt([]dagkv.Operation{{Key: "order", Delete: true}}, time.Now().Add(-time.Minute)))
	requireNoError(t, node.PurgeTombstones())
	waitForPurge(t, node, "order")
}

func TestRevertReportsAHoleThatIsFilledDuringIt(t *testing.T) {
	since := time.Now().Add(-time.Hour)
	for _, name := range []string{"put", "purged delete", "ambiguous put"} {
		t.Run(name, func(t *testing.T) {
			expected := dagkv.RevertRestored
			relay, fillHole := openRelayWithHole(t, func(source *dagkv.Node) {
				switch name {
				case "put":
					putOrderAt(t, source, "original", since.Add(-time.Hour))
					putValue(t, source, "order", "bad")
				case "purged delete":
					putAndPurgeOrder(t, source)
				default:
					putOrderAt(t, source, "original", since.Add(-time.Millisecond))
					requireNoError(t, source.PutAsEarlierRelease(t.Context(), since, false, "raised", "order"))
					expected = dagkv.RevertAmbiguous
				}
			})
			// The earlier calls of Err precede the start, the genesis block and the hole.
			ctx, options := &hookContext{t.Context(), 4, fillHole}, dagkv.RevertOptions{Author: "source", Since: since, Prefix: "order"}
			results, err := collectUntilError(relay.Revert(ctx, options))
			isReported := err == nil && slices.Equal(results, []dagkv.RevertResult{{Key: "order", Outcome: dagkv.RevertPruned}})
			if name == "purged delete" {
				isReported = len(results) == 0 && errors.Is(err, dagkv.ErrInvalid)
			}
			if !isReported {
				t.Fatalf("Revert = %v, %v, expected a report of the incomplete history", results, err)
			}
			if outcome := revertOrder(t, relay, "source", since); outcome != expected {
				t.Errorf("the outcome after the fill is %s, expected %s", outcome, expected)
			}
		})
	}
}

func TestRevertFailsIfAPurgedDeleteMayBePruned(t *testing.T) {
	for _, isPurgePruned := range []bool{false, true} {
		t.Run(fmt.Sprint("isPurgePruned=", isPurgePruned), func(t *testing.T) {
			nodes, since := openOfflineNodes(t, newTestFleet(t)), time.Now().Add(-time.Hour)
			relay, faulty, depot := nodes[0], nodes[1], nodes[2]
			putOrderAt(t, faulty, "original", since.Add(-time.Hour))
			requireNoError(t, faulty.ApplyAt([]dagkv.Operation{{Key: "order", Delete: true}}, since))
			copyHistory(t, faulty, relay)
			copyHistory(t, relay, depot)
			requireNoError(t, errors.Join(depot.PruneLog(), relay.PurgeTombstones()))
			waitForPurge(t, relay, "order")
			if copyHistory(t, relay, depot); isPurgePruned {
				requireNoError(t, depot.PruneLog())
			}
			results, err := collectUntilError(depot.Revert(t.Context(), dagkv.RevertOptions{Author: "left", Since: since}))
			if !errors.Is(err, dagkv.ErrInvalid) {
				t.Errorf("Revert = %v, %v, expected ErrInvalid", results, err)
			}
			if outcome := revertOrder(t, relay, "left", since); outcome != dagkv.RevertRestored {
				t.Errorf("the outcome with complete history is %s, expected restored", outcome)
			}
		})
	}
}
