// Package retirement is the one recovery path for damage that a repair by hash cannot fix. The damaged store stays on disk,
// and an empty successor takes its place. The successor merges the retired blocks, catches up from peers, and then carries
// whatever it neither has nor supersedes. A retired file is removed once its content is durable there or on a peer.
//
// The directory listing says which stores are retired, and each step is idempotent, so a crash repeats steps and loses nothing.
package retirement

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/norvane/dagkv/internal/backoff"
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/store/recovery"
	"github.com/norvane/dagkv/internal/store/state"
)

// BlockStatus says what a successor has of a retired block.
type BlockStatus uint8

const (
	// StatusSafe is a block that the successor has.
	StatusSafe BlockStatus = iota
	// StatusJournaled is an unmerged block that the journal has, and so needs no confirmation.
	StatusJournaled
	// StatusUnverified is a block that a hole covers without a proof by hash, and that no other device would carry.
	StatusUnverified
	// StatusUnmerged is a block with an unmerged ancestor.
	StatusUnmerged
)

// Successor is the current store. Its changes are durable only once the enclosing RunDurably has succeeded.
type Successor interface {
	RunDurably(change func() error) error
	// Merge merges the blocks of p whose ancestors are merged. With isStaging it stages the others, which makes them safe.
	Merge(p *pack.Pack, isStaging bool) ([]BlockStatus, error)
	// MergeJournal does the same for the blocks of the journal, durably.
	MergeJournal() error
	// ExtendJournal records that this device has written last, so that CarryJournal reports it if it is destroyed.
	ExtendJournal(last block.Ref)
	// Carry writes carriers for the blocks of p that would change the state, and returns their number.
	Carry(p *pack.Pack) (carriedCount int, err error)
	// CarryVersions is Carry for the versions of an index.
	CarryVersions(versions []state.IntactVersion) (carriedCount int, err error)
	// FindVersions returns the live versions of key.
	FindVersions(key []byte) ([]state.Entry, error)
	// FindContent reads a version that is live or whose block is stored.
	FindContent(version state.KeyVersion) (state.Content, error)
	// HasEffect reports whether the version of entry is live or superseded.
	HasEffect(key []byte, entry state.Entry) bool
	// GetPurgeTimeLimit returns the greatest time limit of the merged purges.
	GetPurgeTimeLimit() uint64
	// CarryJournal is Carry for the unmerged blocks of the journal, durably. With areAncestorsRetired, it reports no unmerged ancestor as a loss.
	CarryJournal(areAncestorsRetired bool) error
	// AddPrunedIDs durably records that the merged blocks include ids.
	AddPrunedIDs(ids []block.ID) error
	// RecordLoss durably reports that a block which the retired store had merged is gone.
	RecordLoss(carriedCount int) error
	// HasReissuedOrphans reports whether an earlier release has written its own orphans again.
	HasReissuedOrphans() bool
	// HasAdoptedLayer reports whether a value of the successor may be in the layer file name.
	HasAdoptedLayer(name string) bool
	IsOwnWrite(content *block.Block) bool
	AreMerged(refs []block.Ref) (bool, error)
	// HasRoom reports whether the free space stays ample after byteCount more bytes.
	HasRoom(byteCount int64) bool
	// LatestEnd returns the length of the log.
	LatestEnd() uint64
}

// Set is the retired stores of a data directory. Its methods are safe for concurrent use.
type Set struct {
	root      layout.Directory
	record    *Record
	successor Successor
	logger    *slog.Logger

	// These mirror stores, so that their readers never wait for a step.
	isEmpty, isUncarried, hasUnmerged atomic.Bool
	leftoverLayerNames                atomic.Pointer[[]string]

	// mutex guards these, and is held during a step. It is taken before every lock of the successor.
	mutex      sync.Mutex
	stores     []*retiredStore
	rereads    recovery.RereadSchedule
	proofRetry backoff.Backoff
	// isProvisional says that the successor has only retired blocks, and that its owner has not recorded the consequences yet.
	isProvisional bool

	// headsMutex guards confirmed, the results of ListUnconfirmedHeads that a peer has merged.
	headsMutex sync.Mutex
	confirmed  map[block.Ref]bool
}

