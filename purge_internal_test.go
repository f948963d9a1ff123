package dagkv

import (
	"errors"
	"testing"
	"time"
)

// ApplyAt writes operations, which have no patches, with the clock at now.
func (n *Node) ApplyAt(operations []Operation, now time.Time) error {
	return n.gate.Store.Write(n.table.MakeWrite(operations, now))
}

// PurgeTombstones writes one block of purges, whatever the role of the node and the age of the tombstones.
func (n *Node) PurgeTombstones() (err error) {
	write := n.table.MakeWrite(nil, time.Now())
	if write.Operations, _, err = n.gate.Store.FindPurges(nil, n.gate.Store.View().End); err != nil || len(write.Operations) == 0 {
		return err
	}
	write.PurgeSigner = n.credentials
	return n.gate.Store.Write(write)
}

// CollectMarkers makes the markers of all merged purges void.
func (n *Node) CollectMarkers() error {
	prefix, err := n.gate.Store.ReadPrefix(n.gate.Store.View().End)
	if err != nil {
		return err
	}
	return n.gate.Store.CollectMarkers(prefix)
}

// SuspendMaintenance keeps the node from pruning, collecting markers and installing state until resume is called.
func (n *Node) SuspendMaintenance() (resume func()) {
	return n.gate.GetRun().Replica.SuspendMaintenance()
}

// PruneLog prunes all blocks.
func (n *Node) PruneLog() error {
	prefix, err := n.gate.Store.ReadPrefix(n.gate.Store.View().End)
	err = errors.Join(err, n.gate.Store.Checkpoint())
	for more := true; more && err == nil; {
		more, err = n.gate.Store.Prune(prefix)
	}
	return errors.Join(err, n.gate.Store.Sync())
}

func TestPurgesNeedAPositiveRetentionOnARelay(t *testing.T) {
	for _, test := range []struct {
		option, expected time.Duration
		isRelay          bool
	}{{0, 0, true}, {-time.Second, 0, true}, {time.Hour, time.Hour, true}, {time.Hour, 0, false}} {
		options := Options{TombstoneRetention: test.option}
		if actual := options.getTombstoneRetention(test.isRelay); actual != test.expected {
			t.Errorf("the retention is %v for %+v", actual, test)
		}
	}
}
