package transfer

import (
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/wire"
)

// partialSaveInterval bounds how much of a large block a crash can lose.
const partialSaveInterval = time.Second

var errOutOfSequence = fmt.Errorf("%w: pack fragment out of sequence", codec.ErrMalformed)

// Purpose says which request a pack or a chunk answers.
type Purpose uint8

// The purposes of a Fragment.
const (
	PurposeFetch Purpose = iota
	PurposeRepair
	PurposeSnapshot
	PurposeFill
	PurposeJournal
)

func getPurpose(start *wire.PackStart) Purpose {
	switch {
	case start.HeaderSize == 0:
		return PurposeSnapshot
	case start.IsRepair:
		return PurposeRepair
	case start.IsFill:
		return PurposeFill
	case start.IsJournal:
		return PurposeJournal
	default:
		return PurposeFetch
	}
}

// Fragment is a received part of a pack or of a snapshot chunk. The last part carries the whole.
type Fragment struct {
	FrameSize uint64
	Purpose   Purpose
	// ResumableBytes is the rest of a payload that any peer can resume, or 0. Digest names that payload.
	ResumableBytes int
	Digest         block.ID
	// Pack is decompressed, and not yet hashed. The packs of a connection must all go to Receiver.Resolve, in order.
	Pack *pack.Incoming
	// Chunk is still encoded.
	Chunk []byte
	// reservation covers a large Pack.
	reservation reservation
}

// Release frees the memory budget of a fragment that has been handled or dropped. Other connections may be waiting for it.
func (f *Fragment) Release() { f.reservation.release() }

// Receiver joins the fragments of one connection.
type Receiver struct {
	// WaitCount is incremented while Decode waits for the node's memory budget.
	WaitCount *atomic.Int32

	budgets  *memoryBudgets
	partials *PartialSet
	peerName string
	logger   *slog.Logger

	// Decode owns assembly, which is nil between packs, and decoder. Consume owns consumedBytes.
	assembly      *assembly
	decoder       *pack.StreamDecoder
	consumedBytes uint64
	bases         baseReader
}

// assembly is a pack that has partly arrived.
type assembly struct {
	// start has no Data.
	start wire.PackStart
	// payload starts with the header if start.ResumesHeader is set, and header is then empty.
	header, payload []byte
	receivedAt      time.Time
	// savedSize is how much of the payload was in the PartialSet at savedAt.
	savedSize int
	savedAt   time.Time
	// A large pack has a reservation, or else isSpooled is set, and payload omits the first spooledSize bytes.
	reservation reservation
	isSpooled   bool
	spooledSize int
}

func (a *assembly) countPayloadBytes() int { return a.spooledSize + len(a.payload) }

// NewReceiver returns the receiver of the same connection. All receivers of a node share partials and dictionaries.
func (d *Sender) NewReceiver(partials *PartialSet, dictionaries *pack.DictionarySet, peerName string) *Receiver {
	s := d.server
	r := &Receiver{
		WaitCount: new(atomic.Int32), budgets: &s.budgets, partials: partials, peerName: peerName, logger: s.config.Logger,
		decoder: d.decoder, bases: baseReader{store: s.config.Store, isSynchronous: s.config.Synchronous},
	}
	if r.decoder.Bases, r.decoder.IsUpload = &r.bases, s.config.IsRelay; !s.config.IsRelay {
		if r.decoder.Dictionaries = dictionaries; d.isPeerRelay {
			r.decoder.UseLongWindow()
		}
	}
	return r
}

// OfferDictionaries is pack.StreamDecoder.OfferDictionaries. Only a tablet may call it.
func (r *Receiver) OfferDictionaries() []block.ID { return r.decoder.OfferDictionaries() }

