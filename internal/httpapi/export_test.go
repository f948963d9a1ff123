package httpapi

import (
	"context"
	"iter"
	"net/http"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/budget"
)

// ListEndpoints returns "METHOD pattern" for every handler.
func (s *Server) ListEndpoints() []string {
	var endpoints []string
	for _, route := range s.routes {
		for method := range route.handlers {
			endpoints = append(endpoints, method+" "+route.pattern)
		}
	}
	return endpoints
}

// FindPattern returns the pattern of the route that serves path.
func (s *Server) FindPattern(path string) string {
	_, path = splitDatasetPath(path)
	matched, _ := s.matchRoute(path)
	return matched.pattern
}

// ReplaceScan makes GET /v1/kv stream the given sequence.
func (s *Server) ReplaceScan(scan func(context.Context, dagkv.ScanOptions) iter.Seq2[dagkv.Record, error]) {
	matched, _ := s.matchRoute("/v1/kv")
	matched.handlers[http.MethodGet] = endpoint{dagkv.TokenRead, func(x *exchange) error { return streamScan(x, scan) }}
}

// ExhaustBudgets takes all of the request and response budgets, and returns the function that releases them.
func (s *Server) ExhaustBudgets(ctx context.Context) func() {
	requests, requestError := s.requestBudget.Acquire(ctx, s.limits.bodyBudgetBytes, &budget.Client{})
	responses, responseError := s.responseBudget.Acquire(ctx, s.limits.bodyBudgetBytes, &budget.Client{})
	if requestError != nil || responseError != nil {
		panic("a finished request still holds part of a budget")
	}
	return func() {
		requests.Release()
		responses.Release()
	}
}

// ExhaustWaitingSlots takes the free waiting slots, and returns the function that releases them.
func (s *Server) ExhaustWaitingSlots() func() {
	var count int64
	for s.waitingSlots.TryAcquire(1) {
		count++
	}
	return func() { s.waitingSlots.Release(count) }
}

// CountEvictions returns how many requests have lost a lease.
func (s *Server) CountEvictions() int64 { return s.evictionCount.Load() }

// ReplaceFleet makes the server read its device table from getFleet. Call it before Serve.
func (s *Server) ReplaceFleet(getFleet func() ([]dagkv.FleetDevice, error)) {
	s.getFleet = func(*dagkv.Node) ([]dagkv.FleetDevice, error) { return getFleet() }
}

// ExhaustRetainedBudget takes all of the budget for waiting requests, and returns nil if a request holds a part of it.
func (s *Server) ExhaustRetainedBudget() *budget.Lease {
	return s.retainedBudget.TryAcquire(s.limits.retainedBytes, &budget.Client{})
}

// GetAccess returns the declared level of an element of ListEndpoints, and whether it has a scope.
func (s *Server) GetAccess(method, pattern string) (access dagkv.TokenAccess, hasScope bool) {
	matched, _ := s.matchRoute(pattern)
	return matched.handlers[method].access, matched.traits&(ofDataset|ofNode) != 0
}
