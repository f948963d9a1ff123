package store

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"sync"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/state"
)

// A version of format 1, of another dataset, or of a lost block that was carried has no dot that a context counts, so only its name says that it
// is superseded. At or below the floor of its key, or with only a short name, it is undecided: it may be superseded, or be a conflict. The merge that
// would show it beside the later versions waits until the store's owner has asked the peers. A carrier stays staged, and an installation fails.
// A version is also undecided if its carrier shows that the count of its original is false.
// A peer's name alone proves nothing, since the write that supersedes the version there may not be merged here. So a peer names witnesses.

// maxUndecidedCount limits the open versions. The merges find any others again.
const maxUndecidedCount = 2048

// ErrUndecided means that an installation has changed nothing, or that a carry is incomplete. The caller repeats it once ListUndecided is empty.
var ErrUndecided = errors.New("a peer must first tell whether an old version is superseded")

// undecidedSet has the versions that merges wait for. Its mutex is taken last.
type undecidedSet struct {
	mutex sync.Mutex
	open  []block.UndecidedVersion
	// verdicts is indexed by HashVersion. It has nil for the versions of open.
	verdicts map[uint64]*block.Verdict
	// falseWriters has the writer of each of them whose count is false.
	falseWriters map[uint64]block.Writer
}

// findVerdict returns nil if a merge must wait for u, which it then adds to the open versions. falseWriter may be zero.
func (s *undecidedSet) findVerdict(u block.UndecidedVersion, falseWriter block.Writer) *block.Verdict {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	hash := HashVersion(u.Key, u.Version)
	if verdict, isListed := s.verdicts[hash]; isListed || len(s.open) == maxUndecidedCount {
		return verdict
	}
	if u.Key = bytes.Clone(u.Key); len(u.Later) > block.MaxLaterVersions {
		u.Later = nil
	}
	if s.verdicts == nil {
		s.verdicts, s.falseWriters = make(map[uint64]*block.Verdict), make(map[uint64]block.Writer)
	}
	s.open, s.verdicts[hash], s.falseWriters[hash] = append(s.open, u), nil, falseWriter
	return nil
}

// findFalseWriter returns zero unless a version of key is listed for a false count.
func (s *undecidedSet) findFalseWriter(key []byte, version block.Version) block.Writer {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.falseWriters[HashVersion(key, version)]
}

// isMiscounted reports whether a version of key has been undecided for a false count. It is then evidence against the count of its successor, even if it never was live.
func (s *Store) isMiscounted(key []byte, version block.Version) bool {
	isSkipped, _ := s.state.IsSkippedVersion(key, version) // A damaged index reports itself.
	return isSkipped || s.undecided.findFalseWriter(key, version) != 0
}

// isProvedSuperseded reports whether this replica counts a witness of verdict, which is about u.
func (s *Store) isProvedSuperseded(u block.UndecidedVersion, verdict *block.Verdict) bool {
	falseWriter := s.undecided.findFalseWriter(u.Key, u.Version)
	return verdict.ProvesSuperseded(func(dot block.Dot) bool { return dot.Writer != falseWriter && s.countsDot(dot) })
}

// awaitsName reports whether a merge must wait for u, which a local version may supersede. A verdict may precede the blocks
// that its witness names. It is then requested again, since only Decide stores names.
func (s *Store) awaitsName(u block.UndecidedVersion, falseWriter block.Writer) bool {
	verdict := s.undecided.findVerdict(u, falseWriter)
	if verdict == nil || !s.isProvedSuperseded(u, verdict) {
		return verdict == nil
	}
	s.undecided.mutex.Lock()
	delete(s.undecided.verdicts, HashVersion(u.Key, u.Version))
	s.undecided.mutex.Unlock()
	return s.undecided.findVerdict(u, falseWriter) == nil
}

func (s *Store) countsDot(dot block.Dot) bool {
	isCounted, _ := s.CoversDot(dot) // A damaged index reports itself.
	return isCounted
}

// ListUndecided returns the versions that merges wait for. The caller must not modify them.
func (s *Store) ListUndecided() []block.UndecidedVersion {
	s.undecided.mutex.Lock()
	defer s.undecided.mutex.Unlock()
	return s.undecided.open
}

// CountDecisive returns how many of verdicts, the argument of a Decide, precede the first that is neither final nor a proof.
func (s *Store) CountDecisive(verdicts []block.Verdict) int {
	for i, u := range s.ListUndecided()[:len(verdicts)] {
		if !verdicts[i].IsFinal && !s.isProvedSuperseded(u, &verdicts[i]) {
			return i
		}
	}
	return len(verdicts)
}

