package mergelog

import (
	"errors"
	"math"
	"path"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/pack"
)

// RecordScanner finds the records of one file. It skips damaged bytes, and takes a record from its copy if it must.
type RecordScanner struct {
	// Offset is where Next starts to search.
	Offset int64
	// IsCopyFile says that the records repeat those of another file.
	IsCopyFile bool
	// IsPackFile says that the records are repacked, and so have neither IsLocal nor mutations.
	IsPackFile bool
	// DamagedLocal has the last block of each local record before Offset of which an instance has only its header intact.
	DamagedLocal []block.Ref
	// ValidLength excludes the records from that offset on, and their copies.
	ValidLength int64
	file        *scannedFile
	size        int64
	// copies are the copy frames before Offset whose originals have not been reached, in file order.
	copies []copyReference
	// readFrames are the instances of the records that Next has returned.
	readFrames []byteRange
	// pending are the next results of Next, in file order.
	pending []*Record
}

type copyReference struct {
	location       byteRange
	originalOffset int64
}

// NewScanner opens the file name at its first record.
func (f Files) NewScanner(name string) (*RecordScanner, error) {
	file, size, err := f.open(name)
	return &RecordScanner{
		Offset: fileHeaderBytes, IsCopyFile: IsCopyFile(name), IsPackFile: path.Ext(name) == path.Ext(FileID{Kind: PackFile}.GetName()),
		ValidLength: math.MaxInt64, file: &scannedFile{File: file}, size: size,
	}, err
}

// ScanPosition is where a RecordScanner continues. The zero value is the start of a file.
type ScanPosition struct {
	offset int64
	// copies is RecordScanner.copies. It is a pointer so that positions are comparable.
	copies *[]copyReference
}

// ReadPackAt returns the first pack in the file name from position on, or nil, and the position after it.
// hasUnreadableBytes is that of a RecordScanner.
func (f Files) ReadPackAt(name string, position ScanPosition) (found *Pack, next ScanPosition, hasUnreadableBytes bool, err error) {
	records, err := f.NewScanner(name)
	if err != nil {
		return nil, position, false, err
	}
	if position.copies != nil {
		records.Offset, records.copies = position.offset, slices.Clip(*position.copies)
	}
	record, err := records.Next()
	for record != nil && record.Merged == nil && err == nil {
		record, err = records.Next()
	}
	if record != nil {
		found = record.Merged
	}
	return found, ScanPosition{records.Offset, new(records.copies)}, records.HasUnreadableBytes(), errors.Join(err, records.Close())
}

// IsWhollyValid reports whether the file of s has no bad sector, and no record or copy that ValidLength excludes. It does not move s.
func (s *RecordScanner) IsWhollyValid() (bool, error) {
	records := RecordScanner{Offset: fileHeaderBytes, ValidLength: math.MaxInt64, file: &scannedFile{File: s.file.File}, size: s.size}
	for {
		record, err := records.Next()
		if record == nil || err != nil || records.Offset > s.ValidLength {
			return record == nil && err == nil && !records.HasUnreadableBytes(), err
		}
	}
}

// GetSize returns the length of the file.
func (s *RecordScanner) GetSize() int64 { return s.size }

// scannedFile records whether a read has met a bad sector.
type scannedFile struct {
	vfs.File
	hasUnreadableBytes bool
}

func (f *scannedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	f.hasUnreadableBytes = f.hasUnreadableBytes || fileutil.IsUnreadable(err)
	return count, err
}

// HasUnreadableBytes reports whether Next may have skipped intact records, since a read has failed.
func (s *RecordScanner) HasUnreadableBytes() bool { return s.file.hasUnreadableBytes }

// Next returns the next valid record with its links and keys decoded, or nil at the end of the file.
// For each record of a pack file of which only the header is intact, it returns one with only DamagedPack set.
func (s *RecordScanner) Next() (*Record, error) {
	if len(s.pending) == 0 {
		record, err := s.findValidRecord()
		if err != nil {
			return record, err
		}
		s.pending = append(s.pending, record)
	}
	record := s.pending[0]
	s.pending = slices.Delete(s.pending, 0, 1)
	return record, nil
}

func (s *RecordScanner) findValidRecord() (*Record, error) {
	for {
		found, err := s.findRecordFrame()
		if found == nil && err == nil {
			return nil, nil
		}
		var record *Record
		if err == nil {
			record, err = decodeForMerge(found)
		}
		if !isDamage(err) {
			return record, err
		}
	}
}

