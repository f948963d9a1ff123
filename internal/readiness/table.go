package readiness

import (
	"slices"
	"time"
)

// Limits of a table. A full table refuses the records of other relays, and evicts for a device that connects.
const (
	MaxRelayCount = 1024
	// RelayCapacity is the record count of a relay's table, which covers the fleet.
	RelayCapacity = 64 << 10
	// TabletCapacity is that of a tablet's table, which has the relays and the peers that it has met.
	TabletCapacity = MaxRelayCount + 256
)

// Identity describes the node that owns a table.
type Identity struct {
	Name    string
	IsRelay bool
	// IsRevoked reports whether the fleet has revoked a device. Nothing waits for a revoked device. It may be nil.
	IsRevoked func(name string) bool
	// IsUnlisted reports whether a relay only copies the dataset from the others, and so has no tablet. It may be nil.
	IsUnlisted func(name string) bool
}

func (i Identity) isRevoked(name string) bool { return i.IsRevoked != nil && i.IsRevoked(name) }

// Table has one record for each known device, this one included.
type Table struct {
	owner  Identity
	byName map[string]*entry
	rows   *RowSet
	// entries are in the order of their slots on disk.
	entries []*entry
	relays  []*entry
	// unsaved and unpublished list the entries with that flag.
	unsaved, unpublished []*entry
	// unpublishedRows has the devices whose rows the other relays may lack.
	unpublishedRows map[string]bool
	// hasNewFact says that a device, a first mark or an epoch has been added since TakeUnsaved.
	hasNewFact bool
	// digest and rowDigest are the sums of those of the entries.
	digest, rowDigest                             uint64
	nextRefresh, nextHeartbeat, nextDistantReport time.Time
	// fleetCounts are oldest first.
	fleetCounts []countSample
}

type entry struct {
	Device
	slot               int
	nameDigest, digest uint64
	// rowDigest covers the device's rows.
	rowDigest uint64
	// direct is the latest observation on this node's own connection to the device, or nil without one.
	direct *Condition
	// receivedAt is when Report last arrived from another relay in this run.
	receivedAt               time.Time
	savedRevision            uint64
	isUnsaved, isUnpublished bool
	// needsRefresh says that Report has changed in a way that can wait for the next refresh.
	needsRefresh bool
	outranked    outrankedRun
	// fleetCountAtReport is the result of getDelayedFleetCount at receivedAt.
	fleetCountAtReport uint64
	// futureContact is a LastContact that was after this node's clock at futureContactSeenAt.
	futureContact, futureContactSeenAt time.Time
}

// SavedDevice is the encoded record in one slot. Slots are numbered from 0, without holes.
type SavedDevice struct {
	Slot int
	Data []byte
	// Rows are the rows in Data.
	Rows DeviceRows
}

// NewTable returns a table with the records of saved, which is in the order of the slots.
// It drops those that are malformed or past its capacity: the disk may be a copy of a relay's.
func NewTable(owner Identity, saved [][]byte) *Table {
	t := &Table{owner: owner, byName: make(map[string]*entry), unpublishedRows: make(map[string]bool)}
	t.rows = &RowSet{owner: owner, byOwner: make(map[string]*knownRows), changed: make(map[string]bool), onChange: t.recordRowChange}
	for _, data := range saved {
		device, err := DecodeDevice(data)
		if err != nil {
			continue
		}
		if e := t.addEntry(device.Name, device.IsRelay, device.IsRelay || device.Name == owner.Name); e != nil {
			e.Mark, e.Report, e.WasRelay = device.Mark, device.Report, device.WasRelay
			if t.updateDigest(e); len(device.Rows.Rows) > 0 {
				t.rows.Join(device.Rows)
			}
			if owner.IsRelay {
				t.rows.MarkStored(device.Rows)
			}
		}
	}
	if len(t.entries) == len(saved) {
		t.TakeUnsaved()
	}
	t.setRole(t.addEntry(owner.Name, owner.IsRelay, true), owner.IsRelay)
	for _, e := range t.entries {
		t.retractStaleReport(e)
	}
	return t
}

// GetRowSet returns the rows that the node knows. The table saves those of its devices, and so a backup has them.
func (t *Table) GetRowSet() *RowSet { return t.rows }

// recordRowChange gives a tablet a record on a relay, also if it has only ever been connected to other tablets.
func (t *Table) recordRowChange(rows *knownRows) {
	e := t.byName[rows.Owner]
	if e == nil && t.owner.IsRelay {
		e = t.addEntry(rows.Owner, false, false)
	}
	if e != nil {
		t.rowDigest, e.rowDigest = t.rowDigest-e.rowDigest+rows.digest, rows.digest
		t.recordChange(e)
	}
}

// Len returns the number of records, and of slots.
func (t *Table) Len() int { return len(t.entries) }

func (t *Table) getCapacity() int {
	if t.owner.IsRelay {
		return RelayCapacity
	}
	return TabletCapacity
}

