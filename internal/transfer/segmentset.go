package transfer

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/store"
)

// A relay keeps the newest maxSegmentCount segments, over two hours at peak load. After a longer absence, state is cheaper than blocks.
const maxSegmentCount, maxSegmentFileBytes = 512, 512 << 20

// maxUnsealedEditBytes limits the segments that stay in memory because a burst has outrun their sealing.
const maxUnsealedEditBytes = 32 << 20

// segmentSet lists a relay's segments. They are derived from the log, so the loss of one costs only bytes on the wire, until it
// is built again. It is safe for concurrent use, and does no I/O under its mutex. See journal/stored-segments.md.
type segmentSet struct {
	store         *store.Store
	fs            vfs.FS
	directory     string
	segmentBlocks uint64

	mutex sync.Mutex
	// files is indexed by the end of each segment.
	files      map[uint64]segmentFile
	lastNumber uint64
	// evictedEnd follows the last segment that was removed for space. None below it is built again.
	evictedEnd uint64
	// requested is the position at which a catch-up has last lacked a segment.
	requested uint64
	// open follows the end of the log. closed has the one before it, and earlier ones until they are sealed. extended is closed when open changes.
	open     *segment
	closed   []*segment
	extended chan struct{}
	// stalledFor is how long senders have waited for edits, less editBlockTime per edited block, so that a stalled or slow disk delays no further pack.
	stalledFor time.Duration
}

// defersSealing reports whether the edits of a burst are being computed. Tablets wait for those, and need no sealed segment meanwhile.
func (s *segmentSet) defersSealing() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	byteCount := 0
	for _, g := range s.closed {
		byteCount += g.editBytes
	}
	return s.store.View().End > s.open.positions.End+s.getPackBlocks() && s.stalledFor < editStallTimeout && byteCount < maxUnsealedEditBytes/2
}

// trimClosed keeps the last of closed, and up to maxBytes of those that wait to be sealed. It requires the mutex.
func (s *segmentSet) trimClosed(maxBytes int) {
	var kept []*segment
	retainedFirst := s.getRetainedFirst(s.store.View())
	for _, g := range slices.Backward(s.closed) {
		_, isSealed := s.files[g.positions.End]
		isWaiting := !isSealed && g.positions.End%s.segmentBlocks == 0 && g.positions.First >= retainedFirst
		if len(kept) == 0 || isWaiting && g.editBytes < maxBytes {
			kept, maxBytes = append(kept, g), maxBytes-g.editBytes
		}
	}
	slices.Reverse(kept)
	s.closed = kept
}

func newSegmentSet(config *Config) *segmentSet {
	s := &segmentSet{
		store: config.Store, fs: config.FS, directory: config.SegmentDirectory, segmentBlocks: cmp.Or(config.SegmentBlocks, defaultSegmentBlocks),
		files: make(map[uint64]segmentFile), open: &segment{gain: gainLarge}, extended: make(chan struct{}),
		requested: math.MaxUint64,
	}
	names, _ := s.fs.List(s.directory) // The first segment creates the directory.
	slices.Sort(names)
	for _, name := range names {
		file, isValid := parseSegmentName(name)
		end := s.getSegmentEnd(file.first)
		_, isRepeated := s.files[end]
		info, err := s.fs.Stat(s.fs.PathJoin(s.directory, name))
		if err == nil && isValid && !isRepeated && config.IsRelay && end <= s.store.View().End && (info.Size() > 0 || file.gain == gainNone) {
			file.size = info.Size()
			s.files[end] = file
		} else if name[0] >= '0' && name[0] <= '9' {
			_ = s.fs.Remove(s.fs.PathJoin(s.directory, name)) // The next start tries again.
		}
	}
	return s
}

func (s *segmentSet) getPackBlocks() uint64 { return s.segmentBlocks / packsPerSegment }

func (s *segmentSet) getSegmentEnd(position uint64) uint64 {
	return position - position%s.segmentBlocks + s.segmentBlocks
}

func (s *segmentSet) getPackEnd(position uint64) uint64 {
	return position - position%s.getPackBlocks() + s.getPackBlocks()
}

// findFile returns the file with the edits of position, if they have minGain. If the segment is not sealed, it is built next.
func (s *segmentSet) findFile(position uint64, minGain editGain) (file segmentFile, found bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if file, found = s.files[s.getSegmentEnd(position)]; !found && position < s.open.positions.First {
		s.requested = position
	}
	return file, found && file.gain >= minGain && file.first <= position
}

// findRecent returns the segment in memory that contains position, or nil.
func (s *segmentSet) findRecent(position uint64) *segment {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, g := range append([]*segment{s.open}, s.closed...) {
		if g.positions.Contains(position) {
			return g
		}
	}
	return nil
}

