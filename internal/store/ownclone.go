package store

import (
	"slices"
	"sync"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/journal"
)

// A pruned peer takes each version that it counts and lacks for purged, if that is older than one of its purges. Only the author has the hashes
// that refute a count of its clone's blocks. It keeps its unconfirmed versions, and carries them without an origin dot, so that no count applies.

// maxDrawnWriters limits ownClones.drawnWriters. Each backup, clock jump and failed commit adds one.
const maxDrawnWriters = 32

// ownClones is what this process knows about clones of its writers.
type ownClones struct {
	mutex sync.Mutex
	// drawnWriters has the last writers of this process. Only a clone can have more blocks of one than the journal.
	// A restored disk image also lacks the last blocks of an earlier writer.
	drawnWriters  []block.Writer
	refutedCounts map[block.Writer]refutedCount
}

// refutedCount describes the versions of a cloned writer that a pruned peer would take for purged.
type refutedCount struct {
	// relayedCount is the number of blocks that a relay had confirmed before. A later confirmation may cover a block that the peer has skipped by that count.
	relayedCount   uint64
	purgeTimeLimit uint64
}

func (c *ownClones) addDrawnWriter(writer block.Writer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.drawnWriters = append(c.drawnWriters[max(0, len(c.drawnWriters)-maxDrawnWriters+1):], writer)
}

// includesClone reports whether a peer's count of the writer of run includes a block of a clone of this device.
func (s *Store) includesClone(count journal.Count, run journal.Run) (bool, error) {
	ref, err := s.journal.FindRef(run.Base + min(count.Last.Sequence, run.Last.Dot.Sequence))
	hasOtherHash := ref.Dot == count.Last && ref.ID != (block.ID{}) && journal.MakeCount(ref) != count
	c := &s.own.clones
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return hasOtherHash || count.Last.Sequence > run.Last.Dot.Sequence && slices.Contains(c.drawnWriters, count.Last.Writer), err
}

// hasClonedOwnWriter reports whether writer is one of this device, and the peer counts a block of its clone.
func (in *Installation) hasClonedOwnWriter(writer block.Writer) (bool, error) {
	run, isOwn := in.store.journal.FindRun(writer)
	if !isOwn {
		return false, nil
	}
	entry, err := in.Context.Find(writer)
	if entry.Count == 0 || err != nil {
		return false, err
	}
	return in.store.includesClone(journal.Count{Last: block.Dot{Writer: writer, Sequence: entry.Count}, Check: entry.Check}, run)
}

// CompareOwnCount records purgeTimeLimit, which is that of a pruned peer, if the peer's count includes a block of a clone of this device.
func (s *Store) CompareOwnCount(count journal.Count, purgeTimeLimit uint64) error {
	writer := count.Last.Writer
	run, isOwn := s.journal.FindRun(writer)
	if !isOwn || purgeTimeLimit == 0 {
		return nil
	}
	isRefuted, err := s.includesClone(count, run)
	c := &s.own.clones
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isRefuted {
		refuted, found := c.refutedCounts[writer]
		if !found {
			refuted.relayedCount = max(s.journal.GetProgress().RelayNumber, run.Base) - run.Base
		}
		if refuted.purgeTimeLimit = max(refuted.purgeTimeLimit, purgeTimeLimit); c.refutedCounts == nil {
			c.refutedCounts = make(map[block.Writer]refutedCount)
		}
		c.refutedCounts[writer] = refuted
	}
	return err
}

// isFalselyPurgeable reports whether a peer would take version, whose original has dot, for purged by a count that CompareOwnCount has refuted.
// A dot past the last own one is the clone's, and nothing refutes its count.
func (s *Store) isFalselyPurgeable(version block.Version, dot block.Dot) bool {
	if !s.journal.IsOwn(dot) {
		return false
	}
	c := &s.own.clones
	c.mutex.Lock()
	defer c.mutex.Unlock()
	refuted := c.refutedCounts[dot.Writer]
	return version.Time < refuted.purgeTimeLimit && dot.Sequence > refuted.relayedCount
}

// isOwnCountRefuted is joinSide.lacksVersion of a pruned peer, for a version whose original has dot.
func (in *Installation) isOwnCountRefuted(version block.Version, dot block.Dot) (bool, error) {
	if !in.Purges.MayHaveSuperseded(version) {
		return false, nil
	}
	if _, isOwn := in.store.journal.FindRun(dot.Writer); !isOwn {
		return false, nil
	}
	entry, err := in.Context.Find(dot.Writer)
	if err == nil {
		err = in.store.CompareOwnCount(journal.Count{Last: block.Dot{Writer: dot.Writer, Sequence: entry.Count}, Check: entry.Check}, in.Purges.Claims.GetTimeLimit())
	}
	return in.store.isFalselyPurgeable(version, dot), err
}

// isUnmergedUnderClone reports whether ref is an unconfirmed block of a journal that is not merged yet, as after a rebuild,
// and whether that journal shows that the context's count of its writer includes a block of a clone.
func (s *Store) isUnmergedUnderClone(ref block.Ref) (bool, error) {
	if isConfirmed, isOwn := s.journal.IsConfirmed(ref.Dot, true); isConfirmed || !isOwn || s.own.areMerged.Load() {
		return false, nil
	}
	run, _ := s.journal.FindRun(ref.Dot.Writer)
	if stored, err := s.journal.FindRef(run.Base + ref.Dot.Sequence); stored != ref || run.CarriedEnd > 0 || err != nil {
		return false, err
	}
	entry, err := s.FindContextEntry(ref.Dot.Writer)
	if err != nil {
		return false, err
	}
	return s.includesClone(journal.Count{Last: block.Dot{Writer: ref.Dot.Writer, Sequence: entry.Count}, Check: entry.Check}, run)
}
