package sim

import (
	"context"

	"github.com/cockroachdb/pebble/v2"

	"github.com/norvane/dagkv/internal/index"
)

// maxIndexDepth is the number of overlapping runs at which the simulator compacts an index. Each lookup visits all of them.
const maxIndexDepth = 32

// compactDeepIndex replaces the background compactions, which a repeatable run cannot have. It takes no simulated time and meets no fault.
// It skips a damaged disk, since Pebble would report a corrupted table from its own goroutine.
func (p *process) compactDeepIndex() {
	if p.hasCrashed || p.node.world.model == nil || p.node.observed.isDamaged {
		return
	}
	db := *getPrivateField[*index.DB](p.store, "index")
	if (*getPrivateField[*pebble.DB](db, "db")).Metrics().Levels[0].Sublevels < maxIndexDepth {
		return
	}
	p.faults.isCompacting = true
	next, err := db.Compact(context.Background(), nil)
	for next != nil && err == nil {
		next, err = db.Compact(context.Background(), next)
	}
	if p.faults.isCompacting = false; err != nil {
		p.node.world.failf("%s does not compact its index: %w", p.node.name, err)
	}
	p.node.world.logf("%s: compacts its index", p.node.name)
}
