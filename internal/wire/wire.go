// Package wire defines the sync messages and their encoding.
//
// A frame is one byte for the kind of message, and then tagged fields. A receiver skips
// unknown kinds and fields. To add a message, declare its struct and listFields, give it an unused
// kind in messageTypes, and run the tests with -regenerate.
package wire

import (
	"fmt"
	"reflect"

	"github.com/norvane/dagkv/internal/codec"
)

// Message is a pointer to one of this package's message structs.
type Message interface {
	// listFields is the one declaration from which a message is encoded, decoded and described.
	listFields() []field
}

// messageTypes is indexed by kind. The kind of a released message is never reused.
var messageTypes = [256]Message{
	0:  new(Keepalive),
	1:  new(Hello),
	2:  new(Announce),
	3:  new(Route),
	4:  new(Ping),
	5:  new(Pong),
	6:  new(HeadsRequest),
	7:  new(Heads),
	8:  new(Fetch),
	9:  new(Stop),
	10: new(Query),
	11: new(Answer),
	12: new(PackStart),
	13: new(Fragment),
	14: new(Credit),
	15: new(Gaps),
	16: new(Working),
	17: new(CaughtUp),
	18: new(End),
	23: new(Pruned),
	24: new(SnapshotOpen),
	25: new(SnapshotRefused),
	26: new(SnapshotRequest),
	27: new(Repair),
	28: new(RepairRefused),
	29: new(SnapshotClose),
	31: new(SnapshotResumed),
	32: new(SnapshotProgress),
	33: new(VerifyRequest),
	36: new(Deltas),
	37: new(ValueRequest),
	38: new(Values),
	40: new(Mark),
	41: new(Devices),
	42: new(DeviceSummary),
	43: new(OtherRelay),
	44: new(CountRequest),
	45: new(Counts),
	46: new(Progress),
	48: new(Rows),
	50: new(Fill),
	51: new(FillRefused),
	52: new(FillAvailable),
	55: new(LayerCatalog),
	60: new(FileRequest),
	61: new(FileData),
	62: new(FileRefused),
	63: new(AttachmentQuery),
	64: new(AttachmentAnswer),
	65: new(AttachmentChange),
	70: new(LayerOffer),
	71: new(ContentRequest),
	72: new(Contents),
	75: new(LostVersions),
}

var kindsByType = func() map[reflect.Type]byte {
	kinds := make(map[reflect.Type]byte)
	for kind, m := range messageTypes {
		if m != nil {
			kinds[reflect.TypeOf(m)] = byte(kind)
		}
	}
	return kinds
}()

// GetKind returns the first byte of the frames of m's type.
func GetKind(m Message) byte {
	kind, found := kindsByType[reflect.TypeOf(m)]
	if !found {
		panic(fmt.Sprintf("%T is not in messageTypes", m))
	}
	return kind
}

// newMessage returns an empty message of kind, or nil.
func newMessage(kind byte) Message {
	if messageTypes[kind] == nil {
		return nil
	}
	m, _ := reflect.TypeAssert[Message](reflect.New(reflect.TypeOf(messageTypes[kind]).Elem()))
	return m
}

// Encode returns the frame of m.
func Encode(m Message) []byte {
	frame := []byte{GetKind(m)}
	if custom, isCustom := m.(customEncoding); isCustom {
		return custom.appendBody(frame)
	}
	return appendFields(frame, m.listFields())
}

// Decode parses a frame. The byte slices of the result alias it. An error wraps codec.ErrMalformed.
func Decode(frame []byte) (Message, error) {
	if len(frame) == 0 {
		return nil, fmt.Errorf("%w: empty frame", codec.ErrMalformed)
	}
	m := newMessage(frame[0])
	if m == nil {
		return &Unknown{Kind: frame[0]}, nil
	}
	var err error
	if custom, isCustom := m.(customEncoding); isCustom {
		err = custom.parseBody(frame[1:])
	} else {
		err = parseFields(frame[1:], m.listFields())
	}
	if checked, isChecked := m.(validator); isChecked && err == nil {
		err = checked.validate()
	}
	if err != nil {
		return nil, fmt.Errorf("decode %s: %w", getName(m), err)
	}
	return m, nil
}

// Unknown stands for a message of a later release. Its receiver ignores it, and it cannot be encoded.
type Unknown struct{ Kind byte }

func (m *Unknown) listFields() []field { return []field{{1, "kind", makeUint(&m.Kind)}} }

// customEncoding is implemented by the messages that carry packs, whose framing is too frequent for tags.
type customEncoding interface {
	appendBody(frame []byte) []byte
	parseBody(body []byte) error
}

// validator is implemented by a message with a constraint that no single field's limit expresses.
type validator interface{ validate() error }

// noFields is embedded in a message without content.
type noFields struct{}

func (noFields) listFields() []field { return nil }
