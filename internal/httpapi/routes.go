package httpapi

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

// accessLevel orders what a request may do.
type accessLevel int

const (
	accessPublic accessLevel = iota
	// accessView is granted by the view token. It exposes no value and allows no write.
	accessView
	accessFull
)

type handlerFunc func(*exchange) error

// route serves one path. http.ServeMux is not used because it cleans paths, which would change keys.
type route struct {
	// pattern is a literal path, or a prefix followed by a {parameter} that takes the rest.
	pattern  string
	access   accessLevel
	handlers methods
	// parameters are the query parameters of a path under apiPrefix, besides commonParameters.
	parameters []string
}

const apiPrefix = "/v1/"

var commonParameters = []string{"after", "timeout", protocol.ViewTokenParameter}

var repeatableParameters = []string{"after", "rank", "add", "replace"}

type methods map[string]handlerFunc

func (s *Server) buildRoutes(faultInjection bool) []route {
	get, put, post := http.MethodGet, http.MethodPut, http.MethodPost
	download := func(contentType string, produce func(context.Context, io.Writer) error) handlerFunc {
		return s.withMaintenanceSlot(newDownloadHandler(contentType, produce))
	}
	writeParameters, scanParameters := append([]string{"wait"}, ticketParameters...), []string{"prefix", "start_after", "limit"}
	routes := []route{
		{"/v1/kv/{key}", accessFull, methods{get: s.handleGet, put: s.handlePut, http.MethodDelete: s.handleDelete}, append([]string{"raw"}, writeParameters...)},
		{"/v1/kv", accessFull, methods{get: s.withStreamLease(s.handleScan)}, append([]string{"raw"}, scanParameters...)},
		{"/v1/documents/{key}", accessFull, methods{get: s.handleGetDocument, http.MethodPatch: s.handlePatchDocument},
			append([]string{"wait", "rank", "add", "replace", "versions", "conflicts"}, ticketParameters...)},
		{"/v1/documents", accessFull, methods{get: s.withStreamLease(s.handleScanDocuments)}, scanParameters},
		{"/v1/versions/{key}", accessFull, methods{get: s.handleVersions}, []string{"start_after", "limit"}},
		{"/v1/conflicts", accessFull, methods{get: s.withStreamLease(s.handleConflicts)}, scanParameters},
		{"/v1/staged", accessFull, methods{get: s.withMaintenanceSlot(s.handleStaged), http.MethodDelete: s.withMaintenanceSlot(s.handleDropStaged)}, nil},
		{"/v1/acknowledge-loss", accessFull, methods{post: s.handleAcknowledgeLoss}, nil},
		{"/v1/force-ready", accessFull, methods{post: s.handleForceReady}, nil},
		{"/v1/batch", accessFull, methods{post: s.handleBatch}, writeParameters},
		{"/v1/import", accessFull, methods{post: s.handleImport}, append([]string{"batch_size", "overwrite"}, writeParameters...)},
		{"/v1/ticket", accessFull, methods{get: s.handleGetTicket}, nil},
		{"/v1/watch", accessFull, methods{get: s.handleWatch}, []string{"prefix", "cursor", "conflicts", "raw"}},
		{"/v1/changes", accessFull, methods{get: s.handleChanges, post: s.handleLongCursor},
			[]string{"since", "prefix", "limit", "follow", "gaps", "raw"}},
		{"/v1/history/{key}", accessFull, methods{get: s.withStreamLease(s.handleKeyHistory)}, []string{"start_after", "limit"}},
		{"/v1/revert", accessFull, methods{post: s.handleRevert}, append([]string{"author", "since", "prefix", "dry_run"}, ticketParameters...)},
		{"/v1/status", accessView, methods{get: s.handleStatus}, nil},
		{"/v1/until-current", accessFull, methods{get: s.handleWaitUntilCurrent}, nil},
		{"/v1/status/conflicts", accessView, methods{get: s.handleConflictSummary}, nil},
		{"/v1/status/unsent", accessView, methods{get: s.withStreamLease(s.handleUnsentSummary)}, nil},
		{"/v1/status/fleet", accessView, methods{get: s.withStreamLease(s.handleFleetSummary)}, []string{"name", "condition", "limit", "window"}},
		{"/v1/fleet", accessView, methods{get: s.withStreamLease(s.handleFleet)}, []string{"stale"}},
		{"/v1/verify", accessFull, methods{post: s.withMaintenanceSlot(s.handleVerify)}, nil},
		{"/v1/backup", accessFull, methods{get: download(contentTypeTar, s.node.Backup)}, nil},
		{"/v1/history", accessFull, methods{get: download(contentTypeCAR, s.node.ExportHistory), post: s.handleImportHistory}, nil},
		{"/v1/revocations", accessFull, methods{get: s.handleListRevocations, post: s.withControlBody(s.handleAddRevocation)}, nil},
		{"/v1/sync-mode", accessFull, methods{get: s.handleGetSyncMode, put: s.withControlBody(s.handleSetSyncMode)}, nil},
		{"/v1/network-changed", accessFull, methods{post: s.handleNetworkChanged}, nil},
		{"/healthz", accessPublic, methods{get: handleLiveness}, nil},
		{"/readyz", accessPublic, methods{get: s.handleReadiness}, nil},
		{"/metrics", accessFull, methods{get: s.metrics.handleScrape}, nil},
		{"/", accessView, methods{get: handleStatusPage}, nil},
		{"/debug/pprof/{profile}", accessFull, methods{get: withLease(s.profileSlots, 1, handleProfile)}, nil},
	}
	if faultInjection {
		routes = append(routes, route{"/debug/faults", accessFull, methods{put: s.withControlBody(s.handleFaults)}, nil})
	}
	return routes
}

