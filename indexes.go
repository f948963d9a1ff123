package dagkv

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/instance"
	"github.com/norvane/dagkv/internal/keyvalue"
	"github.com/norvane/dagkv/internal/query"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/store/layout"
)

// indexDirectoryName holds the declared indexes. They are derived from the store.
const indexDirectoryName = "indexes"

// Index declares a local index of the documents under Prefix, in the order of Members and then of keys. Each dataset has its own.
// Values sort as null, false, true, numbers, strings, and then all arrays and objects. An absent member counts as null.
type Index struct {
	Name, Prefix string
	// Members are 1 to 8 JSON Pointers, such as "/assignment/day". "assignment.day" means the same.
	Members []string
}

// IndexOptions selects documents of an index. Each value is encoded with encoding/json, so a json.RawMessage stands for itself.
type IndexOptions struct {
	// Equal fixes the leading members in turn.
	Equal []any
	// From and To, unless nil, are inclusive bounds of the next member. They select only values of their own JSON type.
	From, To any
	// StartAfter continues after a document. It has that document's members that Equal does not fix, and then its key.
	StartAfter []any
	// Limit is the maximum document count. Zero means no limit.
	Limit int
}

// IndexEvent is one step of a live query.
type IndexEvent struct {
	// Document has entered or changed in the result. If Removed is set, it has left the result, and has only its Key.
	Document
	Removed bool
	// Current marks an event without a document. The events before it amount to the result of one state.
	Current bool
}

func convertIndexes(indexes []Index) (definitions []query.Definition) {
	for _, index := range indexes {
		definitions = append(definitions, query.Definition{Name: index.Name, Prefix: index.Prefix, Members: slices.Clone(index.Members)})
	}
	return definitions
}

// ScanIndex yields the selected documents of the index name, in its order and from one consistent view, as ScanDocuments gives them.
// The result never depends on the index: while that is built, damaged or far behind, the call scans. An unknown name is ErrNotFound.
func (n *Node) ScanIndex(ctx context.Context, name string, options IndexOptions) iter.Seq2[Document, error] {
	return func(yield func(Document, error) bool) {
		definition, selection, err := n.selectIndex(name, options)
		if err != nil {
			yield(Document{}, err)
			return
		}
		var reader *query.Reader
		defer func() { reader.Close() }()
		for match, err := range n.scanMatches(ctx, ScanOptions{Prefix: definition.Prefix, Limit: options.Limit}, func() matchSource {
			reader.Close()
			reader = n.gate.Indexes.GetIndex(name).NewReader(selection, options.Limit)
			return reader.ReadMatch
		}) {
			if !yield(match.Document, err) {
				return
			}
		}
	}
}

// WatchIndex yields the result of ScanIndex, and then each document that enters, changes in or leaves it. Quick changes may coalesce.
// A Current event follows the first result and each later group of events. The sequence continues across snapshots, purges and rebuilds.
// It ends with an error when ctx ends or the node closes, and with ErrBusy as a stalled Scan does, or if the keys of all live results exceed their budget.
func (n *Node) WatchIndex(ctx context.Context, name string, options IndexOptions) iter.Seq2[IndexEvent, error] {
	return func(yield func(IndexEvent, error) bool) {
		definition, selection, err := n.selectIndex(name, options)
		w := &indexWatcher{node: n, definition: definition, live: query.NewLive(selection, options.Limit, n.gate.ReadBudget.LiveQueryMemory), yield: yield, needsMarker: true}
		defer w.live.Close()
		for hasStarted := false; err == nil; hasStarted = true {
			run := n.gate.GetRun()
			if view := run.Store.View(); w.live.IsCurrent(run.GetWatchTimeline(view), view.End) {
				err = run.WaitFor(ctx, view.Superseded())
			} else {
				err = w.runRound(ctx)
			}
			if errors.Is(err, errNeedsValueBudget) {
				err = query.GetValueBudget(ctx).Acquire()
			}
			if errors.Is(err, ErrNotReady) && hasStarted {
				w.live.Interrupt()
				err = n.WaitUntilReady(ctx)
			}
		}
		if !errors.Is(err, errConsumerStopped) {
			yield(IndexEvent{}, err)
		}
	}
}

var (
	errConsumerStopped  = errors.New("the consumer has ended the iteration")
	errNeedsValueBudget = errors.New("the values of the round exceed query.UnbudgetedRoundBytes, and the budget is not free")
)

type indexWatcher struct {
	node       *Node
	definition query.Definition
	live       *query.Live
	yield      func(IndexEvent, error) bool
	// needsMarker says that a Current event is due.
	needsMarker bool
}

func (w *indexWatcher) runRound(ctx context.Context) error {
	var round *query.Round
	defer func() { round.Close() }()
	valueBudget, hasRecords := query.GetValueBudget(ctx), false
	for match, err := range w.node.scanMatches(ctx, ScanOptions{Prefix: w.definition.Prefix}, func() matchSource {
		round.Close()
		round = w.live.NewRound(w.node.gate.Indexes.GetIndex(w.definition.Name))
		return limitValues(round.ReadMatch, valueBudget)
	}) {
		if errors.Is(err, errNeedsValueBudget) && hasRecords {
			w.live.Interrupt()
		}
		if err != nil {
			return err
		}
		hasRecords = true
		if isChanged, err := round.Record(match.Key, match.digest); err != nil {
			return fmt.Errorf("%w: %w", ErrBusy, err)
		} else if isChanged && !w.sendEvent(IndexEvent{Document: match.Document, Removed: match.digest == 0}) {
			return errConsumerStopped
		}
	}
	round.Close()
	removedKeys, isConsistent := round.Finish()
	for _, key := range removedKeys {
		if !w.sendEvent(IndexEvent{Document: Document{Key: key}, Removed: true}) {
			return errConsumerStopped
		}
	}
	if isConsistent && w.needsMarker && !w.sendEvent(IndexEvent{Current: true}) {
		return errConsumerStopped
	}
	if valueBudget != nil {
		valueBudget.Release()
	}
	return nil
}

