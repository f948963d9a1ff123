package documenttest

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/norvane/dagkv"
)

const (
	writersPerNode = 2
	// patchesPerStep is how many patches each available node acknowledges between two steps of the test.
	patchesPerStep = 30
	// writerInterval bounds the rate at which the record grows.
	writerInterval = 20 * time.Millisecond
)

// hotKeys repeats a key in proportion to its share of the patches.
var hotKeys = []string{"orders/1", "orders/1", "orders/1", "orders/2", "orders/2", "orders/3"}

// load runs writers that alternate between a patch and a read, and records each call.
type load struct {
	fleet   *fleet
	writers sync.WaitGroup
	// gate is held for reading during each patch.
	gate                                    sync.RWMutex
	isStopped                               atomic.Bool
	sequence, refusedCount, mergedReadCount atomic.Int64
	acknowledgedCounts                      map[*node]*atomic.Int64

	mutex   sync.Mutex
	records map[string]*keyRecord
}

func startLoad(f *fleet) *load {
	l := &load{fleet: f, acknowledgedCounts: map[*node]*atomic.Int64{}, records: map[string]*keyRecord{}}
	for _, key := range hotKeys {
		l.records[key] = &keyRecord{}
	}
	for _, n := range f.nodes {
		l.acknowledgedCounts[n] = &atomic.Int64{}
	}
	for index := range len(f.nodes) * writersPerNode {
		l.writers.Go(func() { l.runWriter(f.nodes[index/writersPerNode], index) })
	}
	f.t.Cleanup(l.stop)
	return l
}

func (l *load) stop() {
	l.isStopped.Store(true)
	l.writers.Wait()
}

func (l *load) suspendWhile(run func()) {
	l.gate.Lock()
	defer l.gate.Unlock()
	run()
}

func (l *load) waitForPatches(nodes ...*node) {
	l.fleet.t.Helper()
	expectedCounts := map[*node]int64{}
	for _, n := range nodes {
		expectedCounts[n] = l.acknowledgedCounts[n].Load() + patchesPerStep
	}
	for n, expectedCount := range expectedCounts {
		l.fleet.waitUntil(n.name+" has acknowledged patches", func() bool {
			requireNoError(l.fleet.t, n.CheckRunning())
			return l.acknowledgedCounts[n].Load() >= expectedCount
		})
	}
}

func (l *load) runWriter(n *node, writerIndex int) {
	random := rand.New(rand.NewPCG(1, uint64(writerIndex)))
	writer := writerPrefix + strconv.Itoa(writerIndex)
	for index := 1; !l.isStopped.Load(); index++ {
		key := hotKeys[random.IntN(len(hotKeys))]
		patch := &patchCall{call: call{node: n.name, key: key}, writer: writer, members: members{writer: strconv.Itoa(index)}}
		value := fmt.Sprintf(`"%d/%d"`, writerIndex, index)
		// Many members make it likely that a patch is the last of its member, and so must survive.
		name := "field-" + strconv.Itoa(random.IntN(16))
		if patch.members[name] = value; random.IntN(5) == 0 {
			patch.members[name] = "null"
		}
		if random.IntN(3) == 0 {
			// The ranks rise slowly and overlap, so later patches often have a lower one.
			patch.members["status"] = value
			patch.ranks = map[string]uint32{"status": uint32(l.sequence.Load()/400) + random.Uint32N(3)}
		}
		l.sendPatch(n, patch)
		l.readDocuments(n, key, random.IntN(4) == 0)
		time.Sleep(writerInterval)
	}
}

func (l *load) sendPatch(n *node, patch *patchCall) {
	var pairs []string
	for name, value := range patch.members {
		pairs = append(pairs, strconv.Quote(name)+":"+value)
	}
	operation := dagkv.Operation{Key: patch.key, Patch: []byte("{" + strings.Join(pairs, ",") + "}"), Ranks: patch.ranks}
	operation.Add = map[string]int64{"/" + counterName: 1}
	l.gate.RLock()
	patch.start = l.sequence.Add(1)
	result, err := n.api.Apply(l.fleet.ctx, []dagkv.Operation{operation})
	patch.end = l.sequence.Add(1)
	l.gate.RUnlock()
	switch {
	case err == nil:
		patch.version = result.Version
		l.acknowledgedCounts[n].Add(1)
	case errors.Is(err, dagkv.ErrConditionFailed) && patch.ranks != nil:
		patch.isRefused = true
		l.refusedCount.Add(1)
	case !isUnavailable(err):
		l.fleet.t.Errorf("patch %+v: %v", patch, err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.records[patch.key].patches = append(l.records[patch.key].patches, patch)
}

func (l *load) readDocuments(n *node, key string, isScan bool) {
	start, document := l.sequence.Add(1), dagkv.Document{Value: []byte("{}")}
	var err error
	if isScan {
		for scanned, scanError := range n.api.ScanDocuments(l.fleet.ctx, dagkv.ScanOptions{Prefix: "orders/"}) {
			if err = scanError; scanned.Key == key {
				document = scanned
			}
		}
	} else if document, err = n.api.GetDocument(l.fleet.ctx, key); errors.Is(err, dagkv.ErrNotFound) {
		document.Value, err = []byte("{}"), nil
	}
	read := readCall{call: call{node: n.name, key: key, start: start, end: l.sequence.Add(1)}}
	if err != nil && isUnavailable(err) {
		return
	}
	if err == nil {
		read.members, err = parseMembers(document.Value)
	}
	if !isScan {
		read.conflicts = append([]dagkv.Conflict{}, document.Conflicts...)
	}
	if err != nil || !isScan && document.ConflictCount != len(document.Conflicts) {
		l.fleet.t.Errorf("read %+v lists %d of %d conflicts; error: %v", read.call, len(document.Conflicts), document.ConflictCount, err)
	}
	if len(document.Versions) > 1 {
		l.mergedReadCount.Add(1)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.records[key].reads = append(l.records[key].reads, read)
}
