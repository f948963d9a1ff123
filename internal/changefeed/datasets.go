package changefeed

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/norvane/dagkv/internal/api"
	"github.com/norvane/dagkv/internal/keyvalue"
	"github.com/norvane/dagkv/internal/statement"
)

// AllDatasets stands for all datasets of a node in ChangeOptions.Datasets.
const AllDatasets = statement.AllDatasets

const (
	// A feed of several datasets reads at most this many packs at a time.
	relayFeedTurnCount, tabletFeedTurnCount = 8, 2
	// datasetRetryInterval spaces the attempts of a followed feed to read a dataset that is joining or damaged.
	datasetRetryInterval = time.Second
)

// DatasetCursors is the position of a feed of several datasets: the last Change.Cursor of each Change.Dataset.
type DatasetCursors map[string]string

// ParseDatasetCursors is the inverse of DatasetCursors.String.
func ParseDatasetCursors(text string) (DatasetCursors, error) {
	cursors := DatasetCursors{}
	for element := range strings.FieldsFuncSeq(text, func(character rune) bool { return character == ',' }) {
		name, cursor, _ := strings.Cut(strings.TrimSpace(element), ":")
		if cursor == "" || cursors[name] != "" || statement.ValidateDatasetName(name) != nil {
			return nil, fmt.Errorf("%w: %.64q is not part of a cursor of several datasets, which is NAME:CURSOR for each, with commas between them", api.ErrInvalid, element)
		}
		cursors[name] = cursor
	}
	return cursors, nil
}

// String returns the ChangeOptions.Since that resumes the feed: NAME:CURSOR for each dataset, with commas between them.
func (c DatasetCursors) String() string {
	elements := make([]string, 0, len(c))
	for _, name := range slices.Sorted(maps.Keys(c)) {
		elements = append(elements, name+":"+c[name])
	}
	return strings.Join(elements, ",")
}

// Host is a dataset, and the process that holds it and others.
type Host struct {
	*keyvalue.Table
	IsRelay bool
	// WatchDatasets yields the held datasets at once and after each change. OpenDataset returns one of them.
	WatchDatasets func(context.Context) iter.Seq[[]api.DatasetAccess]
	OpenDataset   func(name string) (*keyvalue.Table, error)
}

// datasetFeeds interleaves one changeFeed per dataset, so that one that waits delays no other.
type datasetFeeds struct {
	host    *Host
	options ChangeOptions
	turns   chan struct{}
	events  chan feedEvent
	tasks   sync.WaitGroup

	// The consumer's goroutine owns the rest.
	cursors   DatasetCursors
	isRunning map[string]bool
	failure   error
}

// feedEvent is a change, the end of the feed of change.Dataset, or a new list of datasets.
type feedEvent struct {
	change   Change
	isEnd    bool
	failure  error
	datasets []api.DatasetAccess
}

func (h *Host) streamDatasetChanges(ctx context.Context, options ChangeOptions) (iter.Seq2[Change, error], error) {
	if options.Follow && options.Limit > 0 {
		return nil, fmt.Errorf("%w: a followed feed of several datasets takes no limit", api.ErrInvalid)
	}
	start, err := h.resolveDatasetCursors(ctx, options)
	if err != nil {
		return nil, err
	}
	return func(yield func(Change, error) bool) {
		if !h.ReadBudget.ChangeFeeds.TryAcquire(1) {
			yield(Change{}, newFeedLimitError(h.Table))
			return
		}
		defer h.ReadBudget.ChangeFeeds.Release(1)
		turnCount := tabletFeedTurnCount
		if h.IsRelay {
			turnCount = relayFeedTurnCount
		}
		feeds := &datasetFeeds{
			host: h, options: options, turns: make(chan struct{}, turnCount), events: make(chan feedEvent), cursors: maps.Clone(start), isRunning: map[string]bool{},
		}
		yieldCursors := func() bool {
			return len(feeds.cursors) == 0 || yield(Change{Dataset: AllDatasets, Cursor: feeds.cursors.String()}, nil)
		}
		// A consumer that is cut off early must know where CursorNow was in each dataset.
		if (!options.Follow || yieldCursors()) && feeds.interleave(ctx, yield) && yieldCursors() && feeds.failure != nil {
			yield(Change{}, feeds.failure)
		}
	}, nil
}

func (o *ChangeOptions) selectsDataset(name string) bool {
	return slices.Contains(o.Datasets, AllDatasets) || slices.Contains(o.Datasets, name)
}

// listDatasetAccess returns the first element of WatchDatasets, or nil once the node is closed.
func (h *Host) listDatasetAccess() []api.DatasetAccess {
	for datasets := range h.WatchDatasets(context.Background()) {
		return datasets
	}
	return nil
}

