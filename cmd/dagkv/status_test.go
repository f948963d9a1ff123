package main

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

func TestUntilCurrentNamesWhyItEnded(t *testing.T) {
	t.Setenv(tokenVariable, "token")
	for expected, handler := range map[string]http.HandlerFunc{
		"--timeout 1ms has passed": func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() },
		"the node is shutting down": func(writer http.ResponseWriter, _ *http.Request) {
			failure := protocol.ConvertError(context.Canceled)
			body, _ := protocol.Marshal(protocol.ErrorResponse{Error: failure})
			writer.WriteHeader(failure.StatusCode)
			_, _ = writer.Write(body)
		},
	} {
		node := httptest.NewServer(handler)
		command, timeout := newStatusCommand(), "0"
		if strings.HasPrefix(expected, "--timeout") {
			timeout = "1ms"
		}
		command.SetArgs([]string{"--until-current", "--timeout", timeout, "--api", node.Listener.Addr().String()})
		if err := command.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got the error %v, expected one with %q", err, expected)
		}
		node.Close()
	}
}
