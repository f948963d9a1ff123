package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"golang.org/x/net/http/httpguts"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/httpapi"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/topology"
)

const (
	// defaultRelayListenAddress is fixed because other nodes are configured with it.
	defaultRelayListenAddress = ":7420"
	// defaultTabletListenAddress takes any port, because peers learn a tablet's address by discovery.
	defaultTabletListenAddress = ":0"
)

type serveFlags struct {
	options                         dagkv.Options
	apiAddress, logLevel, logFormat string
	discovery, mdns, faultInjection bool
}

func newServeCommand() *cobra.Command {
	var flags serveFlags
	command := &cobra.Command{
		Use:   "serve --data DIR --credentials FILE [--listen ADDR] [--api ADDR] [--peer ADDR]...",
		Short: "Run a node",
		Long: `Run a node until SIGINT, SIGTERM or SIGHUP.

The API token is DAGKV_TOKEN, or else a random one in DIR/` + protocol.TokenFile + `. Port 0 selects a
free port; DIR/` + protocol.EndpointFile + ` has the bound addresses while the node runs.
Connections to peers go through the HTTP CONNECT proxy in HTTPS_PROXY, except as NO_PROXY says.`,
		Args: requireArguments(0, 0),
		RunE: func(command *cobra.Command, _ []string) error {
			return runNode(command.Context(), flags, command.Flags().Changed("listen"))
		},
	}
	addNodeFlags(command, &flags.options)
	set := command.Flags()
	set.StringVar(&flags.options.ListenAddress, "listen", "",
		"`address` for peer connections; empty accepts none (default "+defaultRelayListenAddress+" on a relay, "+defaultTabletListenAddress+" on a tablet)")
	set.StringVar(&flags.options.WebSocketListenAddress, "listen-websocket", "", "`address` on which an HTTPS reverse proxy passes the connections of wss:// peers")
	set.StringVar(&flags.apiAddress, "api", protocol.DefaultAPIAddress, "`address` of the HTTP API")
	addListFlag(set, &flags.options.Peers, "peer", "`address` of a peer, as host:port or wss://HOST/PATH; repeat it, or separate addresses with commas or line breaks")
	set.StringVar(&flags.options.AdvertiseAddress, "advertise", "", "`address` that peers learn (default from --listen)")
	set.BoolVar(&flags.discovery, "discovery", true, "connect to peers besides those of --peer")
	set.BoolVar(&flags.mdns, "mdns", true, "find peers on the local network by multicast DNS")
	set.StringVar((*string)(&flags.options.SyncMode), "sync-mode", string(dagkv.SyncFull), "initial sync `mode`: full, metered, upload_only or off")
	set.Func("index", "declare an index of documents as `NAME:PREFIX:POINTER[,POINTER]...`; repeat it", func(text string) error {
		index, err := protocol.ParseIndex(text)
		flags.options.Indexes = append(flags.options.Indexes, index)
		return err
	})
	set.BoolVar(&flags.options.ForceReady, "force-ready", false, "serve data without catching up first; reads may return older values than before")
	set.Int64Var(&flags.options.RetentionBytes, "retention-bytes", 0,
		"`bytes` of history to keep; -1 keeps everything (default 512 MiB on a tablet, everything on a relay)")
	set.DurationVar(&flags.options.RetentionAge, "retention-age", 0,
		"`duration` of history to keep, after which overwritten and deleted values are erased (default no limit)")
	set.DurationVar(&flags.options.TombstoneRetention, "tombstone-retention", 0,
		"`duration` after which a relay purges a tombstone on every node (default never)")
	set.Int64Var(&flags.options.SnapshotMinBytes, "snapshot-min-bytes", 0,
		"least backlog in `bytes` for which a relay offers a snapshot; with -1, snapshots are sent only where no peer has the blocks (default 16 MiB)")
	set.Bool("unconfirmed-snapshots", false, "has no effect")
	set.Lookup("unconfirmed-snapshots").Hidden = true
	set.BoolVar(&flags.faultInjection, "fault-injection", false, "enable PUT /debug/faults, for tests")
	set.StringVar(&flags.logLevel, "log-level", "info", "`level` of logs: debug, info, warn or error")
	set.StringVar(&flags.logFormat, "log-format", "text", "`format` of logs: text or json")
	return command
}

func runNode(ctx context.Context, flags serveFlags, hasListenAddress bool) error {
	options := flags.options
	options.DisableDiscovery, options.DisableMDNS = !flags.discovery, !flags.mdns
	var err error
	if options.Logger, err = newLogger(flags.logLevel, flags.logFormat); err != nil {
		return err
	}
	if options.Peers, err = normalizePeerAddresses(options.Peers); err != nil {
		return err
	}
	if err := checkServeInput(options); err != nil {
		return err
	}
	credentials, err := identity.LoadCredentials(options.CredentialsFile)
	if err != nil {
		return err
	}
	defaultListenAddress := defaultRelayListenAddress
	if credentials.Role == identity.RoleTablet {
		defaultListenAddress = defaultTabletListenAddress
		dagkv.LimitTabletMemory()
	}
	if !hasListenAddress {
		options.ListenAddress = defaultListenAddress
	}

	listener, err := listenForAPI(ctx, flags.apiAddress)
	if err != nil {
		return err
	}
	defer listener.Close()
	node, err := dagkv.Open(options)
	if err != nil {
		return err
	}
	err = serveAPI(ctx, node, listener, options.DataDirectory, httpapi.Options{FaultInjection: flags.faultInjection, Logger: options.Logger})
	if err = errors.Join(err, node.Close()); err == nil {
		options.Logger.Info("stopped")
	}
	return err
}