// Open lists the stores of root that precede the one of generation. isProvisional lasts until Acknowledge.
func Open(root layout.Directory, generation uint64, record *Record, successor Successor, isProvisional bool, logger *slog.Logger) (*Set, error) {
	s := &Set{root: root, record: record, successor: successor, logger: logger, isProvisional: isProvisional, confirmed: make(map[block.Ref]bool)}
	generations, err := listGenerations(root)
	for _, earlier := range generations {
		retired := &retiredStore{set: s, generation: earlier, directory: GetDirectory(root, earlier), isLeftover: generation == 0}
		if earlier < generation || retired.isLeftover {
			if err = errors.Join(err, retired.listFiles()); !retired.isRemoved() {
				s.stores = append(s.stores, retired)
			}
		}
	}
	s.publish()
	return s, err
}

func (s *Set) publish() {
	var layerNames []string
	if len(s.stores) > 0 && s.stores[0].isLeftover {
		layerNames = s.stores[0].layerNames
	}
	s.leftoverLayerNames.Store(&layerNames)
	s.isEmpty.Store(len(s.stores) == 0)
	s.isUncarried.Store(slices.ContainsFunc(s.stores, (*retiredStore).needsCarry))
	s.hasUnmerged.Store(slices.ContainsFunc(s.stores, func(retired *retiredStore) bool {
		return slices.ContainsFunc(retired.files, func(file *logFile) bool { return !file.isScanned || file.hasUnmerged() })
	}))
}

// IsEmpty reports whether no retired file remains.
func (s *Set) IsEmpty() bool { return s.isEmpty.Load() }

// IsUncarried reports whether a retired store may have readable content that the successor lacks.
func (s *Set) IsUncarried() bool { return s.isUncarried.Load() }

// HasUnmergedBlocks reports whether a retired block may wait for an ancestor.
func (s *Set) HasUnmergedBlocks() bool { return s.hasUnmerged.Load() }

// runStep runs step under the mutex, and then removes what has become safe.
func (s *Set) runStep(step func() error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := step()
	s.stores = slices.DeleteFunc(s.stores, func(retired *retiredStore) bool {
		// The next step repeats a failed removal.
		if err := retired.removeSafeFiles(); err != nil {
			s.logger.Debug("cannot remove a retired file yet", "directory", retired.directory.Path, "error", err)
		}
		return retired.isRemoved()
	})
	if s.publish(); len(s.stores) == 0 {
		s.headsMutex.Lock()
		defer s.headsMutex.Unlock()
		clear(s.confirmed)
	}
	return err
}

// MergeAll merges every retired block whose ancestors are merged. It needs no peer.
func (s *Set) MergeAll(ctx context.Context) error {
	return s.runStep(func() error {
		for _, retired := range s.stores {
			if !s.successor.HasRoom(retired.measureFiles()) {
				if err := retired.removeDerivedIndexes(ctx); err != nil {
					return err
				}
			}
		}
		if err := s.mergeAll(ctx); err != nil || !s.isProvisional {
			return err
		}
		for _, retired := range s.stores {
			if err := retired.checkWhole(); err != nil {
				return err
			}
		}
		return nil
	})
}

func (s *Set) mergeAll(ctx context.Context) (err error) {
	for more := true; more && err == nil; {
		more, err = s.mergeNext(ctx)
	}
	return err
}

// MergeNext is one step of MergeAll, and reports whether there may be more. It reads the files with read errors again if that is due at now.
func (s *Set) MergeNext(ctx context.Context, now time.Time) (more bool, err error) {
	err = s.runStep(func() (err error) {
		if err = s.scheduleRereads(now); err == nil {
			more, err = s.mergeNext(ctx)
		}
		return err
	})
	return more && err == nil, err
}

func (s *Set) scheduleRereads(now time.Time) (err error) {
	if slices.ContainsFunc(s.stores, (*retiredStore).hasReadErrors) && s.rereads.IsDue(now) {
		for _, retired := range s.stores {
			err = errors.Join(err, retired.scheduleReread())
		}
	}
	return err
}

