package layer

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"math/bits"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/layerfile"
	"github.com/norvane/dagkv/internal/names"
	"github.com/norvane/dagkv/internal/store"
)

// maxLoggedNames limits the memory of cutter.logged. A cut with more compares the whole state.
const maxLoggedNames = 1 << 19

// cutter builds the layer from the top of its stack to a pinned view, as the difference of the two states.
// It compares only the keys that the log has changed, if the log has every change.
type cutter struct {
	*output
	pin     *store.Pin
	scanner *store.Scanner
	names   *store.NameReader
	// liveKey and liveEntries are the last results of scanner. liveKey is empty before the first, and nil at the end.
	liveKey     []byte
	liveEntries []store.Entry

	// logged has, in key order, the remaining versions that the blocks since the previous cut have written or superseded.
	logged  []loggedName
	usesLog bool
}

type loggedName struct {
	key string
	names.Superseded
}

// makeCutHeader describes the layer from a cut to pin, without its context and its model. intervalCount is the work since that cut.
func makeCutHeader(from *Cut, pin *store.Pin, intervalCount, runID uint64, now time.Time) layerfile.Header {
	view := pin.View
	to := layerfile.Cut{Number: max(1, intervalCount), Time: max(uint64(max(0, now.UnixMilli())), from.Time+1)}
	if !from.IsEmpty() {
		// The most aligned number of the skipped ones keeps the levels that a builder without lag would have reached.
		last := from.Number + max(1, intervalCount)
		to.Number = last &^ (1<<(bits.Len64(last^from.Number)-1) - 1)
	}
	// The run and the time tell apart the cuts that have the same heads.
	digest := view.Digest()
	to.ID = block.Hash(sha256.Sum256(codec.AppendUints(slices.Concat(from.ID[:], digest[:]), runID, to.Time))).ID()
	return layerfile.Header{
		Genesis: view.Genesis, FromCut: from.Cut, ToCut: to, From: from.Heads, FromBlockCount: from.BlockCount,
		Heads: store.ListLinks(view.Heads), BlockCount: view.BlockCount, HasDotless: view.HasDotless(),
		Claims: view.Purges.Claims, Collected: view.Purges.Collected,
	}
}

var errStateBehind = errors.New("the store counts fewer blocks of a writer than the newest layer does")

// subtractContext returns the entries of the pinned context that differ from earlier.
func subtractContext(pin *store.Pin, earlier []layerfile.ContextEntry) (changed []layerfile.ContextEntry, err error) {
	err = pin.VisitContext(0, func(entry store.ContextEntry) bool {
		current, previous := layerfile.ContextEntry{Writer: entry.Writer, Count: entry.Count, Check: entry.Check}, layerfile.ContextEntry{}
		if len(earlier) > 0 && earlier[0].Writer == entry.Writer && earlier[0].Count <= entry.Count {
			previous, earlier = earlier[0], earlier[1:]
		}
		if current != previous && current.Count > 0 {
			changed = append(changed, current)
		}
		return len(changed) <= layerfile.MaxWriterCount
	})
	switch {
	case err != nil:
	case len(changed) > layerfile.MaxWriterCount:
		err = block.ErrTooLarge
	case len(earlier) > 0:
		err = errStateBehind
	}
	return changed, err
}

// isExplainedByLog reports whether the blocks between two views of one run are their only difference.
func isExplainedByLog(earlier, later *store.View) bool {
	return earlier.Generation == later.Generation && earlier.SnapshotCount == later.SnapshotCount &&
		earlier.CorrectionCount == later.CorrectionCount && earlier.Purges.CollectedEnd == later.Purges.CollectedEnd
}

