package httpapi

import (
	"context"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

// routeTraits decide, with the access level, which tokens a route accepts.
type routeTraits int

const (
	// ofDataset concerns the dataset that the request names, or else the default one. It needs a token that covers that.
	ofDataset routeTraits = 1 << iota
	// acrossDatasets shows only the datasets that the token covers. With ofDataset, it does so for dagkv.AllDatasets.
	acrossDatasets
	// defaultsToAll makes a request without a dataset one for dagkv.AllDatasets. It needs a token that covers one of those that the node holds.
	defaultsToAll
	// ofNode needs a token that is not limited to some datasets.
	ofNode
	// onStatusPage also accepts a view token. Such a route exposes no value and allows no write.
	onStatusPage
)

type handlerFunc func(*exchange) error

// route serves one path. http.ServeMux is not used because it cleans paths, which would change keys.
type route struct {
	// pattern is a literal path, or a prefix followed by a {parameter} that takes the rest.
	pattern  string
	traits   routeTraits
	handlers methods
	// parameters are the query parameters of a path under apiPrefix, besides commonParameters.
	parameters []string
}

const apiPrefix = "/v1/"

var commonParameters = []string{"after", "timeout", protocol.DatasetParameter, protocol.ViewTokenParameter}

var repeatableParameters = []string{"after", "rank", "add", "replace", "equal", "omit"}

type methods map[string]endpoint

// endpoint is one method of a route, and the least access that it needs.
type endpoint struct {
	access dagkv.TokenAccess
	handle handlerFunc
}

func (s *Server) buildRoutes(faultInjection bool) []route {
	const get, put, post, patch, remove = http.MethodGet, http.MethodPut, http.MethodPost, http.MethodPatch, http.MethodDelete
	const monitor, read, write, admin = dagkv.TokenMetrics, dagkv.TokenRead, dagkv.TokenWrite, dagkv.TokenAdmin
	download := func(contentType string, produce func(*dagkv.Node, context.Context, io.Writer) error) handlerFunc {
		return s.withMaintenanceSlot(newDownloadHandler(contentType, produce))
	}
	writeParameters, scanParameters := append([]string{"wait"}, ticketParameters...), []string{"prefix", "start_after", "end", "reverse", "limit"}
	routes := []route{
		{"/v1/kv/{key}", ofDataset, methods{get: {read, s.handleGet}, put: {write, s.handlePut}, remove: {write, s.handleDelete}}, append([]string{"raw"}, writeParameters...)},
		{"/v1/kv", ofDataset, methods{get: {read, s.withStreamLease(s.handleScan)}}, append([]string{"raw"}, scanParameters...)},
		{"/v1/documents/{key}", ofDataset, methods{get: {read, s.handleGetDocument}, patch: {write, s.handlePatchDocument}},
			append([]string{"wait", "rank", "add", "replace", "versions", "conflicts"}, ticketParameters...)},
		{"/v1/documents", ofDataset, methods{get: {read, s.withStreamLease(s.handleScanDocuments)}}, scanParameters},
		{"/v1/attachments/{key}", ofDataset, methods{get: {read, s.handleGetAttachment}, put: {write, s.handlePutAttachment}}, append([]string{"version"}, writeParameters...)},
		{"/v1/indexes/{name}", ofDataset, methods{get: {read, s.handleIndex}, post: {read, s.handleLongIndexStart}},
			[]string{"equal", "from", "to", "start_after", "limit", "watch", "markers"}},
		{"/v1/versions/{key}", ofDataset, methods{get: {read, s.handleVersions}}, []string{"start_after", "limit"}},
		{"/v1/conflicts", ofDataset, methods{get: {read, s.withStreamLease(s.handleConflicts)}}, scanParameters},
		{"/v1/staged", ofDataset, methods{get: {read, s.withMaintenanceSlot(s.handleStaged)}, remove: {admin, s.withMaintenanceSlot(s.handleDropStaged)}}, nil},
		{"/v1/acknowledge-loss", ofDataset, methods{post: {admin, s.handleAcknowledgeLoss}}, []string{"attachments"}},
		{"/v1/force-ready", ofDataset | acrossDatasets | defaultsToAll, methods{post: {admin, s.handleForceReady}}, nil},
		{"/v1/batch", ofDataset, methods{post: {write, s.handleBatch}}, writeParameters},
		{"/v1/import", ofDataset, methods{post: {write, s.handleImport}}, append([]string{"batch_size", "documents", "overwrite", "skip_refused"}, writeParameters...)},
		{"/v1/ticket", ofDataset, methods{get: {write, s.handleGetTicket}}, nil},
		{"/v1/watch", ofDataset, methods{get: {read, s.handleWatch}}, []string{"prefix", "cursor", "conflicts", "raw"}},
		{"/v1/changes", ofDataset | acrossDatasets, methods{get: {read, s.handleChanges}, post: {read, s.handleLongCursor}},
			[]string{"since", "prefix", "limit", "follow", "gaps", "raw"}},
		{"/v1/history/{key}", ofDataset, methods{get: {read, s.withStreamLease(s.handleKeyHistory)}}, []string{"start_after", "limit"}},
		{"/v1/revert", ofDataset, methods{post: {write, s.handleRevert}}, append([]string{"author", "since", "prefix", "dry_run"}, ticketParameters...)},
		{"/v1/status", ofDataset | onStatusPage, methods{get: {monitor, s.handleStatus}}, nil},
		{"/v1/until-current", ofDataset | acrossDatasets | defaultsToAll, methods{get: {monitor, s.handleWaitUntilCurrent}}, nil},
		{"/v1/status/conflicts", ofDataset | onStatusPage, methods{get: {read, s.handleConflictSummary}}, []string{"search", "start_after"}},
		{"/v1/status/record", ofDataset, methods{get: {read, withLease(s.lookupSlots, 1, s.handleRecordSummary)}}, []string{"key", "start_after"}},
		{"/v1/status/unsent", ofDataset | onStatusPage, methods{get: {monitor, s.withStreamLease(s.handleUnsentSummary)}}, nil},
		{"/v1/status/fleet", ofDataset | acrossDatasets | onStatusPage, methods{get: {monitor, s.withStreamLease(s.handleFleetSummary)}}, []string{"name", "condition", "limit", "window"}},
		{"/v1/fleet", ofDataset | acrossDatasets | onStatusPage, methods{get: {monitor, s.withStreamLease(s.handleFleet)}}, []string{"stale"}},
		{"/v1/verify", ofNode, methods{post: {admin, s.withMaintenanceSlot(s.handleVerify)}}, nil},
		{"/v1/backup", ofNode, methods{get: {admin, s.withMaintenanceSlot(handleBackup)}}, []string{"omit"}},
		{"/v1/history", ofDataset, methods{get: {read, download(contentTypeCAR, (*dagkv.Node).ExportHistory)}, post: {admin, s.handleImportHistory}}, nil},
		{"/v1/revocations", ofNode, methods{get: {admin, s.handleListRevocations}, post: {admin, s.withControlBody(s.handleAddRevocation)}}, nil},
		{"/v1/sync-mode", ofNode, methods{get: {monitor, s.handleGetSyncMode}, put: {admin, s.withControlBody(s.handleSetSyncMode)}}, nil},
		{"/v1/network-changed", ofNode, methods{post: {admin, s.handleNetworkChanged}}, nil},
		{"/v1/status/datasets", acrossDatasets | onStatusPage, methods{get: {monitor, s.withStreamLease(s.handleDatasetSummary)}}, nil},
		{protocol.DatasetsPath, acrossDatasets, methods{get: {monitor, s.withStreamLease(s.handleListDatasets)}}, nil},
		{protocol.DatasetsPath + "/{name}", ofNode, methods{post: {admin, s.handleCreateDataset}}, []string{"new"}},
		{"/v1/statements", ofNode, methods{get: {admin, s.handleExportStatements}, post: {admin, s.withBody(maxStatementBytes, s.handleAddStatements)}}, nil},
		{"/v1/forward", ofDataset, methods{post: {admin, s.handleForward}}, []string{"prefix", "key", "to", "follow"}},
		{"/v1/tokens", ofNode, methods{get: {admin, s.handleListTokens}, post: {admin, s.withControlBody(s.handleCreateToken)}}, nil},
		{"/v1/tokens/{name}", ofNode, methods{remove: {admin, s.handleRevokeToken}}, nil},
		{"/healthz", 0, methods{get: {accessPublic, handleLiveness}}, nil},
		{"/readyz", 0, methods{get: {accessPublic, s.handleReadiness}}, nil},
		{"/metrics", acrossDatasets, methods{get: {monitor, s.handleScrape}}, nil},
		{"/", onStatusPage, methods{get: {monitor, handleStatusPage}}, nil},
		{"/debug/pprof/{profile}", ofNode, methods{get: {admin, withLease(s.profileSlots, 1, handleProfile)}}, nil},
	}
	if faultInjection {
		routes = append(routes, route{"/debug/faults", ofNode, methods{put: {admin, s.withControlBody(s.handleFaults)}}, nil})
	}
	return routes
}

// unknownRoute requires a token, so that only authorized clients learn which paths exist.
var unknownRoute = route{pattern: "unknown"}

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
	pathDataset, path := splitDatasetPath(request.URL.Path)
	matched, parameter := s.matchRoute(path)
	x := newExchange(writer, request, parameter, s.budgets)
	defer x.releaseWaitingSlot()
	defer func() { s.metrics.observeRequest(matched.pattern, request.Method, x.statusCode, time.Since(startTime)) }()
	err := s.dispatch(x, matched, pathDataset)
	if err == nil {
		return
	}
	if x.isEvicted.Load() {
		s.logger.Warn("disconnected a stalled API client, since other requests were waiting for its memory", "route", matched.pattern, "total", s.evictionCount.Load())
	}
	failure := x.describeError(err)
	if x.isRevoked() && failure.Code == "closed" {
		// The other fields say what the request has saved.
		failure.StatusCode, failure.Code, failure.Message = errRevoked.StatusCode, errRevoked.Code, errRevoked.Message
	}
	if failure.StatusCode == http.StatusUnauthorized {
		x.Header().Set("WWW-Authenticate", `Bearer realm="dagkv"`)
	}
	if failure.Code == protocol.CodeInternal || failure.Code == "damaged" {
		s.logger.Error("API request failed", "route", matched.pattern, "error", err)
	}
	if isPageRequest(request, matched) {
		x.writeErrorPage(failure.StatusCode, matched)
		return
	}
	x.finishWithError(failure)
}

