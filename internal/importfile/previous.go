package importfile

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/document"
)

// CompareWithPrevious returns the operations of s that write only what has changed since previous, an earlier version of the file.
// An unchanged operation is omitted, and a changed document gets its former value as Operation.Previous,
// which is empty for a new one. The caller must remove the result.
func (s *Spool) CompareWithPrevious(ctx context.Context, previous *Spool) (*Spool, error) {
	if err := previous.keys.buildPages(); err != nil {
		return nil, err
	}
	changes, err := createSpool()
	if err != nil {
		return nil, err
	}
	reader := bufio.NewReaderSize(s.NewReader(), writeBufferBytes)
	for position := 1; ; position++ {
		line, err := reader.ReadBytes('\n')
		if errors.Is(err, io.EOF) {
			return changes, nil
		}
		if err == nil && len(line) > 1 {
			err = cmp.Or(ctx.Err(), changes.addChange(line, position, previous))
		}
		if err != nil {
			changes.Remove()
			return nil, fmt.Errorf("line %d: %w", position, err)
		}
	}
}

func (s *Spool) addChange(line []byte, position int, previous *Spool) error {
	operation, err := s.decoder.DecodeOperation(line)
	if err != nil {
		return err
	}
	former, formerLine, err := previous.findOperation(operation.Key)
	switch {
	case err != nil:
		return err
	case bytes.Equal(line, formerLine):
		return nil
	case operation.Previous == nil && isDocument(operation.Value) && isDocument(former.Value):
		operation.Previous = former.Value
	case operation.Previous == nil && isDocument(operation.Value) && formerLine == nil && !hasStampsName(operation.Value):
		operation.Previous = []byte("{}") // Somebody may have patched the key all the same.
	}
	return s.add(record{operation: operation, position: position})
}

func hasStampsName(value []byte) bool { return bytes.Contains(value, []byte(document.StampsName)) }

func isDocument(value jsontext.Value) bool { return value.Kind() == '{' && value.IsValid() }

// findOperation returns the last operation of key and its line, or zero values. It needs keyIndex.buildPages.
func (s *Spool) findOperation(key string) (dagkv.Operation, []byte, error) {
	offsets, err := s.keys.findOffsets(maphash.String(keyHashSeed, key))
	for _, offset := range slices.Backward(offsets) {
		if operation, line, err := s.readOperation(offset); err != nil || operation.Key == key {
			return operation, line, err
		}
	}
	return dagkv.Operation{}, nil, err
}
