package wire

import (
	"fmt"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/readiness"
)

// Limits of the messages in this file.
const (
	MaxHeadsPerFrame   = 2048
	MaxTargetHeads     = 64 << 10
	MaxQuestions       = 256
	MaxDevicesPerFrame = 128
	maxRecordBytes     = 700
	maxAnswerParts     = 64 << 10
	// targetRowBytes is the size at which a further frame starts. The rows of one device take less than 64 KiB.
	targetRowBytes = 16 << 10
)

// Rows has contact rows. A tablet sends its first one, even if it is empty, once it has saved its entry for the session.
type Rows struct {
	Devices []readiness.DeviceRows
	// IncarnationID, unless it is 0, replaces Hello.IncarnationID.
	IncarnationID uint64
}

func (m *Rows) listFields() []field {
	return []field{{1, "devices", makeRows(&m.Devices)}, {2, "incarnation", makeUint(&m.IncarnationID)}}
}

// SplitRows returns messages with list, each of which fits in a frame.
func SplitRows(list []readiness.DeviceRows) (messages []*Rows) {
	var encoded []byte
	for _, rows := range list {
		if len(messages) == 0 || len(encoded) >= targetRowBytes {
			messages, encoded = append(messages, new(Rows)), encoded[:0]
		}
		last := messages[len(messages)-1]
		last.Devices, encoded = append(last.Devices, rows), rows.AppendEncoding(encoded)
	}
	return messages
}

// rowsValue is an element of a list.
type rowsValue struct {
	delimited
	target *readiness.DeviceRows
}

func makeRows(target *[]readiness.DeviceRows) value {
	return makeList(target, targetRowBytes, func(rows *readiness.DeviceRows) value { return rowsValue{target: rows} })
}

func (v rowsValue) isZero() bool                       { return false }
func (v rowsValue) appendContent(buffer []byte) []byte { return v.target.AppendEncoding(buffer) }
func (v rowsValue) readContent(reader *codec.Reader)   { *v.target = readiness.ReadDeviceRows(reader) }
func (v rowsValue) describe(IDNamer) string            { return fmt.Sprintf("%.200s", fmt.Sprint(*v.target)) }

// HeadsRequest asks devices for heads. The receiver answers the question for itself, and forwards the rest.
type HeadsRequest struct {
	// RunID is that of the origin.
	RunID     uint64
	Questions []readiness.Question
	// Path has the devices before the sender, starting with the origin.
	Path []string
	// RelayDigest covers the relays that the origin knows.
	RelayDigest uint64
	// HeadDigest covers the durable heads of the origin. An answer with that Digest omits its Refs.
	HeadDigest block.ID
	// Selection is empty in the request of a catch-up, which is never forwarded.
	Selection readiness.RowSelection
}

func (m *HeadsRequest) listFields() []field {
	return []field{
		{1, "run", makeUint(&m.RunID)},
		{2, "questions", makeList(&m.Questions, MaxQuestions, makeQuestion)},
		{3, "path", makeTexts(&m.Path, MaxRouteLength)},
		{4, "relay-digest", makeUint(&m.RelayDigest)},
		{6, "selected-names", makeList(&m.Selection.NameHashes, readiness.MaxSelectedNames, makeUint[uint64])},
		{7, "row-digests", makeList(&m.Selection.Digests, readiness.MaxBucketCount, makeUint[uint64])},
		{8, "head-digest", makeID(&m.HeadDigest)},
	}
}

func makeQuestion(q *readiness.Question) value {
	return structValue{fields: []field{
		{1, "name", makeText(&q.Name)},
		{2, "tag", makeUint(&q.Tag)},
		{3, "subjects", makeList(&q.SubjectIDs, readiness.MaxQuestionSubjects, makeUint[uint64])},
		{4, "holder", makeUint(&q.HolderID)},
		{5, "answered-run", makeUint(&q.AnsweredRunID)},
		{6, "answered-state", makeBoundedUint(&q.AnsweredState, readiness.StateReady)},
		{7, "ambiguous-digest", makeID(&q.AmbiguousDigest)},
	}}
}

