package query

import (
	"context"
	"errors"
	"math"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/norvane/dagkv/internal/store"
)

// ErrMemory is a live query whose keys exceed the budget.
var ErrMemory = errors.New("the results of the live queries have reached their memory limit; narrow the query or set a limit")

// fullRoundOverhead is the cost of a full round besides its result, in reads of one key.
const fullRoundOverhead = 64

// Live has the keys of the result that a consumer holds. It proceeds in rounds, each of which reads one view.
// A full round reads the whole result, and any other only the keys that the log has changed. One goroutine uses it.
type Live struct {
	selection Selection
	limit     int
	memory    *semaphore.Weighted
	members   map[string]member
	// The members are the result at log position end of timeline, except for keys that have changed since. end is 0 if a full round is due.
	timeline, end uint64
	roundCount    uint64
}

type member struct {
	digest uint64
	// round is the last one that has read the key.
	round uint64
}

// NewLive returns a live query of the first limit documents of selection, or of all if that is 0.
func NewLive(selection Selection, limit int, memory *semaphore.Weighted) *Live {
	return &Live{selection: selection, limit: limit, memory: memory, members: make(map[string]member)}
}

// Close releases the memory of the members.
func (l *Live) Close() {
	for key := range l.members {
		l.removeMember(key)
	}
}

func (l *Live) removeMember(key string) {
	delete(l.members, key)
	l.memory.Release(int64(entryOverheadBytes + len(key)))
}

// IsCurrent reports whether the members are the result at log position end of timeline.
func (l *Live) IsCurrent(timeline, end uint64) bool {
	return l.end > 0 && l.timeline == timeline && l.end >= end
}

// Round reads one scanner. It changes nothing until Record or Finish, so the caller may discard it.
type Round struct {
	*Reader
	live   *Live
	number uint64
	isFull bool
	// keys are the unread ones that have changed up to log position next. next is 0 before they are listed.
	keys       []string
	next       uint64
	matchCount int
	// keyBytes is the part of Set.keyListMemory that keys has.
	keyBytes int64
}

// NewRound must precede the opening of the scanner. The caller closes the round.
func (l *Live) NewRound(x *Index) *Round {
	l.roundCount++
	reader := x.NewReader(l.selection, l.limit)
	return &Round{Reader: reader, live: l, number: l.roundCount, isFull: l.end == 0 || l.timeline != reader.timeline}
}

// Close releases the round's memory. r may be nil.
func (r *Round) Close() {
	if r != nil {
		r.Reader.Close()
		r.releaseKeys()
	}
}

func (r *Round) releaseKeys() {
	r.index.set.keyListMemory.Release(r.keyBytes)
	r.keys, r.keyBytes = nil, 0
}

// reserveKeys reports whether the round may hold its keys while its consumer pauses.
func (r *Round) reserveKeys() bool {
	sizeBytes := 0
	for _, key := range r.keys {
		sizeBytes += entryOverheadBytes + len(key)
	}
	if sizeBytes > unbudgetedKeyBytes {
		if !r.index.set.keyListMemory.TryAcquire(int64(sizeBytes)) {
			return false
		}
		r.keyBytes = int64(sizeBytes)
	}
	return true
}

// ReadMatch returns the next key that the caller must pass to Record, or the zero Match at the end.
func (r *Round) ReadMatch(ctx context.Context, scanner *store.Scanner) (Match, error) {
	if r.end = scanner.GetEnd(); !r.isFull {
		match, err := r.readChange(ctx, scanner)
		// Under a limit, a change can also make another document enter or leave.
		if r.isFull = r.isFull || r.live.limit > 0 && match.Key != ""; !r.isFull || err != nil {
			return match, err
		}
		r.releaseKeys()
	}
	if r.next = r.end; r.live.limit > 0 && r.matchCount == r.live.limit {
		return Match{}, nil
	}
	match, err := r.Reader.ReadMatch(ctx, scanner)
	if err == nil {
		r.matchCount++
	}
	return match, err
}

// getMaxChangeCount returns the number of changed keys or blocks above which a full round is cheaper, so that no backlog raises the cost of a round beyond that.
// A full round also reads the changes that the index lacks, so there is no such number unless the index has at least half of the blocks.
func (r *Round) getMaxChangeCount() uint64 {
	if 2*r.index.table.getIndexedEnd(r.timeline) < r.live.end+r.end {
		return math.MaxUint64
	}
	return uint64(len(r.live.members)) + fullRoundOverhead
}

// readChange sets isFull if the log cannot tell the changes, they are too many, or their keys do not fit the budget.
func (r *Round) readChange(ctx context.Context, scanner *store.Scanner) (_ Match, err error) {
	if source := &r.index.set.config.Source; r.next == 0 {
		maxCount := r.getMaxChangeCount()
		r.keys, r.next, err = source.listChangedKeys(r.index.definition.Prefix, r.live.end, r.end, maxCount)
		exceedsMaxCount := r.next > r.live.end && max(r.next-r.live.end, uint64(len(r.keys))) > maxCount
		if r.isFull = err != nil || exceedsMaxCount || source.GetTimeline() != r.timeline || !r.reserveKeys(); r.isFull {
			return Match{}, nil
		}
	}
	for len(r.keys) > 0 {
		key := r.keys[0]
		r.keys = r.keys[1:]
		match, found, err := r.readKey(ctx, scanner, key)
		if match.Key == "" || !r.live.selection.contains(found.sortKey) {
			match = Match{Key: key}
		}
		if match.Digest != r.live.members[key].digest || err != nil {
			return match, err
		}
	}
	return Match{}, nil
}

// Record takes a key of ReadMatch and its digest, and reports whether the consumer must get it.
func (r *Round) Record(key string, digest uint64) (isChanged bool, err error) {
	l := r.live
	previous, isMember := l.members[key]
	if digest == 0 {
		if isMember {
			l.removeMember(key)
		}
		return isMember, nil
	}
	if !isMember && !l.memory.TryAcquire(int64(entryOverheadBytes+len(key))) {
		return false, ErrMemory
	}
	l.members[key] = member{digest, r.number}
	return previous.digest != digest, nil
}

// Finish follows the end of ReadMatch. It returns further keys that have left the result, and whether the members are then the result of one view.
func (r *Round) Finish() (removedKeys []string, isConsistent bool) {
	l := r.live
	if r.isFull {
		for key, kept := range l.members {
			if kept.round != r.number {
				removedKeys = append(removedKeys, key)
				l.removeMember(key)
			}
		}
	}
	slices.Sort(removedKeys)
	l.timeline, l.end = r.timeline, r.next
	return removedKeys, r.next == r.end
}

// Interrupt follows a round that has failed, and makes the next one full.
func (l *Live) Interrupt() { l.end = 0 }
