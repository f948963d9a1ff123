package syncer

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/snapshot"
)

// A pack travels as its header and payload, cut into fragments between which
// other messages can pass. The first frame is
// {header size, payload size, resumable, [payload digest, payload offset], bytes}.
const (
	// fragmentBytes is also the payload size above which a single block is resumable.
	fragmentBytes   = 8 << 10
	maxPayloadBytes = pack.MaxRawBytes + 1<<10
	// partialSaveInterval bounds how much of a large block a crash can lose.
	partialSaveInterval = time.Second
)

func digestPayload(payload []byte) block.ID { return block.Hash(sha256.Sum256(payload)).ID() }

// outgoingPack is the unsent remainder of a pack.
type outgoingPack struct {
	// prefix starts the next frame.
	prefix          []byte
	header, payload []byte
}

// newOutgoing starts a pack, or a snapshot chunk if header is empty. isRepeatable
// says that the next connection would produce the same payload.
func newOutgoing(header, payload []byte, isRepeatable bool, partials []partialOffer) *outgoingPack {
	out := &outgoingPack{header: header, payload: payload}
	resumable := isRepeatable && len(payload) > fragmentBytes
	out.prefix = codec.AppendUints([]byte{byte(kindPackStart)}, uint64(len(header)), uint64(len(payload)))
	if out.prefix = codec.AppendBool(out.prefix, resumable); resumable {
		digest, offset := digestPayload(payload), 0
		if index := slices.IndexFunc(partials, func(offer partialOffer) bool { return offer.digest == digest }); index >= 0 && !defect.IsEnabled(defect.RestartLargeBlock) {
			offset = min(partials[index].size, len(payload)-1)
		}
		out.prefix, out.payload = codec.AppendUints(append(out.prefix, digest[:]...), uint64(offset)), payload[offset:]
	}
	return out
}

func (o *outgoingPack) isDone() bool { return len(o.header)+len(o.payload) == 0 }

func (o *outgoingPack) takeFrame() []byte {
	headerSize := min(len(o.header), fragmentBytes)
	payloadSize := min(len(o.payload), fragmentBytes-headerSize)
	if defect.IsEnabled(defect.UnfragmentedPack) {
		payloadSize = len(o.payload)
	}
	frame := slices.Concat(o.prefix, o.header[:headerSize], o.payload[:payloadSize])
	o.prefix, o.header, o.payload = []byte{byte(kindFragment)}, o.header[headerSize:], o.payload[payloadSize:]
	return frame
}

// assembly is a pack that has partly arrived.
type assembly struct {
	header, payload         []byte
	headerSize, payloadSize int

	resumable bool
	digest    block.ID
	savedSize int
	savedAt   time.Time
}

// Decode parses a frame, and decompresses the pack that it completes. It may
// run ahead of Handle, on one other goroutine. An error ends the session.
func (s *Session) Decode(now time.Time, frame []byte) (*Message, error) {
	s.recordReceived(now)
	if len(frame) == 0 {
		return nil, fmt.Errorf("%w: empty frame", codec.ErrMalformed)
	}
	kind, reader := messageKind(frame[0]), codec.NewReader(frame[1:])
	if kind != kindPackStart && kind != kindFragment {
		return decodeMessage(kind, reader)
	}
	if (kind == kindPackStart) != (s.assembly == nil) {
		return nil, fmt.Errorf("%w: pack fragment out of sequence", codec.ErrMalformed)
	}
	if kind == kindPackStart {
		if err := s.startAssembly(now, reader); err != nil {
			return nil, err
		}
	}
	a, m := s.assembly, &Message{kind: kindFragment, number: uint64(len(frame)), flag: s.assembly.headerSize == 0}
	isComplete, err := s.addFragment(now, reader.Rest())
	if isComplete && m.flag {
		m.chunk, err = snapshot.DecodeChunk(a.payload)
	} else if isComplete {
		m.incoming, err = s.decoder.Parse(a.header, a.payload)
	}
	return m, err
}

func (s *Session) startAssembly(now time.Time, reader *codec.Reader) (err error) {
	a := &assembly{headerSize: reader.Count(pack.MaxStreamHeaderBytes), payloadSize: reader.Count(maxPayloadBytes), savedAt: now}
	if a.resumable = reader.Bool(); a.resumable {
		reader.Fill(a.digest[:])
		a.savedSize = reader.Count(a.payloadSize)
	}
	if err := reader.Err(); err != nil {
		return err
	}
	if a.savedSize > 0 {
		if a.payload, err = s.replica.partials.load(a.digest, a.savedSize); err != nil {
			return err
		}
	}
	// Past one ordinary pack, memory grows only with the bytes that really arrive.
	a.payload = slices.Grow(a.payload, min(a.payloadSize-a.savedSize, pack.TargetBytes))
	s.assembly = a
	return nil
}

func (s *Session) addFragment(now time.Time, data []byte) (isComplete bool, err error) {
	a := s.assembly
	headerPart := min(len(data), a.headerSize-len(a.header))
	if len(data) == 0 || len(data)-headerPart > a.payloadSize-len(a.payload) {
		return false, fmt.Errorf("%w: pack fragment of %d bytes does not fit the declared size", codec.ErrMalformed, len(data))
	}
	a.header, a.payload = append(a.header, data[:headerPart]...), append(a.payload, data[headerPart:]...)
	if len(a.header) < a.headerSize || len(a.payload) < a.payloadSize {
		if now.Sub(a.savedAt) >= partialSaveInterval {
			a.savedAt = now
			s.savePartial()
		}
		return false, nil
	}
	s.assembly = nil
	if a.savedSize > 0 && digestPayload(a.payload) != a.digest {
		s.replica.partials.remove(a.digest)
		return false, fmt.Errorf("%w: the resumed payload does not match its digest", ErrPartialLost)
	}
	if a.resumable {
		s.replica.partials.remove(a.digest)
	}
	return true, nil
}

// savePartial makes the received part of a large block durable.
func (s *Session) savePartial() {
	a := s.assembly
	if a == nil || !a.resumable || len(a.payload) == a.savedSize {
		return
	}
	if err := s.replica.partials.save(a.digest, s.peer.Name, a.payload); err != nil {
		s.replica.logger.Debug("could not save a partial block", "error", err)
		return
	}
	a.savedSize = len(a.payload)
}
