package exchange

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/statement"
)

func sign(t *testing.T, unsigned statement.Statement) *statement.Statement {
	t.Helper()
	signed, err := statement.Sign(unsigned, func([]byte) []byte { return make([]byte, 64) })
	if err != nil {
		t.Fatal(err)
	}
	return signed
}

func makeGrant(t *testing.T, device string, serial uint64, dataset string) *statement.Statement {
	t.Helper()
	return sign(t, statement.Statement{Key: statement.GrantKey(device), Serial: serial, Entries: []statement.Entry{{Dataset: dataset, Access: statement.AccessWrite}}})
}

func makeDescriptor(t *testing.T, name string) *statement.Statement {
	t.Helper()
	descriptor := &statement.Descriptor{Name: name, Genesis: block.Hash{1}.String(), Relays: []statement.Relay{{Name: "relay", Address: "host:1"}}}
	return sign(t, statement.Statement{Key: statement.DescriptorKey(name), Serial: 1, Descriptor: descriptor})
}

type connection struct {
	ends       [2]*Exchange
	neighbours []string
}

func connect(first, second statement.Device, firstSet, secondSet *statement.Set) *connection {
	c := &connection{ends: [2]*Exchange{New(firstSet, first, second), New(secondSet, second, first)}}
	c.ends[0].Lead()
	c.ends[1].Lead()
	return c
}

// deliverFrames returns the bytes that both ends send until they are idle. Only the second end has neighbours.
func (c *connection) deliverFrames(t *testing.T) (byteCount int) {
	t.Helper()
	for previousCount := -1; byteCount > previousCount; {
		previousCount = byteCount
		for index, sender := range c.ends {
			sender.Update(c.neighbours[:index*len(c.neighbours)])
			for frame := sender.TakeFrame(); frame != nil; frame = sender.TakeFrame() {
				byteCount += len(frame)
				m, err := Decode(frame)
				if err == nil {
					err = c.ends[1-index].Handle(m)
				}
				for i := 0; err == nil && i < len(m.Statements); i++ {
					var received *statement.Statement
					if received, err = statement.Parse(m.Statements[i]); err == nil {
						c.ends[1-index].set.Add(received)
					}
				}
				if err != nil {
					t.Fatal(err)
				}
			}
		}
	}
	return byteCount
}

func TestRelaysMergeLargeSetsAndThenSendOnlyChanges(t *testing.T) {
	const grantCount = 30_000
	var first, second, expected statement.Set
	random := rand.New(rand.NewPCG(1, 2))
	for index := range 2 * grantCount {
		grant := makeGrant(t, fmt.Sprint("tablet-", index%grantCount), 1+random.Uint64N(3), "north")
		[]*statement.Set{&first, &second}[random.IntN(2)].Add(grant)
		expected.Add(grant)
	}
	relays := [2]statement.Device{{Name: "first", IsRelay: true}, {Name: "second", IsRelay: true}}
	connect(relays[0], relays[1], &first, &second).deliverFrames(t)
	if first.GetSummary() != expected.GetSummary() || second.GetSummary() != expected.GetSummary() {
		t.Fatal("the sets differ from their union")
	}
	c := connect(relays[0], relays[1], &first, &second)
	if byteCount := c.deliverFrames(t); byteCount > 20 {
		t.Errorf("equal sets have exchanged %d bytes", byteCount)
	}
	first.Add(makeGrant(t, "tablet-7", 9, "south"))
	if byteCount := c.deliverFrames(t); byteCount > 200 || second.Get(statement.GrantKey("tablet-7")).Serial != 9 {
		t.Errorf("a change has taken %d bytes, and left %+v", byteCount, second.Get(statement.GrantKey("tablet-7")))
	}
}

func TestTabletGetsOnlyWhatConcernsIt(t *testing.T) {
	var relay, tablet statement.Set
	relay.Add(makeDescriptor(t, "north"), makeDescriptor(t, "south"), makeGrant(t, "tablet", 1, "north"), makeGrant(t, "neighbour", 1, "north"), makeGrant(t, "other", 1, "south"))
	c := connect(statement.Device{Name: "relay", IsRelay: true}, statement.Device{Name: "tablet"}, &relay, &tablet)
	c.ends[1].pendingKeys = []statement.Key{statement.DescriptorKey("south")} // A modified tablet asks for it.
	requireSerials := func(expected string) {
		t.Helper()
		c.deliverFrames(t)
		var serials []uint64
		for _, key := range []statement.Key{statement.DescriptorKey("north"), statement.DescriptorKey("south"), statement.GrantKey("tablet"), statement.GrantKey("neighbour"), statement.GrantKey("other")} {
			serials = append(serials, tablet.Get(key).GetSerial())
		}
		if fmt.Sprint(serials) != expected {
			t.Fatalf("serial numbers = %v, expected %s", serials, expected)
		}
	}
	requireSerials("[1 0 1 0 0]")
	c.neighbours = []string{"neighbour"}
	requireSerials("[1 0 1 1 0]")
	relay.Add(makeGrant(t, "tablet", 2, "south"), makeGrant(t, "neighbour", 2, "south"), makeGrant(t, "other", 2, "north"))
	requireSerials("[1 1 2 2 0]")
}

func TestNodesWithoutStatementsSendNothing(t *testing.T) {
	for _, isRelay := range []bool{false, true} {
		c := connect(statement.Device{Name: "relay", IsRelay: true}, statement.Device{Name: "peer", IsRelay: isRelay}, new(statement.Set), new(statement.Set))
		c.neighbours = []string{"neighbour"}
		if byteCount := c.deliverFrames(t); byteCount > 0 {
			t.Errorf("they have exchanged %d bytes", byteCount)
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, m := range []Message{{Kind: KindGreeting, Dataset: "north", Statements: [][]byte{{1}}}, {Kind: kindDigest, digests: []uint64{1}}, {Kind: kindVersions, versions: []version{{statement.GrantKey("a"), 1}}}} {
		f.Add(m.Encode())
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		if m, err := Decode(frame); err == nil {
			for _, raw := range m.Statements {
				_, _ = statement.Parse(raw) // It must not panic.
			}
			if err := New(new(statement.Set), statement.Device{IsRelay: true}, statement.Device{IsRelay: true}).Handle(m); err != nil {
				t.Fatal(err)
			}
		}
	})
}