// unknownRoute requires the token, so that only authorized clients learn which paths exist.
var unknownRoute = route{pattern: "unknown", access: accessFull}

func (s *Server) matchRoute(path string) (matched *route, parameter string) {
	for i := range s.routes {
		prefix, _, hasParameter := strings.Cut(s.routes[i].pattern, "{")
		if rest, ok := strings.CutPrefix(path, prefix); ok && (hasParameter || rest == "") {
			return &s.routes[i], rest
		}
	}
	return &unknownRoute, ""
}

// ServeHTTP implements http.Handler.
func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	startTime := time.Now()
	matched, parameter := s.matchRoute(request.URL.Path)
	x := newExchange(writer, request, parameter, s.budgets)
	x.arrivalTicket = s.node.IssueTicket()
	defer x.releaseWaitingSlot()
	defer func() { s.metrics.observeRequest(matched.pattern, request.Method, x.statusCode, time.Since(startTime)) }()
	err := s.dispatch(x, matched)
	if err == nil {
		return
	}
	if x.isEvicted.Load() {
		s.logger.Warn("disconnected a stalled API client, since other requests were waiting for its memory", "route", matched.pattern, "total", s.evictionCount.Load())
	}
	failure := s.describeError(err)
	if failure.Code == protocol.CodeInternal || failure.Code == "damaged" {
		s.logger.Error("API request failed", "route", matched.pattern, "error", err)
	}
	if isPageRequest(request, matched) {
		x.writePage(failure.StatusCode, buildPages().badLink)
		return
	}
	x.finishWithError(failure)
}

// describeError adds the reason and the remedy to the error of a node that is not ready.
func (s *Server) describeError(err error) *protocol.Error {
	failure := protocol.ConvertError(err)
	if failure.Code == "not_ready" {
		if status := s.node.Status(); status.State != dagkv.StateReady {
			failure.Message = strings.TrimSpace(failure.Message + ": " + status.Health.Message + ". " + status.Health.Action)
		}
	}
	return failure
}

func (s *Server) dispatch(x *exchange, matched *route) error {
	var queryError error
	x.query, queryError = parseQuery(x.request.URL.RawQuery)
	if s.authenticate(x) < matched.access {
		x.Header().Set("WWW-Authenticate", `Bearer realm="dagkv"`)
		return protocol.Errorf(protocol.ErrUnauthorized,
			`missing or incorrect token: send "Authorization: Bearer TOKEN", or open the status page URL that "dagkv status" prints`)
	}
	if expected := x.request.Header.Get(protocol.DirectoryHeader); expected != "" && expected != s.directoryID {
		return protocol.Errorf(dagkv.ErrInvalid, "no node is running in that data directory: its %s leads to %q, which runs in another one",
			protocol.EndpointFile, s.node.Status().Name)
	}
	if matched == &unknownRoute {
		return protocol.Errorf(protocol.ErrUnknownPath, "no endpoint has the path %.80q", x.request.URL.Path)
	}
	method := x.request.Method
	if method == http.MethodHead {
		method = http.MethodGet
	}
	handler, ok := matched.handlers[method]
	if !ok {
		allowed := strings.Join(slices.Sorted(maps.Keys(matched.handlers)), ", ")
		x.Header().Set("Allow", allowed)
		return protocol.Errorf(protocol.ErrMethodNotAllowed, "%s allows %s, not %.20s", matched.pattern, allowed, method)
	}
	if queryError != nil {
		return protocol.Errorf(dagkv.ErrInvalid, "malformed query string: %s", queryError)
	}
	if strings.HasPrefix(matched.pattern, apiPrefix) {
		if err := matched.checkParameters(x.query); err != nil {
			return err
		}
		if err := s.waitForAfterWrites(x); err != nil {
			return err
		}
	}
	if method != http.MethodGet {
		if err := x.requireConnected(); err != nil {
			return err
		}
	}
	return handler(x)
}

// checkParameters refuses what ignoring would turn into another request: a misspelled filter or condition, or the rest of a key after an unescaped "?".
func (r *route) checkParameters(query url.Values) error {
	for name, values := range query {
		if !slices.Contains(repeatableParameters, name) && slices.ContainsFunc(values, func(value string) bool { return value != values[0] }) {
			return protocol.Errorf(dagkv.ErrInvalid, "query parameter %.40q is repeated with different values", name)
		}
		if !slices.Contains(r.parameters, name) && !slices.Contains(commonParameters, name) {
			return protocol.Errorf(dagkv.ErrInvalid, `%s has no query parameter %.40q; in a key or prefix, write "?" as %%3F and "&" as %%26`, r.pattern, name)
		}
	}
	return nil
}

// authenticate uses no cookie and no other credential that a browser attaches
// by itself, so another site cannot make an authorized request.
func (s *Server) authenticate(x *exchange) accessLevel {
	scheme, token, _ := strings.Cut(x.request.Header.Get("Authorization"), " ")
	if strings.EqualFold(scheme, "Bearer") {
		if matchesDigest(strings.TrimSpace(token), s.tokenDigest) {
			return accessFull
		}
	} else {
		token = x.query.Get(protocol.ViewTokenParameter)
	}
	if matchesDigest(token, s.viewTokenDigest) {
		return accessView
	}
	return accessPublic
}

func matchesDigest(token string, expected [sha256.Size]byte) bool {
	digest := sha256.Sum256([]byte(token))
	return subtle.ConstantTimeCompare(digest[:], expected[:]) == 1
}