// addEntry returns the entry of name, or nil if it is new and does not fit.
func (t *Table) addEntry(name string, isRelay, mayEvict bool) *entry {
	if e := t.byName[name]; e != nil {
		return e
	}
	isFull := len(t.entries) >= t.getCapacity()
	if isFull && !mayEvict || isRelay && len(t.relays) >= MaxRelayCount && name != t.owner.Name {
		return nil
	}
	var e *entry
	if isFull {
		e = t.findOldestTablet()
		delete(t.byName, e.Name)
		e.direct, e.needsRefresh, e.rowDigest, t.rowDigest = nil, false, 0, t.rowDigest-e.rowDigest
	} else {
		e = &entry{slot: len(t.entries)}
		t.entries = append(t.entries, e)
	}
	e.Device, t.byName[name], t.hasNewFact = Device{Name: name, IsRelay: isRelay}, e, true
	e.nameDigest = computeDigest([]byte(name))
	if isRelay {
		t.relays = append(t.relays, e)
	}
	t.recordChange(e)
	return e
}

// findOldestTablet returns the tablet with the earliest LastContact. The capacity exceeds MaxRelayCount, so one exists.
func (t *Table) findOldestTablet() (oldest *entry) {
	for _, e := range t.entries {
		if !e.IsRelay && e.Name != t.owner.Name && (oldest == nil || e.Report.LastContact.Before(oldest.Report.LastContact)) {
			oldest = e
		}
	}
	return oldest
}

// setRole follows a device that was enrolled again in the other role.
func (t *Table) setRole(e *entry, isRelay bool) {
	if e.IsRelay == isRelay || isRelay && len(t.relays) >= MaxRelayCount {
		return
	}
	e.IsRelay, e.WasRelay = isRelay, !isRelay
	t.relays = slices.DeleteFunc(t.relays, func(relay *entry) bool { return relay == e })
	if isRelay {
		t.relays = append(t.relays, e)
	}
	t.recordChange(e)
}

func (t *Table) recordChange(e *entry) {
	t.updateDigest(e)
	if !e.isUnsaved {
		e.isUnsaved, t.unsaved = true, append(t.unsaved, e)
	}
}

// AddPeer records a device that has connected to this node.
func (t *Table) AddPeer(now time.Time, name string, isRelay bool) {
	e := t.addEntry(name, isRelay, true)
	if e == nil {
		return
	}
	t.setRole(e, isRelay)
	if e.Report.Revision == 0 {
		e.Report.LastContact = now
	}
	if isRelay && t.owner.IsRelay {
		t.publish(now, t.byName[t.owner.Name])
	}
}

// AddRelay records a relay that a peer has named.
func (t *Table) AddRelay(name string) {
	if name != "" {
		t.addEntry(name, true, true)
	}
}

// AddOutdatedDevice records a device that the first release has met, unless it has connected since.
func (t *Table) AddOutdatedDevice(name string, isRelay bool) {
	if name == "" || name == t.owner.Name {
		return
	}
	if e := t.addEntry(name, isRelay, isRelay); e != nil && e.Report.Revision == 0 {
		e.Report = Report{Revision: 1, Reporter: t.owner.Name, Condition: Condition{IsOutdated: true}}
		t.recordChange(e)
	}
}

// RecordOutdatedContact records that this relay has refused a device for its earlier protocol.
func (t *Table) RecordOutdatedContact(now time.Time, name string, isRelay bool) {
	e := t.addEntry(name, isRelay, true)
	if e == nil || e.direct != nil || name == t.owner.Name || e.Report.IsOutdated && now.Sub(e.Report.LastContact) < t.getRefreshInterval() {
		return
	}
	e.Report.Reporter, e.Report.IsConnected, e.Report.IsOutdated, e.Report.LastContact = t.owner.Name, false, true, now
	t.publish(now, e)
}

// HealthNoGrant is the Report.Health of RecordUngrantedContact.
const HealthNoGrant = "no_grant"

// RecordUngrantedContact records that a tablet has connected to this relay without a grant for any dataset, unless it has served this one.
func (t *Table) RecordUngrantedContact(now time.Time, name string) {
	e := t.addEntry(name, false, false)
	if e == nil || e.direct != nil || e.IsRelay || !e.Mark.IsZero() || e.Report.Health == HealthNoGrant && now.Sub(e.Report.LastContact) < t.getRefreshInterval() {
		return
	}
	e.Report.Reporter, e.Report.IsConnected, e.Report.Condition = t.owner.Name, false, Condition{OwnHealth: OwnHealth{Health: HealthNoGrant}, LastContact: now}
	t.publish(now, e)
}

// IsRelay reports whether name is a known relay.
func (t *Table) IsRelay(name string) bool {
	e := t.byName[name]
	return e != nil && e.IsRelay
}

