// Package mobile wraps dagkv in the types that gomobile can bind for Android
// and iOS. Calls block, so keep them off the UI thread. They are safe for
// concurrent use, except on Options, Batch and LocalNetworks.
//
// Each error message starts with one of the HTTP API's error codes and a
// colon, such as "not_ready: " or "condition_failed: ".
package mobile

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"runtime/debug"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

// Options configures a Node. See dagkv.Options.
type Options struct {
	DataDirectory    string
	CredentialsFile  string
	ListenAddress    string
	DisableDiscovery bool
	DisableMDNS      bool
	ForceReady       bool
	RetentionBytes   int64
	// RetentionAgeSeconds is dagkv.Options.RetentionAge.
	RetentionAgeSeconds int64
	// SyncMode is the mode until SetSyncMode. Empty means SyncFull.
	SyncMode string
	// MemoryLimitBytes is the soft limit of the Go runtime, unless it is 0. An app cannot set GOMEMLIMIT.
	// With the default of NewOptions, the limit is lower outside a catch-up; see dagkv.LimitTabletMemory.
	MemoryLimitBytes int64
	// ProxyURL is an HTTP CONNECT proxy, as http://[USER:PASSWORD@]HOST:PORT. Empty uses HTTPS_PROXY.
	ProxyURL string
	// TrustedRoots has PEM certificates that verify proxies and reverse proxies, besides the system's roots.
	// On Android the node does not see the roots that a user or a device policy has installed, so pass those here.
	TrustedRoots string
	// Dialer opens the outbound connections, unless it is null.
	Dialer Dialer
	// Logger receives the log, unless it is null. DebugLog adds the level DEBUG.
	Logger   Logger
	DebugLog bool
	peers    []string
	indexes  []dagkv.Index
}

// NewOptions returns the options with which "dagkv serve" runs a tablet. It listens on
// a free port, so that the tablets of a site without a relay can sync with each other.
func NewOptions(dataDirectory, credentialsFile string) *Options {
	return &Options{DataDirectory: dataDirectory, CredentialsFile: credentialsFile, ListenAddress: ":0", MemoryLimitBytes: dagkv.TabletMemoryLimitBytes}
}

// AddPeer adds a seed address as host:port or wss://HOST/PATH.
func (o *Options) AddPeer(address string) { o.peers = append(o.peers, address) }

// Node is an open replica of one dataset.
type Node struct {
	node *dagkv.Node
	// opened is the Node that Open has returned.
	opened *Node
	// logger is set on that one, unless the options have none.
	logger *slog.Logger
	// closing is done once Close is called.
	closing    context.Context
	startClose context.CancelFunc
}

// Open opens a replica and starts syncing in the background.
func Open(options *Options) (*Node, error) {
	if options == nil {
		return nil, prefixErrorCode(fmt.Errorf("%w: options is null", dagkv.ErrInvalid))
	}
	if options.MemoryLimitBytes == dagkv.TabletMemoryLimitBytes {
		dagkv.LimitTabletMemory()
	} else if options.MemoryLimitBytes > 0 {
		debug.SetMemoryLimit(options.MemoryLimitBytes)
	}
	node, err := dagkv.Open(dagkv.Options{
		DataDirectory: options.DataDirectory, CredentialsFile: options.CredentialsFile,
		ListenAddress: options.ListenAddress, Peers: options.peers, RetentionBytes: options.RetentionBytes,
		RetentionAge:     time.Duration(options.RetentionAgeSeconds) * time.Second,
		DisableDiscovery: options.DisableDiscovery, DisableMDNS: options.DisableMDNS, ForceReady: options.ForceReady,
		ProxyURL: options.ProxyURL, Dial: newDialFunction(options.Dialer), Logger: newLogger(options),
		TrustedRoots: []byte(options.TrustedRoots), SyncMode: dagkv.SyncMode(options.SyncMode), Indexes: options.indexes,
	})
	if err != nil {
		return nil, prefixErrorCode(err)
	}
	opened := &Node{node: node, logger: newLogger(options)}
	opened.opened = opened
	opened.closing, opened.startClose = context.WithCancel(context.Background())
	return opened, nil
}

// Restore seeds an empty data directory from the file that "dagkv backup" wrote on any device of the fleet.
func Restore(dataDirectory, backupFile string) error {
	archive, err := os.Open(backupFile)
	if err != nil {
		return prefixErrorCode(fmt.Errorf("%w: %w", dagkv.ErrInvalid, err))
	}
	defer archive.Close()
	return prefixErrorCode(dagkv.Restore(dataDirectory, archive))
}

// Close stops syncing, ends all subscriptions and releases the data directory.
func (n *Node) Close() error {
	if n.startClose(); n != n.opened {
		return nil
	}
	return prefixErrorCode(n.node.Close())
}

// GetStatusJSON returns the body of GET /v1/status.
func (n *Node) GetStatusJSON() (string, error) {
	data, err := json.Marshal(n.node.Status())
	return string(data), prefixErrorCode(err)
}

// WaitUntilReady waits until a joining or recovering node serves data. On the Node that Open has returned, that is the default dataset, or else the first one.
func (n *Node) WaitUntilReady(timeoutMilliseconds int64) error {
	return callWithTimeout(timeoutMilliseconds, n.waitUntilReady)
}

// ForceReady makes a joining or recovering node serve at once. Its reads may then return older values than before.
// On the Node that Open has returned, it covers all datasets.
func (n *Node) ForceReady() error {
	if n != n.opened {
		return prefixErrorCode(n.node.ForceDatasetsReady(n.node.DatasetName()))
	}
	return prefixErrorCode(n.node.ForceReady())
}

// WaitUntilCurrent waits until the node has its peers' writes, and two relays, or the only one, have all that this device has.
// A background sync can end then, and the device can be wiped. On the Node that Open has returned, it waits for all granted datasets.
func (n *Node) WaitUntilCurrent(timeoutMilliseconds int64) error {
	return callWithTimeout(timeoutMilliseconds, n.waitUntilCurrent)
}

// WaitForPosition waits until the write with the position of a WriteResult from any device is merged here. A pruned write of another device may need a peer.
func (n *Node) WaitForPosition(position string, timeoutMilliseconds int64) error {
	return callWithTimeout(timeoutMilliseconds, func(ctx context.Context) error { return n.node.WaitForPosition(ctx, dagkv.Position(position)) })
}

// WaitForBlock is WaitForPosition for the block of a WriteResult. It needs a peer for another device's block that is not stored here.
func (n *Node) WaitForBlock(block string, timeoutMilliseconds int64) error {
	return callWithTimeout(timeoutMilliseconds, func(ctx context.Context) error { return n.node.WaitForBlock(ctx, dagkv.BlockID(block)) })
}

// WaitForRelay waits until a relay has saved the block of a WriteResult.
func (n *Node) WaitForRelay(block string, timeoutMilliseconds int64) error {
	return callWithTimeout(timeoutMilliseconds, func(ctx context.Context) error { return n.node.WaitForRelay(ctx, dagkv.BlockID(block)) })
}

func callWithTimeout(timeoutMilliseconds int64, call func(context.Context) error) error {
	// The bound keeps Long.MAX_VALUE, the usual way to say "no timeout", from overflowing.
	const maxMilliseconds = 1 << 40
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(min(timeoutMilliseconds, maxMilliseconds))*time.Millisecond)
	defer cancel()
	return prefixErrorCode(call(ctx))
}

// prefixErrorCode puts the error's class in its message, the only part that crosses the binding.
func prefixErrorCode(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", protocol.ConvertError(err).Code, err)
}
