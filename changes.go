package dagkv

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/dag"
	"github.com/norvane/dagkv/internal/store"
)

// CursorNow is the ChangeOptions.Since that starts at the present.
const CursorNow = "now"

// A followed feed repeats its cursor after these intervals, while it reads a backlog and while it is idle.
const backlogCursorInterval, idleCursorInterval = time.Second, 15 * time.Second

// ChangeOptions selects the blocks that Changes reports.
type ChangeOptions struct {
	// Since is a Change.Cursor from any replica of the dataset, or CursorNow. Empty starts at the first block.
	Since string
	// Prefix selects the operations by key. A block without any is not reported.
	Prefix string
	// Limit is the maximum block count. Zero means no limit.
	Limit int
	// Follow waits for new blocks instead of ending at the present.
	Follow bool
	// WaitTimeout limits the wait of a replica that is behind Since. Zero means no limit.
	WaitTimeout time.Duration
}

// Change is a block, or else has only a Cursor.
type Change struct {
	Block      BlockID
	Author     string
	Time       time.Time
	Operations []ChangeOperation
	// Cursor resumes the feed after all earlier blocks of this sequence, on any replica.
	Cursor string
}

// ChangeOperation is one write of a key, whether or not it became the winner.
type ChangeOperation struct {
	Key     string
	Value   []byte
	Deleted bool
	Version Version
	// Supersedes are the live versions of Key that the writer held.
	Supersedes []Version
}

// Changes yields each block that options.Since does not cover once, after its parents. The last element before the end or
// an error is a cursor. It first waits until this replica has merged what Since covers, and returns ErrCursorExpired if
// the replica does not store all other blocks. With Follow, cursors recur, and the sequence ends at Limit or with an error.
func (n *Node) Changes(ctx context.Context, options ChangeOptions) (iter.Seq2[Change, error], error) {
	if options.Limit < 0 {
		return nil, fmt.Errorf("%w: limit %d is negative", ErrInvalid, options.Limit)
	}
	start := changeFeed{node: n, options: options, prefix: []byte(options.Prefix)}
	if err := start.resolveCursor(ctx); err != nil {
		return nil, err
	}
	return func(yield func(Change, error) bool) {
		if !n.readBudget.changeFeeds.TryAcquire(1) {
			yield(Change{}, fmt.Errorf("%w: %d change feeds are open, which is the limit", ErrBusy, n.readBudget.changeFeedCount))
			return
		}
		defer n.readBudget.changeFeeds.Release(1)
		feed := start
		feed.cursor, feed.yield = start.cursor.clone(), yield
		if err := feed.stream(ctx); !errors.Is(err, errIterationStopped) && feed.yieldCursor() == nil && err != nil {
			yield(Change{}, err)
		}
	}, nil
}

var errIterationStopped = errors.New("the consumer has stopped the iteration")

type changeFeed struct {
	node    *Node
	run     *replicaRun
	options ChangeOptions
	prefix  []byte
	yield   func(Change, error) bool

	cursor changeCursor
	// covered has the log positions that options.Since covers. position is the next one to read.
	covered    *dag.Ancestors
	position   uint64
	blockCount int
	cursorTime time.Time
}

func (f *changeFeed) resolveCursor(ctx context.Context) error {
	n := f.node
	if err := n.useData(ctx, func() (err error) {
		f.run = n.replicaRun
		f.cursor, err = parseChangeCursor(f.options.Since, n.store.View())
		return err
	}); err != nil {
		return err
	}
	heads := f.cursor.listHeads()
	if err := f.waitForHeads(ctx, heads); err != nil {
		return fmt.Errorf("this node has not merged all blocks before the cursor: %w", err)
	}
	return n.useRun(f.run, func() (err error) {
		// Links are followed in the stored log only, so a cursor must cover every hole.
		if f.covered, err = dag.FindAncestors(n.store, heads); errors.Is(err, store.ErrPruned) || err == nil && f.covered.Floor() < n.store.View().Horizon.End {
			return errChangesPruned
		} else if err != nil {
			return err
		}
		if f.position = f.covered.Floor(); !f.covered.IsExact {
			return fmt.Errorf("%w: the blocks before the cursor cannot be read until they are repaired", ErrDamaged)
		}
		return nil
	})
}

