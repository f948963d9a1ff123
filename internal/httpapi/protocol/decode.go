package protocol

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strconv"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/norvane/dagkv"
)

// object is the union of the fields of operations, records and errors. It is
// decoded token by token, which avoids a copy of each value through a string.
type object struct {
	operation        dagkv.Operation
	record           dagkv.Record
	failure          jsontext.Value
	hasKey, hasValue bool
	// valueError is reported after the whole object, since a later field may show that it has a foreignFormat.
	valueError, foreignFormat error
	// misspelledRanks is an unknown field that resembles "ranks". It is ordinary data unless the operation is a patch.
	misspelledRanks string
}

// LineDecoder decodes one JSON object per call, reusing its buffers. Invalid
// UTF-8 is an error, never replaced. Results do not alias the line.
type LineDecoder struct {
	decoder jsontext.Decoder
	input   bytes.Buffer
}

// DecodeOperation decodes and validates one line of an import.
func (d *LineDecoder) DecodeOperation(line []byte) (dagkv.Operation, error) {
	decoded, err := d.decodeLine(line)
	if err != nil {
		return dagkv.Operation{}, err
	}
	return decoded.buildOperation()
}

// DecodeRecord decodes one line of a scan or a watch. A line that reports a
// failure of the stream is returned as that error.
func (d *LineDecoder) DecodeRecord(line []byte) (dagkv.Record, error) {
	decoded, err := d.decodeLine(line)
	if err != nil {
		return dagkv.Record{}, err
	}
	if decoded.valueError != nil {
		return dagkv.Record{}, decoded.valueError
	}
	if !decoded.hasKey {
		failure := &Error{}
		if err := json.Unmarshal(decoded.failure, failure); err != nil {
			return dagkv.Record{}, errMissingKey
		}
		return dagkv.Record{}, failure
	}
	decoded.record.Key, decoded.record.Value, decoded.record.Ranks = decoded.operation.Key, decoded.operation.Value, decoded.operation.Ranks
	return decoded.record, nil
}

var errMissingKey = Errorf(dagkv.ErrInvalid, `field "key" is missing`)

func (d *LineDecoder) decodeLine(line []byte) (object, error) {
	// jsontext reads a bytes.Buffer without copying it.
	d.input = *bytes.NewBuffer(line)
	d.decoder.Reset(&d.input)
	var decoded object
	err := decoded.read(&d.decoder)
	if err == nil && len(bytes.TrimSpace(line[d.decoder.InputOffset():])) > 0 {
		err = errors.New("unexpected data after the JSON object")
	}
	if err != nil {
		return decoded, Errorf(dagkv.ErrInvalid, "%s; expected one JSON object per line, in UTF-8", describeSyntaxError(err))
	}
	return decoded, nil
}

func describeSyntaxError(err error) string {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return "incomplete JSON object"
	}
	if syntaxError, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		return fmt.Sprintf("%s at byte offset %d", syntaxError.Err, syntaxError.ByteOffset)
	}
	return err.Error()
}

func (o *object) buildOperation() (dagkv.Operation, error) {
	// The record of a tombstone, as a watch or a staged export has it, is a delete.
	o.operation.Delete = o.operation.Delete || o.record.Deleted && o.record.Version != "" && len(o.operation.Value) == 0
	if o.operation.Staged != nil {
		o.operation.Staged.Version = o.record.Version
	}
	switch {
	case o.foreignFormat != nil || o.valueError != nil:
		return o.operation, cmp.Or(o.foreignFormat, o.valueError)
	case !o.hasKey:
		return o.operation, errMissingKey
	case o.record.Deleted && !o.operation.Delete:
		return o.operation, Errorf(dagkv.ErrInvalid, `key %.80q has "deleted": true; write "delete": true without a value, or remove the field`, o.operation.Key)
	case o.operation.Delete && len(o.operation.Value) > 0:
		return o.operation, Errorf(dagkv.ErrInvalid, `key %.80q has both a value and "delete": true`, o.operation.Key)
	case (o.operation.Patch != nil || len(o.operation.Add) > 0) && o.hasValue:
		return o.operation, Errorf(dagkv.ErrInvalid, `key %.80q has both a value and a "patch" or "add"`, o.operation.Key)
	case o.operation.Patch != nil && o.misspelledRanks != "":
		return o.operation, Errorf(dagkv.ErrInvalid, `the patch of key %.80q has the unknown field %.80q; write "ranks"`, o.operation.Key, o.misspelledRanks)
	case o.operation.Staged != nil && o.record.Version == "":
		return o.operation, Errorf(dagkv.ErrInvalid, `key %.80q has "staged_supersedes" without "version"`, o.operation.Key)
	case o.operation.Delete:
		o.operation.Value = nil
	case !o.hasValue && o.operation.Patch == nil && len(o.operation.Add) == 0:
		return o.operation, Errorf(dagkv.ErrInvalid, `key %.80q needs "value", "value_base64", "patch", "add" or "delete": true`, o.operation.Key)
	}
	return o.operation, dagkv.ValidateOperation(o.operation)
}

