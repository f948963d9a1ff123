// Package httpapi serves a node over HTTP: the data API, metrics, debug
// endpoints and the status page.
package httpapi

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"

	"golang.org/x/net/netutil"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/apitoken"
	"github.com/norvane/dagkv/internal/httpapi/fleetview"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

// The server has no timeout on a whole request, because scans, watches and
// imports are unbounded. Each read and write has an idle timeout instead.
const (
	readHeaderTimeout = 30 * time.Second
	keepAliveTimeout  = 2 * time.Minute
	// bodyIdleTimeout is short because a stalled body holds a connection that admitWait does not count.
	bodyIdleTimeout = 30 * time.Second
	// streamIdleTimeout is long because the other end may be a slow pipeline or a pager.
	streamIdleTimeout = 10 * time.Minute
	// drainTimeout bounds the discarding of a request body after an error response.
	drainTimeout    = 10 * time.Second
	shutdownTimeout = 3 * time.Second
	maxHeaderBytes  = 16 << 10
)

// Options configures a Server.
type Options struct {
	// Token has admin access, and cannot be revoked. It must not be empty.
	Token string
	// DirectoryID is what protocol.DirectoryHeader must be, in a request that has it.
	DirectoryID string
	// FaultInjection enables PUT /debug/faults.
	FaultInjection bool
	// Logger receives failures of the server. Nil discards them.
	Logger *slog.Logger
}

// Server is the http.Handler of one node.
type Server struct {
	// node is the one that dagkv.Open has returned. A handler uses exchange.node for all that concerns a dataset.
	node               *dagkv.Node
	nodeName, nodeRole string
	logger             *slog.Logger
	routes             []route
	limits             limits
	directoryID        string

	// These are the digests of Options.Token and of its view token.
	tokenDigest, viewTokenDigest apitoken.Digest

	*budgets
	metrics       *metrics
	conflictCache conflictCache
	// getFleet is dagkv.Node.Fleet, except in tests of large fleets.
	getFleet     func(*dagkv.Node) ([]dagkv.FleetDevice, error)
	fleetHistory fleetview.History

	// stopping is canceled when a shutdown starts. It ends watches and waits, while writes finish.
	stopping context.Context
	stop     context.CancelFunc
}

// NewServer returns a server for node. The caller closes node after Serve returns.
func NewServer(node *dagkv.Node, options Options) (*Server, error) {
	if options.Token == "" {
		return nil, errors.New("httpapi: Options.Token is empty")
	}
	status := node.Status()
	server := &Server{
		nodeName:        status.Name,
		nodeRole:        status.Role,
		node:            node,
		getFleet:        (*dagkv.Node).Fleet,
		directoryID:     options.DirectoryID,
		logger:          options.Logger,
		limits:          tabletLimits,
		tokenDigest:     apitoken.ComputeDigest(options.Token),
		viewTokenDigest: apitoken.ComputeDigest(apitoken.DeriveViewSecret(options.Token)),
	}
	if server.logger == nil {
		server.logger = slog.New(slog.DiscardHandler)
	}
	if status.Role == "relay" {
		server.limits = relayLimits
	}
	server.budgets = newBudgets(server.limits)
	server.stopping, server.stop = context.WithCancel(context.Background())
	server.metrics = newMetrics()
	server.routes = server.buildRoutes(options.FaultInjection)
	return server, nil
}

// Serve answers requests on listener until ctx ends, then gives requests in
// flight shutdownTimeout to finish. It closes listener.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	sockets := &shortQueueListener{Listener: listener}
	httpServer := &http.Server{
		ConnContext:       sockets.addLastConnection,
		Handler:           s,
		ReadHeaderTimeout: readHeaderTimeout,
		IdleTimeout:       keepAliveTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          slog.NewLogLogger(s.logger.Handler(), slog.LevelWarn),
	}
	limited := limitHeaderFields(httpServer, netutil.LimitListener(sockets, s.limits.connectionCount))
	serveResult := make(chan error, 1)
	go func() {
		serveResult <- httpServer.Serve(limited)
	}()
	defer s.stop()
	go s.recordFleetHistory(s.stopping)
	select {
	case err := <-serveResult:
		return errors.Join(err, httpServer.Close())
	case <-ctx.Done():
	}
	s.stop()
	shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	if err := httpServer.Shutdown(shutdownContext); err != nil {
		s.logger.Warn("closing API connections that outlasted the shutdown timeout", "timeout", shutdownTimeout)
		return httpServer.Close()
	}
	return nil
}

// newWaitContext returns a context for a wait without a bound of its own. It
// ends with parent or at the start of a shutdown.
func (s *Server) newWaitContext(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	unregister := context.AfterFunc(s.stopping, cancel)
	return ctx, func() {
		unregister()
		cancel()
	}
}

func (x *exchange) requireReady() error {
	if status := x.node.Status(); status.State != dagkv.StateReady {
		return protocol.Errorf(dagkv.ErrNotReady, "the node is %s", status.State)
	}
	return nil
}
