package dagkv

import "github.com/norvane/dagkv/internal/store/state"

// RemoveWinner removes the greatest version of key as a scan does a named one. That adds no block.
func RemoveWinner(n *Node, key string) error {
	live, err := n.store.FindVersions([]byte(key))
	if err != nil {
		return err
	}
	return n.store.RemoveNamedVersions([]state.KeyVersion{{Key: []byte(key), Version: live[0].Version}})
}
