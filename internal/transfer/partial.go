package transfer

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/wire"
)

const (
	// maxPartialFiles limits the partly received blocks on disk. It exceeds the tablets of one relay.
	maxPartialFiles = 1024
	// maxPartialBytes is the total size above which the prefixes of abandoned transfers are removed.
	maxPartialBytes = 256 << 20
	// partialIdleTimeout exceeds the time in which a peer with short connections returns.
	partialIdleTimeout = 10 * time.Minute
)

// ErrPartialLost ends a session that resumes a block whose saved prefix is gone or damaged. The next one starts it again.
var ErrPartialLost = errors.New("the saved part of a block is lost")

type partialFile struct {
	// path ends in the digest and the tag of the first sender. Earlier releases wrote no tag.
	path string
	// ioMutex serializes the writes and the removal, and guards isRemoved. It is taken before PartialSet.mutex.
	ioMutex   sync.Mutex
	isRemoved bool

	// PartialSet.mutex guards the rest. A change of Size needs both mutexes.
	wire.Partial
	// senderTag identifies the last sender, or after a restart the first.
	senderTag string
	// savedAt is zero from a restart until the first save of any file.
	savedAt time.Time
	// isIdle says that the file has not been saved since the last RemoveIdle.
	isIdle bool
}

// computeSenderTag returns a form of peerName that is valid in a file name.
func computeSenderTag(peerName string) string {
	digest := digestPayload([]byte(peerName))
	return hex.EncodeToString(digest[:8])
}

// PartialSet keeps the received prefixes of large blocks, one file per payload
// digest. A file has no checksum of its own: the digest covers the finished payload.
type PartialSet struct {
	fs        vfs.FS
	directory string
	// List waits for mutex under the replica's, so no I/O runs under it.
	mutex sync.Mutex
	// files is ordered oldest first.
	files []*partialFile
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
	set, modifiedAt := &PartialSet{fs: fs, directory: directory}, make(map[*partialFile]time.Time)
	for _, name := range names {
		digestText, senderTag, _ := strings.Cut(name, "-")
		file := &partialFile{path: fs.PathJoin(directory, name), senderTag: senderTag}
		digest, decodeError := hex.DecodeString(digestText)
		info, statError := fs.Stat(file.path)
		if decodeError != nil || statError != nil || len(digest) != len(block.ID{}) || info.Size() > wire.MaxPayloadBytes {
			continue
		}
		file.Partial, modifiedAt[file] = wire.Partial{Digest: block.ID(digest), Size: int(info.Size())}, info.ModTime()
		// A crash can undo a removal, and so leave two files of one digest.
		if other := set.findFile(file.Digest); other != nil && other.Size >= file.Size {
			set.removeFile(file)
		} else {
			set.remove(file.Digest)
			set.files = append(set.files, file)
		}
	}
	slices.SortStableFunc(set.files, func(a, b *partialFile) int { return modifiedAt[a].Compare(modifiedAt[b]) })
	return set, nil
}

// List returns the newest prefixes. Those from peerName come first, and leave one entry for a block that it takes over from another peer.
func (p *PartialSet) List(peerName string) []wire.Partial {
	senderTag := computeSenderTag(peerName)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var offers, others []wire.Partial
	for _, file := range slices.Backward(p.files) {
		switch {
		case file.Size == 0:
		case file.senderTag == senderTag && len(offers) < wire.MaxPartialCount-1:
			offers = append(offers, file.Partial)
		case len(others) < wire.MaxPartialCount:
			others = append(others, file.Partial)
		}
	}
	return append(offers, others[:min(len(others), wire.MaxPartialCount-len(offers))]...)
}

// findFile returns nil if digest has no file.
func (p *PartialSet) findFile(digest block.ID) *partialFile {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if index := p.findIndex(digest); index >= 0 {
		return p.files[index]
	}
	return nil
}

// findIndex needs the mutex.
func (p *PartialSet) findIndex(digest block.ID) int {
	return slices.IndexFunc(p.files, func(file *partialFile) bool { return file.Digest == digest })
}

// load returns the first size bytes of the file of digest, in a buffer of capacity bytes.
func (p *PartialSet) load(digest block.ID, size, capacity int) ([]byte, error) {
	file := p.findFile(digest)
	if file == nil {
		return nil, fmt.Errorf("%w: resume at offset %d: the file was removed", ErrPartialLost, size)
	}
	content := make([]byte, size, capacity)
	handle, err := p.fs.Open(file.path)
	if err == nil {
		_, err = io.ReadFull(handle, content)
		err = errors.Join(err, handle.Close())
	}
	if err != nil {
		p.removeFile(file)
		return nil, fmt.Errorf("%w: resume at offset %d: %w", ErrPartialLost, size, err)
	}
	return content, nil
}

