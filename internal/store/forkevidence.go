package store

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/norvane/dagkv/internal/block"
)

// A collected purge leaves no trace of its keys, so it removes each older version that its replica counts and lacks. So does a floor, for its key.
// After a clone, that count may stand for another block. A replica that stores every block can tell by hash. For any other,
// a live version may prove a fork, though not where it begins, and the join then keeps all versions of that writer.

// maxForkedWriters limits the memory of a ForkEvidence.
const maxForkedWriters = 4096

// ForkEvidence has, for each writer, the first sequence number at which a count of the other replica proves nothing.
type ForkEvidence struct {
	firstSequences map[block.Writer]uint64
	// isUsed says that a join has considered a collected purge or a floor, and hasChanged that Add has changed the evidence since the last join began.
	isUsed, hasChanged bool
}

// Add records that the replicas may differ from dot on. A nil e ignores it.
func (e *ForkEvidence) Add(dot block.Dot) {
	if e == nil || e.covers(dot) || !e.HasWriter(dot.Writer) && len(e.firstSequences) == maxForkedWriters {
		return
	}
	if e.firstSequences == nil {
		e.firstSequences = make(map[block.Writer]uint64)
	}
	e.firstSequences[dot.Writer], e.hasChanged = dot.Sequence, true
}

// HasWriter reports whether Add has recorded a dot of writer.
func (e *ForkEvidence) HasWriter(writer block.Writer) bool { return e.firstSequences[writer] > 0 }

func (e *ForkEvidence) covers(dot block.Dot) bool {
	return e.HasWriter(dot.Writer) && dot.Sequence >= e.firstSequences[dot.Writer]
}

func (e *ForkEvidence) trustsCount(dot block.Dot) bool {
	if e == nil {
		return true
	}
	e.isUsed = true
	return !e.covers(dot)
}

// MakeVersionRef names the original block of entry by its dot and by the part of its ID that a version has. ok is false if entry has no such block.
func MakeVersionRef(entry Entry) (ref block.Ref, ok bool) {
	binary.BigEndian.PutUint64(ref.ID[:], entry.Version.HashPrefix)
	ref.Dot = cmp.Or(entry.Origin, entry.Dot)
	return ref, !ref.Dot.IsLegacy() && !entry.Purged
}

func isVersionRef(ref block.Ref) bool {
	return binary.BigEndian.Uint64(ref.ID[hashPrefixBytes:]) == 0
}

// KnowsEveryBlock reports whether the store has the hash of each merged block.
func (v *View) KnowsEveryBlock() bool { return v.CountUnstored() == 0 }

// hasVersionBlock reports whether the store knows a block with the hash prefix of ref, a result of MakeVersionRef, or a carrier of one.
func (s *Store) hasVersionBlock(ref block.Ref) (bool, error) {
	if found, err := s.state.HasCarrier(ref.ID.HashPrefix()); found || err != nil {
		return found, err
	}
	return s.mayHaveBlock(ref.ID.HashPrefix())
}

// mayHaveBlock is false if the store knows every block by its hash, and none starts with hashPrefix.
func (s *Store) mayHaveBlock(hashPrefix uint64) (bool, error) {
	if found, err := s.state.HasHashPrefix(hashPrefix); found || err != nil {
		return found, err
	}
	// A prune may have removed the hash since the view that the caller has checked.
	view := s.GetLatestView()
	_, suffix, err := s.findFilled(view, hashPrefix)
	return suffix != nil || !view.KnowsEveryBlock(), err
}

// lacksVersion reports whether the store knows every block by its hash, and has merged neither the original of a version of key nor a carrier of it.
// The carrier of another version of that original proves nothing. It also holds for a lost version, even if its block has been filled since.
func (s *Store) lacksVersion(key []byte, version block.Version) (bool, error) {
	view := s.GetLatestView()
	if isLost, err := s.isLostVersion(key, version, &view.Purges.PurgeWitnesses); isLost || err != nil || !view.KnowsEveryBlock() {
		return isLost, err
	}
	_, isCarried, carrierError := s.state.FindCarrier(key, version)
	repeats, repeatError := s.state.FindRepeatingCarriers(key, version)
	hasOriginal, err := s.mayHaveBlock(version.HashPrefix)
	return !isCarried && len(repeats) == 0 && !hasOriginal, cmp.Or(carrierError, repeatError, err)
}

