package main

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/testkit/linkproxy"
	"github.com/norvane/dagkv/internal/testkit/packetlink"
)

// link is a named network case.
type link struct {
	name        string
	settings    linkproxy.Settings
	cutInterval time.Duration
	// packets replaces settings on a packet-level link.
	packets           *packetlink.Settings
	defaultWriteCount int
}

var (
	wanSettings = linkproxy.Settings{Delay: 40 * time.Millisecond, BitsPerSecond: 20e6}
	links       = map[string]link{
		"loopback":      {defaultWriteCount: 2_000_000},
		"loopback-cuts": {cutInterval: 2 * time.Second, defaultWriteCount: 2_000_000},
		"wan":           {settings: wanSettings, defaultWriteCount: 200_000},
		"wan-cuts":      {settings: wanSettings, cutInterval: 3 * time.Second, defaultWriteCount: 200_000},
		"slow":          {settings: linkproxy.Settings{Delay: 150 * time.Millisecond, BitsPerSecond: 1e6}, defaultWriteCount: 20_000},
	}
)

func findLink(name string) (link, error) {
	found, exists := links[name]
	if !exists {
		settings, err := parsePacketLink(name)
		if err != nil {
			return link{}, fmt.Errorf("link %q is not one of %v, and not a packet-level link: %w", name, slices.Sorted(maps.Keys(links)), err)
		}
		found = link{packets: &settings, defaultWriteCount: packetLinkWriteCount}
	}
	found.name = name
	return found, nil
}

// startPath emulates the link to targetAddress, of either kind, until ctx ends.
func (l link) startPath(ctx context.Context, targetAddress string) (address string, getStatistics func() linkproxy.Statistics, err error) {
	if l.packets == nil {
		proxy, err := l.startProxy(ctx, targetAddress)
		if err != nil {
			return "", nil, err
		}
		return proxy.Address(), proxy.Statistics, nil
	}
	path, err := newPacketPath(*l.packets, false)
	if err != nil {
		return "", nil, err
	}
	address, err = path.mapAddress(targetAddress)
	return address, func() linkproxy.Statistics {
		statistics := path.Statistics()
		return linkproxy.Statistics{
			BytesToTarget: statistics.PayloadBytes[packetlink.Up], BytesToClient: statistics.PayloadBytes[packetlink.Down], ConnectionCount: statistics.ConnectionCount,
		}
	}, err
}

// getBitsPerSecond returns the constant rate of a download, or 0.
func (l link) getBitsPerSecond() int64 {
	if l.packets == nil {
		return l.settings.BitsPerSecond
	}
	rate, _ := l.packets.Down.(packetlink.Rate)
	return int64(rate)
}

// startProxy emulates the link to targetAddress until ctx ends.
func (l link) startProxy(ctx context.Context, targetAddress string) (*linkproxy.Proxy, error) {
	if l.packets != nil {
		return nil, fmt.Errorf("link %q is a packet-level link, which only compare and links support", l.name)
	}
	proxy, err := linkproxy.Listen("127.0.0.1:0", targetAddress, l.settings)
	if err != nil {
		return nil, err
	}
	go func() {
		defer proxy.Close()
		for ticks := time.Tick(l.cutInterval); ; { // Tick returns nil for an interval of 0.
			select {
			case <-ticks:
				proxy.Cut()
			case <-ctx.Done():
				return
			}
		}
	}()
	return proxy, nil
}
