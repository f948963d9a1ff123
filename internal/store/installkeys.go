package store

import (
	"bytes"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/index"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/state"
)

// maxSupersededCount limits keyMerger.superseded to 8 MiB.
const maxSupersededCount = 1 << 20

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

// keyMerger is the part of an Installation that prepares the changes of keys.
type keyMerger struct {
	// scanner is at nextKey, the first local key after key. It is nil after discard.
	scanner      *Scanner
	nextKey      []byte
	nextVersions []Entry
	// key is the current key. local has its local versions that the peer's have not passed, the lowest last.
	key   []byte
	local []Entry
	// result describes the versions of key that are live after the merge, so far. isLastSuspect describes the highest.
	result        mergedSet
	isLastSuspect bool
	// hasRemovals says that a local version of some key is superseded.
	hasRemovals bool
	// superseded has sorted hashes of the versions that local blocks after the base supersede. It
	// stands in for the context where a version has no dot, or one that the context may not count.
	superseded []uint64
	seed       maphash.Seed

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

func (m *keyMerger) hashVersion(key []byte, version block.Version) uint64 {
	return maphash.Bytes(m.seed, key) ^ maphash.Comparable(m.seed, version)
}

func (in *Installation) startKeys() (err error) {
	s, m := in.store, &in.keys
	m.states, m.values, m.seed = s.index.NewRun("snapshot-state"), s.index.NewRun("snapshot-values"), maphash.MakeSeed()
	// The scanner must not be older than a local write that the loop below misses.
	if m.scanner, err = s.NewScanner(nil, nil); err != nil {
		return err
	}
	if !in.hasAllLegacy || len(in.start.Forks) > 0 {
		err = s.visitLogBackward(Range{First: in.BaseEnd, End: s.View().End}, mergelog.DecodeKeys, func(source *LogPack, index int) bool {
			for _, operation := range source.Blocks[index].Operations {
				for _, version := range operation.Supersedes {
					m.superseded = append(m.superseded, m.hashVersion(operation.Key, version))
				}
			}
			return len(m.superseded) < maxSupersededCount
		})
		slices.Sort(m.superseded)
	}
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
	if last := len(m.local) - 1; last >= 0 && m.local[last].Version == theirs.Version {
		m.local = m.local[:last]
		in.recordLiveVersion(theirs.Dot)
		return nil
	}
	if isNew, err := in.isNew(theirs); !isNew {
		return err
	}
	if theirs.Content == nil {
		return fmt.Errorf("%w: version %s of key %.64q", ErrMissingContent, theirs.Version, theirs.Key)
	}
	in.recordLiveVersion(theirs.Dot)
	m.result.hasPeerOnly = true
	m.indexKey = keyspace.AppendVersionKey(m.indexKey[:0], keyspace.State, m.key, theirs.Version)
	m.buffer = Entry{Dot: theirs.Dot, Position: in.start.End, Operation: state.InstalledOperation, Deleted: theirs.Deleted}.AppendValue(m.buffer[:0])
	m.states.Put(m.indexKey, m.buffer)
	m.indexKey[0], m.buffer = keyspace.Value, theirs.Content.AppendValue(m.buffer[:0])
	m.values.Put(m.indexKey, m.buffer)
	return nil
}

// recordLiveVersion takes the next version of the result. A superseded version is never the winner, since its successor is later.
func (in *Installation) recordLiveVersion(dot block.Dot) {
	m := &in.keys
	m.result.hasSuspect, m.isLastSuspect = m.result.hasSuspect || m.isLastSuspect, in.start.IsSuspect(dot)
}

// isNew reports whether a version that is not live here has never been merged here.
func (in *Installation) isNew(theirs SnapshotVersion) (bool, error) {
	m := &in.keys
	if theirs.Version == (block.Version{}) || len(in.addedHeads) == 0 {
		return false, nil
	}
	if in.start.End == 0 {
		return true, nil
	}
	if in.start.IsSuspect(theirs.Dot) {
		_, isSuperseded := slices.BinarySearch(m.superseded, m.hashVersion(m.key, theirs.Version))
		if isSuperseded || theirs.Content == nil || theirs.Dot.IsLegacy() && in.hasAllLegacy {
			return false, nil
		}
		// Only a later version can have superseded it, and m.local has those.
		if len(m.local) > 0 {
			if isMerged, err := in.store.state.HasHashPrefix(theirs.Version.HashPrefix); isMerged || err != nil {
				return false, err
			}
		}
	}
	isCovered, err := in.store.CoversDot(theirs.Dot, theirs.Version.HashPrefix)
	return !isCovered && err == nil, err
}

func (in *Installation) startKey(key []byte) (err error) {
	m := &in.keys
	if err := in.finishKey(); err != nil {
		return err
	}
	m.key = append(m.key[:0], key...)
	for stepCount := 1; m.nextKey != nil && bytes.Compare(m.nextKey, key) <= 0 && err == nil; stepCount++ {
		if bytes.Equal(m.nextKey, key) {
			m.local = append(m.local, m.nextVersions...)
		} else {
			in.passUnlistedKey()
		}
		if stepCount == maxScanSteps && !in.start.IsInexact {
			m.scanner.SkipBelow(key)
		}
		m.nextKey, m.nextVersions, err = m.scanner.Next()
	}
	return err
}

func (in *Installation) passUnlistedKey() {
	in.isInexact = in.isInexact || in.start.IsInexact && in.start.HasSuspectConflict(in.keys.nextVersions)
}

func (in *Installation) finishKey() error {
	m := &in.keys
	for len(m.local) > 0 {
		if err := in.passLocalVersion(); err != nil {
			return err
		}
	}
	in.isInexact = in.isInexact || in.isUncertain(m.result)
	m.result, m.isLastSuspect = mergedSet{}, false
	return nil
}

func (in *Installation) finishKeys() error {
	m, err := &in.keys, in.finishKey()
	for err == nil && m.nextKey != nil && in.start.IsInexact && !in.isInexact {
		in.passUnlistedKey()
		m.nextKey, m.nextVersions, err = m.scanner.Next()
	}
	return err
}

// passLocalVersion takes a version that the peer does not have. If the peer has merged its block, it is superseded.
func (in *Installation) passLocalVersion() error {
	m := &in.keys
	entry := m.local[len(m.local)-1]
	m.local = m.local[:len(m.local)-1]
	isSuperseded, err := in.isMergedByPeer(entry.Dot, entry.Version.HashPrefix, entry.Position, entry.IsInstalled())
	if !isSuperseded {
		in.recordLiveVersion(entry.Dot)
		m.result.hasLocalOnly = true
		return err
	}
	m.indexKey, m.hasRemovals = keyspace.AppendVersionKey(m.indexKey[:0], keyspace.State, m.key, entry.Version), true
	m.states.Put(m.indexKey, nil)
	m.indexKey[0] = keyspace.Value
	m.values.Put(m.indexKey, nil)
	return err
}
