package dagkv

import (
	"cmp"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/identity"
)

// FleetDevice is what the relays know of one device. Its JSON form is a line of GET /v1/fleet.
type FleetDevice struct {
	Name string `json:"name"`
	Role string `json:"role"`
	// Version is the device's release of dagkv.
	Version string `json:"version"`
	// IsConnected says that the device has a connection to some relay.
	IsConnected bool `json:"is_connected"`
	// Relay is the relay that reports the device, or did so last. A relay reports itself.
	Relay       string    `json:"relay"`
	LastContact time.Time `json:"last_contact"`
	// LagBlocks is how many blocks the device lacks. It keeps growing while the device is disconnected.
	LagBlocks uint64 `json:"lag_blocks"`
	// UnreplicatedBlocks counts the writes whose only copy was on the device at LastContact.
	UnreplicatedBlocks uint64     `json:"unreplicated_blocks"`
	Health             HealthCode `json:"health"`
}

// Fleet returns the devices that this relay knows, itself included, sorted by name.
// It answers in every state, and reads nothing from disk. On a tablet it returns ErrNotRelay.
func (n *Node) Fleet() ([]FleetDevice, error) {
	if n.credentials.Role != identity.RoleRelay {
		return nil, ErrNotRelay
	}
	if n.closing.Err() != nil {
		return nil, ErrClosed
	}
	status := n.Status()
	devices := []FleetDevice{{
		Name: status.Name, Role: status.Role, IsConnected: true, Relay: status.Name, LastContact: time.Now().UTC(),
		LagBlocks: status.LagBlocks, UnreplicatedBlocks: status.UnreplicatedBlocks, Health: status.Health.Code,
	}}
	for _, peer := range status.Peers {
		if peer.Role == "" {
			continue
		}
		health := HealthCurrent
		if !peer.Connected {
			health = HealthOffline
		} else if peer.LagBlocks > inFlightBlockLimit {
			health = HealthCatchingUp
		}
		devices = append(devices, FleetDevice{
			Name: peer.Name, Role: peer.Role, IsConnected: peer.Connected, Relay: status.Name, LastContact: peer.LastContact,
			LagBlocks: peer.LagBlocks, UnreplicatedBlocks: peer.UnreplicatedBlocks, Health: health,
		})
	}
	slices.SortFunc(devices, func(a, b FleetDevice) int { return cmp.Compare(a.Name, b.Name) })
	return devices, nil
}
