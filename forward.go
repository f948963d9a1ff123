package dagkv

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/changefeed"
	"github.com/norvane/dagkv/internal/keyhistory"
	"github.com/norvane/dagkv/internal/store"
)

// A forwarder commits after forwardBatchKeys keys, or once it holds forwardBatchBytes.
const forwardBatchKeys, forwardBatchBytes = 1000, 4 << 20

// ForwardOptions selects what Forward copies.
type ForwardOptions struct {
	// Prefix selects the keys. They keep their names.
	Prefix string
	// To is the name of a dataset that this device may write.
	To string
	// Follow goes on with later edits, instead of ending after the present keys.
	Follow bool
}

// ForwardProgress counts the work of one Forward so far. All of it is on stable storage.
type ForwardProgress struct {
	// KeyCount counts the keys that were compared, and VersionCount the versions that the destination lacked.
	KeyCount     uint64 `json:"keys"`
	VersionCount uint64 `json:"versions"`
	// IsCopied says that the destination has all keys that this replica had at the start of the call.
	IsCopied bool `json:"copied"`
}

// Forward copies the live versions of the selected keys, tombstones included, into another dataset of this node. Each keeps its version, author
// and time, and supersedes only versions of this dataset. So a late edit here merges or conflicts with those made there, as it would within one dataset.
// A key that refers to an attachment is copied with the content, once a peer has that; without Follow, the call then ends with ErrUnavailable.
// It keeps no state: after any interruption, a new call compares all keys, and writes what is missing. With Follow, it ends only with an error.
func (n *Node) Forward(ctx context.Context, options ForwardOptions) iter.Seq2[ForwardProgress, error] {
	return func(yield func(ForwardProgress, error) bool) {
		f := &forwarder{source: n, options: options, carriers: map[carrierKey]*block.Block{}, report: func(progress ForwardProgress) bool { return yield(progress, nil) }}
		if err := f.run(ctx); err != nil && !errors.Is(err, changefeed.ErrIterationStopped) {
			yield(f.progress, err)
		}
	}
}

type forwarder struct {
	source, destination *Node
	options             ForwardOptions
	report              func(ForwardProgress) bool
	progress            ForwardProgress

	// carriers are not committed. The versions of one original block share one, so that a batch usually stays whole.
	carriers     map[carrierKey]*block.Block
	carrierBytes int
	// pinned has the attachments of carriers. deferredKeys await theirs.
	pinned       []pinnedContent
	deferredKeys map[string]bool
}

type carrierKey struct {
	hashPrefix uint64
	author     string
}

func (f *forwarder) run(ctx context.Context) (err error) {
	if f.options.To == f.source.name {
		return fmt.Errorf("%w: the source and the destination are both the dataset %q", ErrInvalid, f.options.To)
	}
	if f.destination, err = f.source.Dataset(f.options.To); err != nil {
		return err
	}
	if err := f.commit(ctx); err != nil {
		return err
	}
	f.deferredKeys = map[string]bool{}
	defer f.endAttachments(false)
	feedContext, cancelFeed := context.WithCancel(ctx)
	defer cancelFeed()
	// The feed starts before the copy, so that no edit falls between them.
	changes, err := f.source.Changes(feedContext, ChangeOptions{Since: CursorNow, Prefix: f.options.Prefix, Follow: f.options.Follow, Gaps: true, Raw: true})
	if err != nil {
		return err
	}
	for startAfter, isListed := "", false; !isListed; {
		keys, err := f.listKeys(ctx, f.source, startAfter)
		var copiedKeys []string
		if err == nil {
			copiedKeys, err = f.listKeys(ctx, f.destination, startAfter) // The source may have purged one.
		}
		if err == nil {
			keys = slices.Compact(slices.Sorted(slices.Values(append(keys, copiedKeys...))))
			keys = keys[:min(len(keys), forwardBatchKeys)]
			isListed = len(keys) < forwardBatchKeys
			err = f.forwardKeys(ctx, keys, isListed)
		}
		if err != nil {
			return err
		} else if len(keys) > 0 {
			startAfter = keys[len(keys)-1]
		}
	}
	changedKeys := map[string]bool{}
	for change, err := range f.addRetries(cancelFeed, changes) {
		if err != nil {
			return err
		}
		for _, operation := range change.Operations {
			changedKeys[operation.Key] = true
		}
		if change.Cursor != "" || len(changedKeys) >= forwardBatchKeys {
			if err := f.forwardKeys(ctx, slices.Sorted(maps.Keys(changedKeys)), true); err != nil {
				return err
			}
			clear(changedKeys)
		}
	}
	return f.checkDeferredKeys()
}