// Decide takes the peers' verdicts on the first versions of ListUndecided, and stores the names of those that this replica has superseded.
// One goroutine at a time may call it or ForgetVerdicts.
func (s *Store) Decide(verdicts []block.Verdict) error {
	open := s.ListUndecided()
	return s.withCommitLock(func() (err error) {
		var names []KeyNames
		var skipped mergelog.Record
		isNamed := make([]bool, len(verdicts))
		for i, u := range open[:len(verdicts)] {
			live, readError := s.state.FindCommittedVersions(u.Key)
			err, isNamed[i] = cmp.Or(err, readError), !hasVersion(live, u.Version) && s.isProvedSuperseded(u, &verdicts[i])
			if isNamed[i] {
				names = append(names, KeyNames{u.Key, NameSet{Names: []Name{MakeName(u.Version)}}})
			}
			if isNamed[i] && s.undecided.findFalseWriter(u.Key, u.Version) != 0 {
				skipped.Mutations = append(skipped.Mutations, state.MakeSkippedVersionMutation(u.Key, u.Version))
			}
		}
		if len(skipped.Mutations) > 0 && err == nil {
			err = s.commit(&skipped, nil)
		}
		// The names must not outlast the blocks that prove them.
		if err = cmp.Or(err, s.Sync()); err == nil {
			err = s.PutNames(names)
		}
		if err == nil && len(s.ListUndecided()) == len(verdicts) {
			err = s.restage()
		}
		if err != nil {
			return err
		}
		set := &s.undecided
		set.mutex.Lock()
		defer set.mutex.Unlock()
		for i, u := range open[:len(verdicts)] {
			// A name may be forgotten again before the merge, which must then ask again.
			hash := HashVersion(u.Key, u.Version)
			if set.verdicts[hash] = &verdicts[i]; isNamed[i] {
				delete(set.verdicts, hash)
			}
		}
		set.open = append([]block.UndecidedVersion(nil), set.open[len(verdicts):]...)
		return nil
	})
}

// ForgetVerdicts follows the installations that have waited. It keeps the verdicts while a staged block or a carry may need them.
// A block may stay missing for ever, so its staged descendants keep none, and ask again once it has arrived.
func (s *Store) ForgetVerdicts() {
	view := s.GetLatestView()
	areNeeded := view.IsSweeping || view.StagedCount > 0 && view.MissingCount == 0 || s.NeedsCarry() || s.journal.HasHeldSegments()
	s.undecided.mutex.Lock()
	defer s.undecided.mutex.Unlock()
	if len(s.undecided.open) == 0 && !areNeeded {
		s.undecided.verdicts, s.undecided.falseWriters = nil, nil
	}
}

// DropUndecided forgets the open versions without a verdict, under the rule of Decide. FindUndecidedCarriers or an installation finds them again.
func (s *Store) DropUndecided() {
	s.undecided.mutex.Lock()
	defer s.undecided.mutex.Unlock()
	for _, u := range s.undecided.open {
		delete(s.undecided.verdicts, HashVersion(u.Key, u.Version))
	}
	s.undecided.open = nil
}

// restage has the staged blocks ingested again. The caller holds commitMutex.
func (s *Store) restage() error {
	if s.frontier.Staging.CountBlocks() == 0 {
		return nil
	}
	return s.commit(&mergelog.Record{Mutations: s.frontier.Staging.ListRestagingMutations()}, nil)
}

// FindUndecidedCarriers follows a start, which has lost the open versions. Blocks that are staged although none is missing wait for one.
func (s *Store) FindUndecidedCarriers() error {
	if view := s.GetLatestView(); view.StagedCount == 0 || view.MissingCount > 0 || view.IsSweeping {
		return nil
	}
	return s.withCommitLock(s.restage)
}

func hasVersion(entries []Entry, version block.Version) bool {
	return slices.ContainsFunc(entries, func(entry Entry) bool { return entry.Version == version })
}

func listLaterVersions(entries []Entry, version block.Version) (later []block.Version) {
	for _, entry := range entries {
		if !entry.Purged && mayFollow(entry.Version, version) {
			later = append(later, entry.Version)
		}
	}
	return later
}

