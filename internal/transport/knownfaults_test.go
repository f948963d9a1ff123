package transport

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/identity/identitytest"
	"github.com/norvane/dagkv/internal/testkit/knownfault"
)

func TestKnownFaultStalledHandshakeExceedsItsTimeout(t *testing.T) {
	server := createEndpoint(t, identitytest.NewFleet(t), "relay", identity.RoleRelay)
	var elapsed time.Duration
	synctest.Test(t, func(t *testing.T) {
		listener := pipeListener{sockets: make(chan net.Conn)}
		go server.Accept(t.Context(), listener, Handler{Fail: func(string, error) {}})
		startTime := time.Now()
		client, socket := net.Pipe()
		listener.sockets <- socket
		_, _ = client.Write(makeClientHello([]string{Protocol}))
		_, _ = io.Copy(io.Discard, client)
		elapsed = time.Since(startTime)
	})
	knownfault.ExpectFailure(t, elapsed <= 10*time.Second, "an unauthenticated socket has lasted "+elapsed.String())
}