// Resolve is incoming.Resolve for the goroutine that calls Consume, once the earlier packs are stored.
func (r *Receiver) Resolve(incoming *pack.Incoming) (*pack.Pack, error) {
	if incoming.IsCompact {
		r.bases.startPack()
	}
	p, err := incoming.Resolve()
	if incoming.IsCompact && err == nil {
		r.bases.finishPack()
	}
	return p, err
}

// RequestValues lists the values that waiting lack. Those are consecutive compact packs, and Resolve has failed for the first.
func (r *Receiver) RequestValues(waiting []*pack.Incoming) *wire.ValueRequest {
	request, writtenKeys := &wire.ValueRequest{PackNumber: waiting[0].CompactNumber}, make(map[string]bool)
	for offset, incoming := range waiting {
		incoming.PredictMissing(writtenKeys, r.bases.hasBase)
		for _, value := range incoming.ListMissing() {
			if len(request.Refs) == wire.MaxValueRefs {
				return request
			}
			ref := wire.ValueRef{PackOffset: offset, BlockIndex: value.BlockIndex, OperationIndex: value.OperationIndex, Selector: int(value.Selector)}
			request.Refs = append(request.Refs, ref)
		}
	}
	return request
}

// Decode parses a frame into a control message or a fragment. It may run ahead of Consume, on one other goroutine.
func (r *Receiver) Decode(now time.Time, frame []byte) (wire.Message, *Fragment, error) {
	message, err := wire.Decode(frame)
	var data []byte
	switch m := message.(type) {
	case *wire.PackStart:
		data, err = m.Data, r.startAssembly(now, *m)
	case *wire.Fragment:
		if data = m.Data; r.assembly == nil {
			err = errOutOfSequence
		}
	default:
		return message, nil, err
	}
	if err != nil {
		return nil, nil, err
	}
	a := r.assembly
	fragment := &Fragment{FrameSize: uint64(len(frame)), Purpose: getPurpose(&a.start)}
	isComplete, err := r.addData(now, data)
	if a.start.IsResumable() {
		fragment.ResumableBytes, fragment.Digest = a.start.CountResumableBytes()-a.countPayloadBytes(), a.start.Digest
	}
	if isComplete {
		if err = r.finishAssembly(fragment); err != nil {
			fragment.Release()
		}
	}
	return nil, fragment, err
}

// finishAssembly gives the complete pack or chunk to its last fragment.
func (r *Receiver) finishAssembly(fragment *Fragment) (err error) {
	a := r.assembly
	r.assembly = nil
	defer a.reservation.release()
	if fragment.Purpose != PurposeSnapshot {
		fragment.reservation = r.reserveDecoding(a)
	}
	if a.spooledSize > 0 {
		prefix, err := r.partials.load(a.start.Digest, a.spooledSize, a.start.CountResumableBytes())
		if err != nil {
			return err
		}
		a.payload = append(prefix, a.payload...)
	}
	if a.start.IsResumable() {
		r.partials.remove(a.start.Digest)
	}
	if a.savedSize > 0 && digestPayload(a.payload) != a.start.Digest {
		return fmt.Errorf("%w: the resumed payload does not match its digest", ErrPartialLost)
	}
	if a.start.ResumesHeader {
		// The pack keeps slices of its header, which must not retain a large payload.
		a.header, a.payload = slices.Clone(a.payload[:a.start.HeaderSize]), a.payload[a.start.HeaderSize:]
	}
	if fragment.Purpose == PurposeSnapshot {
		fragment.Chunk = a.payload
	} else if fragment.Pack, err = r.decoder.Parse(a.header, a.payload); err == nil && fragment.Pack.IsCompact {
		r.bases.enqueue(fragment.Pack)
	}
	return err
}

// reserveDecoding waits for the memory of the payload of a large pack and of its uncompressed form.
func (r *Receiver) reserveDecoding(a *assembly) reservation {
	rawSize := block.MaxBytes
	if a.spooledSize == 0 {
		rawSize = (&pack.Pack{Payload: a.payload[len(a.payload)-a.start.PayloadSize:]}).RawSize()
	}
	if max(rawSize, a.start.CountResumableBytes()) <= maxUnreservedBytes {
		return nil
	}
	r.WaitCount.Add(1)
	defer r.WaitCount.Add(-1)
	return r.budgets.decoding.reserve(a.start.CountResumableBytes() + rawSize)
}