// checkServeInput accepts negative byte counts and a negative TombstoneRetention, to which releases have given a meaning.
func checkServeInput(options dagkv.Options) error {
	if info, err := os.Stat(options.CredentialsFile); err == nil && info.Mode()&fs.ModeNamedPipe != 0 {
		return fmt.Errorf("--credentials %s is a pipe; expected a regular file, since a node reads it more than once", options.CredentialsFile)
	}
	_, err := readTokenVariable()
	return errors.Join(err, checkNotNegative("--retention-age", options.RetentionAge))
}

func listenForAPI(ctx context.Context, address string) (net.Listener, error) {
	if address == "" {
		return nil, errors.New("--api is empty; expected host:port") // net.Listen would bind every interface.
	}
	listener, err := (&net.ListenConfig{}).Listen(ctx, "tcp", address)
	if err != nil {
		return nil, fmt.Errorf("--api: %w", err)
	}
	return listener, nil
}

func normalizePeerAddresses(addresses []string) ([]string, error) {
	var normalized []string
	for _, address := range addresses {
		if address = strings.TrimSpace(address); address == "" {
			continue
		}
		if err := topology.ValidateAddress(address); err != nil {
			return nil, fmt.Errorf("--peer: %w", err)
		}
		normalized = append(normalized, address)
	}
	return normalized, nil
}

func newLogger(levelName, format string) (*slog.Logger, error) {
	var level slog.Level
	if err := level.UnmarshalText([]byte(levelName)); err != nil {
		return nil, fmt.Errorf("--log-level %q is not debug, info, warn or error", levelName)
	}
	options := &slog.HandlerOptions{Level: level}
	switch format {
	case "text":
		return slog.New(slog.NewTextHandler(os.Stderr, options)), nil
	case "json":
		return slog.New(slog.NewJSONHandler(os.Stderr, options)), nil
	}
	return nil, fmt.Errorf("--log-format %q is not text or json", format)
}

// serveAPI runs while node holds the lock of dataDirectory, so no other process writes the files there.
func serveAPI(ctx context.Context, node *dagkv.Node, listener net.Listener, dataDirectory string, options httpapi.Options) (err error) {
	if options.Token, err = loadOrCreateToken(dataDirectory, os.ReadFile, options.Logger); err != nil {
		return err
	}
	if options.DirectoryID, err = protocol.ReadDirectoryID(dataDirectory); err != nil {
		return err
	}
	server, err := httpapi.NewServer(node, options)
	if err != nil {
		return err
	}
	boundAddress := *listener.Addr().(*net.TCPAddr)
	if !boundAddress.IP.IsLoopback() {
		options.Logger.Warn("the API is reachable from the network, without TLS", "api", boundAddress.String())
	}
	if boundAddress.IP.IsUnspecified() {
		boundAddress.IP = net.IPv4(127, 0, 0, 1)
	}
	endpointFile := filepath.Join(dataDirectory, protocol.EndpointFile)
	content, err := protocol.Marshal(protocol.Endpoint{APIAddress: boundAddress.String(), PeerAddress: node.Address(), WebSocketAddress: node.WebSocketAddress(), Token: options.Token})
	if err != nil {
		return err
	}
	defer publishEndpoint(endpointFile, content, options.Logger)()

	status := node.Status()
	options.Logger.Info("serving", "name", status.Name, "role", status.Role, "state", status.State,
		"listen", node.Address(), "api", boundAddress.String(), "version", dagkv.GetRelease())
	return server.Serve(ctx, listener)
}

var errUnusableToken = errors.New("the token is not one line of UTF-8 without control characters")

func loadOrCreateToken(dataDirectory string, readFile func(path string) ([]byte, error), logger *slog.Logger) (string, error) {
	if token, err := readTokenVariable(); token != "" || err != nil {
		return token, err
	}
	path := filepath.Join(dataDirectory, protocol.TokenFile)
	content, err := readFile(path)
	token := strings.TrimSpace(strings.TrimPrefix(string(content), "\ufeff"))
	if err == nil && (!utf8.ValidString(token) || !httpguts.ValidHeaderFieldValue(token)) {
		err = fmt.Errorf("%s: %w", path, errUnusableToken)
	}
	if fileutil.IsUnreadable(err) || errors.Is(err, errUnusableToken) {
		// The node must sync without an operator. The file stays, since the error may pass and clients may have its token.
		logger.Error("the API token is unreadable, and is replaced by a new one", "error", err)
		token, err = "", os.Rename(path, path+".unreadable")
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	if token != "" {
		// A copy of the directory may have widened the mode.
		return token, os.Chmod(path, 0o600)
	}
	token = rand.Text()
	return token, identity.WriteSecret(path, []byte(token+"\n"))
}
