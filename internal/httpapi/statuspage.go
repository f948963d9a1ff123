package httpapi

import (
	"crypto/sha256"
	"embed"
	"encoding/base64"
	"fmt"
	"net/http"
	"strings"
	"sync"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/fleetview"
	"github.com/norvane/dagkv/internal/httpapi/recordview"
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
	style, script := readPageFiles("style.css"), readPageFiles("common.js", "node.js", "datasets.js", "fleet.js", "records.js", "main.js")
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

// writeErrorPage gives the status page itself to a browser without a token, since that page asks for one.
func (x *exchange) writeErrorPage(statusCode int, matched *route) {
	if matched != &unknownRoute && statusCode == http.StatusUnauthorized {
		x.writePage(statusCode, buildPages().status)
	} else {
		x.writePage(statusCode, buildPages().badLink)
	}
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
	operationCount, isExact, err := x.node.CountUnreplicatedOperations(x.request.Context())
	if err != nil {
		return err
	}
	return x.writeJSON(unsentSummary{operationCount, isExact})
}

func (s *Server) handleRecordSummary(x *exchange) error {
	summary, err := recordview.Describe(x.request.Context(), x.node, x.query.Get("key"), dagkv.Version(x.query.Get("start_after")))
	if err != nil {
		return err
	}
	if summary.State == recordview.StateAbsent {
		summary.OtherDatasets = s.listDatasetsWithKey(x, summary.Key)
	}
	return x.writeJSON(summary)
}

// listDatasetsWithKey returns the datasets of the request's token in which key has a value. It omits those that cannot be read.
func (s *Server) listDatasetsWithKey(x *exchange, key string) (names []string) {
	for _, name := range s.listDatasets(x.authorization.Token) {
		if node, err := s.node.Dataset(name); err == nil {
			if _, err := node.Get(x.request.Context(), key); err == nil {
				names = append(names, name)
			}
		}
	}
	return names
}
