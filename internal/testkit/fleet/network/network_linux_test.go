package network

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/testkit/nodeprocess"
)

func TestFaultsApplyToTheDialingProcess(t *testing.T) {
	server, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	go func() {
		for connection, err := server.Accept(); err == nil; connection, err = server.Accept() {
			_, _ = connection.Write([]byte{1})
			_ = connection.Close()
		}
	}()
	advertiseAddress, err := nodeprocess.AllocateAddress()
	if err != nil {
		t.Fatal(err)
	}
	const target, bystander, dialer = 0, 1, 2
	n, err := Start([]Endpoint{{AdvertiseAddress: advertiseAddress, ListenAddress: server.Addr().String()}, {IsLocal: true}, {IsLocal: true}}, 1)
	if err != nil {
		t.Fatal(err)
	}
	defer n.Close()
	_ = n.StartProcess(dialer, func() (int, error) { return os.Getpid(), nil })

	checkRoute := func(situation string, isOpen bool) {
		t.Helper()
		connection, err := net.Dial("tcp", advertiseAddress)
		if err != nil {
			t.Fatal(err)
		}
		defer connection.Close()
		timeout, expected := 200*time.Millisecond, os.ErrDeadlineExceeded
		if isOpen {
			timeout, expected = time.Minute, nil
		}
		_ = connection.SetDeadline(time.Now().Add(timeout))
		if _, err := io.ReadFull(connection, make([]byte, 1)); !errors.Is(err, expected) {
			t.Errorf("%s: the read returned %v, expected %v", situation, err, expected)
		}
	}
	n.SetOffline(bystander, true)
	checkRoute("another node is offline", true)
	for _, index := range []int{dialer, target} {
		n.SetOffline(index, true)
		checkRoute("one end is offline", false)
		n.SetOffline(index, false)
	}
	n.SetPartition([]int{dialer, bystander})
	checkRoute("the ends are on different sides", false)
	n.SetPartition([]int{dialer, target})
	checkRoute("the ends are on one side", true)
}
