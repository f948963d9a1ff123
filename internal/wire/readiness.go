package wire

import (
	"fmt"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
)

// Limits of the messages in this file.
const (
	MaxHeadsPerFrame   = 2048
	MaxDevicesPerFrame = 128
)

// DeviceCounter is a device's count of merged blocks, which only a restore lowers, in one run of its process.
type DeviceCounter struct{ RunID, End uint64 }

func (c *DeviceCounter) listFields() []field {
	return []field{{1, "run", makeUint(&c.RunID)}, {2, "end", makeUint(&c.End)}}
}

// HeadsRequest asks for all heads. A relay answers a known device only after a barrier.
type HeadsRequest struct{ noFields }

// Heads is a part of the answer to HeadsRequest.
type Heads struct {
	IsLast bool
	IDs    []block.ID
}

func (m *Heads) listFields() []field {
	return []field{{1, "last", makeBool(&m.IsLast)}, {2, "ids", makeIDs(&m.IDs, MaxHeadsPerFrame)}}
}

// BarrierRequest asks another relay for all heads, at once.
type BarrierRequest struct{ noFields }

// BarrierHeads is a part of the answer to BarrierRequest.
type BarrierHeads struct{ Heads }

// NeedsRelay tells the receiver that it has served data in a fleet of several relays.
type NeedsRelay struct{ noFields }

// Devices has the digests of the names of devices that have served data.
type Devices struct{ IDs []block.ID }

func (m *Devices) listFields() []field {
	return []field{{1, "ids", makeIDs(&m.IDs, MaxDevicesPerFrame)}}
}

// Counters has the digests of the names of tablets that have disconnected, and the last counter of each.
type Counters struct {
	IDs      []block.ID
	Counters []DeviceCounter
}

func (m *Counters) listFields() []field {
	return []field{{1, "ids", makeIDs(&m.IDs, MaxDevicesPerFrame)}, {2, "counters", makeStructs(&m.Counters, MaxDevicesPerFrame)}}
}

func (m *Counters) validate() error {
	if len(m.IDs) != len(m.Counters) {
		return fmt.Errorf("%w: %d counters for %d devices", codec.ErrMalformed, len(m.Counters), len(m.IDs))
	}
	return nil
}