var errChangesPruned = fmt.Errorf("%w: this node does not store all later blocks; use a relay that keeps all history", ErrCursorExpired)

func (f *changeFeed) waitForHeads(ctx context.Context, heads []block.Ref) error {
	if f.options.WaitTimeout != 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, f.options.WaitTimeout)
		defer cancel()
	}
	for _, head := range heads {
		if err := f.node.waitForMerge(ctx, head, ""); err != nil {
			return err
		}
	}
	return nil
}

func (f *changeFeed) isAtLimit() bool { return f.options.Limit > 0 && f.blockCount >= f.options.Limit }

func (f *changeFeed) stream(ctx context.Context) error {
	for f.cursorTime = time.Now(); ; {
		view := f.run.store.View()
		for f.position < view.End && !f.isAtLimit() {
			if f.covered.Contains(f.position) {
				f.position++ // A pack that is covered as a whole is not read.
			} else if err := f.streamPack(ctx, view.End); err != nil {
				return err
			}
		}
		if !f.options.Follow || f.isAtLimit() {
			return nil
		}
		if err := f.yieldCursor(); err != nil {
			return err
		}
		if err := f.waitForBlocks(ctx, view); err != nil {
			return err
		}
	}
}

// waitForBlocks returns once the log has grown beyond view, or the cursor is due again.
func (f *changeFeed) waitForBlocks(ctx context.Context, view *store.View) error {
	idleContext, cancel := context.WithTimeout(ctx, idleCursorInterval)
	defer cancel()
	err := f.node.waitForView(idleContext, f.run, func(current *store.View) (bool, error) { return current.End > view.End, nil })
	if errors.Is(err, context.DeadlineExceeded) {
		return ctx.Err()
	}
	return err
}

// streamPack advances through the pack at f.position, up to position end.
func (f *changeFeed) streamPack(ctx context.Context, end uint64) error {
	source, err := f.node.readPackOnce(ctx, f.run, f.position)
	if errors.Is(err, store.ErrPruned) {
		return errChangesPruned
	} else if err != nil {
		return err
	}
	for end = min(end, source.Range().End); f.position < end && !f.isAtLimit(); f.position++ {
		if f.covered.Contains(f.position) {
			continue
		}
		index := int(f.position - source.First)
		f.cursor.advance(source, index)
		if change := f.makeChange(&source.Blocks[index], &source.Hashes()[index]); len(change.Operations) > 0 {
			if f.blockCount++; !f.yield(change, nil) {
				return errIterationStopped
			}
		}
	}
	if f.options.Follow && time.Since(f.cursorTime) >= backlogCursorInterval {
		return f.yieldCursor()
	}
	return nil
}

func (f *changeFeed) yieldCursor() error {
	if f.cursorTime = time.Now(); !f.yield(Change{Cursor: f.cursor.String()}, nil) {
		return errIterationStopped
	}
	return nil
}

func (f *changeFeed) makeChange(content *block.Block, hash *block.Hash) (change Change) {
	for i := range content.Operations {
		operation := &content.Operations[i]
		if !bytes.HasPrefix(operation.Key, f.prefix) {
			continue
		}
		converted := ChangeOperation{
			Key: string(operation.Key), Value: copyValue(store.Entry{Deleted: operation.Deleted}, store.Content{Value: operation.Value}),
			Deleted: operation.Deleted, Version: Version(content.GetVersion(i, hash).String()), Supersedes: make([]Version, len(operation.Supersedes)),
		}
		for j, version := range operation.Supersedes {
			converted.Supersedes[j] = Version(version.String())
		}
		change.Operations = append(change.Operations, converted)
	}
	if len(change.Operations) > 0 {
		change.Block, change.Author, change.Time = BlockID(hash.String()), string(content.Author), convertBlockTime(content.Time)
	}
	return change
}
