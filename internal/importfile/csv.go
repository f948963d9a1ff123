package importfile

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/document"
)

const (
	// csvPrefixBytes is the start of a file in which its header is searched.
	csvPrefixBytes = 256 << 10
	csvSeparators  = ",;\t|"
)

// separatorLinePattern matches the first line by which a file tells Excel its separator.
var separatorLinePattern = regexp.MustCompile(`^"?sep=(.)"?[,;\t ]*\r?\n`)

// totalPattern matches the key of the row of totals that ends a report.
var totalPattern = regexp.MustCompile(`^(?i)(grand )?(totals?|sum):?$`)

// csvDialect is how the cells of a file are separated.
type csvDialect struct {
	separator rune
	// hasPadding is set if a space follows each separator of the header.
	hasPadding bool
}

func (d csvDialect) newReader(input io.Reader) *csv.Reader {
	reader := csv.NewReader(input)
	// TrimLeadingSpace would take the tab after an empty cell for padding.
	reader.Comma, reader.TrimLeadingSpace, reader.FieldsPerRecord, reader.ReuseRecord = d.separator, d.hasPadding && d.separator != '\t', -1, true
	return reader
}

// csvHeader has the names of the columns, and the indexes of those in the key.
type csvHeader struct {
	csvDialect
	line       int
	names      []string
	keyIndexes []int
}

// parseCSV makes each row a document, with the text of each cell as a string.
func (t keyTemplate) parseCSV(input io.Reader, emit func(record) error) (err error) {
	buffered, prefix, err := peekCSV(transform.NewReader(input, doubledReturnRemover{}))
	if err != nil {
		return err
	}
	header, err := t.findHeader(prefix)
	if err != nil {
		return err
	}
	limiter := &recordLimiter{input: buffered}
	reader := header.newReader(limiter)
	var object []byte
	isAfterNumberedKey, candidate := false, headerCandidate{header: &header}
	defer func() {
		if candidate.isHeader() { // It also explains an error in a later row.
			err = newOtherHeaderError(candidate.line, header.line)
		}
	}()
	keyValues := make([]string, len(t.names))
	for line, totalLine := 0, 0; ; limiter.startRecord() {
		cells, err := reader.Read()
		if errors.Is(err, io.EOF) && totalLine > 0 {
			return fmt.Errorf("line %d: the last row looks like a row of totals; remove it, or move it up if it is a document", totalLine)
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return describeCSVError(err, line)
		}
		if line, _ = reader.FieldPos(0); line <= header.line || isBlankRow(cells) {
			continue
		}
		// Concatenated files repeat the header.
		if slices.EqualFunc(cells, header.names, isColumnName) {
			candidate.endSearch()
			continue
		}
		if !t.hasSingleHeader {
			isCertain, isPossible := header.classifyOtherHeader(cells, isAfterNumberedKey)
			if candidate.addRow(cells, line, isPossible, isAfterNumberedKey); isCertain {
				return newOtherHeaderError(line, header.line)
			}
		}
		if totalLine = 0; slices.ContainsFunc(header.keyIndexes, func(index int) bool { return index < len(cells) && totalPattern.MatchString(cells[index]) }) {
			totalLine = line
		}
		next := record{position: line}
		if object, err = header.appendDocument(object[:0], cells); err == nil {
			for i, index := range header.keyIndexes {
				keyValues[i] = cells[index]
			}
			isAfterNumberedKey = slices.ContainsFunc(keyValues, hasDigit)
			next.operation = dagkv.Operation{Value: object}
			next.operation.Key, err = t.buildKey(keyValues)
		}
		if err == nil {
			err = emit(next)
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", line, err)
		}
	}
}

// peekCSV returns input with line breaks that encoding/csv knows, and its start.
func peekCSV(input io.Reader) (io.Reader, []byte, error) {
	buffered := bufio.NewReaderSize(input, csvPrefixBytes)
	prefix, err := buffered.Peek(csvPrefixBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, nil, fmt.Errorf("line %d: %w", bytes.Count(prefix, []byte("\n"))+1, err)
	}
	// A spreadsheet that ends rows with CR may break lines within a cell with LF.
	if index := bytes.IndexAny(prefix, "\r\n"); index < 0 || prefix[index] == '\n' || bytes.Contains(prefix, []byte("\r\n")) {
		return buffered, prefix, nil
	}
	return peekCSV(carriageReturnReplacer{buffered})
}

