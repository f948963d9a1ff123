package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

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
