package main

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/testkit/linkproxy"
)

// link is a named network case.
type link struct {
	name              string
	settings          linkproxy.Settings
	cutInterval       time.Duration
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
		return link{}, fmt.Errorf("link %q is not one of %v", name, slices.Sorted(maps.Keys(links)))
	}
	found.name = name
	return found, nil
}

// startProxy emulates the link to targetAddress until ctx ends.
func (l link) startProxy(ctx context.Context, targetAddress string) (*linkproxy.Proxy, error) {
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
