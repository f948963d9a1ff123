package snapshot

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/store"
)

// Prepare starts the installation of a download that has no chunks yet. While
// the target stays the same, each chunk is then joined as it arrives, and Install
// only commits. contains is as in store.Snapshot.
func (d *Download) Prepare(destination *store.Store, contains []bool) (err error) {
	if d.installation == nil && d.Size() == 0 {
		d.installation, err = d.startInstallation(destination, contains)
	}
	return err
}

func (d *Download) startInstallation(destination *store.Store, contains []bool) (*store.Installation, error) {
	target := &d.progress.Target
	return destination.StartInstallation(store.Snapshot{
		Genesis: target.Genesis, Heads: target.Heads, BlockCount: target.BlockCount, BaseEnd: d.progress.BaseEnd, Contains: contains,
	})
}

func (d *Download) joinChunk(chunk *Chunk) {
	for i := 0; i < len(chunk.Keys) && d.installation != nil; i++ {
		if d.installation.Add(chunk.Keys[i]) != nil {
			d.discardInstallation() // Install tries again, and reports the failure.
		}
	}
}

func (d *Download) discardInstallation() {
	if d.installation != nil {
		d.installation.Discard()
		d.installation = nil
	}
}

// Install joins a finished download with the local state. coverage must be complete for the target.
func (d *Download) Install(ctx context.Context, destination *store.Store, contains []bool, coverage *store.StagedCoverage) (_ store.InstallResult, err error) {
	defer d.discardInstallation()
	if d.installation == nil {
		if d.installation, err = d.startInstallation(destination, contains); err != nil {
			return store.InstallResult{}, err
		}
		if err := d.mergeLayers(ctx); err != nil {
			return store.InstallResult{}, err
		}
	}
	return d.installation.Commit(coverage)
}

// layerReader iterates over the keys of one layer.
type layerReader struct {
	file *io.SectionReader
	keys []store.KeyState
}

// fill leaves keys empty only at the end of the layer.
func (l *layerReader) fill() error {
	for len(l.keys) == 0 {
		var size uint32
		if err := binary.Read(l.file, binary.LittleEndian, &size); err == io.EOF { //nolint:errorlint // binary.Read returns it unwrapped.
			if offset, _ := l.file.Seek(0, io.SeekCurrent); offset == l.file.Size() {
				return nil
			}
			return fmt.Errorf("%w: the downloaded chunks are truncated", codec.ErrMalformed)
		} else if err != nil {
			return err
		}
		encoded := make([]byte, min(size, 2*maxChunkRawBytes))
		if _, err := io.ReadFull(l.file, encoded); err != nil {
			return fmt.Errorf("%w: read a downloaded chunk: %w", codec.ErrMalformed, err)
		}
		chunk, err := DecodeChunk(encoded)
		if err != nil {
			return err
		}
		l.keys = chunk.Keys
	}
	return nil
}

// mergeLayers installs each key's versions from the newest layer that has it. A
// version's content comes from the layer in which it first appeared.
func (d *Download) mergeLayers(ctx context.Context) error {
	layers, offset := make([]layerReader, len(d.progress.Layers)), int64(0)
	for i, size := range d.progress.Layers {
		layers[i].file, offset = io.NewSectionReader(d.chunks, offset, size), offset+size
	}
	for ctx.Err() == nil {
		state, err := takeLowestKey(layers)
		if state.Key == nil || err != nil {
			return err
		}
		if err := d.installation.Add(state); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func takeLowestKey(layers []layerReader) (state store.KeyState, err error) {
	for i := range layers {
		if err := layers[i].fill(); err != nil {
			return state, err
		}
		if keys := layers[i].keys; len(keys) > 0 && (state.Key == nil || bytes.Compare(keys[0].Key, state.Key) <= 0) {
			state = keys[0]
		}
	}
	for i := range layers {
		keys := layers[i].keys
		if len(keys) == 0 || !bytes.Equal(keys[0].Key, state.Key) {
			continue
		}
		for _, older := range keys[0].Versions {
			index, found := slices.BinarySearchFunc(state.Versions, older, func(a, b store.SnapshotVersion) int { return a.Version.Compare(b.Version) })
			if found && older.Content != nil {
				state.Versions[index].Content = older.Content
			}
		}
		layers[i].keys = keys[1:]
	}
	return state, nil
}
