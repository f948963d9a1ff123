package query

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/store/layout"
)

const (
	// The indexes of a replica share these limits, of their unsaved rows and of their block caches.
	maxUnsavedBytes, cacheBytes = 1 << 20, 1 << 20
	// maxUnsavedBlocks bounds the blocks that an index reads again after a kill.
	maxUnsavedBlocks = 16 << 10
	// updateInterval lets the writes of a burst share one update. A query reads the keys of that interval itself.
	updateInterval = 20 * time.Millisecond
	retryInterval  = 2 * time.Second
)

// Config configures a Set.
type Config struct {
	Source
	// Definitions have passed ValidateDefinitions.
	Definitions []Definition
	// Directory belongs to the Set, which removes whatever Definitions do not declare.
	Directory layout.Directory
	// ScanSlots bounds the queries that scan with large pages, each of which takes up to 2 MiB.
	ScanSlots *semaphore.Weighted
	Logger    *slog.Logger
}

// Set is the declared indexes of one open store. A failure of their files only makes queries slower.
type Set struct {
	config          Config
	indexes         []*Index
	maxUnsavedBytes int
	// updateRequests has an element once a query has found its index unusable.
	updateRequests chan struct{}
	// keyListSlots bounds the readers that hold a list of changed keys, and keyListMemory the lists that live queries hold while they wait.
	keyListSlots, keyListMemory *semaphore.Weighted
	// mutex is held by whatever changes an index.
	mutex sync.Mutex
}

// NewSet returns a set whose queries scan until Open or Run has opened their index.
func NewSet(config Config) *Set {
	s := &Set{config: config, maxUnsavedBytes: maxUnsavedBytes / max(1, len(config.Definitions)), updateRequests: make(chan struct{}, 1)}
	s.keyListSlots, s.keyListMemory = semaphore.NewWeighted(maxKeyLists), semaphore.NewWeighted(maxHeldKeyBytes)
	for _, definition := range config.Definitions {
		x := &Index{definition: definition, set: s, rows: config.newRowReader(definition)}
		x.table.directory, x.table.cacheBytes = config.Directory.GetChild(definition.getDirectoryName()), int64(cacheBytes/len(config.Definitions))
		x.table.logger = config.Logger.With("index", definition.Name)
		s.indexes = append(s.indexes, x)
	}
	return s
}

// Open opens the saved indexes, and removes those that are no longer declared. Run and Erase repeat what fails.
func (s *Set) Open() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.removeUndeclared(); err != nil {
		s.config.Logger.Warn("cannot remove an index that is no longer declared", "error", err)
	}
	for _, x := range s.indexes {
		if exists, _ := s.config.Directory.Contains(x.definition.getDirectoryName()); exists {
			_ = x.table.open(s.config.Store.View().End) // The table records its failure.
		}
	}
}

// removeUndeclared also makes earlier removals durable.
func (s *Set) removeUndeclared() error {
	if exists, err := s.config.Directory.Contains("."); !exists {
		return err
	}
	names, err := s.config.Directory.List()
	for _, name := range names {
		if !slices.ContainsFunc(s.indexes, func(x *Index) bool { return x.definition.getDirectoryName() == name }) {
			err = errors.Join(err, s.config.Directory.GetChild(name).RemoveAll())
		}
	}
	return errors.Join(err, s.config.Directory.Sync())
}

// GetIndex returns the index with name, which Definitions must have.
func (s *Set) GetIndex(name string) *Index {
	return s.indexes[slices.IndexFunc(s.indexes, func(x *Index) bool { return x.definition.Name == name })]
}

// Run keeps the indexes current until ctx ends.
func (s *Set) Run(ctx context.Context) {
	for hadFailed := false; len(s.indexes) > 0 && ctx.Err() == nil; {
		view := s.config.Store.View()
		more, err := s.updateAll(ctx)
		if err != nil && !hadFailed && ctx.Err() == nil {
			s.config.Logger.Warn("cannot update a declared index, so its queries may have to scan", "error", err)
		}
		if hadFailed = err != nil; more {
			continue
		}
		delay := retryInterval
		if err == nil {
			delay = updateInterval
			select {
			case <-view.Superseded():
			case <-s.updateRequests:
			case <-ctx.Done():
			}
		}
		select {
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
}

func (s *Set) updateAll(ctx context.Context) (more bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, x := range s.indexes {
		hasMore, updateError := x.update(ctx)
		if more = more || hasMore && updateError == nil; updateError != nil {
			err = errors.Join(err, fmt.Errorf("index %q: %w", x.definition.Name, updateError))
		}
	}
	return more, err
}

func (s *Set) requestUpdate() {
	select {
	case s.updateRequests <- struct{}{}:
	default:
	}
}

// CountCurrent returns how many indexes describe the newest view.
func (s *Set) CountCurrent() (count int) {
	timeline, end := s.config.GetTimeline(), s.config.Store.View().End
	for _, x := range s.indexes {
		x.table.mutex.RLock()
		if x.table.cursor.isValid(timeline) && x.table.cursor.first >= end && !x.table.hasFailed.Load() {
			count++
		}
		x.table.mutex.RUnlock()
	}
	return count
}

// checkSpace leaves the last of the disk to writes, which cannot be recomputed.
func (s *Set) checkSpace(sizeBytes int64) error {
	if s.config.Store.MeasureSpace().CountBytesAbove(store.SpaceLow) < sizeBytes {
		return store.ErrDiskFull
	}
	return nil
}

// Erase removes from all files the members that the blocks below log position end have superseded.
// It removes an index whole if that has not passed end, or cannot be copied.
func (s *Set) Erase(ctx context.Context, end uint64) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, x := range s.indexes {
		t := &x.table
		if !t.cursor.isValid(s.config.GetTimeline()) || t.cursor.first < end || s.checkSpace(t.db.MeasureUsage().TotalBytes) != nil || t.rewrite(ctx) != nil {
			err = errors.Join(err, x.remove())
		}
	}
	return errors.Join(err, s.removeUndeclared())
}

// Close saves the indexes if it can. It follows the end of Run and of all queries, and precedes the closing of the store.
func (s *Set) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, x := range s.indexes {
		if x.table.db != nil && !x.table.hasFailed.Load() {
			_ = x.save() // The next start reads those blocks again.
		}
		if x.table.close(); x.table.hasFailed.Load() {
			_ = x.remove() // The next start finds the damage again.
		}
	}
}
