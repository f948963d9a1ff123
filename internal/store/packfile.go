package store

import (
	"errors"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// packFileWriter writes packs in the format of an orphan file. It creates the file and its directory with the first pack.
type packFileWriter struct {
	files     mergelog.Files
	id        mergelog.FileID
	writer    mergelog.Writer
	isStarted bool
}

func (w *packFileWriter) appendPack(p *pack.Pack) (err error) {
	if !w.isStarted {
		if w.isStarted, err = true, w.files.Create(); err == nil {
			w.writer, err = w.files.CreateFile(w.id, 0)
		}
	}
	if err == nil {
		_, err = w.writer.Append(&mergelog.Record{Merged: &LogPack{Pack: p, ExternalPositions: make([]uint64, p.ExternalCount)}})
	}
	return err
}

// finish makes the file durable, or removes it if that fails or if cause is not nil. The next appendPack starts the file again.
func (w *packFileWriter) finish(cause error) error {
	err := errors.Join(cause, w.writer.Finish())
	if err != nil && w.isStarted {
		_ = w.files.FS.Remove(w.files.GetPath(w.id)) // A remaining file has only valid packs.
	}
	w.writer, w.isStarted = mergelog.Writer{}, false
	return err
}

type blockIDSet map[block.ID]bool

// filterVisited returns a visitor that passes to visit only the blocks that are not in set, and adds them.
func (set blockIDSet) filterVisited(visit packVisitor) packVisitor {
	return func(p *pack.Pack) error {
		unvisited, err := p.Select(func(i int) bool { return !set[p.Hashes()[i].ID()] })
		if unvisited == nil || err != nil {
			return err
		}
		for _, hash := range unvisited.Hashes() {
			set[hash.ID()] = true
		}
		return visit(unvisited)
	}
}
