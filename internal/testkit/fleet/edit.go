package fleet

import (
	"context"
	"sync"
)

// racingWriteCount is the number of concurrent writes that an edit sends with one If-Match version.
const racingWriteCount = 2

// sendEdit exercises the request options. It reads a contended key, sends racing writes of it with
// If-Match and ?wait=relay, and reads the accepted one and an earlier edit on random nodes with ?after=.
func (l *load) sendEdit(ctx context.Context, n *node) {
	key := formatContendedKey(l.chooseIndex(contendedKeyCount))
	current, err := n.get(ctx, key)
	if err != nil || current.Version == "" {
		return
	}
	var writes sync.WaitGroup
	defer writes.Wait()
	for range racingWriteCount {
		writes.Go(func() {
			saved, err := l.sendWrite(ctx, n, []operation{{key, []byte(`{"edited":true}`)}}, writeOptions{ifVersion: current.Version, waitForRelay: true})
			if err != nil {
				_, _ = n.get(ctx, key) // This read shows whether a 412 was justified.
				return
			}
			// These reads may wait, and must not delay the start of the convergence time.
			for _, edit := range []savedWrite{saved, l.addAndChooseEdit(saved)} {
				reader := l.runner.nodes[l.chooseIndex(len(l.runner.nodes))].getReplica(edit.dataset)
				l.runner.observers.Go(func() { _, _ = reader.getAfter(ctx, edit) })
			}
		})
	}
}

func (l *load) chooseIndex(count int) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.random.IntN(count)
}

// addAndChooseEdit adds saved to the edits, and returns a random one, whose block a tablet may have pruned.
func (l *load) addAndChooseEdit(saved savedWrite) savedWrite {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.edits = append(l.edits, saved)
	return l.edits[l.random.IntN(len(l.edits))]
}

// readAfterOldestEdit requires that ?after= succeeds on every node once the faults have ended, also behind a horizon.
func (l *load) readAfterOldestEdit(ctx context.Context) {
	l.mutex.Lock()
	edits := l.edits
	l.mutex.Unlock()
	if len(edits) == 0 {
		return
	}
	forEachNode(listHolders(l.runner.nodes, edits[0].dataset), func(n *node) {
		l.runner.recordFailure(ctx, n.Name, waitUntil(ctx, convergenceWaitTimeout, "a read with ?after= of write "+edits[0].id+" succeeds", func() bool {
			_, err := n.getAfter(ctx, edits[0])
			return err == nil
		}))
	})
}
