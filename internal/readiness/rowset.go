package readiness

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"
)

// MaxSelectedNames limits RowSelection.NameHashes.
const MaxSelectedNames = 8192

// ErrTooManyRows refuses the rows of a further device. The blocks that follow those rows must be refused too.
var ErrTooManyRows = fmt.Errorf("this node has the contact rows of %d devices, which is the limit", RelayCapacity)

// RowSet has the rows that a node knows. A relay has those of the fleet. A tablet has those that name it, and carries
// any others until a relay has stored them.
type RowSet struct {
	owner   Identity
	byOwner map[string]*knownRows
	// changed has the devices whose rows have changed, or become stored, since TakeChanges.
	changed map[string]bool
	// onChange tells the device table, which saves the rows.
	onChange func(*knownRows)
}

type knownRows struct {
	DeviceRows
	digest, nameHash uint64
}

// EntryID identifies an entry in all rows.
type EntryID struct {
	Owner string
	RowID
	Number uint64
}

// GetRows returns no rows for an unknown device.
func (s *RowSet) GetRows(owner string) DeviceRows {
	if known := s.byOwner[owner]; known != nil {
		return known.DeviceRows
	}
	return DeviceRows{Owner: owner}
}

// Join adds rows from a peer or from disk, and reports whether they had an entry that the set lacked.
func (s *RowSet) Join(received DeviceRows) (hasNewEntry bool) {
	previous := s.GetRows(received.Owner)
	joined := previous.join(received.Rows)
	// A relay vouches only for its own disk.
	joined.IsStored = !s.owner.IsRelay && received.IsStored && joined.computeDigest() == received.computeDigest()
	s.replace(joined)
	return slices.ContainsFunc(joined.Rows, func(row Row) bool {
		return len(row.Entries) > 0 && row.Entries[len(row.Entries)-1].Number > previous.findRow(row.RowID).LastNumber
	})
}

// CheckCapacity precedes a Join of a peer's rows of owner.
func (s *RowSet) CheckCapacity(owner string) error {
	if s.byOwner[owner] == nil && len(s.byOwner) >= RelayCapacity && owner != s.owner.Name {
		return ErrTooManyRows
	}
	return nil
}

func (s *RowSet) replace(rows DeviceRows) {
	known, digest := s.byOwner[rows.Owner], rows.computeDigest()
	isChanged := known == nil || known.digest != digest
	if known == nil {
		known = &knownRows{nameHash: hashName(rows.Owner)}
		s.byOwner[rows.Owner] = known
	}
	if isChanged || rows.IsStored && !known.IsStored {
		s.changed[rows.Owner] = true
	}
	rows.IsStored = rows.IsStored || known.IsStored && !isChanged
	if known.DeviceRows, known.digest = rows, digest; isChanged {
		s.onChange(known)
	}
}

// MarkStored records that saved is durable on this relay, unless the rows have changed since.
func (s *RowSet) MarkStored(saved DeviceRows) {
	if known := s.byOwner[saved.Owner]; known != nil && !known.IsStored && known.digest == saved.computeDigest() {
		known.IsStored, s.changed[saved.Owner] = true, true
	}
}

// RemoveEntries removes those of entries that the set still has.
func (s *RowSet) RemoveEntries(entries []EntryID) {
	for _, id := range entries {
		rows := s.GetRows(id.Owner)
		row := rows.findRow(id.RowID)
		if index := slices.IndexFunc(row.Entries, func(entry Entry) bool { return entry.Number == id.Number }); index >= 0 {
			row.Entries = slices.Delete(slices.Clone(row.Entries), index, index+1)
			s.replace(rows.join([]Row{row}))
		}
	}
}

// RemoveDevices removes the entries that name any of names.
func (s *RowSet) RemoveDevices(names map[string]bool) {
	var entries []EntryID
	for id, contact := range s.iterateContacts() {
		if names[contact.Subject.Name] || names[contact.Holder.Name] {
			entries = append(entries, id)
		}
	}
	s.RemoveEntries(sortEntryIDs(entries))
}

