package files

import (
	"bytes"
	"errors"
	"hash"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/fileutil"
)

// partialFile is a stored file whose missing segments are written in place. Those of a new file are holes, which read as zeros.
// download.syncMutex guards hasFinalName and isSynced, and download.writeMutex the rest.
type partialFile struct {
	*File
	// hasFinalName holds for a damaged file, which stays readable for peers during its repair, and once commit has renamed the file.
	hasFinalName bool
	// isSynced has the segments that were verified before the last successful fsync.
	isSynced []bool
	// list is the verified hash list, or nil.
	list []byte
	// hasher, unless it is nil, has consumed the bytes of segment before position.
	hasher   hash.Hash
	segment  int
	position int64
	// senderName has sent all of those bytes. It is empty if several peers have, or if some were found on the disk.
	senderName string
}

// openPartial returns the segments that are already on the disk too.
func (s *Store) openPartial(ref Ref) (_ *partialFile, isVerified []bool, err error) {
	if err := fileutil.MakeDirectory(s.fs, s.directory); err != nil {
		return nil, nil, err
	}
	path := s.GetPath(ref)
	info, err := s.fs.Stat(path)
	if err == nil && info.Size() > ref.GetStoredSize() {
		return nil, nil, errors.Join(ErrDamaged, s.fs.Remove(path)) // A vfs.File cannot be truncated.
	}
	if ignoreAbsence(err) != nil {
		return nil, nil, err
	}
	p := &partialFile{File: &File{store: s, ref: ref}, hasFinalName: err == nil}
	if p.hasFinalName {
		s.setFlaw(ref, flawDamaged)
	} else {
		path += partialSuffix
	}
	if p.file, err = s.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified); err != nil {
		return nil, nil, err
	}
	if isVerified, err = p.scanSegments(); err != nil {
		return nil, nil, errors.Join(err, p.Close())
	}
	return p, isVerified, nil
}

// scanSegments verifies what the file has, and resumes the first partly written segment.
func (p *partialFile) scanSegments() (isVerified []bool, err error) {
	listSegment := p.ref.getListSegment()
	isVerified = make([]bool, listSegment+1)
	if p.list, isVerified[listSegment], err = p.scanSegment(listSegment, nil); !isVerified[listSegment] {
		p.list = nil
		return isVerified, err
	}
	var buffer []byte
	for extent := 0; extent < listSegment && err == nil; extent++ {
		buffer, isVerified[extent], err = p.scanSegment(extent, buffer)
	}
	return isVerified, err
}

// scanSegment takes the bytes before a segment's trailing zeros for received. If a power loss has left others there, the hash fails later.
func (p *partialFile) scanSegment(segment int, buffer []byte) (data []byte, isVerified bool, err error) {
	if data, err = p.readSegment(segment, p.list, buffer); !errors.Is(err, ErrDamaged) {
		return data, err == nil, err
	}
	if p.hasher == nil && data[len(data)-1] == 0 && bytes.Count(data, []byte{0}) < len(data) {
		prefix := bytes.TrimRight(data, "\x00")
		p.beginSegment(segment, "")
		p.hasher.Write(prefix)
		p.position += int64(len(prefix))
	}
	return data, false, nil
}

func (p *partialFile) beginSegment(segment int, senderName string) {
	p.hasher, p.segment, p.senderName = p.ref.newHasher(segment), segment, senderName
	p.position, _ = p.ref.getBounds(segment)
}

// getResumeOffset returns the offset at which a partly written segment continues, or noOffset.
func (p *partialFile) getResumeOffset() int64 {
	if p.hasher == nil {
		return noOffset
	}
	return p.position
}

// writeResult is the effect of partialFile.write on its segment.
type writeResult int

const (
	resultIncomplete writeResult = iota
	resultVerified
	// resultDiscarded is for bytes that continue nothing, and for a failed hash that may be no fault of the sender.
	resultDiscarded
	// resultWrong is for a segment that came from one sender, and has failed its hash.
	resultWrong
)

// write takes bytes of one unverified segment.
func (p *partialFile) write(senderName string, offset int64, data []byte) (writeResult, error) {
	segment := p.ref.findSegment(offset)
	start, end := p.ref.getBounds(segment)
	isList := segment == p.ref.getListSegment()
	switch {
	case p.hasher != nil && p.segment == segment && offset <= p.position:
		// The previous sender's last bytes may have been stored after the request to this one.
		data = data[min(p.position-offset, int64(len(data))):]
	case offset == start && (isList || p.list != nil):
		p.beginSegment(segment, senderName)
	default:
		return resultDiscarded, nil
	}
	if _, err := p.file.WriteAt(data, p.position); err != nil {
		return resultDiscarded, err
	}
	if p.senderName != senderName {
		p.senderName = ""
	}
	p.hasher.Write(data)
	if p.position += int64(len(data)); p.position < end {
		return resultIncomplete, nil
	}
	isValid := p.ref.hasExpectedSum(segment, p.hasher, p.list)
	switch p.hasher = nil; {
	case !isValid && p.senderName != "":
		return resultWrong, nil
	case !isValid:
		return resultDiscarded, nil
	case isList:
		list, err := p.readSegment(segment, nil, nil)
		if err != nil {
			return resultDiscarded, err
		}
		p.list = list
	}
	return resultVerified, nil
}

// commit durably gives the verified and synced file its final name.
func (p *partialFile) commit() error {
	if path := p.store.GetPath(p.ref); !p.hasFinalName {
		p.store.setFlaw(p.ref, flawUnsynced)
		if err := p.rename(path+partialSuffix, path); err != nil {
			return err
		}
		p.hasFinalName = true
	}
	err := p.store.Sync()
	if err == nil {
		p.store.setFlaw(p.ref, flawNone)
	}
	return err
}
