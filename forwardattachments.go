package dagkv

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/norvane/dagkv/internal/attachment"
	"github.com/norvane/dagkv/internal/files"
	"github.com/norvane/dagkv/internal/nodestatus"
	"github.com/norvane/dagkv/internal/store"
)

// pendingRetryInterval spaces the attempts to copy the attachments that this node lacked in the source.
const pendingRetryInterval = 5 * time.Second

// maxPendingFetches bounds the concurrent downloads of those. Each takes 2 s to fail.
const maxPendingFetches = 8

// copyAttachments gives the destination the content to which its live versions of key refer, since each dataset has its own.
// It waits for no peer: content that the source refers to and this node lacks makes the key pending.
func (f *forwarder) copyAttachments(ctx context.Context, key string) error {
	delete(f.pendingRefs, key)
	absent, err := listAbsentReferences(ctx, f.destination, key)
	if len(absent) == 0 || err != nil {
		return err
	}
	awaited, err := listAbsentReferences(ctx, f.source, key)
	for i := 0; i < len(absent) && err == nil; i++ {
		if slices.Contains(awaited, absent[i]) {
			f.pendingRefs[key] = append(f.pendingRefs[key], absent[i])
		} else if err = f.copyContent(ctx, absent[i]); errors.Is(err, ErrUnavailable) || errors.Is(err, ErrDamaged) {
			f.pendingRefs[key], err = append(f.pendingRefs[key], absent[i]), nil
		}
	}
	return err
}

// listAbsentReferences returns the references in the live versions of key whose content n does not store.
func listAbsentReferences(ctx context.Context, n *Node, key string) (absent []files.Ref, err error) {
	err = n.table.UseVersions(ctx, key, func(live []store.Entry) error {
		for _, entry := range live {
			if entry.Deleted {
				continue
			}
			content, err := n.gate.Store.ReadContent([]byte(key), entry)
			if err != nil {
				return err
			}
			for ref := range attachment.FindReferences(content.Value) {
				if !slices.Contains(absent, ref) && !n.gate.Attachments.Has(ref) {
					absent = append(absent, ref)
				}
			}
		}
		return nil
	})
	if errors.Is(err, ErrNotFound) {
		return nil, nil
	}
	return absent, err
}

// copyContent ignores content that the source does not store, such as that of an upload to the destination.
func (f *forwarder) copyContent(ctx context.Context, ref files.Ref) error {
	isStored := false
	if err := f.source.gate.UseData(ctx, func() error {
		isStored = f.source.gate.Attachments.Has(ref)
		return nil
	}); !isStored {
		return err
	}
	content, err := f.source.OpenContent(ctx, attachment.FormatReference(ref))
	if err != nil {
		return err
	}
	defer content.Close()
	return f.destination.WriteAttachment(ctx, content, func([]byte) error { return nil }) // The reference is committed.
}

// startFetches downloads the pending content into the source, and closes the result at the end. A failure leaves its key pending.
func (f *forwarder) startFetches(ctx context.Context) <-chan struct{} {
	refs, done := slices.Concat(slices.Collect(maps.Values(f.pendingRefs))...), make(chan struct{})
	go func() {
		defer close(done)
		var group errgroup.Group
		group.SetLimit(maxPendingFetches)
		for _, ref := range refs {
			group.Go(func() error {
				content, err := f.source.OpenContent(ctx, attachment.FormatReference(ref))
				if err == nil {
					_, err = io.Copy(io.Discard, content)
					err = errors.Join(err, content.Close())
				}
				return err
			})
		}
		_ = group.Wait() // copyAttachments finds out what has arrived.
	}()
	return done
}

func (f *forwarder) copyPendingAttachments(ctx context.Context) error {
	for _, key := range slices.Sorted(maps.Keys(f.pendingRefs)) {
		if err := f.copyAttachments(ctx, key); err != nil {
			return fmt.Errorf("forward key %.64q: %w", key, err)
		}
	}
	return nil
}

// finishAttachments makes a last attempt to copy the pending content.
func (f *forwarder) finishAttachments(ctx context.Context) error {
	if len(f.pendingRefs) == 0 {
		return nil
	}
	<-f.startFetches(ctx)
	if err := f.copyPendingAttachments(ctx); err != nil {
		return err
	}
	if err := f.reportProgress(true); err != nil || len(f.pendingRefs) == 0 {
		return err
	}
	return fmt.Errorf("%w: no connected peer has the attachments of %s, such as %.64q; all versions are forwarded, so repeat this once the content "+
		"is uploaded, or remove the references", ErrUnavailable, nodestatus.FormatCount(f.progress.PendingKeyCount, "key"), f.progress.FirstPendingKey)
}

// addRetries returns changes. After each pendingRetryInterval it copies the pending content that has arrived, and yields a cursor.
func (f *forwarder) addRetries(feedContext context.Context, cancelFeed context.CancelFunc, changes iter.Seq2[Change, error]) iter.Seq2[Change, error] {
	type result struct {
		change Change
		err    error
	}
	return func(yield func(Change, error) bool) {
		results := make(chan result)
		go func() {
			defer close(results)
			for change, err := range changes {
				results <- result{change, err}
			}
		}()
		var fetchesDone <-chan struct{}
		defer func() {
			cancelFeed()
			for range results { // The feed ends once it is canceled.
			}
			if fetchesDone != nil {
				<-fetchesDone
			}
		}()
		retry := time.NewTimer(pendingRetryInterval)
		defer retry.Stop()
		for {
			select {
			case next, isOpen := <-results:
				if !isOpen || !yield(next.change, next.err) {
					return
				}
			case <-fetchesDone:
				fetchesDone = nil
			case <-retry.C:
				if len(f.pendingRefs) > 0 && !yield(Change{Cursor: CursorNow}, f.copyPendingAttachments(feedContext)) {
					return
				}
				if retry.Reset(pendingRetryInterval); fetchesDone == nil {
					fetchesDone = f.startFetches(feedContext)
				}
			}
		}
	}
}
