package main

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/norvane/dagkv/internal/testkit/linkproxy"
)

const (
	// demoFaultInterval is the mean time between two faults of a link. Half of them are stalls, and half are cuts.
	demoFaultInterval = 6 * time.Second
	demoStallDuration = 1500 * time.Millisecond
)

// startLink returns the address of a new unreliable link to relayAddress. Its faults end with ctx.
func (f *demoFleet) startLink(ctx context.Context, relayAddress string) (string, error) {
	proxy, err := linkproxy.Listen("127.0.0.1:0", relayAddress, linkproxy.Settings{
		Delay:         30*time.Millisecond + rand.N(70*time.Millisecond),
		BitsPerSecond: 5e6,
	})
	if err != nil {
		return "", err
	}
	f.proxies = append(f.proxies, proxy)
	go injectLinkFaults(ctx, proxy)
	return proxy.Address(), nil
}

func injectLinkFaults(ctx context.Context, proxy *linkproxy.Proxy) {
	for linkproxy.Sleep(ctx, time.Duration(rand.ExpFloat64()*float64(demoFaultInterval))) {
		if rand.N(2) == 0 {
			proxy.Cut()
		} else {
			proxy.Stall(ctx, demoStallDuration)
		}
	}
}
