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
	"github.com/norvane/dagkv/internal/wire"
)

// A pack travels as its header and payload, cut into fragments between which other messages can pass.
const (
	// fragmentBytes is also the payload size above which a single block is resumable.
	fragmentBytes = 8 << 10
	// partialSaveInterval bounds how much of a large block a crash can lose.
	partialSaveInterval = time.Second
)

func digestPayload(payload []byte) block.ID { return block.Hash(sha256.Sum256(payload)).ID() }

// outgoingPack is the unsent remainder of a pack.
type outgoingPack struct {
	// start is nil once the first frame is taken.
	start           *wire.PackStart
	header, payload []byte
}

// newOutgoing starts a pack, or a snapshot chunk if header is empty. isRepeatable
// says that the next connection would produce the same payload.
func newOutgoing(header, payload []byte, isRepeatable bool, partials []wire.Partial) *outgoingPack {
	start := &wire.PackStart{HeaderSize: len(header), PayloadSize: len(payload)}
	if isRepeatable && len(payload) > fragmentBytes {
		start.Digest = digestPayload(payload)
		index := slices.IndexFunc(partials, func(partial wire.Partial) bool { return partial.Digest == start.Digest })
		if index >= 0 && !defect.IsEnabled(defect.RestartLargeBlock) {
			start.Offset = min(partials[index].Size, len(payload)-1)
		}
	}
	return &outgoingPack{start, header, payload[start.Offset:]}
}

func (o *outgoingPack) isDone() bool { return len(o.header)+len(o.payload) == 0 }

func (o *outgoingPack) takeFrame() []byte {
	headerSize := min(len(o.header), fragmentBytes)
	payloadSize := min(len(o.payload), fragmentBytes-headerSize)
	if defect.IsEnabled(defect.UnfragmentedPack) {
		payloadSize = len(o.payload)
	}
	data := o.payload[:payloadSize]
	if headerSize > 0 {
		data = slices.Concat(o.header[:headerSize], data)
	}
	start := o.start
	o.start, o.header, o.payload = nil, o.header[headerSize:], o.payload[payloadSize:]
	if start == nil {
		return wire.Encode(&wire.Fragment{Data: data})
	}
	start.Data = data
	return wire.Encode(start)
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
	decoded, err := wire.Decode(frame)
	if err != nil {
		return nil, err
	}
	var data []byte
	switch m := decoded.(type) {
	case *wire.PackStart:
		data, err = m.Data, s.startAssembly(now, m)
	case *wire.Fragment:
		if data = m.Data; s.assembly == nil {
			err = errOutOfSequence
		}
	default:
		return &Message{control: m}, nil
	}
	if err != nil {
		return nil, err
	}
	a, f := s.assembly, &fragment{frameSize: uint64(len(frame)), isSnapshot: s.assembly.headerSize == 0}
	isComplete, err := s.addFragment(now, data)
	if isComplete && f.isSnapshot {
		f.chunk, err = snapshot.DecodeChunk(a.payload)
	} else if isComplete {
		f.incoming, err = s.decoder.Parse(a.header, a.payload)
	}
	return &Message{fragment: f}, err
}

var errOutOfSequence = fmt.Errorf("%w: pack fragment out of sequence", codec.ErrMalformed)

func (s *Session) startAssembly(now time.Time, m *wire.PackStart) (err error) {
	if s.assembly != nil {
		return errOutOfSequence
	}
	a := &assembly{headerSize: m.HeaderSize, payloadSize: m.PayloadSize, resumable: m.Digest != block.ID{}, digest: m.Digest, savedSize: m.Offset, savedAt: now}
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
