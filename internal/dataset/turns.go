package dataset

import "time"

// After a start or a long time offline, the datasets of a tablet download in turn, in priority order. That gives the first
// one the whole link, and bounds the memory. So do those that a relay holds without being listed. Uploads never wait.
const (
	// turnDuration ends a turn, so that a large or stalled download delays the next dataset no longer. The download goes on.
	turnDuration = 20 * time.Second
	// connectGracePeriod is how long a dataset without a peer keeps its turn while a later one has a peer.
	connectGracePeriod = 2 * time.Second
	// longOutage is the time without a peer after which a dataset needs another turn.
	longOutage = 5 * time.Minute
	// relayTurnCount is the number of a relay's datasets that have their turn at once.
	relayTurnCount = 8

	// The progress is polled at these intervals while a waiting dataset has a peer, while one waits, and otherwise.
	activePollInterval, offlinePollInterval, idlePollInterval = 50 * time.Millisecond, time.Second, time.Minute
)

// Progress is the state of a replica's download.
type Progress struct {
	HasPeer bool
	// IsCurrent says that the replica is ready, and lacks at most the blocks in flight.
	IsCurrent bool
}

// turn is the position of one dataset in the queue.
type turn struct {
	// replica is nil unless the dataset takes turns.
	replica             Replica
	isWaiting, isPaused bool
	// connectTime is since when a waiting dataset has had a peer, and startTime since when it has had both that and its turn.
	connectTime, startTime time.Time
	lastPeerTime           time.Time
	// usedDuration is the part of its turn that the dataset has had on earlier connections.
	usedDuration time.Duration
	// progress is the result of the last poll.
	progress Progress
}

// recordOutage suspends the turn of a dataset without a peer, and queues the dataset again after longOutage.
func (t *turn) recordOutage(now time.Time) {
	if !t.startTime.IsZero() {
		t.usedDuration += t.lastPeerTime.Sub(t.startTime)
	}
	if t.connectTime, t.startTime = (time.Time{}), (time.Time{}); now.Sub(t.lastPeerTime) >= longOutage {
		t.isWaiting, t.usedDuration = true, 0
	}
}

// assignTurns updates turns, which are in priority order, and returns the time until its next call.
func assignTurns(turns []*turn, freeCount int, now time.Time) time.Duration {
	interval, hasLongWait := idlePollInterval, false
	for _, t := range turns {
		if t.progress.HasPeer {
			t.lastPeerTime = now
		} else {
			t.recordOutage(now)
		}
		if t.progress.HasPeer && t.progress.IsCurrent || !t.startTime.IsZero() && t.usedDuration+now.Sub(t.startTime) >= turnDuration {
			t.isWaiting = false
		}
		if t.isWaiting && t.progress.HasPeer && t.connectTime.IsZero() {
			t.connectTime = now
		}
		hasLongWait = hasLongWait || t.isWaiting && t.progress.HasPeer && now.Sub(t.connectTime) >= connectGracePeriod
	}
	for _, t := range turns {
		switch t.isPaused = t.isWaiting && freeCount <= 0 && t.startTime.IsZero(); {
		case !t.isWaiting:
		case t.progress.HasPeer:
			if !t.isPaused && t.startTime.IsZero() {
				t.startTime = now
			}
			freeCount, interval = freeCount-1, activePollInterval
		default:
			if interval = min(interval, offlinePollInterval); !hasLongWait {
				freeCount--
			}
		}
	}
	return interval
}

// startTurns queues a replica that is about to connect in mode, and removes one that takes no turns in it.
func (w *worker) startTurns(mode Mode) {
	m := w.manager
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch takesTurns := mode.IsConnected && !mode.IsLeaving && (!m.config.Self.IsRelay || mode.IsUnlisted); {
	case takesTurns && w.turn.replica == nil:
		// Unless it is among the first, it must not fetch before the next poll.
		w.turn = turn{replica: w.replica, isWaiting: true, isPaused: m.priorities[w.name]+len(m.priorities) >= m.getTurnCount()}
		w.replica.SetDownloadsPaused(w.turn.isPaused)
		sendSignal(m.turnSignal)
	case !takesTurns && w.turn.replica != nil:
		w.turn.replica.SetDownloadsPaused(false)
		w.turn = turn{}
	}
}

func (m *Manager) getTurnCount() int {
	if m.config.Self.IsRelay {
		return relayTurnCount
	}
	return 1
}

func (m *Manager) runTurns() {
	for {
		var due <-chan time.Time
		if interval := m.pollTurns(); interval > 0 {
			due = time.After(interval)
		}
		select {
		case <-due:
		case <-m.turnSignal:
		case <-m.ctx.Done():
			return
		}
	}
}

// pollTurns returns the time until its next call, or 0 if no dataset can delay another.
func (m *Manager) pollTurns() time.Duration {
	m.mutex.Lock()
	replicas := map[*worker]Replica{}
	for _, w := range m.workers {
		if w.turn.replica != nil {
			replicas[w] = w.turn.replica
		}
	}
	m.mutex.Unlock()
	progress := make(map[*worker]Progress, len(replicas))
	for w, replica := range replicas {
		progress[w] = replica.GetProgress()
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var turns []*turn
	for _, w := range m.listWorkers() {
		if w.turn.replica == nil && w.isApplied {
			continue
		}
		if w.turn.progress = progress[w]; w.turn.replica == nil { // It is still opening, and keeps its position.
			turns = append(turns, &turn{isWaiting: true})
		} else {
			turns = append(turns, &w.turn)
		}
	}
	interval := assignTurns(turns, m.getTurnCount(), time.Now())
	for _, t := range turns {
		if t.replica != nil {
			t.replica.SetDownloadsPaused(t.isPaused)
		}
	}
	if len(turns) <= m.getTurnCount() {
		return 0
	}
	return interval
}
