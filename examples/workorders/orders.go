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

// assignment is one member, since a technician and a day are valid only together.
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
}

func buildIndexPrefix(a assignment) string {
	return "assigned/" + url.PathEscape(a.Technician) + "/" + a.Day + "/"
}

// patchOrder writes changes, and the index key of a new assignment in the same batch.
func patchOrder(ctx context.Context, node *dagkv.Node, changes order) (dagkv.WriteResult, error) {
	patch, err := json.Marshal(changes)
	if err != nil {
		return dagkv.WriteResult{}, err
	}
	batch := []dagkv.Operation{{Key: "orders/" + changes.ID, Patch: patch}}
	if changes.Status != "" {
		batch[0].Ranks = map[string]uint32{"status": statusRanks[changes.Status]}
	}
	if changes.Assignment != (assignment{}) {
		batch = append(batch, dagkv.Operation{Key: buildIndexPrefix(changes.Assignment) + changes.ID})
	}
	return node.Apply(ctx, batch)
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
		if current.Assignment == selected {
			orders = append(orders, current)
		}
	}
	return orders, nil
}
