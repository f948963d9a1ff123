// Command workorders keeps work orders as documents. A dispatcher and an offline technician
// edit the same order, and every edit is visible or is reported as a conflict.
//
//	go run ./examples/workorders
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/examples/internal/devices"
)

func main() {
	if err := runScenario(); err != nil {
		log.Fatal(err)
	}
}

func runScenario() error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	pair, err := devices.StartPair(ctx, assignmentIndex)
	if err != nil {
		return err
	}
	defer pair.Close()
	mine := assignment{Technician: "ana", Day: time.Now().Format(time.DateOnly)}
	colleague := assignment{Technician: "ben", Day: mine.Day}

	fmt.Println("1. The dispatcher assigns three orders. Ana's tablet lists her orders for today.")
	created, err := patchOrders(ctx, pair.Dispatcher,
		order{ID: "1042", Summary: "Noisy fan", Assignment: mine, Priority: "normal", Status: "assigned"},
		order{ID: "1043", Summary: "Leaking valve", Assignment: mine, Priority: "normal", Status: "assigned"},
		order{ID: "1044", Summary: "No heating", Assignment: colleague, Priority: "normal", Status: "assigned"})
	if err != nil {
		return err
	}
	if err := printOrders(ctx, pair.Technician, mine, created); err != nil {
		return err
	}
	if err := showOfficeAccess(ctx, pair, colleague.Technician); err != nil {
		return err
	}

	fmt.Println("2. Offline, Ana completes 1042 in 45 minutes. Later the dispatcher books 10 on it, marks it urgent and on site, and swaps the other two.")
	if err := pair.ReopenTechnician(ctx); err != nil {
		return err
	}
	offline, offlineError := patchOrders(ctx, pair.Technician, order{ID: "1042", Status: "completed", Minutes: 45})
	online, onlineError := patchOrders(ctx, pair.Dispatcher,
		order{ID: "1042", Priority: "urgent", Status: "on site", Minutes: 10}, order{ID: "1043", Assignment: colleague}, order{ID: "1044", Assignment: mine})
	if err := errors.Join(offlineError, onlineError, pair.ReopenTechnician(ctx, pair.Dispatcher.Address())); err != nil {
		return err
	}

	fmt.Println("3. The tablet reconnects. The minutes add up, and the higher rank decides the status.")
	if err := printOrders(ctx, pair.Technician, mine, online); err != nil {
		return err
	}
	fmt.Println("4. The dispatcher sees the same, and confirms the status, which ends the conflict on the tablet too.")
	if err := printOrders(ctx, pair.Dispatcher, mine, offline); err != nil {
		return err
	}
	confirmed, err := confirmStatus(ctx, pair.Dispatcher, "1042", "completed")
	if err != nil {
		return err
	}
	fmt.Println("5. The tablet lists Ana's orders again.")
	if err := printOrders(ctx, pair.Technician, mine, confirmed.Position); err != nil {
		return err
	}
	fmt.Println("6. Ana attaches a photo to 1042. Once the relay has it, the dispatcher lists and reads it.")
	return exchangePhoto(ctx, pair.Technician, pair.Dispatcher, "1042")
}

// patchOrders returns the position of the last write.
func patchOrders(ctx context.Context, node *dagkv.Node, patches ...order) (dagkv.Position, error) {
	var result dagkv.WriteResult
	var err error
	for _, changes := range patches {
		if result, err = patchOrder(ctx, node, changes); err != nil {
			break
		}
	}
	return result.Position, err
}

// printOrders prints the selected orders once node has merged the write at position.
func printOrders(ctx context.Context, node *dagkv.Node, selected assignment, position dagkv.Position) error {
	if err := node.WaitForPosition(ctx, position); err != nil {
		return err
	}
	orders, err := listOrders(ctx, node, selected)
	for _, current := range orders {
		fmt.Printf("   %s %s: %s, %s, %d minutes\n", current.ID, current.Summary, current.Priority, current.Status, current.Minutes)
		for _, conflict := range current.Conflicts {
			fmt.Printf("        conflict: %s was also set to %s\n", conflict.Path, conflict.Value)
		}
	}
	return err
}
