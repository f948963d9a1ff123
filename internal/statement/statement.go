// Package statement defines the signed statements that say which devices hold and write which datasets, and
// derives each device's rights from them. It does no I/O. docs/security.md describes the trust model.
//
// The fleet CA signs a Descriptor per dataset and a Grant per device. A device signs its own departure and inventory.
// Of the statements with one Key, that with the highest serial number is in force, so sets of them merge in any order.
package statement

import (
	"errors"
	"fmt"
	"regexp"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/identity"
)

const (
	// DefaultDataset needs no grant until it has a descriptor.
	DefaultDataset = "default"
	// AllDatasets stands for every dataset that has a descriptor, in the grant of a relay.
	AllDatasets = "*"
)

// Limits of a statement.
const (
	// MaxGrantedDatasets limits the entries of a grant that give access.
	MaxGrantedDatasets = 8
	// MaxRelays limits the relays of a descriptor.
	MaxRelays = 60
	// MaxFormer limits the former datasets of a grant, and the former relays of a descriptor. The oldest are dropped.
	MaxFormer = 32
	// MaxBytes limits the binary form, so that it fits in a frame.
	MaxBytes = 100 << 10
)

// Kind is the type of a statement.
type Kind uint8

// The kinds.
const (
	KindDescriptor Kind = iota + 1
	KindGrant
	KindDeparture
	// KindInventory lists the datasets that a device stores without a descriptor, as after a change of CA. It gives no rights.
	// Release 2bb644c ignores its key, and so is never sent one.
	KindInventory
)

// Key is the subject of a statement. Name is that of a dataset for a descriptor, and otherwise that of a device.
type Key struct {
	Kind Kind
	Name string
}

// DescriptorKey returns the key of the descriptor of dataset.
func DescriptorKey(dataset string) Key { return Key{KindDescriptor, dataset} }

// GrantKey returns the key of the grant of device.
func GrantKey(device string) Key { return Key{KindGrant, device} }

// DepartureKey returns the key of the departure of device.
func DepartureKey(device string) Key { return Key{KindDeparture, device} }

// Access is what a device may do with a dataset. The zero value is nothing.
type Access uint8

// The levels of access, in ascending order.
const (
	AccessNone Access = iota
	AccessRead
	AccessWrite
)

// Statement is an immutable, signed statement. Key.Kind says which of Descriptor and Entries it has.
type Statement struct {
	Key    Key
	Serial uint64
	// Descriptor is nil for the other kinds.
	Descriptor *Descriptor
	// Entries are a grant's datasets in priority order, those that a departure reports as left, or those of an inventory.
	Entries []Entry
	// Raw is the signed binary form.
	Raw []byte
}

// Descriptor identifies a dataset and its relays.
type Descriptor struct {
	Name string
	// Genesis is the CID of the dataset's first block.
	Genesis string
	Relays  []Relay
	// FormerRelays have been removed from Relays, newest first.
	FormerRelays []FormerRelay
}

// Relay is a relay of a dataset. A relay with several addresses has an element for each.
type Relay struct{ Name, Address string }

// FormerRelay is a relay that must leave a dataset. LeavingSerial is as in Entry.
type FormerRelay struct {
	Name          string
	LeavingSerial uint64
}

// Entry is one dataset of a grant, a departure or an inventory. With AccessNone it records that the device has had access.
type Entry struct {
	Dataset string
	Access  Access
	// LeavingSerial, unless it is 0, is the serial number of the statement that took AccessWrite away. The device may
	// upload until its departure has an entry with at least that number, and has Access from then on.
	LeavingSerial uint64
	// ReadEndSerial is the same for AccessRead, and needs AccessNone. The device may only ask whether a relay has its blocks.
	ReadEndSerial uint64
	// Genesis is the CID of the dataset's first block. Only an inventory has it, and that has no other field but Dataset.
	Genesis string
}

// HasRelay reports whether name is one of d.Relays.
func (d *Descriptor) HasRelay(name string) bool {
	return slices.ContainsFunc(d.Relays, func(relay Relay) bool { return relay.Name == name })
}

// HasFormerRelay reports whether name is one of d.FormerRelays.
func (d *Descriptor) HasFormerRelay(name string) bool {
	return slices.ContainsFunc(d.FormerRelays, func(relay FormerRelay) bool { return relay.Name == name })
}

// GetGenesisID returns the ID of the genesis block of a valid descriptor.
func (d *Descriptor) GetGenesisID() block.ID {
	hash, _ := block.ParseHash(d.Genesis) // validate has parsed it.
	return hash.ID()
}

// GetEntry returns the entry of dataset. s may be nil.
func (s *Statement) GetEntry(dataset string) (Entry, bool) {
	if s != nil {
		if index := slices.IndexFunc(s.Entries, func(entry Entry) bool { return entry.Dataset == dataset }); index >= 0 {
			return s.Entries[index], true
		}
	}
	return Entry{}, false
}

// GetSerial returns the serial number, or 0 if s is nil.
func (s *Statement) GetSerial() uint64 {
	if s == nil {
		return 0
	}
	return s.Serial
}

var datasetNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9-]{0,62}$`)

// ValidateDatasetName checks that name can name a dataset, and so a directory and a part of a URL.
func ValidateDatasetName(name string) error {
	if !datasetNamePattern.MatchString(name) {
		return fmt.Errorf("dataset name %.80q is not 1 to 63 lowercase letters, digits and hyphens that start with a letter or a digit", name)
	}
	return nil
}

func (s *Statement) validate() error {
	if s.Serial == 0 {
		return errors.New("the serial number is 0")
	}
	if s.Key.Kind == KindDescriptor {
		return s.Descriptor.validate()
	}
	err := identity.ValidateName(s.Key.Name)
	names, grantedCount := make(map[string]bool, len(s.Entries)), 0
	for _, entry := range s.Entries {
		if entry.Dataset != AllDatasets {
			err = errors.Join(err, ValidateDatasetName(entry.Dataset))
		}
		if _, parseError := block.ParseHash(entry.Genesis); parseError != nil && s.Key.Kind == KindInventory {
			err = errors.Join(err, fmt.Errorf("genesis: %w", parseError))
		}
		if names[entry.Dataset] {
			err = errors.Join(err, fmt.Errorf("dataset %.80q is listed twice", entry.Dataset))
		}
		if names[entry.Dataset] = true; entry.Access != AccessNone {
			grantedCount++
		}
	}
	if grantedCount > MaxGrantedDatasets {
		err = errors.Join(err, fmt.Errorf("the grant has %d datasets; the limit is %d", grantedCount, MaxGrantedDatasets))
	}
	return err
}

func (d *Descriptor) validate() error {
	err := ValidateDatasetName(d.Name)
	if _, parseError := block.ParseHash(d.Genesis); parseError != nil {
		err = errors.Join(err, fmt.Errorf("genesis: %w", parseError))
	}
	if len(d.Relays) == 0 || len(d.Relays) > MaxRelays {
		err = errors.Join(err, fmt.Errorf("dataset %.80q has %d relays; expected 1 to %d", d.Name, len(d.Relays), MaxRelays))
	}
	for _, relay := range d.Relays {
		err = errors.Join(err, identity.ValidateName(relay.Name))
	}
	return err
}
