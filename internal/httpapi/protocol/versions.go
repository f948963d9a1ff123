package protocol

import (
	"errors"
	"io"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/norvane/dagkv"
)

const versionListStart = `{"versions":[`

// VersionListEncoder writes the body of GET /v1/versions/{key}, one version at a time.
type VersionListEncoder struct{ isStarted bool }

// AppendVersion calls flush within a large value, as StreamRecord does.
func (e *VersionListEncoder) AppendVersion(buffer []byte, version dagkv.KeyVersion, flush FlushFunc) []byte {
	separator := ","
	if !e.isStarted {
		separator, e.isStarted = versionListStart, true
	}
	return StreamVersion(append(buffer, separator...), version, flush)
}

// StreamVersion appends the JSON form of version, and calls flush within a large value.
func StreamVersion(buffer []byte, version dagkv.KeyVersion, flush FlushFunc) []byte {
	buffer = appendString(append(buffer, `{"version":`...), version.Version)
	if !version.Deleted {
		buffer = appendValue(buffer, version.Value, flush)
	}
	buffer = strconv.AppendBool(append(buffer, `,"deleted":`...), version.Deleted)
	if version.Supersedes != "" {
		buffer = appendStrings(append(buffer, `,"supersedes":`...), version.Supersedes.Split())
	}
	if version.Truncated {
		buffer = append(buffer, `,"truncated":true`...)
	}
	return append(appendOrigin(buffer, version.Author, version.Time), '}')
}

func appendOrigin(buffer []byte, author string, at time.Time) []byte {
	buffer = appendString(append(buffer, `,"author":`...), author)
	return append(at.UTC().AppendFormat(append(buffer, `,"time":"`...), time.RFC3339Nano), '"')
}

type jsonVersion struct {
	Version    dagkv.Version   `json:"version"`
	Value      jsonValue       `json:",embed"`
	Deleted    bool            `json:"deleted"`
	Supersedes []dagkv.Version `json:"supersedes"`
	Truncated  bool            `json:"truncated"`
	Author     string          `json:"author"`
	Time       time.Time       `json:"time"`
}

func (v jsonVersion) convert() dagkv.KeyVersion {
	return dagkv.KeyVersion{
		Version: v.Version, Value: v.Value.getBytes(), Deleted: v.Deleted, Author: v.Author, Time: v.Time, Truncated: v.Truncated,
		Supersedes: dagkv.JoinVersions(v.Supersedes),
	}
}

// AppendEnd completes the body.
func (e *VersionListEncoder) AppendEnd(buffer []byte) []byte {
	if !e.isStarted {
		buffer = append(buffer, versionListStart...)
	}
	return append(buffer, "]}\n"...)
}

// DecodeVersionList passes each version in body to yield, until that returns false. A truncated body is an error.
func DecodeVersionList(body io.Reader, yield func(dagkv.KeyVersion) bool) error {
	decoder := jsontext.NewDecoder(body)
	if err := readDelimiter(decoder, '{'); err != nil {
		return err
	}
	for {
		name, err := decoder.ReadToken()
		switch {
		case err != nil:
			return err
		case name.Kind() == '}':
			return errors.New(`field "versions" is missing`)
		case name.String() == "versions":
			return decodeVersionArray(decoder, body, yield)
		}
		if err := decoder.SkipValue(); err != nil {
			return err
		}
	}
}

func decodeVersionArray(decoder *jsontext.Decoder, body io.Reader, yield func(dagkv.KeyVersion) bool) error {
	if err := readDelimiter(decoder, '['); err != nil {
		return err
	}
	for decoder.PeekKind() != ']' {
		var decoded jsonVersion
		if err := json.UnmarshalDecode(decoder, &decoded); err != nil {
			return err
		}
		if !yield(decoded.convert()) {
			return nil
		}
	}
	_, err := io.Copy(io.Discard, body) // The connection is reused only after the whole body.
	return err
}
