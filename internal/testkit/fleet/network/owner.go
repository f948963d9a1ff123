package network

import (
	"fmt"
	"net"
	"os"
	"strings"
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
	// hasLostConnection marks a process that may have replaced a socket, which keeps its descriptor count.
	hasLostConnection atomic.Bool

	// The table's mutex guards these, which describe the last indexDescriptors.
	indexTime       time.Time
	descriptorCount int64
}

func newOwnerTable(nodeCount int) *ownerTable {
	return &ownerTable{processes: make([]process, nodeCount), nodeBySocket: map[string]int{}}
}

func (t *ownerTable) registerProcess(nodeIndex int, start func() (int, error)) (err error) {
	p := &t.processes[nodeIndex]
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.id, err = start()
	return err
}

func (t *ownerTable) markLostConnection(nodeIndex int) {
	t.processes[nodeIndex].hasLostConnection.Store(true)
}

// findOwner searches the likely processes first. It skips those that were indexed
// after the connection arrived, so a backlog of connections shares one full search.
func (t *ownerTable) findOwner(source, destination *net.TCPAddr) (nodeIndex int, err error) {
	arrivalTime := time.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.nodeBySocket) > maxCachedSockets {
		clear(t.nodeBySocket)
		for index := range t.processes {
			t.processes[index].indexTime = time.Time{}
		}
	}
	for _, mustIndex := range []func(*process) bool{nil, (*process).isLikelyDialer, func(*process) bool { return true }} {
		for index := 0; mustIndex != nil && index < len(t.processes); index++ {
			if p := &t.processes[index]; p.indexTime.Before(arrivalTime) && mustIndex(p) {
				t.indexDescriptors(index)
			}
		}
		// This fails once the dialer has given up, which spares the next search.
		inode, err := findSocketInode(source, destination)
		if err != nil {
			return 0, err
		}
		if nodeIndex, isFound := t.nodeBySocket[fmt.Sprintf("socket:[%d]", inode)]; isFound {
			return nodeIndex, nil
		}
	}
	return 0, fmt.Errorf("no node has the socket from %s open", source)
}

func (p *process) getDescriptorDirectory() string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return fmt.Sprintf("/proc/%d/fd", p.id)
}

// isLikelyDialer costs one system call, whereas indexing costs one per descriptor.
// Since Linux 6.2 the size of the directory is the number of descriptors.
func (p *process) isLikelyDialer() bool {
	info, err := os.Stat(p.getDescriptorDirectory())
	return err == nil && (info.Size() != p.descriptorCount || p.hasLostConnection.Load())
}

// indexDescriptors ignores errors, since processes exit and descriptors close at any time.
func (t *ownerTable) indexDescriptors(nodeIndex int) {
	p := &t.processes[nodeIndex]
	p.indexTime = time.Now()
	p.hasLostConnection.Store(false)
	directory, err := os.OpenRoot(p.getDescriptorDirectory())
	if err != nil {
		return
	}
	defer directory.Close()
	entries, _ := os.ReadDir(directory.Name())
	p.descriptorCount = int64(len(entries))
	for _, entry := range entries {
		if target, err := directory.Readlink(entry.Name()); err == nil && strings.HasPrefix(target, "socket:") {
			t.nodeBySocket[target] = nodeIndex
		}
	}
}