// limitValues fails with errNeedsValueBudget once the values of source need valueBudget, which may be nil, and that is not free.
func limitValues(source matchSource, valueBudget query.ValueBudget) matchSource {
	sizeBytes := 0
	return func(ctx context.Context, scanner *store.Scanner) (query.Match, error) {
		match, err := source(ctx, scanner)
		if sizeBytes += len(match.Value); sizeBytes > query.UnbudgetedRoundBytes && valueBudget != nil && !valueBudget.TryAcquire() {
			return query.Match{}, errNeedsValueBudget
		}
		return match, err
	}
}

func (w *indexWatcher) sendEvent(event IndexEvent) bool {
	w.needsMarker = !event.Current
	return w.yield(event, nil)
}

type matchSource func(context.Context, *store.Scanner) (query.Match, error)

type indexMatch struct {
	Document
	digest uint64
}

// scanMatches reads a matchSource within the read budget. It calls newSource as scanSource does.
func (n *Node) scanMatches(ctx context.Context, options ScanOptions, newSource func() matchSource) iter.Seq2[indexMatch, error] {
	return func(yield func(indexMatch, error) bool) {
		// queue has the matches that are read and not yet yielded.
		var queue []indexMatch
		// A query without an index reads all documents for one match, which must not delay the end of the run.
		runContext, cancel := ctx, func() {}
		defer func() { cancel() }()
		for _, err := range n.table.ScanSource(ctx, options, store.WithValue, func() keyvalue.RecordSource {
			cancel()
			runContext, cancel = n.gate.DeriveContext(ctx)
			queue = nil
			readMatch, run := newSource(), n.gate.Run
			return func(_ context.Context, scanner *store.Scanner) (Record, error) {
				match, err := readMatch(runContext, scanner)
				if err != nil && ctx.Err() == nil && run.Running.Err() != nil {
					return Record{}, context.Cause(run.Running)
				} else if err != nil {
					return Record{}, err
				}
				queue = append(queue, indexMatch{Document{Key: match.Key, Value: match.Value, Versions: keyvalue.ListVersions(match.Versions), ConflictCount: match.ConflictCount}, match.Digest})
				return Record{Key: match.Key, Value: match.Value}, nil
			}
		}) {
			var match indexMatch
			if err == nil {
				match, queue[0] = queue[0], indexMatch{}
				queue = queue[1:]
			}
			if !yield(match, err) {
				return
			}
		}
	}
}

func (n *Node) selectIndex(name string, options IndexOptions) (definition query.Definition, selection query.Selection, err error) {
	position := slices.IndexFunc(n.indexDefinitions, func(definition query.Definition) bool { return definition.Name == name })
	if position < 0 {
		return definition, selection, fmt.Errorf("index %.64q is not declared on this node: %w", name, errNoIndex)
	}
	encode := func(value any) []byte {
		if value == nil {
			return nil
		}
		text, encodeError := json.Marshal(value)
		err = errors.Join(err, encodeError)
		return text
	}
	encodeAll := func(values []any) (texts [][]byte) {
		for _, value := range values {
			texts = append(texts, encode(&value))
		}
		return texts
	}
	conditions := query.Conditions{Equal: encodeAll(options.Equal), From: encode(options.From), To: encode(options.To), StartAfter: encodeAll(options.StartAfter)}
	if definition = n.indexDefinitions[position]; err == nil {
		selection, err = definition.Select(conditions)
	}
	if options.Limit < 0 {
		err = fmt.Errorf("limit %d is negative", options.Limit)
	}
	if err != nil {
		err = fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return definition, selection, err
}

// noIndexError is an ErrNotFound that does not speak of a key.
type noIndexError struct{}

var errNoIndex error = noIndexError{}

func (noIndexError) Error() string { return "declare it with --index or Options.Indexes" }

func (noIndexError) Unwrap() error { return ErrNotFound }

// newIndexSet returns the declared indexes of run, whose replica may be set later.
func (n *Node) newIndexSet(run *instance.Run) *query.Set {
	return query.NewSet(query.Config{
		Definitions: n.indexDefinitions, ScanSlots: n.gate.ReadBudget.QueryScanSlots, Logger: n.logger,
		Directory: layout.Directory{FS: fileutil.Disk, Path: n.directories.indexes},
		Source: query.Source{
			Store: run.Store, GetTimeline: func() uint64 { return run.GetWatchTimeline(run.Store.View()) },
			NewDocumentReader: n.table.NewIndexedDocumentReader,
			AcquirePackSlot: func() func() {
				slot := <-n.gate.ReadBudget.WatchSlots
				return func() { n.gate.ReadBudget.WatchSlots <- slot }
			},
		},
	})
}

// updateIndexes waits until the replica is ready, since a catch-up would replace most of the rows that it writes before.
func updateIndexes(run *instance.Run) {
	if run.WaitFor(context.Background(), run.Replica.Ready()) == nil {
		run.Indexes.Run(run.Running)
	}
}