// listKeys returns up to forwardBatchKeys keys after startAfter, also those that have only tombstones.
func (f *forwarder) listKeys(ctx context.Context, n *Node, startAfter string) (keys []string, err error) {
	err = n.gate.UseData(ctx, func() (err error) {
		scanner, err := n.gate.Store.NewScanner([]byte(f.options.Prefix), []byte(startAfter))
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, scanner.Close()) }()
		for len(keys) < forwardBatchKeys {
			key, _, err := scanner.Next()
			if key == nil || err != nil {
				return err
			}
			keys = append(keys, string(key))
		}
		return nil
	})
	return keys, err
}

// forwardKeys takes ascending keys, and reports the progress once they are saved.
func (f *forwarder) forwardKeys(ctx context.Context, keys []string, isListed bool) error {
	for _, key := range keys {
		err := f.addKeyUnlessUnavailable(ctx, key)
		if err == nil && f.carrierBytes >= forwardBatchBytes {
			err = f.commit(ctx)
		}
		if err != nil {
			return fmt.Errorf("forward key %.64q: %w", key, err)
		}
	}
	if err := f.commit(ctx); err != nil {
		return err
	}
	f.progress.KeyCount, f.progress.IsCopied = f.progress.KeyCount+uint64(len(keys)), f.progress.IsCopied || isListed && len(f.deferredKeys) == 0
	if !f.report(f.progress) {
		return changefeed.ErrIterationStopped
	}
	return nil
}

// addKey adds the operations that give the destination the source's live versions of key.
func (f *forwarder) addKey(ctx context.Context, key string) error {
	var present, forwarded []store.Entry
	if err := f.destination.table.UseVersions(ctx, key, func(live []store.Entry) (err error) {
		present = live
		forwarded, err = f.destination.gate.Store.SelectForeign([]byte(key), live)
		return err
	}); err != nil && !errors.Is(err, ErrNotFound) {
		return err
	}
	var copies []*block.Block
	err := f.source.table.UseVersions(ctx, key, func(live []store.Entry) error {
		stale, err := f.listSuperseded([]byte(key), live, present, forwarded)
		for copies = nil; len(live) > 0 && err == nil; live = live[1:] {
			entry := live[0]
			// Which version has superseded which is unknown, so each names all that are older.
			stale = slices.DeleteFunc(slices.Clone(stale), func(version block.Version) bool { return version.Time >= entry.Version.Time })
			if len(stale) == 0 && containsVersion(present, entry.Version) {
				continue
			}
			var content store.Content
			content, err = f.source.gate.Store.ReadContent([]byte(key), entry)
			copies = append(copies, &block.Block{
				Time: entry.Version.Time, Author: bytes.Clone(content.Author), Origin: &block.Origin{HashPrefix: entry.Version.HashPrefix},
				Operations: []block.Operation{{Key: []byte(key), Value: bytes.Clone(content.Value), Deleted: entry.Deleted, Supersedes: stale}},
			})
		}
		return err
	})
	if errors.Is(err, ErrNotFound) {
		copies, err = f.copyPurgedTombstone(ctx, key, forwarded)
	} else if err == nil {
		err = f.copyAttachments(ctx, copies)
	}
	if err == nil {
		for _, copied := range copies {
			f.addCarrier(copied)
		}
	}
	return err
}

// copyPurgedTombstone returns the carrier, if any, of a deletion that the source has purged before a forwarder saw it.
func (f *forwarder) copyPurgedTombstone(ctx context.Context, key string, forwarded []store.Entry) ([]*block.Block, error) {
	if !slices.ContainsFunc(forwarded, func(entry store.Entry) bool { return !entry.Deleted }) {
		return nil, nil
	}
	for last, err := range f.source.History(ctx, key, VersionOptions{Limit: 1}) {
		if errors.Is(err, ErrNotFound) {
			break
		} else if err != nil || !last.Deleted { // The feed has a write that has arrived meanwhile.
			return nil, err
		}
		version, err := block.ParseVersion(string(last.Version))
		var stale []block.Version
		if err == nil {
			err = f.source.gate.UseData(ctx, func() (err error) {
				stale, err = f.listSuperseded([]byte(key), []store.Entry{{Version: version}}, forwarded, forwarded)
				return err
			})
		}
		return []*block.Block{{
			Time: version.Time, Author: []byte(last.Author), Origin: &block.Origin{HashPrefix: version.HashPrefix},
			Operations: []block.Operation{{Key: []byte(key), Deleted: true, Supersedes: stale}},
		}}, err
	}
	return nil, f.source.gate.UseData(ctx, f.source.requireHistory)
}

