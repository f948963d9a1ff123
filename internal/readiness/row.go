package readiness

import (
	"cmp"
	"slices"

	"github.com/norvane/dagkv/internal/codec"
)

const (
	// maxEntriesPerDevice limits the entries in all rows of one device, so that they fit in a frame.
	maxEntriesPerDevice = 512
	// maxEmptyRows limits the rows of one device that only keep an outdated copy from restoring their entries.
	maxEmptyRows = 8
	// UnknownPeerName stands for the peers of the entries that have exceeded maxEntriesPerDevice. No device's name has a no-break space.
	UnknownPeerName = "unknown\u00a0tablets"
)

// Incarnation is a device from one loss of its disk to the next.
type Incarnation struct {
	Name string
	// ID is random. It is 0 for a peer from before the upgrade, which counts as a lost incarnation.
	ID uint64
}

// PeerRole says which end of a session is the subject of its entry.
type PeerRole uint8

// The roles of a peer.
const (
	// RoleHolder is a tablet that records the session in its own row too.
	RoleHolder PeerRole = iota
	RoleRelay
	// RoleSubject is a tablet that may have no entry for the session, as before its upgrade.
	RoleSubject
)

// Peer describes the other end of a session.
type Peer struct {
	Incarnation
	Role PeerRole
}

// Entry records a session of the row's owner with Peer. Number is unique in the row.
type Entry struct {
	Peer
	Number uint64
}

// RowID identifies a row of one device. Each run numbers its entries in a row of its own, since a disk image would repeat a saved counter.
type RowID struct{ IncarnationID, RunID uint64 }

// Row has the unconfirmed sessions of one run of a tablet, as an observed-remove set.
type Row struct {
	RowID
	// LastNumber is the highest Entry.Number that the row has ever had.
	LastNumber uint64
	// Entries are ordered by Number.
	Entries []Entry
	// HasServed says that the device has been ready. It stands for the mark of a tablet that has never met a relay.
	HasServed bool
}

// Contact is the meaning of an entry: Holder may have blocks that Subject has shown.
type Contact struct {
	Subject, Holder Incarnation
	IsSubjectRelay  bool
}

func makeContact(owner Incarnation, entry Entry) Contact {
	if entry.Role == RoleHolder {
		return Contact{Subject: owner, Holder: entry.Incarnation}
	}
	return Contact{Subject: entry.Incarnation, Holder: owner, IsSubjectRelay: entry.Role == RoleRelay}
}

// join omits the entries that either row has removed: those up to its LastNumber that it lacks.
func (r Row) join(other Row) Row {
	joined := Row{RowID: r.RowID, LastNumber: max(r.LastNumber, other.LastNumber), HasServed: r.HasServed || other.HasServed}
	for _, entry := range r.Entries {
		if entry.Number > other.LastNumber || slices.Contains(other.Entries, entry) {
			joined.Entries = append(joined.Entries, entry)
		}
	}
	for _, entry := range other.Entries {
		if entry.Number > r.LastNumber {
			joined.Entries = append(joined.Entries, entry)
		}
	}
	return joined
}

// removeEntries returns the row without the entries for peers.
func (r Row) removeEntries(peers ...Peer) Row {
	r.Entries = slices.DeleteFunc(slices.Clone(r.Entries), func(entry Entry) bool { return slices.Contains(peers, entry.Peer) })
	return r
}

// addEntry replaces the entry for peer, since the end of the new session covers that of the previous one.
func (r Row) addEntry(peer Peer) Row {
	r = r.removeEntries(peer)
	r.LastNumber++
	r.Entries = append(r.Entries, Entry{peer, r.LastNumber})
	return r
}

func (r Row) appendEncoding(data []byte) []byte {
	data = codec.AppendUints(codec.AppendBool(data, r.HasServed), r.IncarnationID, r.RunID, r.LastNumber, uint64(len(r.Entries)))
	for _, entry := range r.Entries {
		data = codec.AppendUints(appendText(data, entry.Name), entry.ID, uint64(entry.Role), entry.Number)
	}
	return data
}

func readRow(reader *codec.Reader) Row {
	const maxNumber = 1 << 62
	row, previousNumber := Row{HasServed: reader.Bool(), RowID: RowID{reader.Uint(), reader.Uint()}, LastNumber: reader.Uint()}, uint64(0)
	for range reader.Count(maxEntriesPerDevice) {
		entry := Entry{Peer{Incarnation{readText(reader), reader.Uint()}, PeerRole(reader.Count(int(RoleSubject)))}, reader.Uint()}
		if entry.Name == "" || entry.Number <= previousNumber {
			reader.Failf("entry %d of a row has no name, or is out of order", entry.Number)
		}
		row.Entries, previousNumber = append(row.Entries, entry), entry.Number
	}
	if row.LastNumber < previousNumber || row.LastNumber > maxNumber {
		reader.Failf("the last number of a row is %d, expected %d to %d", row.LastNumber, previousNumber, uint64(maxNumber))
	}
	return row
}

// DeviceRows are the rows of all runs of one tablet, which always travel together. Its slices are never modified.
type DeviceRows struct {
	Owner string
	Rows  []Row
	// IsStored says that these rows are durable on a relay, so that no tablet needs to carry them.
	IsStored bool
}

// findRow returns an empty row for an unknown id.
func (d DeviceRows) findRow(id RowID) Row {
	if index := d.findIndex(id); index >= 0 {
		return d.Rows[index]
	}
	return Row{RowID: id}
}

func (d DeviceRows) findIndex(id RowID) int {
	return slices.IndexFunc(d.Rows, func(row Row) bool { return row.RowID == id })
}

