package transfer

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/wire"
)

const (
	// maxPartialFiles and maxPartialBytes limit the partly received blocks on disk. The count exceeds the tablets of one relay.
	maxPartialFiles = 1024
	maxPartialBytes = 256 << 20
	// partialIdleTimeout exceeds the time in which a peer with short connections returns.
	partialIdleTimeout = 10 * time.Minute
)

// ErrPartialLost ends a session that resumes a block whose saved prefix is gone or damaged. The next one starts it again.
var ErrPartialLost = errors.New("the saved part of a block is lost")

type partialFile struct {
	wire.Partial
	// peerName is the last sender, or empty after a restart.
	peerName string
	// savedAt is zero after a restart.
	savedAt time.Time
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

// load returns the first size bytes of the file of digest, in a buffer of capacity bytes.
func (p *PartialSet) load(digest block.ID, size, capacity int) ([]byte, error) {
	content := make([]byte, size, capacity)
	file, err := p.fs.Open(p.getPath(digest))
	if err == nil {
		_, err = io.ReadFull(file, content)
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		p.remove(digest)
		return nil, fmt.Errorf("%w: resume at offset %d: %w", ErrPartialLost, size, err)
	}
	return content, nil
}

// save extends the file of digest by data, which is the payload from offset on.
func (p *PartialSet) save(now time.Time, digest block.ID, peerName string, offset int, data []byte) error {
	savedSize, end := p.take(digest), offset+len(data)
	if savedSize < offset {
		if savedSize > 0 {
			_ = p.fs.Remove(p.getPath(digest)) // The next start lists what remains.
		}
		return fmt.Errorf("only %d of the first %d bytes are saved", savedSize, offset)
	}
	if savedSize < end {
		file, err := p.fs.OpenReadWrite(p.getPath(digest), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		_, err = file.WriteAt(slices.Clone(data[savedSize-offset:]), int64(savedSize))
		if err = errors.Join(err, file.Sync(), file.Close(), fileutil.SyncDirectory(p.fs, p.directory)); err != nil {
			return errors.Join(err, p.fs.Remove(p.getPath(digest)))
		}
	}
	// List waits for the mutex under the replica's, so no file is removed under it.
	p.mutex.Lock()
	p.files = append(p.files, partialFile{Partial: wire.Partial{Digest: digest, Size: max(savedSize, end)}, peerName: peerName, savedAt: now})
	evicted := p.evictExcess(now)
	p.mutex.Unlock()
	for _, file := range evicted {
		_ = p.fs.Remove(p.getPath(file.Digest)) // The next start lists what remains.
	}
	return nil
}

// evictExcess unlists files other than the newest until the set is within its limits. An idle file goes first, and then the
// smallest. Peers that return in turn would each lose the least recently extended one just before they need it.
func (p *PartialSet) evictExcess(now time.Time) (evicted []partialFile) {
	totalBytes := 0
	for _, file := range p.files {
		totalBytes += file.Size
	}
	for len(p.files) > maxPartialFiles || totalBytes > maxPartialBytes {
		index := 0
		if now.Sub(p.files[0].savedAt) < partialIdleTimeout {
			for i, file := range p.files[:len(p.files)-1] {
				if file.Size <= p.files[index].Size {
					index = i
				}
			}
		}
		evicted, totalBytes = append(evicted, p.files[index]), totalBytes-p.files[index].Size
		p.files = slices.Delete(p.files, index, index+1)
	}
	return evicted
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
