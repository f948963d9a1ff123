package httpapi

import (
	"cmp"
	"context"
	"crypto/sha256"
	"embed"
	"encoding/base64"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/fleetview"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

//go:embed statuspage
var pageFiles embed.FS

// readPageFiles concatenates files of the directory statuspage.
func readPageFiles(names ...string) string {
	var content []byte
	for _, name := range names {
		file, err := pageFiles.ReadFile("statuspage/" + name)
		if err != nil {
			panic(err)
		}
		content = append(content, file...)
	}
	// Browsers normalize CRLF, which a Windows checkout introduces, before they hash.
	return strings.ReplaceAll(string(content), "\r", "")
}

type pages struct {
	status, badLink       []byte
	contentSecurityPolicy string
}

// buildPages inlines the style and the script, because a browser would
// request separate files without the token. The pages themselves contain no data.
var buildPages = sync.OnceValue(func() pages {
	style, script := readPageFiles("style.css"), readPageFiles("common.js", "node.js", "fleet.js", "main.js")
	var options strings.Builder
	for _, condition := range fleetview.Conditions {
		fmt.Fprintf(&options, `<option value="%s">%s</option>`, condition, fleetview.GetLabel(condition))
	}
	replacer := strings.NewReplacer("/*STYLE*/", style, "/*SCRIPT*/", script, "<!--CONDITIONS-->", options.String())
	return pages{
		status: []byte(replacer.Replace(readPageFiles("index.html"))), badLink: []byte(replacer.Replace(readPageFiles("bad_link.html"))),
		contentSecurityPolicy: "default-src 'none'; connect-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; " +
			"require-trusted-types-for 'script'; style-src " + formatHashSource(style) + "; script-src " + formatHashSource(script),
	}
})

func formatHashSource(content string) string {
	digest := sha256.Sum256([]byte(content))
	return "'sha256-" + base64.StdEncoding.EncodeToString(digest[:]) + "'"
}

func handleStatusPage(x *exchange) error {
	x.writePage(http.StatusOK, buildPages().status)
	return nil
}

func (x *exchange) writePage(statusCode int, page []byte) {
	x.Header().Set("Content-Security-Policy", buildPages().contentSecurityPolicy)
	x.Header().Set("Referrer-Policy", "no-referrer")
	x.writeBody(statusCode, "text/html; charset=utf-8", page)
}

// isPageRequest reports a browser that opens the status page, or a mistyped link to it. Its errors are HTML.
func isPageRequest(request *http.Request, matched *route) bool {
	return request.Method == http.MethodGet && strings.Contains(request.Header.Get("Accept"), "text/html") &&
		(matched.pattern == "/" || matched == &unknownRoute && !strings.HasPrefix(request.URL.Path, apiPrefix))
}

// unsentSummary is the result of dagkv.Node.CountUnreplicatedOperations.
type unsentSummary struct {
	OperationCount uint64 `json:"operation_count"`
	IsExact        bool   `json:"is_exact"`
}

func (s *Server) handleUnsentSummary(x *exchange) error {
	operationCount, isExact, err := s.node.CountUnreplicatedOperations(x.request.Context())
	if err != nil {
		return err
	}
	return x.writeJSON(unsentSummary{operationCount, isExact})
}

const (
	maxSummaryConflicts = 50
	maxSummaryAuthors   = 20
	// conflictScanIdleFactor limits the scans for open status pages to 2% of a core.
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

type conflictCache struct {
	mutex  sync.Mutex
	body   []byte
	expiry time.Time
}

func (s *Server) handleConflictSummary(x *exchange) error {
	body, err := s.getConflictSummary(x.request.Context())
	if err == nil {
		x.writeBody(http.StatusOK, contentTypeJSON, body)
	}
	return err
}

// getConflictSummary returns JSON that all requests share until it expires.
func (s *Server) getConflictSummary(ctx context.Context) ([]byte, error) {
	cache := &s.conflictCache
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if time.Now().Before(cache.expiry) {
		return cache.body, nil
	}
	summary := conflictSummary{Time: time.Now()}
	for record, err := range s.node.Conflicts(ctx, dagkv.ScanOptions{Limit: maxSummaryConflicts + 1}) {
		if err != nil {
			return nil, err
		}
		if summary.Truncated = len(summary.Conflicts) == maxSummaryConflicts; summary.Truncated {
			break
		}
		entry := conflictEntry{Key: record.Key}
		for version, err := range s.node.StreamVersions(ctx, record.Key, dagkv.VersionOptions{Limit: maxSummaryAuthors}) {
			if err != nil {
				return nil, err
			}
			entry.Time, entry.Authors = cmp.Or(entry.Time, version.Time), append(entry.Authors, version.Author)
		}
		// One version of a document can have conflicts.
		entry.VersionCount = max(record.ConflictCount+1, len(entry.Authors))
		summary.Conflicts = append(summary.Conflicts, entry)
	}
	body, err := protocol.Marshal(summary)
	if err == nil {
		cache.body, cache.expiry = body, time.Now().Add(conflictScanIdleFactor*time.Since(summary.Time))
	}
	return body, err
}
