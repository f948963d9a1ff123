package journal

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/pack"
)

const segmentSuffix = ".own"

// Span is the blocks of Writer with the sequence numbers from First to Last.
type Span struct {
	Writer      block.Writer
	First, Last uint64
}

// Contains reports whether the block with dot is in s.
func (s Span) Contains(dot block.Dot) bool {
	return dot.Writer == s.Writer && s.First <= dot.Sequence && dot.Sequence <= s.Last
}

// Len returns the number of blocks in s.
func (s Span) Len() uint64 { return s.Last + 1 - s.First }

func getSpan(p *pack.Pack) Span {
	first := p.GetBlockLink(0).Dot
	return Span{first.Writer, first.Sequence, getLastRef(p).Dot.Sequence}
}

// appendSpan joins added with the last of spans if it continues that one.
func appendSpan(spans []Span, added Span) []Span {
	if last := len(spans) - 1; last >= 0 && spans[last].Writer == added.Writer && spans[last].Last+1 == added.First {
		spans[last].Last = added.Last
		return spans
	}
	return append(spans, added)
}

func listSpans(packs []*pack.Pack) (spans []Span) {
	for _, p := range packs {
		spans = appendSpan(spans, getSpan(p))
	}
	return spans
}

// segment is one file of two equal halves, each of whole pages and with the same frames. Its fields change under both Journal.fileMutex and Journal.mutex.
type segment struct {
	id uint64
	// spans are the blocks that were readable at the last read.
	spans []Span
	// isOpen says that Journal.writers has it.
	isOpen bool
	// needsRewrite says that a frame may lack a durable copy.
	needsRewrite bool
	// isUnreadable says that a read has failed at the same offset of both halves. A later one may succeed, so the file is not replaced.
	isUnreadable bool
}

func (s *segment) getName() string { return fmt.Sprintf("%010d%s", s.id, segmentSuffix) }

func parseSegmentName(name string) (id uint64, isSegment bool) {
	digits, hasSuffix := strings.CutSuffix(name, segmentSuffix)
	id, err := strconv.ParseUint(digits, 10, 64)
	return id, hasSuffix && err == nil
}

func alignToPage(size int) int {
	return (size + fileutil.PageBytes - 1) / fileutil.PageBytes * fileutil.PageBytes
}

// readFile returns the content of a segment with zeros for its unreadable pages. isUnreadable is that of segment.
func (j *Journal) readFile(name string) (content []byte, hasBadPage, isUnreadable bool, err error) {
	file, err := j.fileSystem.Open(j.getPath(name))
	if err != nil {
		return nil, false, false, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, false, false, err
	}
	content = make([]byte, info.Size())
	if _, err = file.ReadAt(content, 0); !fileutil.IsUnreadable(err) {
		if errors.Is(err, io.EOF) {
			err = nil
		}
		return content, false, false, err
	}
	isBad := make(map[int]bool)
	for offset := 0; offset < len(content); offset += fileutil.PageBytes {
		page := content[offset:min(len(content), offset+fileutil.PageBytes)]
		if _, err := file.ReadAt(page, int64(offset)); fileutil.IsUnreadable(err) {
			clear(page)
			isBad[offset], isUnreadable = true, isUnreadable || isBad[offset-len(content)/2]
		} else if err != nil && !errors.Is(err, io.EOF) {
			return nil, false, false, err
		}
	}
	return content, len(isBad) > 0, isUnreadable, nil
}

// readSegment returns the readable packs of source in the order of their blocks. It updates source, and tries to repair it. It needs fileMutex.
func (j *Journal) readSegment(source *segment) (packs []*pack.Pack, err error) {
	content, hasBadPage, isUnreadable, err := j.readFile(source.getName())
	if isUnreadable = isUnreadable || fileutil.IsUnreadable(err); err != nil && !isUnreadable && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read journal segment %s: %w", source.getName(), err)
	}
	found, frameCount := make(map[int]*pack.Pack), 0
	visitFrames(content, source.id, func(frameOffset int, p *pack.Pack) { found[frameOffset], frameCount = p, frameCount+1 })
	for _, frameOffset := range slices.Sorted(maps.Keys(found)) {
		packs = append(packs, found[frameOffset])
	}
	spans := listSpans(packs)
	needsRewrite := source.needsRewrite || hasBadPage || isUnreadable || !slices.Equal(spans, source.spans) || frameCount < 2*len(packs)
	if needsRewrite && source.isOpen {
		j.closeWriters()
	}
	if needsRewrite && !isUnreadable {
		needsRewrite = j.writeSegment(source, packs) != nil
	}
	j.mutex.Lock()
	defer j.mutex.Unlock()
	source.spans, source.needsRewrite, source.isUnreadable = spans, needsRewrite, isUnreadable
	return packs, nil
}

// writeSegment atomically replaces the file of target with one that has packs and no spare room.
func (j *Journal) writeSegment(target *segment, packs []*pack.Pack) error {
	frames, digests, halfBytes := make([][]byte, len(packs)), make([]uint64, len(packs)), 0
	for i, p := range packs {
		frames[i], digests[i] = encodeFrame(p)
		halfBytes += len(frames[i])
	}
	halfBytes = alignToPage(halfBytes)
	content := make([]byte, 2*halfBytes)
	for _, halfOffset := range []int{0, halfBytes} {
		offset := 0
		for i, frame := range frames {
			placeFrame(frame, digests[i], target.id, halfOffset, offset)
			offset += copy(content[halfOffset+offset:], frame)
		}
	}
	if err := fileutil.MakeDirectory(j.fileSystem, j.directory); err != nil {
		return err
	}
	return fileutil.WriteFile(j.fileSystem, j.getPath(target.getName()), content)
}

// Restore durably adds packs from another source, in a segment of their own. Each has consecutive blocks of one of ListRuns.
func (j *Journal) Restore(packs []*pack.Pack) error {
	if err := j.saveAdoption(); err != nil {
		return err
	}
	j.fileMutex.Lock()
	defer j.fileMutex.Unlock()
	j.lastSegmentID++
	added := &segment{id: j.lastSegmentID, spans: listSpans(packs)}
	// The record comes first, since a start would otherwise derive the order of the runs from that of the segments.
	if err := j.saveRecord(); err != nil {
		return err
	}
	if err := j.writeSegment(added, packs); err != nil {
		return fmt.Errorf("write journal segment %s: %w", added.getName(), err)
	}
	j.mutex.Lock()
	j.segments = append(j.segments, added)
	j.revision++
	j.updateProgress()
	j.mutex.Unlock()
	j.recordFile.Update(j.encodeRecord())
	return nil
}
