package mobile

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/norvane/dagkv"
)

// The limits of one page of Scan or ListConflicts.
const (
	MaxPageRecords = 1000
	MaxPageBytes   = 4 << 20
)

// Record is one version of a key. The binding turns an empty Value into null.
type Record struct {
	Key     string
	Value   []byte
	Version string
	// Exists is false for a key that is deleted or was never written.
	Exists        bool
	ConflictCount int
	// Author and UnixMilliseconds are set by ListVersions only.
	Author           string
	UnixMilliseconds int64
}

func convertRecord(record dagkv.Record) *Record {
	return &Record{Key: record.Key, Value: record.Value, Version: string(record.Version), Exists: !record.Deleted, ConflictCount: record.ConflictCount}
}

// RecordList is a list of records, since gomobile binds no slices but bytes.
type RecordList struct {
	// HasMore says that another page follows the last key of this one.
	HasMore bool
	records []*Record
}

// Size returns the number of records.
func (l *RecordList) Size() int { return len(l.records) }

// Get returns the record at index.
func (l *RecordList) Get(index int) (*Record, error) {
	if index < 0 || index >= len(l.records) {
		return nil, prefixErrorCode(fmt.Errorf("%w: index %d in a list of %d records", dagkv.ErrInvalid, index, len(l.records)))
	}
	return l.records[index], nil
}

// Get returns the winning version of key. An absent key is no error: check Exists.
func (n *Node) Get(key string) (*Record, error) {
	record, err := n.node.Get(context.Background(), key)
	if errors.Is(err, dagkv.ErrNotFound) {
		return &Record{Key: key, Version: string(record.Version), ConflictCount: record.ConflictCount}, nil
	}
	if err != nil {
		return nil, prefixErrorCode(err)
	}
	return convertRecord(record), nil
}

// ListVersions returns the live versions of key, the winner first.
func (n *Node) ListVersions(key string) (*RecordList, error) {
	versions, err := n.node.Versions(context.Background(), key)
	if err != nil && !errors.Is(err, dagkv.ErrNotFound) {
		return nil, prefixErrorCode(err)
	}
	list := &RecordList{}
	for _, version := range versions {
		list.records = append(list.records, &Record{
			Key: key, Value: version.Value, Version: string(version.Version), Exists: !version.Deleted,
			ConflictCount: len(versions) - 1, Author: version.Author, UnixMilliseconds: version.Time.UnixMilli(),
		})
	}
	return list, nil
}

// Scan returns one page of the records with prefix that follow startAfter, in
// key order. A limit of 0 selects MaxPageRecords.
func (n *Node) Scan(prefix, startAfter string, limit int) (*RecordList, error) {
	return collectPage(n.node.Scan(context.Background(), dagkv.ScanOptions{Prefix: prefix, StartAfter: startAfter}), limit)
}

// ListConflicts is Scan for the keys that have more than one live version.
func (n *Node) ListConflicts(prefix, startAfter string, limit int) (*RecordList, error) {
	return collectPage(n.node.Conflicts(context.Background(), dagkv.ScanOptions{Prefix: prefix, StartAfter: startAfter}), limit)
}

func collectPage(records iter.Seq2[dagkv.Record, error], limit int) (*RecordList, error) {
	if limit < 0 || limit > MaxPageRecords {
		return nil, prefixErrorCode(fmt.Errorf("%w: limit %d is not between 0 and %d", dagkv.ErrInvalid, limit, MaxPageRecords))
	}
	if limit == 0 {
		limit = MaxPageRecords
	}
	page, pageBytes := &RecordList{}, 0
	for record, err := range records {
		if err != nil {
			return nil, prefixErrorCode(err)
		}
		if pageBytes += len(record.Value); len(page.records) == limit || pageBytes > MaxPageBytes {
			page.HasMore = true
			break
		}
		page.records = append(page.records, convertRecord(record))
	}
	return page, nil
}

// Listener receives the events of one subscription, in order, on a background thread.
type Listener interface {
	// OnChange reports the current winner of a key that changed. Watch resumes after cursor, also across restarts.
	OnChange(record *Record, cursor string)
	// OnError reports why the subscription ended, unless it was canceled.
	OnError(message string)
}

// Subscription is a running Watch.
type Subscription struct {
	// StartCursor resumes a subscription that ends before its first event.
	StartCursor string
	cancel      context.CancelFunc
}

// Cancel ends the subscription. It does not wait for a callback in progress, so a Listener may call it.
func (s *Subscription) Cancel() { s.cancel() }

// Watch reports changes to the keys with prefix after cursor, or after the present if cursor is empty.
func (n *Node) Watch(prefix, cursor string, listener Listener) (*Subscription, error) {
	if listener == nil {
		return nil, prefixErrorCode(fmt.Errorf("%w: listener is null", dagkv.ErrInvalid))
	}
	ctx, cancel := context.WithCancel(context.Background())
	subscription := &Subscription{cancel: cancel}
	events, err := n.node.Watch(ctx, dagkv.WatchOptions{Prefix: prefix, Cursor: cursor, OnStart: func(start string) { subscription.StartCursor = start }})
	if err != nil {
		cancel()
		return nil, prefixErrorCode(err)
	}
	go func() {
		defer cancel()
		for event, err := range events {
			if ctx.Err() != nil {
				return
			}
			if err != nil {
				listener.OnError(prefixErrorCode(err).Error())
				return
			}
			listener.OnChange(convertRecord(event.Record), event.Cursor)
		}
	}()
	return subscription, nil
}
