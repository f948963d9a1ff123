package topology

import (
	"fmt"
	"testing"

	"github.com/norvane/dagkv/internal/identity"
)

func TestResolveAddress(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ address, remote, expected string }{
		{"[::]:7", "192.0.2.1:9", "192.0.2.1:7"},
		{":7", "[2001:db8::1]:9", "[2001:db8::1]:7"},
		{"[fe80::2%wlan0]:7", "[fe80::1%eth0]:9", "[fe80::2%eth0]:7"},
		{"[fe80::2%wlan0]:7", "192.0.2.1:9", ""},
		{"127.0.0.1:7", "192.0.2.1:9", "192.0.2.1:7"},
		{"127.0.0.2:7", "127.0.0.1:9", "127.0.0.2:7"},
		{"relay.example:7", "192.0.2.1:9", "relay.example:7"},
		{"\x1b[0m:7", "192.0.2.1:9", ""},
		{":7", "wss://relay.example/sync", ""},
		{"127.0.0.1:7", "ws://127.0.0.1:9", ""},
		{"192.0.2.2:7", "ws://127.0.0.1:9", "192.0.2.2:7"},
		{"wss://relay.example/sync?a=b", "192.0.2.1:9", "wss://relay.example/sync?a=b"},
		{"wss://[2001:db8::1]:8443", "192.0.2.1:9", "wss://[2001:db8::1]:8443"},
		{"wss://relay.example:0/", "192.0.2.1:9", ""},
		{"wss://user:password@relay.example/", "192.0.2.1:9", ""},
		{"wss:///sync", "192.0.2.1:9", ""},
		{"ws://relay.example:80", "192.0.2.1:9", ""},
		{"", "192.0.2.1:9", ""},
	} {
		if actual := resolveAddress(test.address, test.remote); actual != test.expected {
			t.Errorf("resolveAddress(%q, %q) is %q; expected %q", test.address, test.remote, actual, test.expected)
		}
	}
}

func TestAddressBookIsBounded(t *testing.T) {
	t.Parallel()
	book := newAddressBook([]string{"seed:1"})
	book.insertAddress("neighbour:1", identity.RoleTablet).isNeighbour = true
	book.insertAddress("relay:1", identity.RoleRelay)
	for index := range 4 * maxAddressesPerRole {
		book.insertAddress(fmt.Sprint("tablet:", index), identity.RoleTablet)
	}
	if len(book.entries) != maxAddressesPerRole+2 || book.entriesByAddress["seed:1"] == nil || book.entriesByAddress["neighbour:1"] == nil || book.entriesByAddress["relay:1"] == nil {
		t.Errorf("book has %d entries, or lost the seed, the neighbour or the relay", len(book.entries))
	}
}
