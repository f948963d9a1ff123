package layer

import (
	"github.com/norvane/dagkv/internal/files"
	"github.com/norvane/dagkv/internal/layerfile"
	"github.com/norvane/dagkv/internal/names"
	"github.com/norvane/dagkv/internal/valuemodel"
)

// output is a layer that is being built on top of a stack.
type output struct {
	valueReader
	header layerfile.Header
	model  *valuemodel.Model
	// fromHeight is the height of the stack at which the layer starts.
	fromHeight int
	spool      *files.Writer
	writer     *layerfile.Writer
	// key is the one that is being written, and record that of its current version.
	key    layerfile.Key
	record []byte
	// workBytes measures the work since the builder has last reset it.
	workBytes int
}

// keyWorkBytes is the work of a key besides its values.
const keyWorkBytes = 64

func (o *output) startKey(key []byte) {
	k := &o.key
	k.Key, k.Versions, k.Replaced = append(k.Key[:0], key...), k.Versions[:0], k.Replaced[:0]
	k.Names = names.Set{Names: k.Names.Names[:0], Groups: k.Names.Groups[:0]}
	o.workBytes += keyWorkBytes
}

// encodeValue sets the record of version, as an edit of version baseIndex of from if that is not -1 and helps.
func (o *output) encodeValue(version *layerfile.Version, value []byte, from keyState, baseIndex int) error {
	context := valuemodel.Context{Key: o.key.Key, Time: version.Version.Time}
	version.HasBase, version.Base, o.workBytes = false, 0, o.workBytes+len(value)
	if baseIndex < 0 {
		o.record = o.model.AppendRecord(o.record[:0], context, value)
	} else {
		base, err := o.readValue(from, baseIndex)
		if err != nil {
			return err
		}
		if o.record, version.HasBase = o.model.AppendEdit(o.record[:0], context, value, base); version.HasBase {
			version.Base = layerfile.MakeCheck(from.Versions[baseIndex].Version)
		}
	}
	version.Record = o.record
	return nil
}

// syncBytes is the most that an fsync of the log may have to wait for.
const syncBytes = 8 << 20

// syncingWriter keeps a large file from collecting in the page cache.
type syncingWriter struct {
	*files.Writer
	unsyncedBytes int
}

func (w *syncingWriter) Write(data []byte) (int, error) {
	if w.unsyncedBytes += len(data); w.unsyncedBytes > syncBytes {
		_, w.unsyncedBytes = w.Sync(), len(data) // The write returns the error.
	}
	return w.Writer.Write(data)
}

// commit writes the file.
func (o *output) commit(destination *files.Store) (files.Ref, error) {
	file, err := destination.Create()
	if err != nil {
		return files.Ref{}, err
	}
	defer file.Abort()
	if err := o.writer.Finish(&syncingWriter{Writer: file}); err != nil {
		return files.Ref{}, err
	}
	return file.Commit()
}
