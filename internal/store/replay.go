package store

import (
	"fmt"

	"github.com/norvane/dagkv/internal/store/frontier"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/state"
)

// loadedState is the last checkpoint plus the log records after it. It is a mergelog.Replayer.
type loadedState struct {
	mergelog.ReplayResult
	frontier       *frontier.Frontier
	active, frozen *state.Memtable
	maxEntries     int
}

func (l *loadedState) StartSegment(number uint64) {
	if l.frozen == nil && l.active.IsFull(l.maxEntries) {
		l.active.Freeze(l.frontier.AppendCheckpoint(nil), number)
		l.frozen, l.active = l.active, state.NewMemtable(l.frontier.End, number)
	}
}

func (l *loadedState) GetEnd() uint64 { return l.frontier.End }

func (l *loadedState) Apply(record *mergelog.Record, at mergelog.Location) {
	l.active.Apply(record, at, l.frontier.Apply(record))
}

// newLoadedState returns the state at a checkpoint whose replay starts at firstSegment.
func (s *Store) newLoadedState(f *frontier.Frontier, firstSegment uint64) *loadedState {
	return &loadedState{
		ReplayResult: mergelog.ReplayResult{Writer: mergelog.NewSegmentWriter(firstSegment)},
		frontier:     f, active: state.NewMemtable(f.End, firstSegment), maxEntries: s.options.MemtableEntries,
	}
}

// load reads the checkpoint and replays the segments after it. A lastLength
// above 0 is the known durable length of the open segment.
func (s *Store) load(lastLength int64) (*loadedState, error) {
	checkpoint, err := s.state.ReadCheckpoint()
	var f *frontier.Frontier
	if err == nil {
		f, err = frontier.Load(checkpoint.Frontier, s.index)
	}
	if err != nil {
		return nil, fmt.Errorf("load checkpoint: %w", err)
	}
	s.removeSegments(checkpoint.FirstObsolete, checkpoint.FirstSegment)
	loaded := s.newLoadedState(f, checkpoint.FirstSegment)
	loaded.ReplayResult, err = s.files.Replay(checkpoint.FirstSegment, lastLength, loaded)
	if loaded.RestoredCount > 0 {
		s.options.Logger.Warn("torn or damaged records were restored from their second copies", "count", loaded.RestoredCount)
	}
	return loaded, err
}

// install replaces the in-memory state. The caller holds every lock, or is Open.
func (s *Store) install(loaded *loadedState, generation uint64) {
	s.frontier, s.writer, s.syncError = loaded.frontier, loaded.Writer, nil
	s.remoteEnd, s.parents, s.own.unsynced = min(s.remoteEnd, s.frontier.End), nil, nil
	s.latest = s.makeView(generation)
	s.state.Replace(loaded.active, loaded.frozen, func() { s.publish(s.latest) })
}

// sealLog appends a record without blocks, which proves that the durable ones before it are not a torn tail, even if their copies are damaged too.
func (s *Store) sealLog() {
	if s.writer.IsOpen() && s.syncError == nil {
		_, _ = s.writer.Write(&mergelog.Record{}, s.syncedOffset.Load()) // The log is complete without it.
	}
}
