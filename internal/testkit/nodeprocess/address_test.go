package nodeprocess

import (
	"net"
	"os"
	"os/exec"
	"testing"
)

func TestAllocatedAddressIsReservedAgainstOtherProcesses(t *testing.T) {
	const addressVariable = "NODEPROCESS_TEST_ALLOCATED_ADDRESS"
	if address := os.Getenv(addressVariable); address != "" {
		if reserveAddress(address) == nil {
			t.Fatalf("a second process reserved %s", address)
		}
		return
	}
	address, err := AllocateAddress()
	if err != nil {
		t.Fatal(err)
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), addressVariable+"="+address)
	if output, err := child.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		t.Fatalf("a node cannot bind the allocated address: %v", err)
	}
	_ = listener.Close()
}
