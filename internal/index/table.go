package index

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"regexp"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxDamagedBlocks limits damagedBlocks. Reads of further ones fail slowly.
const maxDamagedBlocks = 1024

var checksumErrorPattern = regexp.MustCompile(`block \d+/\d+: \w+ checksum mismatch`)

// damagedBlocks makes repeated reads of a damaged block fail at once. On each mismatch
// Pebble searches for a flipped bit, which computes the block's checksum up to 327,680 times.
type damagedBlocks struct {
	mutex  sync.RWMutex
	errors map[blockAddress]error
}

type blockAddress struct {
	table  string
	offset int64
}

func (d *damagedBlocks) add(info pebble.DataCorruptionInfo) {
	address := blockAddress{table: info.Path}
	mismatch := checksumErrorPattern.FindString(info.Details.Error())
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if _, err := fmt.Sscanf(mismatch, "block %d/", &address.offset); err == nil && len(d.errors) < maxDamagedBlocks {
		d.errors[address] = fmt.Errorf("%w: %s: %s", pebble.ErrCorruption, info.Path, mismatch)
	}
}

type tableFile struct {
	vfs.File
	name    string
	damaged *damagedBlocks
}

func (f tableFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.damaged.mutex.RLock()
	err := f.damaged.errors[blockAddress{f.name, offset}]
	if f.damaged.mutex.RUnlock(); err != nil {
		return 0, err
	}
	return f.File.ReadAt(buffer, offset)
}

func (c *catalogFS) openTable(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.disk.Open(c.getDiskPath(name), options...)
	if err != nil {
		return nil, err
	}
	if err := c.checkTableFormat(file); err != nil {
		_ = file.Close() // It was only read.
		return nil, fmt.Errorf("open table %s: %w", name, err)
	}
	return tableFile{file, name, &c.damaged}, nil
}

// checkTableFormat checks the end of the footer, which has no checksum. Pebble panics on a table that claims another version.
func (c *catalogFS) checkTableFormat(file vfs.File) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	magic, version := c.format.MaxTableFormat().AsTuple()
	expected := append(binary.LittleEndian.AppendUint32(nil, version), magic...)
	actual := make([]byte, len(expected))
	if _, err := file.ReadAt(actual, max(0, info.Size()-int64(len(actual)))); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if !bytes.Equal(actual, expected) {
		return fmt.Errorf("%w: the footer ends in %x, expected %x", pebble.ErrCorruption, actual, expected)
	}
	return nil
}