func (r *Receiver) startAssembly(now time.Time, start wire.PackStart) (err error) {
	if r.assembly != nil {
		return errOutOfSequence
	}
	start.Data = nil
	a := &assembly{start: start, savedSize: start.Offset, savedAt: now}
	// Past one ordinary pack, memory without a reservation grows only with the bytes that really arrive.
	size := start.CountResumableBytes()
	capacity := min(size, start.Offset+pack.TargetBytes)
	if start.IsResumable() && size > maxUnreservedBytes && getPurpose(&start) != PurposeSnapshot {
		a.reservation, capacity = r.budgets.assembling.tryReserve(size), size
		a.isSpooled = a.reservation == nil
	}
	switch {
	case a.isSpooled:
		a.payload, a.spooledSize = make([]byte, 0, maxUnreservedBytes), start.Offset
	case start.Offset == 0:
		a.payload = make([]byte, 0, capacity)
	default:
		if a.payload, err = r.partials.load(start.Digest, start.Offset, capacity); err != nil {
			a.reservation.release()
			return err
		}
	}
	r.assembly = a
	return nil
}

func (r *Receiver) addData(now time.Time, data []byte) (isComplete bool, err error) {
	a, start := r.assembly, &r.assembly.start
	a.receivedAt = now
	payloadSize := start.CountResumableBytes()
	headerSize := start.HeaderSize + start.PayloadSize - payloadSize
	headerPart := min(len(data), headerSize-len(a.header))
	if len(data) == 0 || len(data)-headerPart > payloadSize-a.countPayloadBytes() {
		return false, fmt.Errorf("%w: pack fragment of %d bytes does not fit the declared size", codec.ErrMalformed, len(data))
	}
	if a.isSpooled && len(a.payload)+len(data) > maxUnreservedBytes {
		if err := r.savePartial(); err != nil {
			return false, fmt.Errorf("%w: %w", ErrPartialLost, err)
		}
	}
	a.header, a.payload = append(a.header, data[:headerPart]...), append(a.payload, data[headerPart:]...)
	if len(a.header) == headerSize && a.countPayloadBytes() == payloadSize {
		return true, nil
	}
	if now.Sub(a.savedAt) >= partialSaveInterval {
		a.savedAt = now
		_ = r.savePartial() // The bytes remain in memory.
	}
	return false, nil
}

// Close saves the received part of a large block, and releases its memory. Decode must not be running.
func (r *Receiver) Close() {
	r.bases.readAhead.Wait()
	if r.assembly != nil {
		_ = r.savePartial() // The next connection receives the bytes again.
		r.assembly.reservation.release()
	}
}

// savePartial makes the received part of a large block durable.
func (r *Receiver) savePartial() error {
	a := r.assembly
	if !a.start.IsResumable() || a.countPayloadBytes() == a.savedSize {
		return nil
	}
	if err := r.partials.save(a.receivedAt, a.start.Digest, r.peerName, a.spooledSize, a.payload); err != nil {
		r.logger.Debug("could not save a partial block", "error", err)
		return err
	}
	if a.savedSize = a.countPayloadBytes(); a.isSpooled {
		a.payload, a.spooledSize = a.payload[:0], a.savedSize
	}
	return nil
}

// Consume counts a fragment that has been handled, and returns the credit to send, or nil.
func (r *Receiver) Consume(fragment *Fragment) *wire.Credit {
	r.consumedBytes += fragment.FrameSize
	if r.consumedBytes < creditBytes {
		return nil
	}
	credit := &wire.Credit{ByteCount: r.consumedBytes}
	r.consumedBytes = 0
	return credit
}
