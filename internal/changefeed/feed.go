// Package changefeed reports each merged block once, with cursors that are valid on every replica.
package changefeed

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/norvane/dagkv/internal/api"
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/dag"
	"github.com/norvane/dagkv/internal/instance"
	"github.com/norvane/dagkv/internal/keyvalue"
	"github.com/norvane/dagkv/internal/store"
)

// CursorNow is the ChangeOptions.Since that starts at the present.
const CursorNow = "now"

// A followed feed repeats its cursor after these intervals, while it reads a backlog and while it is idle.
const backlogCursorInterval, idleCursorInterval = time.Second, 15 * time.Second

// relayProbeInterval is how long a relay waits for a block of a cursor before it asks the other relays, and then for their answers.
// It exceeds the time that a block takes to cross the relays.
const relayProbeInterval = 2 * time.Second

// ChangeOptions selects the blocks that Changes reports.
type ChangeOptions struct {
	// Since is a Change.Cursor from any replica of the dataset, or CursorNow. Empty starts at the first block.
	Since string
	// Datasets, unless it is empty, interleaves the feeds of those of the node's datasets that it names, or with AllDatasets of all, later ones included.
	// Since is then CursorNow or a DatasetCursors, and Limit applies to each dataset.
	Datasets []string
	// Prefix selects the operations by key. A block without any is not reported.
	Prefix string
	// Limit is the maximum block count. Zero means no limit.
	Limit int
	// Follow waits for new blocks instead of ending at the present.
	Follow bool
	// Gaps continues where this replica does not store blocks, instead of failing with ErrCursorExpired. A gap counts as one block.
	Gaps bool
	// Raw reports the stored bytes of documents, and no merges.
	Raw bool
	// WaitTimeout limits the wait of a replica that is behind Since, or is fetching the blocks after it. Zero means no limit.
	WaitTimeout time.Duration
}

// Change is a block, a part of a gap, or a merged document, or else has only a Cursor.
type Change struct {
	// Dataset is set with ChangeOptions.Datasets. Each Cursor then concerns its dataset alone,
	// unless Dataset is AllDatasets. Such a one resumes the whole feed; it comes last, and with Follow also first.
	Dataset string
	// Merged says that this has only one Operation, without Supersedes: the current merge of a document that the preceding block or gap has changed,
	// with the version of its winner. So a mirror that keeps the greatest version of each key also replaces an equal one.
	Merged bool
	// Gap says that this stands for blocks that are not stored. It has only Purges and Operations, which may be none:
	// versions that those blocks wrote and that are still live, without Supersedes.
	Gap bool
	// Reset, on the first part of a gap, says that the consumer may hold keys that are now purged and forgotten, or that an error cut an earlier gap short.
	// The gap then has every live version of the selected keys, so a mirror first discards all that it holds.
	Reset      bool
	Block      api.BlockID
	Author     string
	Time       time.Time
	Operations []ChangeOperation
	Purges     []ChangePurge
	// Cursor resumes the feed after all earlier blocks of this sequence, on any replica.
	Cursor string
}

// ChangeOperation is one write of a key, whether or not it became the winner. The value of a patch is the whole document, without its stamps.
type ChangeOperation struct {
	Key     string
	Value   []byte
	Deleted bool
	Version api.Version
	// Supersedes are the live versions of Key that the writer held.
	Supersedes []api.Version
}

