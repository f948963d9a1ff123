package client_test

import (
	"context"
	"errors"
	"log"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/client"
)

// Append to a value without overwriting a concurrent local write.
func ExampleClient_Apply() {
	ctx := context.Background()
	node, err := client.NewFromDirectory("/var/lib/dagkv")
	if err != nil {
		log.Fatal(err)
	}
	for {
		record, err := node.Get(ctx, "orders/1/notes")
		if err != nil && !errors.Is(err, dagkv.ErrNotFound) {
			log.Fatal(err)
		}
		_, err = node.Apply(ctx, []dagkv.Operation{{
			Key:       record.Key,
			Value:     append(record.Value, "Replaced the valve.\n"...),
			IfVersion: record.Version,
			IfAbsent:  record.Version == "",
		}})
		if err == nil {
			return
		}
		if !errors.Is(err, dagkv.ErrConditionFailed) {
			log.Fatal(err)
		}
	}
}
