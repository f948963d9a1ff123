package documenttest

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv"
)

// The tablet is killed while it merges a backlog, and while its index is built, updated or saved.
func TestIndexEqualsFilteredScanAfterKills(t *testing.T) {
	f, random := newFleet(t), rand.New(rand.NewPCG(44, 1))
	relay := f.startNode("relay-1", nil)
	tablet := f.startNode("tablet-1", []*node{relay}, "--index", "jobs:orders/:/technician")
	compareResults := func(technician int) {
		var actual, expected []string
		for document, err := range tablet.api.ScanIndex(f.ctx, "jobs", dagkv.IndexOptions{Equal: []any{technician}}) {
			requireNoError(t, err)
			actual = append(actual, fmt.Sprint(document))
		}
		for document, err := range tablet.api.ScanDocuments(f.ctx, dagkv.ScanOptions{Prefix: "orders/"}) {
			var members map[string]int
			if requireNoError(t, err, json.Unmarshal(document.Value, &members)); members["technician"] == technician {
				expected = append(expected, fmt.Sprint(document))
			}
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("the index lists %d documents of technician %d, and a scan %d or other ones", len(actual), technician, len(expected))
		}
	}
	for range 6 {
		for range 4 {
			var batch []dagkv.Operation
			for _, id := range random.Perm(12_000)[:2000] {
				batch = append(batch, dagkv.Operation{Key: fmt.Sprint("orders/", id), Value: fmt.Appendf(nil, `{"technician":%d}`, random.IntN(5))})
			}
			_, err := relay.api.Apply(f.ctx, batch)
			requireNoError(t, err)
		}
		time.Sleep(time.Duration(random.IntN(100)) * time.Millisecond) // It only varies the moment of the kill.
		tablet.Kill()
		tablet.setPartitioned(true)
		requireNoError(t, tablet.Start(), tablet.WaitUntilReady(f.ctx))
		compareResults(random.IntN(5))
		tablet.setPartitioned(false)
		requireNoError(t, tablet.api.NotifyNetworkChanged(f.ctx))
		f.waitUntil("the tablet had caught up", func() bool { return f.getStatus(tablet).MergedBlocks == f.getStatus(relay).MergedBlocks })
		compareResults(random.IntN(5))
	}
}
