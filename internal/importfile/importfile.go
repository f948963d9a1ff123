// Package importfile converts CSV, JSON and the dumps of other databases to the JSON Lines of POST /v1/import.
// It checks a whole file before it returns any operation, so a refused file saves nothing. It streams through temporary files.
package importfile

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/norvane/dagkv"
)

// The formats of Options.Format.
const (
	FormatJSONLines = "jsonl"
	FormatJSON      = "json"
	FormatCSV       = "csv"
	FormatCouchDB   = "couchdb"
	FormatMongoDB   = "mongodb"
	FormatEtcd      = "etcd"
)

// Options says how a file is read.
type Options struct {
	Format string
	// KeyTemplate makes each CSV row or JSON object a document. {NAME} stands for its cell or member NAME.
	KeyTemplate string
	// Encoding names the character encoding of a file without a byte order mark. The default is UTF-8.
	Encoding string
	// NeedsUniqueKeys refuses two operations on one key in every format, as Spool.CompareWithPrevious requires.
	NeedsUniqueKeys bool
	// HasSingleHeader says that no CSV row is the header of a concatenated file with other columns.
	HasSingleHeader bool
}

// record is one operation of a file.
type record struct {
	operation dagkv.Operation
	// position is the line of a CSV row, or the number of a JSON record. It starts at 1, and increases.
	position int
	// mayRepeat is set where the order of a file says that a later record of the key replaces an earlier one.
	mayRepeat bool
}

// parser calls emit for each record of UTF-8 input. The record's value is valid only during the call.
type parser func(input io.Reader, emit func(record) error) error

// NeedsConversion is false for JSON Lines of operations, which the node reads as they arrive.
func (o Options) NeedsConversion() bool {
	return o.Format != FormatJSONLines || o.KeyTemplate != "" || o.NeedsUniqueKeys
}

// GetPositionUnit names what the lines of a converted file count.
func (o Options) GetPositionUnit() string {
	if o.Format == FormatCSV {
		return "line"
	}
	return "record"
}

func (o Options) selectParser() (parser, error) {
	if o.KeyTemplate == "" {
		switch o.Format {
		case FormatJSON, FormatJSONLines:
			return parseOperations, nil
		case FormatCouchDB:
			return parseCouchDB, nil
		case FormatMongoDB:
			return parseMongoDB, nil
		case FormatEtcd:
			return parseEtcd, nil
		}
		return nil, fmt.Errorf("--format %s needs --key, such as --key 'orders/{id}' for the column id", o.Format)
	}
	template, err := parseKeyTemplate(o.KeyTemplate)
	switch {
	case err != nil:
		return nil, err
	case o.Format == FormatCSV:
		template.hasSingleHeader = o.HasSingleHeader
		return template.parseCSV, nil
	case o.Format == FormatJSON || o.Format == FormatJSONLines:
		return template.parseObjects, nil
	}
	return nil, fmt.Errorf("--format %s takes no --key, since the file has the keys", o.Format)
}

// Convert reads all of input, and returns its operations as JSON Lines in a Spool, which the caller must remove.
// An operation's line number is its position in input; see GetPositionUnit.
func Convert(input io.Reader, options Options) (*Spool, error) {
	parse, err := options.selectParser()
	if err != nil {
		return nil, err
	}
	buffered := bufio.NewReader(input)
	prefix, err := buffered.Peek(buffered.Size())
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	hint := FindHint(prefix, options)
	text, err := DecodeText(buffered, options.Encoding)
	if err != nil {
		return nil, err
	}
	spool, err := createSpool()
	if err != nil {
		return nil, err
	}
	err = parse(text, func(next record) error {
		next.mayRepeat = next.mayRepeat && !options.NeedsUniqueKeys
		return spool.add(next)
	})
	switch {
	case err == nil:
		err = cmp.Or(spool.lines.flush(), spool.checkKeys(options.GetPositionUnit()))
	case errors.Is(err, errOtherHeader):
		err = fmt.Errorf("%w, or pass --single-header if that line is a row", err)
	case hint != "" && spool.lineCount == 0:
		err = fmt.Errorf("%w; %s", err, hint)
	}
	if err != nil {
		spool.Remove()
		return nil, err
	}
	return spool, nil
}
