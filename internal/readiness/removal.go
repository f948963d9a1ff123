package readiness

import (
	"maps"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
)

// The interval between two attempts doubles within these bounds while no witness has the heads.
const minRemovalInterval, maxRemovalInterval = time.Second, time.Minute

// Witness is a device that may confirm the heads from the end of a session.
type Witness struct {
	// Name is empty for whichever relay the upstream tablet leads to.
	Name    string
	IsRelay bool
}

// Removal has entries that may be removed once a witness has merged Heads.
type Removal struct {
	Entries []EntryID
	Heads   []block.Ref
}

// RemovalInput is what the replica knows at one moment.
type RemovalInput struct {
	Now time.Time
	// RowID is that of this run.
	RowID
	IsReady      bool
	SavedHeads   *SavedHeads
	CurrentHeads []block.Ref
	// Witnesses are in the order of preference. A tablet among them has been sent this node's entry for it.
	Witnesses []Witness
	// IsConnected reports whether a session with peer may be open.
	IsConnected func(peer Incarnation) bool
}

// Remover finds the entries that this node may remove. Either end of a session may, after that session, once a witness
// has merged that end's heads: the witness then has all that the session shared, and every recovery asks it.
type Remover struct {
	nextAttempt  time.Time
	attemptCount int
	// frozenHeads stands for the heads that frozenEntries have not saved, so that live writes cannot outrun the witness.
	frozenEntries map[EntryID]bool
	frozenHeads   []block.Ref
}

// IsDue reports whether ChooseRemovals should be called.
func (r *Remover) IsDue(now time.Time) bool { return !now.Before(r.nextAttempt) }

// ResetBackoff follows a removal, or the start or end of a session.
func (r *Remover) ResetBackoff(now time.Time) {
	if r.attemptCount = 0; r.nextAttempt.After(now.Add(minRemovalInterval)) {
		r.nextAttempt = now
	}
}

// ChooseRemovals returns what to ask one of input.Witnesses, each of which gets its turn. removals may be empty.
func (r *Remover) ChooseRemovals(set *RowSet, input RemovalInput) (witnessIndex int, removals []Removal) {
	r.nextAttempt = input.Now.Add(minRemovalInterval)
	if len(input.Witnesses) == 0 {
		return 0, nil
	}
	ended := listEndedContacts(set, input)
	entries := sortEntryIDs(slices.Collect(maps.Keys(ended)))
	for offset := range input.Witnesses {
		witnessIndex = (r.attemptCount + offset) % len(input.Witnesses)
		accepted := slices.DeleteFunc(slices.Clone(entries), func(id EntryID) bool {
			return !acceptsWitness(set.owner, ended[id], id.RowID == input.RowID, input.Witnesses[witnessIndex])
		})
		if len(accepted) > 0 {
			r.nextAttempt = input.Now.Add(min(minRemovalInterval<<min(r.attemptCount, 8), maxRemovalInterval))
			r.attemptCount++
			return witnessIndex, r.groupByHeads(set.owner, input, accepted, ended)
		}
	}
	return 0, nil
}

// getEnds returns the end of contact that has ownName, if either has, and then the other end.
func getEnds(contact Contact, ownName string) (own, peer Incarnation) {
	if contact.Subject.Name == ownName {
		return contact.Subject, contact.Holder
	}
	return contact.Holder, contact.Subject
}

// ListPeerIDs returns the ascending incarnations that an entry connects to the owner of s.
func (s *RowSet) ListPeerIDs() (peerIDs []uint64) {
	for _, contact := range s.iterateContacts() {
		if own, peer := getEnds(contact, s.owner.Name); own.Name == s.owner.Name {
			peerIDs = append(peerIDs, peer.ID)
		}
	}
	slices.Sort(peerIDs)
	return slices.Compact(peerIDs)
}

// listEndedContacts returns the entries of this node's ended sessions. Once it is ready, it stands for its lost incarnations.
func listEndedContacts(set *RowSet, input RemovalInput) map[EntryID]Contact {
	ended := make(map[EntryID]Contact)
	for id, contact := range set.iterateContacts() {
		own, peer := getEnds(contact, set.owner.Name)
		if own.Name == set.owner.Name && (own.ID == input.IncarnationID && !input.IsConnected(peer) || own.ID != input.IncarnationID && input.IsReady) {
			ended[id] = contact
		}
	}
	return ended
}

func acceptsWitness(owner Identity, contact Contact, isOfThisRun bool, witness Witness) bool {
	switch {
	case contact.Subject.Name == UnknownPeerName || contact.Subject.Name == owner.Name && !owner.IsRelay && !isOfThisRun:
		// The disk may be an image that lacks the end of that session. A connected relay would have reported the rollback.
		return witness.IsRelay && witness.Name != ""
	case !witness.IsRelay:
		// The subject's entry for that tablet then replaces this one.
		return !owner.IsRelay && contact.Subject.Name == owner.Name
	case witness.Name == "":
		return !contact.IsSubjectRelay || owner.isRevoked(contact.Subject.Name)
	}
	return witness.Name != contact.Subject.Name
}

func (r *Remover) groupByHeads(owner Identity, input RemovalInput, entries []EntryID, contacts map[EntryID]Contact) (removals []Removal) {
	var unsaved []EntryID
	for _, id := range entries {
		own, peer := getEnds(contacts[id], owner.Name)
		if heads := input.SavedHeads.FindHeads(peer.ID); heads != nil && own.ID == input.IncarnationID {
			removals = append(removals, Removal{[]EntryID{id}, heads})
		} else {
			unsaved = append(unsaved, id)
		}
	}
	if len(unsaved) == 0 || len(input.CurrentHeads) == 0 {
		return removals
	}
	if !slices.ContainsFunc(unsaved, func(id EntryID) bool { return r.frozenEntries[id] }) {
		r.frozenEntries, r.frozenHeads = make(map[EntryID]bool), input.CurrentHeads
		for _, id := range unsaved {
			r.frozenEntries[id] = true
		}
	}
	return append(removals, Removal{slices.DeleteFunc(unsaved, func(id EntryID) bool { return !r.frozenEntries[id] }), r.frozenHeads})
}

// WitnessCheck collects one witness's answers about the heads of removals.
type WitnessCheck struct {
	pending []Removal
	// isMerged has each of heads.
	heads    []block.Ref
	isMerged map[block.Ref]bool
}

// NewWitnessCheck returns the check for a result of ChooseRemovals.
func NewWitnessCheck(removals []Removal) *WitnessCheck {
	c := &WitnessCheck{pending: removals, isMerged: make(map[block.Ref]bool)}
	for _, removal := range removals {
		for _, head := range removal.Heads {
			if _, isListed := c.isMerged[head]; !isListed {
				c.heads, c.isMerged[head] = append(c.heads, head), false
			}
		}
	}
	return c
}

// ListHeads returns the blocks to ask about.
func (c *WitnessCheck) ListHeads() []block.Ref { return c.heads }

// RecordMerged takes heads that the witness has merged, and returns the entries that may now be removed.
func (c *WitnessCheck) RecordMerged(heads []block.Ref) (entries []EntryID) {
	for _, head := range heads {
		c.isMerged[head] = true
	}
	c.pending = slices.DeleteFunc(c.pending, func(removal Removal) bool {
		isConfirmed := !slices.ContainsFunc(removal.Heads, func(head block.Ref) bool { return !c.isMerged[head] })
		if isConfirmed {
			entries = append(entries, removal.Entries...)
		}
		return isConfirmed
	})
	return entries
}