// iterateContacts yields every entry, in any order.
func (s *RowSet) iterateContacts() iter.Seq2[EntryID, Contact] {
	return func(yield func(EntryID, Contact) bool) {
		for _, known := range s.byOwner {
			for _, row := range known.Rows {
				owner := Incarnation{known.Owner, row.IncarnationID}
				for _, entry := range row.Entries {
					if !yield(EntryID{known.Owner, row.RowID, entry.Number}, makeContact(owner, entry)) {
						return
					}
				}
			}
		}
	}
}

func sortEntryIDs(entries []EntryID) []EntryID {
	slices.SortFunc(entries, func(a, b EntryID) int {
		return cmp.Or(cmp.Compare(a.Owner, b.Owner), cmp.Compare(a.IncarnationID, b.IncarnationID), cmp.Compare(a.RunID, b.RunID), cmp.Compare(a.Number, b.Number))
	})
	return entries
}

// listRows returns the selected rows, ordered by owner.
func (s *RowSet) listRows(isSelected func(*knownRows) bool) (list []DeviceRows) {
	for _, known := range s.byOwner {
		if isSelected(known) {
			list = append(list, known.DeviceRows)
		}
	}
	slices.SortFunc(list, func(a, b DeviceRows) int { return cmp.Compare(a.Owner, b.Owner) })
	return list
}

// isCarried reports whether a tablet must keep the rows.
func (s *RowSet) isCarried(known *knownRows) bool {
	return !known.IsStored || known.Owner == s.owner.Name || known.hasContact(func(contact Contact) bool { return contact.Holder.Name == s.owner.Name })
}

// ListCarried returns the rows that a tablet saves.
func (s *RowSet) ListCarried() []DeviceRows { return s.listRows(s.isCarried) }

// DropStored makes a ready tablet forget the rows that it need not carry.
func (s *RowSet) DropStored() {
	for owner, known := range s.byOwner {
		if !s.isCarried(known) {
			delete(s.byOwner, owner)
			s.onChange(&knownRows{DeviceRows: DeviceRows{Owner: owner}})
		}
	}
}

// MarkChanged adds owner to the next result of TakeChanges.
func (s *RowSet) MarkChanged(owner string) { s.changed[owner] = true }

// TakeChanges returns the devices whose rows have changed, or become stored, since the last call.
func (s *RowSet) TakeChanges() []string {
	owners := slices.Sorted(maps.Keys(s.changed))
	clear(s.changed)
	return owners
}

// FindSite returns tablets, and the tablets that any chain of entries connects to them. isComplete is false if one of tablets has no row.
func (s *RowSet) FindSite(tablets []string) (site map[string]bool, isComplete bool) {
	site, isComplete = make(map[string]bool), true
	pending := slices.Clone(tablets)
	for index := 0; index < len(pending); index++ {
		name := pending[index]
		if site[name] {
			continue
		}
		site[name], isComplete = true, isComplete && (index >= len(tablets) || s.byOwner[name] != nil)
		for _, row := range s.GetRows(name).Rows {
			for _, entry := range row.Entries {
				if entry.Role != RoleRelay {
					pending = append(pending, entry.Name)
				}
			}
		}
	}
	return site, isComplete
}

// RowSelection asks for the rows that a device of NameHashes owns or is a subject of, unless the asker has the same ones.
type RowSelection struct {
	NameHashes []uint64
	// Digests summarize the asker's selected rows, by bucket of owners. They are empty if NameHashes is.
	Digests []uint64
}

func hashName(name string) uint64 { return uint64(uint32(computeDigest([]byte(name)))) }

func (s *RowSet) makeSelection(names []string) (selection RowSelection) {
	for _, name := range names[:min(len(names), MaxSelectedNames)] {
		selection.NameHashes = append(selection.NameHashes, hashName(name))
	}
	selected := s.selectRows(selection.NameHashes)
	selection.Digests = digestRowBuckets(selected, min(1+len(selected)/recordsPerBucket, MaxBucketCount))
	return selection
}

