package state

import (
	"bytes"
	"fmt"
	"slices"
	"sort"

	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// These methods read the keys of a scanner in any order. The first of them must precede any call of Next.

// GetEnd returns the log position up to which the scanner's view has merged.
func (c *Scanner) GetEnd() uint64 { return c.end }

// MoveTo makes Next continue at key or after it, also if it has passed key. It removes the filter.
func (c *Scanner) MoveTo(key []byte) error {
	c.skips = nil
	return c.moveTo(key)
}

func (c *Scanner) moveTo(key []byte) error {
	if err := c.checkState(); err != nil {
		return err
	}
	for i, table := range c.listSelectedKeys() {
		c.tables[i].order = table.order[table.countBelow(key):]
	}
	c.loadStateKey(c.state.SeekGE(keyspace.AppendKeyPrefix(nil, keyspace.State, key)))
	// ReadContent steps forward from a valid position, and seeks from any other.
	if first := keyspace.AppendKeyPrefix(nil, keyspace.Value, key); c.values.Valid() {
		c.values.SeekGE(first)
	}
	return c.checkState()
}

// checkState precedes each seek, which would clear the error of a failed read.
func (c *Scanner) checkState() error {
	if err := c.state.Error(); err != nil {
		return fmt.Errorf("%w: scan the state: %w", mergelog.ErrDamaged, err)
	}
	return nil
}

func (c *Scanner) listSelectedKeys() []tableCursor {
	if c.selectedKeys == nil {
		c.selectedKeys = slices.Clone(c.tables)
	}
	return c.selectedKeys
}

func (t tableCursor) countBelow(key []byte) int {
	return sort.Search(len(t.order), func(i int) bool { return bytes.Compare(t.keys.getKey(t.order[i]), key) >= 0 })
}

// ReadKey makes key the current key, and returns its live versions. key must have the scanner's prefix, and be greater than its start.
func (c *Scanner) ReadKey(key []byte) ([]Entry, error) {
	if err := c.moveTo(key); err != nil {
		return nil, err
	}
	c.key = append(c.key[:0], key...)
	live, err := c.names.apply(c.key, c.collectVersions())
	if err != nil {
		return nil, err
	}
	return live, c.checkState()
}

// ReadPrevious is Next for the greatest key below end, or of all keys if end is empty. The caller stops at the scanner's start.
func (c *Scanner) ReadPrevious(end []byte) ([]byte, []Entry, error) {
	for {
		key, err := c.findKeyBelow(end)
		if len(key) == 0 || err != nil {
			return nil, nil, err
		}
		if c.skips != nil {
			if rest := dropRangesBelow(c.skips.ranges, key); len(rest) > 0 && rest[0].first <= string(key) && rest[0].since <= c.end {
				end = []byte(rest[0].first)
				continue
			}
		}
		if live, err := c.ReadKey(key); len(live) > 0 || err != nil {
			return c.key, live, err
		}
		end = key
	}
}

func (c *Scanner) findKeyBelow(end []byte) (key []byte, err error) {
	if err := c.checkState(); err != nil {
		return nil, err
	}
	if len(end) == 0 && c.state.Last() || len(end) > 0 && c.state.SeekLT(keyspace.AppendKeyPrefix(nil, keyspace.State, end)) {
		key = keyspace.AppendUserKey(nil, c.state.Key())
	}
	for _, table := range c.listSelectedKeys() {
		count := len(table.order)
		if len(end) > 0 {
			count = table.countBelow(end)
		}
		if count > 0 && bytes.Compare(table.keys.getKey(table.order[count-1]), key) > 0 {
			key = table.keys.getKey(table.order[count-1])
		}
	}
	return key, c.checkState()
}
