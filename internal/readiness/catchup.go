package readiness

import (
	"maps"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/defect"
)

// These timeouts bound only the catch-up, whose peers are not known to hold anything that this device has shown.
const (
	// inboundTimeout is how long peers get to dial a node that was down.
	inboundTimeout = 2500 * time.Millisecond
	// contactTimeout ends the wait for a seed that neither connects nor fails, and then freezes the set of sources.
	contactTimeout = 5 * time.Second
	// absentPeerTimeout drops the target of a source that has disconnected.
	absentPeerTimeout = 15 * time.Second
)

// Connection describes a session.
type Connection struct {
	Name    string
	IsRelay bool
	// ID differs for each connection of this run, and is not 0.
	ID uint64
	// AwaitsRows says that the peer is a tablet whose rows have yet to arrive.
	AwaitsRows bool
	// HasAnnounced says that the remaining fields are set.
	HasAnnounced bool
	RunID, Epoch uint64
	State        State
	// HeadsDigest changes with the peer's heads.
	HeadsDigest string
	// HasMark says that the peer remembers an earlier run of this device.
	HasMark bool
}

// catchUp waits for the current heads of the peers that a device meets first, its sources. That is all that a new device waits for.
type catchUp struct {
	sources []*source
	// firstSourceAt is zero without a source.
	firstSourceAt time.Time
	// readyPeers were ready when they were last heard from, and are not revoked.
	readyPeers map[string]bool
}

type source struct {
	target
	// isReady and hasMark are from the last connection, which was last seen at lastSeen.
	isReady, hasMark bool
	lastSeen         time.Time
	// asked is the connection at the last update. If that called for a better target, a question has been sent.
	asked Connection
}

// isAbsent reports whether the peer has been disconnected for longer than a redial takes.
func (s *source) isAbsent(now time.Time) bool {
	absence := now.Sub(s.lastSeen)
	return absence >= absentPeerTimeout || s.progress == ProgressUnanswered && absence >= inboundTimeout
}

// isOutdated reports whether the peer would name a better target on its connection.
func (s *source) isOutdated() bool {
	return s.isReplacedBy(Answer{RunID: s.asked.RunID, State: max(s.State, s.asked.State)})
}

func (c *catchUp) findSource(name string) *source {
	if index := slices.IndexFunc(c.sources, func(s *source) bool { return s.Name == name }); index >= 0 {
		return c.sources[index]
	}
	return nil
}

// update adds the peers that have data. It asks each once per connection and state, and for an ambiguous target once per change of its heads.
func (c *catchUp) update(input Input, owner Identity, tags *tagSource) (questions []Question) {
	for _, s := range c.sources {
		s.updateProgress(input.CheckHeads)
	}
	for _, peer := range input.Connections {
		if !peer.HasAnnounced {
			continue
		}
		if c.readyPeers[peer.Name] = true; peer.State != StateReady {
			delete(c.readyPeers, peer.Name)
		}
		// A joining peer may have any part of the history.
		s := c.findSource(peer.Name)
		if peer.State == StateJoining || s == nil && !c.acceptsSource(input.Now, peer) {
			continue
		}
		if len(c.sources) == 0 {
			c.firstSourceAt = input.Now
		}
		if s == nil {
			s = &source{target: tags.makeTarget(peer.Name, peer.IsRelay)}
			c.sources = append(c.sources, s)
		}
		if s.isReady, s.hasMark, s.lastSeen = peer.State == StateReady, s.hasMark || peer.HasMark, input.Now; s.progress != ProgressAmbiguous {
			peer.HeadsDigest = ""
		}
		peer.AwaitsRows = false // They precede the answer.
		previous := s.asked
		if s.asked = peer; previous != peer && s.isOutdated() {
			questions = append(questions, Question{Name: s.Name, Tag: s.Tag})
		}
	}
	maps.DeleteFunc(c.readyPeers, func(name string, _ bool) bool { return owner.isRevoked(name) })
	return questions
}

// acceptsSource freezes the sources after contactTimeout, or new peers would postpone readiness for ever.
// A later peer still counts while no ready source is present, and a relay while no ready relay is.
func (c *catchUp) acceptsSource(now time.Time, peer Connection) bool {
	return now.Sub(c.firstSourceAt) <= contactTimeout || !slices.ContainsFunc(c.sources, func(s *source) bool {
		return s.isReady && !s.isAbsent(now) && (s.IsRelay || !peer.IsRelay)
	})
}

// isComplete reports whether the replica has the target of one source, and of every other one that is present.
// That one must be ready, unless acceptsRecovering is set and no peer is ready: a fleet that was restored as a whole must open.
func (c *catchUp) isComplete(now time.Time, acceptsRecovering bool, acceptsGap func(*source) bool) bool {
	hasOne, hasAll := false, true
	for _, s := range c.sources {
		isDone := s.progress == ProgressReached || s.progress == ProgressUnreachable && acceptsGap(s)
		hasOne = hasOne || isDone && (s.State == StateReady || s.State == StateRecovering && acceptsRecovering && len(c.readyPeers) == 0)
		hasAll = hasAll && (isDone && !s.isOutdated() || s.isAbsent(now))
	}
	return hasOne && (hasAll || defect.IsEnabled(defect.ServeAfterOnePeer))
}