// requireHistory fails unless n stores every block that it has merged. The caller is within useStore.
func (n *Node) requireHistory() error {
	switch {
	case n.gate.Store.View().CountUnstored() == 0:
		return nil
	case n.gate.Replica.IsFillingHoles():
		return fmt.Errorf("%w: it is still fetching the history of dataset %q", ErrNotReady, n.name)
	}
	return fmt.Errorf("%w: device %q lacks history of dataset %q, and could revive overwritten values; forward on a relay that has all of it",
		ErrInvalid, n.credentials.Name, n.name)
}

// listSuperseded returns, in ascending order, those of the destination's versions present that the source has had, and has superseded by one of live.
// It fails if the source may have forgotten one of forwarded, those of present that are copies.
func (f *forwarder) listSuperseded(key []byte, live, present, forwarded []store.Entry) (superseded []block.Version, err error) {
	source := f.source.gate.Store
	for _, entry := range slices.Backward(present) {
		version := entry.Version
		if version.Time >= live[0].Version.Time || containsVersion(live, version) {
			continue
		}
		// The name of a superseded version outlasts its block, and the block outlasts the last 16 names of a key.
		isSuperseded, err := source.IsSuperseded(key, version, block.Dot{})
		if err == nil && !isSuperseded {
			isSuperseded, err = isStoredAndSuperseded(source, key, version)
		}
		if err == nil && !isSuperseded && containsVersion(forwarded, version) {
			err = f.source.requireHistory()
		}
		if err != nil {
			return nil, err
		} else if isSuperseded {
			superseded = append(superseded, version)
		}
	}
	return superseded, nil
}

// isStoredAndSuperseded reports whether source has the block that wrote a version of key, and that is not live. The caller has locked the positions.
func isStoredAndSuperseded(source *store.Store, key []byte, version block.Version) (bool, error) {
	// Another forwarder may have copied a version that is only now arriving here, so live must include its block.
	end := source.View().End
	live, err := source.FindVersions(key)
	if err != nil || containsVersion(live, version) {
		return false, err
	}
	positions, err := source.FindVersionPositions(key, version)
	walk, step := &keyhistory.Walk{Store: source, Key: key}, &keyhistory.Step{}
	for i := 0; i < len(positions) && err == nil && !step.HasBlock; i++ {
		if err = walk.ReadBlock(positions[i], version, step); errors.Is(err, store.ErrPruned) {
			err = nil
		}
	}
	return step.HasBlock && (step.Position < end || store.IsFilledPosition(step.Position)), err
}

func containsVersion(entries []store.Entry, version block.Version) bool {
	return slices.ContainsFunc(entries, func(entry store.Entry) bool { return entry.Version == version })
}

// addCarrier takes a carrier of one operation, whose key is the greatest so far.
func (f *forwarder) addCarrier(added *block.Block) {
	f.carrierBytes += added.Size()
	origin := carrierKey{added.Origin.HashPrefix, string(added.Author)}
	carrier := f.carriers[origin]
	if carrier == nil {
		carrier = &block.Block{Time: added.Time, Author: added.Author, Origin: added.Origin}
		f.carriers[origin] = carrier
	}
	added.Operations[0].Time = added.Time
	carrier.Time, carrier.Operations = min(carrier.Time, added.Time), append(carrier.Operations, added.Operations[0])
}

// commit also runs without carriers, so that a destination without write access is refused at once.
func (f *forwarder) commit(ctx context.Context) error {
	carriers := slices.SortedFunc(maps.Values(f.carriers), func(a, b *block.Block) int { return a.GetVersion(0, nil).Compare(b.GetVersion(0, nil)) })
	for _, carrier := range carriers {
		for i := range carrier.Operations {
			if carrier.Operations[i].Time == carrier.Time {
				carrier.Operations[i].Time = 0
			}
		}
	}
	clear(f.carriers)
	f.carrierBytes = 0
	defer f.endAttachments(true)
	return f.destination.gate.UseData(ctx, func() error {
		// Only its history tells a version that was forwarded and overwritten long ago from a late edit.
		if err := f.destination.requireHistory(); err != nil {
			return err
		}
		return f.destination.gate.UseWriteAccess(func() error {
			addedCount, err := f.destination.gate.Store.CarryForeign(carriers)
			f.progress.VersionCount += addedCount
			return err
		})
	})
}
