package dagkv

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/attachment"
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/files"
	"github.com/norvane/dagkv/internal/instance"
	"github.com/norvane/dagkv/internal/nodestatus"
)

// deferredKeyInterval spaces the attempts to forward a key whose attachment no peer had.
const deferredKeyInterval = 5 * time.Second

// pinnedContent is an attachment that a forwarder has copied, and whose reference it has not yet committed.
type pinnedContent struct {
	ref files.Ref
	run *instance.Run
}

// copyAttachments gives the destination the content that copies refer to, since each dataset has its own.
func (f *forwarder) copyAttachments(ctx context.Context, copies []*block.Block) error {
	for _, copied := range copies {
		for ref := range attachment.FindReferences(copied.Operations[0].Value) {
			content, err := f.source.OpenContent(ctx, attachment.FormatReference(ref))
			if err != nil {
				return err
			}
			_, run, err := f.destination.pinContent(ctx, content)
			if _ = content.Close(); err != nil { // It was only read.
				return err
			}
			f.pinned = append(f.pinned, pinnedContent{ref, run})
		}
	}
	return nil
}

// endAttachments follows a commit, or the end of the forwarder.
func (f *forwarder) endAttachments(mayBeSaved bool) {
	for _, content := range f.pinned {
		content.run.Attachments.EndWrite(content.ref, mayBeSaved)
	}
	f.pinned = nil
}

// addKeyUnlessUnavailable defers a key whose attachment is still on its way, so that it does not delay the others.
func (f *forwarder) addKeyUnlessUnavailable(ctx context.Context, key string) error {
	delete(f.deferredKeys, key)
	err := f.addKey(ctx, key)
	if errors.Is(err, ErrUnavailable) {
		f.deferredKeys[key], err = true, nil
	}
	return err
}

func (f *forwarder) checkDeferredKeys() error {
	if len(f.deferredKeys) == 0 {
		return nil
	}
	return fmt.Errorf("%w: no connected peer has the attachments of %s, such as %.64q; the others are forwarded",
		ErrUnavailable, nodestatus.FormatCount(uint64(len(f.deferredKeys)), "key"), slices.Min(slices.Collect(maps.Keys(f.deferredKeys))))
}

// addRetries returns changes with a change of the deferred keys after each deferredKeyInterval.
func (f *forwarder) addRetries(cancelFeed context.CancelFunc, changes iter.Seq2[Change, error]) iter.Seq2[Change, error] {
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
		defer func() {
			cancelFeed()
			for range results { // The feed ends once it is canceled.
			}
		}()
		retry := time.NewTimer(deferredKeyInterval)
		defer retry.Stop()
		for {
			select {
			case next, isOpen := <-results:
				if !isOpen || !yield(next.change, next.err) {
					return
				}
			case <-retry.C:
				repeated := Change{Cursor: CursorNow}
				for key := range f.deferredKeys {
					repeated.Operations = append(repeated.Operations, ChangeOperation{Key: key})
				}
				if len(repeated.Operations) > 0 && !yield(repeated, nil) {
					return
				}
				retry.Reset(deferredKeyInterval)
			}
		}
	}
}
