package main

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"regexp"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

// jsonRecord keeps the text of each member, so that no number is rounded.
type jsonRecord map[string]jsontext.Value

// documentFormat is a JSON file of records, which stand in a sequence, in an array, or in the array listMember of an envelope.
type documentFormat struct {
	// envelopeStart matches a file that is one envelope.
	envelopeStart *regexp.Regexp
	listMember    string
	// convert returns the operation for the record with the given text. identifiers has the earlier records of the file.
	convert func(record jsonRecord, text jsontext.Value, identifiers mongoIDTypes) (jsonRecord, error)
}

// mongoIDPattern captures the text of a compact ID.
var mongoIDPattern = regexp.MustCompile(`^(?:"(.*)"|(-?\d+)|\{"\$(?:oid|numberInt|numberLong)":"([^"]*)"\})$`)

var documentFormats = map[string]documentFormat{
	"json": {regexp.MustCompile(`^\s*\{\s*"operations"`), "operations", func(record jsonRecord, _ jsontext.Value, _ mongoIDTypes) (jsonRecord, error) {
		return record, nil
	}},
	"couchdb": {regexp.MustCompile(`^\s*\{\s*"(total_rows|offset|update_seq|rows)"`), "rows", func(record jsonRecord, _ jsontext.Value, _ mongoIDTypes) (jsonRecord, error) {
		if record["doc"].Kind() == 'n' {
			return jsonRecord{"key": record["id"], "delete": jsontext.Value("true")}, nil
		}
		if record["doc"].Kind() != '{' {
			return nil, errors.New(`the row has no "doc"; dump the database with include_docs=true`)
		}
		return jsonRecord{"key": record["id"], "value": record["doc"]}, nil
	}},
	"mongodb": {nil, "", func(record jsonRecord, text jsontext.Value, identifiers mongoIDTypes) (jsonRecord, error) {
		match := mongoIDPattern.FindSubmatch(record["_id"])
		if match == nil {
			return nil, errors.New(`its "_id" must be a string, an integer or an ObjectId`)
		}
		key := fmt.Appendf(nil, `"%s%s%s"`, match[1], match[2], match[3])
		return jsonRecord{"key": key, "value": text}, identifiers.add(key, record["_id"].Kind() == '"')
	}},
	"etcd": {regexp.MustCompile(`^\s*\{\s*"(header|kvs)"`), "kvs", func(record jsonRecord, _ jsontext.Value, _ mongoIDTypes) (_ jsonRecord, err error) {
		var key []byte
		operation := jsonRecord{"value_base64": record["value"]}
		if record["value"] == nil {
			operation["value_base64"] = jsontext.Value(`""`)
		}
		if err = json.Unmarshal(record["key"], &key); err == nil {
			operation["key"], err = jsontext.AppendQuote(nil, key)
		}
		return operation, err
	}},
}

// convertToLines gives load the JSON Lines of the operations in input. They end before a malformed record, whose error it returns.
func (f documentFormat) convertToLines(input io.Reader, load func(lines io.Reader) error) error {
	reader, writer := io.Pipe()
	defer reader.Close()
	result := make(chan error, 1)
	output := &batchWriter{output: bufio.NewWriter(writer)}
	lines := &deferringWriter{output: output, isDeferring: f.listMember == "kvs"}
	go func() {
		defer writer.Close()
		// A file of the size of a batch takes one read, so no flush precedes its last member.
		text := protocol.DecodeText(bufio.NewReaderSize(flushingReader{input, output}, protocol.MaxBatchBodyBytes))
		result <- errors.Join(f.writeLines(bufio.NewReader(text), lines, output), output.Flush())
	}()
	if err := load(reader); err != nil {
		return fmt.Errorf("%w (each record counts as one line)", err)
	}
	switch err := <-result; {
	case errors.Is(err, errKeysOnly):
		return errKeysOnly
	case errors.Is(err, errBatchNotSaved):
		return err
	case len(lines.deferred) > 0:
		return errors.Join(err, errKeysOnly)
	case err != nil:
		return fmt.Errorf("%w; the earlier records were saved", err)
	}
	return nil
}

// flushingReader flushes output before each read of input, so that an idle input delays neither a record nor its error.
type flushingReader struct {
	input  io.Reader
	output *batchWriter
}

func (r flushingReader) Read(buffer []byte) (int, error) {
	if err := r.output.Flush(); err != nil {
		return 0, err
	}
	return r.input.Read(buffer)
}

var incompleteStartPattern = regexp.MustCompile(`^\s*(?:\{\s*(?:"[^"]*)?)?$`)

// peekFirstName returns the start of input, and waits for no more of it than the name of the first member.
func peekFirstName(input *bufio.Reader) (prefix []byte) {
	for err := error(nil); err == nil && incompleteStartPattern.Match(prefix); {
		_, err = input.Peek(len(prefix) + 1) // The decoder gets the same error.
		prefix, _ = input.Peek(input.Buffered())
	}
	return prefix
}

