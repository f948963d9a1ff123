package index

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxDamagedBlocks limits damagedBlocks. Further ones are read from the disk each time.
const maxDamagedBlocks = 1024

var errBlockChecksum = fmt.Errorf("%w: checksum mismatch", pebble.ErrCorruption)

// damagedBlocks makes repeated reads of a damaged block fail without reading the disk.
type damagedBlocks struct {
	mutex  sync.RWMutex
	errors map[blockAddress]error
}

type blockAddress struct {
	table  string
	offset int64
}

func (d *damagedBlocks) add(address blockAddress, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.errors) < maxDamagedBlocks {
		d.errors[address] = err
	}
}

// tableFile checks each block before Pebble does. On a mismatch Pebble searches for a flipped bit,
// which computes the block's checksum up to 327,680 times and cannot be cancelled.
type tableFile struct {
	vfs.File
	name    string
	size    int64
	damaged *damagedBlocks
}

// ReadAt requires that buffer is one block with its trailer, or ends with the footer. Pebble reads a local table in no other way.
func (f tableFile) ReadAt(buffer []byte, offset int64) (int, error) {
	address := blockAddress{f.name, offset}
	f.damaged.mutex.RLock()
	err := f.damaged.errors[address]
	if f.damaged.mutex.RUnlock(); err != nil {
		return 0, err
	}
	count, err := f.File.ReadAt(buffer, offset)
	if err != nil || count < block.TrailerLen || offset+int64(count) == f.size || hasValidChecksum(buffer) {
		return count, err
	}
	err = fmt.Errorf("%w in the block of %d bytes at offset %d of %s", errBlockChecksum, count, offset, f.name)
	f.damaged.add(address, err)
	return 0, err
}

// hasValidChecksum checks a block and its trailer, which is the compression type and the checksum.
func hasValidChecksum(encoded []byte) bool {
	length, checksummer := len(encoded)-block.TrailerLen, block.Checksummer{Type: block.ChecksumTypeCRC32c}
	return checksummer.Checksum(encoded[:length], encoded[length]) == binary.LittleEndian.Uint32(encoded[length+1:])
}

func (c *catalogFS) openTable(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.disk.Open(c.getDiskPath(name), options...)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err == nil {
		err = c.checkTableFormat(file, info.Size())
	}
	if err != nil {
		_ = file.Close() // It was only read.
		return nil, fmt.Errorf("open table %s: %w", name, err)
	}
	return tableFile{file, name, info.Size(), &c.damaged}, nil
}

// checkTableFormat checks the end of the footer, which has no checksum. Pebble panics on a table that claims another version.
func (c *catalogFS) checkTableFormat(file vfs.File, size int64) error {
	magic, version := c.format.MaxTableFormat().AsTuple()
	expected := append(binary.LittleEndian.AppendUint32(nil, version), magic...)
	actual := make([]byte, len(expected))
	if _, err := file.ReadAt(actual, max(0, size-int64(len(actual)))); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if !bytes.Equal(actual, expected) {
		return fmt.Errorf("%w: the footer ends in %x, expected %x", pebble.ErrCorruption, actual, expected)
	}
	return nil
}
