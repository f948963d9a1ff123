package network

import (
	"cmp"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// maxCachedSockets bounds ownerTable.nodeBySocket, which is emptied when it is full.
const maxCachedSockets = 200_000

// ownerTable finds the node that dialed a connection, by searching the processes' file descriptors.
type ownerTable struct {
	processes []process

	mutex sync.Mutex
	// nodeBySocket holds every socket that a search passed, so one search serves a whole reconnect storm.
	nodeBySocket map[string]int
}

type process struct {
	// mutex is held while the process starts, since it can dial before its ID is known.
	mutex sync.Mutex
	id    int
	// lastActivity orders the search: a node that just started or lost a connection is the likeliest dialer.
	lastActivity atomic.Int64
}

func newOwnerTable(nodeCount int) *ownerTable {
	return &ownerTable{processes: make([]process, nodeCount), nodeBySocket: map[string]int{}}
}

func (t *ownerTable) registerProcess(nodeIndex int, start func() (int, error)) (err error) {
	p := &t.processes[nodeIndex]
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.id, err = start()
	t.markActive(nodeIndex)
	return err
}

func (t *ownerTable) markActive(nodeIndex int) {
	t.processes[nodeIndex].lastActivity.Store(time.Now().UnixNano())
}

func (t *ownerTable) findOwner(accepted *net.TCPConn) (nodeIndex int, err error) {
	inode, err := findSocketInode(accepted.RemoteAddr().(*net.TCPAddr), accepted.LocalAddr().(*net.TCPAddr))
	if err != nil {
		return 0, err
	}
	socket := fmt.Sprintf("socket:[%d]", inode)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.nodeBySocket) > maxCachedSockets {
		clear(t.nodeBySocket)
	}
	nodeIndex, isFound := t.nodeBySocket[socket]
	for candidates := t.listCandidates(); !isFound; candidates = candidates[1:] {
		if len(candidates) == 0 {
			return 0, fmt.Errorf("no node has %s open", socket)
		}
		t.indexDescriptors(candidates[0])
		nodeIndex, isFound = t.nodeBySocket[socket]
	}
	t.markActive(nodeIndex)
	return nodeIndex, nil
}

func (t *ownerTable) listCandidates() []int {
	activityTimes := make([]int64, len(t.processes))
	candidates := make([]int, len(t.processes))
	for index := range t.processes {
		candidates[index], activityTimes[index] = index, t.processes[index].lastActivity.Load()
	}
	slices.SortFunc(candidates, func(a, b int) int { return cmp.Compare(activityTimes[b], activityTimes[a]) })
	return candidates
}

// indexDescriptors ignores errors, since processes exit and descriptors close at any time.
func (t *ownerTable) indexDescriptors(nodeIndex int) {
	p := &t.processes[nodeIndex]
	p.mutex.Lock()
	processID := p.id
	p.mutex.Unlock()
	if processID == 0 {
		return
	}
	directory, err := os.OpenRoot(fmt.Sprintf("/proc/%d/fd", processID))
	if err != nil {
		return
	}
	defer directory.Close()
	entries, _ := os.ReadDir(directory.Name())
	for _, entry := range entries {
		if target, err := directory.Readlink(entry.Name()); err == nil {
			t.nodeBySocket[target] = nodeIndex
		}
	}
}
