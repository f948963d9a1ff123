package snapshot

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store"
)

const (
	// MaxHeads limits the heads of a target or a base.
	MaxHeads = 1024
	// maxLayers bounds the memory of the final merge, which holds one chunk per layer.
	maxLayers = 48

	progressFileName = "progress"
	chunksFileName   = "chunks"
)

// ErrTooManyPasses ends a download whose target changed too often for it ever to finish.
var ErrTooManyPasses = errors.New("snapshot download made too many passes over the keys")

// Target is the history whose state a snapshot has.
type Target struct {
	Genesis    block.Hash
	Heads      []block.Hash
	BlockCount uint64
}

// ListHeadIDs returns the heads in a canonical order.
func (t *Target) ListHeadIDs() []block.ID {
	var ids []block.ID
	for _, hash := range slices.SortedFunc(slices.Values(t.Heads), block.CompareHashes) {
		ids = append(ids, hash.ID())
	}
	return ids
}

// progress is the durable description of a download.
type progress struct {
	Format int
	// BaseEnd is the prefix of the local log that the download started from.
	BaseEnd uint64
	Target  Target
	// Ranges partition the keys. Each has the state at its Base, and is finished when that is the target.
	Ranges []Request
	// Layers are the sizes of the runs of chunks, each in ascending key order, in the chunks file.
	// A later layer overrides an earlier one.
	Layers []int64
	// Cursor is the end of the last chunk. It is empty after the last key.
	Cursor []byte
}

// Download is a snapshot that has partly arrived. It is not safe for concurrent use.
type Download struct {
	fs        vfs.FS
	directory string
	chunks    vfs.File
	progress  progress
	isSaved   bool
	// installation, if set, has been given every chunk.
	installation *store.Installation
}

// Start begins a download on top of the local log prefix with the given length and heads.
func Start(fileSystem vfs.FS, directory string, baseEnd uint64, base []block.ID) (*Download, error) {
	if err := errors.Join(fileSystem.RemoveAll(directory), fileutil.MakeDirectory(fileSystem, directory)); err != nil {
		return nil, err
	}
	return open(fileSystem, directory, progress{Format: Format, BaseEnd: baseEnd, Ranges: []Request{{Base: base}}})
}

// Resume opens the download in directory. Its error matches fs.ErrNotExist if there is none.
func Resume(fileSystem vfs.FS, directory string) (*Download, error) {
	content, err := fileutil.ReadFile(fileSystem, fileSystem.PathJoin(directory, progressFileName))
	if err != nil {
		return nil, err
	}
	var saved progress
	if body, isIntact := cutDigest(content); !isIntact || json.Unmarshal(body, &saved) != nil || saved.Format != Format {
		return nil, fmt.Errorf("%w: the saved download is damaged or has another format", fs.ErrNotExist)
	}
	return open(fileSystem, directory, saved)
}

func open(fileSystem vfs.FS, directory string, saved progress) (*Download, error) {
	chunks, err := fileSystem.OpenReadWrite(fileSystem.PathJoin(directory, chunksFileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return &Download{fs: fileSystem, directory: directory, chunks: chunks, progress: saved, isSaved: true}, nil
}

// BaseEnd returns the length of the local log prefix that the download builds on.
func (d *Download) BaseEnd() uint64 { return d.progress.BaseEnd }

// Target returns the current target. Its BlockCount is 0 before SetTarget.
func (d *Download) Target() Target { return d.progress.Target }

// ListRequiredHeads returns the heads that the next target must contain.
func (d *Download) ListRequiredHeads() []block.ID {
	if d.progress.Target.BlockCount == 0 {
		return d.progress.Ranges[0].Base
	}
	return d.progress.Target.ListHeadIDs()
}

// SetTarget changes the target to one that contains ListRequiredHeads, and reports whether it is another one.
func (d *Download) SetTarget(target Target) (isChanged bool) {
	if isChanged = !slices.Equal(target.ListHeadIDs(), d.progress.Target.ListHeadIDs()); isChanged {
		d.discardInstallation()
		d.progress.Target, d.isSaved = target, false
	}
	return isChanged
}

// NextRequest returns the next unfinished range after the cursor, wrapping around, or false if all are finished.
func (d *Download) NextRequest() (Request, bool) {
	target := d.progress.Target.ListHeadIDs()
	var wrapped []Request
	for _, request := range d.progress.Ranges {
		if slices.Equal(request.Base, target) {
			continue
		}
		if bytes.Compare(request.After, d.progress.Cursor) >= 0 {
			return request, true
		}
		wrapped = append(wrapped, request)
	}
	if len(wrapped) == 0 {
		return Request{}, false
	}
	return wrapped[0], true
}

// Add stores the chunk that continues NextRequest, and reports whether it ends that request.
func (d *Download) Add(chunk *Chunk) (isLast bool, err error) {
	p := &d.progress
	request, found := d.NextRequest()
	isLast = bytes.Equal(chunk.Through, request.Through)
	if !found || !bytes.Equal(chunk.After, request.After) || !isLast && !request.contains(chunk.Through) {
		return false, fmt.Errorf("%w: snapshot chunk after key %q was not requested", codec.ErrMalformed, chunk.After)
	}
	startsLayer := len(p.Cursor) == 0 || bytes.Compare(chunk.After, p.Cursor) < 0
	if startsLayer && len(p.Layers) == maxLayers {
		return false, ErrTooManyPasses
	}
	record := append(binary.LittleEndian.AppendUint32(nil, uint32(len(chunk.encoded))), chunk.encoded...)
	if _, err := d.chunks.WriteAt(record, d.Size()); err != nil {
		return false, err
	}
	if startsLayer {
		p.Layers = append(p.Layers, 0)
	}
	p.Layers[len(p.Layers)-1] += int64(len(record))
	p.Cursor, d.isSaved = bytes.Clone(chunk.Through), false
	d.finishInterval(Interval{request.After, p.Cursor}, isLast)
	d.joinChunk(chunk)
	return isLast, nil
}

// finishInterval moves the start of a range to the target, and joins neighbours with equal bases.
func (d *Download) finishInterval(finished Interval, isWholeRange bool) {
	var ranges []Request
	add := func(next Request) {
		if last := len(ranges) - 1; last >= 0 && slices.Equal(ranges[last].Base, next.Base) {
			ranges[last].Through = next.Through
		} else {
			ranges = append(ranges, next)
		}
	}
	for _, request := range d.progress.Ranges {
		if bytes.Equal(request.After, finished.After) {
			if add(Request{finished, d.progress.Target.ListHeadIDs()}); isWholeRange {
				continue
			}
			request.After = finished.Through
		}
		add(request)
	}
	d.progress.Ranges = ranges
}

// Size returns the number of bytes downloaded.
func (d *Download) Size() (size int64) {
	for _, layer := range d.progress.Layers {
		size += layer
	}
	return size
}

// Save makes the chunks so far durable.
func (d *Download) Save() error {
	if d.isSaved {
		return nil
	}
	body, err := json.Marshal(&d.progress)
	if err = errors.Join(err, d.chunks.SyncData()); err != nil {
		return err
	}
	err = fileutil.WriteFile(d.fs, d.fs.PathJoin(d.directory, progressFileName), appendDigest(body))
	d.isSaved = err == nil
	return err
}

// Close saves the download for Resume.
func (d *Download) Close() error {
	d.discardInstallation()
	return errors.Join(d.Save(), d.chunks.Close())
}

// Discard deletes the download.
func (d *Download) Discard() error {
	d.discardInstallation()
	return errors.Join(d.chunks.Close(), d.fs.RemoveAll(d.directory))
}
