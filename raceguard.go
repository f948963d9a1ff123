package dagkv

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/norvane/dagkv/internal/remotecall"
	"github.com/norvane/dagkv/internal/store"
)

// writeGracePeriod lets concurrent puts of one key succeed. An import has none, since its buffered input outlasts its client without any stall.
const writeGracePeriod = time.Second

// newRaceGuard returns nil for a caller in this process, whose ctx reports its timeout exactly.
func (n *Node) newRaceGuard(ctx context.Context, gracePeriod time.Duration) (guard *store.RaceGuard, err error) {
	if remotecall.IsMarked(ctx) {
		now := time.Now()
		err = n.useStore(func() error {
			guard = n.store.NewRaceGuard(now, gracePeriod)
			return nil
		})
	}
	return guard, err
}

// writeToStore saves none of writes if ctx ends before their commit starts. The caller is within useData.
func (n *Node) writeToStore(ctx context.Context, guard *store.RaceGuard, writes []*store.Write) error {
	writes[0].CheckCanceled = ctx.Err
	for _, write := range writes {
		write.RaceGuard = guard
	}
	err := n.store.Write(writes...)
	if errors.Is(err, store.ErrNewerVersion) {
		return fmt.Errorf("%w: %w; repeat the operation to overwrite it", ErrBusy, err)
	}
	return err
}