func (s *RecordScanner) findRecordFrame() (frame, error) {
	for {
		found, err := searchFrame(s.file, &s.Offset, min(s.size, s.ValidLength), s.inspectDamaged)
		start := s.Offset - int64(len(found))
		switch {
		case err != nil:
			return nil, err
		case found == nil:
			return s.takeCopyBefore(s.ValidLength)
		case found.getKind() == kindCopy:
			s.copies = append(s.copies, copyReference{byteRange{start, s.Offset}, found.getOffsetField()})
		case found.getKind() == kindRecord:
			if copied, err := s.takeCopyBefore(start); copied != nil || err != nil {
				s.Offset = start
				return copied, err
			}
			if len(s.copies) > 0 && s.copies[0].originalOffset == start {
				s.markRead(s.copies[0].location)
				s.copies = s.copies[1:]
			}
			s.markRead(byteRange{start, s.Offset})
			return found, nil
		}
	}
}

// inspectDamaged takes an invalid frame at offset. A local record that no crash has torn was acknowledged, so its blocks must be accounted for.
func (s *RecordScanner) inspectDamaged(damaged frame, offset int64) {
	if s.IsPackFile && damaged.hasValidHeader(offset) {
		if record, err := decodeRecord(damaged); err == nil && record.Merged != nil {
			record.Merged.Payload, record.Merged.Links = nil, nil // Both would retain the frame.
			s.pending = append(s.pending, &Record{DamagedPack: record.Merged})
		}
		return
	}
	if !damaged.hasValidHeader(offset) || !hasEverySector(damaged, offset) {
		return
	}
	if damaged.getKind() == kindCopy {
		damaged, offset = damaged.getPayload(), damaged.getOffsetField()
	}
	if !damaged.hasValidHeader(offset) || offset >= s.ValidLength {
		return
	}
	if record, err := decodeRecord(damaged); err == nil && record.IsLocal {
		s.DamagedLocal = append(s.DamagedLocal, record.Merged.GetBlockLink(record.Merged.Len()-1).Ref())
	}
}

// takeCopyBefore returns the next copy of a record that the scan has passed, or nil if there is none below end.
func (s *RecordScanner) takeCopyBefore(end int64) (frame, error) {
	for len(s.copies) > 0 && s.copies[0].originalOffset < end {
		reference := s.copies[0]
		s.copies = s.copies[1:]
		original, err := readCopy(s.file, reference.location.start, reference.originalOffset)
		if err != nil {
			return nil, err
		}
		if copied := frame(original); copied.check(reference.originalOffset) == nil && copied.getKind() == kindRecord {
			s.markRead(reference.location)
			return copied, nil
		}
	}
	return nil, nil
}

// markRead joins adjacent frames. Records and their copies alternate, so either of the last two ranges may continue.
func (s *RecordScanner) markRead(location byteRange) {
	for i := max(0, len(s.readFrames)-2); i < len(s.readFrames); i++ {
		if s.readFrames[i].end == location.start {
			s.readFrames[i].end = location.end
			return
		}
	}
	s.readFrames = append(s.readFrames, location)
}

// ZeroReadFrames durably overwrites the records that scanner has returned from the file name, and their copies.
func (f Files) ZeroReadFrames(name string, scanner *RecordScanner) error {
	return f.zeroRanges(name, scanner.readFrames)
}

func (f Files) zeroRanges(name string, ranges []byteRange) error {
	file, err := f.FS.OpenReadWrite(f.Join(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	for _, location := range ranges {
		for offset := location.start; offset < location.end && err == nil; offset += maxRetainedBufferBytes {
			_, err = file.WriteAt(make([]byte, min(location.end-offset, maxRetainedBufferBytes)), offset)
		}
	}
	return errors.Join(err, file.SyncData(), file.Close())
}

// Close closes the file.
func (s *RecordScanner) Close() error { return s.file.Close() }

// VisitPacks visits the valid packs of all files.
func (f Files) VisitPacks(visit func(*pack.Pack) error) error {
	names, err := f.List()
	for _, name := range names {
		for position := (ScanPosition{}); err == nil; {
			var found *Pack
			if found, position, _, err = f.ReadPackAt(name, position); found == nil || err != nil {
				break
			}
			err = visit(found.Pack)
		}
	}
	return err
}
