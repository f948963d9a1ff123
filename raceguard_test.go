package dagkv_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/remotecall"
)

// delayingContext runs delay in each check, which stands for a wait of the write. It is never canceled.
type delayingContext struct {
	context.Context
	delay func()
}

func (c delayingContext) Err() error {
	c.delay()
	return nil
}

func TestDelayedRemoteWriteDoesNotSupersedeNewerVersion(t *testing.T) {
	fleet := newTestFleet(t)
	node := fleet.openReady("relay", identity.RoleRelay)
	peer := fleet.openReady("peer", identity.RoleRelay, node)
	ctx := delayingContext{remotecall.MarkContext(t.Context()), sync.OnceFunc(func() {
		time.Sleep(time.Second) // This is the grace period of a write.
		putValue(t, peer, "a", "newer")
		waitForConvergence(t, node, peer)
	})}
	if _, err := node.Put(ctx, "a", []byte("abandoned")); !errors.Is(err, dagkv.ErrBusy) {
		t.Errorf("Put returned %v, expected ErrBusy", err)
	}
	if records := scanAll(t, node, dagkv.ScanOptions{}); len(records) != 1 || string(records[0].Value) != "newer" {
		t.Errorf("the node has %v, expected only the newer value", records)
	}
	_, err := node.Put(ctx, "a", []byte("repeated"))
	requireNoError(t, err)
}
