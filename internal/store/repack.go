package store

import (
	"errors"
	"runtime"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
)

// minKeptPackBytes is the uncompressed size below which a pack is worth joining with its neighbours.
const minKeptPackBytes = pack.TargetBytes / 4

// shouldRepack reports whether over a quarter of the memtable's segments is
// small packs, which compress badly, or mutations, which the index now holds.
func shouldRepack(table *memtable) bool {
	keptBytes := 0
	for _, at := range table.locations {
		if at.rawSize >= minKeptPackBytes || at.positions.Len() >= pack.MaxBlocks/4 {
			keptBytes += at.size
		}
	}
	return keptBytes < table.logBytes*3/4
}

// repack rewrites the memtable's blocks as full packs in one file. Log positions do not change.
func (s *Store) repack(table *memtable) ([]location, error) {
	if len(table.locations) == 0 {
		return nil, nil
	}
	return s.writePackFile(fileID{table.firstSegment, packFile}, func(joiner *packJoiner) error {
		for _, at := range table.locations {
			runtime.Gosched() // Go preempts only after 10 ms, and readers may be waiting.
			source, err := s.readLocation(at, DepthPayload)
			if err != nil {
				return s.reportDamage(at.positions, err)
			}
			if err := joiner.add(source); err != nil {
				return err
			}
		}
		return nil
	})
}

// writePackFile durably writes the packs that fill adds to joiner.
func (s *Store) writePackFile(id fileID, fill func(joiner *packJoiner) error) (locations []location, err error) {
	writer, err := s.createLogFile(id, 0)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err = errors.Join(err, writer.close()); err != nil {
			_ = s.fs.Remove(s.getLogPath(id)) // It only takes space, and a retry replaces it.
		}
	}()
	joiner := packJoiner{emit: func(joined *LogPack) error {
		at, err := writer.write(&commit{merged: joined}, 0)
		writer.offset += int64(at.size)
		locations = append(locations, at)
		return err
	}}
	if err := fill(&joiner); err != nil {
		return nil, err
	}
	if err := joiner.flush(); err != nil {
		return nil, err
	}
	return locations, writer.file.Sync()
}

// packJoiner joins consecutive small packs of the log, and passes large ones through.
type packJoiner struct {
	emit    func(*LogPack) error
	builder pack.Builder
	first   uint64
	// positions has every parent of the blocks in builder that lies before first.
	positions map[block.Hash]uint64
}

func (j *packJoiner) add(source *LogPack) error {
	if source.RawSize() >= minKeptPackBytes {
		if err := j.flush(); err != nil {
			return err
		}
		return j.emit(source)
	}
	if err := source.Decode(); err != nil {
		return err
	}
	for i := range source.Blocks {
		if !j.builder.HasRoom(&source.Blocks[i], pack.TargetBytes) {
			if err := j.flush(); err != nil {
				return err
			}
			j.builder.ReserveValues(pack.TargetBytes) // One full pack predicts another.
		}
		if j.builder.Len() == 0 {
			j.first, j.positions = source.First+uint64(i), make(map[block.Hash]uint64)
		}
		for _, parent := range source.Parents(i) {
			if position := source.GetPosition(parent); position < j.first {
				j.positions[source.Table[parent]] = position
			}
		}
		j.builder.AddFrom(source.Pack, i)
	}
	return nil
}

func (j *packJoiner) flush() error {
	if j.builder.Len() == 0 {
		return nil
	}
	built, err := j.builder.Build()
	if err != nil {
		return err
	}
	joined := &LogPack{Pack: built, First: j.first}
	for _, hash := range built.Externals() {
		joined.ExternalPositions = append(joined.ExternalPositions, j.positions[hash])
	}
	return j.emit(joined)
}
