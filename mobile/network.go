package mobile

import (
	"fmt"
	"net/netip"

	"github.com/norvane/dagkv"
)

// The arguments of SetSyncMode.
const (
	SyncFull       = "full"
	SyncMetered    = "metered"
	SyncUploadOnly = "upload_only"
	SyncOff        = "off"
)

// SetSyncMode allows all traffic, the same in batches, only the upload of this device's writes, or none. Reads and writes work in every mode.
func (n *Node) SetSyncMode(mode string) error {
	return prefixErrorCode(n.node.SetSyncMode(dagkv.SyncMode(mode)))
}

// GetSyncMode returns the current mode.
func (n *Node) GetSyncMode() string { return string(n.node.GetSyncMode()) }

// NotifyNetworkChanged replaces the connections at once. Call it when the default network changes or returns.
func (n *Node) NotifyNetworkChanged() { n.node.NotifyNetworkChanged() }

// SetProxyURL replaces Options.ProxyURL, and reconnects if that changes the proxy. Call it when the system's proxy changes.
func (n *Node) SetProxyURL(proxyURL string) error {
	return prefixErrorCode(n.node.SetProxyURL(proxyURL))
}

// LocalNetworks lists the networks on which mDNS looks for the tablets of a site.
type LocalNetworks struct{ networks []dagkv.LocalNetwork }

// NewLocalNetworks returns an empty list.
func NewLocalNetworks() *LocalNetworks { return &LocalNetworks{networks: []dagkv.LocalNetwork{}} }

// Add takes an interface's index, and this device's address on it with the network's length, such as "192.168.1.23/24".
func (l *LocalNetworks) Add(interfaceIndex int, prefix string) error {
	parsed, err := netip.ParsePrefix(prefix)
	if err != nil {
		return prefixErrorCode(fmt.Errorf("%w: %w", dagkv.ErrInvalid, err))
	}
	l.networks = append(l.networks, dagkv.LocalNetwork{InterfaceIndex: interfaceIndex, Prefix: parsed})
	return nil
}

// SetLocalNetworks replaces the system's list of interfaces, which Android 11 and later refuse to the node. Null returns to that list.
func (n *Node) SetLocalNetworks(list *LocalNetworks) error {
	if list == nil {
		list = &LocalNetworks{}
	}
	return prefixErrorCode(n.node.SetLocalNetworks(list.networks))
}
