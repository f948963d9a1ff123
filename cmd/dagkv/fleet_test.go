package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/identity/identitytest"
)

func TestRevocationIsNotDatedBeforeClockOfNode(t *testing.T) {
	fleet := identitytest.NewFleet(t)
	credentials := identitytest.LoadCredentials(t, fleet.Enroll(t, "retired", identity.RoleRelay))
	nodeTime, bodies := time.Now().AddDate(3, 0, 0).Truncate(time.Second), make(chan []byte, 1)
	node := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			body, _ := io.ReadAll(request.Body)
			bodies <- body
		}
		writer.Header().Set("Date", nodeTime.UTC().Format(http.TimeFormat))
		_, _ = io.WriteString(writer, `{"name":"remaining","confirmed":true}`)
	}))
	defer node.Close()
	t.Setenv(tokenVariable, "token")
	command := newFleetRevokeCommand()
	command.SetArgs([]string{fleet.Directory, "--name", "retired", "--api", node.Listener.Addr().String()})
	if err := command.ExecuteContext(t.Context()); err != nil {
		t.Fatal(err)
	}
	if revocations, err := credentials.DecodeRevocations(<-bodies); err != nil || !revocations[0].Time.Equal(nodeTime) {
		t.Errorf("the node got %v, %v; expected a revocation at %v", revocations, err, nodeTime)
	}
}

func TestRevocationWithoutResponseIsReportedAsUnknown(t *testing.T) {
	fleet := identitytest.NewFleet(t)
	fleet.Enroll(t, "retired", identity.RoleRelay)
	node := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			panic(http.ErrAbortHandler)
		}
		_, _ = io.WriteString(writer, `{"name":"remaining"}`)
	}))
	defer node.Close()
	t.Setenv(tokenVariable, "token")
	command := newFleetRevokeCommand()
	command.SetArgs([]string{fleet.Directory, "--name", "retired", "--api", node.Listener.Addr().String()})
	if err := command.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), "may have accepted") {
		t.Errorf("got the error %v, expected one with an unknown outcome", err)
	}
}
