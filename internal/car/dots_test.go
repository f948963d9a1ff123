package car

import (
	"math/rand/v2"
	"os"
	"testing"

	"github.com/norvane/dagkv/internal/block"
)

func TestDotTableFindsBlocksInEveryRun(t *testing.T) {
	directory, source := t.TempDir(), rand.NewChaCha8([32]byte{})
	table := NewDotTable(directory, 64)
	refs := make([]block.Ref, 1000)
	for i := range refs {
		_, _ = source.Read(refs[i].ID[:])
		if i%2 == 0 {
			continue
		}
		refs[i].Dot = block.Dot{Writer: block.Writer(source.Uint64()), Sequence: uint64(i)}
		if err := table.Add(refs[i]); err != nil {
			t.Fatal(err)
		}
	}
	for i, ref := range refs {
		if dot, found, err := table.Find(ref.ID); dot != ref.Dot || found != (i%2 == 1) || err != nil {
			t.Fatalf("Find of block %d = %v, %v, %v, expected %v", i, dot, found, err, ref.Dot)
		}
	}
	table.Close()
	if entries, err := os.ReadDir(directory); len(entries) > 0 || err != nil {
		t.Fatalf("the directory has %v after Close, error %v", entries, err)
	}
}
