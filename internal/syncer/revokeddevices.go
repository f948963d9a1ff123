package syncer

import (
	"maps"
	"slices"
	"strings"

	"github.com/norvane/dagkv/internal/store"
)

// revokedDevicesSetting has Config.FleetID, and then the names in the device table that this CA has revoked, one per line.
const revokedDevicesSetting = "revoked-devices"

// revokedDevices lets the replica forget revoked devices when the fleet's CA is replaced, which voids their revocations.
// It does not regard them as revoked any longer: the new CA may enrol the same name, and that device must be waited for.
type revokedDevices struct {
	// names only grows, since Config.IsRevoked may know nothing at the start. isUnsaved says that the setting is outdated.
	names     map[string]bool
	isUnsaved bool
	// forgotten has the names that the previous CA had revoked, in the first run under a new one.
	forgotten map[string]bool
}

// HasForgottenRevokedDevices reports whether replicaStore has a device table that was saved under the CA fleetID, and so needs no Config.PreviouslyRevoked.
func HasForgottenRevokedDevices(replicaStore *store.Store, fleetID string) bool {
	value, _ := replicaStore.GetSetting(revokedDevicesSetting) // New reports an error.
	savedID, _, _ := strings.Cut(string(value), "\n")
	return savedID == fleetID
}

// loadRevokedDevices precedes the loading of the device table.
func (r *Replica) loadRevokedDevices() error {
	value, err := r.store.GetSetting(revokedDevicesSetting)
	lines, names := strings.Split(string(value), "\n"), map[string]bool{}
	for _, name := range lines[1:] {
		names[name] = true
	}
	if lines[0] == r.config.FleetID {
		r.devices.revoked = revokedDevices{names: names}
	} else {
		// The setting lags the revocations by up to deviceSaveInterval, and earlier releases did not write it.
		for _, name := range r.config.PreviouslyRevoked {
			names[name] = true
		}
		delete(names, r.config.Name)
		r.devices.revoked = revokedDevices{isUnsaved: true, forgotten: names}
	}
	return err
}

// takeRevokedDevices returns the setting if it has changed. It needs Replica.mutex.
func (r *Replica) takeRevokedDevices() []store.Setting {
	revoked := &r.devices.revoked
	for slot := range r.devices.table.Len() {
		if name := r.devices.table.GetDevice(slot).Name; !revoked.names[name] && r.isRevoked(name) {
			if revoked.names == nil {
				revoked.names = map[string]bool{}
			}
			revoked.names[name], revoked.isUnsaved = true, true
		}
	}
	if !revoked.isUnsaved || len(revoked.names)+len(revoked.forgotten) == 0 {
		return nil
	}
	revoked.isUnsaved = false
	lines := append([]string{r.config.FleetID}, slices.Sorted(maps.Keys(revoked.names))...)
	return []store.Setting{{Name: revokedDevicesSetting, Value: []byte(strings.Join(lines, "\n"))}}
}
