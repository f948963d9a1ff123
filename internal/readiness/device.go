package readiness

import (
	"cmp"
	"time"

	"github.com/norvane/dagkv/internal/codec"
)

// MaxTextBytes limits each string of a Device.
const MaxTextBytes = 64

// Device is one record of the table.
type Device struct {
	Name    string
	IsRelay bool
	// WasRelay says that the device has been seen as a relay, and later as a tablet.
	WasRelay bool
	Mark     Mark
	Report   Report
	// Rows is set only on disk. Relays send rows in messages of their own, since they change less often than a report.
	Rows DeviceRows
}

// Report is a relay's observation of a device. Of two reports, the greater Revision and then Reporter wins.
type Report struct {
	// Revision is at least the Unix time in milliseconds at which Reporter took the device over.
	Revision uint64
	// Reporter is the relay that keeps the report up to date. A relay reports itself.
	Reporter    string
	IsConnected bool
	Condition
}

// OwnHealth is what a device says about itself.
type OwnHealth struct {
	// Health is its health code, or empty if it is current.
	Health string
	// IsBlocked says that it refuses data calls until an operator acts.
	IsBlocked bool
	// AwaitedCount counts the devices that delay its readiness. AwaitedNames has the first of them.
	AwaitedCount uint64
	AwaitedNames [3]string
	// UnreplicatedAttachmentBytes is the content that no other relay is known to have.
	UnreplicatedAttachmentBytes uint64
}

// SetAwaited takes the result of Machine.ListAwaited.
func (h *OwnHealth) SetAwaited(names []string) {
	h.AwaitedCount = uint64(len(names))
	copy(h.AwaitedNames[:], names)
}

// ListAwaited returns the used part of AwaitedNames.
func (h *OwnHealth) ListAwaited() []string {
	return h.AwaitedNames[:min(h.AwaitedCount, uint64(len(h.AwaitedNames)))]
}

// Condition is the state of a device at LastContact.
type Condition struct {
	OwnHealth
	Version     string
	LastContact time.Time
	// IsOutdated says that the contact was under an earlier protocol, which this release refuses.
	IsOutdated bool
	// SharedCount is the number of blocks that both the device and the observing relay had merged.
	SharedCount, LagBlocks, UnreplicatedBlocks uint64
	// Position is zero in the reports of earlier releases.
	Position Position
}

// Position orders the observations of one device by what it has announced. LastContact cannot:
// the relays' clocks differ, and a relay that was paused reads old messages late.
type Position struct {
	RunID uint64
	// Epoch is 0 unless the device is ready, since an empty or restored disk starts below its earlier runs.
	// It is also 0 for a run that has outlived a higher one; see entry.adjustPosition.
	Epoch       uint64
	MergedCount uint64
}

// MakePosition returns the position of a device that has announced current and mergedCount.
func MakePosition(runID uint64, current Durable, mergedCount uint64) Position {
	if current.State != StateReady {
		current.Epoch = 0
	}
	return Position{RunID: runID, Epoch: current.Epoch, MergedCount: mergedCount}
}

// precedes reports whether p is known to be earlier than other.
func (p Position) precedes(other Position) bool {
	if p.Epoch == 0 || other.Epoch == 0 {
		return p.RunID == other.RunID && p.MergedCount < other.MergedCount
	}
	return cmp.Or(cmp.Compare(p.Epoch, other.Epoch), cmp.Compare(p.MergedCount, other.MergedCount)) < 0
}

func (r *Report) supersedes(other *Report) bool {
	return cmp.Or(cmp.Compare(r.Revision, other.Revision), cmp.Compare(r.Reporter, other.Reporter)) > 0
}

// raiseRevision sets Revision to the first value above previous that is even if IsConnected, and odd otherwise.
// Relays raise one report concurrently, and neither supersedes nor a digest distinguishes two results with equal revisions.
func (r *Report) raiseRevision(previous uint64) {
	if r.Revision = previous + 1; (r.Revision%2 == 0) != r.IsConnected {
		r.Revision++
	}
}

// AppendMark appends the encoding of mark.
func AppendMark(buffer []byte, mark Mark) []byte {
	return codec.AppendUints(buffer, mark.Epoch, mark.MergedCount, mark.MergedCount-mark.ReplicatedCount, mark.RunID)
}

