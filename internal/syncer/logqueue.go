package syncer

import (
	"context"
	"log/slog"
	"sync"
)

// maxQueuedLogRecords limits logQueue.writes. Later records are counted and dropped.
const maxQueuedLogRecords = 4096

// logQueue writes log records in order on a goroutine of its own. The holder of Replica.mutex
// can therefore log, although the application's handler may wait for a pipe or a disk.
type logQueue struct {
	handler slog.Handler
	writer  sync.WaitGroup

	mutex        sync.Mutex
	writes       []func()
	droppedCount int
	isWriting    bool
}

func (q *logQueue) add(write func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.writes) == maxQueuedLogRecords {
		q.droppedCount++
		return
	}
	if q.writes = append(q.writes, write); !q.isWriting {
		q.isWriting = true
		q.writer.Go(q.writeRecords)
	}
}

func (q *logQueue) writeRecords() {
	for {
		q.mutex.Lock()
		writes, droppedCount := q.writes, q.droppedCount
		q.writes, q.droppedCount, q.isWriting = nil, 0, len(writes) > 0
		q.mutex.Unlock()
		if len(writes) == 0 {
			return
		}
		for _, write := range writes {
			write()
		}
		if droppedCount > 0 {
			slog.New(q.handler).Warn("the log handler is too slow, and records were dropped", "dropped_records", droppedCount)
		}
	}
}

// queuedHandler passes the records of a slog.Handler through queue.
type queuedHandler struct {
	slog.Handler
	queue *logQueue
}

func (h queuedHandler) Handle(ctx context.Context, record slog.Record) error {
	record = record.Clone()
	h.queue.add(func() { _ = h.Handler.Handle(ctx, record) }) // A slog.Logger ignores this error too.
	return nil
}

func (h queuedHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return queuedHandler{h.Handler.WithAttrs(attributes), h.queue}
}

func (h queuedHandler) WithGroup(name string) slog.Handler {
	return queuedHandler{h.Handler.WithGroup(name), h.queue}
}
