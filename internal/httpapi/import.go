package httpapi

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
	"github.com/norvane/dagkv/internal/keyvalue"
	"github.com/norvane/dagkv/internal/remotecall"
)

const (
	defaultImportBatchSize = 1000
	// importReadBytes is the size of one read of the body, and so of one group of parsed operations.
	importReadBytes = 256 << 10
	// importQueueLength is the number of groups that the parser may be ahead of the store.
	importQueueLength = 2
	// maxUnsavedOperations exceeds what Node.Import has taken and not saved: two groups of blocks, and one batch.
	maxUnsavedOperations = 4 * dagkv.MaxBatchOperations
	// maxSkipMessageLength is in characters.
	maxSkipMessageLength = 320
)

func (s *Server) handleImport(x *exchange) error {
	batchSize, err := x.parseInteger("batch_size", defaultImportBatchSize, 1, dagkv.MaxBatchOperations)
	if err != nil {
		return err
	}
	overwrites, err := x.parseBoolean("overwrite")
	if err != nil {
		return err
	}
	skipsRefused, err := x.parseBoolean("skip_refused")
	if err != nil {
		return err
	}
	hasDocuments, err := x.parseBoolean("documents")
	if err != nil {
		return err
	}
	if x.query.Has("wait") {
		return protocol.Errorf(dagkv.ErrInvalid, "an import does not support wait; follow it with a write that has wait=relay")
	}
	start, err := x.parseStart(0) // The buffered input of an import outlasts its client without any stall.
	if err != nil {
		return err
	}
	body, err := x.openBody(unlimitedBytes, streamIdleTimeout)
	if err = errors.Join(err, rejectConditionalHeaders(x), x.requireReady()); err != nil {
		return err
	}
	ctx, cancel := x.newImportContext()
	defer cancel()
	lease, err := x.reserve(s.importSlots, 1)
	if err != nil {
		return err
	}
	defer lease.Release()
	if err := x.probeClient(); err != nil {
		return err
	}

	parser := &importParser{body: body, groups: make(chan []numberedOperation, importQueueLength), canceled: ctx.Done(), overwrites: overwrites}
	start.GetAge = func() time.Duration { return time.Duration(parser.ticketAge.Load()) }
	if !start.IsFromClient {
		// As in any request without a ticket, a delayed line looks like a new one.
		start.GetAge = func() time.Duration { return time.Since(x.arrivalTicket.Time) }
	}
	go parser.run()
	// The parser may be blocked on the body, which must not be read after the handler returns.
	x.afterError = parser.wait
	var reportSkip func(int, error)
	if skipsRefused {
		reportSkip = parser.recordSkip
	}
	if hasDocuments {
		ctx = keyvalue.WithDocumentRows(ctx)
	}
	count, err := x.node.ImportWithSkips(remotecall.WithStart(ctx, start), parser.yieldOperations, batchSize, reportSkip)
	if err != nil || parser.skippedCount > 0 {
		return parser.describeFailure(count, err)
	}
	return x.writeJSON(protocol.ImportResponse{Imported: count})
}

// describeFailure takes the results of an import that has stopped with err, or has skipped lines.
func (p *importParser) describeFailure(count int, err error) *protocol.Error {
	savedCount := count - p.skippedCount
	var failure *protocol.Error
	if err != nil {
		line := p.findFirstUnsavedLine(count)
		failure = protocol.Errorf(err, "line %d: %s (%d operations were saved)", line, err, savedCount)
		failure.Line = line
	} else {
		failure = protocol.Errorf(dagkv.ErrConditionFailed, "the import skipped %d of %d operations, and saved all others", p.skippedCount, count)
	}
	failure.Imported, failure.SkippedCount, failure.Skipped = &savedCount, p.skippedCount, p.skipped
	return failure
}

// newImportContext is a commit context that outlives an eviction, which cancels the request's context. The input before it must still be saved.
func (x *exchange) newImportContext() (context.Context, context.CancelFunc) {
	ctx, cancel := x.newCommitContext(context.WithoutCancel(x.request.Context()))
	unregister := context.AfterFunc(x.request.Context(), func() {
		if !x.isEvicted.Load() {
			cancel()
		}
	})
	return ctx, func() {
		unregister()
		cancel()
	}
}

type numberedOperation struct {
	operation dagkv.Operation
	line      int
}

