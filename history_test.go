package dagkv_test

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/ipfs/go-cid"
	carv2 "github.com/ipld/go-car/v2"
	"github.com/ipld/go-car/v2/storage"
	"github.com/ipld/go-ipld-prime"
	"github.com/ipld/go-ipld-prime/codec/dagcbor"
	"github.com/ipld/go-ipld-prime/traversal"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
)

type carBlock struct {
	identifier cid.Cid
	canonical  []byte
}

// exportBranches returns a relay with two heads, a conflict, tombstones and a large block, and its export.
func exportBranches(t *testing.T, fleet *testFleet) (*dagkv.Node, []byte) {
	t.Helper()
	relay := fleet.openReady("relay", identity.RoleRelay)
	requireNoError(t, fleet.openReady("writer", identity.RoleTablet, relay).Close())
	overwriteKeys(t, relay, 1, 100, 3000)
	_, err := relay.Apply(t.Context(), []dagkv.Operation{{Key: "empty"}, {Key: "größe", Value: make([]byte, dagkv.MaxValueBytes)}})
	requireNoError(t, err)
	offline := fleet.open("writer", identity.RoleTablet)
	putValue(t, offline, "empty", "concurrent")
	requireNoError(t, offline.Close())
	waitForConvergence(t, relay, fleet.open("writer", identity.RoleTablet, relay))
	var exported bytes.Buffer
	requireNoError(t, relay.ExportHistory(t.Context(), &exported))
	return relay, exported.Bytes()
}

// readWithGoCar checks each block against its CID.
func readWithGoCar(t *testing.T, file []byte) (roots []cid.Cid, blocks []carBlock) {
	t.Helper()
	reader, err := carv2.NewBlockReader(bytes.NewReader(file))
	for requireNoError(t, err); ; {
		next, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return reader.Roots, blocks
		}
		requireNoError(t, err)
		blocks = append(blocks, carBlock{next.Cid(), next.RawData()})
	}
}

func writeWithGoCar(t *testing.T, roots []cid.Cid, blocks []carBlock) []byte {
	t.Helper()
	var file bytes.Buffer
	writer, err := storage.NewWritable(&file, roots, carv2.WriteAsCarV1(true), carv2.AllowDuplicatePuts(true))
	requireNoError(t, err)
	for _, b := range blocks {
		requireNoError(t, writer.Put(t.Context(), b.identifier.KeyString(), b.canonical))
	}
	requireNoError(t, writer.Finalize())
	return file.Bytes()
}

func TestExportIsACanonicalCARFile(t *testing.T) {
	relay, exported := exportBranches(t, newTestFleet(t))
	roots, blocks := readWithGoCar(t, exported)
	hasChild := make(map[string]bool)
	for _, b := range blocks {
		node, err := ipld.Decode(b.canonical, dagcbor.Decode)
		requireNoError(t, err)
		if encoded, err := ipld.Encode(node, dagcbor.Encode); err != nil || !bytes.Equal(encoded, b.canonical) || b.identifier.Type() != cid.DagCBOR {
			t.Fatalf("block %s is not canonical DAG-CBOR: %v", b.identifier, err)
		}
		links, err := traversal.SelectLinks(node)
		requireNoError(t, err)
		for _, link := range links {
			if _, isEarlier := hasChild[link.String()]; !isEarlier {
				t.Fatalf("block %s precedes its parent %s", b.identifier, link)
			}
			hasChild[link.String()] = true
		}
		hasChild[b.identifier.String()] = false
	}
	for _, b := range blocks {
		if hasChild[b.identifier.String()] == slices.Contains(roots, b.identifier) {
			t.Errorf("block %s must be either a parent or a root", b.identifier)
		}
	}
	if status := relay.Status(); len(roots) != 2 || uint64(len(blocks)) != status.MergedBlocks || blocks[0].identifier.String() != string(status.Dataset) {
		t.Fatalf("the export has %d roots and %d blocks, expected 2 and %d", len(roots), len(blocks), status.MergedBlocks)
	}
}

func TestImportHistoryResumesAndRefusesInvalidFiles(t *testing.T) {
	fleet := newTestFleet(t)
	relay, exported := exportBranches(t, fleet)
	roots, blocks := readWithGoCar(t, exported)
	fleet.configure = func(options *dagkv.Options) { options.ForceReady = true }
	tablet := fleet.open("tablet", identity.RoleTablet)
	altered := bytes.Clone(exported)
	altered[len(altered)-1]++
	reversed := slices.Clone(blocks)
	slices.Reverse(reversed)
	total := 0
	for _, invalid := range []struct {
		name          string
		file          []byte
		expectedTotal int
	}{
		{"empty", nil, 0},
		{"JSON", []byte(`{"key": "a", "value": "b"}`), 0},
		{"children first", writeWithGoCar(t, roots, reversed), 0},
		{"truncated between blocks", writeWithGoCar(t, roots, blocks[:1000]), 1000},
		{"truncated in a block", exported[:len(exported)-1], len(blocks) - 1},
		{"altered", altered, len(blocks) - 1},
	} {
		count, err := tablet.ImportHistory(t.Context(), bytes.NewReader(invalid.file))
		if total += count; !errors.Is(err, dagkv.ErrInvalid) || total != invalid.expectedTotal || tablet.Status().StagedBlocks > 0 {
			t.Fatalf("%s: ImportHistory = %v with %d blocks so far, expected ErrInvalid and %d", invalid.name, err, total, invalid.expectedTotal)
		}
	}
	if count, err := tablet.ImportHistory(t.Context(), bytes.NewReader(writeWithGoCar(t, roots, slices.Concat(blocks, blocks[:10], blocks[:10])))); count != 1 || err != nil {
		t.Fatalf("ImportHistory = %d, %v, expected the last block", count, err)
	}
	requireNoError(t, tablet.WaitUntilReady(newTestContext(t)))
	requireSameState(t, relay, tablet)
	requireVerified(t, tablet)

	otherFleet := &testFleet{t: t, authority: fleet.authority, options: make(map[string]dagkv.Options)}
	other := otherFleet.openReady("other", identity.RoleRelay)
	if _, err := other.ImportHistory(t.Context(), bytes.NewReader(exported)); !errors.Is(err, dagkv.ErrInvalid) || other.Status().MergedBlocks+other.Status().StagedBlocks != 1 {
		t.Fatalf("ImportHistory of another dataset = %v, expected ErrInvalid and no change", err)
	}
}
