package protocol

import (
	"errors"
	"io"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/norvane/dagkv"
)

// StreamChange appends one line of GET /v1/changes, without its newline. It calls flush within a large value, and between operations.
func StreamChange(buffer []byte, change dagkv.Change, flush FlushFunc) []byte {
	if buffer = append(buffer, '{'); change.Dataset != "" {
		buffer = append(appendString(append(buffer, `"dataset":`...), change.Dataset), ',')
	}
	if change.Cursor != "" {
		return append(appendString(append(buffer, `"cursor":`...), change.Cursor), '}')
	}
	switch {
	case change.Merged:
		buffer = append(buffer, `"merged":true`...)
	case change.Reset:
		buffer = append(buffer, `"gap":true,"reset":true`...)
	case change.Gap:
		buffer = append(buffer, `"gap":true`...)
	default:
		buffer = appendOrigin(appendString(append(buffer, `"block":`...), change.Block), change.Author, change.Time)
	}
	buffer = append(buffer, `,"operations":[`...)
	flushedBytes := len(buffer)
	for i := range change.Operations {
		operation := &change.Operations[i]
		if len(buffer)-flushedBytes > ValuePieceBytes {
			buffer = flush(buffer)
			flushedBytes = len(buffer)
		}
		if i > 0 {
			buffer = append(buffer, ',')
		}
		buffer = streamOperation(buffer, operation, flush)
	}
	separator := `],"purges":[`
	for _, purge := range change.Purges {
		if len(buffer)-flushedBytes > ValuePieceBytes {
			buffer = flush(buffer)
			flushedBytes = len(buffer)
		}
		buffer = appendString(append(append(buffer, separator...), `{"key":`...), purge.Key)
		buffer = appendStrings(append(appendString(append(buffer, `,"version":`...), purge.Version), `,"supersedes":`...), purge.Supersedes)
		if purge.Winner != nil {
			buffer = streamOperation(append(buffer, `,"winner":`...), purge.Winner, flush)
		}
		buffer, separator = append(buffer, '}'), ","
	}
	return append(buffer, "]}"...)
}

func streamOperation(buffer []byte, operation *dagkv.ChangeOperation, flush FlushFunc) []byte {
	record := dagkv.Record{Key: operation.Key, Value: operation.Value, Deleted: operation.Deleted, Version: operation.Version}
	buffer = StreamRecord(buffer, record, flush)
	return append(appendStrings(append(buffer[:len(buffer)-1], `,"supersedes":`...), operation.Supersedes), '}')
}

// jsonValue is the value of a record or a version.
type jsonValue struct {
	Text   *string `json:"value"`
	Base64 []byte  `json:"value_base64"`
}

func (v jsonValue) getBytes() []byte {
	if v.Text != nil {
		return []byte(*v.Text)
	}
	return v.Base64
}

type jsonChange struct {
	Dataset    string                `json:"dataset"`
	Merged     bool                  `json:"merged"`
	Gap        bool                  `json:"gap"`
	Reset      bool                  `json:"reset"`
	Block      dagkv.BlockID         `json:"block"`
	Author     string                `json:"author"`
	Time       time.Time             `json:"time"`
	Cursor     string                `json:"cursor"`
	Operations []jsonChangeOperation `json:"operations"`
	Purges     []struct {
		Key        string               `json:"key"`
		Version    dagkv.Version        `json:"version"`
		Supersedes []dagkv.Version      `json:"supersedes"`
		Winner     *jsonChangeOperation `json:"winner"`
	} `json:"purges"`
}

type jsonChangeOperation struct {
	Key        string          `json:"key"`
	Value      jsonValue       `json:",embed"`
	Deleted    bool            `json:"deleted"`
	Version    dagkv.Version   `json:"version"`
	Supersedes []dagkv.Version `json:"supersedes"`
}

func (o *jsonChangeOperation) convert() *dagkv.ChangeOperation {
	if o == nil {
		return nil
	}
	return &dagkv.ChangeOperation{Key: o.Key, Value: o.Value.getBytes(), Deleted: o.Deleted, Version: o.Version, Supersedes: o.Supersedes}
}

func (c jsonChange) convert() dagkv.Change {
	change := dagkv.Change{Dataset: c.Dataset, Merged: c.Merged, Gap: c.Gap, Reset: c.Reset, Block: c.Block, Author: c.Author, Time: c.Time, Cursor: c.Cursor}
	for _, o := range c.Operations {
		change.Operations = append(change.Operations, *o.convert())
	}
	for _, p := range c.Purges {
		change.Purges = append(change.Purges, dagkv.ChangePurge{Key: p.Key, Version: p.Version, Supersedes: p.Supersedes, Winner: p.Winner.convert()})
	}
	return change
}

// DecodeChanges passes each line of GET /v1/changes to yield, until that returns false.
func DecodeChanges(body io.Reader, yield func(dagkv.Change) bool) error {
	return DecodeLines(body, func(line jsonChange) bool { return yield(line.convert()) })
}

// DecodeHistory passes each line of GET /v1/history/{key} to yield, until that returns false.
func DecodeHistory(body io.Reader, yield func(dagkv.KeyVersion) bool) error {
	return DecodeLines(body, func(line jsonVersion) bool { return yield(line.convert()) })
}

// DecodeLines passes each JSON object in body to yield, until that returns false. An error line is returned as an *Error.
func DecodeLines[Line any](body io.Reader, yield func(Line) bool) error {
	for decoder := jsontext.NewDecoder(body); ; {
		var line struct {
			Line  Line   `json:",embed"`
			Error *Error `json:"error"`
		}
		switch err := json.UnmarshalDecode(decoder, &line); {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case line.Error != nil:
			return line.Error
		case !yield(line.Line):
			return nil
		}
	}
}

// ParseSince parses the start of a revert: an RFC 3339 time, or a positive age at now.
func ParseSince(text string, now time.Time) (time.Time, error) {
	if age, err := time.ParseDuration(text); err == nil && age > 0 {
		return now.Add(-age), nil
	}
	since, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return since, Errorf(dagkv.ErrInvalid, "since=%.40q is neither a time with its zone, such as 2027-01-08T09:00:00Z, nor an age such as 90m", text)
	}
	return since, nil
}