func (f documentFormat) writeLines(input *bufio.Reader, lines *deferringWriter, batch *batchWriter) (err error) {
	isEnvelope := f.envelopeStart != nil && f.envelopeStart.Match(peekFirstName(input))
	envelope, identifiers := envelopeState{listMember: f.listMember}, mongoIDTypes{}
	decoder, output := jsontext.NewDecoder(input), jsontext.NewEncoder(lines)
	for recordCount := 0; err == nil; {
		kind, depth := decoder.PeekKind(), decoder.StackDepth()
		container, length := decoder.StackIndex(depth)
		isMemberValue := container == '{' && length%2 == 1
		switch {
		case isMemberValue:
			if f.listMember == "operations" {
				err = batch.checkMember(decoder.StackPointer().LastToken())
			}
			if err == nil {
				err = envelope.readMemberValue(decoder)
			}
		case container == '{' && kind == '}':
			err = cmp.Or(envelope.readEnd(decoder), batch.endObject())
		case container == '{' || kind == ']' || depth == 0 && (kind == '[' || kind == '{' && isEnvelope):
			if depth == 0 && kind == '{' && f.listMember == "operations" {
				batch.startObject()
			}
			_, err = decoder.ReadToken()
		default:
			recordCount++
			if err = f.writeLine(decoder, output, lines, identifiers); err != nil {
				err = fmt.Errorf("record %d: %w", recordCount, err)
			}
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// envelopeState checks that each top-level object of a file of envelopes is one, since its other members are skipped.
type envelopeState struct {
	listMember  string
	objectCount int
	hasList     bool
	// etcd omits "kvs" and "count" from an empty result, and only "kvs" with --count-only.
	hasHeader, hasCount bool
}

// readMemberValue enters the list of records, and skips any other value.
func (e *envelopeState) readMemberValue(decoder *jsontext.Decoder) error {
	name, kind := decoder.StackPointer().LastToken(), decoder.PeekKind()
	if name == e.listMember && (kind == '[' || kind == 'n') {
		e.hasList = true
		_, err := decoder.ReadToken()
		return err
	}
	value, err := decoder.ReadValue()
	switch {
	case err != nil:
		return err
	case name == e.listMember:
		return fmt.Errorf("%q of top-level object %d is not an array", name, e.objectCount+1)
	case name == "error" && kind != 'n':
		return fmt.Errorf("top-level object %d reports the error %.200s, so the dump is incomplete", e.objectCount+1, value)
	case name == "more" && kind == 't':
		return errors.New(`the dump has "more": true, so it lacks keys; repeat it without a limit`)
	}
	e.hasHeader = e.hasHeader || name == "header"
	e.hasCount = e.hasCount || name == "count" && string(bytes.Trim(value, `"`)) != "0"
	return nil
}

func (e *envelopeState) readEnd(decoder *jsontext.Decoder) error {
	if isEmptyResult := e.listMember == "kvs" && e.hasHeader && !e.hasCount; !e.hasList && !isEmptyResult {
		return fmt.Errorf("top-level object %d has no %q array", e.objectCount+1, e.listMember)
	}
	*e = envelopeState{listMember: e.listMember, objectCount: e.objectCount + 1}
	_, err := decoder.ReadToken()
	return err
}

// mongoIDTypes says for the digest of each key that looks like an ObjectId or an integer whether its "_id" was a string.
type mongoIDTypes map[uint64]bool

var (
	ambiguousKeyPattern = regexp.MustCompile(`^(?:[0-9a-f]{24}|-?\d+)$`)
	keyDigestSeed       = maphash.MakeSeed()
)

// add fails if an "_id" of another type had the same key, whose document would be overwritten.
func (m mongoIDTypes) add(quotedKey jsontext.Value, isString bool) error {
	key, err := jsontext.AppendUnquote(nil, quotedKey)
	if err != nil || !ambiguousKeyPattern.Match(key) {
		return err
	}
	digest := maphash.Bytes(keyDigestSeed, key)
	if wasString, found := m[digest]; found && wasString != isString {
		return fmt.Errorf(`its "_id" differs from an earlier one only in type, so both have the key %q; change one of them`, key)
	}
	m[digest] = isString
	return nil
}

func (f documentFormat) writeLine(decoder *jsontext.Decoder, output *jsontext.Encoder, lines *deferringWriter, identifiers mongoIDTypes) error {
	text, err := decoder.ReadValue()
	if err != nil {
		return err
	}
	text = text.Clone()
	var record jsonRecord
	if err := errors.Join(text.Compact(), json.Unmarshal(text, &record)); err != nil || record == nil {
		return errors.New("it is not a JSON object")
	}
	operation, err := f.convert(record, text, identifiers)
	if err != nil {
		return err
	}
	if value := operation["value"]; value != nil && value.Kind() != '"' && value.Kind() != 'n' {
		operation["value"], _ = jsontext.AppendQuote(nil, value) // The decoder has checked that it is UTF-8.
	}
	lines.isDeferring = lines.isDeferring && record["value"] == nil
	return json.MarshalEncode(output, operation)
}
