package syncer

import (
	"slices"

	"github.com/norvane/dagkv/internal/dag"
)

// maxSavedDiscoveries limits Replica.discoveries. The oldest goes first.
const maxSavedDiscoveries = 64

// savedDiscovery carries a discovery to the peer's next connection. With thousands of
// concurrent heads, the questions alone exceed a short connection. One fetch uses it up,
// so a block that the peer has lost since, after a failed fsync, comes with the next.
type savedDiscovery struct {
	peerName string
	runID    uint64
	progress *dag.Progress
}

// saveDiscovery runs in Close, under Replica.mutex.
func (s *Session) saveDiscovery() {
	r := s.replica
	progress := s.sender.SaveDiscovery()
	// Only a session that was aborted can have positions from before a snapshot or a failed fsync.
	if progress != nil && !s.hasFailed {
		r.discoveries = append(r.discoveries[max(0, len(r.discoveries)+1-maxSavedDiscoveries):], savedDiscovery{s.peer.Name, s.hello.RunID, progress})
	}
}

func (h senderHost) ResumePlan(plan *dag.Plan) {
	s, r := h.Session, h.replica
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.abortStaleSessions(r.store.View())
	if index := slices.IndexFunc(r.discoveries, func(saved savedDiscovery) bool {
		return saved.peerName == s.peer.Name && saved.runID == s.hello.RunID
	}); index >= 0 {
		plan.Resume(r.discoveries[index].progress)
		r.discoveries = slices.Delete(r.discoveries, index, index+1)
	}
}
