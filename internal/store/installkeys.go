package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/index"
	"github.com/norvane/dagkv/internal/store/frontier"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/state"
)

// maxScanSteps is how many local keys an installation passes before it seeks, so that a small snapshot reads little of the state.
const maxScanSteps = 8

// ErrMissingContent is a version of a snapshot that is new here, and came without its content.
var ErrMissingContent = errors.New("a snapshot omits the content of a version that this replica lacks")

// SnapshotVersion is one live version of a key at a peer.
type SnapshotVersion struct {
	Key []byte
	// Version is zero if the peer has no version of Key.
	Version block.Version
	Dot     block.Dot
	Deleted bool
	// Content is nil if the receiver is known to have merged the version's block.
	Content *Content
}

// markerContent makes a deleted version a marker. No tombstone has a value, so the encodings of chunks need no further field.
var markerContent = Content{Value: []byte{0}}

// MakeSnapshotMarker returns the form in which the marker entry of key travels.
func MakeSnapshotMarker(key []byte, entry Entry) SnapshotVersion {
	return SnapshotVersion{Key: key, Version: entry.Version, Dot: entry.Dot, Deleted: true, Content: &markerContent}
}

// IsMarker reports whether v is the marker of a purge, and so no version.
func (v SnapshotVersion) IsMarker() bool {
	return v.Deleted && v.Content != nil && len(v.Content.Value) > 0
}

// keyMerger is the part of an Installation that prepares the changes of keys.
type keyMerger struct {
	// scanner is at nextKey, the first local key after key, and includes markers. It is nil after discard.
	scanner      *Scanner
	nextKey      []byte
	nextVersions []Entry
	// key is the current key. local has its local versions that the peer's have not passed, the lowest last.
	key   []byte
	local []Entry
	// lastMarker is the version of the greatest local marker of key, or zero.
	lastMarker block.Version
	// hasRemovals says that a local version of some key is superseded, and hasAdditions that a version of the peer is new.
	hasRemovals, hasAdditions bool
	// hasSharedLegacy says that both sides have a format 1 version of key, and hasNewLegacyConflict that
	// a later one was added beside such a version.
	hasSharedLegacy, hasNewLegacyConflict bool
	// unexplainedWriter, unless it is 0, wrote a removed version of key that no version of the peer so far can have superseded.
	unexplainedWriter block.Writer
	// peerHasCollectedPurges is set by RecordSharedPurges.
	peerHasCollectedPurges bool

	states, values   *index.Run
	indexKey, buffer []byte
}

func (m *keyMerger) discard() {
	if m.scanner != nil {
		_ = m.scanner.Close() // Add has reported a failed read.
		m.scanner = nil
	}
	m.states.Discard()
	m.values.Discard()
}

func (in *Installation) startKeys() (err error) {
	s, m := in.store, &in.keys
	m.states, m.values = s.index.NewRun("snapshot-state"), s.index.NewRun("snapshot-values")
	// The scanner must not be older than a local write that readTail misses.
	if m.scanner, err = s.NewScanner(nil, nil); err != nil {
		return err
	}
	m.scanner.IncludeMarkers(0)
	if !in.plan.hasAllLegacy || in.plan.isWhole || in.start.IsInexact() {
		err = in.readTail()
	}
	in.plan.AdoptsPeer = in.plan.AdoptsPeer && in.tail.isComplete
	if err == nil {
		m.nextKey, m.nextVersions, err = m.scanner.Next()
	}
	return err
}

