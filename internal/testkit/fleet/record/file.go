package record

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/klauspost/compress/zstd"
)

const segmentSuffix = ".jsonl.zst"

// Writer appends events to a new segment: JSON Lines in one zstd stream. It is
// safe for concurrent use. Each start of the harness writes its own segment, so
// a crash can only truncate the end of one.
type Writer struct {
	mutex      sync.Mutex
	file       *os.File
	compressor *zstd.Encoder
	encoder    *json.Encoder
	err        error
}

// NewWriter creates a segment in directory.
func NewWriter(directory string) (*Writer, error) {
	if err := os.MkdirAll(directory, 0o750); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(directory, "record-*"+segmentSuffix)
	if err != nil {
		return nil, err
	}
	compressor, err := zstd.NewWriter(file, zstd.WithEncoderConcurrency(1))
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &Writer{file: file, compressor: compressor, encoder: json.NewEncoder(compressor)}, nil
}

// Append buffers event, with the current time as its End if it has none. Flush and Close report errors.
func (w *Writer) Append(event Event) {
	if event.End == 0 {
		event.End = Now()
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err == nil {
		w.err = w.encoder.Encode(&event)
	}
}

// Flush hands all events to the operating system, so that they survive a kill of
// this process. It does not fsync, which could also save the nodes' unsynced writes.
func (w *Writer) Flush() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err == nil {
		w.err = w.compressor.Flush()
	}
	return w.err
}

// Close ends the segment.
func (w *Writer) Close() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return errors.Join(w.err, w.compressor.Close(), w.file.Close())
}

// FindSegments returns the number of segments in directory and the time of the last write to them.
func FindSegments(directory string) (segmentCount int, lastWrite Time) {
	entries, _ := os.ReadDir(directory) // NewWriter reports a directory that is unusable.
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && strings.HasSuffix(entry.Name(), segmentSuffix) {
			segmentCount++
			lastWrite = max(lastWrite, Time(info.ModTime().UnixMicro()))
		}
	}
	return segmentCount, lastWrite
}

// Read returns the events of all segments below directories, ordered by End.
func Read(directories ...string) ([]*Event, error) {
	var events []*Event
	for _, directory := range directories {
		err := filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, segmentSuffix) {
				return err
			}
			if events, err = appendSegment(events, path); err != nil {
				return fmt.Errorf("read segment %s: %w", path, err)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	slices.SortStableFunc(events, func(a, b *Event) int { return cmp.Compare(a.End, b.End) })
	return events, nil
}

func appendSegment(events []*Event, path string) ([]*Event, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decompressor, err := zstd.NewReader(file, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	defer decompressor.Close()
	lines := bufio.NewReader(decompressor)
	for {
		line, err := lines.ReadBytes('\n')
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return events, nil // A killed harness leaves an incomplete stream.
		}
		if err != nil {
			return nil, err
		}
		event := new(Event)
		if err := json.Unmarshal(line, event); err != nil {
			return nil, err
		}
		events = append(events, event)
	}
}
