package dagkv

import (
	"context"
	"path/filepath"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/overlay"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/syncer"
)

func (n *Node) startNetwork(options Options) (err error) {
	n.overlay, err = overlay.Start(overlay.Config{
		Credentials: n.credentials, CredentialsFile: options.CredentialsFile,
		StateDirectory: filepath.Join(options.DataDirectory, store.NetworkDirectoryName),
		ListenAddress:  options.ListenAddress, AdvertiseAddress: options.AdvertiseAddress, Seeds: options.Peers,
		DisableDiscovery: options.DisableDiscovery, DisableMDNS: options.DisableMDNS, Logger: n.logger,
		WebSocketListenAddress: options.WebSocketListenAddress, Dial: options.Dial, ProxyURL: options.ProxyURL,
		Serve: n.serveLink, IsPaused: options.SyncMode == SyncOff,
	})
	if err != nil {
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
	started := n.startedOverlay.Load()
	return started != nil && started.IsRevoked(name)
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
	peer := syncer.Peer{Name: link.PeerName(), IsRelay: link.PeerRole() == identity.RoleRelay}
	last, err := run.replica.Serve(ctx, peer, link)
	if last.HasAnnounced {
		n.departedPeers.Add(link.PeerName(), departedPeer{describePeer(last, link), last.SharedCount})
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

// SetFaults replaces the injected faults. The zero Faults clears them, and so does a rebuild of the index.
func (n *Node) SetFaults(faults Faults) error {
	withheld := make([]block.Hash, len(faults.Withhold))
	for i, id := range faults.Withhold {
		var err error
		if withheld[i], err = parseBlockID(id); err != nil {
			return err
		}
	}
	return n.useStore(func() error {
		if faults.ServeState {
			n.replica.SetLostBlocks(withheld)
		} else {
			n.replica.SetFaults(withheld, faults.Stall)
		}
		return nil
	})
}
