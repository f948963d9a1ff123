package documenttest

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv"
)

var seedCount = flag.Uint64("seeds", 12, "the number of histories of TestEachEditIsVisibleReportedOrReplaced")

// isolatedFleet is a Fleet of processes that are not connected. Each history has its own key.
type isolatedFleet struct {
	*fleet
	key     string
	mirrors []mirror
}

// mirror follows the change feed of one node.
type mirror struct {
	cursor string
	last   dagkv.ChangeOperation
}

func TestEachEditIsVisibleReportedOrReplaced(t *testing.T) {
	f := &isolatedFleet{fleet: newFleet(t)}
	relay := f.startNode("relay-1", nil)
	for _, name := range []string{"tablet-1", "tablet-2"} {
		f.startNode(name, []*node{relay}).setPartitioned(true)
	}
	f.waitUntil("the tablets are disconnected", func() bool {
		return !slices.ContainsFunc(f.getStatus(relay).Peers, func(peer dagkv.PeerStatus) bool { return peer.Connected })
	})
	for seed := range *seedCount {
		f.key, f.mirrors = fmt.Sprintf("orders/%04d", seed), make([]mirror, len(f.nodes))
		RunHistory(t, f, len(f.nodes), 50, seed)
	}
	for seed := range 3 * *seedCount {
		f.key, f.mirrors = fmt.Sprintf("reverts/%05d", seed), make([]mirror, len(f.nodes))
		RunRevertHistory(t, f, seed)
	}
}

func (f *isolatedFleet) getDocument(device int) dagkv.Document {
	document, err := f.nodes[device].api.GetDocument(f.ctx, f.key)
	if !errors.Is(err, dagkv.ErrNotFound) {
		requireNoError(f.t, err)
	}
	return document
}

func (f *isolatedFleet) Write(device int, request Request) bool {
	operation := dagkv.Operation{
		Key: f.key, Value: request.Value, Delete: request.IsDelete,
		Patch: request.Patch, Previous: request.Previous, Ranks: request.Ranks, Replace: request.Replace, Add: request.Add,
	}
	if request.IsConditional {
		operation.IfVersions = f.getDocument(device).Versions
		operation.IfNoVersions = len(operation.IfVersions) == 0
	}
	_, err := f.nodes[device].api.Apply(f.ctx, []dagkv.Operation{operation})
	if errors.Is(err, dagkv.ErrConditionFailed) || errors.Is(err, dagkv.ErrInvalid) && request.Add != nil {
		return false
	}
	requireNoError(f.t, err)
	return true
}

func (f *isolatedFleet) Read(device int) (read Read) {
	document := f.getDocument(device)
	if f.checkOtherReads(device, document); len(document.Versions) == 0 {
		return read
	}
	read = Read{Value: document.Value, Winner: string(document.Versions[0]), UnmergedCount: document.ConflictCount}
	for _, conflict := range document.Conflicts {
		if conflict.Kind == dagkv.ConflictTotal {
			conflict.Value = fmt.Append(nil, conflict.Total)
		}
		if conflict.Path != "" {
			read.Conflicts = append(read.Conflicts, Conflict{conflict.Path, conflict.Value, conflict.Kind == dagkv.ConflictTruncated})
			read.UnmergedCount--
		}
	}
	return read
}

// checkOtherReads requires that Get, Scan, Conflicts and a mirror of the feed agree with document.
func (f *isolatedFleet) checkOtherReads(device int, document dagkv.Document) {
	api, selection, current := f.nodes[device].api, dagkv.ScanOptions{Prefix: f.key}, &f.mirrors[device]
	record, err := api.Get(f.ctx, f.key)
	if !errors.Is(err, dagkv.ErrNotFound) {
		requireNoError(f.t, err)
	}
	var scanned, conflicting dagkv.Record
	for scanned, err = range api.Scan(f.ctx, selection) {
		requireNoError(f.t, err)
	}
	for conflicting, err = range api.Conflicts(f.ctx, selection) {
		requireNoError(f.t, err)
	}
	for change, err := range api.Changes(f.ctx, dagkv.ChangeOptions{Since: current.cursor, Prefix: f.key}) {
		requireNoError(f.t, err)
		for _, operation := range change.Operations {
			if operation.Version >= current.last.Version {
				current.last = operation
			}
		}
		if change.Cursor != "" {
			current.cursor = change.Cursor
		}
	}
	values := []string{string(record.Value), string(scanned.Value), string(current.last.Value)}
	counts := []int{record.ConflictCount, conflicting.ConflictCount}
	if !reflect.DeepEqual(values, slices.Repeat([]string{string(document.Value)}, 3)) || !slices.Equal(counts, slices.Repeat([]int{document.ConflictCount}, 2)) {
		f.t.Fatalf("key %s has %s with %d conflicts; Get, Scan and the mirror have %q, and Get and Conflicts count %v",
			f.key, document.Value, document.ConflictCount, values, counts)
	}
}

func (f *isolatedFleet) Sync(source, target int) {
	var history bytes.Buffer
	requireNoError(f.t, f.nodes[source].api.ExportHistory(f.ctx, &history))
	_, err := f.nodes[target].api.ImportHistory(f.ctx, &history)
	requireNoError(f.t, err)
}

func (f *isolatedFleet) Restart(device int) {
	n := f.nodes[device]
	n.Kill()
	requireNoError(f.t, n.Start(), n.WaitUntilReady(f.ctx))
	n.api.Close()
}

func (f *isolatedFleet) Revert(device, author int) {
	options := dagkv.RevertOptions{Author: f.nodes[author].name, Since: time.Now().Add(-24 * time.Hour), Prefix: f.key}
	for _, err := range f.nodes[device].api.Revert(f.ctx, options) {
		requireNoError(f.t, err)
	}
}
