package pack_test

import (
	"slices"
	"testing"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
)

func TestPurgeSurvivesEncoding(t *testing.T) {
	t.Parallel()
	tombstone := []block.Version{{Time: 1, HashPrefix: 7}}
	content := &block.Block{Dot: block.Dot{Writer: 1 << 50, Sequence: 1}, Time: 2, Author: []byte("relay"), Proof: []byte("proof"), Operations: []block.Operation{
		{Key: []byte("a"), Deleted: true, Purged: true, Supersedes: tombstone},
		{Key: []byte("b"), Deleted: true, Supersedes: tombstone},
		{Key: []byte("c"), Deleted: true, Purged: true, Supersedes: tombstone},
	}}
	var encoder block.Encoder
	hash, err := encoder.HashWithParents(content, nil)
	if err != nil {
		t.Fatal(err)
	}
	var builder pack.Builder
	builder.Add(hash, nil, content)
	built, err := builder.Build()
	if err != nil {
		t.Fatal(err)
	}
	decoded := &pack.Pack{Table: built.Table, Dots: built.Dots, Payload: built.Payload}
	isEqual := func(a, b block.Operation) bool { return a.Purged == b.Purged && a.Deleted == b.Deleted }
	if err := decoded.DecodeValues(); err != nil || !slices.EqualFunc(decoded.Blocks[0].Operations, content.Operations, isEqual) {
		t.Fatalf("the pack decodes to %+v, %v, expected %+v", decoded.Blocks, err, content)
	}
	canonical, err := encoder.Encode(&decoded.Blocks[0], nil, nil)
	if parsed, _, decodeError := block.Decode(canonical); err != nil || decodeError != nil || string(parsed.Proof) != "proof" {
		t.Fatalf("the block decodes to %+v, %v, %v, expected its proof", parsed, err, decodeError)
	}
	if pack.NewEdited(built, [][]pack.Edit{make([]pack.Edit, 3)}) != nil {
		t.Fatal("a pack with a purge has a compact form, which has no field for it")
	}
}
