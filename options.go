package dagkv

import (
	"context"
	"log/slog"
	"net"
	"time"
)

// Options configures a Node. DataDirectory and CredentialsFile are required.
type Options struct {
	// DataDirectory holds the replica. One process at a time may open it.
	DataDirectory string
	// CredentialsFile is the file that "dagkv fleet enroll" wrote for this device.
	CredentialsFile string
	// ListenAddress accepts peer connections. Empty accepts none.
	ListenAddress string
	// WebSocketListenAddress accepts peers that dial a wss:// address, from the reverse proxy that
	// ends their HTTPS. It takes any path. The fleet's mutual TLS runs inside. Empty accepts none.
	WebSocketListenAddress string
	// AdvertiseAddress is the address that peers learn, which may be a wss:// URL. Empty derives it from ListenAddress.
	AdvertiseAddress string
	// Peers lists seed addresses as host:port or wss://HOST[:PORT]/PATH.
	Peers []string
	// ProxyURL is the HTTP CONNECT proxy of outbound connections, as http://[USER:PASSWORD@]HOST[:PORT] or with https. Empty
	// uses HTTPS_PROXY. The hosts in NO_PROXY, loopback addresses, and private IP addresses that are not in Peers bypass it.
	ProxyURL string
	// TrustedRoots has PEM certificates that verify an https:// proxy and the reverse proxy of a wss:// peer,
	// besides the system's roots. They have no effect on which peers the node trusts.
	TrustedRoots []byte
	// Dial, if set, opens every outbound connection, to a peer or to the proxy. network is "tcp", and
	// address is an unresolved host:port. Only a result that implements syscall.Conn is switched to BBR.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// DisableDiscovery limits the node to Peers and inbound connections.
	DisableDiscovery bool
	// DisableMDNS turns off multicast discovery only.
	DisableMDNS bool
	// SyncMode is the mode until Node.SetSyncMode. Empty means SyncFull.
	SyncMode SyncMode
	// Indexes declares up to 16 indexes, which each dataset keeps for ScanIndex and WatchIndex. A start builds a new or changed one, and removes one that is no longer declared.
	Indexes []Index
	// ForceReady ends the joining or recovering state without waiting for
	// peers. Reads may then return older values than this device once did.
	ForceReady bool
	// RetentionBytes is how much history the node keeps on disk. A tablet keeps up to twice that while no relay has it.
	// A negative value keeps everything. Zero means 512 MiB on a tablet, and everything on a relay.
	RetentionBytes int64
	// RetentionAge, if positive, is how long the node keeps history. A value then leaves all its files within that time,
	// a quarter more and ten minutes after the node has merged its overwrite or deletion. RetentionBytes also applies.
	RetentionAge time.Duration
	// TombstoneRetention, if positive, is how long a relay keeps a tombstone before it purges it on every node. An edit that the deleter had not seen,
	// and that arrives later, then becomes the value. By default tombstones are kept. A tablet ignores it.
	TombstoneRetention time.Duration
	// SnapshotMinBytes is the least backlog for which a relay offers a snapshot instead of blocks. Zero
	// means 16 MiB. With a negative value the node exchanges a snapshot only where no peer has the blocks.
	SnapshotMinBytes int64
	// UnconfirmedSnapshots has no effect.
	//
	// Deprecated: Any node serves snapshots, and any node can refill a relay.
	UnconfirmedSnapshots bool
	// Logger receives structured logs. Nil discards them.
	Logger *slog.Logger
}

// getTombstoneRetention returns the age at which the node purges a tombstone, or 0 if it never does.
func (o *Options) getTombstoneRetention(isRelay bool) time.Duration {
	if !isRelay {
		return 0
	}
	return max(0, o.TombstoneRetention)
}

// Faults makes reads of blocks for peers fail. It exists for fault tests.
type Faults struct {
	Withhold []BlockID
	// Stall makes those reads hang instead of returning an error.
	Stall bool
	// ServeState lets peers take the node's state, which has the effects of those blocks, as if they were lost. It excludes Stall.
	ServeState bool
	// StallFsync makes every fsync in the data directory hang, as on a stalled disk.
	StallFsync bool
}