// ReadMark reads what AppendMark wrote.
func ReadMark(reader *codec.Reader) Mark {
	mark := Mark{Epoch: reader.Uint(), MergedCount: reader.Uint()}
	mark.ReplicatedCount = mark.MergedCount - min(mark.MergedCount, reader.Uint())
	mark.RunID = reader.Uint()
	return mark
}

// Encode returns the form of d on disk and on the wire. Later releases may append fields.
func (d *Device) Encode() []byte {
	report := &d.Report
	var data []byte
	for _, text := range []string{d.Name, report.Reporter, report.Version, report.Health} {
		data = appendText(data, text)
	}
	data = AppendMark(codec.AppendBool(codec.AppendBool(data, d.IsRelay), report.IsConnected), d.Mark)
	data = codec.AppendUints(data, report.Revision, getUnixMilliseconds(report.LastContact))
	data = codec.AppendUints(data, report.SharedCount, report.LagBlocks, report.UnreplicatedBlocks)
	data = codec.AppendBool(codec.AppendBool(data, report.IsOutdated), report.IsBlocked)
	hasEnd := report.AwaitedCount > 0 || report.UnreplicatedAttachmentBytes > 0 || len(d.Rows.Rows) > 0
	if position := report.Position; d.WasRelay || position != (Position{}) || hasEnd {
		// The position is usually near the mark, which makes these numbers short.
		data = codec.AppendUints(codec.AppendBool(data, d.WasRelay), position.RunID^d.Mark.RunID, position.Epoch^d.Mark.Epoch, position.MergedCount^d.Mark.MergedCount)
	}
	if hasEnd {
		data = codec.AppendUints(data, report.AwaitedCount)
		for _, name := range report.ListAwaited() {
			data = appendText(data, name)
		}
	}
	if len(d.Rows.Rows) > 0 {
		data = d.Rows.AppendEncoding(data)
	} else if report.UnreplicatedAttachmentBytes > 0 {
		data = DeviceRows{Owner: d.Name}.AppendEncoding(data)
	}
	if report.UnreplicatedAttachmentBytes > 0 {
		data = codec.AppendUints(data, report.UnreplicatedAttachmentBytes)
	}
	return data
}

// DecodeDevice parses the result of Device.Encode.
func DecodeDevice(data []byte) (Device, error) {
	// maxUnixMilliseconds is in the year 9999, the last that JSON can represent.
	const maxUnixMilliseconds = 253402300799000
	var device Device
	reader, report := codec.NewReader(data), &device.Report
	for _, text := range []*string{&device.Name, &report.Reporter, &report.Version, &report.Health} {
		*text = readText(reader)
	}
	device.IsRelay, report.IsConnected, device.Mark, report.Revision = reader.Bool(), reader.Bool(), ReadMark(reader), reader.Uint()
	if milliseconds := reader.Uint(); milliseconds > 0 {
		report.LastContact = time.UnixMilli(int64(min(milliseconds, maxUnixMilliseconds)))
	}
	report.SharedCount, report.LagBlocks, report.UnreplicatedBlocks = reader.Uint(), reader.Uint(), reader.Uint()
	// The second release saved records without these flags.
	if report.IsOutdated = true; reader.Len() > 0 {
		report.IsOutdated, report.IsBlocked = reader.Bool(), reader.Bool()
	}
	device.WasRelay = reader.Len() > 0 && reader.Bool()
	if mark := device.Mark; reader.Len() > 0 {
		report.Position = Position{RunID: reader.Uint() ^ mark.RunID, Epoch: reader.Uint() ^ mark.Epoch, MergedCount: reader.Uint() ^ mark.MergedCount}
	}
	if reader.Len() > 0 {
		report.AwaitedCount = reader.Uint()
		for index := range report.ListAwaited() {
			report.AwaitedNames[index] = readText(reader)
		}
	}
	if reader.Len() > 0 {
		if rows := ReadDeviceRows(reader); len(rows.Rows) > 0 {
			device.Rows = rows
		}
	}
	if reader.Len() > 0 {
		report.UnreplicatedAttachmentBytes = reader.Uint()
	}
	if device.Name == "" {
		reader.Failf("device name is empty")
	}
	return device, reader.Err()
}

// getUnixMilliseconds returns 0 for the zero time and any other time before 1970.
func getUnixMilliseconds(t time.Time) uint64 { return uint64(max(0, t.UnixMilli())) }
