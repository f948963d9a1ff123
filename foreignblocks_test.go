package dagkv_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"strconv"
	"testing"

	"github.com/ipfs/go-cid"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/identity"
)

// makeForeignFile returns a CAR file with one block above the genesis block of node, as another program might write it.
func makeForeignFile(t *testing.T, node *dagkv.Node, content block.Block) ([]byte, block.Version) {
	t.Helper()
	var exported bytes.Buffer
	requireNoError(t, node.ExportHistory(t.Context(), &exported))
	_, blocks := readWithGoCar(t, exported.Bytes())
	canonical, err := new(block.Encoder).Encode(&content, []block.Hash{sha256.Sum256(blocks[0].canonical)}, []uint16{0})
	requireNoError(t, err)
	hash := block.Hash(sha256.Sum256(canonical))
	identifier := hash.CID()
	return writeWithGoCar(t, []cid.Cid{identifier}, []carBlock{{identifier, canonical}}), content.GetVersion(0, &hash)
}

func TestKeyWithTheGreatestTimeStaysWritable(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	file, _ := makeForeignFile(t, relay, block.Block{
		Dot: block.Dot{Writer: 1, Sequence: 1}, Time: block.MaxTime, Operations: []block.Operation{{Key: []byte("key")}},
	})
	_, err := relay.ImportHistory(t.Context(), bytes.NewReader(file))
	requireNoError(t, err)
	for i := range 20 {
		waitForConvergence(t, relay, tablet)
		putValue(t, []*dagkv.Node{relay, tablet}[i%2], "key", strconv.Itoa(i))
	}
	waitForConvergence(t, relay, tablet)
	for _, node := range []*dagkv.Node{relay, tablet} {
		if versions, err := node.Versions(t.Context(), "key"); err != nil || len(versions) != 1 || string(versions[0].Value) != "19" {
			t.Fatalf("the versions are %+v with the error %v, expected only the last write", versions, err)
		}
		_, err := node.Verify(t.Context())
		requireNoError(t, err)
	}
}

func TestImportRefusesToSupersedeAVersionThatIsNotMerged(t *testing.T) {
	relay := newTestFleet(t).openReady("relay", identity.RoleRelay)
	first, version := makeForeignFile(t, relay, block.Block{
		Dot: block.Dot{Writer: 1, Sequence: 1}, Time: 1000, Operations: []block.Operation{{Key: []byte("key")}},
	})
	second, _ := makeForeignFile(t, relay, block.Block{
		Dot: block.Dot{Writer: 2, Sequence: 1}, Time: 2000, Operations: []block.Operation{{Key: []byte("key"), Supersedes: []block.Version{version}}},
	})
	if count, err := relay.ImportHistory(t.Context(), bytes.NewReader(second)); count != 0 || !errors.Is(err, dagkv.ErrInvalid) {
		t.Fatalf("the import saves %d blocks with the error %v, expected ErrInvalid", count, err)
	}
	for _, file := range [][]byte{first, second} {
		_, err := relay.ImportHistory(t.Context(), bytes.NewReader(file))
		requireNoError(t, err)
	}
	if versions, err := relay.Versions(t.Context(), "key"); err != nil || len(versions) != 1 {
		t.Fatalf("the versions are %+v with the error %v, expected one", versions, err)
	}
}
