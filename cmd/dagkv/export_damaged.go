package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/client"
)

// incompleteSuffix keeps an export without the damaged values from replacing a whole one.
const incompleteSuffix = ".incomplete"

func getDamagedKey(err error) string {
	if failure, ok := errors.AsType[*client.Error](err); ok {
		return failure.DamagedKey
	}
	return ""
}

// exportIntactValues follows an export to path that has failed with damage. It saves the other values beside path, and always returns an error.
func exportIntactValues(ctx context.Context, session *session, selection dagkv.ScanOptions, path string, options []client.Option, damage error) error {
	if isStandardOutput(path) {
		return fmt.Errorf("%w; an export to a file saves the intact values", damage)
	}
	var damagedCount int
	if err := writeOutput(path+incompleteSuffix, func(output io.Writer) error {
		for {
			err := writeScan(ctx, session, selection, output, options)
			key := getDamagedKey(err)
			if key == "" {
				return err
			}
			printWarning("the value of %q is damaged", key)
			if damagedCount++; selection.Reverse {
				selection.End = key
			} else {
				selection.StartAfter = key
			}
		}
	}); err != nil {
		return errors.Join(damage, err)
	}
	return fmt.Errorf("%w: %s is unchanged, and %s has the intact values, without those of %d keys", dagkv.ErrDamaged, path, path+incompleteSuffix, damagedCount)
}

func writeScan(ctx context.Context, session *session, selection dagkv.ScanOptions, output io.Writer, options []client.Option) error {
	for record, err := range session.Scan(ctx, selection, options...) {
		if err == nil {
			err = writeRecord(output, record)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