// Add takes the peer's next version. For each key that it names, the peer must name all its live versions. Keys and versions ascend.
func (in *Installation) Add(theirs SnapshotVersion) error {
	m := &in.keys
	if !bytes.Equal(theirs.Key, m.key) {
		if err := in.startKey(theirs.Key); err != nil {
			return err
		}
	}
	for len(m.local) > 0 && m.local[len(m.local)-1].Version.Compare(theirs.Version) < 0 {
		if err := in.passLocalVersion(); err != nil {
			return err
		}
	}
	if theirs.IsMarker() {
		m.unexplainedWriter = 0
		return in.addMarker(theirs)
	}
	if last := len(m.local) - 1; last >= 0 && m.local[last].Version == theirs.Version {
		m.local, m.hasSharedLegacy = m.local[:last], m.hasSharedLegacy || theirs.Dot.IsLegacy()
		return nil
	}
	if isNew, err := in.isNew(theirs); err != nil {
		return err
	} else if !isNew {
		return in.checkSkippedVersion(theirs)
	}
	if m.unexplainedWriter = 0; theirs.Content == nil {
		return fmt.Errorf("%w: version %s of key %.64q", ErrMissingContent, theirs.Version, theirs.Key)
	}
	m.hasAdditions, m.hasNewLegacyConflict = true, m.hasNewLegacyConflict || m.hasSharedLegacy
	m.indexKey = keyspace.AppendVersionKey(m.indexKey[:0], keyspace.State, m.key, theirs.Version)
	m.buffer = Entry{Dot: theirs.Dot, Position: in.start.End, Operation: state.InstalledOperation, Deleted: theirs.Deleted}.AppendValue(m.buffer[:0])
	m.states.Put(m.indexKey, m.buffer)
	m.indexKey[0], m.buffer = keyspace.Value, theirs.Content.AppendValue(m.buffer[:0])
	m.values.Put(m.indexKey, m.buffer)
	return nil
}

// isNew reports whether a version that is not live here belongs to the merged state.
func (in *Installation) isNew(theirs SnapshotVersion) (bool, error) {
	switch {
	case theirs.Version == block.Version{}, len(in.addedHeads) == 0 && !in.plan.isWhole, in.tail.supersedes(in.keys.key, theirs.Version):
		return false, nil
	case in.start.End == 0, in.plan.AdoptsPeer:
		return true, nil
	}
	isMerged, err := in.isMergedLocally(theirs)
	in.differsFromPeer = in.differsFromPeer || isMerged
	return !isMerged && err == nil, err
}

// isMergedLocally reports whether this replica is known to have merged the block of a version that is not live here.
func (in *Installation) isMergedLocally(theirs SnapshotVersion) (bool, error) {
	if in.start.isSuspect(theirs.Dot) {
		if theirs.Content == nil || theirs.Dot.IsLegacy() && in.plan.hasAllLegacy {
			return true, nil
		}
		// Without purges, only a later version can have superseded it, and keys.local has those.
		if len(in.keys.local) > 0 || in.start.Purges.Exist() {
			if isMerged, err := in.store.state.HasHashPrefix(theirs.Version.HashPrefix); isMerged || err != nil {
				return isMerged, err
			}
			in.hasGuessed = in.hasGuessed || !in.tail.isComplete && !in.start.recognizesBlock(theirs.Dot)
		}
	}
	isCovered, err := in.store.CoversDot(theirs.Dot, theirs.Version.HashPrefix)
	if isCovered || err != nil || in.start.isSuspect(theirs.Dot) {
		return isCovered, err
	}
	// The comparison of the contexts misses this fork if the peer has pruned the block that has the dot of the last local one.
	entry, err := in.store.FindContextEntry(theirs.Dot.Writer)
	if err == nil && entry.Count == theirs.Dot.Sequence {
		err = in.markFork(theirs.Dot.Writer)
	}
	return false, err
}

// RecordSharedPurges says that all versions for Add are live in one exact state, which has every purge that this replica had collected
// when StartInstallation returned. A local purge that has superseded one of them then has a marker here.
func (in *Installation) RecordSharedPurges() { in.keys.peerHasCollectedPurges = true }