// Heads is a part of one device's answer to HeadsRequest. The answer has the Refs, Rows and relays of all PartCount parts.
type Heads struct {
	OriginRunID uint64
	// Path has the devices after the receiver, starting with the origin of the request.
	Path []string
	readiness.Answer
	Part, PartCount int
	Refs            []block.Ref
	Rows            []readiness.DeviceRows
	// Relays and FormerRelays, which have been enrolled again as tablets, are omitted if RelayDigest matched.
	Relays, FormerRelays []string
}

func (m *Heads) listFields() []field {
	return []field{
		{1, "origin-run", makeUint(&m.OriginRunID)},
		{2, "path", makeTexts(&m.Path, MaxRouteLength)},
		{3, "name", makeText(&m.Name)},
		{4, "relay", makeBool(&m.IsRelay)},
		{5, "run", makeUint(&m.RunID)},
		{6, "state", makeBoundedUint(&m.State, readiness.StateReady)},
		{7, "refs", makeRefs(&m.Refs, MaxHeadsPerFrame)},
		{8, "part", makeBoundedUint(&m.Part, maxAnswerParts)},
		{9, "part-count", makeBoundedUint(&m.PartCount, maxAnswerParts)},
		{10, "digest", makeID(&m.Digest)},
		{11, "relays", makeTexts(&m.Relays, readiness.MaxRelayCount)},
		{12, "tag", makeUint(&m.Tag)},
		{13, "incarnation", makeUint(&m.IncarnationID)},
		{14, "rows", makeRows(&m.Rows)},
		{15, "former-relays", makeTexts(&m.FormerRelays, readiness.MaxRelayCount)},
		{16, "restoring-writes", makeBool(&m.IsRestoringWrites)},
	}
}

// Mark tells the receiver of a mark of an earlier run that the sender has learned since its Hello.
type Mark struct{ readiness.Mark }

func (m *Mark) listFields() []field {
	return []field{
		{1, "epoch", makeUint(&m.Epoch)},
		{2, "merged", makeUint(&m.MergedCount)},
		{3, "replicated", makeUint(&m.ReplicatedCount)},
		{4, "run", makeUint(&m.RunID)},
	}
}

// OtherRelay names one of the sender's fellow relays to a tablet. If the sender loses
// its disk and then reaches only tablets, they tell it of that relay, which knows the rest.
type OtherRelay struct{ Name string }

func (m *OtherRelay) listFields() []field { return []field{{1, "name", makeText(&m.Name)}} }

// Devices has records of the device table, as readiness.Device encodes them. Only relays exchange them.
type Devices struct{ Records [][]byte }

func (m *Devices) listFields() []field {
	makeRecord := func(record *[]byte) value { return sizedValue[[]byte]{target: record, limit: maxRecordBytes} }
	return []field{{1, "records", makeList(&m.Records, MaxDevicesPerFrame, makeRecord)}}
}

// DeviceSummary asks another relay for the records in each bucket whose digest differs.
type DeviceSummary struct {
	Digests []uint64
	// IsReply says that the summary answers the receiver's, and needs none in return.
	IsReply bool
	// RowDigest covers all rows. Unless it differs too, the records come without their rows.
	RowDigest uint64
}

func (m *DeviceSummary) listFields() []field {
	return []field{
		{1, "digests", makeList(&m.Digests, readiness.MaxBucketCount, makeUint[uint64])},
		{2, "reply", makeBool(&m.IsReply)},
		{3, "row-digest", makeUint(&m.RowDigest)},
	}
}

func (m *DeviceSummary) validate() error {
	if len(m.Digests) == 0 {
		return fmt.Errorf("%w: device summary is empty", codec.ErrMalformed)
	}
	return nil
}
