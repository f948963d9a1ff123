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
)

// Incarnation is a device from one loss of its disk to the next.
type Incarnation struct {
	Name string
	// ID is random. It is 0 for a peer from before the upgrade, which counts as a lost incarnation.
	ID uint64
}

// Entry records a session of the row's owner with Peer. Number is unique in the row.
type Entry struct {
	Peer    Incarnation
	IsRelay bool
	Number  uint64
}

// Row has the unconfirmed sessions of one incarnation of a tablet, as an observed-remove set.
type Row struct {
	IncarnationID uint64
	// LastNumber is the highest Entry.Number that the row has ever had.
	LastNumber uint64
	// Entries are ordered by Number.
	Entries []Entry
	// HasServed says that the incarnation has been ready. It stands for the mark of a tablet that has never met a relay.
	HasServed bool
}

// Contact is the meaning of an entry: Holder may have blocks that Subject has shown.
type Contact struct {
	Subject, Holder Incarnation
	IsSubjectRelay  bool
}

// makeContact makes the peer the subject if that is a relay, and otherwise the owner. Two tablets each record their session.
func makeContact(owner Incarnation, entry Entry) Contact {
	if entry.IsRelay {
		return Contact{Subject: entry.Peer, Holder: owner, IsSubjectRelay: true}
	}
	return Contact{Subject: owner, Holder: entry.Peer}
}

// join omits the entries that either row has removed: those up to its LastNumber that it lacks.
func (r Row) join(other Row) Row {
	joined := Row{IncarnationID: r.IncarnationID, LastNumber: max(r.LastNumber, other.LastNumber), HasServed: r.HasServed || other.HasServed}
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

// addEntry replaces the entry for peer, since the end of the new session covers that of the previous one.
func (r Row) addEntry(peer Incarnation, isRelay bool) Row {
	r.LastNumber++
	r.Entries = slices.DeleteFunc(slices.Clone(r.Entries), func(entry Entry) bool { return entry.Peer == peer })
	r.Entries = append(r.Entries, Entry{peer, isRelay, r.LastNumber})
	return r
}

func (r Row) appendEncoding(data []byte) []byte {
	data = codec.AppendUints(codec.AppendBool(data, r.HasServed), r.IncarnationID, r.LastNumber, uint64(len(r.Entries)))
	for _, entry := range r.Entries {
		data = codec.AppendBool(codec.AppendUints(appendText(data, entry.Peer.Name), entry.Peer.ID, entry.Number), entry.IsRelay)
	}
	return data
}

func readRow(reader *codec.Reader) Row {
	const maxNumber = 1 << 62
	row, previousNumber := Row{HasServed: reader.Bool(), IncarnationID: reader.Uint(), LastNumber: reader.Uint()}, uint64(0)
	for range reader.Count(maxEntriesPerDevice) {
		entry := Entry{Peer: Incarnation{readText(reader), reader.Uint()}, Number: reader.Uint(), IsRelay: reader.Bool()}
		if entry.Peer.Name == "" || entry.Number <= previousNumber {
			reader.Failf("entry %d of a row has no name, or is out of order", entry.Number)
		}
		row.Entries, previousNumber = append(row.Entries, entry), entry.Number
	}
	if row.LastNumber < previousNumber || row.LastNumber > maxNumber {
		reader.Failf("the last number of a row is %d, expected %d to %d", row.LastNumber, previousNumber, uint64(maxNumber))
	}
	return row
}

// DeviceRows are the rows of all incarnations of one tablet, which always travel together. Its slices are never modified.
type DeviceRows struct {
	Owner string
	Rows  []Row
	// IsStored says that these rows are durable on a relay, so that no tablet needs to carry them.
	IsStored bool
}

// FindRow returns an empty row for an unknown incarnation.
func (d DeviceRows) FindRow(incarnationID uint64) Row {
	if index := d.findIndex(incarnationID); index >= 0 {
		return d.Rows[index]
	}
	return Row{IncarnationID: incarnationID}
}

func (d DeviceRows) findIndex(incarnationID uint64) int {
	return slices.IndexFunc(d.Rows, func(row Row) bool { return row.IncarnationID == incarnationID })
}

// join returns the rows in the order of their last changes. hasOverflow says that it has removed the oldest entries to fit the limit.
func (d DeviceRows) join(rows []Row) (joined DeviceRows, hasOverflow bool) {
	joined = DeviceRows{Owner: d.Owner, Rows: slices.Clone(d.Rows)}
	for _, row := range rows {
		index := joined.findIndex(row.IncarnationID)
		if index >= 0 {
			previous := joined.Rows[index]
			if row = previous.join(row); row.LastNumber == previous.LastNumber && len(row.Entries) == len(previous.Entries) {
				continue
			}
			joined.Rows = slices.Delete(joined.Rows, index, index+1)
		}
		joined.Rows = append(joined.Rows, row)
	}
	entryCount, emptyCount := 0, 0
	for index := len(joined.Rows) - 1; index >= 0; index-- {
		row := &joined.Rows[index]
		excess := max(0, entryCount+len(row.Entries)-maxEntriesPerDevice)
		row.Entries, hasOverflow = row.Entries[excess:], hasOverflow || excess > 0
		if entryCount += len(row.Entries); len(row.Entries) == 0 {
			if emptyCount++; emptyCount > maxEmptyRows {
				joined.Rows = slices.Delete(joined.Rows, index, index+1)
			}
		}
	}
	return joined, hasOverflow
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

// ListRelays returns the relays that the entries name.
func (d DeviceRows) ListRelays() (names []string) {
	for _, row := range d.Rows {
		for _, entry := range row.Entries {
			if entry.IsRelay {
				names = append(names, entry.Peer.Name)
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