type carriageReturnReplacer struct{ input io.Reader }

func (r carriageReturnReplacer) Read(buffer []byte) (int, error) {
	count, err := r.input.Read(buffer)
	for i, character := range buffer[:count] {
		if character == '\r' {
			buffer[i] = '\n'
		}
	}
	return count, err
}

// doubledReturnRemover turns CR CR LF into CR LF. A CSV writer whose output passes through Windows' text mode ends its rows so.
type doubledReturnRemover struct{ transform.NopResetter }

func (doubledReturnRemover) Transform(output, input []byte, atEOF bool) (outputBytes, inputBytes int, err error) {
	const lineEnd = "\r\r\n"
	for ; inputBytes < len(input); inputBytes++ {
		rest := input[inputBytes:]
		switch {
		case rest[0] == '\r' && bytes.HasPrefix(rest, []byte(lineEnd)):
			continue
		case rest[0] == '\r' && !atEOF && bytes.HasPrefix([]byte(lineEnd), rest):
			return outputBytes, inputBytes, transform.ErrShortSrc
		case outputBytes == len(output):
			return outputBytes, inputBytes, transform.ErrShortDst
		}
		output[outputBytes] = rest[0]
		outputBytes++
	}
	return outputBytes, inputBytes, nil
}

// findHeader selects the separator with which the first row has the columns of the key.
func (t keyTemplate) findHeader(prefix []byte) (csvHeader, error) {
	separators, firstLine := csvSeparators, 1
	if match := separatorLinePattern.FindSubmatch(prefix); match != nil {
		separators, firstLine = string(match[1]), 2
	}
	var best, later csvHeader
	for _, separator := range separators {
		rows := t.listHeaderCandidates(prefix, separator, firstLine)
		if len(rows) > 0 && rows[0].isBetterThan(best) {
			best = rows[0]
		}
		if index := slices.IndexFunc(rows, func(row csvHeader) bool { return row.keyIndexes != nil }); index > 0 {
			later = rows[index]
		}
	}
	switch {
	case best.names == nil:
		return best, errors.New("the file has no header row")
	case !utf8.ValidString(strings.Join(best.names, ",")):
		return best, fmt.Errorf("line %d: %w", best.line, errNotUTF8)
	case best.keyIndexes == nil && later.keyIndexes != nil:
		return best, fmt.Errorf("line %d is not the header, which seems to be line %d; remove the lines above the header", best.line, later.line)
	case best.keyIndexes == nil:
		return best, fmt.Errorf("line %d: %s needs the columns %q, and the header has %.40q", best.line, t.subject, t.names, best.names[:min(len(best.names), maxListedNames)])
	}
	for i, name := range best.names {
		if strings.Contains(name, "\r") {
			return best, fmt.Errorf("line %d: the name of column %d has a CR, so the file mixes line breaks; save it with one kind", best.line, i+1)
		}
		if name == document.StampsName {
			return best, fmt.Errorf("line %d: the name %q of column %d is reserved; rename it", best.line, name, i+1)
		}
		if index := slices.Index(best.names[:i], name); name != "" && index >= 0 {
			return best, fmt.Errorf("line %d: columns %d and %d are both named %.80q; rename one", best.line, index+1, i+1, name)
		}
	}
	return best, nil
}

// listHeaderCandidates reads each of the first rows that are not blank as a header.
func (t keyTemplate) listHeaderCandidates(prefix []byte, separator rune, firstLine int) (rows []csvHeader) {
	const maxRows = 20
	reader := csvDialect{separator, true}.newReader(bytes.NewReader(prefix))
	reader.LazyQuotes = true // parseCSV reports the errors of the chosen separator.
	lines := bytes.Split(prefix, []byte("\n"))
	for len(rows) < maxRows {
		cells, err := reader.Read()
		if err != nil {
			break
		}
		row := csvHeader{csvDialect: csvDialect{separator: separator}}
		if row.line, _ = reader.FieldPos(0); row.line < firstLine || isBlankRow(cells) {
			continue
		}
		row.hasPadding = len(cells) > 1
		for i, cell := range cells {
			if line, column := reader.FieldPos(i); i > 0 {
				text := lines[line-1]
				row.hasPadding = row.hasPadding && bytes.HasSuffix(text[:min(column-1, len(text))], []byte(" "))
			}
			row.names = append(row.names, trimColumnName(cell))
		}
		for _, name := range t.names {
			row.keyIndexes = append(row.keyIndexes, findColumn(row.names, name))
		}
		if slices.Contains(row.keyIndexes, -1) {
			row.keyIndexes = nil
		}
		rows = append(rows, row)
	}
	return rows
}

