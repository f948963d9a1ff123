package store

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

func TestVerifyAcceptsAHorizonThatIsNotYetDurable(t *testing.T) {
	h := generateChain(t, 100, 10)
	s := openTestStore(t, makeTestOptions(vfs.NewMem(), 1000))
	s.deliver(h.blocks, 10)
	requireNoError(t, s.Checkpoint())
	horizon := s.View().Prune(Prefix{End: s.View().End, Heads: s.View().Heads})
	requireNoError(t, s.withCommitLock(func() error {
		return s.commit(&mergelog.Record{Mutations: []mergelog.Mutation{horizon.MakeMutation()}}, nil)
	}))
	s.requireVerified()
}

func TestVerifyChecksAndCountsFilledBlocks(t *testing.T) {
	h := newHistory(t).extend(t, rand.New(rand.NewPCG(1, 0)), 130)
	for _, corruptedKey := range []string{"pack", "position"} {
		s := openWithHoles(t, h, makeTestOptions(vfs.NewMem(), 1000))
		s.fillFrom(h.blocks, 10)
		if result, err := s.Verify(t.Context()); err != nil || result.ProblemCount > 0 || result.BlockCount != s.View().End {
			t.Fatalf("Verify = %+v, %v, expected %d intact blocks", result, err, s.View().End)
		}
		source, err := s.ReadPack(s.View().Fills[0].Positions.First, DecodeLinks)
		requireNoError(t, err)
		change := mergelog.Mutation{Key: makeFilledBlockKey(source.Hashes()[0].ID().HashPrefix())}
		if corruptedKey == "pack" {
			source.Hashes()[0][len(block.Hash{})-1]++
			change.Key = keyspace.MakeNumberKey(keyspace.FilledPack, source.First)
			change.Value = append(source.AppendHeader(nil), source.Payload...)
		}
		requireNoError(t, s.withCommitLock(func() error { return s.commit(&mergelog.Record{Mutations: []mergelog.Mutation{change}}, nil) }))
		requireNoError(t, s.Sync())
		if result, err := s.Verify(t.Context()); err != nil || result.ProblemCount != 1 {
			t.Errorf("Verify = %+v, %v with a corrupted %s, expected one problem", result, err, corruptedKey)
		}
	}
}
