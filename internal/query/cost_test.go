package query

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/store/layout"
)

// countingIndex is an index of the member day, which only updateIndex updates. readCount counts the documents that are read.
type countingIndex struct {
	*Index
	t         *testing.T
	store     *store.Store
	readCount int
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openCountingIndex(t *testing.T) *countingIndex {
	replica, err := store.Open(store.Options{Directory: t.TempDir()})
	requireNoError(t, err)
	requireNoError(t, replica.Write(&store.Write{Author: "tablet", Now: time.Now()}))
	x := &countingIndex{t: t, store: replica}
	readDocument := func(scanner *store.Scanner, live []store.Entry) (Document, error) {
		x.readCount++
		content, err := scanner.ReadContent(live[0])
		return Document{Value: content.Value}, err
	}
	set := NewSet(Config{
		Source: Source{
			Store: replica, GetTimeline: func() uint64 { return 1 }, NewDocumentReader: func() DocumentReader { return readDocument },
			AcquirePackSlot: func() func() { return func() {} },
		},
		Definitions: []Definition{{Name: "days", Prefix: "orders/", Members: []string{"/day"}}},
		Directory:   layout.Directory{FS: fileutil.Disk, Path: t.TempDir()}, ScanSlots: semaphore.NewWeighted(1), Logger: slog.New(slog.DiscardHandler),
	})
	t.Cleanup(func() { set.Close(); requireNoError(t, replica.Close()) })
	x.Index = set.GetIndex("days")
	return x
}

// writeOrders writes count orders from the number first on, in one block.
func (x *countingIndex) writeOrders(first, count, day int) {
	write := &store.Write{Author: "tablet", Now: time.Now()}
	for i := range count {
		write.Operations = append(write.Operations, store.Operation{Key: fmt.Append(nil, "orders/", first+i), Value: fmt.Appendf(nil, `{"day":%d}`, day)})
	}
	requireNoError(x.t, x.store.Write(write))
}

func (x *countingIndex) updateIndex() {
	for more := true; more; {
		var err error
		more, err = x.set.updateAll(x.t.Context())
		requireNoError(x.t, err)
	}
	x.readCount = 0
}

func (x *countingIndex) selectDay(day int) Selection {
	selection, err := x.definition.Select(Conditions{Equal: [][]byte{fmt.Append(nil, day)}})
	requireNoError(x.t, err)
	return selection
}

// readMatches calls onUnfinished for each ErrUnfinished.
func (x *countingIndex) readMatches(read func(context.Context, *store.Scanner) (Match, error), onUnfinished func()) (matches []Match) {
	scanner, err := x.store.NewScanner([]byte("orders/"), nil)
	requireNoError(x.t, err)
	defer func() { requireNoError(x.t, scanner.Close()) }()
	for {
		match, err := read(x.t.Context(), scanner)
		if errors.Is(err, ErrUnfinished) {
			onUnfinished()
			continue
		}
		if requireNoError(x.t, err); match.Key == "" {
			return matches
		}
		matches = append(matches, match)
	}
}

// runRound returns the keys of the events of one round.
func (x *countingIndex) runRound(live *Live) (keys []string) {
	round := live.NewRound(x.Index)
	defer round.Close()
	for _, match := range x.readMatches(round.ReadMatch, func() {}) {
		isChanged, err := round.Record(match.Key, match.Digest)
		if requireNoError(x.t, err); isChanged {
			keys = append(keys, match.Key)
		}
	}
	removedKeys, _ := round.Finish()
	return slices.Sorted(slices.Values(append(keys, removedKeys...)))
}

func TestBacklogDoesNotRaiseTheCostOfARound(t *testing.T) {
	for _, limit := range []int{0, 3} {
		x := openCountingIndex(t)
		x.writeOrders(0, 3, 1)
		x.updateIndex()
		live := NewLive(x.selectDay(1), limit, semaphore.NewWeighted(1<<20))
		x.runRound(live)

		x.writeOrders(1000, 1000, 2)
		x.writeOrders(2, 1, 2)
		x.writeOrders(3, 1, 1)
		x.updateIndex()
		if keys := x.runRound(live); !slices.Equal(keys, []string{"orders/2", "orders/3"}) || x.readCount > 3 {
			t.Errorf("limit %d: the round has read %d documents and reported %q, expected 3 documents, orders/2 and orders/3", limit, x.readCount, keys)
		}
	}
}

func TestRoundReadsOnlyAFewChangesOfALargeResult(t *testing.T) {
	x := openCountingIndex(t)
	x.writeOrders(0, 1000, 1)
	x.updateIndex()
	live := NewLive(x.selectDay(1), 0, semaphore.NewWeighted(1<<20))
	x.runRound(live)
	x.writeOrders(0, 200, 1)
	x.updateIndex()
	if keys := x.runRound(live); len(keys) != 200 || x.readCount != 200 {
		t.Errorf("the round has read %d documents and reported %d, expected the 200 changed ones", x.readCount, len(keys))
	}
}

func TestPassOverAllDocumentsEndsOnceTheIndexIsBuilt(t *testing.T) {
	x := openCountingIndex(t)
	x.writeOrders(0, 1, 1)
	x.writeOrders(1, 1000, 2)
	x.writeOrders(9999, 1, 1)
	reader, stepCount := x.NewReader(x.selectDay(1), 0), 0
	defer reader.Close()
	matches := x.readMatches(reader.ReadMatch, func() {
		stepCount++
		x.updateIndex()
	})
	if len(matches) != 2 || stepCount != 1 || x.readCount != 2 {
		t.Errorf("the query has %d matches after %d steps and %d further reads, expected 2, 1 and 2", len(matches), stepCount, x.readCount)
	}
}
