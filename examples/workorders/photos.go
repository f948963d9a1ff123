package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/norvane/dagkv"
)

// exchangePhoto attaches a photo on one node, and reads all photos of the order on the other.
// Each photo has a key of its own below the order's, so two devices can add theirs at the same time.
func exchangePhoto(ctx context.Context, technician, dispatcher *dagkv.Node, orderID string) error {
	prefix, camera := "orders/"+orderID+"/", strings.NewReader(strings.Repeat("pixel", 500_000))
	// This needs no network. The wait is only for an app that tells its user when the photo has left the tablet.
	result, err := technician.PutAttachment(ctx, prefix+"fan.jpg", camera)
	if err != nil {
		return err
	}
	if err := errors.Join(technician.WaitForAttachment(ctx, prefix+"fan.jpg"), dispatcher.WaitForPosition(ctx, result.Position)); err != nil {
		return err
	}
	for record, err := range dispatcher.Scan(ctx, dagkv.ScanOptions{Prefix: prefix}) {
		if err != nil {
			return err
		}
		// A tablet would fetch the content now, and get dagkv.ErrUnavailable while it is offline.
		content, err := dispatcher.OpenAttachment(ctx, record.Key)
		if err != nil {
			return err
		}
		sizeBytes, err := io.Copy(io.Discard, content)
		if err = errors.Join(err, content.Close()); err != nil {
			return err
		}
		fmt.Printf("   %s: %d bytes\n", record.Key, sizeBytes)
	}
	return nil
}
