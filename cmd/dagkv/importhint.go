package main

import (
	"bytes"
	"io"
	"regexp"

	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

// binaryFileHints recognize a file by the signature at an offset.
var binaryFileHints = []struct {
	offset          int
	signature, hint string
}{
	{0, "\x1f\x8b", "the file is gzipped; decompress it first"},
	{0, "PK\x03\x04", "the file is a ZIP archive or a spreadsheet; extract or convert it first"},
	{257, "ustar", `a backup is read by "dagkv restore"`},
}

// textFileHints recognize the start of a file. The first match wins.
var textFileHints = []struct {
	pattern *regexp.Regexp
	hint    string
}{
	{regexp.MustCompile(`(?s)^.{1,4}eroots`), "a history export needs --format car"},
	{regexp.MustCompile(`^\s*\{\s*"operations"\s*:`), `{"operations": [...]} is read by "dagkv batch", or with --format json`},
	{regexp.MustCompile(`^\s*\{\s*"total_rows"\s*:`), "a CouchDB dump needs --format couchdb"},
	{regexp.MustCompile(`^\s*\{\s*"header"\s*:\s*\{\s*"cluster_id"`), "an etcd dump needs --format etcd"},
	{regexp.MustCompile(`^[\s\[]*\{\s*"_id"\s*:\s*\{\s*"\$oid"`), "MongoDB documents need --format mongodb"},
	{regexp.MustCompile(`^\s*\[`), "an array needs --format json"},
	{regexp.MustCompile(`^\s*\{\s*[\r\n]`), "objects that are not on one line need --format json"},
	{regexp.MustCompile(`^\s*\{\x00`), "the file is UTF-16 without a byte order mark; save it as UTF-8"},
	{regexp.MustCompile(`^\s*[^{\s][^{\r\n]*[,;\t]`), `CSV is not read; convert each row to {"key": ..., "value": ...}`},
}

// findImportHint returns the remedy for a file that starts with prefix and is not JSON Lines of operations, or "".
func findImportHint(prefix []byte) string {
	for _, file := range binaryFileHints {
		if bytes.HasPrefix(prefix[min(file.offset, len(prefix)):], []byte(file.signature)) {
			return file.hint
		}
	}
	text, _ := io.ReadAll(protocol.DecodeText(bytes.NewReader(prefix))) // A prefix may end within a character.
	for _, file := range textFileHints {
		if file.pattern.Match(text) {
			return file.hint
		}
	}
	return ""
}
