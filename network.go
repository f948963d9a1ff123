package dagkv

import (
	"context"
	"fmt"
	"time"

	"github.com/norvane/dagkv/internal/api"
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/overlay"
	"github.com/norvane/dagkv/internal/syncer"
)

// isRevoked also holds for another device that is known to have no access to the dataset, so that no recovery waits for it.
func (n *Node) isRevoked(name string) bool {
	_, isRevoked := n.revocations.Set.Get(name)
	return isRevoked || name != n.credentials.Name && n.statements.Set.IsExcluded(name, n.name)
}

// isUnlistedRelay does not hold in the default dataset, in which any relay may have had tablets before the descriptor.
func (n *Node) isUnlistedRelay(name string) bool {
	if n.name == DefaultDataset {
		return false
	}
	descriptor := n.statements.Set.GetDescriptor(n.name)
	return descriptor != nil && !descriptor.HasRelay(name) && !descriptor.HasFormerRelay(name)
}

func (n *Node) hasOnlyTabletAddresses() bool {
	mesh := n.mesh.Load()
	return mesh != nil && mesh.HasOnlyTabletAddresses()
}

func (n *Node) hasSeeds() bool { return len(n.options.Peers) > 0 || n.name != DefaultDataset }

func (n *Node) serveLink(ctx context.Context, link *overlay.Link) error {
	run := n.gate.GetRun()
	if err := n.gate.UseRun(run, func() error {
		run.SyncTasks.Add(1)
		return nil
	}); err != nil {
		return err
	}
	defer run.SyncTasks.Done()
	ctx, cancel := run.DeriveContext(ctx)
	defer cancel()
	n.links.Store(link.PeerName(), link)
	defer n.links.Delete(link.PeerName())
	peer := syncer.Peer{Name: link.PeerName(), IsRelay: link.PeerRole() == identity.RoleRelay, IsUnsolicited: !link.IsOutbound() && n.hasSeeds(), IsReadOnly: link.IsReadOnly()}
	peer.IsLeavingReader = link.IsLeavingReader()
	peer.IsSelfReadOnly = !n.isRelay() && !n.statements.Set.GetRights(n.describeSelf(), n.name).MayUpload()
	if descriptor := n.statements.Set.GetDescriptor(n.name); descriptor != nil {
		peer.Genesis = descriptor.GetGenesisID()
	}
	last, err := run.Replica.Serve(ctx, peer, link)
	if last.HasAnnounced {
		status := describePeer(last, link)
		status.DisconnectTime = time.Now().UTC()
		n.departedPeers.Add(link.PeerName(), departedPeer{status, last.SharedCount})
	}
	select {
	case n.endedSessions <- last:
	default:
	}
	return err
}

// Address returns the address on which the node accepts peers, or "" if it accepts none.
func (n *Node) Address() string { return n.overlay.Address() }

// WebSocketAddress returns the address on which the node accepts WebSockets, or "" if it accepts none.
func (n *Node) WebSocketAddress() string { return n.overlay.WebSocketAddress() }

// SetProxyURL replaces Options.ProxyURL, as when the device has moved to a network with another proxy. If that changes
// the proxy, the node reconnects as after NotifyNetworkChanged. After ErrInvalid it keeps the previous one.
func (n *Node) SetProxyURL(proxyURL string) error {
	isChanged, err := n.overlay.SetProxyURL(proxyURL)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if isChanged {
		n.NotifyNetworkChanged()
	}
	return nil
}

// SetFaults replaces the injected faults. The zero Faults clears them. A rebuild of the index clears Faults.Withhold.
func (n *Node) SetFaults(faults Faults) error {
	withheld := make([]block.Hash, len(faults.Withhold))
	for i, id := range faults.Withhold {
		var err error
		if withheld[i], err = api.ParseBlockID(id); err != nil {
			return err
		}
	}
	// A call that waits for the disk may keep useStore from returning, so the stall ends first.
	fileutil.SetSyncStalled(n.options.DataDirectory, false)
	return n.gate.UseStore(func() error {
		fileutil.SetSyncStalled(n.options.DataDirectory, faults.StallFsync)
		if faults.ServeState {
			n.gate.Replica.SetLostBlocks(withheld)
		} else {
			n.gate.Replica.SetFaults(withheld, faults.Stall)
		}
		return nil
	})
}
