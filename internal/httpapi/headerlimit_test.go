package httpapi_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/norvane/dagkv/internal/httpapi/httpapitest"
)

func TestRequestWithManyFieldsIsRefused(t *testing.T) {
	api := startAPI(t, httpapitest.Config{})
	const start = "PUT /v1/kv/a HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer " + httpapitest.Token + "\r\n"
	formatFields := func(count int) string { return strings.Repeat("a:\r\n", count) }
	for name, request := range map[string]string{
		"unfinished header": start + formatFields(200),
		"unsent body":       start + "Content-Length: 1\r\n" + formatFields(200) + "\r\n",
		"query parameters":  strings.Replace(start, "/a", "/a?"+strings.Repeat("wait&", 2500), 1) + "\r\n",
	} {
		connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", api.Address)
		requireNoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		reader := bufio.NewReader(connection)
		exchange := func(request string, expected int) {
			_, err := io.WriteString(connection, request)
			requireNoError(t, err)
			response, err := http.ReadResponse(reader, nil)
			if err != nil || response.StatusCode != expected {
				t.Fatalf("%s: got %v, %v; expected status %d", name, response, err, expected)
			}
			requireNoError(t, response.Body.Close())
		}
		// Neither the lines of a body nor those of earlier requests count.
		for _, bodyBytes := range []int{1000, 20_000, 0} {
			exchange(fmt.Sprintf("%sContent-Length: %d\r\n%s\r\n%s", start, bodyBytes, formatFields(120), strings.Repeat("\n", bodyBytes)), http.StatusOK)
		}
		exchange(request, http.StatusBadRequest)
	}
}
