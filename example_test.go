package dagkv_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
)

// openExampleNode opens a new dataset in a temporary directory. It stands in
// for "dagkv fleet init", "dagkv fleet enroll" and "dagkv init".
func openExampleNode() (node *dagkv.Node, closeNode func()) {
	directory, err := os.MkdirTemp("", "dagkv-example-")
	exitOnError(err)
	exitOnError(identity.InitFleet(filepath.Join(directory, "fleet")))
	fleet, err := identity.OpenFleet(filepath.Join(directory, "fleet"))
	exitOnError(err)
	credentials, err := fleet.Enroll("depot-1", identity.RoleRelay)
	exitOnError(err)
	options := dagkv.Options{
		DataDirectory:   filepath.Join(directory, "data"),
		CredentialsFile: filepath.Join(directory, "depot-1.pem"),
		DisableMDNS:     true,
	}
	exitOnError(identity.WriteSecret(options.CredentialsFile, credentials))
	exitOnError(dagkv.Init(options.DataDirectory, options.CredentialsFile))
	node, err = dagkv.Open(options)
	exitOnError(err)
	return node, func() { exitOnError(errors.Join(node.Close(), os.RemoveAll(directory))) }
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func ExampleOpen() {
	node, err := dagkv.Open(dagkv.Options{
		DataDirectory:   "/var/lib/dagkv",
		CredentialsFile: "/etc/dagkv/tablet-17.pem",
		Peers:           []string{"depot-1.example.com:7400"},
	})
	exitOnError(err)
	defer node.Close()

	// An empty directory first catches up with its peers. Later starts are ready at once, also offline.
	exitOnError(node.WaitUntilReady(context.Background()))
}

func ExampleNode_Put() {
	node, closeNode := openExampleNode()
	defer closeNode()
	ctx := context.Background()

	_, err := node.Put(ctx, "orders/17", []byte("assigned"))
	exitOnError(err)
	record, err := node.Get(ctx, "orders/17")
	exitOnError(err)
	fmt.Printf("%s\n", record.Value)

	_, err = node.Get(ctx, "orders/18")
	fmt.Println(errors.Is(err, dagkv.ErrNotFound))
	// Output:
	// assigned
	// true
}

func ExampleNode_Apply() {
	node, closeNode := openExampleNode()
	defer closeNode()
	ctx := context.Background()
	created, err := node.Put(ctx, "queue/17", []byte("open"))
	exitOnError(err)

	// Every replica sees both operations or neither. The condition is checked on this replica.
	operations := []dagkv.Operation{
		{Key: "queue/17", Delete: true, IfVersion: created.Version},
		{Key: "orders/17", Value: []byte("assigned")},
	}
	_, err = node.Apply(ctx, operations)
	fmt.Println(err)
	_, err = node.Apply(ctx, operations)
	fmt.Println(errors.Is(err, dagkv.ErrConditionFailed))
	// Output:
	// <nil>
	// true
}

func ExampleNode_Scan() {
	node, closeNode := openExampleNode()
	defer closeNode()
	ctx := context.Background()
	_, err := node.Apply(ctx, []dagkv.Operation{
		{Key: "orders/18", Value: []byte("open")},
		{Key: "orders/17", Value: []byte("assigned")},
		{Key: "parts/4", Value: []byte("fan belt")},
	})
	exitOnError(err)

	for record, err := range node.Scan(ctx, dagkv.ScanOptions{Prefix: "orders/"}) {
		exitOnError(err)
		fmt.Printf("%s: %s\n", record.Key, record.Value)
	}
	// Output:
	// orders/17: assigned
	// orders/18: open
}

func ExampleNode_Watch() {
	node, closeNode := openExampleNode()
	defer closeNode()
	ctx := context.Background()

	events, err := node.Watch(ctx, dagkv.WatchOptions{Prefix: "orders/"})
	exitOnError(err)
	_, err = node.Put(ctx, "orders/17", []byte("completed"))
	exitOnError(err)

	for event, err := range events {
		exitOnError(err)
		fmt.Printf("%s: %s\n", event.Key, event.Value)
		break // Save event.Cursor to resume from here, also after a restart.
	}
	// Output: orders/17: completed
}
