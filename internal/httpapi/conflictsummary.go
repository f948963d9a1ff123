package httpapi

import (
	"context"
	"maps"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/document"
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
	// IsMerged says that the key is a patched document, each member of which may be from another version.
	IsMerged bool `json:"is_merged,omitzero"`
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
		entry, err := describeConflict(ctx, query.node, record.Key)
		if err != nil {
			return nil, err
		}
		summary.Conflicts = append(summary.Conflicts, entry)
	}
	return protocol.Marshal(summary)
}

func describeConflict(ctx context.Context, node *dagkv.Node, key string) (conflictEntry, error) {
	entry := conflictEntry{Key: key}
	for version, err := range node.StreamVersions(ctx, key, dagkv.VersionOptions{Limit: maxSummaryAuthors}) {
		if err != nil {
			return entry, err
		}
		if len(entry.Authors) == 0 {
			var winner document.Document
			entry.Time, entry.IsMerged = version.Time, winner.Parse(version.Value, 0) == nil && (winner.IsPatched() || winner.AcceptsOtherOrigins())
		}
		entry.Authors = append(entry.Authors, version.Author)
	}
	if entry.VersionCount = len(entry.Authors); entry.VersionCount < maxSummaryAuthors {
		return entry, nil
	}
	// Only a raw record counts versions. That of a document counts its conflicting members.
	for record, err := range node.Conflicts(ctx, dagkv.ScanOptions{Prefix: key, Limit: 1, Raw: true}) {
		if err != nil {
			return entry, err
		}
		if record.Key == key {
			entry.VersionCount = max(entry.VersionCount, record.ConflictCount+1)
		}
	}
	return entry, nil
}
