package dagkv

import (
	"fmt"
	"net/netip"

	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/overlay"
)

func validateSyncMode(mode SyncMode, role identity.Role) error {
	if mode != SyncFull && mode != SyncMetered && mode != SyncUploadOnly && mode != SyncOff {
		return fmt.Errorf("%w: sync mode %.40q is not %q, %q, %q or %q", ErrInvalid, mode, SyncFull, SyncMetered, SyncUploadOnly, SyncOff)
	}
	if mode == SyncMetered && role == identity.RoleRelay {
		return fmt.Errorf("%w: a relay cannot use the sync mode %q, since it would delay the writes of all its tablets", ErrInvalid, mode)
	}
	if mode == SyncUploadOnly && role == identity.RoleRelay {
		return fmt.Errorf("%w: a relay cannot use the sync mode %q, since it would accept no tablet's writes", ErrInvalid, mode)
	}
	return nil
}

// SetSyncMode applies mode to all datasets until the next call or Close. A change of mode replaces the node's
// connections, and keeps what has been received. Options.SyncMode is the mode at Open.
func (n *Node) SetSyncMode(mode SyncMode) error {
	if err := validateSyncMode(mode, n.credentials.Role); err != nil {
		return err
	}
	if n.root.gate.Closing.Err() != nil {
		return ErrClosed
	}
	n.nodeMutex.Lock()
	defer n.nodeMutex.Unlock()
	if mode != n.syncMode.Swap(mode) {
		n.overlay.SetPaused(true)
		for node := range n.nodes {
			node.limitDownloads()
		}
		n.overlay.SetPaused(mode == SyncOff)
	}
	return nil
}

// GetSyncMode returns the current mode.
func (n *Node) GetSyncMode() SyncMode {
	mode, _ := n.syncMode.Load().(SyncMode)
	return mode
}

// NotifyNetworkChanged tells the node that the device has changed networks, or has one again. The node
// replaces its connections at once, instead of waiting for their timeouts or for its next attempt.
func (n *Node) NotifyNetworkChanged() {
	for _, node := range n.listRunning() {
		node.gate.GetRun().Replica.ForgetNetwork()
	}
	n.overlay.Reconnect()
}

// LocalNetwork is a network on which mDNS looks for the tablets of a site.
type LocalNetwork struct {
	InterfaceIndex int
	// Prefix has this device's address and the network's length, as in 192.168.1.23/24 or fe80::17/64.
	Prefix netip.Prefix
}

// SetLocalNetworks replaces the system's list of interfaces, which Android 11 and later refuse to a Go
// program. An empty list that is not nil means no network, and nil returns to the system's list.
func (n *Node) SetLocalNetworks(networks []LocalNetwork) error {
	var converted []overlay.LocalNetwork
	if networks != nil {
		converted = []overlay.LocalNetwork{}
	}
	for _, network := range networks {
		if network.InterfaceIndex <= 0 || !network.Prefix.IsValid() {
			return fmt.Errorf("%w: local network %v needs a valid prefix and an interface index above 0", ErrInvalid, network)
		}
		converted = append(converted, overlay.LocalNetwork(network))
	}
	n.overlay.SetLocalNetworks(converted)
	return nil
}
