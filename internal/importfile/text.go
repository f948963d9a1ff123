package importfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"unicode/utf8"

	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

var errNotUTF8 = errors.New("the text is not UTF-8; save the file as UTF-8, or name its encoding, such as --encoding windows-1252")

// DecodeText converts input to UTF-8 without a byte order mark. A byte order mark overrides encodingName, which may be empty.
func DecodeText(input io.Reader, encodingName string) (io.Reader, error) {
	if encodingName == "" {
		return protocol.DecodeText(input), nil
	}
	encoding, err := htmlindex.Get(encodingName)
	if err != nil {
		return nil, fmt.Errorf("--encoding %q is unknown; expected a name such as windows-1252, shift_jis or utf-16le", encodingName)
	}
	return transform.NewReader(input, transform.Chain(unicode.BOMOverride(encoding.NewDecoder()), replacementRefuser{encodingName: encodingName})), nil
}

// replacementRefuser fails at U+FFFD, by which a decoder replaces invalid input.
type replacementRefuser struct {
	transform.NopResetter
	encodingName string
}

func (r replacementRefuser) Transform(output, input []byte, atEOF bool) (outputBytes, inputBytes int, err error) {
	valid, _, found := bytes.Cut(input, []byte(string(utf8.RuneError)))
	if outputBytes, inputBytes, err = transform.Nop.Transform(output, valid, atEOF); err == nil && found {
		err = fmt.Errorf("the text is not valid in --encoding %s", r.encodingName)
	}
	return outputBytes, inputBytes, err
}

var errRecordTooLarge = fmt.Errorf("it exceeds %d bytes, or lacks a closing quote", protocol.MaxLineBytes)

// recordLimiter bounds what a parser buffers for one record, and counts lines.
type recordLimiter struct {
	input                   io.Reader
	recordBytes, breakCount int
}

func (r *recordLimiter) startRecord() { r.recordBytes = 0 }

func (r *recordLimiter) Read(buffer []byte) (int, error) {
	if r.recordBytes >= protocol.MaxLineBytes {
		return 0, errRecordTooLarge
	}
	count, err := r.input.Read(buffer[:min(len(buffer), protocol.MaxLineBytes-r.recordBytes)])
	r.recordBytes += count
	r.breakCount += bytes.Count(buffer[:count], []byte{'\n'})
	return count, err
}
