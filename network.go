package dagkv

import (
	"cmp"
	"context"
	"math/rand/v2"
	"path/filepath"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/overlay"
	"github.com/norvane/dagkv/internal/snapshot"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/syncer"
)

// Open gives the peers time to report that this disk was rolled back. How long
// depends on how far a connection has got, so that a start without a network stays quick.
const (
	// unconnectedCheckTimeout is used in full only by a network that neither connects nor fails.
	unconnectedCheckTimeout = 700 * time.Millisecond
	connectedCheckTimeout   = 2 * time.Second
	answeredCheckTimeout    = 5 * time.Second
)

func (n *Node) startNetwork(options Options) error {
	restored, err := checkDirectoryIdentity(n.store, options.DataDirectory, n.credentials.Name)
	if err != nil {
		return err
	}
	if restored {
		n.logger.Warn("this data directory is a copy; recovering before serving", "directory", options.DataDirectory)
	}
	isRelay := n.credentials.Role == identity.RoleRelay
	n.replica, err = syncer.New(time.Now(), syncer.Config{
		Name: n.credentials.Name, IsRelay: isRelay, Store: n.store,
		FS: fileutil.Disk, Directory: filepath.Join(options.DataDirectory, partialDirectoryName),
		RunID:          rand.Uint64(), //nolint:gosec // It only has to differ between runs.
		ExpectsInbound: options.ListenAddress != "" && (isRelay || len(options.Peers) == 0),
		ForceReady:     options.ForceReady, Logger: n.logger,
		SnapshotMinBytes: max(0, cmp.Or(options.SnapshotMinBytes, snapshot.DefaultMinBytes)),
		RetentionBytes:   max(0, cmp.Or(options.RetentionBytes, syncer.DefaultRetentionBytes)),
	})
	if err != nil {
		return err
	}
	n.replica.Tick(time.Now())
	n.tasks.Go(func() { n.replica.Run(n.closing) })
	n.overlay, err = overlay.Start(overlay.Config{
		Credentials: n.credentials, CredentialsFile: options.CredentialsFile,
		StateDirectory: filepath.Join(options.DataDirectory, store.NetworkDirectoryName),
		ListenAddress:  options.ListenAddress, AdvertiseAddress: options.AdvertiseAddress, Seeds: options.Peers,
		DisableDiscovery: options.DisableDiscovery, DisableMDNS: options.DisableMDNS, Logger: n.logger,
		Serve: n.serveLink, PreferSource: n.replica.PreferSource,
	})
	if err != nil {
		return err
	}
	n.tasks.Go(func() {
		if n.waitFor(context.Background(), n.overlay.SeedsTried()) == nil {
			n.replica.SetSeedsTried()
		}
	})
	n.waitForRollbackCheck()
	return nil
}

func (n *Node) waitForRollbackCheck() {
	for start := time.Now(); n.replica.State() == syncer.StateReady && !n.replica.HasCheckedPeers(); time.Sleep(time.Millisecond) {
		timeout := unconnectedCheckTimeout
		if received, sent := n.overlay.ByteCounts(); received > 0 {
			timeout = answeredCheckTimeout
		} else if sent > 0 {
			timeout = connectedCheckTimeout
		}
		if time.Since(start) >= timeout {
			return
		}
	}
}

func (n *Node) serveLink(ctx context.Context, link *overlay.Link) error {
	n.links.Store(link.PeerName(), link)
	defer n.links.Delete(link.PeerName())
	last, err := n.replica.Serve(ctx, syncer.Peer{Name: link.PeerName(), IsRelay: link.PeerRole() == identity.RoleRelay}, link)
	n.departedPeers.Add(link.PeerName(), describePeer(last, link))
	return err
}

// Address returns the address on which the node accepts peers, or "" if it accepts none.
func (n *Node) Address() string { return n.overlay.Address() }

// SetFaults replaces the injected faults. The zero Faults clears them.
func (n *Node) SetFaults(faults Faults) error {
	withheld := make([]block.Hash, len(faults.Withhold))
	for i, id := range faults.Withhold {
		var err error
		if withheld[i], err = parseBlockID(id); err != nil {
			return err
		}
	}
	return n.useStore(func() error {
		n.replica.SetFaults(withheld, faults.Stall)
		return nil
	})
}
