package statement

import (
	"slices"
	"time"
)

// InventoryKey returns the key of the inventory of device.
func InventoryKey(device string) Key { return Key{KindInventory, device} }

// MakeInventory returns the unsigned successor of the inventory of device. It returns false if the current one has all of entries.
func (s *Set) MakeInventory(device string, entries []Entry, now time.Time) (Statement, bool) {
	previous := s.Get(InventoryKey(device))
	isNeeded := slices.ContainsFunc(entries, func(entry Entry) bool {
		listed, _ := previous.GetEntry(entry.Dataset)
		return listed != entry
	})
	return Statement{Key: InventoryKey(device), Serial: getNextSerial(previous, now), Entries: entries}, isNeeded
}

// FindInventoryGeneses returns each genesis that an inventory gives for dataset, with one device that gives it. It omits those for which isIgnored holds.
func (s *Set) FindInventoryGeneses(dataset string, isIgnored func(device string) bool) (devices map[string]string) {
	devices = map[string]string{}
	for _, listed := range s.List() {
		if entry, found := listed.GetEntry(dataset); found && listed.Key.Kind == KindInventory && !isIgnored(listed.Key.Name) {
			devices[entry.Genesis] = listed.Key.Name
		}
	}
	return devices
}
