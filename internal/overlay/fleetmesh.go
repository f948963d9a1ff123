package overlay

import (
	"context"
	"fmt"
	"hash/crc32"
	"os"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/statement"
)

const (
	// fleetDataset names the connections that carry only statements and revocations. No dataset can have that name.
	fleetDataset = "_fleet"
	// Such a connection ends after three of its keepalives are missing.
	fleetKeepaliveInterval = 10 * time.Second
	fleetSilenceTimeout    = 7 * fleetKeepaliveInterval / 2
	// maxFallbackRelays limits the dials that the relays of other datasets add to those of an offline tablet.
	maxFallbackRelays = 2
)

// fleetMesh joins the nodes that have no dataset in common. It dials nothing while the node has never had a statement.
//
// A relay connects to its seeds, and to a few of the relays that descriptors name. A tablet connects to its seeds, and to a few relays
// of other datasets, only while none of its datasets has a relay. Overlay.mutex guards the fields.
type fleetMesh struct {
	*Mesh
	// relaySeeds are the seeds of a relay as of the last change of the statements.
	relaySeeds []string
	// tabletSeeds has the name of each seed that has turned out to be a tablet, by address. It is a seed of its datasets.
	tabletSeeds map[string]string
}

// startFleetMesh needs Overlay.mutex.
func (o *Overlay) startFleetMesh() {
	o.fleet = &fleetMesh{tabletSeeds: map[string]string{}}
	o.fleet.Mesh = o.newMesh(MeshConfig{Dataset: fleetDataset, IsUnlisted: true, Serve: o.fleet.serveLink})
	o.fleet.startPlanner(nil)
}

func (f *fleetMesh) serveLink(ctx context.Context, link *Link) error {
	if o := f.overlay; link.IsOutbound() && link.PeerRole() != identity.RoleRelay {
		o.mutex.Lock()
		f.tabletSeeds[link.Address()] = link.PeerName()
		o.updateDatasetSeeds()
		o.mutex.Unlock()
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(fleetSilenceTimeout, func() {
		cancel(fmt.Errorf("no keepalive for %v: %w", fleetSilenceTimeout, os.ErrDeadlineExceeded))
		link.closeSocket()
	})
	defer silence.Stop()
	f.group.Go(func() {
		for sleep(ctx, fleetKeepaliveInterval) {
			_ = link.Send(nil) // Receive reports a failure.
		}
	})
	for {
		if _, _, err := link.receiveFrame(); err != nil {
			cancel(err)
			return context.Cause(ctx)
		}
		silence.Reset(fleetSilenceTimeout)
	}
}

// updateRelaySeeds puts the relays of all descriptors on a ring, and selects those at doubling distances. That graph has
// a logarithmic degree and diameter, and does not depend on the one relay that may be everyone's seed.
func (f *fleetMesh) updateRelaySeeds() {
	o, set := f.overlay, &f.overlay.config.Statements.Set
	addresses := map[string]string{}
	names := []string{o.config.Credentials.Name}
	for _, dataset := range set.ListDescribed() {
		for _, relay := range set.GetDescriptor(dataset).Relays {
			if addresses[relay.Name] == "" && !o.IsRevoked(relay.Name) {
				addresses[relay.Name], names = relay.Address, append(names, relay.Name)
			}
		}
	}
	slices.Sort(names)
	names = slices.Compact(names)
	var selected statement.Descriptor
	for distance, own := 1, slices.Index(names, o.config.Credentials.Name); distance < len(names); distance *= 2 {
		name := names[(own+distance)%len(names)]
		selected.Relays = append(selected.Relays, statement.Relay{Name: name, Address: addresses[name]})
	}
	f.relaySeeds = o.appendRelayAddresses(slices.Clone(o.config.Seeds), &selected)
}

// listFallbackSeeds adds relays that hold none of a tablet's datasets to its seeds. They have the descriptors that name the
// replacements of its own relays. The tablet's name selects them, so the tablets of one depot ask different relays.
func (f *fleetMesh) listFallbackSeeds() []string {
	o, set := f.overlay, &f.overlay.config.Statements.Set
	if len(o.meshes) == 1 { // The tablet syncs no dataset, so it has no relay to replace.
		return o.config.Seeds
	}
	dialled := slices.Clone(o.config.Seeds)
	for dataset := range o.meshes {
		dialled = o.appendRelayAddresses(dialled, set.GetDescriptor(dataset))
	}
	var candidates []string
	for _, dataset := range set.ListDescribed() {
		unrevoked := slices.DeleteFunc(slices.Clone(set.GetDescriptor(dataset).Relays), func(relay statement.Relay) bool { return o.IsRevoked(relay.Name) })
		candidates = o.appendRelayAddresses(candidates, &statement.Descriptor{Relays: unrevoked})
	}
	slices.Sort(candidates)
	candidates = slices.DeleteFunc(slices.Compact(candidates), func(address string) bool { return slices.Contains(dialled, address) })
	seeds, offset := slices.Clone(o.config.Seeds), int(crc32.ChecksumIEEE([]byte(o.config.Credentials.Name))>>16)
	for index := range min(len(candidates), maxFallbackRelays) {
		seeds = append(seeds, candidates[(offset+index)%len(candidates)])
	}
	return seeds
}

func (f *fleetMesh) updateSeeds(now time.Time) {
	o := f.overlay
	if o.enforcedCount == 0 && o.config.Statements.Set.IsDefaultClosed() { // No dataset connects after a change of CA.
		f.setSeeds(o.config.Seeds)
		return
	}
	if o.isRelay() || o.enforcedCount == 0 {
		f.setSeeds(f.relaySeeds)
		return
	}
	for _, mesh := range o.meshes {
		if mesh != f.Mesh && !mesh.planner.IsWithoutRelay(now) {
			f.setSeeds(nil)
			for _, link := range f.links {
				if link.IsOutbound() && link.PeerRole() == identity.RoleRelay {
					link.closeSocket()
				}
			}
			return
		}
	}
	f.setSeeds(f.listFallbackSeeds())
}
