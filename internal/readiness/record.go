package readiness

import (
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
)

// Record is the part of a device's knowledge of the fleet that is in a control file, so that it survives a rebuild of the store.
type Record struct {
	// Name is the device that has written the record.
	Name string
	Mark Mark
	// Relays are the other relays that the device knows.
	Relays []string
	// IsRenamed is true from the first start under another name than that of the previous record until the device is ready.
	IsRenamed bool
	// IsReady says that the device was ready, in the epoch of Mark.
	IsReady bool
	// ShownHeads, unless it is nil, covers all that the device has shown. It is set from a clean stop until the device serves again.
	ShownHeads []block.Ref
	// IncarnationID is 0 in a released record.
	IncarnationID uint64
	// RunID and lastNumber are those of this run's row, and are not encoded.
	RunID, lastNumber uint64
	// Rows and SavedHeads are empty on a relay.
	Rows       []DeviceRows
	SavedHeads SavedHeads
}

// SetShownHeads takes heads, unless they are too many.
func (r *Record) SetShownHeads(heads []block.Ref) { r.ShownHeads = limitHeads(heads) }

// AddEntries returns the tablet's rows with an entry for each of peers, in the row of this run and in place of its incarnation's earlier ones.
func (r *Record) AddEntries(set *RowSet, peers []Peer) DeviceRows {
	rows, id := set.GetRows(r.Name), RowID{r.IncarnationID, r.RunID}
	var changed []Row
	for _, row := range rows.Rows {
		if row.IncarnationID == id.IncarnationID && row.RowID != id {
			changed = append(changed, row.removeEntries(peers...))
		}
	}
	row := rows.findRow(id)
	row.LastNumber, row.HasServed = max(row.LastNumber, r.lastNumber), row.HasServed || r.IsReady
	for _, peer := range peers {
		row = row.addEntry(peer)
	}
	r.lastNumber = row.LastNumber
	return rows.join(append(changed, row))
}

// HasForeignNumbers reports whether a clone of this process has added entries to its row in rows, since the last call or AddEntries.
func (r *Record) HasForeignNumbers(rows DeviceRows) bool {
	previous := r.lastNumber
	r.lastNumber = max(previous, rows.findRow(RowID{r.IncarnationID, r.RunID}).LastNumber)
	return r.lastNumber > previous
}

// Encode returns the form of r on disk. Later releases may append fields.
func (r *Record) Encode() []byte {
	data := AppendMark(appendText(nil, r.Name), r.Mark)
	data = codec.AppendUints(codec.AppendBool(codec.AppendBool(data, r.IsRenamed), r.IsReady), r.IncarnationID, uint64(len(r.Relays)))
	for _, name := range r.Relays {
		data = appendText(data, name)
	}
	data = codec.AppendUints(r.SavedHeads.appendEncoding(appendHeads(data, r.ShownHeads)), uint64(len(r.Rows)))
	for _, rows := range r.Rows {
		data = rows.AppendEncoding(data)
	}
	return data
}

// DecodeRecord parses the result of Record.Encode.
func DecodeRecord(data []byte) (Record, error) {
	reader := codec.NewReader(data)
	record := Record{Name: readText(reader), Mark: ReadMark(reader), IsRenamed: reader.Bool(), IsReady: reader.Bool()}
	record.IncarnationID, record.Relays = reader.Uint(), readRelays(reader)
	record.ShownHeads, record.SavedHeads = readHeads(reader), readSavedHeads(reader)
	for range reader.Count(reader.Len()) {
		record.Rows = append(record.Rows, ReadDeviceRows(reader))
	}
	return record, reader.Err()
}

// DecodeReleasedRecord parses the file FLEET of store format 3.
func DecodeReleasedRecord(data []byte) (Record, error) {
	reader := codec.NewReader(data)
	record := Record{Name: readText(reader), Mark: ReadMark(reader)}
	reader.Bool() // This said whether the relays were all that the device had met.
	record.Relays = readRelays(reader)
	record.IsRenamed = reader.Len() > 0 && reader.Bool()
	record.IsReady = reader.Len() > 0 && reader.Bool()
	return record, reader.Err()
}

func readRelays(reader *codec.Reader) (names []string) {
	for range reader.Count(MaxRelayCount) {
		names = append(names, readText(reader))
	}
	return names
}
