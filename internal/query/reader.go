package query

import (
	"context"
	"errors"
	"math"

	"github.com/norvane/dagkv/internal/store"
)

// A page from an index costs one seek. One from a scan costs a pass over all documents, so it is larger if the budget allows.
const indexPageBytes, scanPageBytes = 32 << 10, 1 << 20

// MaxKeysPerStep bounds the keys that one read of a scanner visits without a result, so that the scan can give up its memory in between.
const MaxKeysPerStep = 64

// ErrUnfinished is a read that has visited MaxKeysPerStep keys without a result. The caller repeats it, and must not move the scanner meanwhile.
var ErrUnfinished = errors.New("the read of the scanner is unfinished")

// Match is a document of a result. From a live query, a nil Value says that the key has left the result.
type Match struct {
	Key string
	Document
	// Versions are the live versions, and are valid until the next read.
	Versions []store.Entry
	// Digest covers Versions. It is 0 for a key that has left the result.
	Digest uint64
}

// Reader reads a selection from one scanner of the index's prefix. It holds nothing of the index between two calls.
type Reader struct {
	index *Index
	rows  *rowReader
	// timeline is that before the scanner was opened.
	timeline uint64
	// rest is the part of the selection that follows candidates.
	rest       Selection
	candidates []candidate
	maxCount   int
	changes    *changedCandidates
	// scannedPage has the candidates of a pass over all documents that is in progress.
	scannedPage *page
	// awaitsIndex says that the index had not reached the view at the start of that pass, which ends once it has.
	awaitsIndex bool
	// end is that of the scanner, from the first read on.
	end         uint64
	hasScanSlot bool
}

// NewReader must precede the opening of the scanner. limit, unless it is 0, is how many matches the caller will read.
func (x *Index) NewReader(selection Selection, limit int) *Reader {
	source := &x.set.config.Source
	reader := &Reader{index: x, rows: source.newRowReader(x.definition), timeline: source.GetTimeline(), rest: selection, maxCount: math.MaxInt32 / 2}
	if limit > 0 {
		reader.maxCount = min(limit, reader.maxCount)
	}
	return reader
}

// Close releases the reader's memory. r may be nil.
func (r *Reader) Close() {
	if r != nil && r.hasScanSlot {
		r.index.set.config.ScanSlots.Release(1)
		r.hasScanSlot = false
	}
}

// ReadMatch returns the next document in the order of the index, or the zero Match at the end. It may return ErrUnfinished.
func (r *Reader) ReadMatch(ctx context.Context, scanner *store.Scanner) (Match, error) {
	for r.end = scanner.GetEnd(); len(r.candidates) > 0 || r.rest.lower < r.rest.upper; {
		if len(r.candidates) == 0 {
			if err := r.readPage(ctx, scanner); err != nil {
				return Match{}, err
			}
			continue
		}
		next := r.candidates[0]
		r.candidates = r.candidates[1:]
		if match, found, err := r.readKey(ctx, scanner, next.getKey()); found == next || err != nil {
			return match, err
		}
	}
	return Match{}, nil
}

// readKey returns the zero candidate for a key that has no document.
func (r *Reader) readKey(ctx context.Context, scanner *store.Scanner, key string) (Match, candidate, error) {
	if err := ctx.Err(); err != nil {
		return Match{}, candidate{}, err
	}
	live, err := scanner.ReadKey([]byte(key))
	if err != nil {
		return Match{}, candidate{}, err
	}
	found, merged, err := r.rows.readRow(scanner, live)
	if merged.Value == nil || err != nil {
		return Match{}, candidate{}, err
	}
	return Match{key, merged, live, found.digest}, makeCandidate(found.members, key), nil
}

func (r *Reader) readPage(ctx context.Context, scanner *store.Scanner) error {
	result := &page{Selection: r.rest, maxBytes: indexPageBytes, maxCount: r.maxCount}
	if r.scannedPage == nil || r.awaitsIndex && r.isViewIndexed() {
		r.scannedPage, r.awaitsIndex = nil, !r.isViewIndexed()
		isUsable, err := r.readIndex(ctx, scanner, result)
		if err == nil && !isUsable {
			err = r.startScan(scanner)
		}
		if err != nil {
			return err
		}
	}
	if r.scannedPage != nil {
		if err := r.scanCandidates(ctx, scanner, r.scannedPage); err != nil {
			return err
		}
		result, r.scannedPage = r.scannedPage, nil
	}
	result.trim()
	// Candidates that fail their check must not make each page short.
	r.candidates, r.rest.lower, r.maxCount = result.candidates, result.upper, math.MaxInt32/2
	return nil
}

func (r *Reader) isViewIndexed() bool { return r.index.table.getIndexedEnd(r.timeline) >= r.end }

// readIndex adds to result the candidates of the index, which may be older or newer than the scanner's view, and those of the keys that differ.
func (r *Reader) readIndex(ctx context.Context, scanner *store.Scanner, result *page) (isUsable bool, err error) {
	current, err := r.index.table.readCandidates(result)
	if err != nil || !current.isValid(r.timeline) || r.index.set.config.GetTimeline() != r.timeline {
		return false, nil //nolint:nilerr // The table has recorded its failure, and the caller scans instead.
	}
	return r.addChanges(ctx, scanner, current, result)
}

// acquireScanSlot reports whether the reader may use large pages. It does not wait.
func (r *Reader) acquireScanSlot() bool {
	r.hasScanSlot = r.hasScanSlot || r.index.set.config.ScanSlots.TryAcquire(1)
	return r.hasScanSlot
}

func (r *Reader) startScan(scanner *store.Scanner) error {
	r.index.set.requestUpdate()
	r.scannedPage = &page{Selection: r.rest, maxBytes: indexPageBytes, maxCount: r.maxCount}
	if r.changes = nil; r.acquireScanSlot() {
		r.scannedPage.maxBytes = scanPageBytes
	}
	return scanner.MoveTo(nil)
}

// scanCandidates continues the pass that startScan has begun.
func (r *Reader) scanCandidates(ctx context.Context, scanner *store.Scanner, result *page) error {
	for keyCount := 0; ctx.Err() == nil; keyCount++ {
		if keyCount == MaxKeysPerStep {
			return ErrUnfinished
		}
		key, live, err := scanner.Next()
		if key == nil || err != nil {
			return err
		}
		found, _, err := r.rows.readRow(scanner, live)
		if err != nil {
			return err
		} else if found.members != "" {
			result.addCandidate(makeCandidate(found.members, string(key)))
		}
	}
	return ctx.Err()
}
