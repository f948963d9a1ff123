package protocol

import (
	"encoding/base64"
	"strconv"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/norvane/dagkv"
)

// AppendRecord appends the JSON form of record, without a newline.
func AppendRecord(buffer []byte, record dagkv.Record) []byte {
	buffer = appendString(append(buffer, `{"key":`...), record.Key)
	if record.Deleted {
		buffer = append(buffer, `,"deleted":true`...)
	} else {
		buffer = appendValue(buffer, record.Value)
	}
	buffer = appendString(append(buffer, `,"version":`...), record.Version)
	if record.ConflictCount > 0 {
		buffer = strconv.AppendInt(append(buffer, `,"conflicts":`...), int64(record.ConflictCount), 10)
	}
	return append(buffer, '}')
}

// AppendEvent appends the JSON form of the record of event, with its cursor as a further field.
func AppendEvent(buffer []byte, event dagkv.Event) []byte {
	buffer = AppendRecord(buffer, event.Record)
	return append(appendString(append(buffer[:len(buffer)-1], `,"cursor":`...), event.Cursor), '}')
}

// AppendOperation appends the JSON form of operation, which must have passed dagkv.ValidateOperation.
func AppendOperation(buffer []byte, operation dagkv.Operation) []byte {
	buffer = appendString(append(buffer, `{"key":`...), operation.Key)
	if operation.Delete {
		buffer = append(buffer, `,"delete":true`...)
	} else {
		buffer = appendValue(buffer, operation.Value)
	}
	if operation.IfVersion != "" {
		buffer = appendString(append(buffer, `,"if_version":`...), operation.IfVersion)
	}
	if len(operation.IfVersions) > 0 {
		buffer = append(buffer, `,"if_versions":[`...)
		for _, version := range operation.IfVersions {
			buffer = append(appendString(buffer, version), ',')
		}
		buffer[len(buffer)-1] = ']'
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
	return operation.IfVersion != "" || len(operation.IfVersions) > 0 || operation.IfAbsent || operation.IfPresent
}

func appendValue(buffer, value []byte) []byte {
	if utf8.Valid(value) {
		return appendString(append(buffer, `,"value":`...), value)
	}
	buffer = append(buffer, `,"value_base64":"`...)
	return append(base64.StdEncoding.AppendEncode(buffer, value), '"')
}

func appendString[Text ~string | ~[]byte](buffer []byte, text Text) []byte {
	// The only error is invalid UTF-8, which callers have excluded.
	buffer, _ = jsontext.AppendQuote(buffer, text)
	return buffer
}
