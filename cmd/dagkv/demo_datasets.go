package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/authority"
	"github.com/norvane/dagkv/internal/statement"
	"github.com/norvane/dagkv/internal/testkit/linkproxy"
)

const (
	demoCatalogue = "catalogue"
	// demoRelaysPerDataset gives each tablet a source and a standby.
	demoRelaysPerDataset = 2
)

// demoDepot is the dataset of a depot. Its tablets know only seedAddress at first.
type demoDepot struct{ name, seedAddress string }

func getDemoDepotName(index int) string {
	if names := []string{"north", "south", "east", "west"}; index < len(names) {
		return names[index]
	}
	return fmt.Sprintf("depot-%d", index+1)
}

func (f *demoFleet) getDepot(tabletIndex int) demoDepot { return f.depots[tabletIndex%len(f.depots)] }

// createDatasets runs while f.nodes has only the relays. It ends the default dataset, so that no tablet holds that.
func (f *demoFleet) createDatasets(ctx context.Context, depotCount int) error {
	for index := range depotCount {
		name := getDemoDepotName(index)
		address, err := f.createDataset(ctx, name, index)
		if err != nil {
			return err
		}
		f.depots = append(f.depots, demoDepot{name, address})
	}
	for _, name := range []string{demoCatalogue, dagkv.DefaultDataset} {
		if _, err := f.createDataset(ctx, name, 0); err != nil {
			return err
		}
	}
	for index, part := range []string{"valve", "pump", "filter", "sensor"} {
		value := fmt.Appendf(nil, `{"name":%q,"price":%d}`, part, 25*(index+1))
		if _, err := f.nodes[0].client.Dataset(demoCatalogue).Put(ctx, "parts/"+part, value); err != nil {
			return err
		}
	}
	return nil
}

// createDataset puts the dataset on the relays from firstIndex on, each behind a link of its own. It returns the address of the first link.
func (f *demoFleet) createDataset(ctx context.Context, name string, firstIndex int) (string, error) {
	var relays []statement.Relay
	for offset := range min(len(f.nodes), demoRelaysPerDataset) {
		relay := f.nodes[(firstIndex+offset)%len(f.nodes)]
		address, err := f.startLink(ctx, relay.Config.ListenAddress)
		if err != nil {
			return "", err
		}
		relays = append(relays, statement.Relay{Name: relay.name, Address: address})
	}
	first := f.nodes[firstIndex]
	genesis, err := first.client.CreateDataset(ctx, name)
	if err != nil {
		return "", err
	}
	return relays[0].Address, f.deliverStatements(ctx, first, func(signer *authority.Authority) ([]byte, error) {
		return signer.SignDescriptor(name, string(genesis), relays)
	})
}

// grantDatasets makes the first relay the head office, and gives each tablet its depot and the catalogue.
func (f *demoFleet) grantDatasets(ctx context.Context) error {
	requests := []authority.GrantRequest{{Device: f.nodes[0].name, Entries: []statement.Entry{{Dataset: statement.AllDatasets, Access: statement.AccessWrite}}}}
	for index, tablet := range f.tablets {
		requests = append(requests, authority.GrantRequest{Device: tablet.name, Entries: []statement.Entry{
			{Dataset: f.getDepot(index).name, Access: statement.AccessWrite}, {Dataset: demoCatalogue, Access: statement.AccessRead},
		}})
	}
	return f.deliverStatements(ctx, f.nodes[0], func(signer *authority.Authority) ([]byte, error) { return signer.SignGrants(requests...) })
}

// deliverStatements locks the fleet directory only briefly, since the user may sign grants too.
func (f *demoFleet) deliverStatements(ctx context.Context, relay *demoNode, sign func(*authority.Authority) ([]byte, error)) error {
	signer, err := authority.Open(f.getFleetDirectory())
	if err != nil {
		return err
	}
	statements, err := sign(signer)
	if err = errors.Join(err, signer.Close()); err != nil {
		return err
	}
	return relay.client.AddStatement(ctx, statements)
}

func (f *demoFleet) waitUntilGranted(ctx context.Context) error {
	for start := time.Now(); time.Since(start) < demoTimeout; linkproxy.Sleep(ctx, demoPollInterval) {
		if err := f.pollNodes(ctx); err != nil {
			return err
		}
		if f.hasConverged() && !slices.ContainsFunc(f.tablets, func(tablet *demoNode) bool { return len(tablet.datasets) < 2 }) {
			return nil
		}
	}
	return fmt.Errorf("the tablets did not receive their datasets within %s", demoTimeout)
}

// pollDatasets follows the node's current grant, which the user may have changed.
func (n *demoNode) pollDatasets(ctx context.Context) {
	datasets, err := n.client.ListDatasets(ctx)
	if err == nil {
		n.datasets = datasets
		if index := slices.IndexFunc(datasets, func(held dagkv.DatasetStatus) bool { return held.Access == dagkv.AccessWrite }); index >= 0 {
			n.depot.Store(n.client.Dataset(datasets[index].Name))
		} else {
			n.depot.Store(nil)
		}
	}
	n.isServing.Store(err == nil && !slices.ContainsFunc(datasets, func(held dagkv.DatasetStatus) bool { return held.Status.State != dagkv.StateReady }))
}
