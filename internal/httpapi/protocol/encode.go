package protocol

import (
	"encoding/base64"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/norvane/dagkv"
)

// ValuePieceBytes is how much of a value is encoded between two flushes. As a multiple of 3, it needs no base64 padding.
const ValuePieceBytes = 48 << 10

// FlushFunc may send buffer. It returns the buffer to go on with.
type FlushFunc func(buffer []byte) []byte

// KeepBuffer is the FlushFunc that sends nothing.
func KeepBuffer(buffer []byte) []byte { return buffer }

// AppendRecord appends the JSON form of record, without a newline.
func AppendRecord(buffer []byte, record dagkv.Record) []byte {
	return StreamRecord(buffer, record, KeepBuffer)
}

// StreamRecord is like AppendRecord, and calls flush within a large value, whose JSON form has up to six times its size.
func StreamRecord(buffer []byte, record dagkv.Record, flush FlushFunc) []byte {
	buffer = appendString(append(buffer, `{"key":`...), record.Key)
	if record.Deleted {
		buffer = append(buffer, `,"deleted":true`...)
	} else {
		buffer = appendValue(buffer, record.Value, flush)
	}
	buffer = appendNumbers(appendString(append(buffer, `,"version":`...), record.Version), `,"ranks":{`, record.Ranks)
	if record.ConflictCount > 0 {
		buffer = strconv.AppendInt(append(buffer, `,"conflicts":`...), int64(record.ConflictCount), 10)
	}
	return append(appendStagedSupersedes(buffer, record.Staged), '}')
}

func appendStagedSupersedes(buffer []byte, staged *dagkv.StagedVersion) []byte {
	if staged == nil {
		return buffer
	}
	return appendStrings(append(buffer, `,"staged_supersedes":`...), staged.Supersedes)
}

// AppendEvent appends the JSON form of the record of event, with its cursor as a further field.
func AppendEvent(buffer []byte, event dagkv.Event) []byte {
	buffer = AppendRecord(buffer, event.Record)
	return append(appendString(append(buffer[:len(buffer)-1], `,"cursor":`...), event.Cursor), '}')
}

// AppendOperation appends the JSON form of operation, which must have passed dagkv.ValidateOperation.
func AppendOperation(buffer []byte, operation dagkv.Operation) []byte {
	buffer = appendString(append(buffer, `{"key":`...), operation.Key)
	switch {
	case operation.Delete:
		buffer = append(buffer, `,"delete":true`...)
	case operation.Patch == nil && len(operation.Add) == 0:
		buffer = appendValue(buffer, operation.Value, KeepBuffer)
	}
	buffer = appendDocumentFields(buffer, operation)
	if operation.Staged != nil {
		buffer = appendStagedSupersedes(appendString(append(buffer, `,"version":`...), operation.Staged.Version), operation.Staged)
	}
	if operation.IfVersion != "" {
		buffer = appendString(append(buffer, `,"if_version":`...), operation.IfVersion)
	}
	if len(operation.IfVersions) > 0 {
		buffer = appendStrings(append(buffer, `,"if_versions":`...), operation.IfVersions)
	}
	if operation.IfNoVersions {
		buffer = append(buffer, `,"if_no_versions":true`...)
	}
	if operation.IfAbsent {
		buffer = append(buffer, `,"if_absent":true`...)
	}
	if operation.IfPresent {
		buffer = append(buffer, `,"if_present":true`...)
	}
	return append(buffer, '}')
}

// IsConditional reports whether operation has any condition.
func IsConditional(operation dagkv.Operation) bool {
	return operation.IfVersion != "" || len(operation.IfVersions) > 0 || operation.IfNoVersions || operation.IfAbsent || operation.IfPresent
}

func appendStrings[Text ~string](buffer []byte, texts []Text) []byte {
	buffer = append(buffer, '[')
	for i, text := range texts {
		if i > 0 {
			buffer = append(buffer, ',')
		}
		buffer = appendString(buffer, text)
	}
	return append(buffer, ']')
}

func appendValue(buffer, value []byte, flush FlushFunc) []byte {
	if utf8.Valid(value) {
		return appendText(append(buffer, `,"value":`...), value, flush)
	}
	buffer = append(buffer, `,"value_base64":"`...)
	for ; len(value) > ValuePieceBytes; value = value[ValuePieceBytes:] {
		buffer = flush(base64.StdEncoding.AppendEncode(buffer, value[:ValuePieceBytes]))
	}
	return append(base64.StdEncoding.AppendEncode(buffer, value), '"')
}

// appendText quotes text piece by piece, and removes the quotes between the pieces.
func appendText(buffer, text []byte, flush FlushFunc) []byte {
	for isFirst := true; ; isFirst = false {
		size, start := min(len(text), ValuePieceBytes), len(buffer)
		for size < len(text) && !utf8.RuneStart(text[size]) {
			size++
		}
		if buffer = appendString(buffer, text[:size]); !isFirst {
			buffer = slices.Delete(buffer, start, start+1)
		}
		if text = text[size:]; len(text) == 0 {
			return buffer
		}
		buffer = flush(buffer[:len(buffer)-1])
	}
}

func appendString[Text ~string | ~[]byte](buffer []byte, text Text) []byte {
	// The only error is invalid UTF-8, which callers have excluded.
	buffer, _ = jsontext.AppendQuote(buffer, text)
	return buffer
}
