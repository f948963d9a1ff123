#!/usr/bin/env python3
"""A socket from mobile.Dialer must send no TCP keepalives, like the node's own: docs/mobile.md promises one ping in 40 s, or in 5 minutes with
upload_only. net.FileConn turns them on, every 15 s. Run it from the project's root, since it builds a small app against ./mobile."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

SOURCE = """package main

import (
	"fmt"
	"net/netip"
	"os"
	"syscall"
	"time"

	"github.com/norvane/dagkv/mobile"
)

type dialer struct{ descriptors chan int }

func (d dialer) Dial(address string, _ int64) (int32, error) {
	target := netip.MustParseAddrPort(address)
	descriptor, _ := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	duplicate, _ := syscall.Dup(descriptor)
	d.descriptors <- duplicate
	return int32(descriptor), syscall.Connect(descriptor, &syscall.SockaddrInet4{Port: int(target.Port()), Addr: target.Addr().As4()})
}

func main() {
	options, d := mobile.NewOptions(os.Args[1], os.Args[2]), dialer{make(chan int, 64)}
	options.ListenAddress, options.DisableMDNS, options.Dialer = "", true, d
	options.AddPeer(os.Args[3])
	node, err := mobile.Open(options)
	if err != nil || node.WaitUntilReady(10000) != nil {
		panic(err)
	}
	time.Sleep(time.Second)
	descriptor := <-d.descriptors
	isEnabled, _ := syscall.GetsockoptInt(descriptor, syscall.SOL_SOCKET, syscall.SO_KEEPALIVE)
	idleSeconds, _ := syscall.GetsockoptInt(descriptor, syscall.IPPROTO_TCP, syscall.TCP_KEEPIDLE)
	fmt.Println(isEnabled, idleSeconds)
}
"""
relay, = start_relays(1, flags=["--mdns=false"])
tablet = Node("tablet", autostart=False)
with open(f"{WORK_DIRECTORY}/app.go", "w") as file:
    file.write(SOURCE)
output = subprocess.run(["go", "run", f"{WORK_DIRECTORY}/app.go", tablet.data_directory, tablet.credentials, f"127.0.0.1:{relay.port}"],
                        env=ENVIRONMENT, stdout=subprocess.PIPE, text=True, check=True).stdout
is_enabled, idle_s = map(int, output.split())
finish_check([f"the app's socket has SO_KEEPALIVE=1 and TCP_KEEPIDLE={idle_s} s"] if is_enabled and idle_s <= 320 else [])
