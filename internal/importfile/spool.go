package importfile

import (
	"bufio"
	"bytes"
	"fmt"
	"hash/maphash"
	"io"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

var keyHashSeed = maphash.MakeSeed()

// Spool is a converted file: JSON Lines of operations in a temporary file.
type Spool struct {
	lines     *temporaryFile
	keys      keyIndex
	lineCount int

	line    []byte
	reader  *bufio.Reader
	decoder protocol.LineDecoder
}

func createSpool() (*Spool, error) {
	lines, err := createTemporaryFile()
	if err != nil {
		return nil, err
	}
	keys, err := createTemporaryFile()
	if err != nil {
		lines.remove()
		return nil, err
	}
	return &Spool{lines: lines, keys: keyIndex{file: keys}, reader: bufio.NewReader(nil)}, nil
}

// NewReader returns a reader of the JSON Lines.
func (s *Spool) NewReader() *io.SectionReader {
	return io.NewSectionReader(s.lines, 0, s.lines.sizeBytes)
}

// Remove frees the temporary files.
func (s *Spool) Remove() {
	s.lines.remove()
	s.keys.file.remove()
}

// add appends the operation of next, after blank lines up to its position.
func (s *Spool) add(next record) error {
	if err := dagkv.ValidateOperation(next.operation); err != nil {
		return err
	}
	for s.lineCount++; s.lineCount < next.position; s.lineCount++ {
		_, _ = s.lines.append([]byte("\n")) // The next call returns the same error.
	}
	s.line = append(protocol.AppendOperation(s.line[:0], next.operation), '\n')
	offset, err := s.lines.append(s.line)
	if err != nil {
		return err
	}
	return s.keys.add(keyEntry{maphash.String(keyHashSeed, next.operation.Key), offset, next.mayRepeat})
}

func (s *Spool) readOperation(offset int64) (operation dagkv.Operation, line []byte, err error) {
	s.reader.Reset(io.NewSectionReader(s.lines, offset, s.lines.sizeBytes-offset))
	if line, err = s.reader.ReadBytes('\n'); err == nil {
		operation, err = s.decoder.DecodeOperation(line)
	}
	return operation, line, err
}

// duplicateKey is two lines with the same key and other content, of which an import would lose the earlier.
type duplicateKey struct {
	key                        string
	earlierOffset, laterOffset int64
}

// checkKeys reports the first duplicateKey of the file.
func (s *Spool) checkKeys(positionUnit string) error {
	first := duplicateKey{laterOffset: s.lines.sizeBytes}
	err := s.keys.visitBuckets(func(entries []keyEntry) error {
		for i, later := range entries {
			if later.mayRepeat || later.offset > first.laterOffset {
				continue
			}
			if duplicate, err := s.compareWithEarlierLine(entries[:i], later); err != nil {
				return err
			} else if duplicate != nil {
				first = *duplicate
			}
		}
		return nil
	})
	if err != nil || first.key == "" {
		return err
	}
	return fmt.Errorf("%[1]s %[2]d: %[1]s %[3]d has the same key %.80[4]q and other content; remove one of them, or give them different keys",
		positionUnit, s.findPosition(first.laterOffset), s.findPosition(first.earlierOffset), first.key)
}

// compareWithEarlierLine takes the entries that sort before later.
func (s *Spool) compareWithEarlierLine(entries []keyEntry, later keyEntry) (*duplicateKey, error) {
	for i := len(entries) - 1; i >= 0 && entries[i].keyHash == later.keyHash; i-- {
		operation, line, err := s.readOperation(later.offset)
		if err != nil {
			return nil, err
		}
		earlier, earlierLine, err := s.readOperation(entries[i].offset)
		if err != nil || bytes.Equal(line, earlierLine) {
			return nil, err
		}
		if earlier.Key == operation.Key {
			return &duplicateKey{operation.Key, entries[i].offset, later.offset}, nil
		}
	}
	return nil, nil
}

// findPosition returns the number of the line at offset, for an error message.
func (s *Spool) findPosition(offset int64) int {
	counter := &recordLimiter{input: io.NewSectionReader(s.lines, 0, offset)}
	for buffer := make([]byte, writeBufferBytes); ; counter.startRecord() {
		if _, err := counter.Read(buffer); err != nil {
			return counter.breakCount + 1
		}
	}
}
