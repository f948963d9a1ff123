package main

import (
	"context"
	"encoding/json"
	"slices"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/examples/internal/devices"
)

// workOrder has fields that the dispatcher decides (Priority) and fields that the technician decides (the others).
type workOrder struct {
	Priority string `json:"priority"`
	Status   string `json:"status"`
	Notes    string `json:"notes,omitempty"`
}

func writeOrder(ctx context.Context, node *dagkv.Node, operation dagkv.Operation, order workOrder) (result dagkv.WriteResult, err error) {
	if operation.Value, err = json.Marshal(order); err != nil {
		return result, err
	}
	return node.Apply(ctx, []dagkv.Operation{operation})
}

// editOrder returns dagkv.ErrConditionFailed if the order changes locally during the edit.
func editOrder(ctx context.Context, node *dagkv.Node, key string, edit func(*workOrder)) (dagkv.WriteResult, error) {
	record, err := node.Get(ctx, key)
	if err != nil {
		return dagkv.WriteResult{}, err
	}
	var order workOrder
	if err := json.Unmarshal(record.Value, &order); err != nil {
		return dagkv.WriteResult{}, err
	}
	edit(&order)
	return writeOrder(ctx, node, dagkv.Operation{Key: key, IfVersion: record.Version}, order)
}

// resolveConflict takes each field from the side that decides it. The write
// supersedes the live versions, which ends the conflict on every replica. It
// fails with dagkv.ErrConditionFailed if yet another edit arrives meanwhile.
func resolveConflict(ctx context.Context, node *dagkv.Node, key string) (dagkv.WriteResult, error) {
	versions, err := node.Versions(ctx, key)
	if err != nil {
		return dagkv.WriteResult{}, err
	}
	var merged workOrder
	operation := dagkv.Operation{Key: key}
	for _, version := range slices.Backward(versions) { // Oldest first, so that each side's latest edit wins.
		operation.IfVersions = append(operation.IfVersions, version.Version)
		var order workOrder
		if err := json.Unmarshal(version.Value, &order); err != nil {
			return dagkv.WriteResult{}, err
		}
		if version.Author == devices.DispatcherName {
			merged.Priority = order.Priority
		} else {
			merged.Status, merged.Notes = order.Status, order.Notes
		}
	}
	return writeOrder(ctx, node, operation, merged)
}
