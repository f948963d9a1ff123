package syncer

import (
	"github.com/norvane/dagkv/internal/schedule"
	"github.com/norvane/dagkv/internal/transfer"
)

// maxShortPeers limits connectionSizes. A peer that is forgotten costs one more connection.
const maxShortPeers = 256

// connectionSizes has the peers whose connections are cut early, and how many bytes the next one is expected to carry.
// Only the receiver knows how much has arrived, so the hello tells the peer. Replica.mutex guards it.
type connectionSizes map[string]uint64

// getLinkName returns the session's key in connectionSizes. All relays of a tablet share the tablet's link.
func (s *Session) getLinkName() string {
	if s.peer.IsRelay && !s.replica.config.IsRelay {
		return ""
	}
	return s.peer.Name
}

// saveConnectionSize runs in Close, before the session's state is discarded. It takes the mutex itself.
func (s *Session) saveConnectionSize() {
	s.replica.mutex.Lock()
	defer s.replica.mutex.Unlock()
	sizes, name, size := s.replica.connectionSizes, s.getLinkName(), &s.sender.Size
	estimate := size.Estimate()
	switch {
	case s.hasFailed:
	case s.fetch.Phase() == schedule.PhaseCatchingUp || s.isSnapshotSender() || s.files.IsReceiving():
		estimate = max(1, size.CountReceived())
	case len(s.queries.open) > 0:
		// A peer that has only fetched has sent few bytes, however much the connection has carried to it.
		estimate = max(1, size.CountReceived(), s.sender.CountConsumedBytes())
	}
	if estimate == 0 || estimate >= transfer.LongConnectionBytes {
		delete(sizes, name)
		return
	}
	if len(sizes) >= maxShortPeers {
		clear(sizes)
	}
	sizes[name] = estimate
}