// findPlainEnd returns where a backlog's pack with whole values must end, so that a compact one can follow it.
func (s *segmentSet) findPlainEnd(first uint64, minGain editGain) uint64 {
	for _, position := range []uint64{s.getPackEnd(first), s.getSegmentEnd(first)} {
		recent := s.findRecent(position)
		if _, isStored := s.findFile(position, minGain); isStored || recent != nil && recent.gain >= minGain {
			return position
		}
	}
	return math.MaxUint64
}

// getRetainedFirst returns the position below which segments are removed. Pruning must erase the values in them too.
func (s *segmentSet) getRetainedFirst(view *store.View) uint64 {
	end := view.End - view.End%s.segmentBlocks
	return max(view.GetPrunedEnd(), s.evictedEnd, end-min(end, maxSegmentCount*s.segmentBlocks))
}

// findMissing returns the positions of the segment to seal next, or an empty range. It prefers the newest, or one that a catch-up needs.
func (s *segmentSet) findMissing(view *store.View) (missing store.Range) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	first := max(s.getRetainedFirst(view), view.Horizon.End)
	for end := s.open.positions.End - s.open.positions.End%s.segmentBlocks; end > first; end -= s.segmentBlocks {
		if _, found := s.files[end]; !found && (missing.Len() == 0 || end > s.requested) {
			missing = store.Range{First: max(first, end-s.segmentBlocks), End: end}
		}
	}
	return missing
}

func (s *segmentSet) addFile(file segmentFile) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastNumber++
	file.number = s.lastNumber
	s.files[s.getSegmentEnd(file.first)] = file
}

// removeFile unlists file after its removal, which would otherwise race with the creation of its replacement.
func (s *segmentSet) removeFile(file segmentFile) {
	_ = s.fs.Remove(s.getPath(file)) // The next start lists what remains.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if end := s.getSegmentEnd(file.first); s.files[end] == file {
		delete(s.files, end)
	}
}

// findExpendable returns the oldest file if it is no longer retained, or must make room.
func (s *segmentSet) findExpendable(isSpaceLow bool) (oldest segmentFile, found bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.files) == 0 {
		return oldest, false
	}
	var totalBytes int64
	for _, file := range s.files {
		totalBytes += file.size
	}
	end := slices.Min(slices.Collect(maps.Keys(s.files)))
	if isSpaceLow || totalBytes > maxSegmentFileBytes {
		s.evictedEnd = max(s.evictedEnd, end)
	}
	return s.files[end], s.files[end].first < s.getRetainedFirst(s.store.View())
}

// TrimSegments removes the segments that are old or pruned, and as many others as a disk that is low on space needs.
// It must precede any pruning for space, since segments are the cheaper loss.
func (s *Server) TrimSegments() {
	for s.config.IsRelay {
		s.config.Store.MeasureSpace()
		file, found := s.segments.findExpendable(s.config.Store.GetUnclaimedSpace().GetLevel() >= store.SpaceLow)
		if !found {
			return
		}
		s.segments.removeFile(file)
	}
}

// EstimateCompactBytes returns what a tablet receives for the blocks at positions, whose stored pack has storedBytes.
func (s *Server) EstimateCompactBytes(positions store.Range, storedBytes int) int64 {
	set := s.segments
	set.mutex.Lock()
	defer set.mutex.Unlock()
	end := set.getSegmentEnd(positions.First)
	file := set.files[end]
	blockCount := end - file.first
	return int64((file.payloadBytes*positions.Len() + (blockCount-min(blockCount, file.packedCount))*uint64(storedBytes)) / blockCount)
}

// loadSegment reads a file once for all senders. It returns nil if that fails, and the segment is then built again.
func (s *Server) loadSegment(file segmentFile) *segment {
	key := packKey{segmentFile: file}
	entry := s.cache.getEntry(key)
	entry.once.Do(func() {
		loaded := make(chan *segment, 1)
		_, err := s.reader.runner.runRead(key, readTimeout, func() (*store.LogPack, error) {
			g, err := s.segments.readSegment(file)
			if loaded <- g; err != nil {
				s.config.Logger.Debug("building an unusable segment again", "file", file.formatName(), "error", err)
				s.segments.removeFile(file)
			}
			return nil, err
		})
		if err != nil {
			s.cache.removeEntry(key) // A read that has timed out may succeed later.
			return
		}
		entry.segment = <-loaded
		s.cache.addSize(key, entry, 2*int(file.size)+entry.segment.editBytes)
	})
	return entry.segment
}
