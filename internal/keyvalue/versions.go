package keyvalue

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/norvane/dagkv/internal/api"
	"github.com/norvane/dagkv/internal/instance"
	"github.com/norvane/dagkv/internal/store"
)

const (
	// VersionPageBytes is how much StreamVersions reads ahead, besides one value.
	VersionPageBytes = 32 << 10
	// versionOverheadBytes is the memory of a KeyVersion without its author and value.
	versionOverheadBytes = 128
)

// Versions implements dagkv.Node.Versions.
func (t *Table) Versions(ctx context.Context, key string) (versions []api.KeyVersion, err error) {
	err = t.UseVersions(ctx, key, func(live []store.Entry) (err error) {
		if versions, err = t.readVersionPage(key, live, VersionPageBytes); err != nil || len(versions) == len(live) {
			return err
		}
		versions = nil
		t.ReadBudget.ResultSlots <- struct{}{}
		defer func() { <-t.ReadBudget.ResultSlots }()
		if versions, err = t.readVersionPage(key, live, t.MaxResultBytes()); err == nil && len(versions) < len(live) {
			return fmt.Errorf("%w: the %d versions of key %.64q exceed %d bytes; read them as a stream or in pages", api.ErrTooLarge, len(live), key, t.MaxResultBytes())
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return versions, nil
}

// StreamVersions implements dagkv.Node.StreamVersions.
func (t *Table) StreamVersions(ctx context.Context, key string, options api.VersionOptions) iter.Seq2[api.KeyVersion, error] {
	return func(yield func(api.KeyVersion, error) bool) {
		stream := &versionStream{table: t, key: key}
		page, err := stream.readFirstPage(ctx, options)
		for ; err == nil && len(page) > 0; page, err = stream.readNextPage(ctx) {
			for i, version := range page {
				page[i] = api.KeyVersion{} // The value belongs to the consumer.
				if !yield(version, nil) {
					return
				}
			}
		}
		if err != nil {
			yield(api.KeyVersion{}, err)
		}
	}
}

type versionStream struct {
	table *Table
	key   string
	// remaining has log positions of run, which hold until the next snapshot.
	remaining     []store.Entry
	run           *instance.Run
	snapshotCount uint64
}

func (s *versionStream) readFirstPage(ctx context.Context, options api.VersionOptions) (page []api.KeyVersion, err error) {
	if options.Limit < 0 {
		return nil, fmt.Errorf("%w: limit %d is negative", api.ErrInvalid, options.Limit)
	}
	err = s.table.UseVersions(ctx, s.key, func(live []store.Entry) (err error) {
		if options.StartAfter != "" {
			live = slices.DeleteFunc(slices.Clone(live), func(entry store.Entry) bool { return api.Version(entry.Version.String()) >= options.StartAfter })
		}
		if options.Limit > 0 {
			live = live[:min(len(live), options.Limit)]
		}
		page, err = s.table.readVersionPage(s.key, live, VersionPageBytes)
		s.remaining, s.run, s.snapshotCount = live[len(page):], s.table.Run, s.table.Store.View().SnapshotCount
		return err
	})
	return page, err
}

func (s *versionStream) readNextPage(ctx context.Context) (page []api.KeyVersion, err error) {
	if len(s.remaining) == 0 {
		return nil, nil
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	err = s.table.UseRun(s.run, func() (err error) {
		s.run.Store.LockPositions()
		defer s.run.Store.UnlockPositions()
		if s.run.Store.View().SnapshotCount != s.snapshotCount {
			return store.ErrPruned
		}
		page, err = s.table.readVersionPage(s.key, s.remaining, VersionPageBytes)
		return err
	})
	if errors.Is(err, store.ErrPruned) {
		return nil, fmt.Errorf("%w: a prune or a snapshot removed a version of key %.64q during the read; repeat it", api.ErrBusy, s.key)
	}
	s.remaining = s.remaining[len(page):]
	return page, err
}

// readVersionPage reads a prefix of entries, up to the first one that reaches maxBytes.
func (t *Table) readVersionPage(key string, entries []store.Entry, maxBytes int) (page []api.KeyVersion, err error) {
	for sizeBytes := 0; len(page) < len(entries) && sizeBytes < maxBytes; {
		entry := entries[len(page)]
		content, err := t.Store.ReadContent([]byte(key), entry)
		if err != nil {
			return nil, err
		}
		page = append(page, api.KeyVersion{
			Version: api.Version(entry.Version.String()), Value: CopyValue(entry, content), Deleted: entry.Deleted,
			Author: string(content.Author), Time: api.ConvertBlockTime(entry.Version.Time),
		})
		sizeBytes += versionOverheadBytes + len(content.Author) + len(content.Value)
	}
	return page, nil
}
