package datastore

import (
	"errors"
	"fmt"
	"testing"

	"github.com/ipfs/go-datastore/query"

	"github.com/norvane/dagkv"
)

func TestSortKeepsWithinItsLimit(t *testing.T) {
	var entries []query.Entry
	for i := range 1000 {
		entries = append(entries, query.Entry{Key: fmt.Sprintf("/%03d", i*7%1000)})
	}
	orders, maxBytes := []query.Order{query.OrderByKeyDescending{}}, 5*measureEntry(entries[0])
	sorted, err := sortResults(query.ResultsWithEntries(query.Query{}, entries), orders, 3, maxBytes)
	expectNoError(t, err)
	if keys := fmt.Sprint(sorted[0].Key, sorted[1].Key, sorted[2].Key); keys != "/999/998/997" {
		t.Errorf("the first keys are %s", keys)
	}
	for _, keepCount := range []int{0, 6} {
		if _, err := sortResults(query.ResultsWithEntries(query.Query{}, entries), orders, keepCount, maxBytes); !errors.Is(err, dagkv.ErrTooLarge) {
			t.Errorf("keepCount %d returned %v, expected ErrTooLarge", keepCount, err)
		}
	}
}
