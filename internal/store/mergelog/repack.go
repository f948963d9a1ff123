package mergelog

import (
	"errors"
	"runtime"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
)

// minKeptPackBytes is the uncompressed size below which a pack is worth joining with its neighbours.
const minKeptPackBytes = pack.TargetBytes / 4

// ShouldRepack reports whether over a quarter of the segments with the packs at locations is small packs, which
// compress badly, mutations, which the index now holds, or copies. segmentBytes is the size of their records.
func ShouldRepack(locations []Location, segmentBytes int) bool {
	keptBytes := 0
	for _, at := range locations {
		if at.RawSize >= minKeptPackBytes || at.Positions.Len() >= pack.MaxBlocks/4 {
			keptBytes += at.Size
			if at.CopyOffset > 0 {
				segmentBytes += at.Size
			}
		}
	}
	return keptBytes < segmentBytes*3/4
}

// Repack rewrites the packs at locations, which start in firstSegment, as full packs in one file. Log positions do not change.
// It joins no packs across the start or the end of one of separate.
func (r *Reader) Repack(firstSegment uint64, locations []Location, separate []Range) ([]Location, error) {
	if len(locations) == 0 {
		return nil, nil
	}
	return r.files.WritePackFile(FileID{firstSegment, PackFile}, func(joiner *Joiner) error {
		wasSeparate := false
		for _, at := range locations {
			for len(separate) > 0 && separate[0].End <= at.Positions.First {
				separate = separate[1:]
			}
			if isSeparate := len(separate) > 0 && separate[0].First < at.Positions.End; isSeparate != wasSeparate {
				if err := joiner.flush(); err != nil {
					return err
				}
				wasSeparate = isSeparate
			}
			runtime.Gosched() // Go preempts only after 10 ms, and readers may be waiting.
			source, err := r.readCached(at, DecodePayload)
			if err != nil {
				return r.ReportDamage(at.Positions, err)
			}
			if err := joiner.Add(source); err != nil {
				return err
			}
		}
		return nil
	})
}

// WritePackFile durably writes the packs that fill adds to joiner.
func (f Files) WritePackFile(id FileID, fill func(joiner *Joiner) error) (locations []Location, err error) {
	writer, err := f.CreateFile(id, 0)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err = errors.Join(err, writer.Close()); err != nil {
			_ = f.FS.Remove(f.GetPath(id)) // It only takes space, and a retry replaces it.
		}
	}()
	joiner := Joiner{emit: func(joined *Pack) error {
		at, err := writer.Append(&Record{Merged: joined})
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

// Joiner joins consecutive small packs of the log, and passes large ones through.
type Joiner struct {
	emit    func(*Pack) error
	builder pack.Builder
	first   uint64
	// positions has every parent of the blocks in builder that lies before first.
	positions map[block.Hash]uint64
}

// Add appends the blocks of source, which follow those of the previous call in the log.
func (j *Joiner) Add(source *Pack) error {
	if source.RawSize() >= minKeptPackBytes {
		return j.AddUnchanged(source)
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

func (j *Joiner) flush() error {
	if j.builder.Len() == 0 {
		return nil
	}
	built, err := j.builder.Build()
	if err != nil {
		return err
	}
	joined := &Pack{Pack: built, First: j.first}
	for _, hash := range built.Externals() {
		joined.ExternalPositions = append(joined.ExternalPositions, j.positions[hash])
	}
	return j.emit(joined)
}

// AddUnchanged is Add for a pack that must keep its boundaries.
func (j *Joiner) AddUnchanged(source *Pack) error {
	if err := j.flush(); err != nil {
		return err
	}
	return j.emit(source)
}
