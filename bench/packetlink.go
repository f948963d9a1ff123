package main

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/norvane/dagkv/internal/testkit/packetlink"
)

// packetLinkWriteCount takes about 7 s on the clean link.
const packetLinkWriteCount = 200_000

// parsePacketLink accepts "clean", or changes to that link such as "loss=1%+rtt=50ms". README.md lists them.
func parsePacketLink(description string) (packetlink.Settings, error) {
	settings := packetlink.Settings{Down: packetlink.Rate(20e6), Up: packetlink.Rate(20e6), RoundTrip: 100 * time.Millisecond}
	if description == "clean" {
		return settings, nil
	}
	for option := range strings.SplitSeq(description, "+") {
		if err := applyPacketLinkOption(&settings, option); err != nil {
			return settings, fmt.Errorf("option %q: %w", option, err)
		}
	}
	return settings, nil
}

func applyPacketLinkOption(settings *packetlink.Settings, option string) (err error) {
	name, value, _ := strings.Cut(option, "=")
	number, numberError := strconv.ParseFloat(strings.TrimSuffix(value, "%"), 64)
	if numberError == nil && !(number > 0) {
		numberError = errors.New("the value must be positive")
	}
	switch name {
	case "mbit":
		settings.Down, settings.Up, err = packetlink.Rate(number*1e6), packetlink.Rate(number*1e6), numberError
	case "loss":
		settings.Loss, err = number/100, numberError
	case "burst":
		settings.MeanBurstLength, err = number, numberError
	case "queue":
		settings.QueueBytes, err = int(number), numberError
	case "rtt":
		settings.RoundTrip, err = time.ParseDuration(value)
	case "jitter":
		settings.Jitter, err = time.ParseDuration(value)
	case "trace":
		path, offsetText, hasOffset := strings.Cut(value, "@")
		var offset time.Duration
		if hasOffset {
			offset, err = time.ParseDuration(offsetText)
		}
		var recording packetlink.Recording
		if err = errors.Join(err, recording.UnmarshalText([]byte(path))); err == nil {
			settings.Down, settings.Up = recording.Down.StartAt(offset), recording.Up.StartAt(offset)
		}
	default:
		err = errors.New("expected mbit=N, rtt=DURATION, jitter=DURATION, loss=PERCENT, burst=PACKETS, queue=BYTES or trace=PATH[@OFFSET]")
	}
	return err
}

// rerunInNamespace runs this command in a network namespace, in which no module can be downloaded.
func (e *environment) rerunInNamespace(ctx context.Context) error {
	if _, err := os.Stat("go.mod"); err == nil {
		if _, err := runGo(ctx, ".", "mod", "download"); err != nil {
			return err
		}
	}
	return packetlink.RunInNamespace(ctx, os.Args[1:], e.output, e.progress)
}

// packetPath is a packet-level link with its addresses.
type packetPath struct {
	*packetlink.Link
	id uint16
}

var (
	// packetLinks maps the id of each packetPath to its link.
	packetLinks     sync.Map
	packetPathCount atomic.Uint32
	// startPacketRouter starts the router, which lasts as long as the process.
	startPacketRouter = sync.OnceValues(func() (*packetlink.Router, error) {
		return packetlink.StartRouter(func(id uint16, _, _ netip.AddrPort) *packetlink.Link {
			value, _ := packetLinks.Load(id)
			link, _ := value.(*packetlink.Link)
			return link
		})
	})
)

// newPacketPath returns a link with other random losses than the earlier ones.
func newPacketPath(settings packetlink.Settings, isCubicOnly bool) (*packetPath, error) {
	if _, err := startPacketRouter(); err != nil {
		return nil, err
	}
	number := packetPathCount.Add(1)
	path := &packetPath{packetlink.NewLink(settings, uint64(number)), uint16(number % packetlink.FirstCubicOnlyID)}
	if isCubicOnly {
		path.id += packetlink.FirstCubicOnlyID
	}
	packetLinks.Store(path.id, path.Link)
	return path, nil
}

func (p *packetPath) mapAddress(target string) (string, error) {
	return packetlink.MapAddress(p.id, target)
}
