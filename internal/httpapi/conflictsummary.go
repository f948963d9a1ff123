package httpapi

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

const (
	maxSummaryConflicts = 50
	maxSummaryAuthors   = 20
	maxCachedSummaries  = 16
	// conflictScanIdleFactor limits the scans for each page of the list to 2% of a core.
	conflictScanIdleFactor = 50
)

// conflictSummary lists keys and authors without values, so that the view token may read it.
type conflictSummary struct {
	Conflicts []conflictEntry `json:"conflicts"`
	Truncated bool            `json:"truncated"`
	Time      time.Time       `json:"time"`
}

type conflictEntry struct {
	Key string `json:"key"`
	// Authors has those of the first maxSummaryAuthors versions.
	Authors      []string  `json:"authors"`
	VersionCount int       `json:"version_count"`
	Time         time.Time `json:"time"`
}

// conflictQuery selects the conflicting keys after startAfter that contain search, which is in lower case.
type conflictQuery struct {
	node               *dagkv.Node
	search, startAfter string
}

type cachedSummary struct {
	body   []byte
	expiry time.Time
}

// conflictCache runs one scan at a time. All requests of a query share its JSON until that expires.
type conflictCache struct {
	mutex     sync.Mutex
	summaries map[conflictQuery]cachedSummary
}

func (s *Server) handleConflictSummary(x *exchange) error {
	body, err := s.conflictCache.getSummary(x.request.Context(), conflictQuery{x.node, strings.ToLower(x.query.Get("search")), x.query.Get("start_after")})
	if err == nil {
		x.writeBody(http.StatusOK, contentTypeJSON, body)
	}
	return err
}

func (c *conflictCache) getSummary(ctx context.Context, query conflictQuery) ([]byte, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	startTime := time.Now()
	maps.DeleteFunc(c.summaries, func(_ conflictQuery, cached cachedSummary) bool { return !startTime.Before(cached.expiry) })
	if cached, isCached := c.summaries[query]; isCached {
		return cached.body, nil
	}
	body, err := summarizeConflicts(ctx, query)
	if err != nil {
		return nil, err
	}
	if c.summaries == nil || len(c.summaries) == maxCachedSummaries {
		c.summaries = map[conflictQuery]cachedSummary{}
	}
	c.summaries[query] = cachedSummary{body, time.Now().Add(conflictScanIdleFactor * time.Since(startTime))}
	return body, nil
}

func summarizeConflicts(ctx context.Context, query conflictQuery) ([]byte, error) {
	summary, selection := conflictSummary{Time: time.Now()}, dagkv.ScanOptions{StartAfter: query.startAfter}
	if query.search == "" {
		selection.Limit = maxSummaryConflicts + 1
	}
	for record, err := range query.node.Conflicts(ctx, selection) {
		if err != nil {
			return nil, err
		}
		if !strings.Contains(strings.ToLower(record.Key), query.search) {
			continue
		}
		if summary.Truncated = len(summary.Conflicts) == maxSummaryConflicts; summary.Truncated {
			break
		}
		entry := conflictEntry{Key: record.Key}
		for version, err := range query.node.StreamVersions(ctx, record.Key, dagkv.VersionOptions{Limit: maxSummaryAuthors}) {
			if err != nil {
				return nil, err
			}
			entry.Time, entry.Authors = cmp.Or(entry.Time, version.Time), append(entry.Authors, version.Author)
		}
		// One version of a document can have conflicts.
		entry.VersionCount = max(record.ConflictCount+1, len(entry.Authors))
		summary.Conflicts = append(summary.Conflicts, entry)
	}
	return protocol.Marshal(summary)
}
