package dagkv

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/overlay"
	"github.com/norvane/dagkv/internal/syncer"
	"github.com/norvane/dagkv/internal/transport"
)

func (n *Node) startNetwork(options Options) (err error) {
	n.overlay, err = overlay.Start(overlay.Config{
		Credentials: n.credentials, CredentialsFile: options.CredentialsFile,
		StateDirectory: n.directories.network, Revocations: n.revocations,
		StateFS:       n.getRun().store.WrapFS(fileutil.Disk),
		ListenAddress: options.ListenAddress, AdvertiseAddress: options.AdvertiseAddress, Seeds: options.Peers,
		DisableDiscovery: options.DisableDiscovery, DisableMDNS: options.DisableMDNS, Logger: n.logger,
		WebSocketListenAddress: options.WebSocketListenAddress, Dial: options.Dial, ProxyURL: options.ProxyURL,
		TrustedRoots: options.TrustedRoots,
		RecordOutdated: func(peer *identity.Device) {
			n.getRun().replica.RecordOutdatedDevice(time.Now(), peer.Name, peer.Role == identity.RoleRelay)
		},
		Serve: n.serveLink, IsPaused: options.SyncMode == SyncOff,
	})
	if errors.Is(err, transport.ErrInvalidRoute) {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	} else if err != nil {
		return err
	}
	n.startedOverlay.Store(n.overlay)
	// A later run waits its full time for the peers to reconnect.
	run := n.getRun()
	n.tasks.Go(func() {
		if run.waitFor(context.Background(), n.overlay.SeedsTried()) == nil {
			run.replica.SetSeedsTried()
		}
	})
	n.waitForRollbackCheck()
	return nil
}

func (n *Node) isRevoked(name string) bool {
	_, isRevoked := n.revocations.Set.Get(name)
	return isRevoked
}

func (n *Node) serveLink(ctx context.Context, link *overlay.Link) error {
	run := n.getRun()
	if err := n.useRun(run, func() error {
		run.syncTasks.Add(1)
		return nil
	}); err != nil {
		return err
	}
	defer run.syncTasks.Done()
	ctx, cancel := run.deriveContext(ctx)
	defer cancel()
	n.links.Store(link.PeerName(), link)
	defer n.links.Delete(link.PeerName())
	peer := syncer.Peer{Name: link.PeerName(), IsRelay: link.PeerRole() == identity.RoleRelay, IsUnsolicited: !link.IsOutbound() && len(n.options.Peers) > 0}
	last, err := run.replica.Serve(ctx, peer, link)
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
		if withheld[i], err = parseBlockID(id); err != nil {
			return err
		}
	}
	// A call that waits for the disk may keep useStore from returning, so the stall ends first.
	fileutil.SetSyncStalled(n.options.DataDirectory, false)
	return n.useStore(func() error {
		fileutil.SetSyncStalled(n.options.DataDirectory, faults.StallFsync)
		if faults.ServeState {
			n.replica.SetLostBlocks(withheld)
		} else {
			n.replica.SetFaults(withheld, faults.Stall)
		}
		return nil
	})
}