// importParser parses JSON Lines on its own goroutine, in parallel with the commits.
type importParser struct {
	body     io.Reader
	canceled <-chan struct{}
	groups   chan []numberedOperation
	// overwrites sets Overwrite in each operation.
	overwrites bool
	// ticketAge is the time.Duration of the last line with a ticket age.
	ticketAge atomic.Int64

	// The parsing goroutine owns these until it closes groups.
	pending    []numberedOperation
	parsedLine int
	failure    error

	// The consumer owns these. takenLines is a ring buffer with the lines of the last operations, and of the error, that it took.
	takenLines []int
	takenCount int
	// takenMutex lets recordSkip read those two.
	takenMutex   sync.Mutex
	skipped      []protocol.SkippedLine
	skippedCount int
}

func (p *importParser) recordSkip(index int, err error) {
	p.takenMutex.Lock()
	defer p.takenMutex.Unlock()
	if p.skippedCount++; len(p.skipped) < protocol.MaxSkippedLines {
		p.skipped = append(p.skipped, protocol.SkippedLine{Line: p.findFirstUnsavedLine(index), Message: fmt.Sprintf("%.*s", maxSkipMessageLength, err)})
	}
}

func (p *importParser) recordTakenLine(line int) {
	p.takenMutex.Lock()
	defer p.takenMutex.Unlock()
	if p.takenCount < maxUnsavedOperations {
		p.takenLines = append(p.takenLines, line)
	} else {
		p.takenLines[p.takenCount%maxUnsavedOperations] = line
	}
	p.takenCount++
}

func (p *importParser) findFirstUnsavedLine(savedCount int) int {
	if p.takenCount == 0 {
		return 1
	}
	return p.takenLines[min(savedCount, p.takenCount-1)%maxUnsavedOperations]
}

func (p *importParser) run() {
	defer close(p.groups)
	p.failure = p.parseLines()
	if err := p.sendPending(); err != nil {
		p.failure = err
	}
}

func (p *importParser) wait() {
	for range p.groups {
	}
}

// Read hands over the parsed operations before it blocks on the body, so a slow sender's lines are not delayed.
func (p *importParser) Read(buffer []byte) (int, error) {
	if err := p.sendPending(); err != nil {
		return 0, err
	}
	return p.body.Read(buffer)
}

func (p *importParser) sendPending() error {
	select {
	case <-p.canceled:
		return context.Canceled
	default:
	}
	if len(p.pending) == 0 {
		return nil
	}
	select {
	case p.groups <- p.pending:
		p.pending = make([]numberedOperation, 0, len(p.pending))
		return nil
	case <-p.canceled:
		return context.Canceled
	}
}

func (p *importParser) parseLines() error {
	scanner := bufio.NewScanner(protocol.DecodeText(bufio.NewReaderSize(p, importReadBytes)))
	scanner.Buffer(nil, protocol.MaxLineBytes)
	scanner.Split(protocol.NewLineSplitter())
	var decoder protocol.LineDecoder
	for p.parsedLine = 1; scanner.Scan(); p.parsedLine++ {
		// Concatenated files have a byte order mark at the start of each part.
		line := bytes.TrimSpace(bytes.TrimPrefix(scanner.Bytes(), []byte("\ufeff")))
		if len(line) == 0 {
			continue
		}
		if age, isTicketAge := protocol.ParseTicketAgeLine(line); isTicketAge {
			p.ticketAge.Store(int64(age))
			p.parsedLine--
			continue
		}
		operation, err := decoder.DecodeOperation(line)
		if err != nil {
			if scanner.Err() != nil {
				break // A failed read truncated this line.
			}
			return err
		}
		if protocol.IsConditional(operation) {
			return protocol.Errorf(dagkv.ErrInvalid, "an import does not support conditions; use a batch")
		}
		operation.Overwrite = operation.Overwrite || p.overwrites
		p.pending = append(p.pending, numberedOperation{operation, p.parsedLine})
	}
	if errors.Is(scanner.Err(), bufio.ErrTooLong) {
		return protocol.Errorf(dagkv.ErrTooLarge, "the line exceeds %d bytes; expected one JSON object per line", protocol.MaxLineBytes)
	}
	return scanner.Err()
}

func (p *importParser) yieldOperations(yield func(dagkv.Operation, error) bool) {
	for group := range p.groups {
		for i := range group {
			p.recordTakenLine(group[i].line)
			if !yield(group[i].operation, nil) {
				return
			}
		}
	}
	if p.failure != nil {
		p.recordTakenLine(p.parsedLine)
		yield(dagkv.Operation{}, p.failure)
	}
}
