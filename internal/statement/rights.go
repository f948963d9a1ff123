package statement

import (
	"cmp"
	"slices"
)

// Device is the identity that a certificate proves.
type Device struct {
	Name    string
	IsRelay bool
}

// Rights is what a device may do with one dataset.
type Rights struct {
	// Access applies once the device is no longer leaving.
	Access Access
	// LeavingSerial, unless it is 0, says that the device has lost access, and has not reported that a relay has its blocks.
	LeavingSerial uint64
	// IsLeavingReader says that it has no writes of its own to upload, and may only ask whether a relay has its blocks.
	IsLeavingReader bool
}

// IsLeaving reports whether the device must stop writing, and may not yet erase the dataset.
func (r Rights) IsLeaving() bool { return r.LeavingSerial != 0 }

// MayConnect reports whether anything of the dataset may be sent to the device.
func (r Rights) MayConnect() bool { return r.Access != AccessNone || r.IsLeaving() }

// MayUpload reports whether blocks may be taken from the device.
func (r Rights) MayUpload() bool {
	return r.Access == AccessWrite || r.IsLeaving() && !r.IsLeavingReader
}

// GetRights returns the rights of device in dataset.
func (s *Set) GetRights(device Device, dataset string) Rights {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.getRights(device, dataset)
}

func (s *Set) getRights(device Device, dataset string) (rights Rights) {
	descriptor := s.descriptors[dataset]
	switch {
	case descriptor == nil && dataset == DefaultDataset && !s.isDefaultClosed, descriptor != nil && device.IsRelay && descriptor.HasRelay(device.Name):
		return Rights{Access: AccessWrite}
	case descriptor == nil:
		return Rights{}
	}
	grant := s.get(GrantKey(device.Name))
	entry, _ := grant.GetEntry(dataset)
	rights = Rights{Access: entry.Access, LeavingSerial: entry.LeavingSerial}
	if device.IsRelay {
		all, _ := grant.GetEntry(AllDatasets)
		rights = Rights{Access: cmp.Or(rights.Access, all.Access), LeavingSerial: max(rights.LeavingSerial, all.LeavingSerial)}
		for _, former := range descriptor.FormerRelays {
			if former.Name == device.Name {
				rights.LeavingSerial = max(rights.LeavingSerial, former.LeavingSerial)
			}
		}
	}
	left, _ := s.get(DepartureKey(device.Name)).GetEntry(dataset)
	if rights.Access == AccessWrite || left.LeavingSerial >= rights.LeavingSerial {
		rights.LeavingSerial = 0
	}
	if rights.Access == AccessNone && left.LeavingSerial < entry.ReadEndSerial {
		rights.IsLeavingReader, rights.LeavingSerial = !rights.IsLeaving() && !device.IsRelay, max(rights.LeavingSerial, entry.ReadEndSerial)
	}
	return rights
}

// IsExcluded reports whether s records that the rights of the device name in dataset have ended.
// A grant that does not mention the dataset proves nothing, since a later one may.
func (s *Set) IsExcluded(name, dataset string) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	descriptor := s.descriptors[dataset]
	if descriptor == nil {
		return false
	}
	_, isNamed := s.get(GrantKey(name)).GetEntry(dataset)
	_, hasAll := s.get(GrantKey(name)).GetEntry(AllDatasets)
	_, hasDeparted := s.get(DepartureKey(name)).GetEntry(dataset)
	return (isNamed || hasAll || hasDeparted) && !s.getRights(Device{name, true}, dataset).MayConnect()
}

// ListDatasets returns the datasets to which device may connect, in priority order: that of its grant, then the default one, then by name.
func (s *Set) ListDatasets(device Device) (names []string) {
	var candidates []string
	if grant := s.Get(GrantKey(device.Name)); grant != nil {
		for _, entry := range grant.Entries {
			candidates = append(candidates, entry.Dataset)
		}
	}
	if candidates = append(candidates, DefaultDataset); device.IsRelay {
		candidates = append(candidates, s.ListDescribed()...)
	}
	isListed := map[string]bool{}
	for _, name := range candidates {
		if !isListed[name] && s.GetRights(device, name).MayConnect() {
			names, isListed[name] = append(names, name), true
		}
	}
	return names
}

// ListRelevantKeys returns the keys that determine the rights of the tablet name, and those of the former relays of its datasets.
func (s *Set) ListRelevantKeys(name string) []Key {
	keys, datasets := []Key{GrantKey(name), DepartureKey(name)}, []string{DefaultDataset}
	if grant := s.Get(GrantKey(name)); grant != nil {
		for _, entry := range grant.Entries {
			if entry.Dataset != DefaultDataset && (entry.Access != AccessNone || entry.LeavingSerial != 0) {
				datasets = append(datasets, entry.Dataset)
			}
		}
	}
	for _, dataset := range datasets {
		if descriptor := s.GetDescriptor(dataset); descriptor != nil {
			for _, former := range descriptor.FormerRelays {
				keys = append(keys, GrantKey(former.Name), DepartureKey(former.Name))
			}
		}
		keys = append(keys, DescriptorKey(dataset))
	}
	return keys
}

// IsOnlyHolder reports whether dataset has a descriptor, and the relay name is the only device that may connect for it.
func (s *Set) IsOnlyHolder(name, dataset string) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	descriptor := s.descriptors[dataset]
	if descriptor == nil {
		return false
	}
	// The rights of a relay include those of a tablet with the same grant.
	isOtherHolder := func(device string) bool {
		return device != name && s.getRights(Device{device, true}, dataset).MayConnect()
	}
	return !slices.ContainsFunc(descriptor.Relays, func(relay Relay) bool { return relay.Name != name }) &&
		!slices.ContainsFunc(descriptor.FormerRelays, func(former FormerRelay) bool { return isOtherHolder(former.Name) }) &&
		!slices.ContainsFunc(s.log, func(listed *Statement) bool {
			return listed != nil && listed.Key.Kind == KindGrant && isOtherHolder(listed.Key.Name)
		})
}