func (s *Set) mergeNext(ctx context.Context) (more bool, err error) {
	for _, retired := range s.stores {
		if more, err := retired.mergeNextFile(ctx); more || err != nil {
			return true, errors.Join(err, retired.removeSafeLogFiles())
		}
	}
	end := s.successor.LatestEnd()
	err = s.successor.MergeJournal()
	for _, retired := range s.stores {
		err = errors.Join(err, retired.restoreStaged(ctx))
	}
	return s.successor.LatestEnd() > end, err
}

// IsWhole reports whether MergeAll has proved that the successor has every block of the retired stores.
func (s *Set) IsWhole() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isProvisional && len(s.stores) > 0 && !slices.ContainsFunc(s.stores, func(retired *retiredStore) bool { return !retired.isWhole })
}

// Acknowledge follows the durable record of the successor's state, after which no start needs the evidence for IsWhole.
func (s *Set) Acknowledge() {
	_ = s.runStep(func() error { // It cannot fail.
		s.isProvisional = false
		return nil
	})
}

// Carry follows a catch-up. It writes carriers for the readable content of the journal and of the retired stores that cannot merge.
func (s *Set) Carry(ctx context.Context, now time.Time) error {
	return s.runStep(func() error {
		if err := s.scheduleRereads(now); err != nil {
			return err
		}
		// mergeNext follows only the first unmerged block of each file, and a concurrent one may have become mergeable.
		for end := ^uint64(0); end != s.successor.LatestEnd(); {
			end = s.successor.LatestEnd()
			for _, retired := range s.stores {
				retired.scheduleUnmergedFiles()
			}
			if err := s.mergeAll(ctx); err != nil {
				return err
			}
		}
		// A complete store has the order of the journal's blocks among the others. The carrier of an earlier block would be omitted
		// after that of a later one, and with it the names of the versions that an absent device may still deliver.
		isComplete := len(s.stores) == 1 && s.stores[0].isComplete
		if isComplete {
			if err := s.carryStores(ctx); err != nil {
				return err
			}
		}
		if err := s.successor.CarryJournal(isComplete); err != nil {
			return err
		}
		return s.carryStores(ctx)
	})
}

func (s *Set) carryStores(ctx context.Context) error {
	for _, retired := range s.stores {
		if err := retired.carry(ctx); err != nil {
			return fmt.Errorf("carry the retired store in %s: %w", retired.directory.Path, err)
		}
	}
	return nil
}

// NeedsSpace reports whether a catch-up of the size of the retired stores would not fit beside them.
func (s *Set) NeedsSpace() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var byteCount int64
	for _, retired := range s.stores {
		byteCount += retired.measureFiles()
	}
	return len(s.stores) > 0 && !s.successor.HasRoom(byteCount)
}

// ReleaseConfirmed is the way out of a disk without room for a catch-up. It removes the retired stores whose heads peers have merged,
// and returns the heads that ConfirmHeads has yet to receive.
func (s *Set) ReleaseConfirmed() (unconfirmed []block.Ref) {
	_ = s.runStep(func() error { // It cannot fail.
		s.headsMutex.Lock()
		defer s.headsMutex.Unlock()
		for _, retired := range s.stores {
			unconfirmed = append(unconfirmed, retired.releaseConfirmed(s.confirmed)...)
		}
		return nil
	})
	return unconfirmed
}

// ConfirmHeads records that a ready peer has merged heads. It does no I/O, and waits for none.
func (s *Set) ConfirmHeads(heads []block.Ref) {
	s.headsMutex.Lock()
	defer s.headsMutex.Unlock()
	for i := 0; i < len(heads) && !s.IsEmpty(); i++ {
		s.confirmed[heads[i]] = true
	}
}

// Erase overwrites the records that the successor has in the files that are kept for their read errors.
// mayBeLinked reports whether the log or a backup may share the content of a file that has had a name.
func (s *Set) Erase(mayBeLinked func(name string) bool) error {
	return s.runStep(func() (err error) {
		for _, retired := range s.stores {
			for _, file := range retired.files {
				if file.isSafe && file.isUnreadable && !mayBeLinked(file.getOriginalName()) {
					err = errors.Join(err, file.zeroReadFrames())
				}
			}
		}
		return err
	})
}
