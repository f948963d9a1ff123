package main

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestWriteBehindAFailingProxyMayHaveBeenSaved(t *testing.T) {
	t.Setenv(tokenVariable, "token")
	for _, test := range []struct {
		status    int
		body      string
		isUnknown bool
	}{
		{http.StatusBadGateway, "<html>", true},
		{http.StatusGatewayTimeout, "<html>", true},
		{http.StatusGatewayTimeout, `{"error":{"code":"GatewayTimeout","message":"no answer"}}`, true},
		{http.StatusInternalServerError, `{"error":{"code":"InternalServerError","message":"no answer"}}`, true},
		{http.StatusBadGateway, `{"error":{"code":"internal","message":"no answer"}}`, true},
		{http.StatusForbidden, "<html>", false},
	} {
		status, isUnknown := test.status, test.isUnknown
		proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { http.Error(writer, test.body, status) }))
		t.Cleanup(proxy.Close)
		command := newRootCommand()
		command.SetArgs([]string{"put", "--api", proxy.URL, "key", "value"})
		err := command.ExecuteContext(t.Context())
		if err == nil || !strings.Contains(err.Error(), http.StatusText(status)) || strings.Contains(err.Error(), "may have been saved") != isUnknown {
			t.Errorf("status %d gave the error %v; an unknown outcome is expected: %t", status, err, isUnknown)
		}
	}
}