// readLog sets usesLog if it can read the blocks from log position first on.
func (c *cutter) readLog(source *store.Store, first uint64) {
	for position := first; position < c.pin.View.End; {
		pack, err := source.ReadPack(position, store.DecodeKeys)
		if err != nil || len(c.logged) > maxLoggedNames {
			c.logged = nil
			return
		}
		for ; position < min(pack.Range().End, c.pin.View.End); position++ {
			content, hash := &pack.Blocks[position-pack.First], &pack.Hashes()[position-pack.First]
			for i, operation := range content.Operations {
				key, hasOwnDot := string(operation.Key), !content.IsCarrier() && !content.Dot.IsLegacy()
				c.logged = append(c.logged, loggedName{key, names.Superseded{Name: names.Make(content.GetVersion(i, hash)), MayBeShort: hasOwnDot}})
				for _, version := range operation.Supersedes {
					c.logged = append(c.logged, loggedName{key, names.Superseded{Name: names.Make(version)}})
				}
			}
		}
	}
	slices.SortFunc(c.logged, func(a, b loggedName) int { return cmp.Or(cmp.Compare(a.key, b.key), a.Compare(b.Name)) })
	c.usesLog = true
}

func (c *cutter) openReaders() (err error) {
	if c.names, err = c.pin.NewNameReader(); err != nil {
		return err
	}
	if c.scanner, err = c.pin.NewScanner(nil); err == nil {
		c.liveKey = []byte{}
		c.scanner.IncludeMarkers(c.pin.FirstMarker)
	}
	return err
}

func (c *cutter) close() {
	// Each failed read has been reported.
	if c.scanner != nil {
		_ = c.scanner.Close()
	}
	if c.names != nil {
		_ = c.names.Close()
	}
	_ = c.pin.Close()
}

// findNextKey returns the next key that may have changed, or nil. The scanner is then at that key or after it.
func (c *cutter) findNextKey() (key []byte, err error) {
	if c.usesLog {
		if len(c.logged) == 0 {
			return nil, nil
		}
		if key = []byte(c.logged[0].key); c.liveKey != nil && bytes.Compare(c.liveKey, key) < 0 {
			c.scanner.SkipBelow(key)
			c.liveKey, c.liveEntries, err = c.scanner.Next()
		}
		return key, err
	}
	if c.liveKey != nil && bytes.Compare(c.liveKey, c.key.Key) <= 0 {
		if c.liveKey, c.liveEntries, err = c.scanner.Next(); err != nil {
			return nil, err
		}
	}
	if key, err = c.findKeyAfter(c.key.Key); key == nil || c.liveKey != nil && bytes.Compare(c.liveKey, key) < 0 {
		key = c.liveKey
	}
	return key, err
}

func (c *cutter) addNextKey() (isDone bool, err error) {
	key, err := c.findNextKey()
	if key == nil || err != nil {
		return true, err
	}
	c.startKey(key)
	key = c.key.Key
	from, err := c.find(key, len(c.stack))
	if err != nil {
		return false, err
	}
	var entries []store.Entry
	if bytes.Equal(c.liveKey, key) {
		entries, _ = store.RemoveNamed(c.liveEntries, func(version block.Version) bool { return c.names.IsNamed(key, version) })
	}
	isUnchanged := len(entries) == len(from.Versions)
	for _, entry := range slices.Backward(entries) {
		// A carrier changes the dot of a version, and may bring its author.
		index, wasLive := slices.BinarySearchFunc(from.Versions, entry.Version, compareVersion)
		isKept := wasLive && from.Versions[index].Dot == entry.Dot && from.Versions[index].Origin == entry.Origin
		c.key.Versions = append(c.key.Versions, layerfile.Version{
			Version: entry.Version, Dot: entry.Dot, Origin: entry.Origin, IsDeleted: entry.Deleted, IsPurged: entry.Purged, IsKept: isKept,
		})
		isUnchanged = isUnchanged && isKept
	}
	if c.usesLog || !isUnchanged {
		err = c.describeSuperseded(from)
	}
	if err = cmp.Or(err, c.names.GetError()); err != nil || isUnchanged && c.key.Names.IsEmpty() {
		return false, err
	}
	baseIndex := chooseBase(from.Versions, &c.key)
	return false, c.writer.Add(&c.key, func(index int) error {
		version := &c.key.Versions[index]
		if version.IsKept || version.IsPurged {
			return nil
		}
		content, err := c.readContent(entries, index)
		if version.Author = content.Author; err != nil || version.IsDeleted {
			return err
		}
		return c.encodeValue(version, content.Value, from, baseIndex)
	})
}

