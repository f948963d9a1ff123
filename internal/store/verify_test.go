package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestVerifyAcceptsAHorizonThatIsNotYetDurable(t *testing.T) {
	h := generateChain(t, 100, 10)
	s := openTestStore(t, makeTestOptions(vfs.NewMem(), 1000))
	s.deliver(h.blocks, 10)
	requireNoError(t, s.Checkpoint())
	horizon := Horizon{s.View().End, s.View().Heads}
	requireNoError(t, s.withCommitLock(func() error { return s.commit(&commit{mutations: []mutation{horizon.makeMutation()}}, nil) }))
	s.requireVerified()
}
