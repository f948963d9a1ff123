package mobile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/norvane/dagkv"
)

// The limits of one page of Scan, ScanDocuments, ListConflicts or ListVersionPage.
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
	// Author and UnixMilliseconds are set by ListVersions and ListVersionPage only.
	Author           string
	UnixMilliseconds int64
	// Truncated is set by ListHistoryPage only. It says that the device lacks a version that this one superseded, or may lack an earlier one.
	Truncated bool
}

func convertRecord(record dagkv.Record) *Record {
	return &Record{Key: record.Key, Value: record.Value, Version: string(record.Version), Exists: !record.Deleted, ConflictCount: record.ConflictCount}
}

// RecordList is a list of records, since gomobile binds no slices but bytes.
type RecordList struct {
	// HasMore says that another page follows the last record of this one.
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

// Get returns the winning version of key, or its merged document if it has been patched. An absent key is no error: check Exists.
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

// ListVersions returns the live versions of key, the winner first. Above 16 MiB it fails with too_large; ListVersionPage has no such limit.
func (n *Node) ListVersions(key string) (*RecordList, error) {
	versions, err := n.node.Versions(context.Background(), key)
	if err != nil && !errors.Is(err, dagkv.ErrNotFound) {
		return nil, prefixErrorCode(err)
	}
	list := &RecordList{}
	for _, version := range versions {
		list.records = append(list.records, convertVersion(key, version, len(versions)-1))
	}
	return list, nil
}

func convertVersion(key string, version dagkv.KeyVersion, conflictCount int) *Record {
	return &Record{
		Key: key, Value: version.Value, Version: string(version.Version), Exists: !version.Deleted,
		ConflictCount: conflictCount, Author: version.Author, UnixMilliseconds: version.Time.UnixMilli(), Truncated: version.Truncated,
	}
}

// ListVersionPage returns one page of the live versions of key that follow the version
// startAfter, or from the winner on if that is empty. A limit of 0 selects MaxPageRecords.
func (n *Node) ListVersionPage(key, startAfter string, limit int) (*RecordList, error) {
	return n.listVersionPage(n.node.StreamVersions, key, startAfter, limit)
}

// ListHistoryPage is ListVersionPage for all retained versions of key, superseded ones included, newest first.
// It fails with cursor_expired if the device has pruned the rest of the history, or may have.
func (n *Node) ListHistoryPage(key, startAfter string, limit int) (*RecordList, error) {
	return n.listVersionPage(n.node.History, key, startAfter, limit)
}

type versionStreamer func(context.Context, string, dagkv.VersionOptions) iter.Seq2[dagkv.KeyVersion, error]

func (n *Node) listVersionPage(stream versionStreamer, key, startAfter string, limit int) (*RecordList, error) {
	winner, err := n.node.GetRaw(context.Background(), key)
	if err != nil && !errors.Is(err, dagkv.ErrNotFound) {
		return &RecordList{}, prefixErrorCode(err)
	}
	versions := stream(context.Background(), key, dagkv.VersionOptions{StartAfter: dagkv.Version(startAfter)})
	page, err := collectPage(versions, limit, func(version dagkv.KeyVersion) *Record { return convertVersion(key, version, winner.ConflictCount) })
	if errors.Is(err, dagkv.ErrNotFound) {
		return &RecordList{}, nil
	}
	return page, err
}

// Scan returns one page of the records with prefix that follow startAfter, in
// key order. A limit of 0 selects MaxPageRecords.
func (n *Node) Scan(prefix, startAfter string, limit int) (*RecordList, error) {
	return n.ScanRange(prefix, startAfter, "", false, limit)
}

// ScanRange is Scan for the keys below end, unless that is empty. With reverse the order descends, and the next page has the last key as its end.
func (n *Node) ScanRange(prefix, startAfter, end string, reverse bool, limit int) (*RecordList, error) {
	options := dagkv.ScanOptions{Prefix: prefix, StartAfter: startAfter, End: end, Reverse: reverse}
	return collectPage(n.node.Scan(context.Background(), options), limit, convertRecord)
}

// ListConflicts is Scan for the keys that have a conflict.
func (n *Node) ListConflicts(prefix, startAfter string, limit int) (*RecordList, error) {
	return collectPage(n.node.Conflicts(context.Background(), dagkv.ScanOptions{Prefix: prefix, StartAfter: startAfter}), limit, convertRecord)
}

func collectPage[Element any](elements iter.Seq2[Element, error], limit int, convert func(Element) *Record) (*RecordList, error) {
	records, hasMore, err := collectElements(elements, limit, func(element Element) (*Record, int) {
		record := convert(element)
		return record, len(record.Key) + len(record.Value) + len(record.Version) + len(record.Author)
	})
	if err != nil {
		return nil, err
	}
	return &RecordList{HasMore: hasMore, records: records}, nil
}

// collectElements returns one page. convert also returns the size of the element.
func collectElements[Element, Converted any](
	elements iter.Seq2[Element, error], limit int, convert func(Element) (Converted, int),
) (page []Converted, hasMore bool, err error) {
	if limit < 0 || limit > MaxPageRecords {
		return nil, false, prefixErrorCode(fmt.Errorf("%w: limit %d is not between 0 and %d", dagkv.ErrInvalid, limit, MaxPageRecords))
	}
	if limit == 0 {
		limit = MaxPageRecords
	}
	pageBytes := 0
	for element, err := range elements {
		if err != nil {
			return nil, false, prefixErrorCode(err)
		}
		converted, sizeBytes := convert(element)
		// A merged document may fill a page without its key, and must still be listed.
		if pageBytes += sizeBytes; len(page) == limit || pageBytes > MaxPageBytes && len(page) > 0 {
			return page, true, nil
		}
		page = append(page, converted)
	}
	return page, false, nil
}

// Listener receives the events of one subscription, in order, on a background thread.
type Listener interface {
	// OnChange reports the current winner of a key that changed. Watch resumes after cursor, also across restarts.
	OnChange(record *Record, cursor string)
	// OnError reports why the subscription ended, unless it was canceled.
	OnError(message string)
}

// ProgressListener receives cursors between events, on the thread of the Listener.
type ProgressListener interface {
	// OnProgress reports a cursor past changes to other keys. Save it like that of an event, or a quiet watch expires at the next prune.
	OnProgress(cursor string)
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
	return n.WatchWithProgress(prefix, cursor, false, listener, nil)
}

// WatchWithProgress is Watch with a listener for progress, which may be null. With conflicts
// set, it also reports an unchanged winner when its key gains a version that loses to it.
func (n *Node) WatchWithProgress(prefix, cursor string, conflicts bool, listener Listener, progress ProgressListener) (*Subscription, error) {
	if listener == nil {
		return nil, prefixErrorCode(fmt.Errorf("%w: listener is null", dagkv.ErrInvalid))
	}
	ctx, cancel := n.newWatchContext()
	subscription := &Subscription{cancel: cancel}
	options := dagkv.WatchOptions{Prefix: prefix, Cursor: cursor, Conflicts: conflicts, OnStart: func(start string) { subscription.StartCursor = start }}
	if progress != nil {
		options.OnProgress = func(cursor string) {
			if ctx.Err() == nil {
				progress.OnProgress(cursor)
			}
		}
	}
	events, err := n.node.Watch(ctx, options)
	if err != nil {
		cancel()
		return nil, prefixErrorCode(err)
	}
	go func() {
		defer cancel()
		for event, err := range events {
			if reportWatchEnd(ctx, err, listener.OnError) {
				return
			}
			listener.OnChange(convertRecord(event.Record), event.Cursor)
		}
	}()
	return subscription, nil
}

// newWatchContext returns a context whose cause is dagkv.ErrClosed if the Close of n has ended it.
func (n *Node) newWatchContext() (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(context.Background())
	unregister := context.AfterFunc(n.closing, func() { cancel(dagkv.ErrClosed) })
	return ctx, func() {
		unregister()
		cancel(nil)
	}
}

// reportWatchEnd reports whether a subscription ends at an event with err. It calls onError unless the subscription was canceled.
func reportWatchEnd(ctx context.Context, err error, onError func(message string)) bool {
	cause := context.Cause(ctx)
	if err = cmp.Or(cause, err); err != nil && !errors.Is(cause, context.Canceled) {
		onError(prefixErrorCode(err).Error())
	}
	return err != nil
}
