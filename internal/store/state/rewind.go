package state

import "github.com/norvane/dagkv/internal/store/keyspace"

// RewindValues lets ReadContent start again at the least version of the current key. It invalidates the last content.
func (c *Scanner) RewindValues() {
	c.values.SeekGE(keyspace.AppendKeyPrefix(nil, keyspace.Value, c.key))
}
