package statement

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// getNextSerial follows the clock, so that a fleet directory that was restored from a copy still supersedes the statements that it lacks.
func getNextSerial(previous *Statement, now time.Time) uint64 {
	return max(uint64(max(0, now.UnixMilli())), previous.GetSerial()+1)
}

// MakeDescriptor returns the unsigned successor of the descriptor of name. Each relay that it omits is leaving.
func (s *Set) MakeDescriptor(name, genesis string, relays []Relay, now time.Time) (Statement, error) {
	previous := s.Get(DescriptorKey(name))
	next := Statement{Key: DescriptorKey(name), Serial: getNextSerial(previous, now), Descriptor: &Descriptor{Name: name, Genesis: genesis, Relays: relays}}
	if previous == nil {
		return next, nil
	}
	if previous.Descriptor.Genesis != genesis {
		return next, fmt.Errorf("dataset %q has the genesis %s, not %.80s; a name is never reused", name, previous.Descriptor.Genesis, genesis)
	}
	var former []FormerRelay
	for _, relay := range previous.Descriptor.Relays {
		if removed := (FormerRelay{relay.Name, next.Serial}); !slices.Contains(former, removed) {
			former = append(former, removed)
		}
	}
	former = slices.DeleteFunc(append(former, previous.Descriptor.FormerRelays...), func(relay FormerRelay) bool { return next.Descriptor.HasRelay(relay.Name) })
	next.Descriptor.FormerRelays = former[:min(len(former), MaxFormer)]
	return next, nil
}

// MakeGrant returns the unsigned successor of the grant of device, with the datasets and access of entries, and then its former ones.
// Unless isForced, the device is leaving each dataset that it could write and no longer can, and each one that it loses.
func (s *Set) MakeGrant(device string, entries []Entry, isForced bool, now time.Time) Statement {
	previous := s.Get(GrantKey(device))
	next := Statement{Key: GrantKey(device), Serial: getNextSerial(previous, now)}
	for _, entry := range entries {
		next.Entries = append(next.Entries, Entry{Dataset: entry.Dataset, Access: entry.Access})
	}
	if previous == nil {
		return next
	}
	for _, entry := range previous.Entries {
		_, isKept := next.GetEntry(entry.Dataset)
		if !isKept {
			former := Entry{Dataset: entry.Dataset}
			// A reader may hold the last copy of writes that the relays have lost.
			if entry.Access == AccessRead && entry.Dataset != AllDatasets {
				entry.ReadEndSerial = next.Serial
			}
			if !isForced {
				former.ReadEndSerial = entry.ReadEndSerial
			}
			next.Entries = append(next.Entries, former)
		}
		// A relay that only reads all datasets may hold the only copy of a tablet's write too.
		if entry.Access == AccessWrite || entry.Dataset == AllDatasets && entry.Access == AccessRead && !isKept {
			entry.LeavingSerial = next.Serial
		}
		if !isForced {
			next.markLeaving(entry.Dataset, entry.LeavingSerial)
		}
	}
	former := next.Entries[len(entries):]
	slices.SortStableFunc(former, func(a, b Entry) int {
		return cmp.Compare(max(b.LeavingSerial, b.ReadEndSerial), max(a.LeavingSerial, a.ReadEndSerial))
	})
	next.Entries = next.Entries[:len(entries)+min(len(former), MaxFormer)]
	return next
}

// markLeaving has no effect on a dataset that the grant lets the device write, or if serial is 0.
func (s *Statement) markLeaving(dataset string, serial uint64) {
	switch index := slices.IndexFunc(s.Entries, func(entry Entry) bool { return entry.Dataset == dataset }); {
	case serial == 0:
	case index < 0:
		s.Entries = append(s.Entries, Entry{Dataset: dataset, LeavingSerial: serial})
	case s.Entries[index].Access != AccessWrite:
		s.Entries[index].LeavingSerial = serial
	}
}

// MakeDefaultLeavingGrant returns the unsigned successor of the grant of device for the first descriptor of the
// default dataset, which every device could write until then. It returns false if the device still can.
func (s *Set) MakeDefaultLeavingGrant(device string, now time.Time) (Statement, bool) {
	previous := s.Get(GrantKey(device))
	next := Statement{Key: GrantKey(device), Serial: getNextSerial(previous, now)}
	if previous != nil {
		next.Entries = slices.Clone(previous.Entries)
	}
	entry, _ := next.GetEntry(DefaultDataset)
	next.markLeaving(DefaultDataset, next.Serial)
	return next, entry.Access != AccessWrite
}

// MakeDeparture returns the unsigned successor of the departure of device, which also has left, by dataset, the given Rights.LeavingSerial.
func (s *Set) MakeDeparture(device string, left map[string]uint64, now time.Time) Statement {
	previous := s.Get(DepartureKey(device))
	next := Statement{Key: DepartureKey(device), Serial: getNextSerial(previous, now)}
	if previous != nil {
		next.Entries = slices.DeleteFunc(slices.Clone(previous.Entries), func(entry Entry) bool { return left[entry.Dataset] != 0 })
	}
	for dataset, serial := range left {
		next.Entries = append(next.Entries, Entry{Dataset: dataset, LeavingSerial: serial})
	}
	return next
}
