package transfer

import (
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/wire"
)

// maxPartialFiles limits the partly received blocks on disk. The least recently extended one goes first.
const maxPartialFiles = 64

// ErrPartialLost ends a session that resumes a block whose saved prefix is gone or damaged. The next one starts it again.
var ErrPartialLost = errors.New("the saved part of a block is lost")

type partialFile struct {
	wire.Partial
	// peerName is the last sender, or empty after a restart.
	peerName string
	// isIdle says that the file has not been saved since the last RemoveIdle.
	isIdle bool
}

// PartialSet keeps the received prefixes of large blocks, one file per payload
// digest. A file has no checksum of its own: the digest covers the finished payload.
type PartialSet struct {
	fs        vfs.FS
	directory string
	mutex     sync.Mutex
	// files is ordered oldest first.
	files []partialFile
}

// OpenPartialSet lists the prefixes in directory.
func OpenPartialSet(fs vfs.FS, directory string) (*PartialSet, error) {
	if err := fileutil.MakeDirectory(fs, directory); err != nil {
		return nil, err
	}
	names, err := fs.List(directory)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	set := &PartialSet{fs: fs, directory: directory}
	for _, name := range names {
		digest, decodeError := hex.DecodeString(name)
		info, statError := fs.Stat(fs.PathJoin(directory, name))
		if decodeError == nil && statError == nil && len(digest) == len(block.ID{}) && info.Size() <= wire.MaxPayloadBytes {
			set.files = append(set.files, partialFile{Partial: wire.Partial{Digest: block.ID(digest), Size: int(info.Size())}})
		}
	}
	return set, nil
}

func (p *PartialSet) getPath(digest block.ID) string {
	return p.fs.PathJoin(p.directory, hex.EncodeToString(digest[:]))
}

// List returns the newest prefixes, those from peerName first.
func (p *PartialSet) List(peerName string) []wire.Partial {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var offers []wire.Partial
	for _, fromPeer := range []bool{true, false} {
		for _, file := range slices.Backward(p.files) {
			if (file.peerName == peerName) == fromPeer && len(offers) < wire.MaxPartialCount {
				offers = append(offers, file.Partial)
			}
		}
	}
	return offers
}

func (p *PartialSet) load(digest block.ID, size int) ([]byte, error) {
	content, err := fileutil.ReadFile(p.fs, p.getPath(digest))
	if err == nil && len(content) < size {
		err = fmt.Errorf("only %d bytes are saved", len(content))
	}
	if err != nil {
		p.remove(digest)
		return nil, fmt.Errorf("%w: resume at offset %d: %w", ErrPartialLost, size, err)
	}
	return content[:size], nil
}

// save extends the file of digest to prefix.
func (p *PartialSet) save(digest block.ID, peerName string, prefix []byte) error {
	savedSize := p.take(digest)
	if savedSize < len(prefix) {
		file, err := p.fs.OpenReadWrite(p.getPath(digest), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		_, err = file.WriteAt(slices.Clone(prefix[savedSize:]), int64(savedSize))
		if err = errors.Join(err, file.Sync(), file.Close(), fileutil.SyncDirectory(p.fs, p.directory)); err != nil {
			return errors.Join(err, p.fs.Remove(p.getPath(digest)))
		}
	}
	// List waits for the mutex under the replica's, so no file is removed under it.
	p.mutex.Lock()
	p.files = append(p.files, partialFile{Partial: wire.Partial{Digest: digest, Size: max(savedSize, len(prefix))}, peerName: peerName})
	evicted := p.files[:max(0, len(p.files)-maxPartialFiles)]
	p.files = p.files[len(evicted):]
	p.mutex.Unlock()
	for _, file := range evicted {
		_ = p.fs.Remove(p.getPath(file.Digest)) // The next start lists what remains.
	}
	return nil
}

// RemoveIdle removes the prefixes that have not been saved since its previous call.
func (p *PartialSet) RemoveIdle() {
	var idle []block.ID
	p.mutex.Lock()
	for i := range p.files {
		if p.files[i].isIdle {
			idle = append(idle, p.files[i].Digest)
		}
		p.files[i].isIdle = true
	}
	p.mutex.Unlock()
	for _, digest := range idle {
		p.remove(digest)
	}
}

// take unlists digest and returns its saved size.
func (p *PartialSet) take(digest block.ID) (size int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.files = slices.DeleteFunc(p.files, func(file partialFile) bool {
		if file.Digest == digest {
			size = max(size, file.Size)
		}
		return file.Digest == digest
	})
	return size
}

func (p *PartialSet) remove(digest block.ID) {
	if p.take(digest) > 0 {
		_ = p.fs.Remove(p.getPath(digest)) // The next start lists what remains.
	}
}