// endsWithVersion reports whether the last block that entry counts has written held.
func endsWithVersion(entry ContextEntry, held Entry) bool {
	ref, ok := MakeVersionRef(held)
	return ok && entry.EndsWith(ref)
}

// hasMergedLocally is joinSide.hasMerged of this replica. If that knows every block, joinSide.lacksVersion decides.
func (in *Installation) hasMergedLocally(held Entry, dot block.Dot) bool {
	m := &in.keys
	if _, ok := MakeVersionRef(held); ok && m.reader.view.KnowsEveryBlock() || in.Forks.trustsCount(dot) {
		return true
	}
	entry, err := in.store.FindContextEntry(dot.Writer)
	m.lookupError = cmp.Or(m.lookupError, err)
	return endsWithVersion(entry, held)
}

// hasMergedRemotely is joinSide.hasMerged of the peer.
func (in *Installation) hasMergedRemotely(held Entry, dot block.Dot) bool {
	if in.Forks.trustsCount(dot) {
		return true
	}
	entry, err := in.Context.Find(dot.Writer)
	in.keys.lookupError = cmp.Or(in.keys.lookupError, err)
	return endsWithVersion(entry, held)
}

// trustsRemoteFloor is joinSide.trustsFloor of the peer. One that knows every block has answered for held, or fetches its block.
func (in *Installation) trustsRemoteFloor(held Entry, dot block.Dot) bool {
	if in.KnowsEveryBlock {
		return true
	}
	// The count of the original also decides the merge of a carrier, so the carrier's own dot proves no more.
	dot = cmp.Or(held.Origin, dot)
	isCloned, err := in.hasClonedOwnWriter(dot.Writer)
	in.keys.lookupError = cmp.Or(in.keys.lookupError, err)
	return !isCloned && in.hasMergedRemotely(held, dot)
}

// isDeniedRemotely is joinSide.lacksVersion of the peer, by its answers in Forks. It has confirmed the base by hash.
// A pruned peer gives no answers, so only its lost versions and the hashes of this device's own blocks can refute its count.
func (in *Installation) isDeniedRemotely(held Entry) bool {
	ref, ok := MakeVersionRef(held)
	isDenied, err := in.store.isLostVersion(in.keys.key, held.Version, &in.Purges)
	switch {
	case !ok || isDenied || err != nil:
	case in.KnowsEveryBlock:
		isDenied = held.Position >= in.BaseEnd && !in.hasMergedRemotely(held, ref.Dot)
	default:
		isDenied, err = in.isOwnCountRefuted(held.Version, ref.Dot)
	}
	in.keys.lookupError = cmp.Or(in.keys.lookupError, err)
	return isDenied
}

// recordAbsence takes a version that side lacks, and that no rule removes. A count of its dot proves a fork, unless side may have superseded it:
// by a later entry, or by any of purges, its own, since the holder may have miscounted one. An earlier target can lack a version for other reasons.
func (in *Installation) recordAbsence(side *joinSide, purges *PurgeWitnesses, held Entry) {
	maySupersede := purges.MayHaveSuperseded(held.Version) ||
		slices.ContainsFunc(side.entries, func(entry Entry) bool { return mayFollow(entry.Version, held.Version) })
	isAnswered := in.KnowsEveryBlock && in.OmitsMarkers
	if in.start.End > 0 && !in.HasEarlierTargets && !isAnswered && !maySupersede && !held.Dot.IsLegacy() && side.countsBlock(held.Dot, held.Position) {
		in.Forks.Add(block.Dot{Writer: held.Dot.Writer, Sequence: 1})
	}
}
