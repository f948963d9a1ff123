package importfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"

	"github.com/go-json-experiment/json/jsontext"
)

// maxListedNames limits the columns or members that an error lists.
const maxListedNames = 20

// member keeps the text of its value, so that no number is rounded.
type member struct {
	name  string
	value jsontext.Value
}

// object is a JSON object without white space.
type object struct {
	text    jsontext.Value
	members []member
}

var decoderPool = sync.Pool{New: func() any { return new(jsontext.Decoder) }}

// parseObject takes valid JSON without white space. Another value than an object has no members.
func parseObject(text jsontext.Value) object {
	parsed := object{text: text}
	if text.Kind() != '{' {
		return parsed
	}
	decoder := decoderPool.Get().(*jsontext.Decoder)
	defer decoderPool.Put(decoder)
	decoder.Reset(bytes.NewBuffer(text), jsontext.AllowDuplicateNames(true))
	for _, err := decoder.ReadToken(); err == nil && decoder.PeekKind() == '"'; {
		token, _ := decoder.ReadToken()
		name := token.String()
		var value jsontext.Value
		value, err = decoder.ReadValue()
		end := int(decoder.InputOffset())
		parsed.members = append(parsed.members, member{name, text[end-len(value) : end]})
	}
	return parsed
}

// getValue returns nil for an absent member.
func (o object) getValue(name string) jsontext.Value {
	if index := slices.IndexFunc(o.members, func(m member) bool { return m.name == name }); index >= 0 {
		return o.members[index].value
	}
	return nil
}

func (o object) hasMember(name string) bool { return o.getValue(name) != nil }

func (o object) isTrue(name string) bool { return o.getValue(name).Kind() == 't' }

func (o object) getObject(name string) object { return parseObject(o.getValue(name)) }

func (o object) getString(name string) (text string, isString bool) {
	unquoted, err := jsontext.AppendUnquote(nil, o.getValue(name))
	return string(unquoted), err == nil
}

// hasOnly reports that each member has one of names.
func (o object) hasOnly(names ...string) bool {
	return !slices.ContainsFunc(o.members, func(m member) bool { return !slices.Contains(names, m.name) })
}

func (o object) describeMembers() string {
	var names []string
	for _, m := range o.members[:min(len(o.members), maxListedNames)] {
		names = append(names, m.name)
	}
	return fmt.Sprintf("its members are %.40q", names)
}

// errNoRecord is what jsonFormat.convert returns for an object that only describes the dump.
var errNoRecord = errors.New("the object is no record")

// jsonFormat is a file of JSON objects. They stand in a sequence, in arrays, or in the list of an envelope, whose members may have any order.
type jsonFormat struct {
	// listNames are the members of an envelope that hold records.
	listNames []string
	// recordMember is a member that no envelope has. A record with it may have a member of listNames.
	recordMember string
	// checkEnvelope gets the other members of an envelope, after its records.
	checkEnvelope func(object) error
	convert       func(object) (record, error)
}

type jsonReader struct {
	jsonFormat
	limiter     *recordLimiter
	decoder     *jsontext.Decoder
	emit        func(record) error
	recordCount int
}

func (f jsonFormat) parse(input io.Reader, emit func(record) error) error {
	r := &jsonReader{jsonFormat: f, limiter: &recordLimiter{input: input}, emit: emit}
	r.decoder = jsontext.NewDecoder(r.limiter)
	for {
		var err error
		r.limiter.startRecord()
		switch kind := r.decoder.PeekKind(); {
		case kind == '[':
			err = r.readList()
		case kind == '{' && len(f.listNames) > 0:
			err = r.readEnvelopeOrRecord()
		default:
			err = r.readRecord()
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return r.locateError(err)
		}
	}
}

func (r *jsonReader) readList() error {
	_, err := r.decoder.ReadToken()
	for err == nil && r.decoder.PeekKind() != ']' {
		err = r.readRecord()
		r.limiter.startRecord()
	}
	if err == nil {
		_, err = r.decoder.ReadToken()
	}
	return err
}

func (r *jsonReader) readRecord() error {
	text, err := r.decoder.ReadValue()
	if errors.Is(err, errRecordTooLarge) {
		return fmt.Errorf("record %d: %w", r.recordCount+1, errRecordTooLarge)
	}
	if err != nil {
		return err
	}
	return r.emitRecord(text.Clone())
}

func (r *jsonReader) emitRecord(text jsontext.Value) error {
	next, err := record{}, text.Compact()
	if text.Kind() != '{' {
		err = fmt.Errorf("%.40s is not a JSON object", text)
	}
	if err == nil {
		next, err = r.convert(parseObject(text))
	}
	if errors.Is(err, errNoRecord) {
		return nil
	}
	if r.recordCount++; err == nil {
		next.position = r.recordCount
		err = r.emit(next)
	}
	if err != nil {
		return fmt.Errorf("record %d: %w", r.recordCount, err)
	}
	return nil
}

// readEnvelopeOrRecord streams the list of a top-level object. An object without a list is a record.
func (r *jsonReader) readEnvelopeOrRecord() error {
	text, listName, isRecord := jsontext.Value("{"), "", false
	_, err := r.decoder.ReadToken()
	for err == nil && r.decoder.PeekKind() != '}' {
		var token jsontext.Token
		if token, err = r.decoder.ReadToken(); err != nil {
			return err
		}
		name := token.String()
		isRecord = isRecord || name == r.recordMember
		switch kind := r.decoder.PeekKind(); {
		case !isRecord && kind == '[' && slices.Contains(r.listNames, name):
			listName, err = name, r.readList()
		case !isRecord && kind == 'n' && slices.Contains(r.listNames, name):
			listName, err = name, r.decoder.SkipValue()
		default:
			var value jsontext.Value
			value, err = r.decoder.ReadValue()
			text, _ = jsontext.AppendQuote(text, name) // The decoder has checked that it is UTF-8.
			text = append(append(append(text, ':'), value...), ',')
		}
	}
	if err == nil {
		_, err = r.decoder.ReadToken()
	}
	text = append(bytes.TrimSuffix(text, []byte(",")), '}')
	switch {
	case err != nil:
		return err
	case listName == "":
		return r.emitRecord(text)
	case isRecord:
		return fmt.Errorf("an object has %q before %q, so it may be one record or a list of them; put the records into an array", listName, r.recordMember)
	}
	if err := text.Compact(); err != nil {
		return err
	}
	return r.checkEnvelope(parseObject(text))
}

// locateError adds the line at which the decoder has stopped.
func (r *jsonReader) locateError(err error) error {
	unread := r.decoder.UnreadBuffer()
	if failure, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		unread = unread[min(max(int(failure.ByteOffset-r.decoder.InputOffset()), 0), len(unread)):]
		switch {
		case errors.Is(err, io.ErrUnexpectedEOF):
			err = errors.New("the file ends within a JSON value, so it is incomplete")
		case strings.Contains(failure.Err.Error(), "UTF-8"): // jsontext does not export this error.
			err = errNotUTF8
		default:
			err = fmt.Errorf("invalid JSON at byte offset %d: %w", failure.ByteOffset, failure.Err)
		}
	}
	return fmt.Errorf("line %d: %w", 1+r.limiter.breakCount-bytes.Count(unread, []byte("\n")), err)
}

// checkDumpError refuses the error that a server sent in place of a page, or after a part of it.
func checkDumpError(page object) error {
	if failure := page.getValue("error"); failure != nil && failure.Kind() != 'n' {
		return fmt.Errorf("the dump reports the error %.200s, so it is incomplete", failure)
	}
	return nil
}
