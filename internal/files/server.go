package files

import (
	"fmt"
	"io/fs"
	"slices"

	"github.com/norvane/dagkv/internal/wire"
)

// maxReplyBytes is what a connection holds in memory of the files that it sends.
const maxReplyBytes = ExtentBytes

func (p *Peer) queueRequest(m *wire.FileRequest) error {
	ref := Ref{m.ID, int64(m.Size)}
	if err := ref.validate(); err != nil {
		return err
	}
	if m.Offset+max(m.Length, 1) > uint64(ref.GetStoredSize()) || (m.Length == 0) != m.IsDamageReport {
		return fmt.Errorf("peer requested %d bytes at offset %d of a file of %d bytes", m.Length, m.Offset, ref.GetStoredSize())
	}
	p.exchange.mutex.Lock()
	defer p.exchange.mutex.Unlock()
	// Each answered request can cause one damage report.
	if len(p.pending) >= 2*maxRequestCount {
		return fmt.Errorf("peer has over %d unanswered requests for files", 2*maxRequestCount)
	}
	p.pending = append(p.pending, m)
	p.config.Wake()
	return nil
}

// ReadReply returns the next frame for the peer's requests, with at most maxBytes of data, or nil. more says to call it again.
// It does not hash what it sends, since the receiver does.
func (p *Peer) ReadReply(maxBytes int) (frame []byte, more bool) {
	e := p.exchange
	e.mutex.Lock()
	if len(p.pending) == 0 {
		e.mutex.Unlock()
		return nil, false
	}
	m, stores := p.pending[0], e.stores
	e.mutex.Unlock()

	err := p.openServed(stores, Ref{m.ID, int64(m.Size)})
	if err == nil && m.IsDamageReport {
		// The reader checks the hash list too, and marks the file.
		_, _ = p.served.NewReader().ReadAt(make([]byte, 1), int64(min(m.Offset, m.Size-1)))
	} else if err == nil {
		count := min(m.Length, uint64(min(maxBytes, maxReplyBytes)))
		frame = make([]byte, 1+count)
		frame[0] = wire.GetKind((*wire.FileData)(nil))
		err = p.served.recordDamage(p.served.readStored(frame[1:], int64(m.Offset)))
		e.sentBytes.Add(count)
		m.Offset, m.Length = m.Offset+count, m.Length-count
	}
	if err != nil && !m.IsDamageReport {
		frame, m.Length = wire.Encode(&wire.FileRefused{}), 0
	}

	e.mutex.Lock()
	if m.Length == 0 {
		p.pending = slices.Delete(p.pending, 0, 1)
	}
	more = len(p.pending) > 0
	e.mutex.Unlock()
	if !more {
		p.closeServed()
	}
	return frame, more
}

func (p *Peer) openServed(stores []*Store, ref Ref) (err error) {
	if p.served != nil && p.served.ref == ref {
		return nil
	}
	p.closeServed()
	for _, store := range stores {
		if p.served, err = store.Open(ref); err == nil {
			return nil
		}
	}
	for _, store := range stores {
		store.refused.Store(&ref)
	}
	return fs.ErrNotExist
}

func (p *Peer) closeServed() {
	if p.served != nil {
		_ = p.served.Close() // It was only read.
		p.served = nil
	}
}
