package topology

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/norvane/dagkv/internal/identity"
)

const (
	webSocketPrefix = "wss://"
	// maxListedRelays bounds the relays in a member list.
	maxListedRelays = 256
	// maxAddressesPerRole bounds the known tablet addresses, and the known relay addresses, of which each relay may have two.
	maxAddressesPerRole = 2 * maxListedRelays
	maxAddressBytes     = 255
	maxAliasBytes       = 128
	// addressRetention is how long a learned address may fail before it is forgotten.
	addressRetention = 7 * 24 * time.Hour
)

// addressEntry is what a node knows about one address. A peer may have several.
type addressEntry struct {
	address string
	isSeed  bool
	// isShared says that a load balancer has several relays behind address, so name is only that of the last link.
	// isCopy marks the further entries of such an address, each of which can hold one link.
	isShared, isCopy bool
	// name and role are hints until a handshake confirms them, and empty for a new seed.
	name string
	role identity.Role
	// isNeighbour marks a chosen peer: a cut link to it is redialled. A disconnect message clears it.
	isNeighbour bool
	// sequence orders the entries by when they were learned.
	sequence uint64
	// forwardExpiryTime ends the period in which a relay lists a tablet's hint to other relays.
	forwardExpiryTime time.Time
	// status and roundTrip are the latest known values, zero if unknown.
	status    status
	roundTrip time.Duration

	// answerTime is when the address last answered on the local network. isVerified says that it has been connected since it appeared there.
	answerTime time.Time
	isVerified bool

	// hasTimedOut says that the last link went silent, so a redial is not expected to succeed.
	hasTimedOut bool
	isConnected bool
	// isRedialQueued says that the current round of redialLostRelays has yet to dial the address.
	isRedialQueued bool
	// briefTimeout, unless it is zero, limits the TCP connect of that dial.
	briefTimeout time.Duration
	// hasAccepted says that the last failed dial had its TCP connection.
	hasAccepted bool
	// firstRequestTime and lastRequestTime delimit the current series of dial requests for the address. selectionTime is when the tablet last obeyed one.
	firstRequestTime, lastRequestTime, selectionTime time.Time
	// dial and extendedDial are the running dials, or nil.
	dial, extendedDial *Dial
	// timeoutDoublings gives the connect timeout of the next extended dial.
	timeoutDoublings           int
	lastDialTime, nextDialTime time.Time
	// failureCount counts the attempts since firstFailureTime, none of which worked.
	failureCount     int
	firstFailureTime time.Time
	lastError        error
	lastErrorTime    time.Time
}

func (e *addressEntry) isRelay() bool { return e.role == identity.RoleRelay }

func (e *addressEntry) isRemovable() bool {
	return !e.isSeed && e.dial == nil && e.extendedDial == nil && !e.isConnected
}

// getSlot returns the field that holds dial while it runs.
func (e *addressEntry) getSlot(dial *Dial) **Dial {
	if dial.isExtended() {
		return &e.extendedDial
	}
	return &e.dial
}

func (e *addressEntry) clearFailure() { e.failureCount, e.lastError = 0, nil }

type addressBook struct {
	// entries is ordered by sequence. entriesByAddress indexes it.
	entries          []*addressEntry
	entriesByAddress map[string]*addressEntry
	seeds            []*addressEntry
	// insertCount is the sequence of the newest entry.
	insertCount uint64
	// version counts the changes of the fields of a SavedAddress.
	version uint64
}

// SavedAddress is the part of an address entry that outlasts a restart.
type SavedAddress struct {
	Address     string        `json:"address"`
	Name        string        `json:"name"`
	Role        identity.Role `json:"role"`
	IsNeighbour bool          `json:"neighbour,omitempty"`
}

// LoadAddresses adds the addresses of an earlier run. It precedes Start.
func (p *Planner) LoadAddresses(addresses []SavedAddress) {
	for _, saved := range addresses {
		if entry := p.learnMember(Member{Name: saved.Name, Role: saved.Role, Address: saved.Address}); entry != nil {
			entry.isNeighbour = entry.isNeighbour || saved.IsNeighbour
		}
	}
	p.book.version = 0
}

// GetAddressVersion returns a number that changes with the result of ListAddresses. It is 0 after LoadAddresses.
func (p *Planner) GetAddressVersion() uint64 { return p.book.version }

// ListAddresses returns the addresses to save.
func (p *Planner) ListAddresses() (addresses []SavedAddress) {
	for _, entry := range p.book.entries {
		if entry.role != "" && !entry.isCopy {
			addresses = append(addresses, SavedAddress{entry.address, entry.name, entry.role, entry.isNeighbour})
		}
	}
	return addresses
}

// HasOnlyTabletAddresses reports whether every seed and every learned address is known to be that of a tablet.
func (p *Planner) HasOnlyTabletAddresses() bool {
	return !slices.ContainsFunc(p.book.entries, func(entry *addressEntry) bool { return entry.role != identity.RoleTablet })
}

// HasRelayAddress reports whether some address is known to be that of a relay.
func (p *Planner) HasRelayAddress() bool {
	return slices.ContainsFunc(p.book.entries, (*addressEntry).isRelay)
}