// isBlockUndecided is isCarrierUndecided for block index of p.
func (s *Store) isBlockUndecided(p *pack.Pack, index int, committed *committedKeys) (bool, error) {
	if len(s.frontier.Holes) == 0 {
		return false, nil
	}
	if err := p.DecodeKeys(); err != nil {
		return false, err
	}
	return s.isCarrierUndecided(&p.Blocks[index], committed)
}

// isOriginalUndecided is isCarrierUndecided for a carrier of block index of p, which has format 1.
func (s *Store) isOriginalUndecided(p *pack.Pack, index int) (bool, error) {
	carrier := p.Blocks[index]
	carrier.Origin = &block.Origin{HashPrefix: p.Hashes()[index].ID().HashPrefix()}
	var committed committedKeys
	defer committed.close()
	return s.isCarrierUndecided(&carrier, &committed)
}

// carryCheck finds the undecided versions in all carriers of one local carry, so that they share a query.
type carryCheck struct {
	// err is ErrUndecided from the first such version on.
	err error
}

// add checks carriers before their commit. The caller holds commitMutex.
func (c *carryCheck) add(s *Store, carriers []*block.Block) error {
	var committed committedKeys
	defer committed.close()
	for i := 0; i < len(carriers) && len(s.frontier.Holes) > 0; i++ {
		if isUndecided, err := s.isCarrierUndecided(carriers[i], &committed); err != nil {
			return err
		} else if isUndecided {
			c.err = ErrUndecided
		}
	}
	return nil
}

// isCarrierUndecided reports whether content is a carrier that would add an undecided version. The caller holds commitMutex.
func (s *Store) isCarrierUndecided(content *block.Block, committed *committedKeys) (isUndecided bool, err error) {
	if !content.IsCarrier() {
		return false, nil
	}
	// Only evidence against its count adds a counted version.
	var falseWriter block.Writer
	if s.countsDot(content.Origin.Dot) {
		falseWriter = content.Origin.Dot.Writer
	}
	names, err := committed.openNames(s.state)
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, names.GetError()) }()
	for i, operation := range content.Operations {
		version := content.GetVersion(i, nil)
		if !names.MayHaveLost(operation.Key, MakeName(version)) {
			continue
		}
		outcome, live, err := s.findCarryOutcome(content, nil, i, nil, committed)
		if err != nil {
			return false, err
		}
		if later := listLaterVersions(live, version); outcome == state.OutcomeAdded && len(later) > 0 {
			isUndecided = s.awaitsName(block.UndecidedVersion{Key: operation.Key, Version: version, Later: later}, falseWriter) || isUndecided
		}
	}
	return isUndecided, nil
}

// applyVerdicts takes the joined entries of the current key, and returns the local versions that the peer has superseded without a name.
// An earlier merge has decided a version against all entries of its holder.
func (in *Installation) applyVerdicts(joined []Entry) (superseded []block.Version) {
	m := &in.keys
	if len(joined) < 2 {
		return nil
	}
	// These have the index of the greatest version that each side lacks, or -1.
	newToLocal := slices.IndexFunc(joined, func(entry Entry) bool { return !entry.Purged && !m.hasLocalEntry(entry.Version) })
	newToRemote := slices.IndexFunc(joined, func(entry Entry) bool { return !entry.Purged && !m.hasRemoteEntry(entry.Version) })
	for i := len(joined) - 1; i > 0; i-- {
		held, side, newToHolder, isShared := joined[i], &m.local, newToRemote, false
		if m.hasLocalEntry(held.Version) {
			side, newToHolder, isShared = &m.remote, newToLocal, m.hasRemoteEntry(held.Version)
		}
		if held.Purged || isShared || newToHolder < 0 || newToHolder >= i || !side.mayHaveLostName(MakeName(held.Version)) ||
			!held.Origin.IsLegacy() && side.countsBlock(held.Origin, noPosition) {
			continue
		}
		// The dot of a version from a state merge may be that of its carrier.
		if !held.IsInstalled() && held.Origin.IsLegacy() && !in.store.isDotless(m.key, held) {
			continue
		}
		u := block.UndecidedVersion{Key: m.key, Version: held.Version, Later: listLaterVersions(side.entries, held.Version)}
		if side == &m.local {
			m.hasUndecided = in.store.awaitsName(u, 0) || m.hasUndecided
		} else if verdict := in.store.undecided.findVerdict(u, 0); verdict == nil {
			m.hasUndecided = true
		} else if verdict.ProvesSuperseded(in.countsDot) {
			superseded = append(superseded, held.Version)
			m.remoteNames.Add(MakeName(held.Version))
		}
	}
	return superseded
}
