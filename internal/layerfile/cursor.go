package layerfile

import (
	"bytes"
	"fmt"
	"slices"
	"unicode/utf8"
)

// Cursor reads the keys of a File in ascending order, and single versions by their location. It is not safe for concurrent use.
type Cursor struct {
	file *File
	// The next entry is entry index of the page at offset.
	offset int64
	index  int
	// page is the last one used, and spare the one before. So a key's record is at hand after Next has looked into the next page.
	page, spare *page
	key         Key
	lastKey     []byte
	version     Version
}

// NewCursor returns a cursor before the first key.
func (f *File) NewCursor() *Cursor {
	frames := frameReader{input: f.input, size: f.size}
	return &Cursor{file: f, offset: f.firstOffset, page: &page{frames: frames}, spare: &page{frames: frames}}
}

func (c *Cursor) loadPage(offset int64) error {
	if c.page.offset != offset {
		c.page, c.spare = c.spare, c.page
	}
	return c.page.load(c.file, offset)
}

// peekEntry returns the next entry, or nil at the end of the file.
func (c *Cursor) peekEntry() (*pageEntry, error) {
	for c.offset < c.file.size {
		if err := c.loadPage(c.offset); err != nil {
			return nil, err
		}
		if c.index < len(c.page.entries) {
			return &c.page.entries[c.index], nil
		}
		c.offset, c.index = c.page.end, 0
	}
	return nil, nil //nolint:nilnil // See the comment.
}

// Next returns the next key without its records, or nil at the end. The result is valid until the next call of Next or Seek.
// The cursor reads at most one page ahead. An error leaves it unchanged, so the caller can retry once more of the file has arrived.
func (c *Cursor) Next() (*Key, error) {
	offset, index := c.offset, c.index
	key, err := c.readKey()
	if err != nil {
		c.offset, c.index = offset, index
	} else if key != nil {
		c.lastKey = append(c.lastKey[:0], key.Key...)
	}
	return key, err
}

func (c *Cursor) readKey() (*Key, error) {
	entry, err := c.peekEntry()
	if entry == nil {
		return nil, err
	}
	key := &c.key
	key.Key, key.Versions = append(key.Key[:0], c.page.getKey(entry)...), key.Versions[:0]
	if entry.flags&flagSameKey != 0 || bytes.Compare(key.Key, c.lastKey) <= 0 || !utf8.Valid(key.Key) {
		return nil, fmt.Errorf("%w: key %.64q at offset %d is out of order or not UTF-8", ErrDamaged, key.Key, c.offset)
	}
	key.Replaced = append(key.Replaced[:0], c.page.checks[entry.replaced.start:entry.replaced.end]...)
	if err := c.page.readNames(entry, &key.Names); err != nil {
		return nil, fmt.Errorf("%w: the names of key %.64q: %w", ErrDamaged, key.Key, err)
	}
	for {
		if count := len(key.Versions); entry.flags&flagNoVersion == 0 {
			key.Versions = slices.Grow(key.Versions, 1)[:count+1]
			if err := c.page.decodeVersion(c.file, c.index, &key.Versions[count]); err != nil {
				return nil, err
			}
			if count > 0 && key.Versions[count].Version.Compare(key.Versions[count-1].Version) >= 0 {
				break
			}
		}
		c.index++
		if entry, err = c.peekEntry(); err != nil {
			return nil, err
		}
		if entry == nil || entry.flags&flagSameKey == 0 {
			slices.Reverse(key.Versions)
			return key, nil
		}
		if count := len(key.Versions); count == 0 || count == MaxKeyVersions || entry.flags&flagNoVersion != 0 || !bytes.Equal(c.page.getKey(entry), key.Key) {
			break
		}
	}
	return nil, fmt.Errorf("%w: the versions of key %.64q at offset %d are out of order or too many", ErrDamaged, key.Key, c.offset)
}

// CountBufferBytes returns the memory that the cursor keeps for its pages.
func (c *Cursor) CountBufferBytes() int {
	return cap(c.page.frames.buffer) + cap(c.spare.frames.buffer)
}

// GetLocation returns the location of the key that Next would return.
func (c *Cursor) GetLocation() Location {
	return makeLocation(c.offset, 0) + Location(c.index)
}

// Seek continues at a result of GetLocation.
func (c *Cursor) Seek(location Location) {
	c.offset, c.index, c.lastKey = location.getPageOffset(), location.getIndex(), c.lastKey[:0]
}

// ReadVersion returns the version at location with its record, and its key. Both are valid until the next call of a method.
// It reads one page, unless that is one of the last two, and does not move the cursor.
func (c *Cursor) ReadVersion(location Location) ([]byte, *Version, error) {
	if err := c.loadPage(location.getPageOffset()); err != nil {
		return nil, nil, err
	}
	index := location.getIndex()
	if index >= len(c.page.entries) || c.page.entries[index].flags&flagNoVersion != 0 {
		return nil, nil, fmt.Errorf("%w: the page at offset %d has no version %d", ErrDamaged, c.page.offset, index)
	}
	if err := c.page.decodeVersion(c.file, index, &c.version); err != nil {
		return nil, nil, err
	}
	entry := &c.page.entries[index]
	c.version.Record = c.page.records[entry.record.start:entry.record.end:entry.record.end]
	return c.page.getKey(entry), &c.version, nil
}
