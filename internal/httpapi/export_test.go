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
	matched.handlers[http.MethodGet] = func(x *exchange) error { return streamRecords(x, scan) }
}