// HasDeviceBelow reports whether another device, which is not revoked, has not upgraded or shares fewer than blockCount blocks.
// It ignores a relay that a peer has only named: no report of that relay arrives as long as only tablets connect the two.
func (t *Table) HasDeviceBelow(blockCount uint64) bool {
	return slices.ContainsFunc(t.entries, func(e *entry) bool {
		isOnlyNamed := e.Report.Revision == 0 && e.Report.LastContact.IsZero()
		return !isOnlyNamed && e.Report.Health != HealthNoGrant && (e.Report.IsOutdated || e.Report.SharedCount < blockCount) && e.Name != t.owner.Name && !t.owner.isRevoked(e.Name)
	})
}

// HasRelayMark reports whether any relay is known to have served data.
func (t *Table) HasRelayMark() bool {
	return slices.ContainsFunc(t.relays, func(e *entry) bool { return !e.Mark.IsZero() })
}

// GetMark returns the zero Mark for an unknown device.
func (t *Table) GetMark(name string) Mark {
	if e := t.byName[name]; e != nil {
		return e.Mark
	}
	return Mark{}
}

// RaiseMark records the mark that a known device has announced, in a run that started with startCount blocks.
// A run that the stored mark proves to be rolled back has yet to learn that, so the mark keeps the earlier RunID.
// Its counts rise all the same, since that run has served them, and a second rollback must not hide that.
func (t *Table) RaiseMark(name string, mark Mark, startCount uint64) {
	e := t.byName[name]
	if e != nil && e.Mark.ProvesRollback(Mark{Epoch: mark.Epoch, MergedCount: startCount, RunID: mark.RunID}) {
		// The device must still recover the blocks that the earlier run had shared.
		mark.RunID, mark.ReplicatedCount = e.Mark.RunID, max(mark.ReplicatedCount, e.Mark.ReplicatedCount)
	}
	if e != nil && t.mergeMark(e, mark) {
		e.needsRefresh = true
		t.recordChange(e)
	}
}

// mergeMark reports whether mark was higher than that of e.
func (t *Table) mergeMark(e *entry, mark Mark) bool {
	if !mark.exceeds(e.Mark) {
		return false
	}
	isNewFact := e.Mark.IsZero() || e.Mark.Epoch != mark.Epoch
	e.Mark = mark
	if isNewFact {
		t.hasNewFact = true
		t.recordChange(e)
		if e.Report.Reporter == t.owner.Name {
			t.markUnpublished(e)
		}
	}
	return true
}

// ListRelays returns the other relays that are not revoked, sorted.
func (t *Table) ListRelays() (names []string) {
	for _, e := range t.relays {
		if e.Name != t.owner.Name && !t.owner.isRevoked(e.Name) {
			names = append(names, e.Name)
		}
	}
	slices.Sort(names)
	return names
}

// ListAwaitableRelays returns ListRelays, and then the revoked relays that still have holders.
func (t *Table) ListAwaitableRelays() []string {
	names := t.ListRelays()
	for _, e := range t.relays {
		if e.Name == t.owner.Name || !t.owner.isRevoked(e.Name) {
			continue
		}
		for _, contact := range t.rows.iterateContacts() {
			if contact.Subject.Name == e.Name {
				names = append(names, e.Name)
				break
			}
		}
	}
	return names
}

// ListMetPeers returns the other devices that have a mark, with the ID of a lost incarnation. A tablet has both roles, since it may have no row.
func (t *Table) ListMetPeers() (peers []Peer) {
	for _, e := range t.entries {
		switch lost := (Incarnation{Name: e.Name}); {
		case e.Name == t.owner.Name || e.Mark.IsZero():
		case e.IsRelay:
			peers = append(peers, Peer{lost, RoleRelay})
		default:
			peers = append(peers, Peer{lost, RoleHolder}, Peer{lost, RoleSubject})
		}
	}
	return peers
}

// FindOtherRelay returns one of ListRelays.
func (t *Table) FindOtherRelay() (name string, found bool) {
	for _, e := range t.relays {
		if e.Name != t.owner.Name && !t.owner.isRevoked(e.Name) {
			return e.Name, true
		}
	}
	return "", false
}

// ListFormerRelays returns the tablets that were relays before, and are not revoked.
func (t *Table) ListFormerRelays() (names []string) {
	for _, e := range t.entries {
		if e.WasRelay && !e.IsRelay && !t.owner.isRevoked(e.Name) && len(names) < MaxRelayCount {
			names = append(names, e.Name)
		}
	}
	return names
}

// HasNewFact reports whether a change that readiness depends on is unsaved. Other changes can wait.
func (t *Table) HasNewFact() bool { return t.hasNewFact }

// TakeUnsaved returns the records that have changed since the last call.
func (t *Table) TakeUnsaved() (devices []SavedDevice) {
	for _, e := range t.unsaved {
		device := e.Device
		device.Rows = t.rows.GetRows(e.Name)
		e.isUnsaved, e.savedRevision, devices = false, e.Report.Revision, append(devices, SavedDevice{e.slot, device.Encode(), device.Rows})
	}
	t.unsaved, t.hasNewFact = nil, false
	return devices
}

// MarkAllUnsaved makes the next TakeUnsaved return every record, as after a failed save.
func (t *Table) MarkAllUnsaved() {
	for _, e := range t.entries {
		t.recordChange(e)
	}
}
