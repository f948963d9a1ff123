// Command conflict shows how an app handles concurrent edits. A dispatcher and
// an offline technician edit one work order. Both edits survive as live
// versions, and the app merges them.
//
//	go run ./examples/conflict
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/examples/internal/devices"
)

const orderKey = "orders/1042"

func main() {
	if err := runScenario(os.Stdout); err != nil {
		log.Fatal(err)
	}
}

func runScenario(output io.Writer) error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	pair, err := devices.StartPair(ctx)
	if err != nil {
		return err
	}
	defer pair.Close()

	fmt.Fprintln(output, "1. The dispatcher creates a work order, and the tablet receives it.")
	created, err := writeOrder(ctx, pair.Dispatcher, dagkv.Operation{Key: orderKey}, workOrder{Priority: "normal", Status: "assigned"})
	if err != nil {
		return err
	}
	if err := showOrder(ctx, output, pair.Technician, created.Block); err != nil {
		return err
	}

	fmt.Fprintln(output, "2. The tablet goes offline. Both sides edit the order.")
	offlineEdit, dispatcherEdit, err := editConcurrently(ctx, pair)
	if err != nil {
		return err
	}

	fmt.Fprintln(output, "3. The tablet reconnects. Both edits are live versions.")
	if err := showOrder(ctx, output, pair.Dispatcher, offlineEdit, dispatcherEdit); err != nil {
		return err
	}

	fmt.Fprintln(output, "4. The dispatcher's app merges them, and the tablet receives the result.")
	resolved, err := resolveConflict(ctx, pair.Dispatcher, orderKey)
	if err != nil {
		return err
	}
	return showOrder(ctx, output, pair.Technician, resolved.Block)
}

func editConcurrently(ctx context.Context, pair *devices.Pair) (offlineEdit, dispatcherEdit dagkv.BlockID, err error) {
	if err := pair.ReopenTechnician(ctx); err != nil {
		return "", "", err
	}
	offline, offlineError := editOrder(ctx, pair.Technician, orderKey, func(order *workOrder) {
		order.Status, order.Notes = "completed", "Replaced the fan belt."
	})
	online, onlineError := editOrder(ctx, pair.Dispatcher, orderKey, func(order *workOrder) { order.Priority = "urgent" })
	return offline.Block, online.Block, errors.Join(offlineError, onlineError, pair.ReopenTechnician(ctx, pair.Dispatcher.Address()))
}

// showOrder prints the live versions that node holds once it has merged blocks.
func showOrder(ctx context.Context, output io.Writer, node *dagkv.Node, blocks ...dagkv.BlockID) error {
	for _, block := range blocks {
		if err := node.WaitForBlock(ctx, block); err != nil {
			return err
		}
	}
	versions, err := node.Versions(ctx, orderKey)
	for _, version := range versions {
		fmt.Fprintf(output, "   by %s: %s\n", version.Author, version.Value)
	}
	return err
}