// Stream implements dagkv.Node.Changes.
func Stream(ctx context.Context, host *Host, options ChangeOptions) (iter.Seq2[Change, error], error) {
	if options.Limit < 0 {
		return nil, fmt.Errorf("%w: limit %d is negative", api.ErrInvalid, options.Limit)
	}
	if len(options.Datasets) > 0 {
		return host.streamDatasetChanges(ctx, options)
	}
	table := host.Table
	start := changeFeed{table: table, options: options, prefix: []byte(options.Prefix)}
	if err := start.resolveCursor(ctx); err != nil {
		return nil, err
	}
	return func(yield func(Change, error) bool) {
		if !table.ReadBudget.ChangeFeeds.TryAcquire(1) {
			yield(Change{}, newFeedLimitError(table))
			return
		}
		defer table.ReadBudget.ChangeFeeds.Release(1)
		feed := start
		feed.cursor, feed.traversal, feed.yield = start.cursor.clone(), start.traversal.Clone(), yield
		if err := feed.stream(ctx); !errors.Is(err, ErrIterationStopped) && feed.yieldCursor() == nil && err != nil {
			yield(Change{}, err)
		}
	}, nil
}

func newFeedLimitError(table *keyvalue.Table) error {
	return fmt.Errorf("%w: %d change feeds are open, which is the limit", api.ErrBusy, table.ReadBudget.ChangeFeedCount)
}

// ErrIterationStopped says that the consumer of a sequence has ended it.
var ErrIterationStopped = errors.New("the consumer has stopped the iteration")

type changeFeed struct {
	table   *keyvalue.Table
	run     *instance.Run
	options ChangeOptions
	prefix  []byte
	yield   func(Change, error) bool
	// turns, unless it is nil, has an element for each feed of a datasetFeeds that holds a pack.
	turns   chan struct{}
	hasTurn bool

	cursor     changeCursor
	traversal  *dag.Traversal
	blockCount int
	cursorTime time.Time
	// passedEnd is the log position after the block that is being reported, or 0 for a filled block or a gap.
	passedEnd uint64
	// coveredRepeats is not modified after the start.
	coveredRepeats versionSet
	merges         reportedMerges
}

func (f *changeFeed) resolveCursor(ctx context.Context) error {
	table := f.table
	if err := table.UseData(ctx, func() (err error) {
		f.run = table.Run
		f.cursor, err = parseChangeCursor(f.options.Since, table.Store.View())
		return err
	}); err != nil {
		return err
	}
	if f.cursor.needsReset && !f.options.Gaps {
		return fmt.Errorf("%w: it must be followed by a gap; accept gaps", api.ErrCursorExpired)
	}
	waitContext := ctx
	if f.options.WaitTimeout != 0 {
		var cancel context.CancelFunc
		waitContext, cancel = context.WithTimeout(ctx, f.options.WaitTimeout)
		defer cancel()
	}
	for _, head := range f.cursor.listHeads() {
		if err := f.waitForHead(waitContext, head); err != nil {
			return fmt.Errorf("this node has not merged all blocks before the cursor: %w", err)
		}
	}
	if err := f.waitForRequiredHeads(waitContext); err != nil {
		return fmt.Errorf("this node has not merged all blocks on which the lines before the cursor depend: %w", err)
	}
	if err := f.startTraversal(ctx); err != nil || !f.traversal.HasIncompleteHole() {
		return err
	}
	if err := f.waitForFill(waitContext, f.traversal.HasIncompleteHole, func() error { return nil }); err != nil {
		return fmt.Errorf("this node is still fetching the blocks after the cursor: %w", err)
	}
	// The new blocks may be ancestors of the cursor.
	if err := f.startTraversal(ctx); err != nil || f.options.Gaps || !f.traversal.HasIncompleteHole() {
		return err
	}
	return errChangesPruned
}

func (f *changeFeed) startTraversal(ctx context.Context) error {
	err := f.repeatAfterPrune(ctx, func() error {
		return f.useStore(ctx, func() (err error) {
			f.traversal, err = dag.ResumeTraversal(f.run.Store, f.cursor.listHeads(), f.cursor.reportedEnd)
			if err == nil {
				f.coveredRepeats, err = f.listCoveredRepeats(ctx)
			}
			return err
		})
	})
	if errors.Is(err, store.ErrPruned) {
		return errChangesPruned
	} else if errors.Is(err, store.ErrDamaged) {
		return fmt.Errorf("%w: the blocks before the cursor cannot be read until they are repaired", api.ErrDamaged)
	}
	return err
}