// findColumn returns the index of name, or of the only column that differs from it in letter case or normalization, or -1.
func findColumn(columns []string, name string) int {
	if index := slices.Index(columns, name); index >= 0 {
		return index
	}
	isSimilar := func(column string) bool { return strings.EqualFold(norm.NFC.String(column), norm.NFC.String(name)) }
	if index := slices.IndexFunc(columns, isSimilar); !slices.ContainsFunc(columns[index+1:], isSimilar) {
		return index
	}
	return -1
}

func (h csvHeader) isBetterThan(other csvHeader) bool {
	if hasKey := h.keyIndexes != nil; hasKey != (other.keyIndexes != nil) {
		return hasKey
	}
	return len(h.names) > len(other.names)
}

// classifyOtherHeader reports isCertain if cells has the names of the key's columns in their places, or has those and most other names in any order
// and letter case, or has them after the byte order mark of a concatenated file. Without further evidence, a row that has only
// those names and no digit in its key isPossible if no cell starts with a digit, or if isAfterNumberedKey.
func (h csvHeader) classifyOtherHeader(cells []string, isAfterNumberedKey bool) (isCertain, isPossible bool) {
	if !slices.ContainsFunc(h.keyIndexes, func(index int) bool { return index >= len(cells) || !isColumnName(cells[index], h.names[index]) }) {
		return true, false
	}
	hasName := func(name string) bool {
		return slices.ContainsFunc(cells, func(cell string) bool { return strings.EqualFold(trimColumnName(cell), name) })
	}
	if slices.ContainsFunc(h.keyIndexes, func(index int) bool { return !hasName(h.names[index]) }) {
		return false, false
	}
	nameCount := 0
	for _, name := range h.names {
		if name != "" && hasName(name) {
			nameCount++
		}
	}
	if nameCount > 1 && 2*nameCount > len(h.names) || strings.HasPrefix(cells[0], "\ufeff") {
		return true, false
	}
	if slices.ContainsFunc(h.keyIndexes, func(index int) bool { return index < len(cells) && hasDigit(cells[index]) }) {
		return false, false
	}
	startsWithDigit := func(cell string) bool { return cell != "" && hasDigit(cell[:1]) }
	return false, isAfterNumberedKey || !slices.ContainsFunc(cells, startsWithDigit)
}

func hasDigit(text string) bool { return strings.ContainsAny(text, "0123456789") }

func trimColumnName(cell string) string { return strings.TrimSpace(strings.TrimPrefix(cell, "\ufeff")) }

func isColumnName(cell, name string) bool { return trimColumnName(cell) == name }

func isBlankRow(cells []string) bool {
	return !slices.ContainsFunc(cells, func(cell string) bool { return strings.TrimSpace(cell) != "" })
}

func (h csvHeader) appendDocument(object []byte, cells []string) ([]byte, error) {
	// Even a further empty cell is refused: an unquoted separator has then moved the cells after it.
	if len(cells) != len(h.names) {
		return nil, fmt.Errorf("the row has %d cells, and the header has %d; quote a cell that contains %q or a line break, and remove lines that are not rows", len(cells), len(h.names), h.separator)
	}
	delimiter := byte('{')
	for i, cell := range cells {
		if h.names[i] == "" {
			if strings.TrimSpace(cell) != "" {
				return nil, fmt.Errorf("column %d has the cell %.80q, but no name in the header", i+1, cell)
			}
			continue
		}
		var err error
		object, _ = jsontext.AppendQuote(append(object, delimiter), h.names[i]) // findHeader has checked that it is UTF-8.
		if object, err = jsontext.AppendQuote(append(object, ':'), cell); err != nil {
			return nil, fmt.Errorf("column %.80q: %w", h.names[i], errNotUTF8)
		}
		delimiter = ','
	}
	return append(object, '}'), nil
}

func describeCSVError(err error, previousLine int) error {
	if failure, ok := errors.AsType[*csv.ParseError](err); ok {
		return fmt.Errorf(`line %d: %w; a cell with a quote must start and end with one, and double those within, as in "12"" pipe"`, failure.StartLine, failure.Err)
	}
	return fmt.Errorf("the row after line %d: %w", previousLine, err)
}