func (s *RowSet) selectRows(nameHashes []uint64) map[*knownRows]bool {
	isNamed, isSubjectNamed, selected := make(map[uint64]bool), map[string]bool{UnknownPeerName: true}, make(map[*knownRows]bool)
	for _, hash := range nameHashes {
		isNamed[hash] = true
	}
	hasNamedSubject := func(contact Contact) bool {
		if _, found := isSubjectNamed[contact.Subject.Name]; !found {
			isSubjectNamed[contact.Subject.Name] = isNamed[hashName(contact.Subject.Name)]
		}
		return isSubjectNamed[contact.Subject.Name]
	}
	for _, known := range s.byOwner {
		if isNamed[known.nameHash] || known.hasContact(hasNamedSubject) {
			selected[known] = true
		}
	}
	return selected
}

func digestRowBuckets(selected map[*knownRows]bool, count int) []uint64 {
	digests := make([]uint64, count)
	for known := range selected {
		digests[known.nameHash%uint64(count)] ^= uint64(uint32(known.digest))
	}
	return digests
}

// ListSelected returns the rows that selection asks for.
func (s *RowSet) ListSelected(selection RowSelection) []DeviceRows {
	if len(selection.Digests) == 0 {
		return nil
	}
	selected := s.selectRows(selection.NameHashes)
	own := digestRowBuckets(selected, len(selection.Digests))
	return s.listRows(func(known *knownRows) bool {
		bucket := known.nameHash % uint64(len(own))
		return selected[known] && own[bucket] != selection.Digests[bucket]
	})
}

// RowExchange decides which rows a node sends on one session with a tablet at either end. Relays share rows in the device table.
type RowExchange struct {
	Peer Incarnation
	// shared has the last version of each device's rows that either end has sent.
	shared map[string]rowVersion
}

type rowVersion struct {
	digest   uint64
	isStored bool
}

// RecordReceived records rows that the peer has sent, so that it gets their later versions, and learns when they are stored.
func (e *RowExchange) RecordReceived(rows DeviceRows) {
	e.recordShared(rows.Owner, rowVersion{rows.computeDigest(), rows.IsStored})
}

func (e *RowExchange) recordShared(owner string, version rowVersion) {
	if e.shared == nil || len(e.shared) > RelayCapacity {
		e.shared = make(map[string]rowVersion)
	}
	e.shared[owner] = version
}

// TakeAll returns the rows that start the session, with the node's own ones first.
func (e *RowExchange) TakeAll(set *RowSet) []DeviceRows {
	list := e.TakeChanged(set, []string{set.owner.Name})
	return append(list, set.listRows(func(known *knownRows) bool { return e.takeRows(set, known) })...)
}

// TakeChanged returns the rows of owners that the peer needs.
func (e *RowExchange) TakeChanged(set *RowSet, owners []string) (list []DeviceRows) {
	for _, owner := range owners {
		if known := set.byOwner[owner]; known != nil && e.takeRows(set, known) {
			list = append(list, known.DeviceRows)
		}
	}
	return list
}

// takeRows reports whether the peer needs known, which then counts as sent.
func (e *RowExchange) takeRows(set *RowSet, known *knownRows) bool {
	isLostPeer := func(device Incarnation) bool { return device.Name == e.Peer.Name && device.ID != e.Peer.ID }
	isPeerRow := func(row Row) bool { return row.IncarnationID == e.Peer.ID }
	version, isNeeded := e.shared[known.Owner]
	if isNeeded {
		isNeeded = version.digest != known.digest || known.IsStored && !version.isStored
	} else {
		// A new incarnation learns of the earlier ones, also if their rows are empty.
		isNeeded = !set.owner.IsRelay && (!known.IsStored || known.Owner == set.owner.Name) || known.Owner == e.Peer.Name && !slices.ContainsFunc(known.Rows, isPeerRow) ||
			known.hasContact(func(contact Contact) bool { return isLostPeer(contact.Subject) || isLostPeer(contact.Holder) })
	}
	if isNeeded {
		e.recordShared(known.Owner, rowVersion{known.digest, known.IsStored})
	}
	return isNeeded
}
