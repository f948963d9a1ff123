package syncer

// A tablet's own writes go to its upstream without a claim. Those that it has sent to another relay may arrive through the tree too.
const (
	// minRepeatedBlocks spares the few writes of an ordinary failover the claim, which a busy relay may refuse.
	minRepeatedBlocks = 32
	// maxRepeatedBlocks keeps the claim within a short connection.
	maxRepeatedBlocks = 256
)

// closedUpload is how far the tablet had sent its log to a relay when that connection ended.
type closedUpload struct {
	peerName string
	end      uint64
}

// saveUploadEnd runs in Close, under Replica.mutex.
func (s *Session) saveUploadEnd() {
	if c, end := &s.replica.carryover, s.sender.Status().Cursor; s.peer.IsRelay && end > c.closedUpload.end {
		c.closedUpload = closedUpload{s.peer.Name, end}
	}
}

// findRepeatedEnd returns transfer.Conditions.RepeatedEnd for the upstream of a tablet.
func (s *Session) findRepeatedEnd() (end uint64) {
	r := s.replica
	if closed := r.carryover.closedUpload; closed.peerName != s.peer.Name {
		end = closed.end
	}
	for _, other := range r.sessions {
		if other.peer.IsRelay && other.peer.Name != s.peer.Name {
			end = max(end, other.sender.Status().Cursor)
		}
	}
	unreplicated := r.store.View().Replication.Unreplicated
	if len(unreplicated) == 0 || end < unreplicated[0].First+minRepeatedBlocks {
		return 0
	}
	return min(end, unreplicated[0].First+maxRepeatedBlocks)
}