// HasEntry reports whether any row of incarnationID has an entry for peer.
func (d DeviceRows) HasEntry(incarnationID uint64, peer Peer) bool {
	return slices.ContainsFunc(d.Rows, func(row Row) bool {
		return row.IncarnationID == incarnationID && slices.ContainsFunc(row.Entries, func(entry Entry) bool { return entry.Peer == peer })
	})
}

// join returns the rows in the order of their last changes.
func (d DeviceRows) join(rows []Row) DeviceRows {
	joined := DeviceRows{Owner: d.Owner, Rows: slices.Clone(d.Rows)}
	for _, row := range rows {
		index := joined.findIndex(row.RowID)
		if index >= 0 {
			previous := joined.Rows[index]
			if row = previous.join(row); row.LastNumber == previous.LastNumber && len(row.Entries) == len(previous.Entries) && row.HasServed == previous.HasServed {
				continue
			}
			joined.Rows = slices.Delete(joined.Rows, index, index+1)
		}
		joined.Rows = append(joined.Rows, row)
	}
	joined.Rows = limitEmptyRows(limitEntries(joined.Rows))
	return joined
}

// limitEmptyRows modifies rows. It removes the oldest empty ones, whose HasServed passes to the next.
func limitEmptyRows(rows []Row) []Row {
	for {
		var emptyIndexes []int
		for index, row := range rows {
			if len(row.Entries) == 0 {
				emptyIndexes = append(emptyIndexes, index)
			}
		}
		if len(emptyIndexes) <= maxEmptyRows {
			return rows
		}
		oldest, next := emptyIndexes[0], emptyIndexes[1]
		rows[next].HasServed = rows[next].HasServed || rows[oldest].HasServed
		rows = slices.Delete(rows, oldest, oldest+1)
	}
}

// limitEntries modifies rows if they exceed maxEntriesPerDevice. It replaces their older half with a row of a lost incarnation
// that names UnknownPeerName, so that a recovery waits for more than it needs, and never for less.
func limitEntries(rows []Row) []Row {
	entryCount := 0
	for _, row := range rows {
		entryCount += len(row.Entries)
	}
	if entryCount <= maxEntriesPerDevice {
		return rows
	}
	var summary Row
	for index := range rows {
		row := &rows[index]
		summary.RunID, summary.HasServed = computeDigest(row.appendEncoding(codec.AppendUints(nil, summary.RunID))), summary.HasServed || row.HasServed
		for ; len(row.Entries) > 0 && entryCount > maxEntriesPerDevice/2; row.Entries, entryCount = row.Entries[1:], entryCount-1 {
			peer := Peer{Incarnation{Name: UnknownPeerName}, RoleSubject}
			if row.Entries[0].Role == RoleHolder {
				peer.Role = RoleHolder
			}
			summary = summary.addEntry(peer)
		}
	}
	return append(rows, summary)
}

// computeDigest covers neither the order of the rows nor the empty ones, in which two nodes may differ for ever.
func (d DeviceRows) computeDigest() (digest uint64) {
	for _, row := range d.Rows {
		if len(row.Entries) > 0 {
			digest += computeDigest(row.appendEncoding(appendText(nil, d.Owner)))
		}
	}
	return digest
}

// hasContact reports whether matches holds for any entry.
func (d DeviceRows) hasContact(matches func(Contact) bool) bool {
	for _, row := range d.Rows {
		for _, entry := range row.Entries {
			if matches(makeContact(Incarnation{d.Owner, row.IncarnationID}, entry)) {
				return true
			}
		}
	}
	return false
}

// HasTablet reports whether any entry names a tablet.
func (d DeviceRows) HasTablet() bool {
	return d.hasContact(func(contact Contact) bool { return !contact.IsSubjectRelay })
}

// HasOverflow reports whether any entry names UnknownPeerName.
func (d DeviceRows) HasOverflow() bool {
	return d.hasContact(func(contact Contact) bool {
		return contact.Subject.Name == UnknownPeerName || contact.Holder.Name == UnknownPeerName
	})
}

// ListRelays returns the relays that the entries name.
func (d DeviceRows) ListRelays() (names []string) {
	for _, row := range d.Rows {
		for _, entry := range row.Entries {
			if entry.Role == RoleRelay {
				names = append(names, entry.Name)
			}
		}
	}
	return names
}

// AppendEncoding appends the form of d on disk and on the wire.
func (d DeviceRows) AppendEncoding(data []byte) []byte {
	data = codec.AppendUints(codec.AppendBool(appendText(data, d.Owner), d.IsStored), uint64(len(d.Rows)))
	for _, row := range d.Rows {
		data = row.appendEncoding(data)
	}
	return data
}

// ReadDeviceRows reads what DeviceRows.AppendEncoding wrote.
func ReadDeviceRows(reader *codec.Reader) DeviceRows {
	rows := DeviceRows{Owner: readText(reader), IsStored: reader.Bool()}
	for range reader.Count(maxEntriesPerDevice + maxEmptyRows) {
		rows.Rows = append(rows.Rows, readRow(reader))
	}
	if rows.Owner == "" {
		reader.Failf("the owner of a row is empty")
	}
	return rows
}

func compareContacts(a, b Contact) int {
	return cmp.Or(cmp.Compare(a.Holder.Name, b.Holder.Name), cmp.Compare(a.Holder.ID, b.Holder.ID),
		cmp.Compare(a.Subject.Name, b.Subject.Name), cmp.Compare(a.Subject.ID, b.Subject.ID))
}

func appendText(data []byte, text string) []byte { return codec.AppendBytes(data, []byte(text)) }

func readText(reader *codec.Reader) string { return string(reader.Next(reader.Count(MaxTextBytes))) }
