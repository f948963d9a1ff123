package keyvalue

import (
	"context"
	"errors"

	"github.com/norvane/dagkv/internal/api"
	"github.com/norvane/dagkv/internal/query"
	"github.com/norvane/dagkv/internal/store"
)

// RecordSource returns the next record of one scanner, or the zero Record at the end. After query.ErrUnfinished it is called again.
type RecordSource func(ctx context.Context, scanner *store.Scanner) (api.Record, error)

// keyRange visits the keys that options selects, in its order.
type keyRange struct {
	options api.ScanOptions
	read    recordReader
	// end is the exclusive upper bound of the remaining keys, or empty.
	end []byte
}

func (r *keyRange) readRecord(ctx context.Context, scanner *store.Scanner) (api.Record, error) {
	for keyCount := 0; ctx.Err() == nil; keyCount++ {
		if keyCount == query.MaxKeysPerStep {
			return api.Record{}, query.ErrUnfinished
		}
		key, live, err := r.readKey(scanner)
		if key == nil || err != nil {
			return api.Record{}, err
		}
		if record, err := r.read(scanner, key, live); errors.Is(err, store.ErrDamaged) {
			return api.Record{}, &api.DamagedKeyError{Key: string(key), Cause: err}
		} else if record.Key != "" || err != nil {
			return record, err
		}
	}
	return api.Record{}, ctx.Err()
}

func (r *keyRange) readKey(scanner *store.Scanner) (key []byte, live []store.Entry, err error) {
	if r.options.Reverse {
		if key, live, err = scanner.ReadPrevious(r.end); string(key) <= r.options.StartAfter {
			return nil, nil, err
		}
		r.end = append(r.end[:0], key...)
		return key, live, err
	}
	if key, live, err = scanner.Next(); key != nil && len(r.end) > 0 && string(key) >= string(r.end) {
		scanner.SelectKey() // Its value is unread, so later scans must not skip it.
		return nil, nil, nil
	}
	return key, live, err
}
