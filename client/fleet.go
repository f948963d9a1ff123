package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/norvane/dagkv"
)

// WithStale makes Fleet return only the disconnected devices that have been silent for at least minSilence.
func WithStale(minSilence time.Duration) Option { return withParameter("stale", minSilence.String()) }

// Fleet returns the devices that any relay has seen, sorted by name. On a tablet it fails with dagkv.ErrNotRelay.
func (c *Client) Fleet(ctx context.Context, options ...Option) ([]dagkv.FleetDevice, error) {
	body, err := c.open(ctx, call{path: "/v1/fleet", options: options})
	if err != nil {
		return nil, err
	}
	defer body.Close()
	var devices []dagkv.FleetDevice
	for decoder := jsontext.NewDecoder(body); ; {
		var device dagkv.FleetDevice
		if err := json.UnmarshalDecode(decoder, &device); errors.Is(err, io.EOF) {
			return devices, nil
		} else if err != nil {
			return nil, fmt.Errorf("the list of devices is incomplete: %w", err)
		}
		devices = append(devices, device)
	}
}