func (f *changeFeed) useStore(ctx context.Context, use func() error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	return f.table.UseRun(f.run, use)
}

var (
	errChangesPruned = fmt.Errorf("%w: this node does not store all later blocks; use a relay that keeps all history, or accept gaps",
		api.ErrCursorExpired)
	errCursorBlockLost = fmt.Errorf("%w: it names a block that no relay in reach has", api.ErrCursorExpired)
)

// waitForHead waits until head is merged. It gives up once the relays in reach lack it too, since its only copy may be destroyed.
func (f *changeFeed) waitForHead(ctx context.Context, head block.Ref) error {
	for isAbsent := (<-chan struct{})(nil); ; isAbsent = f.run.Replica.ProbeRelays(head) {
		roundContext, cancel := context.WithTimeout(ctx, relayProbeInterval)
		err := f.table.WaitForMerge(roundContext, head, "")
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
		select {
		case <-isAbsent:
			return errCursorBlockLost
		default:
		}
		if ctx.Err() != nil {
			return err
		}
	}
}

// waitForRequiredHeads schedules a reset if a required head is lost and the consumer accepts gaps.
func (f *changeFeed) waitForRequiredHeads(ctx context.Context) error {
	for _, head := range f.cursor.requiredHeads {
		if err := f.waitForHead(ctx, head); errors.Is(err, errCursorBlockLost) && f.options.Gaps {
			f.cursor.needsReset, f.cursor.requiredHeads = true, nil
			break
		} else if err != nil {
			return err
		}
	}
	return nil
}

// requireLiveVersions records in the cursor that a line depends on live, the present versions of a key.
func (f *changeFeed) requireLiveVersions(live []store.Entry) {
	view, end := f.run.Store.View(), uint64(0)
	if len(live) == 0 {
		end = view.End // Some later block has purged the key.
	}
	for _, entry := range live {
		if end = max(end, entry.Position+1); entry.IsInstalled() {
			end = max(end, view.Horizon.End)
		}
	}
	if end > f.passedEnd {
		f.cursor.requirePrefix(view, end)
	}
}

func (f *changeFeed) isAtLimit() bool { return f.options.Limit > 0 && f.blockCount >= f.options.Limit }

func (f *changeFeed) stream(ctx context.Context) error {
	for f.cursorTime = time.Now(); ; {
		view := f.run.Store.View()
		if err := f.streamView(ctx, view); err != nil || !f.options.Follow || f.isAtLimit() {
			return err
		}
		if err := f.yieldCursor(); err != nil {
			return err
		}
		if err := f.waitForBlocks(ctx, view); err != nil {
			return err
		}
	}
}

// streamView yields the remaining blocks of view, up to the limit.
func (f *changeFeed) streamView(ctx context.Context, view *store.View) error {
	for !f.isAtLimit() {
		if isDone, err := f.streamNextVisit(ctx, view); isDone || err != nil {
			return err
		}
	}
	return nil
}

// streamNextVisit yields one pack or one gap, or reports that view has none left.
func (f *changeFeed) streamNextVisit(ctx context.Context, view *store.View) (isDone bool, err error) {
	if err := f.acquireTurn(ctx); err != nil {
		return false, err
	}
	defer f.releaseTurn()
	var visit dag.Visit
	err = f.repeatAfterPrune(ctx, func() (err error) {
		visit, err = f.table.ReadNextVisit(ctx, f.run, f.traversal, view.End)
		return err
	})
	switch {
	case errors.Is(err, store.ErrPruned):
		return false, errChangesPruned
	case err != nil:
		return false, err
	case visit.Hole != nil:
		return false, f.enterHole(ctx, *visit.Hole)
	case visit.Source != nil:
		// A repeated block revives a key whose purge is not repeated.
		if f.traversal.MayListCoveredBlocks() && f.options.Gaps && view.Purges.Exist() {
			f.cursor.needsReset = true
		}
		return false, f.streamPack(ctx, visit)
	case f.cursor.needsReset:
		return false, f.streamGap(ctx, store.Hole{}, store.Fill{})
	}
	// The parents of an unstored block are unknown, so a gap leaves heads in the cursor that have a child.
	f.cursor.moveToEnd(view)
	return true, nil
}

