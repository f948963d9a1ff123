package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/state"
)

// maxClockMillis, in the year 10889, leaves room above any clock for superseding writes.
const maxClockMillis = 1 << 48

// Operation is a local write of one key.
type Operation struct {
	Key, Value []byte
	Deleted    bool
	// Condition, if set, must accept the key's live versions, the winner first.
	Condition func(live []Entry) bool

	lookup state.Lookup
}

// Write is a request to write one block. Store.Write sets the result fields.
type Write struct {
	Author     string
	Now        time.Time
	Operations []Operation

	Hash    block.Hash
	Version block.Version
	// Position is the block's position in the merge log.
	Position uint64
	Err      error
}

func (w *Write) countValueBytes() (size int) {
	for i := range w.Operations {
		size += len(w.Operations[i].Value)
	}
	return size
}

// writeQueue collects the writes that arrive during one commit and fsync, to commit them as one pack.
type writeQueue struct {
	mutex sync.Mutex
	// last is the newest batch.
	last *writeBatch
}

// writeBatch is committed by the caller that created it.
type writeBatch struct {
	writes []*Write
	// isOpen holds until the commit starts. writeQueue.mutex guards both fields.
	isOpen bool
	// done is closed when every write has its result.
	done chan struct{}
}

// Write commits one block per write, in order, each linked to all heads, and
// returns when they are durable. It returns the first error of any of them.
// A write without operations on an empty store is the genesis block.
func (s *Store) Write(writes ...*Write) error {
	s.PrefetchVersions(writes)
	s.writes.mutex.Lock()
	previous := s.writes.last
	if previous == nil || !previous.isOpen {
		s.writes.last = &writeBatch{isOpen: true, done: make(chan struct{})}
	}
	batch := s.writes.last
	batch.writes = append(batch.writes, writes...)
	s.writes.mutex.Unlock()
	if batch != previous {
		if previous != nil {
			<-previous.done
		}
		s.commitBatch(batch)
	}
	<-batch.done
	for _, write := range writes {
		if write.Err != nil {
			return write.Err
		}
	}
	return nil
}

// PrefetchVersions is the first step of Write, which a caller may run while its previous Write commits.
func (s *Store) PrefetchVersions(writes []*Write) {
	var lookups []*state.Lookup
	for _, write := range writes {
		for i := range write.Operations {
			operation := &write.Operations[i]
			operation.lookup.Key = operation.Key
			lookups = append(lookups, &operation.lookup)
		}
	}
	s.state.Prefetch(lookups)
}

func (s *Store) commitBatch(batch *writeBatch) {
	defer close(batch.done)
	s.commitMutex.Lock()
	s.writes.mutex.Lock()
	writes := batch.writes
	batch.writes, batch.isOpen = nil, false
	s.writes.mutex.Unlock()
	s.isSyncImminent = true
	s.commitWrites(writes)
	s.isSyncImminent = false
	view := s.latest
	s.commitMutex.Unlock()
	// A failed condition waits too, since it reveals the latest state.
	if err := s.syncThrough(view); err != nil {
		for _, write := range writes {
			write.Err = err
		}
		s.background.requestSync() // It starts the recovery.
	} else if s.isValueCopyDue() {
		s.background.requestValueCopy()
	}
}

// writeGroup builds a chain of local blocks.
type writeGroup struct {
	store   *Store
	now     time.Time
	builder pack.Builder
	encoder block.Encoder
	parents []block.Hash
	// written holds the only live version of each key that builder writes.
	written map[string]Entry
	pending []*Write
	// valueBytes is the size of the values that are not yet in builder.
	valueBytes int
}

func (s *Store) commitWrites(writes []*Write) {
	group := &writeGroup{store: s, now: writes[0].Now, written: make(map[string]Entry)}
	for _, write := range writes {
		group.valueBytes += write.countValueBytes()
	}
	err := s.reloadAfterFailedSync()
	if err == nil {
		err = group.joinHeads()
	}
	group.parents = ListHashes(s.frontier.Heads)
	if defect.IsEnabled(defect.LinkOneHead) {
		group.parents = group.parents[max(0, len(group.parents)-1):]
	}
	for _, write := range writes {
		if err == nil {
			err = group.add(write)
			group.valueBytes -= write.countValueBytes()
		}
		if err != nil {
			write.Err = s.reportFailure(err)
		}
	}
	if err == nil {
		_ = group.flush() // It sets the error of each write.
	}
}

