package dagkv_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
)

// A restart moves the keys from the memtable to the index, so later rounds read both.
func TestBoundedAndReverseScansEqualFilteredScan(t *testing.T) {
	fleet, ctx, random := newTestFleet(t), newTestContext(t), rand.New(rand.NewPCG(1, 2))
	drawKey := func() string { return fmt.Sprintf("%c/%d", 'a'+random.IntN(3), random.IntN(300)) }
	for round := range 4 {
		node := fleet.openReady("relay", identity.RoleRelay)
		operations := map[string]dagkv.Operation{}
		for range 600 {
			// The deletions under b/ form skip ranges.
			key := drawKey()
			if operations[key] = (dagkv.Operation{Key: key, Value: fmt.Append(nil, key, round)}); key[0] == 'b' && len(key) > 4 || random.IntN(5) == 0 {
				operations[key] = dagkv.Operation{Key: key, Delete: true}
			}
		}
		var batch []dagkv.Operation
		for _, operation := range operations {
			batch = append(batch, operation)
		}
		_, err := node.Apply(ctx, batch)
		requireNoError(t, err)
		all := scanAll(t, node, dagkv.ScanOptions{})
		for range 60 {
			options := dagkv.ScanOptions{Prefix: drawKey()[:random.IntN(4)], Reverse: random.IntN(3) > 0, Limit: random.IntN(2) * random.IntN(50)}
			options.StartAfter, options.End = drawKey()[:3*random.IntN(2)], strings.Repeat(drawKey(), random.IntN(2))
			expected := slices.DeleteFunc(slices.Clone(all), func(record dagkv.Record) bool {
				return !strings.HasPrefix(record.Key, options.Prefix) || record.Key <= options.StartAfter || options.End != "" && record.Key >= options.End
			})
			if options.Reverse {
				slices.Reverse(expected)
			}
			if options.Limit > 0 {
				expected = expected[:min(len(expected), options.Limit)]
			}
			if actual := scanAll(t, node, options); fmt.Sprint(actual) != fmt.Sprint(expected) {
				t.Fatalf("round %d: the scan %+v has %d records, expected %d, or other ones", round, options, len(actual), len(expected))
			}
		}
		requireNoError(t, node.Close())
	}
}

func TestReverseScanKeepsItsView(t *testing.T) {
	node, ctx := newTestFleet(t).openReady("relay", identity.RoleRelay), newTestContext(t)
	for _, key := range []string{"a", "c", "e"} {
		putValue(t, node, key, "old")
	}
	var actual []string
	for record, err := range node.Scan(ctx, dagkv.ScanOptions{Reverse: true}) {
		requireNoError(t, err)
		actual = append(actual, record.Key+"="+string(record.Value))
		putValue(t, node, "a", "new")
		putValue(t, node, "b", "new")
	}
	if expected := []string{"e=old", "c=old", "a=old"}; !slices.Equal(actual, expected) {
		t.Fatalf("the scan gave %v, expected %v", actual, expected)
	}
}
