package exchange

import (
	"encoding/binary"
	"fmt"

	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/statement"
)

// Kind is the first byte of a frame. Receivers ignore unknown kinds.
type Kind uint8

// The kinds of messages.
const (
	// KindGreeting is the first frame in each direction, unless its sender has no statement. It has Dataset, the sender's grant, and Hello.
	KindGreeting Kind = iota
	// KindRefusal ends a connection. It has Reason, and the statements that determine the receiver's rights.
	KindRefusal
	// KindStatements has statements that the receiver has asked for.
	KindStatements
	// kindDigest starts the comparison of two relays' sets.
	kindDigest
	// kindSummary answers a different digest.
	kindSummary
	// kindVersions lists serial numbers. The receiver sends each statement that is newer, and lists each that is older.
	kindVersions
)

// targetFrameBytes is the size from which a frame takes no further element. With one of statement.MaxBytes it still fits the transport.
const targetFrameBytes = 16 << 10

type version struct {
	key    statement.Key
	serial uint64
}

// Message is a decoded frame. Its Kind says which fields apply.
type Message struct {
	Kind            Kind
	Dataset, Reason string
	// Hello is the first frame of package topology, which thus needs no further read.
	Hello []byte
	// Statements are binary forms, which the receiver has yet to verify.
	Statements [][]byte

	digests  []uint64
	versions []version
}

// Encode returns the frame of m.
func (m *Message) Encode() []byte {
	frame := []byte{byte(m.Kind)}
	switch m.Kind {
	case KindGreeting:
		frame = codec.AppendBytes(codec.AppendBytes(frame, []byte(m.Dataset)), m.Hello)
	case KindRefusal:
		frame = codec.AppendBytes(frame, []byte(m.Reason))
	case KindStatements, kindDigest, kindSummary, kindVersions:
	}
	for _, raw := range m.Statements {
		frame = codec.AppendBytes(frame, raw)
	}
	for _, digest := range m.digests {
		frame = binary.LittleEndian.AppendUint64(frame, digest)
	}
	for _, listed := range m.versions {
		frame = codec.AppendUints(statement.AppendKey(frame, listed.key), listed.serial)
	}
	return frame
}

// Decode parses a frame, which the result aliases.
func Decode(frame []byte) (*Message, error) {
	reader := codec.NewReader(frame)
	m := &Message{Kind: Kind(reader.Count(127))}
	switch m.Kind {
	case KindGreeting:
		m.Dataset, m.Hello = string(reader.Bytes()), reader.Bytes()
	case KindRefusal:
		m.Reason = string(reader.Bytes())
	case kindDigest, kindSummary:
		m.digests = make([]uint64, map[Kind]int{kindDigest: 1, kindSummary: statement.BucketCount}[m.Kind])
		for index := range m.digests {
			var digest [8]byte
			reader.Fill(digest[:])
			m.digests[index] = binary.LittleEndian.Uint64(digest[:])
		}
	case kindVersions:
		for reader.Len() > 0 {
			m.versions = append(m.versions, version{statement.ReadKey(reader), reader.Uint()})
		}
	case KindStatements:
	}
	for m.Kind <= KindStatements && reader.Len() > 0 {
		m.Statements = append(m.Statements, reader.Bytes())
	}
	if err := reader.Err(); err != nil {
		return nil, fmt.Errorf("statement frame of kind %d: %w", m.Kind, err)
	}
	return m, nil
}

// takeStatements returns the binary forms of the first statements that fill a frame, and the others.
func takeStatements(statements []*statement.Statement) (taken [][]byte, rest []*statement.Statement) {
	for size := 0; len(statements) > 0 && size < targetFrameBytes; statements = statements[1:] {
		taken, size = append(taken, statements[0].Raw), size+len(statements[0].Raw)
	}
	return taken, statements
}

// EncodeRefusal returns the frames that tell the device peerName the reason for a refusal, after the statements that concern it.
func EncodeRefusal(set *statement.Set, peerName, reason string) (frames [][]byte) {
	var statements []*statement.Statement
	for _, key := range set.ListRelevantKeys(peerName) {
		if relevant := set.Get(key); relevant != nil {
			statements = append(statements, relevant)
		}
	}
	refusal := Message{Kind: KindRefusal, Reason: reason}
	for refusal.Statements, statements = takeStatements(statements); len(statements) > 0; refusal.Statements, statements = takeStatements(statements) {
		frames = append(frames, (&Message{Kind: KindStatements, Statements: refusal.Statements}).Encode())
	}
	return append(frames, refusal.Encode())
}
