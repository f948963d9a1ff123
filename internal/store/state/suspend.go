package state

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// Suspend releases the index blocks that the scanner holds, and keeps its view. Only Resume or Close may follow.
func (c *Scanner) Suspend() error {
	state, err := c.state.Clone(pebble.CloneOptions{})
	if err != nil {
		return err
	}
	err, c.state = errors.Join(c.names.replaceState(state), c.state.Close()), state
	if err != nil {
		return fmt.Errorf("%w: scan the state: %w", mergelog.ErrDamaged, err)
	}
	values, err := c.values.Clone(pebble.CloneOptions{})
	if err != nil {
		return err
	}
	_ = c.values.Close() // A read error has already sent that read to the log.
	c.values = values
	c.layers.ReleaseBuffers()
	return nil
}

// Resume ends Suspend.
func (c *Scanner) Resume() {
	if len(c.stateKey) > 0 {
		c.loadStateKey(c.state.SeekGE(keyspace.AppendKeyPrefix(nil, keyspace.State, c.stateKey)))
	}
}

// CountOpenBlocks returns how many index blocks with values the scanner may hold: one per level or overlapping run.
func (c *Scanner) CountOpenBlocks() int { return max(1, c.values.Metrics().ReadAmp) }

// GetLargestValueBytes returns the size of the largest value that the index has received since it was opened.
func (c *Scanner) GetLargestValueBytes() int64 { return c.db.index.GetLargestValueBytes() }

// MemtableID returns a comparable value that is equal for scanners that pin the same active memtable.
func (c *Scanner) MemtableID() any { return c.tables[0].table }
