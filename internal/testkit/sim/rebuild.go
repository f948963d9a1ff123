package sim

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/bits-and-blooms/bitset"

	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/store/layout"
)

var errRebuilding = errors.New("the node rebuilds its index")

// corruptTable changes one byte of a table of the index, which a later read finds. The node is down
// meanwhile, since what Pebble has cached depends on the number of cores.
func (s *scenario) corruptTable() {
	n := s.chooseDamagedNode()
	if n == nil {
		return
	}
	n.crashNow(crashPowerLoss)
	// Pebble removes obsolete tables from its own goroutine, so only an Open and a Close leave a repeatable set.
	liveDisk := cloneDisk(n.disk)
	opened, err := n.openStore(liveDisk)
	if err == nil {
		err = opened.Close()
	}
	sizes := listFileSizes(liveDisk, findStoreDirectory(liveDisk, layout.IndexDirectoryName))
	maps.DeleteFunc(sizes, func(name string, _ int64) bool { return !strings.HasSuffix(name, ".sst") })
	if err == nil && len(sizes) > 0 {
		name := drawElement(s.world, slices.Sorted(maps.Keys(sizes))...)
		s.corruptStore(n, name, s.random.Int64N(sizes[name]))
	}
}

// scheduleRebuild runs after each action. The node serves from the damaged index for a while.
func (p *process) scheduleRebuild() {
	if !p.isRebuildScheduled && p.store.HasDamagedIndex() && p.replica.CanRebuild() {
		p.isRebuildScheduled = true
		p.schedule(p.node.world.drawFaultDuration(), p.rebuildIndex)
	}
}

// rebuildIndex replaces the store and the replica, as dagkv.Node does.
func (p *process) rebuildIndex() {
	n, stopped := p.node, p.replica
	n.world.logf("%s: rebuilds its index", n.name)
	for _, l := range n.links {
		if e := l.endpoints[l.getSide(n)]; e != nil {
			e.close(errRebuilding)
		}
	}
	stopped.Close()
	p.replica, p.view, p.hasShownView, p.isRebuildScheduled = nil, nil, false, false
	if err := p.store.Rebuild(context.Background(), func(rebuilt *store.Store) error {
		p.store = rebuilt
		return errors.Join(stopped.TransferReadiness(rebuilt), p.startReplica())
	}); err != nil {
		n.world.failf("%s does not rebuild its index: %w", n.name, err)
		p.hasCrashed = true
	} else if !p.hasCrashed {
		n.world.counts[countRebuild]++
		n.checkStart()
	}
}

// retiredStore has the directory of a store that served, and what it had shown last.
type retiredStore struct {
	directory string
	visible   *bitset.BitSet
	shown     shownState
}

// observeRebuild runs at each start. A rebuild discards the download. A relay returns to its retired store if the successor is still
// empty, and must then be ready with all that it had shown, as after any restart.
func (n *node) observeRebuild() {
	observed, directory := &n.observed, findStoreDirectory(n.disk, layout.IndexDirectoryName)
	if observed.storeDirectory != directory {
		if observed.wasReady {
			observed.retired = retiredStore{observed.storeDirectory, observed.visible, observed.shown}
		}
		observed.storeDirectory, observed.download = directory, savedDownload{}
	}
	if retired := observed.retired; observed.isCatchingUp && retired.directory == directory && n.isReady() {
		observed.isCatchingUp, observed.wasReady, observed.visible, observed.shown = false, true, retired.visible, retired.shown
	}
}