func (f *changeFeed) acquireTurn(ctx context.Context) error {
	if f.turns == nil {
		return nil
	}
	select {
	case f.turns <- struct{}{}:
		f.hasTurn = true
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (f *changeFeed) releaseTurn() {
	if f.hasTurn {
		f.hasTurn = false
		<-f.turns
	}
}

// waitForBlocks returns once the log has grown beyond view, or the cursor is due again.
func (f *changeFeed) waitForBlocks(ctx context.Context, view *store.View) error {
	idleContext, cancel := context.WithTimeout(ctx, idleCursorInterval)
	defer cancel()
	err := f.table.WaitForView(idleContext, f.run, func(current *store.View) (bool, error) { return current.End > view.End, nil })
	if errors.Is(err, context.DeadlineExceeded) {
		return ctx.Err()
	}
	return err
}

func (f *changeFeed) streamPack(ctx context.Context, visit dag.Visit) error {
	source := visit.Source
	for _, index := range visit.Indexes {
		if f.isAtLimit() {
			return nil
		}
		if f.passedEnd = source.First + uint64(index) + 1; store.IsFilledPosition(source.First) {
			f.passedEnd = 0
		}
		change, err := f.makeChange(source, index)
		if err != nil {
			return err
		}
		if change.Block == "" {
			f.cursor.advance(source, index)
			continue
		}
		isYielded, err := f.yieldChange(ctx, change)
		if isYielded {
			f.cursor.advance(source, index)
			f.blockCount++
		}
		if err != nil {
			return err
		}
	}
	return f.repeatCursor(backlogCursorInterval)
}

// repeatCursor yields the cursor of a followed feed if the last one is older than interval.
func (f *changeFeed) repeatCursor(interval time.Duration) error {
	if f.options.Follow && time.Since(f.cursorTime) >= interval {
		return f.yieldCursor()
	}
	return nil
}

func (f *changeFeed) yieldCursor() error {
	if f.cursorTime = time.Now(); !f.yield(Change{Cursor: f.cursor.String()}, nil) {
		return ErrIterationStopped
	}
	return nil
}

// makeChange omits the operations of a carrier or its original whose versions this replica had before, or the consumer has had from another replica.
func (f *changeFeed) makeChange(source *store.LogPack, index int) (change Change, err error) {
	content, hash, isNew := &source.Blocks[index], &source.Hashes()[index], func(int) bool { return true }
	if f.run.Store.MayRepeatVersions(content) {
		if err := f.table.UseRun(f.run, func() (err error) {
			isNew, err = f.run.Store.ListNewOperations(source, index)
			return err
		}); err != nil {
			return change, err
		}
	}
	for i := range content.Operations {
		operation := &content.Operations[i]
		if operation.Purged || !isNew(i) || !bytes.HasPrefix(operation.Key, f.prefix) {
			continue
		}
		version := content.GetVersion(i, hash)
		if f.coveredRepeats.contains(operation.Key, version) {
			continue
		}
		converted := ChangeOperation{
			Key: string(operation.Key), Value: keyvalue.CopyValue(store.Entry{Deleted: operation.Deleted}, store.Content{Value: operation.Value}),
			Deleted: operation.Deleted, Version: api.Version(version.String()), Supersedes: formatVersions(operation.Supersedes),
		}
		change.Operations = append(change.Operations, converted)
	}
	if change.Purges, err = f.listPurges(content, hash); len(change.Operations)+len(change.Purges) > 0 {
		change.Block, change.Author, change.Time = api.BlockID(hash.String()), string(content.Author), api.ConvertBlockTime(content.Time)
	}
	return change, err
}
