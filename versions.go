package dagkv

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/store"
)

const (
	// versionPageBytes is how much StreamVersions reads ahead, besides one value.
	versionPageBytes = 32 << 10
	// versionOverheadBytes is the memory of a KeyVersion without its author and value.
	versionOverheadBytes = 128
)

// maxVersionTime is the last time that RFC 3339 can express.
var maxVersionTime = time.Date(9999, time.December, 31, 23, 59, 59, 999_000_000, time.UTC)

// VersionOptions selects the live versions of a key. The zero value selects all of them.
type VersionOptions struct {
	// StartAfter selects the versions that follow it in the list, which are the lesser ones.
	StartAfter Version
	// Limit is the maximum version count. Zero means no limit.
	Limit int
}

// Versions returns the live versions of key, the winner first. More than one is a conflict, which
// the next write of the key resolves. Above MaxResultBytes it returns ErrTooLarge; StreamVersions has no limit.
func (n *Node) Versions(ctx context.Context, key string) (versions []KeyVersion, err error) {
	err = n.useVersions(ctx, key, func(live []store.Entry) (err error) {
		if versions, err = n.readVersionPage(key, live, versionPageBytes); err != nil || len(versions) == len(live) {
			return err
		}
		versions = nil
		n.readBudget.resultSlots <- struct{}{}
		defer func() { <-n.readBudget.resultSlots }()
		if versions, err = n.readVersionPage(key, live, n.MaxResultBytes()); err == nil && len(versions) < len(live) {
			return fmt.Errorf("%w: the %d versions of key %.64q exceed %d bytes; read them as a stream or in pages", ErrTooLarge, len(live), key, n.MaxResultBytes())
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return versions, nil
}

// StreamVersions yields the versions of key that are live at its start, the winner first, and holds one value at a time.
// An error ends it: ErrNotFound if key was never written, and ErrBusy if a prune or a snapshot has removed a version meanwhile.
func (n *Node) StreamVersions(ctx context.Context, key string, options VersionOptions) iter.Seq2[KeyVersion, error] {
	return func(yield func(KeyVersion, error) bool) {
		stream := &versionStream{node: n, key: key}
		page, err := stream.readFirstPage(ctx, options)
		for ; err == nil && len(page) > 0; page, err = stream.readNextPage(ctx) {
			for i, version := range page {
				page[i] = KeyVersion{} // The value belongs to the consumer.
				if !yield(version, nil) {
					return
				}
			}
		}
		if err != nil {
			yield(KeyVersion{}, err)
		}
	}
}

type versionStream struct {
	node *Node
	key  string
	// remaining has log positions of run, which hold until the next snapshot.
	remaining     []store.Entry
	run           *replicaRun
	snapshotCount uint64
}

func (s *versionStream) readFirstPage(ctx context.Context, options VersionOptions) (page []KeyVersion, err error) {
	if options.Limit < 0 {
		return nil, fmt.Errorf("%w: limit %d is negative", ErrInvalid, options.Limit)
	}
	err = s.node.useVersions(ctx, s.key, func(live []store.Entry) (err error) {
		if options.StartAfter != "" {
			live = slices.DeleteFunc(slices.Clone(live), func(entry store.Entry) bool { return Version(entry.Version.String()) >= options.StartAfter })
		}
		if options.Limit > 0 {
			live = live[:min(len(live), options.Limit)]
		}
		page, err = s.node.readVersionPage(s.key, live, versionPageBytes)
		s.remaining, s.run, s.snapshotCount = live[len(page):], s.node.replicaRun, s.node.store.View().SnapshotCount
		return err
	})
	return page, err
}

func (s *versionStream) readNextPage(ctx context.Context) (page []KeyVersion, err error) {
	if len(s.remaining) == 0 {
		return nil, nil
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	err = s.node.useRun(s.run, func() (err error) {
		s.run.store.LockPositions()
		defer s.run.store.UnlockPositions()
		if s.run.store.View().SnapshotCount != s.snapshotCount {
			return store.ErrPruned
		}
		page, err = s.node.readVersionPage(s.key, s.remaining, versionPageBytes)
		return err
	})
	if errors.Is(err, store.ErrPruned) {
		return nil, fmt.Errorf("%w: a prune or a snapshot removed a version of key %.64q during the read; repeat it", ErrBusy, s.key)
	}
	s.remaining = s.remaining[len(page):]
	return page, err
}

// readVersionPage reads a prefix of entries, up to the first one that reaches maxBytes.
func (n *Node) readVersionPage(key string, entries []store.Entry, maxBytes int) (page []KeyVersion, err error) {
	for sizeBytes := 0; len(page) < len(entries) && sizeBytes < maxBytes; {
		entry := entries[len(page)]
		content, err := n.store.ReadContent([]byte(key), entry)
		if err != nil {
			return nil, err
		}
		page = append(page, KeyVersion{
			Version: Version(entry.Version.String()), Value: copyValue(entry, content), Deleted: entry.Deleted,
			Author: string(content.Author), Time: convertBlockTime(entry.Version.Time),
		})
		sizeBytes += versionOverheadBytes + len(content.Author) + len(content.Value)
	}
	return page, nil
}

// convertBlockTime clamps the time of a block, whose author's clock may be past maxVersionTime.
func convertBlockTime(unixMilliseconds uint64) time.Time {
	return time.UnixMilli(min(int64(unixMilliseconds), maxVersionTime.UnixMilli())).UTC()
}