// joinHeads commits join blocks until one block can link all heads. Joins depend
// only on the set of heads, so replicas with equal heads create the same ones.
func (g *writeGroup) joinHeads() error {
	for len(g.store.frontier.Heads) > block.MaxParents {
		heads := ListHashes(g.store.frontier.Heads)
		slices.SortFunc(heads, block.CompareHashes)
		for g.parents = range slices.Chunk(heads, block.MaxParents) {
			if len(g.parents) == 1 {
				continue
			}
			if _, err := g.appendBlock(&block.Block{}); err != nil {
				return err
			}
		}
		if err := g.flush(); err != nil {
			return err
		}
	}
	return nil
}

// add returns an error only if it also fails the writes that follow.
func (g *writeGroup) add(write *Write) error {
	content, err := g.makeBlock(write)
	if err != nil {
		write.Err = err
		return nil //nolint:nilerr // The error concerns this write alone.
	}
	write.Hash, err = g.appendBlock(content)
	if err != nil {
		return err
	}
	write.Version = block.NewVersion(content.Time, &write.Hash)
	for i := range content.Operations {
		g.written[string(content.Operations[i].Key)] = Entry{Version: write.Version, Deleted: content.Operations[i].Deleted}
	}
	g.parents, g.pending = []block.Hash{write.Hash}, append(g.pending, write)
	return nil
}

func (g *writeGroup) makeBlock(write *Write) (*block.Block, error) {
	if (len(g.parents) == 0) != (len(write.Operations) == 0) {
		return nil, errors.New("the first block, and only the first, must have no operations")
	}
	content := &block.Block{
		Time:       uint64(min(max(write.Now.UnixMilli(), 1), maxClockMillis)),
		Author:     []byte(write.Author),
		Operations: make([]block.Operation, len(write.Operations)),
	}
	for i := range write.Operations {
		operation := &write.Operations[i]
		live, err := g.findVersions(operation)
		if err != nil {
			return nil, err
		}
		if len(live) > 0 && !defect.IsEnabled(defect.TrustClock) {
			content.Time = max(content.Time, live[0].Version.Time+1)
		}
		if operation.Condition != nil && !operation.Condition(live) {
			return nil, fmt.Errorf("%w for key %q", ErrConditionFailed, operation.Key)
		}
		content.Operations[i] = block.Operation{Key: operation.Key, Value: operation.Value, Deleted: operation.Deleted}
		if defect.IsEnabled(defect.SupersedeWinnerOnly) {
			live = live[:min(1, len(live))]
		}
		for _, entry := range slices.Backward(live) {
			content.Operations[i].Supersedes = append(content.Operations[i].Supersedes, entry.Version)
		}
	}
	slices.SortFunc(content.Operations, func(a, b block.Operation) int { return bytes.Compare(a.Key, b.Key) })
	return content, content.Validate()
}

func (g *writeGroup) findVersions(operation *Operation) ([]Entry, error) {
	if entry, found := g.written[string(operation.Key)]; found {
		return []Entry{entry}, nil
	}
	return g.store.state.FindLatestVersions(&operation.lookup)
}

func (g *writeGroup) appendBlock(content *block.Block) (block.Hash, error) {
	if !g.builder.HasRoom(content, pack.TargetBytes) {
		if err := g.flush(); err != nil {
			return block.Hash{}, err
		}
	}
	if g.builder.Len() == 0 {
		g.builder.ReserveValues(min(g.valueBytes, pack.TargetBytes))
	}
	hash, err := g.encoder.HashWithParents(content, g.parents)
	if err == nil {
		g.builder.Add(hash, g.parents, content)
	}
	return hash, err
}

func (g *writeGroup) flush() error {
	if g.builder.Len() == 0 {
		return nil
	}
	built, err := g.builder.BuildQuickly()
	if err == nil {
		var result IngestResult
		result, err = g.store.ingest(built, ingestOrigin{local: true}, g.now)
		if err == nil && result.Merged == built.Len() {
			g.store.state.MarkOverwritten(g.written)
		}
		// A peer may have sent the same block, which then waits in the ready queue.
		for due := result.Merged < built.Len(); due && err == nil; {
			due, err = g.store.sweepStaging()
		}
	}
	for _, write := range g.pending {
		write.Err = err
		if err == nil {
			write.Position, _, write.Err = g.store.findMerged(write.Hash.ID(), 0)
		}
	}
	g.pending = nil
	clear(g.written)
	return err
}
