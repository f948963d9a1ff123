package main

import (
	"context"
	"encoding/json"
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

// assignmentIndex lists the orders by technician and day.
var assignmentIndex = dagkv.Index{Name: "assignments", Prefix: "orders/", Members: []string{"/assignment/technician", "/assignment/day"}}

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
	return node.Apply(ctx, []dagkv.Operation{operation})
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

// listOrders returns a technician's orders for one day. WatchIndex with the same options would keep the list current.
func listOrders(ctx context.Context, node *dagkv.Node, selected assignment) (orders []order, err error) {
	for document, err := range node.ScanIndex(ctx, assignmentIndex.Name, dagkv.IndexOptions{Equal: []any{selected.Technician, selected.Day}}) {
		if err == nil && document.ConflictCount > 0 {
			document, err = node.GetDocument(ctx, document.Key) // A scan only counts the conflicts.
		}
		current := order{ID: strings.TrimPrefix(document.Key, assignmentIndex.Prefix), Conflicts: document.Conflicts}
		if err == nil {
			err = json.Unmarshal(document.Value, &current)
		}
		if err != nil {
			return nil, err
		}
		orders = append(orders, current)
	}
	return orders, nil
}
