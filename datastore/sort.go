package datastore

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ipfs/go-datastore/query"

	"github.com/norvane/dagkv"
)

// entryOverheadBytes is the memory of a query.Entry without its key and value.
const entryOverheadBytes = 96

// sortResults reads and closes results. With a positive keepCount, it may drop the entries past that rank.
func sortResults(results query.Results, orders []query.Order, keepCount, maxBytes int) (entries []query.Entry, err error) {
	defer func() { err = errors.Join(err, results.Close()) }()
	sizeBytes := 0
	for result, ok := results.NextSync(); ok; result, ok = results.NextSync() {
		if result.Error != nil {
			return nil, result.Error
		}
		entries, sizeBytes = append(entries, result.Entry), sizeBytes+measureEntry(result.Entry)
		if keepCount > 0 && len(entries) > keepCount && (sizeBytes > maxBytes || len(entries)/2 > keepCount) {
			query.Sort(orders, entries)
			for _, dropped := range entries[keepCount:] {
				sizeBytes -= measureEntry(dropped)
			}
			entries = slices.Delete(entries, keepCount, len(entries))
		}
		if sizeBytes > maxBytes {
			return nil, fmt.Errorf("%w: the query sorts more than %d bytes in memory; order it by key, or set a Prefix or a lower Limit", dagkv.ErrTooLarge, maxBytes)
		}
	}
	query.Sort(orders, entries)
	return entries, nil
}

func measureEntry(entry query.Entry) int {
	return entryOverheadBytes + len(entry.Key) + len(entry.Value)
}
