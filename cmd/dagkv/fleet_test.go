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

// revokeThroughNode returns the time of the revocation of "retired" that a node with statusFields and nodeTime receives.
func revokeThroughNode(t *testing.T, statusFields string, nodeTime time.Time) time.Time {
	t.Helper()
	fleet := identitytest.NewFleet(t)
	credentials := identitytest.LoadCredentials(t, fleet.Enroll(t, "retired", identity.RoleRelay))
	bodies := make(chan []byte, 1)
	node := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			body, _ := io.ReadAll(request.Body)
			bodies <- body
		}
		writer.Header().Set("Date", nodeTime.UTC().Format(http.TimeFormat))
		_, _ = io.WriteString(writer, `{`+statusFields+`,"confirmed":true}`)
	}))
	defer node.Close()
	t.Setenv(tokenVariable, "token")
	command := newFleetRevokeCommand()
	command.SetArgs([]string{fleet.Directory, "--name", "retired", "--api", node.Listener.Addr().String()})
	if err := command.ExecuteContext(t.Context()); err != nil {
		t.Fatal(err)
	}
	revocations, err := credentials.DecodeRevocations(<-bodies)
	if err != nil {
		t.Fatal(err)
	}
	return revocations[0].Time
}

func TestRevocationIsNotDatedBeforeClockOfNode(t *testing.T) {
	nodeTime := time.Now().AddDate(3, 0, 0).Truncate(time.Second)
	if revocationTime := revokeThroughNode(t, `"name":"remaining","role":"relay"`, nodeTime); !revocationTime.Equal(nodeTime) {
		t.Errorf("the revocation is dated %v; expected %v", revocationTime, nodeTime)
	}
}

func TestRevocationIgnoresClockOfTabletAndOfRevokedRelay(t *testing.T) {
	for _, statusFields := range []string{`"name":"service","role":"tablet"`, `"name":"retired","role":"relay"`} {
		if revocationTime := revokeThroughNode(t, statusFields, time.Now().AddDate(10, 0, 0)); revocationTime.After(time.Now()) {
			t.Errorf("%s: the revocation is dated %v; expected this machine's time", statusFields, revocationTime)
		}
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
