package importfile

import (
	"bytes"
	"io"
	"regexp"
)

// binaryFileHints recognize a file by the signature at an offset.
var binaryFileHints = []struct {
	offset          int
	signature, hint string
}{
	{0, "\x1f\x8b", "the file is gzipped; decompress it first"},
	{0, "PK\x03\x04", "the file is a ZIP archive or a spreadsheet; extract it, or save it as CSV"},
	{0, "\xd0\xcf\x11\xe0", "the file is a spreadsheet; save it as CSV"},
	{257, "ustar", `a backup is read by "dagkv restore"`},
	{5, "_id\x00", "the file is BSON; convert it with bsondump, and read that with --format mongodb"},
	{16, "\xed\xda\x0c\xed", "the file is a snapshot of etcd; restore it, and " + etcdAdvice},
}

// textFileHints recognize a file by its first members, in any order. The first match wins, and gives no hint if the file is read as it says.
var textFileHints = []struct {
	pattern *regexp.Regexp
	format  string
	// needsKey is set if the format is read with --key.
	needsKey bool
	hint     string
}{
	{regexp.MustCompile(`(?s)^.{1,4}eroots`), "", false, "a history export needs --format car"},
	{regexp.MustCompile(`^\x00?[ -~]\x00[ -~\s]\x00`), "", false, "the file is UTF-16 without a byte order mark; save it as UTF-8, or add --encoding utf-16le or utf-16be"},
	{regexp.MustCompile("^\\s*(```|//|/\\*)"), "", false, "the file starts with a comment or a code fence; remove it"},
	{regexp.MustCompile(`^\s*[^{\[\s][^{\r\n]*[,;\t]`), FormatCSV, true, "CSV needs --format csv and --key"},
	{regexp.MustCompile(`"?_id"?\s*:\s*(ObjectId|UUID)\(`), "", false, "the output of the MongoDB shell is not JSON; use mongoexport, and --format mongodb"},
	{regexp.MustCompile(`^\s*\{\s*"operations"\s*:`), FormatJSON, false, `{"operations": [...]} is read by "dagkv batch", or with --format json`},
	{regexp.MustCompile(`"(cluster_id|mod_revision|kvs)"\s*:`), FormatEtcd, false, "an etcd dump needs --format etcd"},
	{regexp.MustCompile(`"(total_rows|last_seq|db_info)"\s*:|"(value|changes)"\s*:[\s\[]*\{\s*"rev"\s*:|"doc"\s*:\s*\{\s*"_id"|"@cloudant/couchbackup"`), FormatCouchDB, false, couchDBHint},
	{regexp.MustCompile(`^\s*\{[^\r\n]*"key"\s*:[^\r\n]*`), FormatJSONLines, false, ""},
	{regexp.MustCompile(`"key"\s*:`), FormatJSON, false, "operations in an array or over several lines need --format json"},
	{regexp.MustCompile(`"_rev"\s*:`), FormatCouchDB, false, couchDBHint},
	{regexp.MustCompile(`"_id"\s*:`), FormatMongoDB, false, "MongoDB documents need --format mongodb"},
	{regexp.MustCompile(`^[\s\[]*\{\s*"`), FormatJSON, true, "plain JSON objects need --format json and --key, such as --key 'orders/{id}' for the member id"},
}

const couchDBHint = "a CouchDB dump needs --format couchdb"

// FindHint returns the remedy for a file that starts with prefix and whose first record was refused, or "".
func FindHint(prefix []byte, options Options) string {
	for _, file := range binaryFileHints {
		if bytes.HasPrefix(prefix[min(file.offset, len(prefix)):], []byte(file.signature)) {
			return file.hint
		}
	}
	decoded, err := DecodeText(bytes.NewReader(prefix), options.Encoding)
	if err != nil {
		return ""
	}
	text, _ := io.ReadAll(decoded) // A prefix may end within a character.
	hasKey := options.KeyTemplate != ""
	if hasKey && options.Format == FormatJSONLines {
		options.Format = FormatJSON
	}
	for _, file := range textFileHints {
		if !file.pattern.Match(text) {
			continue
		}
		if file.format == options.Format && (hasKey || !file.needsKey) {
			return ""
		}
		return file.hint
	}
	return ""
}
