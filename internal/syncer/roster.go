package syncer

import (
	"slices"
	"strings"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

const (
	relaysSetting = "relays"
	// knownDevicePrefix, which no device name has, marks a device in the counter set by the digest of its name.
	knownDevicePrefix = "\x00"
	maxRosterRelays   = 1024
	maxRosterDevices  = 64 << 10
)

// roster has the relays that a barrier waits for, and the devices that need one. Replica.mutex guards it.
type roster struct {
	// relays are those that this relay has been connected to within barrierTimeout of uptime. A tablet has none.
	relays    []*rosterRelay
	isUnsaved bool
	// devices have been ready in a session of this run. Each other relay is told, since a partition can bring them to any.
	devices   []block.ID
	deviceSet map[string]bool
}

type rosterRelay struct {
	name     string
	lastSeen time.Time
	// target is its heads in the current barrier.
	target *syncTarget
}

func digestName(name string) block.ID { return digestPayload([]byte(name)) }

func makeKnownDeviceKey(id block.ID) string { return knownDevicePrefix + string(id[:]) }

// isKnownDevice reports whether a device has served data in a fleet of several relays.
func (r *Replica) isKnownDevice(name string) bool {
	return len(r.roster.relays) > 0 && r.counters.load(r.store, name).End > 0 ||
		r.counters.load(r.store, makeKnownDeviceKey(digestName(name))).End > 0
}

func (r *Replica) rememberDevices(ids []block.ID) {
	for _, id := range ids {
		if key := makeKnownDeviceKey(id); r.counters.load(r.store, key).End == 0 {
			r.counters.remember(key, wire.DeviceCounter{End: 1})
		}
	}
}

// loadRoster counts each saved relay as just lost, since this one may have restarted within a partition.
func (r *Replica) loadRoster(now time.Time) error {
	value, err := r.store.GetSetting(relaysSetting)
	for line := range strings.Lines(string(value)) {
		// The disk may be a copy of another device's.
		if name := strings.TrimSuffix(line, "\n"); r.config.IsRelay && name != r.config.Name {
			r.roster.relays = append(r.roster.relays, &rosterRelay{name: name, lastSeen: now})
		}
	}
	return err
}

// saveRoster takes the mutex itself.
func (r *Replica) saveRoster() {
	r.mutex.Lock()
	value := []byte{}
	for _, relay := range r.roster.relays {
		value = append(append(value, relay.name...), '\n')
	}
	isUnsaved := r.roster.isUnsaved
	r.roster.isUnsaved = false
	r.mutex.Unlock()
	if isUnsaved && (r.store.PutSettings(store.Setting{Name: relaysSetting, Value: value}) != nil || r.store.Sync() != nil) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.roster.isUnsaved = true
	}
}

// addToRoster records the peer of an announcement.
func (s *Session) addToRoster(now time.Time, isFirst bool) {
	r, o, name := s.replica, &s.replica.roster, s.peer.Name
	if !r.config.IsRelay {
		return
	}
	if s.offer.latest.State == StateReady && !o.deviceSet[name] && len(o.devices) < maxRosterDevices {
		o.devices, o.deviceSet[name] = append(o.devices, digestName(name)), true
	}
	if isFirst && s.peer.IsRelay && len(o.relays) < maxRosterRelays &&
		!slices.ContainsFunc(o.relays, func(relay *rosterRelay) bool { return relay.name == name }) {
		o.relays, o.isUnsaved, r.nextCounterSave = append(o.relays, &rosterRelay{name: name, lastSeen: now}), true, now
	}
}

// checkRoster drops the relays that have been lost for barrierTimeout, and reports known devices.
func (r *Replica) checkRoster(now time.Time) {
	o := &r.roster
	relayCount := len(o.relays)
	o.relays = slices.DeleteFunc(o.relays, func(relay *rosterRelay) bool {
		if r.sessionsByName[relay.name] != nil {
			relay.lastSeen = now
		}
		return now.Sub(relay.lastSeen) >= barrierTimeout
	})
	if o.isUnsaved = o.isUnsaved || len(o.relays) < relayCount; len(o.relays) > 0 {
		for _, s := range r.sessions {
			s.reportDevices()
		}
	}
}

// reportDevices sends one frame at most, so that a long list does not fill a short connection.
// A tablet learns only of this relay, whose emptied disk may find nothing but tablets in reach.
func (s *Session) reportDevices() {
	r := s.replica
	var ids []block.ID
	if s.peer.IsRelay {
		ids = r.roster.devices[s.reportedDeviceCount:]
		ids = ids[:min(len(ids), wire.MaxDevicesPerFrame)]
	} else if s.reportedDeviceCount == 0 && r.State() == StateReady {
		ids = []block.ID{digestName(r.config.Name)}
	}
	if s.reportedDeviceCount += len(ids); len(ids) > 0 {
		s.queue(&wire.Devices{IDs: ids})
	}
}
