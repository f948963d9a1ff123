package readiness

import (
	"slices"

	"github.com/norvane/dagkv/internal/codec"
)

// Record is the part of a device's knowledge of the fleet that is stored outside the index, so that it survives a rebuild.
type Record struct {
	// Name is the device that has written the record.
	Name string
	Mark Mark
	// SourceRelays are the relays that hold what the device has shown: those that it has been
	// connected to, and the source relays of the tablets that it has been connected to. They are sorted.
	SourceRelays []string
	// IsComplete is false from the replacement or rollback of the disk until the device is ready. It may have had other source relays then.
	IsComplete bool
	// IsRenamed is true from the first start under another name than that of the previous record until the device is ready.
	IsRenamed bool
	// IsReady says that the device was ready, in the epoch of Mark.
	IsReady bool
}

// AddSourceRelays returns those of names that were new.
func (r *Record) AddSourceRelays(names ...string) (added []string) {
	for _, name := range names {
		index, found := slices.BinarySearch(r.SourceRelays, name)
		if !found && name != "" && name != r.Name && len(r.SourceRelays) < MaxRelayCount {
			r.SourceRelays, added = slices.Insert(slices.Clip(r.SourceRelays), index, name), append(added, name)
		}
	}
	return added
}

// DiffersOnlyInCounts reports whether r and other are equal apart from the block counts of two marks of the same run and epoch.
func (r *Record) DiffersOnlyInCounts(other *Record) bool {
	return r.Name == other.Name && r.IsComplete == other.IsComplete && r.IsRenamed == other.IsRenamed && r.IsReady == other.IsReady &&
		slices.Equal(r.SourceRelays, other.SourceRelays) && r.Mark.RunID == other.Mark.RunID && r.Mark.Epoch == other.Mark.Epoch
}

// Encode returns the form of r on disk. Later releases may append fields.
func (r *Record) Encode() []byte {
	data := codec.AppendBool(AppendMark(codec.AppendBytes(nil, []byte(r.Name)), r.Mark), r.IsComplete)
	data = codec.AppendUints(data, uint64(len(r.SourceRelays)))
	for _, name := range r.SourceRelays {
		data = codec.AppendBytes(data, []byte(name))
	}
	return codec.AppendBool(codec.AppendBool(data, r.IsRenamed), r.IsReady)
}

// DecodeRecord parses the result of Record.Encode.
func DecodeRecord(data []byte) (Record, error) {
	reader := codec.NewReader(data)
	readText := func() string { return string(reader.Next(reader.Count(MaxTextBytes))) }
	record := Record{Name: readText(), Mark: ReadMark(reader), IsComplete: reader.Bool()}
	for range reader.Count(MaxRelayCount) {
		record.AddSourceRelays(readText())
	}
	record.IsRenamed = reader.Len() > 0 && reader.Bool()
	record.IsReady = reader.Len() > 0 && reader.Bool()
	return record, reader.Err()
}
