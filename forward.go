package dagkv

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/norvane/dagkv/internal/api"
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/changefeed"
	"github.com/norvane/dagkv/internal/files"
	"github.com/norvane/dagkv/internal/keyhistory"
	"github.com/norvane/dagkv/internal/store"
)

// A forwarder commits after forwardBatchKeys keys, or once it holds forwardBatchBytes.
const forwardBatchKeys, forwardBatchBytes = 1000, 4 << 20

// ForwardOptions selects what Forward copies.
type ForwardOptions struct {
	// Prefix selects the keys. They keep their names.
	// It is ErrInvalid if it is itself a key, such as "orders/1", and would also select a key that is not below it, such as "orders/17".
	Prefix string
	// Key, instead of Prefix, selects one key and those below it, which start with Key and a slash.
	Key string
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
	// IsCopied says that the destination has all keys that this replica had at the start of the call, with their attachments.
	IsCopied bool `json:"copied"`
	// PendingKeyCount counts the keys whose versions are forwarded, and whose attachments have yet to reach this node. FirstPendingKey is the least one.
	PendingKeyCount uint64 `json:"pending_keys,omitzero"`
	FirstPendingKey string `json:"first_pending_key,omitzero"`
}

// Forward copies the live versions of the selected keys, tombstones included, into another dataset of this node. Each keeps its version, author
// and time, and supersedes only versions of this dataset. So a late edit here merges or conflicts with those made there, as it would within one dataset.
// The content of an attachment follows its reference, once a peer has it; without Follow, content that no peer has ends the call with ErrUnavailable.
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
	// walk reads the history of the source.
	walk keyhistory.Walk
	// ancestry replaces walk for a range of keys, once walkCost exceeds that of a pass over the log.
	ancestry *keyhistory.Ancestry
	// isListingKeys holds during the first copy, whose keys ascend. Only that uses ancestry.
	isListingKeys bool
	// walkCost counts the blocks and the versions that walk has read since ancestry was built, weighted by their CPU time.
	walkCost uint64
	// pendingRefs has, by key, the attachments that neither dataset of this node stores.
	pendingRefs map[string][]files.Ref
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
	if err := f.checkSelection(ctx); err != nil {
		return err
	}
	f.pendingRefs = map[string][]files.Ref{}
	feedContext, cancelFeed := context.WithCancel(ctx)
	defer cancelFeed()
	// The feed starts before the copy, so that no edit falls between them.
	changes, err := f.source.Changes(feedContext, ChangeOptions{Since: CursorNow, Prefix: f.options.Prefix + f.options.Key, Follow: f.options.Follow, Gaps: true, Raw: true})
	if err != nil {
		return err
	}
	prefix := f.options.Prefix
	if f.options.Key != "" {
		prefix = f.options.Key + "/"
		if err := f.forwardKeys(ctx, []string{f.options.Key}, false); err != nil {
			return err
		}
	}
	f.isListingKeys = true
	for startAfter, isListed := "", false; !isListed; {
		keys, err := listKeys(ctx, f.source, prefix, startAfter)
		var copiedKeys []string
		if err == nil {
			copiedKeys, err = listKeys(ctx, f.destination, prefix, startAfter) // The source may have purged one.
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
	f.ancestry, f.isListingKeys = nil, false
	changedKeys := map[string]bool{}
	for change, err := range f.addRetries(feedContext, cancelFeed, changes) {
		if err != nil {
			return err
		}
		for _, operation := range change.Operations {
			if operation.Key == f.options.Key || strings.HasPrefix(operation.Key, prefix) {
				changedKeys[operation.Key] = true
			}
		}
		if change.Cursor != "" || len(changedKeys) >= forwardBatchKeys {
			if err := f.forwardKeys(ctx, slices.Sorted(maps.Keys(changedKeys)), true); err != nil {
				return err
			}
			clear(changedKeys)
		}
	}
	return f.finishAttachments(ctx)
}

// checkSelection refuses a prefix that was probably meant as one key, since the tombstones of the other keys would delete their copies for good.
func (f *forwarder) checkSelection(ctx context.Context) error {
	prefix := f.options.Prefix
	switch {
	case f.options.Key != "" && prefix != "":
		return fmt.Errorf("%w: a forward takes a key or a prefix, and has both %.64q and %.64q", ErrInvalid, f.options.Key, prefix)
	case f.options.Key != "":
		return api.ValidateKey(f.options.Key)
	case prefix == "" || strings.HasSuffix(prefix, "/"):
		return nil
	}
	keys, err := listKeys(ctx, f.source, prefix, "")
	if err != nil || len(keys) == 0 || keys[0] != prefix {
		return err
	}
	// Valid UTF-8 has no byte 0xff, so this skips exactly the keys below prefix.
	laterKeys, err := listKeys(ctx, f.source, prefix, prefix+"/\xff")
	for _, key := range slices.Concat(keys[1:], laterKeys) {
		if !strings.HasPrefix(key, prefix+"/") {
			return fmt.Errorf("%w: the prefix %.64q is itself a key, and would also select %.64q; select it as a key (--key)", ErrInvalid, prefix, key)
		}
	}
	return err
}

// listKeys returns up to forwardBatchKeys keys with prefix after startAfter, also those that have only tombstones.
func listKeys(ctx context.Context, n *Node, prefix, startAfter string) (keys []string, err error) {
	err = n.gate.UseData(ctx, func() (err error) {
		scanner, err := n.gate.Store.NewScanner([]byte(prefix), []byte(startAfter))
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
		err := f.addKey(ctx, key)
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
	for _, key := range keys {
		if err := f.copyAttachments(ctx, key); err != nil {
			return fmt.Errorf("forward key %.64q: %w", key, err)
		}
	}
	f.progress.KeyCount += uint64(len(keys))
	return f.reportProgress(isListed)
}

func (f *forwarder) reportProgress(isListed bool) error {
	f.progress.IsCopied = f.progress.IsCopied || isListed && len(f.pendingRefs) == 0
	if f.progress.PendingKeyCount, f.progress.FirstPendingKey = uint64(len(f.pendingRefs)), ""; len(f.pendingRefs) > 0 {
		f.progress.FirstPendingKey = slices.Min(slices.Collect(maps.Keys(f.pendingRefs)))
	}
	if !f.report(f.progress) {
		return changefeed.ErrIterationStopped
	}
	return nil
}

// addKey adds the operations that give the destination the source's live versions of key.
func (f *forwarder) addKey(ctx context.Context, key string) error {
	if err := f.updateAncestry(ctx, key); err != nil {
		return err
	}
	var present, forwarded []store.Entry
	if err := f.destination.table.UseVersions(ctx, key, func(live []store.Entry) (err error) {
		present = live
		forwarded, err = f.destination.gate.Store.SelectForeign([]byte(key), live)
		return err
	}); err != nil && !errors.Is(err, ErrNotFound) {
		return err
	}
	var copies []*block.Block
	var ancestors []block.Version
	hasAncestors := false
	err := f.source.table.UseVersions(ctx, key, func(live []store.Entry) error {
		stale, err := f.listSuperseded([]byte(key), live, present, forwarded)
		ancestors, hasAncestors = f.ancestry.ListAncestors(f.source.gate.Store, key, live)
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
	}
	for i := 0; i < len(copies) && err == nil; i++ {
		if hasAncestors {
			err = f.addListedAncestors(ctx, copies[i], ancestors, len(present) > 0)
		} else {
			err = f.addAncestors(ctx, copies[i])
		}
		if err == nil {
			f.addCarrier(copies[i])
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
