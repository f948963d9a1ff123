package store

import (
	"github.com/norvane/dagkv/internal/store/frontier"
	"github.com/norvane/dagkv/internal/store/staging"
)

// StagedCoverage determines which staged blocks a snapshot contains.
type StagedCoverage struct {
	*staging.Coverage
	store      *Store
	generation uint64
}

// NewStagedCoverage starts the coverage for a snapshot that contains the first baseEnd blocks of the log.
func (s *Store) NewStagedCoverage(baseEnd uint64) *StagedCoverage {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return &StagedCoverage{staging.NewCoverage(s.getStagingReader(), s.frontier.Staging.GetCounters(), baseEnd), s, s.latest.Generation}
}

// isCurrent reports whether the staged blocks are unchanged.
func (c *StagedCoverage) isCurrent() bool {
	c.store.mutex.RLock()
	defer c.store.mutex.RUnlock()
	return c.store.latest.Generation == c.generation && c.IsCurrent(c.store.frontier.Staging)
}

// rewriteStaging sets next.Staging. It does not block commits, so the result is valid only if coverage is still current afterwards.
func (in *Installation) rewriteStaging(next *frontier.Frontier, coverage *StagedCoverage) error {
	in.store.mutex.RLock()
	next.Staging = in.store.frontier.Staging.Clone()
	in.store.mutex.RUnlock()
	return next.Staging.Rewrite(in.stagedStates, in.stagedPacks, coverage.Coverage)
}