// checkSkippedVersion takes a version of the peer that is neither live nor new here. Without a collected purge that the peer lacks, a replica that has
// merged its block has a later version or marker of the key. Otherwise the local count stands for another block with that dot.
func (in *Installation) checkSkippedVersion(theirs SnapshotVersion) error {
	if theirs.Version == (block.Version{}) {
		return nil
	}
	entry, err := in.store.FindContextEntry(theirs.Dot.Writer)
	// The scanner may lack the effects of blocks that merged after the start.
	wasCounted := !in.start.isSuspect(theirs.Dot) && entry.Covers(theirs.Dot, theirs.Version.HashPrefix) && entry.Position < in.start.End
	switch {
	case err != nil:
	case !wasCounted:
		in.keys.unexplainedWriter = 0
	case len(in.keys.local) > 0, in.keys.lastMarker.Compare(theirs.Version) > 0:
	case !in.mayLackSuccessor(theirs.Version) && theirs.Version.Time < block.MaxTime:
		return in.markFork(theirs.Dot.Writer)
	}
	return err
}

// markFork records a fork that the peer's versions show, and returns the error that ends the installation.
func (in *Installation) markFork(writer block.Writer) error {
	return cmp.Or(in.store.MarkForks(Forks{{Writer: writer}}), in.store.Sync(), ErrSnapshotOutdated)
}

func (in *Installation) startKey(key []byte) (err error) {
	m := &in.keys
	if err := in.passKeysBelow(key); err != nil {
		return err
	}
	if m.key, m.hasSharedLegacy, m.lastMarker = append(m.key[:0], key...), false, (block.Version{}); bytes.Equal(m.nextKey, key) {
		m.loadNextVersions()
		m.nextKey, m.nextVersions, err = m.scanner.Next()
	}
	return err
}

// loadNextVersions copies nextVersions to local and lastMarker.
func (m *keyMerger) loadNextVersions() {
	for _, entry := range m.nextVersions {
		if !entry.Purged {
			m.local = append(m.local, entry)
		} else if entry.Version.Compare(m.lastMarker) > 0 {
			m.lastMarker = entry.Version
		}
	}
}

// passKeysBelow finishes the current key, and passes the local keys below end, or all if that is nil.
// A difference omits the keys that have not changed. A listing omits those of which the peer has no version.
func (in *Installation) passKeysBelow(end []byte) (err error) {
	m := &in.keys
	for stepCount := 1; err == nil; stepCount++ {
		for len(m.local) > 0 && err == nil {
			err = in.passLocalVersion()
		}
		if err == nil && m.unexplainedWriter != 0 {
			return in.markFork(m.unexplainedWriter)
		}
		if err != nil || m.nextKey == nil || end == nil && !in.isListing() || end != nil && bytes.Compare(m.nextKey, end) >= 0 {
			break
		}
		if in.isListing() {
			m.key = append(m.key[:0], m.nextKey...)
			m.loadNextVersions()
		} else if stepCount == maxScanSteps {
			m.scanner.SkipBelow(end)
		}
		m.nextKey, m.nextVersions, err = m.scanner.Next()
	}
	return err
}

// passLocalVersion takes a version that the peer does not have. If the peer has merged its block, it is superseded.
func (in *Installation) passLocalVersion() error {
	m := &in.keys
	entry := m.local[len(m.local)-1]
	m.local = m.local[:len(m.local)-1]
	isSuperseded, err := in.isMergedByPeer(entry.Dot, entry.Version.HashPrefix, entry.Position)
	if !isSuperseded {
		in.differsFromPeer = in.differsFromPeer || entry.Position < in.BaseEnd
		in.hasGuessed = in.hasGuessed || in.Lineage != frontier.Exact && in.start.Forks.IsAmbiguous(entry.Dot)
		return err
	}
	// A marker or a later version that is not merged here must follow. Otherwise the peer counts another block with this dot.
	// Times stop growing at block.MaxTime.
	if !in.mayOmitSuccessor(entry.Version) && !in.start.isSuspect(entry.Dot) && entry.Version.Time < block.MaxTime {
		m.unexplainedWriter = entry.Dot.Writer
	}
	m.indexKey, m.hasRemovals = keyspace.AppendVersionKey(m.indexKey[:0], keyspace.State, m.key, entry.Version), true
	m.states.Put(m.indexKey, nil)
	m.indexKey[0] = keyspace.Value
	m.values.Put(m.indexKey, nil)
	return err
}