func readDelimiter(decoder *jsontext.Decoder, expected jsontext.Kind) error {
	token, err := decoder.ReadToken()
	switch {
	case err != nil || token.Kind() == expected:
		return err
	case token.Kind() == '[':
		return errors.New("found a JSON array instead of an object")
	}
	return fmt.Errorf("found JSON token %q instead of %q", token.Kind().String(), expected.String())
}

func (o *object) read(decoder *jsontext.Decoder) error {
	if err := readDelimiter(decoder, '{'); err != nil {
		return err
	}
	var nameBuffer [32]byte
	for decoder.PeekKind() != '}' {
		quotedName, err := decoder.ReadValue()
		if err != nil {
			return err
		}
		name, err := jsontext.AppendUnquote(nameBuffer[:0], quotedName)
		if err != nil {
			return err
		}
		value, err := decoder.ReadValue()
		if err != nil {
			return err
		}
		// A null version would make a write unconditional, so it is an error; other nulls mean absent.
		if value.Kind() == 'n' && !bytes.HasPrefix(name, []byte("if_version")) {
			continue
		}
		if err := o.setField(name, value); err != nil {
			return fmt.Errorf("field %.80q %w", string(name), err)
		}
	}
	return readDelimiter(decoder, '}')
}

func (o *object) setField(name []byte, value jsontext.Value) (err error) {
	switch string(name) {
	case "key":
		o.hasKey = true
		return decodeString(value, &o.operation.Key)
	case "value":
		return o.setValue(value, false)
	case "value_base64":
		return o.setValue(value, true)
	case "patch":
		return o.setPatch(value)
	case "ranks":
		return o.setRanks(value)
	case "add":
		return o.setAdditions(value)
	case "replace":
		return o.setReplacements(value)
	case "previous":
		return o.setPrevious(value)
	case "overwrite":
		return decodeBoolean(value, &o.operation.Overwrite)
	case "delete":
		return decodeBoolean(value, &o.operation.Delete)
	case "if_version":
		if err = decodeString(value, &o.operation.IfVersion); err == nil && o.operation.IfVersion == "" {
			return errors.New("must not be empty")
		}
		return err
	case "if_versions":
		var versions []dagkv.Version
		if len(value) > maxVersionListBytes || json.Unmarshal(value, &versions) != nil || len(versions) == 0 {
			return fmt.Errorf("must be a non-empty array of strings, of at most %d bytes", maxVersionListBytes)
		}
		o.operation.IfVersions = versions
	case "staged_supersedes":
		if o.operation.Staged = new(dagkv.StagedVersion); json.Unmarshal(value, &o.operation.Staged.Supersedes) != nil {
			return errors.New("must be an array of strings")
		}
	case "if_no_versions":
		return decodeBoolean(value, &o.operation.IfNoVersions)
	case "if_absent":
		return decodeBoolean(value, &o.operation.IfAbsent)
	case "if_present":
		return decodeBoolean(value, &o.operation.IfPresent)
	// Operations may carry the fields of a record with other types, so type errors in these are ignored.
	case "version":
		_ = decodeString(value, &o.record.Version)
	case "deleted":
		_ = decodeBoolean(value, &o.record.Deleted)
	case "conflicts":
		o.record.ConflictCount, _ = strconv.Atoi(string(value))
	// Other unknown fields are ignored. With these, "key" and "value" are not the user's data.
	case "doc":
		if value.Kind() == '{' {
			o.foreignFormat = errCouchDBRow
		}
	case "mod_revision":
		o.foreignFormat = errEtcdRecord
	case "error":
		o.failure = value.Clone()
	default:
		if resemblesCondition(name) {
			return errors.New("is not one of if_version, if_versions, if_no_versions, if_absent and if_present")
		}
		if len(name) > 0 && name[0]|0x20 == 'd' && value.Kind() != 'f' && dryRunPattern.MatchString(string(name)) { //nolint:mirror // Match would move the caller's buffer to the heap.
			return errors.New("is not supported: a write has no dry run")
		}
		if string(name) == "wait" && string(value) == `"relay"` {
			return errors.New("is a query parameter, not a field")
		}
		if value.Kind() == 't' && bytes.EqualFold(name, []byte("delete")) {
			return errors.New(`must be written "delete"`)
		}
		if resemblesRanks(name) {
			o.misspelledRanks = string(name)
		}
	}
	return nil
}

