package transfer

import (
	"fmt"
	"slices"

	"github.com/norvane/dagkv/internal/store"
)

// isLargePack reports whether the stored pack at position exceeds maxUnreservedBytes, without reading it.
func (s *Server) isLargePack(position uint64) bool {
	return s.config.Store.FindPackSize(position) > maxUnreservedBytes
}

// reserveRead waits for the memory to read the stored pack at position, if that is large.
func (s *Server) reserveRead(position uint64) reservation {
	if size := s.config.Store.FindPackSize(position); size > maxUnreservedBytes {
		return s.budgets.reading.reserve(size)
	}
	return nil
}

// limitPayload makes current, whose first block is at position, hold a reservation or else only its next part.
func (d *Sender) limitPayload(position uint64) {
	// Only a stored pack of one block is always sent as it is, and so can be read again.
	if stored, err := d.server.config.Store.FindPackRange(position); err != nil || stored.Len() > 1 {
		return
	}
	o := d.current
	if o.reservation = d.server.budgets.sending.tryReserve(o.start.PayloadSize); o.reservation == nil {
		o.position, o.payloadSize = position, o.start.PayloadSize
		o.keepPart(o.payload)
	}
}

// keepPart copies the start of unsent, which is the remainder of the payload.
func (o *outgoingPack) keepPart(unsent []byte) {
	o.payload = slices.Clone(unsent[:min(len(unsent), maxUnreservedBytes)])
	o.unreadBytes = len(unsent) - len(o.payload)
}

// ReadNextPart precedes TakeFragments. It reads the next part of a pack that has no reservation, once the previous one is sent.
func (d *Sender) ReadNextPart() error {
	o := d.current
	if len(o.payload) > 0 || o.unreadBytes == 0 {
		return nil
	}
	defer d.server.reserveRead(o.position).release()
	stored, _, err := d.server.getReader().readPack(o.position, store.DecodePayload)
	if err == nil && len(stored.Payload) != o.payloadSize {
		err = fmt.Errorf("the payload has %d bytes, expected %d", len(stored.Payload), o.payloadSize)
	}
	if err != nil {
		return fmt.Errorf("%w: read position %d again: %w", ErrPartialLost, o.position, err)
	}
	o.keepPart(stored.Payload[o.payloadSize-o.unreadBytes:])
	return nil
}

// Close releases the memory of the current pack.
func (d *Sender) Close() {
	if d.current != nil {
		d.current.reservation.release()
	}
}