// save extends the file of digest by data, which is the payload from offset on.
func (p *PartialSet) save(now time.Time, digest block.ID, peerName string, offset int, data []byte) error {
	file := p.markNewest(now, digest, computeSenderTag(peerName))
	if err := p.extendFile(file, offset, data); err != nil {
		p.removeFile(file)
		return err
	}
	for excess := p.findExcess(now); excess != nil; excess = p.findExcess(now) {
		p.removeFile(excess)
	}
	return nil
}

// markNewest moves the entry of digest to the end of files, or adds an empty one there.
func (p *PartialSet) markNewest(now time.Time, digest block.ID, senderTag string) *partialFile {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	file := &partialFile{path: p.fs.PathJoin(p.directory, hex.EncodeToString(digest[:])+"-"+senderTag), Partial: wire.Partial{Digest: digest}}
	if index := p.findIndex(digest); index >= 0 {
		file = p.files[index]
		p.files = slices.Delete(p.files, index, index+1)
	}
	for _, other := range p.files {
		if other.savedAt.IsZero() {
			other.savedAt = now // Its sender gets partialIdleTimeout to return after the restart.
		}
	}
	file.senderTag, file.savedAt, file.isIdle = senderTag, now, false
	p.files = append(p.files, file)
	return file
}

func (p *PartialSet) extendFile(file *partialFile, offset int, data []byte) error {
	file.ioMutex.Lock()
	defer file.ioMutex.Unlock()
	switch {
	case file.isRemoved:
		return errors.New("the file was removed")
	case file.Size < offset:
		return fmt.Errorf("only %d of the first %d bytes are saved", file.Size, offset)
	case file.Size >= offset+len(data):
		return nil
	}
	handle, err := p.fs.OpenReadWrite(file.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = handle.WriteAt(slices.Clone(data[file.Size-offset:]), int64(file.Size))
	if err = errors.Join(err, handle.Sync(), handle.Close(), fileutil.SyncDirectory(p.fs, p.directory)); err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	file.Size = offset + len(data)
	return nil
}

// findExcess returns the next file to evict, or nil. maxPartialBytes evicts only abandoned files, which are idle or not
// the newest of their sender: the others are about to enter the log. maxPartialFiles then evicts the smallest,
// since peers that return in turn would each lose the least recently extended one just before they need it.
func (p *PartialSet) findExcess(now time.Time) *partialFile {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	totalBytes, newestBySender := 0, make(map[string]*partialFile)
	for _, file := range p.files {
		totalBytes, newestBySender[file.senderTag] = totalBytes+file.Size, file
	}
	if len(p.files) <= maxPartialFiles && totalBytes <= maxPartialBytes {
		return nil
	}
	var smallest *partialFile
	for _, file := range p.files[:len(p.files)-1] {
		if now.Sub(file.savedAt) >= partialIdleTimeout || newestBySender[file.senderTag] != file {
			return file
		}
		if len(p.files) > maxPartialFiles && (smallest == nil || file.Size <= smallest.Size) {
			smallest = file
		}
	}
	return smallest
}

// RemoveIdle removes the prefixes that have not been saved since its previous call.
func (p *PartialSet) RemoveIdle() {
	var idle []*partialFile
	p.mutex.Lock()
	for _, file := range p.files {
		if file.isIdle {
			idle = append(idle, file)
		}
		file.isIdle = true
	}
	p.mutex.Unlock()
	for _, file := range idle {
		p.removeFile(file)
	}
}

func (p *PartialSet) remove(digest block.ID) {
	if file := p.findFile(digest); file != nil {
		p.removeFile(file)
	}
}

// removeFile unlists file last, so that no new entry has its path before the removal.
func (p *PartialSet) removeFile(file *partialFile) {
	file.ioMutex.Lock()
	defer file.ioMutex.Unlock()
	if file.isRemoved {
		return
	}
	file.isRemoved = true
	_ = p.fs.Remove(file.path) // The next start lists what remains.
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.files = slices.DeleteFunc(p.files, func(other *partialFile) bool { return other == file })
}
