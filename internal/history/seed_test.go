package history

import (
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/identity/identitytest"
	"github.com/norvane/dagkv/internal/workload"
)

func TestSeededNodeHasSummarizedState(t *testing.T) {
	options := dagkv.Options{
		DataDirectory: t.TempDir(), DisableDiscovery: true, DisableMDNS: true,
		CredentialsFile: identitytest.NewFleet(t).Enroll(t, "relay", identity.RoleRelay),
	}
	if err := dagkv.Init(options.DataDirectory, options.CredentialsFile); err != nil {
		t.Fatal(err)
	}
	spec := Spec{Shape: Fleet, WriteCount: 10_000, KeyCount: 2000, Seed: 2}
	expected, err := Seed(t.Context(), options.DataDirectory, spec)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := Seed(t.Context(), options.DataDirectory, spec); err == nil {
		t.Fatal("Seed accepted a directory that has a history")
	}
	node, err := dagkv.Open(options)
	if err != nil {
		t.Fatal(err)
	}
	defer node.Close()
	actual := Summary{LinkCount: expected.LinkCount}
	for record, err := range node.Scan(t.Context(), dagkv.ScanOptions{}) {
		if err != nil {
			t.Fatal(err)
		}
		actual.State.AddHash(workload.HashRecord(record.Key, record.Value))
		actual.ConflictCount += min(record.ConflictCount, 1)
	}
	if blockCount := node.Status().MergedBlocks; actual != expected || blockCount != 10_001 {
		t.Fatalf("the node has %d blocks and %+v, expected 10001 and %+v", blockCount, actual, expected)
	}
}
