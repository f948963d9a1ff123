package packetlink

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"testing"
)

// EnterTestNamespace reports whether the top-level test t is in a namespace, where it can start a Router.
// Otherwise it runs t again in one and adopts the result, or skips t if the system does not allow that.
func EnterTestNamespace(t *testing.T) bool {
	t.Helper()
	if IsInNamespace() {
		return true
	}
	_, deviceError := os.Stat("/dev/net/tun")
	_, commandError := exec.LookPath("ip")
	if err := errors.Join(deviceError, commandError); err != nil {
		t.Skipf("a packet-level link needs a TUN device and iproute2: %v", err)
	}
	var output bytes.Buffer
	err := RunInNamespace(t.Context(), []string{"-test.run=^" + t.Name() + "$", "-test.v", "-test.timeout=9m"}, &output, &output)
	switch {
	case errors.Is(err, os.ErrPermission), errors.Is(err, errors.ErrUnsupported):
		t.Skip(err)
	case err != nil:
		t.Fatalf("%v\n%s", err, &output)
	case !bytes.Contains(output.Bytes(), []byte("--- PASS: "+t.Name()+" ")):
		t.Skip(&output)
	}
	return false
}