// conditionPattern matches the word "if" at the start of a name, but not a word such as "iface".
var conditionPattern = regexp.MustCompile(`^(?i:(only[-_ ]?)?if)([^a-zA-Z]|$|[A-Z]+[a-z]|(?i:ver|rev|abs|pres|match|no|exist|miss|etag|un|mod|new|empty|equal|value))|^[iI]f[A-Z]`)

// resemblesCondition also matches spellings such as ifNotExists and If-Match. Ignoring one would make the write unconditional.
func resemblesCondition(name []byte) bool {
	hasPrefix := func(prefix string) bool { return bytes.EqualFold(name[:min(len(name), len(prefix))], []byte(prefix)) }
	if hasPrefix("if") && isMistypedCondition(name) {
		return true
	}
	return (hasPrefix("if") || hasPrefix("only")) && conditionPattern.MatchString(string(name)) //nolint:mirror // Match would move the caller's buffer to the heap.
}

// isMistypedCondition reports that name has the letters of a condition in any order, with at most two missing or added.
func isMistypedCondition(name []byte) bool {
	for _, condition := range []string{"ifversion", "ifversions", "ifnoversions", "ifabsent", "ifpresent", "ifmatch", "ifexists"} {
		var surplus [256]int
		for _, letter := range name {
			surplus[letter|0x20]++ // The bit selects lower case.
		}
		for _, letter := range []byte(condition) {
			surplus[letter]--
		}
		differenceCount := 0
		for _, count := range surplus {
			differenceCount += max(count, -count)
		}
		if differenceCount <= 2 {
			return true
		}
	}
	return false
}

// resemblesRanks matches spellings such as rank, Ranks and member_ranks. Ignoring one would let a lower rank win.
func resemblesRanks(name []byte) bool {
	const word = "rank"
	for ; len(name) >= len(word); name = name[1:] {
		if bytes.EqualFold(name[:len(word)], []byte(word)) {
			return true
		}
	}
	return false
}

var (
	errNotString = errors.New("must be a JSON string")

	errValueNotString error = Errorf(dagkv.ErrInvalid,
		`field "value" or "value_base64" must be a JSON string; "dagkv import --format json" stores another JSON value as its text`)
	errCouchDBRow error = Errorf(dagkv.ErrInvalid, `field "doc" would be dropped; read CouchDB rows with "dagkv import --format couchdb", or remove the field`)
	errEtcdRecord error = Errorf(dagkv.ErrInvalid,
		`field "mod_revision" marks an etcd record, whose key and value are base64; read it with "dagkv import --format etcd"`)
)

func (o *object) setValue(quoted jsontext.Value, isBase64 bool) error {
	if quoted.Kind() != '"' {
		o.valueError = errValueNotString
		return nil
	}
	value, err := jsontext.AppendUnquote(nil, quoted)
	if err == nil && isBase64 {
		value, err = base64.StdEncoding.AppendDecode(nil, value)
	}
	switch {
	case err != nil:
		return fmt.Errorf("is malformed: %w", err)
	case len(value) > 0 && len(o.operation.Value) > 0:
		return errors.New("is the second value of this operation")
	case len(o.operation.Value) == 0:
		o.operation.Value = value
	}
	if cap(value) > 2*len(value)+64 {
		// Limits count decoded bytes, so the capacity of a heavily escaped value must not be retained.
		o.operation.Value = bytes.Clone(o.operation.Value)
	}
	o.hasValue = true
	return nil
}

func decodeString[Text ~string](quoted jsontext.Value, target *Text) error {
	if quoted.Kind() != '"' {
		return errNotString
	}
	var buffer [128]byte
	text, err := jsontext.AppendUnquote(buffer[:0], quoted)
	*target = Text(text)
	return err
}

func decodeBoolean(value jsontext.Value, target *bool) error {
	if value.Kind() != 't' && value.Kind() != 'f' {
		return errors.New("must be true or false")
	}
	*target = value.Kind() == 't'
	return nil
}
