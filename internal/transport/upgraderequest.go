package transport

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
)

// maxUpgradeBytes and maxUpgradeLines bound the request line and the fields that match upgradeFieldPattern.
const maxUpgradeBytes, maxUpgradeLines = 12 << 10, 32

// upgradeFieldPattern matches the header fields that websocket.Accept reads.
var upgradeFieldPattern = regexp.MustCompile(`^(?i:Host|Origin|Connection|Upgrade|Sec-WebSocket-[a-z]+):`)

// readUpgradeRequest reads a header of up to maxHeaderBytes, and discards the fields that the upgrade does not need as they arrive.
// Parsed, a header of short fields would take over ten times its size on each unauthenticated socket.
func readUpgradeRequest(stream io.Reader) (*http.Request, error) {
	reader := bufio.NewReader(io.LimitReader(stream, maxHeaderBytes))
	var header []byte
	for lineCount, isLineStart, isNeeded := 0, true, true; ; {
		part, err := reader.ReadSlice('\n')
		if err != nil && !errors.Is(err, bufio.ErrBufferFull) {
			return nil, err
		}
		if isLineStart && len(bytes.TrimRight(part, "\r\n")) == 0 {
			return http.ReadRequest(bufio.NewReader(bytes.NewReader(append(header, part...))))
		}
		if isLineStart {
			if isNeeded = lineCount == 0 || upgradeFieldPattern.Match(part); isNeeded {
				lineCount++
			}
		}
		if isNeeded {
			header = append(header, part...)
		}
		if len(header) > maxUpgradeBytes || lineCount > maxUpgradeLines {
			return nil, fmt.Errorf("its request line and WebSocket fields exceed %d bytes or %d lines", maxUpgradeBytes, maxUpgradeLines)
		}
		isLineStart = err == nil
	}
}
