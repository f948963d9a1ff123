package main

import (
	"context"
	"encoding/json"
	"errors"
	"net/url"
	"strings"

	"github.com/norvane/dagkv"
)

// statusRanks orders the statuses, so that a later stage wins over a concurrent earlier one.
var statusRanks = map[string]uint32{"assigned": 1, "on site": 2, "completed": 3}

// assignment is always patched whole, since a technician and a day are valid only together.
type assignment struct {
	Technician string `json:"technician"`
	Day        string `json:"day"`
}

// order is a document under orders/ID. As a patch, it changes the members that are not empty.
type order struct {
	ID         string     `json:"-"`
	Summary    string     `json:"summary,omitzero"`
	Assignment assignment `json:"assignment,omitzero"`
	Priority   string     `json:"priority,omitzero"`
	Status     string     `json:"status,omitzero"`
	// Minutes is a counter. As a patch, it is the time to add.
	Minutes int64 `json:"minutes,omitzero"`
	// Conflicts has the edits that are not part of an order that was read.
	Conflicts []dagkv.Conflict `json:"-"`
}

func buildIndexPrefix(a assignment) string {
	return "assigned/" + url.PathEscape(a.Technician) + "/" + a.Day + "/"
}

// patchOrder writes changes, and the index key of a new assignment in the same batch.
func patchOrder(ctx context.Context, node *dagkv.Node, changes order) (dagkv.WriteResult, error) {
	operation := dagkv.Operation{Key: "orders/" + changes.ID}
	if changes.Minutes != 0 {
		operation.Add, changes.Minutes = map[string]int64{"/minutes": changes.Minutes}, 0
	}
	patch, err := json.Marshal(changes)
	if err != nil {
		return dagkv.WriteResult{}, err
	}
	if operation.Patch = patch; changes.Status != "" {
		operation.Ranks = map[string]uint32{"status": statusRanks[changes.Status]}
	}
	batch := []dagkv.Operation{operation}
	if changes.Assignment != (assignment{}) {
		batch = append(batch, dagkv.Operation{Key: buildIndexPrefix(changes.Assignment) + changes.ID})
	}
	return node.Apply(ctx, batch)
}

// confirmStatus clears the conflicts of an order's status. It returns dagkv.ErrConditionFailed if another edit arrives after its read.
func confirmStatus(ctx context.Context, node *dagkv.Node, id, status string) (dagkv.WriteResult, error) {
	document, err := node.GetDocument(ctx, "orders/"+id)
	if err != nil {
		return dagkv.WriteResult{}, err
	}
	patch, err := json.Marshal(order{Status: status})
	if err != nil {
		return dagkv.WriteResult{}, err
	}
	ranks := map[string]uint32{"status": statusRanks[status]}
	return node.Apply(ctx, []dagkv.Operation{{Key: document.Key, Patch: patch, Ranks: ranks, IfVersions: document.Versions}})
}

// listOrders returns a technician's orders for one day. Index keys are never deleted, so it checks each against its order.
func listOrders(ctx context.Context, node *dagkv.Node, selected assignment) (orders []order, err error) {
	prefix := buildIndexPrefix(selected)
	for record, err := range node.Scan(ctx, dagkv.ScanOptions{Prefix: prefix}) {
		if err != nil {
			return nil, err
		}
		current := order{ID: strings.TrimPrefix(record.Key, prefix)}
		document, err := node.GetDocument(ctx, "orders/"+current.ID)
		if errors.Is(err, dagkv.ErrNotFound) {
			continue
		}
		if err == nil {
			err = json.Unmarshal(document.Value, &current)
		}
		if err != nil {
			return nil, err
		}
		if current.Conflicts = document.Conflicts; current.Assignment == selected {
			orders = append(orders, current)
		}
	}
	return orders, nil
}
