package protocol

import (
	"bufio"
	"bytes"
	"io"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// DecodeText removes a byte order mark and converts UTF-16 that has one. Other input is unchanged. Invalid UTF-16 is an error.
func DecodeText(input io.Reader) io.Reader {
	return transform.NewReader(input, &strictTextDecoder{Transformer: unicode.BOMOverride(transform.Nop)})
}

// NewLineSplitter returns a split function for one bufio.Scanner. A line ends
// with LF, CRLF or CR. Unlike bufio.ScanLines, it does not search the start of
// a long line again after each read, which would take quadratic time.
func NewLineSplitter() bufio.SplitFunc {
	searchedBytes, followsCarriageReturn := 0, false
	return func(data []byte, atEOF bool) (int, []byte, error) {
		start := 0
		if followsCarriageReturn && len(data) > 0 && data[0] == '\n' {
			start = 1
		}
		offset := max(start, searchedBytes)
		end := len(data)
		if index := bytes.IndexByte(data[offset:], '\n'); index >= 0 {
			end = offset + index
		}
		if index := bytes.IndexByte(data[offset:end], '\r'); index >= 0 {
			end = offset + index
		}
		if end == len(data) && (!atEOF || end == start) {
			searchedBytes = end
			return 0, nil, nil
		}
		searchedBytes, followsCarriageReturn = 0, end < len(data) && data[end] == '\r'
		return min(end+1, len(data)), data[start:end], nil
	}
}
