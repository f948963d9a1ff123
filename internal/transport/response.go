package transport

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/textproto"
	"regexp"
	"strconv"
	"time"
)

const (
	// maxHeaderBytes bounds the HTTP headers that precede a tunnel.
	maxHeaderBytes = 64 << 10
	// defaultRetryDelay follows a status 429 without Retry-After. maxRetryDelay keeps a wrong header from cutting a device off.
	defaultRetryDelay, maxRetryDelay = 10 * time.Second, time.Minute
)

// BusyError reports that a proxy or a reverse proxy has asked for a delay before the next attempt.
type BusyError struct {
	RetryDelay time.Duration
	status     string
}

func (e *BusyError) Error() string {
	return fmt.Sprintf("%s: the server asks to retry after %v", e.status, e.RetryDelay)
}

var statusLinePattern = regexp.MustCompile(`^HTTP/1\.\d +([1-5]\d\d)(?: |$)`)

// exchangeHeaders sends a request that asks for a tunnel, and returns the final response and the stream that follows its header.
// It skips interim responses, and reads no framing header, which a tunnel must ignore (RFC 9110, sections 9.3.6 and 15.2).
func exchangeHeaders(stream net.Conn, request *http.Request) (*http.Response, net.Conn, error) {
	if err := request.Write(stream); err != nil {
		return nil, nil, err
	}
	reader := bufio.NewReader(io.LimitReader(stream, maxHeaderBytes))
	for {
		response, err := readResponseHeader(textproto.NewReader(reader))
		if err != nil {
			return nil, nil, fmt.Errorf("read the response to %s: %w", request.Method, err)
		}
		if response.StatusCode >= http.StatusOK || response.StatusCode == http.StatusSwitchingProtocols {
			return response, prefixedConn{stream, io.MultiReader(io.LimitReader(reader, int64(reader.Buffered())), stream)}, nil
		}
	}
}

func readResponseHeader(reader *textproto.Reader) (*http.Response, error) {
	line, err := reader.ReadLine()
	if err != nil {
		return nil, err
	}
	parts := statusLinePattern.FindStringSubmatch(line)
	if parts == nil {
		return nil, errors.New("the first line is not an HTTP/1 status line")
	}
	statusCode, _ := strconv.Atoi(parts[1])
	header, err := reader.ReadMIMEHeader()
	return &http.Response{StatusCode: statusCode, Header: http.Header(header)}, err
}

// prefixedConn first returns the bytes that were read together with a header.
type prefixedConn struct {
	net.Conn
	reader io.Reader
}

func (c prefixedConn) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

// explainCommonStatus returns the error for a status that means the same from a proxy and from a reverse proxy, or else nil.
func explainCommonStatus(response *http.Response) error {
	status := describeStatus(response)
	delay, hasDelay := parseRetryAfter(response.Header)
	switch code := response.StatusCode; {
	case code == http.StatusNetworkAuthenticationRequired:
		return fmt.Errorf("%w: it answers %s", ErrNotDagkv, status)
	case code == http.StatusUnauthorized, code == http.StatusForbidden, code == http.StatusProxyAuthRequired:
		return fmt.Errorf("%w: %s", ErrProxyRefused, status)
	case hasDelay && code >= http.StatusBadRequest:
		return &BusyError{delay, status}
	case code == http.StatusTooManyRequests:
		return &BusyError{defaultRetryDelay, status}
	case code == http.StatusRequestTimeout, code == http.StatusMisdirectedRequest, code == http.StatusTooEarly:
		return errors.New(status)
	case code >= http.StatusInternalServerError:
		return fmt.Errorf("%s: the proxy cannot reach the node", status)
	}
	return nil
}

// parseRetryAfter measures a date against the response's own Date if it has one, since this device's clock may be wrong.
func parseRetryAfter(header http.Header) (delay time.Duration, isValid bool) {
	text := header.Get("Retry-After")
	if seconds, err := strconv.ParseUint(text, 10, 32); err == nil || errors.Is(err, strconv.ErrRange) {
		return min(time.Duration(seconds)*time.Second, maxRetryDelay), true
	}
	retryTime, err := http.ParseTime(text)
	now, dateError := http.ParseTime(header.Get("Date"))
	if dateError != nil {
		now = time.Now()
	}
	return min(max(retryTime.Sub(now), 0), maxRetryDelay), err == nil
}

// describeStatus leaves out the server's own text.
func describeStatus(response *http.Response) string {
	return fmt.Sprintf("HTTP %d %s", response.StatusCode, http.StatusText(response.StatusCode))
}
