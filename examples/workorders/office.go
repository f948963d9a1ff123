package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/client"
	"github.com/norvane/dagkv/examples/internal/devices"
)

// showOfficeAccess gives an office program a token that can only read, and queries the index with it over HTTP.
func showOfficeAccess(ctx context.Context, pair *devices.Pair, technician string) (err error) {
	secret, err := pair.Dispatcher.CreateToken(dagkv.Token{Name: "office", Access: dagkv.TokenRead})
	if err != nil {
		return err
	}
	address, stopAPI, err := pair.ServeDispatcherAPI(ctx)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, stopAPI()) }()
	office := client.New(address, secret)
	defer office.Close()
	for document, err := range office.ScanIndex(ctx, assignmentIndex.Name, dagkv.IndexOptions{Equal: []any{technician}}) {
		if err != nil {
			return err
		}
		_, err = office.Delete(ctx, document.Key)
		fmt.Printf("   The office's read token finds %s for %s. Its deletion is forbidden: %t.\n", document.Key, technician, errors.Is(err, dagkv.ErrForbidden))
	}
	return nil
}