// readContent reads version index of the current key, which has the descending entries.
func (c *cutter) readContent(entries []store.Entry, index int) (store.Content, error) {
	return c.scanner.ReadContent(entries[len(entries)-1-index])
}

// describeSuperseded sets Replaced and Names of the current key.
func (c *cutter) describeSuperseded(from keyState) (err error) {
	var superseded []names.Superseded
	var stored names.Set
	if c.usesLog {
		superseded = c.takeLoggedNames()
	} else if superseded, stored, err = c.readStoredNames(from); err != nil {
		return err
	}
	findName := func(version block.Version) (int, bool) {
		return slices.BinarySearchFunc(superseded, names.Make(version), func(a names.Superseded, b names.Name) int { return a.Compare(b) })
	}
	isOmitted := make([]bool, len(superseded))
	for _, version := range from.Versions {
		index, isNamed := findName(version.Version)
		if isNamed {
			isOmitted[index] = true
		}
		// After a change of the builder, a version may be absent because this store has never had it.
		if _, isLive := slices.BinarySearchFunc(c.key.Versions, version.Version, compareVersion); !isLive && (isNamed || c.names.IsNamed(c.key.Key, version.Version)) {
			c.key.Replaced = append(c.key.Replaced, layerfile.MakeCheck(version.Version))
		}
	}
	for _, version := range c.key.Versions {
		if index, isNamed := findName(version.Version); isNamed {
			isOmitted[index] = true
		}
	}
	remaining, fromGreatest := superseded[:0], names.Make(from.GetGreatest())
	for i, version := range superseded {
		if version.MayBeShort = version.MayBeShort && version.Compare(fromGreatest) >= 0; !isOmitted[i] {
			remaining = append(remaining, version)
		}
	}
	c.key.Names.Join(names.Describe(remaining, c.key.GetGreatest()))
	c.key.Names.Join(stored)
	c.key.Names.TrimLayer()
	return nil
}

// takeLoggedNames removes the current key from logged, and returns its distinct names in ascending order.
func (c *cutter) takeLoggedNames() (versions []names.Superseded) {
	for ; len(c.logged) > 0 && c.logged[0].key == string(c.key.Key); c.logged = c.logged[1:] {
		if next, count := c.logged[0].Superseded, len(versions); count > 0 && versions[count-1].Name == next.Name {
			versions[count-1].MayBeShort = versions[count-1].MayBeShort || next.MayBeShort
		} else {
			versions = append(versions, next)
		}
	}
	return versions
}

// readStoredNames returns the store's newest names of the current key that no earlier layer has, and the rest of the store's set.
func (c *cutter) readStoredNames(from keyState) (versions []names.Superseded, rest names.Set, err error) {
	rest = c.names.ReadNewest(c.key.Key)
	for _, name := range rest.Names {
		versions = append(versions, names.Superseded{Name: name, MayBeShort: !c.header.HasDotless})
	}
	rest.Names = nil
	for state, fromGreatest := from, names.Make(from.GetGreatest()); state.index >= 0 && err == nil; state, err = c.find(c.key.Key, state.index) {
		versions = slices.DeleteFunc(versions, func(version names.Superseded) bool {
			return version.Compare(fromGreatest) < 0 &&
				(state.Names.Contains(version.Name) || state.Names.MatchesShort(version.Name) || slices.Contains(state.Replaced, version.Check))
		})
	}
	return versions, rest, err
}
