package httpapi

import (
	"context"
	"iter"
	"net/http"

	"github.com/norvane/dagkv"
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
	matched, _ := s.matchRoute(path)
	return matched.pattern
}

// ReplaceScan makes GET /v1/kv stream the given sequence.
func (s *Server) ReplaceScan(scan func(context.Context, dagkv.ScanOptions) iter.Seq2[dagkv.Record, error]) {
	matched, _ := s.matchRoute("/v1/kv")
	matched.handlers[http.MethodGet] = func(x *exchange) error { return streamScan(x, scan) }
}

// ExhaustBudgets takes all of the request and response budgets, and returns the function that releases them.
func (s *Server) ExhaustBudgets(ctx context.Context) func() {
	size := s.limits.bodyBudgetBytes
	if s.requestBudget.Acquire(ctx, size) != nil || s.responseBudget.Acquire(ctx, size) != nil {
		panic("a finished request still holds part of a budget")
	}
	return func() {
		s.requestBudget.Release(size)
		s.responseBudget.Release(size)
	}
}