func newAddressBook(seeds []string) addressBook {
	book := addressBook{entriesByAddress: map[string]*addressEntry{}}
	for _, address := range seeds {
		if book.entriesByAddress[address] == nil {
			book.entriesByAddress[address] = &addressEntry{address: address, isSeed: true, isNeighbour: true}
			book.seeds = append(book.seeds, book.entriesByAddress[address])
		}
	}
	book.entries = slices.Clone(book.seeds)
	return book
}

// insertAddress returns the entry for address, which it creates if necessary. A
// full book evicts an entry of the same role, a failing one first. The result
// is nil if none can be evicted.
func (b *addressBook) insertAddress(address string, role identity.Role) *addressEntry {
	if entry := b.entriesByAddress[address]; entry != nil {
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
		b.removeMatching(func(entry *addressEntry) bool { return entry == evicted })
	}
	b.insertCount++
	entry := &addressEntry{address: address, role: role, sequence: b.insertCount}
	b.entries, b.entriesByAddress[address] = append(b.entries, entry), entry
	b.version++
	return entry
}

// markShared lets a tablet dial the address of entry for all its relay links, and for their replacements.
func (b *addressBook) markShared(entry *addressEntry) {
	if entry.isShared {
		return
	}
	entry.isShared = true
	b.removeMatching(func(other *addressEntry) bool {
		return other.isCopy && other.address == entry.address && other.isRemovable()
	})
	for range 2*relayLinkTarget - 1 {
		b.insertCount++
		added := &addressEntry{address: entry.address, role: entry.role, sequence: b.insertCount, isShared: true, isCopy: true}
		b.entries = append(b.entries, added)
	}
}

// rankEviction spares lost neighbours, whose addresses heal a partition.
func rankEviction(entry *addressEntry) int {
	switch {
	case entry.isNeighbour:
		return 0
	case entry.failureCount == 0:
		return 1
	default:
		return 2
	}
}

func (b *addressBook) setIdentity(entry *addressEntry, name string, role identity.Role) {
	if entry.name != name || entry.role != role {
		entry.name, entry.role = name, role
		b.version++
	}
}

func (b *addressBook) setNeighbour(entry *addressEntry, isNeighbour bool) {
	if entry.isNeighbour != isNeighbour {
		entry.isNeighbour = isNeighbour
		b.version++
	}
}

func (b *addressBook) removeExpired(now time.Time) {
	b.removeMatching(func(entry *addressEntry) bool {
		return entry.isRemovable() && entry.failureCount > 0 && now.Sub(entry.firstFailureTime) > addressRetention
	})
}

func (b *addressBook) removeMatching(match func(*addressEntry) bool) {
	b.entries = slices.DeleteFunc(b.entries, func(entry *addressEntry) bool {
		if !match(entry) {
			return false
		}
		if !entry.isCopy {
			delete(b.entriesByAddress, entry.address)
		}
		b.version++
		return true
	})
}

// isAlias reports whether the host of address is a name that can resolve on other networks: it has a dot, and is no IP literal.
func isAlias(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	_, err := netip.ParseAddr(host)
	return err != nil && strings.Contains(host, ".") && len(address) <= maxAliasBytes && ValidateAddress(address) == nil
}

// ValidateAddress returns an error unless address can be dialled and passed to peers.
func ValidateAddress(address string) error {
	hostPort, isValid := address, len(address) <= maxAddressBytes && !strings.ContainsFunc(address, func(r rune) bool { return r <= ' ' || r > '~' })
	if strings.HasPrefix(address, webSocketPrefix) {
		parsed, err := url.Parse(address)
		if err != nil || parsed.Hostname() == "" || parsed.User != nil || parsed.Fragment != "" {
			return fmt.Errorf("address %.300q is not wss://HOST[:PORT]/PATH", redactCredentials(address))
		}
		hostPort = net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), "443"))
	}
	_, port, err := net.SplitHostPort(hostPort)
	number, portError := strconv.ParseUint(port, 10, 16)
	if err != nil || portError != nil || number == 0 || !isValid || strings.Contains(hostPort, "/") {
		return fmt.Errorf("address %.300q is not host:port with a port from 1 to 65535, or wss://HOST[:PORT]/PATH", redactCredentials(address))
	}
	return nil
}

// redactCredentials hides all that precedes the last "@", since a password there may contain any character.
func redactCredentials(address string) string {
	if index := strings.LastIndexByte(address, '@'); index >= 0 {
		return "***" + address[index:]
	}
	return address
}

// resolveAddress translates an address from the view of the peer at remoteAddress to this node's: an unspecified or
// loopback host means the peer's own machine. It returns "" if a proxy hides that machine, and for an invalid address.
func resolveAddress(address, remoteAddress string) string {
	if ValidateAddress(address) != nil {
		return ""
	}
	if strings.HasPrefix(address, webSocketPrefix) {
		return address
	}
	remote, _ := netip.ParseAddrPort(remoteAddress)
	host, port, _ := net.SplitHostPort(address)
	ip, _ := netip.ParseAddr(host) // A host name gives the zero value.
	if host == "" || ip.IsUnspecified() || ip.IsLoopback() && !remote.Addr().IsLoopback() {
		if !remote.IsValid() {
			return ""
		}
		return net.JoinHostPort(remote.Addr().String(), port)
	}
	if ip.Zone() != "" { // The zone names an interface of the peer. The address is of use only on the link to that peer.
		if remote.Addr().Zone() == "" {
			return ""
		}
		return net.JoinHostPort(ip.WithZone(remote.Addr().Zone()).String(), port)
	}
	return address
}