// resolveDatasetCursors fixes CursorNow for each dataset. One that is not ready has no present, and so starts at its first block.
func (h *Host) resolveDatasetCursors(ctx context.Context, options ChangeOptions) (DatasetCursors, error) {
	if options.Since != CursorNow {
		return ParseDatasetCursors(options.Since)
	}
	cursors := DatasetCursors{}
	for _, held := range h.listDatasetAccess() {
		if table, err := h.OpenDataset(held.Name); err == nil && options.selectsDataset(held.Name) {
			_ = table.UseData(ctx, func() error {
				cursor, err := parseChangeCursor(CursorNow, table.Store.View())
				cursors[held.Name] = cursor.String()
				return err
			})
		}
	}
	return cursors, ctx.Err()
}

// interleave returns false if the consumer has stopped. After a failure it still yields the cursor with which each feed ends.
func (d *datasetFeeds) interleave(parent context.Context, yield func(Change, error) bool) bool {
	ctx, cancel := context.WithCancel(parent)
	isWatching := d.options.Follow
	defer func() {
		// The consumer has stopped or has panicked, unless no feed is running.
		for cancel(); isWatching || len(d.isRunning) > 0; {
			if event := <-d.events; event.isEnd && event.change.Dataset == "" {
				isWatching = false
			} else if event.isEnd {
				delete(d.isRunning, event.change.Dataset)
			}
		}
		d.tasks.Wait()
	}()
	datasets := d.host.listDatasetAccess()
	if datasets == nil {
		d.failure, isWatching = api.ErrClosed, false
	}
	if d.startFeeds(ctx, datasets); isWatching {
		d.tasks.Go(func() { d.watchDatasets(ctx) })
	}
	for isWatching || len(d.isRunning) > 0 {
		event := <-d.events
		switch name := event.change.Dataset; {
		case event.datasets != nil:
			d.startFeeds(ctx, event.datasets)
		case event.isEnd:
			delete(d.isRunning, name)
			if isWatching = isWatching && name != ""; d.failure == nil {
				d.failure = event.failure
			}
			if d.failure != nil && d.options.Follow {
				cancel()
			} else if d.options.Follow {
				d.startFeeds(ctx, d.host.listDatasetAccess()) // The device may hold the dataset again.
			}
		case !yield(event.change, nil):
			return false
		case event.change.Cursor != "":
			d.cursors[name] = event.change.Cursor
		}
	}
	return true
}

func (d *datasetFeeds) watchDatasets(ctx context.Context) {
	for datasets := range d.host.WatchDatasets(ctx) {
		d.events <- feedEvent{datasets: datasets}
	}
	failure := ctx.Err()
	if failure == nil {
		failure = api.ErrClosed
	}
	d.events <- feedEvent{isEnd: true, failure: failure}
}

func (d *datasetFeeds) startFeeds(ctx context.Context, datasets []api.DatasetAccess) {
	for _, held := range datasets {
		if name, since := held.Name, d.cursors[held.Name]; !d.isRunning[name] && d.options.selectsDataset(name) && d.failure == nil {
			d.isRunning[name] = true
			d.tasks.Go(func() {
				d.events <- feedEvent{change: Change{Dataset: name}, isEnd: true, failure: d.streamDataset(ctx, name, since)}
			})
		}
	}
}

// streamDataset returns nil once the device has left the dataset. A followed feed outlasts the errors that can pass.
func (d *datasetFeeds) streamDataset(ctx context.Context, name, since string) error {
	for {
		err := d.streamOnce(ctx, name, &since)
		if err == nil || errors.Is(err, api.ErrUnknownDataset) && !d.options.Follow {
			return nil
		}
		if !d.options.Follow || errors.Is(err, api.ErrCursorExpired) || errors.Is(err, api.ErrInvalid) || errors.Is(err, api.ErrClosed) || ctx.Err() != nil {
			return fmt.Errorf("dataset %q: %w", name, err)
		}
		select {
		case <-time.After(datasetRetryInterval):
		case <-ctx.Done():
		}
		if errors.Is(err, api.ErrUnknownDataset) {
			return nil
		}
	}
}

// streamOnce advances *since. The last event before it returns is a cursor, if there is any.
func (d *datasetFeeds) streamOnce(ctx context.Context, name string, since *string) error {
	table, err := d.host.OpenDataset(name)
	if err != nil {
		return err
	}
	feed := changeFeed{table: table, options: d.options, prefix: []byte(d.options.Prefix), turns: d.turns}
	feed.options.Since = *since
	feed.yield = func(change Change, _ error) bool {
		if change.Dataset = name; change.Cursor != "" {
			*since = change.Cursor
		}
		d.events <- feedEvent{change: change}
		return true
	}
	if err := feed.resolveCursor(ctx); err != nil {
		return err
	}
	return errors.Join(feed.stream(ctx), feed.yieldCursor())
}
