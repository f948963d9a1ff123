package dagkv_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
)

func TestIndexQueryKeepsItsViewWhileTheIndexMovesOn(t *testing.T) {
	const documentCount = 2000
	fleet := newTestFleet(t)
	fleet.configure = declareJobIndex
	node := fleet.openReady("relay", identity.RoleRelay)
	// The candidates of the changed keys exceed one large page.
	assignOrders := func(step, factor int) {
		var operations []dagkv.Operation
		for i := 0; i < documentCount; i += step {
			value := fmt.Appendf(nil, `{"assignment":{"technician":"%04d%s"}}`, i*factor%documentCount, strings.Repeat("x", 1200))
			operations = append(operations, dagkv.Operation{Key: fmt.Sprint("orders/", i), Value: value})
		}
		_, err := node.Apply(t.Context(), operations)
		requireNoError(t, err)
		waitForIndex(t, node)
	}
	assignOrders(1, 7)
	expected := scanJobs(t, node, dagkv.IndexOptions{})
	var actual []string
	for document, err := range node.ScanIndex(t.Context(), jobIndex.Name, dagkv.IndexOptions{}) {
		requireNoError(t, err)
		if actual = append(actual, formatDocument(document)); len(actual) == 1 {
			assignOrders(2, 13)
		} else if len(actual) == 300 {
			assignOrders(3, 17)
		}
	}
	if len(expected) != documentCount || !slices.Equal(actual, expected) {
		t.Errorf("the query returned %d documents, expected the %d of its view in their order", len(actual), documentCount)
	}
}
