package overlay

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"strconv"
	"strings"
	"time"

	"github.com/norvane/dagkv/internal/identity"
)

const (
	// maxAddressesPerRole bounds the known relay addresses, and the known tablet addresses.
	maxAddressesPerRole = 256
	maxAddressBytes     = 255
	// addressRetention is how long a learned address may fail before it is forgotten.
	addressRetention = 7 * 24 * time.Hour
)

// addressEntry is what a node knows about one address. A peer may have several.
type addressEntry struct {
	address string
	seed    bool
	// name and role are hints until a handshake confirms them, and empty for a new seed.
	name string
	role identity.Role
	// keep marks a chosen neighbour: a cut link to it is redialled. A goodbye clears it.
	keep bool
	// sequence orders the entries by when they were learned.
	sequence uint64
	// status and roundTrip are the latest known values, zero if unknown.
	status    status
	roundTrip time.Duration

	// hasTimedOut says that the last link went silent, so a redial is not expected to succeed.
	hasTimedOut            bool
	dialing, connected     bool
	dialTime, nextDialTime time.Time
	// failureCount counts the attempts since firstFailureTime, none of which worked.
	failureCount     int
	firstFailureTime time.Time
	lastError        error
	lastErrorTime    time.Time
}

func (e *addressEntry) isRelay() bool { return e.role == identity.RoleRelay }

func (e *addressEntry) isRemovable() bool { return !e.seed && !e.dialing && !e.connected }

func (e *addressEntry) clearFailure() { e.failureCount, e.lastError = 0, nil }

type addressBook struct {
	entries map[string]*addressEntry
	seeds   []*addressEntry
	// insertCount is the sequence of the newest entry.
	insertCount uint64
	// changed means that a persisted field differs from the file.
	changed bool
}

func newAddressBook(seeds []string) addressBook {
	book := addressBook{entries: map[string]*addressEntry{}}
	for _, address := range seeds {
		if book.entries[address] == nil {
			book.entries[address] = &addressEntry{address: address, seed: true, keep: true}
			book.seeds = append(book.seeds, book.entries[address])
		}
	}
	return book
}

// insertAddress returns the entry for address, which it creates if necessary. A
// full book evicts an entry of the same role, a failing one first. The result
// is nil if none can be evicted.
func (b *addressBook) insertAddress(address string, role identity.Role) *addressEntry {
	if entry := b.entries[address]; entry != nil {
		return entry
	}
	var evicted *addressEntry
	count := 0
	for _, entry := range b.entries {
		if entry.role != role {
			continue
		}
		count++
		if entry.isRemovable() && (evicted == nil || rankEviction(entry) > rankEviction(evicted)) {
			evicted = entry
		}
	}
	if count >= maxAddressesPerRole {
		if evicted == nil {
			return nil
		}
		delete(b.entries, evicted.address)
	}
	b.insertCount++
	b.entries[address] = &addressEntry{address: address, role: role, sequence: b.insertCount}
	b.changed = true
	return b.entries[address]
}

// rankEviction spares lost neighbours, whose addresses heal a partition.
func rankEviction(entry *addressEntry) int {
	switch {
	case entry.keep:
		return 0
	case entry.failureCount == 0:
		return 1
	default:
		return 2
	}
}

func (b *addressBook) setIdentity(entry *addressEntry, name string, role identity.Role) {
	b.changed = b.changed || entry.name != name || entry.role != role
	entry.name, entry.role = name, role
}

func (b *addressBook) setKeep(entry *addressEntry, keep bool) {
	b.changed = b.changed || entry.keep != keep
	entry.keep = keep
}

func (b *addressBook) removeExpired(now time.Time) {
	for address, entry := range b.entries {
		if entry.isRemovable() && entry.failureCount > 0 && now.Sub(entry.firstFailureTime) > addressRetention {
			delete(b.entries, address)
			b.changed = true
		}
	}
}

func (b *addressBook) listShuffled(match func(*addressEntry) bool) []*addressEntry {
	var entries []*addressEntry
	for _, entry := range b.entries {
		if match(entry) {
			entries = append(entries, entry)
		}
	}
	shuffleSlice(entries)
	return entries
}

func shuffleSlice[T any](values []T) {
	rand.Shuffle(len(values), func(i, j int) { values[i], values[j] = values[j], values[i] })
}

func validateAddress(address string) error {
	_, port, err := net.SplitHostPort(address)
	number, portError := strconv.ParseUint(port, 10, 16)
	invalidCharacter := strings.ContainsFunc(address, func(r rune) bool { return r <= ' ' || r > '~' || r == '/' })
	if err != nil || portError != nil || number == 0 || invalidCharacter || len(address) > maxAddressBytes {
		return fmt.Errorf("address %.300q is not host:port with a port from 1 to 65535", address)
	}
	return nil
}

// resolveAddress translates an address from the view of the peer at
// remoteAddress to this node's: an unspecified or loopback host means the
// peer's own machine. It returns "" for an invalid address.
func resolveAddress(address, remoteAddress string) string {
	remote, err := netip.ParseAddrPort(remoteAddress)
	if err != nil || validateAddress(address) != nil {
		return ""
	}
	host, port, _ := net.SplitHostPort(address)
	ip, _ := netip.ParseAddr(host) // A host name gives the zero value.
	if host == "" || ip.IsUnspecified() || ip.IsLoopback() && !remote.Addr().IsLoopback() {
		return net.JoinHostPort(remote.Addr().String(), port)
	}
	return address
}
