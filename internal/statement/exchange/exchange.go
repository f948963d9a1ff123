// Package exchange spreads statements over one connection. It does no I/O.
//
// Each end announces serial numbers, and the other asks for what it lacks. Two relays compare their whole sets by
// digests, and then announce every change. A tablet is told only what concerns it or a device that it has named.
package exchange

import (
	"errors"
	"slices"

	"github.com/norvane/dagkv/internal/statement"
)

const (
	// maxVersionsPerFrame keeps a frame below 40 KiB.
	maxVersionsPerFrame = 512
	// maxPendingCount ends a connection whose peer sends requests and does not read the replies.
	maxPendingCount = 1 << 18
	// maxWatchedKeys limits the keys that a tablet has named. The oldest is dropped.
	maxWatchedKeys = 1024
)

// Exchange is the state of one end of a connection. It is not safe for concurrent use.
type Exchange struct {
	set        *statement.Set
	self, peer statement.Device
	// isLeader marks the one connection to the peer on which this node announces. The others only answer.
	isLeader bool
	// announcedCount is how many of the set's changes a relay has been told of.
	announcedCount int
	// announced has the last serial number that was listed for each key, unless both ends are relays.
	announced map[statement.Key]uint64
	// watchedKeys are those that a tablet has listed. It is told of their changes.
	watchedKeys []statement.Key

	needsDigest, needsSummary bool
	pendingBuckets            []int
	pendingKeys               []statement.Key
	pendingStatements         []*statement.Statement
}

// New returns an exchange that only answers, until Lead.
func New(set *statement.Set, self, peer statement.Device) *Exchange {
	return &Exchange{set: set, self: self, peer: peer}
}

func (e *Exchange) isBetweenRelays() bool { return e.self.IsRelay && e.peer.IsRelay }

// Lead makes e the connection on which this node announces to the peer. Update must follow.
func (e *Exchange) Lead() {
	if !e.isLeader {
		e.isLeader, e.announcedCount = true, e.set.CountChanges()
		e.needsDigest = e.isBetweenRelays() && e.announcedCount > 0
	}
}

// Update queues the announcements that a change of the set or of neighbours calls for. neighbours are the devices
// to which this tablet is connected, or for which it waits. It asks for their statements, so that it is not held to replaced ones.
func (e *Exchange) Update(neighbours []string) {
	if e.isBetweenRelays() || e.set.CountChanges() == 0 {
		return
	}
	e.announceKeys(e.watchedKeys, false)
	switch {
	case !e.isLeader:
		return
	case e.peer.IsRelay:
		e.announceKeys(append(e.set.ListRelevantKeys(e.self.Name), statement.InventoryKey(e.self.Name)), false)
	default:
		e.announceKeys(e.set.ListRelevantKeys(e.peer.Name), false)
	}
	for _, name := range neighbours {
		e.announceKeys([]statement.Key{statement.GrantKey(name), statement.DepartureKey(name)}, true)
	}
}

func (e *Exchange) announceKeys(keys []statement.Key, includesAbsent bool) {
	for _, key := range keys {
		serial := e.set.Get(key).GetSerial()
		if previous, isAnnounced := e.announced[key]; serial != previous || includesAbsent && !isAnnounced {
			if e.announced == nil {
				e.announced = map[statement.Key]uint64{}
			}
			e.announced[key], e.pendingKeys = serial, append(e.pendingKeys, key)
		}
	}
}

// Handle queues the answers to m. The caller adds m.Statements to the set. An error ends the connection.
func (e *Exchange) Handle(m *Message) error {
	switch {
	case m.Kind == kindDigest && e.isBetweenRelays():
		e.needsSummary = e.needsSummary || m.digests[0] != e.computeDigest()
	case m.Kind == kindSummary && e.isBetweenRelays():
		for bucket, digest := range e.set.GetSummary() {
			if digest != m.digests[bucket] && !slices.Contains(e.pendingBuckets, bucket) {
				e.pendingBuckets = append(e.pendingBuckets, bucket)
			}
		}
	case m.Kind == kindVersions:
		for _, listed := range m.versions {
			e.handleVersion(listed)
		}
	}
	if len(e.pendingKeys)+len(e.pendingStatements) > maxPendingCount {
		return errors.New("the peer does not read the statements that it asks for")
	}
	return nil
}

func (e *Exchange) handleVersion(listed version) {
	key, own := listed.key, e.set.Get(listed.key)
	isDescriptor := key.Kind == statement.KindDescriptor
	if key.Kind < statement.KindDescriptor || key.Kind > statement.KindInventory {
		return
	}
	if !e.peer.IsRelay && !isDescriptor && !slices.Contains(e.watchedKeys, key) {
		e.watchedKeys = append(e.watchedKeys[max(0, len(e.watchedKeys)+1-maxWatchedKeys):], key)
	}
	switch {
	case listed.serial > own.GetSerial():
		e.pendingKeys = append(e.pendingKeys, key)
	case listed.serial == own.GetSerial():
	case e.peer.IsRelay || !isDescriptor || slices.Contains(e.set.ListRelevantKeys(e.peer.Name), key):
		e.pendingStatements = append(e.pendingStatements, own)
	}
}

func (e *Exchange) computeDigest() (digest uint64) {
	for _, bucketDigest := range e.set.GetSummary() {
		digest ^= bucketDigest
	}
	return digest
}

func (e *Exchange) hasUnannouncedChanges() bool {
	return e.isLeader && e.peer.IsRelay && e.announcedCount < e.set.CountChanges()
}

// IsPending reports whether TakeFrame may have a frame.
func (e *Exchange) IsPending() bool {
	return e.needsDigest || e.needsSummary || len(e.pendingBuckets)+len(e.pendingKeys)+len(e.pendingStatements) > 0 || e.hasUnannouncedChanges()
}

// TakeFrame returns the next frame for the peer, or nil.
func (e *Exchange) TakeFrame() []byte {
	for len(e.pendingKeys) == 0 && (len(e.pendingBuckets) > 0 || e.hasUnannouncedChanges()) {
		var listed []*statement.Statement
		if len(e.pendingBuckets) > 0 {
			listed, e.pendingBuckets = e.set.ListBucket(e.pendingBuckets[0]), e.pendingBuckets[1:]
		} else {
			end := min(e.set.CountChanges(), e.announcedCount+maxVersionsPerFrame)
			listed, e.announcedCount = e.set.ListChanges(e.announcedCount, end), end
		}
		for _, current := range listed {
			e.pendingKeys = append(e.pendingKeys, current.Key)
		}
	}
	var m Message
	switch {
	case e.needsDigest:
		m, e.needsDigest = Message{Kind: kindDigest, digests: []uint64{e.computeDigest()}}, false
	case e.needsSummary:
		summary := e.set.GetSummary()
		m, e.needsSummary = Message{Kind: kindSummary, digests: summary[:]}, false
	case len(e.pendingStatements) > 0:
		m.Kind = KindStatements
		m.Statements, e.pendingStatements = takeStatements(e.pendingStatements)
	case len(e.pendingKeys) > 0:
		count := min(len(e.pendingKeys), maxVersionsPerFrame)
		for _, key := range e.pendingKeys[:count] {
			m.versions = append(m.versions, version{key, e.set.Get(key).GetSerial()})
		}
		m.Kind, e.pendingKeys = kindVersions, e.pendingKeys[count:]
	default:
		e.pendingKeys, e.pendingStatements = nil, nil
		return nil
	}
	return m.Encode()
}
