package dagkv

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/statement"
)

// A change of CA voids the descriptors, and the new fleet directory does not know their genesis blocks. So each
// device tells the relays which datasets it stores without a descriptor, or knows from a void one, and no relay creates one of those again.

// fleetContactTimeout is how long a relay with an empty directory waits for its first peer before it refuses to create a dataset.
const fleetContactTimeout = 10 * time.Second

// reportInventory follows the opening of the datasets.
func (h *host) reportInventory() {
	var entries []statement.Entry
	list, _ := h.datasets.List()
	for _, held := range list {
		if node, err := getNode(held); err == nil && held.Name != DefaultDataset && h.statements.Set.GetDescriptor(held.Name) == nil {
			if view := node.gate.GetRun().Store.View(); view.BlockCount > 0 {
				entries = append(entries, statement.Entry{Dataset: held.Name, Genesis: view.Genesis.String()})
			}
		}
	}
	// The first save under the new CA removes the void descriptors, so a later inventory takes them from its predecessor.
	known := h.statements.VoidDatasets
	if previous := h.statements.Set.Get(statement.InventoryKey(h.credentials.Name)); previous != nil {
		known = slices.Concat(previous.Entries, known)
	}
	for _, entry := range known {
		isListed := slices.ContainsFunc(entries, func(listed statement.Entry) bool { return listed.Dataset == entry.Dataset })
		if !isListed && h.statements.Set.GetDescriptor(entry.Dataset) == nil {
			entries = append(entries, entry)
		}
	}
	unsigned, isNeeded := h.statements.Set.MakeInventory(h.credentials.Name, entries, time.Now())
	if !isNeeded {
		return
	}
	inventory, err := statement.Sign(unsigned, h.credentials.SignAsDevice)
	if err == nil {
		err = h.overlay.AddStatements(statement.EncodePEM(inventory))
	}
	if err != nil {
		h.root.logger.Warn("cannot sign or save the list of the datasets that lack a descriptor", "error", err)
	}
}

// waitForFleetContact fails if the node has neither a block of the default dataset nor any statement, and so cannot know which datasets exist.
func (h *host) waitForFleetContact() error {
	if h.statements.Set.CountChanges() > 0 || h.root.gate.GetRun().Store.View().BlockCount > 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), fleetContactTimeout)
	defer cancel()
	if h.root.WaitUntilReady(ctx) != nil && h.statements.Set.CountChanges() == 0 && h.root.gate.GetRun().Store.View().BlockCount == 0 {
		return fmt.Errorf("%w: this relay has reached no peer yet, so it cannot know whether the dataset exists", ErrNotReady)
	}
	return nil
}

// findOrCreateGenesis returns the genesis with which other devices store the closed dataset name, and otherwise creates it.
// Unless isNew, it creates none while the inventories may omit a dataset.
func (h *host) findOrCreateGenesis(name string, isNew bool) (BlockID, error) {
	devices := h.statements.Set.FindInventoryGeneses(name, func(device string) bool {
		_, isRevoked := h.revocations.Set.Get(device)
		return isRevoked
	})
	if len(devices) > 1 {
		return "", fmt.Errorf("%w: devices store different datasets under the name %q (%v); pass the right CID as --genesis", ErrInvalid, name, devices)
	}
	for genesis := range devices {
		return BlockID(genesis), nil
	}
	if !isNew && h.hasOnlyTabletInventories() {
		return "", fmt.Errorf("%w: a tablet has lost its descriptors, as at a change of CA, and no relay has reported the earlier datasets, so %q may exist. "+
			"Connect a device that has it, or pass its --genesis; if the name is new, pass --new", ErrNotReady, name)
	}
	genesis, _, err := initStore(h.directory.GetPath(name), h.credentials.Name)
	return genesis, err
}

// hasOnlyTabletInventories reports whether there is an inventory, but none of a relay. Only a relay has had the descriptors of all datasets.
func (h *host) hasOnlyTabletInventories() bool {
	inventories := slices.DeleteFunc(h.statements.Set.List(), func(s *statement.Statement) bool { return s.Key.Kind != statement.KindInventory })
	return len(inventories) > 0 && !slices.ContainsFunc(inventories, func(s *statement.Statement) bool { return s.IsSignedByRelay(h.credentials) })
}