// describeError adds the reason and the remedy to the error of a node that is not ready.
func (x *exchange) describeError(err error) *protocol.Error {
	failure := protocol.ConvertError(err)
	if failure.Code == "not_ready" && x.node != nil && x.dataset != dagkv.AllDatasets {
		if status := x.node.Status(); status.State != dagkv.StateReady {
			failure.Message = strings.TrimSpace(failure.Message + ": " + status.Health.Message + ". " + status.Health.Action)
		}
	}
	return failure
}

func (s *Server) dispatch(x *exchange, matched *route, pathDataset string) error {
	var queryError error
	x.query, queryError = parseQuery(x.request.URL.RawQuery)
	coversAll := matched.traits&defaultsToAll != 0 && pathDataset == "" && !x.query.Has(protocol.DatasetParameter)
	if coversAll && x.query.Get("after") == "" {
		pathDataset = dagkv.AllDatasets
	}
	datasetError := s.selectDataset(x, matched, pathDataset)
	if datasetError == nil && matched.traits&ofDataset != 0 {
		x.arrivalTicket = x.node.IssueTicket()
	}
	isPublic := matched.handlers[http.MethodGet].access == accessPublic
	if !isPublic {
		if err := s.authenticate(x, matched); err != nil {
			return err
		}
	}
	if expected := x.request.Header.Get(protocol.DirectoryHeader); expected != "" && expected != s.directoryID {
		return protocol.Errorf(dagkv.ErrInvalid, "no node is running in that data directory: its %s leads to %q, which runs in another one",
			protocol.EndpointFile, s.nodeName)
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
	if handler.access != accessPublic {
		if err := x.authorize(matched, handler.access); err != nil {
			return err
		}
		if token := x.authorization.Token; matched.traits&defaultsToAll != 0 && x.dataset == dagkv.AllDatasets && len(token.Datasets) > 0 && len(s.listDatasets(token)) == 0 {
			return protocol.Errorf(dagkv.ErrForbidden, "token %q is not valid for any dataset of this node", token.Name)
		}
	}
	x.stopInterrupting = sync.OnceFunc(x.interruptOnRevocation())
	defer x.stopInterrupting()
	if queryError != nil {
		return protocol.Errorf(dagkv.ErrInvalid, "malformed query string: %s", queryError)
	}
	if datasetError != nil && !isPublic && matched.pattern != "/" {
		return datasetError
	}
	if strings.HasPrefix(matched.pattern, apiPrefix) {
		if err := matched.checkParameters(x.query); err != nil {
			return err
		}
		if err := s.waitForAfterWrites(x); err != nil {
			return err
		}
	}
	if coversAll {
		x.dataset = dagkv.AllDatasets // The parameter "after" has selected the default dataset.
	}
	if method != http.MethodGet {
		if err := x.requireConnected(); err != nil {
			return err
		}
	}
	return handler.handle(x)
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
