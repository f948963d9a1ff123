package store

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/norvane/dagkv/internal/journal"
	"github.com/norvane/dagkv/internal/store/recovery"
)

// The settings that hold the damaged set and the progress of the scrub.
const damageSetting, scrubSetting = "damaged", "scrub"

func (s *Store) addDamage(damage *DamageError) {
	if !s.isInReleasedHole(damage.Positions.First) && s.damage.Add(damage.Positions) {
		s.options.Logger.Warn("stored blocks are damaged and will be fetched again", "error", damage)
		s.background.requestMaintenance()
		s.endCopyDelay() // The log has the only durable copy of a delayed value.
	}
}

func (s *Store) removeDamage(positions Range) {
	s.damage.Remove(positions)
	s.background.requestMaintenance()
}

// ListDamage returns the log positions of the damaged packs, in log order.
func (s *Store) ListDamage() []Range { return s.damage.List() }

// CountDamaged returns the number of blocks in the damaged packs.
func (s *Store) CountDamaged() (count uint64) {
	for _, positions := range s.ListDamage() {
		count += positions.Len()
	}
	return count
}

func (s *Store) loadDamage() error {
	encoded, err := s.GetSetting(damageSetting)
	s.damage.Load(encoded)
	return errors.Join(err, s.loadLayerDamage())
}

// maintainDamage saves the damaged set, and moves damaged records behind the
// checkpoint while their effects are in memory: the next replay could not get past them.
func (s *Store) maintainDamage() error {
	if s.state.RetrySkipped(s.damage.List()) {
		s.background.requestValueCopy()
	}
	return errors.Join(s.saveLayerDamage(), s.damage.Save(func(encoded []byte, end uint64) error {
		err := s.PutSettings(Setting{damageSetting, encoded})
		if err == nil && end > s.state.GetCheckpointEnd() {
			return s.Checkpoint()
		}
		return err
	}))
}

// Scrub checks the next records of the log against their checksums, if that is due, and
// adds those that fail to the damaged set. It holds no lock while it reads. One goroutine calls it.
func (s *Store) Scrub(now time.Time) error {
	view := s.View()
	if !s.scrubber.IsStarted() {
		progress, err := s.GetSetting(scrubSetting)
		if err == nil {
			s.scrubber.Start(progress, view.End, now)
		}
		return err
	}
	progress, err := s.scrubber.Step(s.log, Range{First: view.GetPrunedEnd(), End: view.End}, s.CountDamaged() > 0, now)
	if progress == nil {
		return errors.Join(err, s.scrubLayers(now))
	}
	settings := []Setting{{scrubSetting, progress}}
	if s.scrubber.HasEndedPass() {
		if !s.layers.IsEmpty() {
			s.layerScrubber.Start()
			settings = append(settings, s.makeLayerScrubSetting())
		}
		err = s.checkJournal(context.Background())
	}
	return errors.Join(err, s.PutSettings(settings...))
}

// checkJournal restores the journal's damaged blocks from their copies or from the log. Its error matches ErrDamaged if a segment stays damaged.
func (s *Store) checkJournal(ctx context.Context) error {
	err := s.journal.Check(ctx)
	if errors.Is(err, journal.ErrDamaged) {
		err = fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return errors.Join(err, s.refillJournal(SpaceExhausted))
}

// ErrVerificationOutdated is a Verify whose result an installation has made void.
var ErrVerificationOutdated = errors.New("a snapshot was installed during the verification: run it again")

// Verify checks the log and the fills as of the call, and the index against it.
func (s *Store) Verify(ctx context.Context) (Verification, error) {
	if err := s.GetMigrationError(); err != nil {
		return Verification{}, err
	}
	if err := s.repairUnreplicated(ctx); err != nil {
		return Verification{}, err
	}
	view := s.View()
	result, err := recovery.Verify(ctx, recovery.VerifySource{
		Log: s.log, State: s.state, Index: s.index, End: view.End, Heads: view.Heads, History: view.History,
		FindPosition: s.findPosition, NewScanner: s.NewScanner,
		IsInHole: func(position uint64) bool {
			s.mutex.RLock()
			defer s.mutex.RUnlock()
			return s.frontier.IsInHole(position) || s.isInReleasedHole(position)
		},
		IsCollected: func(position uint64) bool {
			s.LockPositions()
			defer s.UnlockPositions()
			return position < s.View().Purges.CollectedEnd
		},
		Fills: view.Fills, ReadFilledPack: s.readFilledPack, FindStoredPosition: s.FindStoredPosition,
		IsFilled: func(position uint64) bool {
			s.mutex.RLock()
			defer s.mutex.RUnlock()
			return s.frontier.Fills.ContainsFilled(&s.frontier.History, position)
		},
	})
	if err == nil && result.ProblemCount == 0 {
		err = s.verifyRecords(ctx, &result)
	}
	s.LockPositions() // An installation in progress may have caused some of the problems.
	defer s.UnlockPositions()
	if s.View().SnapshotCount != view.SnapshotCount {
		return Verification{}, ErrVerificationOutdated
	}
	return result, err
}

// verifyRecords adds the damage in the layer files and in the records that have no log position to result.
func (s *Store) verifyRecords(ctx context.Context, result *Verification) error {
	err := s.layers.CheckFiles(ctx)
	if errors.Is(err, ErrDamaged) {
		result.AddProblem(err)
	} else if err != nil {
		return err
	}
	if err = s.checkSegments(); errors.Is(err, ErrDamaged) {
		result.AddProblem(err)
		_ = s.checkpointDamage(err) // After a failure, the next verification or backup finds the damage again.
		err = nil
	}
	if err == nil {
		err = s.checkJournal(ctx)
	}
	if errors.Is(err, ErrDamaged) {
		result.AddProblem(err)
		return nil
	}
	return err
}
