package transport

import (
	"bufio"
	"bytes"
	"strings"
	"testing"
)

// This encoding is released: change it only together with Protocol.
func TestFrameEncodingIsUnchanged(t *testing.T) {
	var output bytes.Buffer
	writer, payload := bufio.NewWriter(&output), strings.Repeat("b", 32)
	writeFrame(writer, LaneSync, []byte("a"))
	writeFrame(writer, LaneControl, []byte(payload))
	if err, expected := writer.Flush(), "\x04a\x81\x01"+payload; err != nil || output.String() != expected {
		t.Fatalf("the frames are %q, %v, expected %q", &output, err, expected)
	}
}
