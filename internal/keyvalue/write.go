package keyvalue

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/norvane/dagkv/internal/api"
	"github.com/norvane/dagkv/internal/instance"
	"github.com/norvane/dagkv/internal/store"
)

// Put implements dagkv.Node.Put.
func (t *Table) Put(ctx context.Context, key string, value []byte) (api.WriteResult, error) {
	return t.Apply(ctx, []api.Operation{{Key: key, Value: value}})
}

// Delete implements dagkv.Node.Delete.
func (t *Table) Delete(ctx context.Context, key string) (api.WriteResult, error) {
	return t.Apply(ctx, []api.Operation{{Key: key, Delete: true}})
}

// Apply implements dagkv.Node.Apply.
func (t *Table) Apply(ctx context.Context, operations []api.Operation) (api.WriteResult, error) {
	write, err := t.commitBatch(ctx, operations)
	if err != nil {
		return api.WriteResult{}, err
	}
	time.Sleep(time.Until(write.ReturnTime))
	versions := make([]api.Version, len(operations))
	for i := range versions {
		versions[i] = api.Version(write.Operations[i].Version.String())
	}
	return api.WriteResult{
		Version: api.Version(write.Version.String()), Block: api.BlockID(write.Hash.String()),
		Position: api.FormatPosition(write.Ref()), Versions: api.JoinVersions(versions),
	}, nil
}

// ApplyWithoutAbsentDeletes implements dagkv.Node.ApplyWithoutAbsentDeletes.
func (t *Table) ApplyWithoutAbsentDeletes(ctx context.Context, operations []api.Operation) error {
	operations, err := t.prepareBatch(ctx, operations)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(operations, func(operation api.Operation) bool { return isConditional(&operation) || isPatch(&operation) }) {
		return fmt.Errorf("%w: ApplyWithoutAbsentDeletes takes no conditions and no patches", api.ErrInvalid)
	}
	guard, write := t.NewRaceGuard(ctx), t.MakeWrite(operations, instance.GetWriteTime(ctx))
	write.OmitsAbsentDeletes, write.AllowsRepeats = true, true
	commitTime, release := t.ReserveVersions(appendLimitedKeys(nil, operations))
	defer release()
	t.waitForCommitTime(ctx, commitTime)
	if err := t.commitLimitedWrite(ctx, guard, write, operations); !errors.Is(err, api.ErrConditionFailed) {
		time.Sleep(time.Until(write.ReturnTime))
		return err
	}
	return nil
}

// commitBatch repeats a refused write if the versions that an IfVersion stands for have changed since prepareBatch,
// because a put that has lost to that version does not fail the condition.
func (t *Table) commitBatch(ctx context.Context, operations []api.Operation) (*store.Write, error) {
	prepared, err := t.prepareBatch(ctx, operations)
	if err != nil {
		return nil, err
	}
	commitTime, release := t.ReserveVersions(appendLimitedKeys(nil, prepared))
	defer release()
	for guard := t.NewRaceGuard(ctx); ; {
		write, err := t.writeBatch(ctx, guard, prepared, commitTime)
		if !errors.Is(err, api.ErrConditionFailed) {
			return write, err
		}
		current, prepareError := t.prepareBatch(ctx, operations)
		if prepareError != nil || slices.EqualFunc(prepared, current, func(a, b api.Operation) bool { return slices.Equal(a.IfVersions, b.IfVersions) }) {
			return write, err
		}
		prepared = current
	}
}

func (t *Table) writeBatch(ctx context.Context, guard *store.RaceGuard, operations []api.Operation, commitTime time.Time) (*store.Write, error) {
	for i := range operations {
		if isPatch(&operations[i]) {
			return t.writePatches(ctx, guard, operations, commitTime)
		}
	}
	write := t.MakeWrite(operations, instance.GetWriteTime(ctx))
	t.waitForCommitTime(ctx, commitTime)
	return write, t.commitLimitedWrite(ctx, guard, write, operations)
}

// appendLimitedKeys omits the operations that name versions, since only one of any concurrent ones succeeds.
func appendLimitedKeys(keys []string, operations []api.Operation) []string {
	keys = slices.Grow(keys, len(operations))
	for i := range operations {
		if !namesVersions(&operations[i]) {
			keys = append(keys, operations[i].Key)
		}
	}
	return keys
}

// ReserveVersions is store.Store.ReserveVersions.
func (t *Table) ReserveVersions(keys []string) (commitTime time.Time, release func()) {
	release = func() {}
	_ = t.UseStore(func() error { // The write reports a closed node.
		commitTime, release = t.Store.ReserveVersions(keys)
		return nil
	})
	return commitTime, release
}

// waitForCommitTime returns early if ctx ends or the node closes, which the commit reports.
func (t *Table) waitForCommitTime(ctx context.Context, commitTime time.Time) {
	if delay := time.Until(commitTime); delay > 0 {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
		case <-t.Closing.Done():
		}
	}
}

// commitLimitedWrite is commitWrites for the write of operations. It makes a further reservation after each store.ErrVersionRate.
func (t *Table) commitLimitedWrite(ctx context.Context, guard *store.RaceGuard, write *store.Write, operations []api.Operation) error {
	write.LimitedKeys, write.Err = appendLimitedKeys(nil, operations), nil
	if err := t.commitWrites(ctx, guard, write); !errors.Is(err, store.ErrVersionRate) {
		return err
	}
	commitTime, release := t.ReserveVersions(write.LimitedKeys)
	defer release()
	t.waitForCommitTime(ctx, commitTime)
	return t.commitLimitedWrite(ctx, guard, write, operations)
}

// commitWrites does not save write if ctx ends before its commit starts.
func (t *Table) commitWrites(ctx context.Context, guard *store.RaceGuard, write *store.Write) error {
	if !write.AllowsRepeats {
		write.MaxTimeAdvance = store.MaxClockLead
	}
	return t.UseData(ctx, func() error { return t.WriteToStore(ctx, guard, []*store.Write{write}) })
}

// ValidateOperation checks one operation against the limits, and the syntax of its patch.
func ValidateOperation(operation api.Operation) error {
	switch {
	case len(operation.Value) > api.MaxValueBytes:
		return fmt.Errorf("%w: value has %d bytes, limit %d", api.ErrTooLarge, len(operation.Value), api.MaxValueBytes)
	case operation.Delete && len(operation.Value) > 0:
		return fmt.Errorf("%w: the delete of key %.64q has a value", api.ErrInvalid, operation.Key)
	}
	if err := api.ValidateKey(operation.Key); err != nil {
		return err
	}
	if _, err := parsePatch(&operation); err != nil || len(operation.Ranks) == 0 {
		return err
	}
	return preparePut(&operation)
}

// prepareBatch validates operations, and returns a copy whose puts and conditions follow the rules of documents.
func (t *Table) prepareBatch(ctx context.Context, operations []api.Operation) ([]api.Operation, error) {
	if err := validateBatch(operations); err != nil {
		return nil, err
	}
	operations = slices.Clone(operations)
	for i := range operations {
		operation := &operations[i]
		if err := preparePut(operation); err != nil {
			return nil, err
		}
		if operation.IfVersion != "" && len(operation.IfVersions) == 0 {
			if operation.IfVersions = t.listRequiredVersions(ctx, operation.Key, operation.IfVersion); operation.IfVersions != nil {
				operation.IfVersion = ""
			}
		}
	}
	return operations, nil
}

// listRequiredVersions returns the IfVersions that stand for the IfVersion version, or nil if a read has described only the winner.
// For a JSON object without patches those are the present versions, so that a patch which arrives before the commit is noticed too.
func (t *Table) listRequiredVersions(ctx context.Context, key string, version api.Version) []api.Version {
	required := []api.Version{version}
	// After an error, the commit compares all live versions.
	_ = t.UseVersions(ctx, key, func(live []store.Entry) error {
		record, err := makeUnmergedRecord([]byte(key), live, t.NewContentReader([]byte(key)))
		switch {
		case err != nil || record.Version != version || HasStamps(record.Value):
		case jsontext.Value(record.Value).Kind() == '{':
			required = ListVersions(live)
		default:
			required = nil
		}
		return err
	})
	return required
}

func validateBatch(operations []api.Operation) error {
	if len(operations) == 0 {
		return fmt.Errorf("%w: batch has no operations", api.ErrInvalid)
	}
	if len(operations) > api.MaxBatchOperations {
		return fmt.Errorf("%w: batch has %d operations, limit %d", api.ErrTooLarge, len(operations), api.MaxBatchOperations)
	}
	size, keys := 0, make(map[string]struct{}, len(operations))
	for _, operation := range operations {
		if err := ValidateOperation(operation); err != nil {
			return err
		}
		if _, repeated := keys[operation.Key]; repeated && isPatch(&operation) {
			return fmt.Errorf("%w: batch has key %.64q twice; put all its members in one patch", api.ErrInvalid, operation.Key)
		} else if repeated {
			return fmt.Errorf("%w: batch has key %.64q twice", api.ErrInvalid, operation.Key)
		}
		keys[operation.Key] = struct{}{}
		size += len(operation.Key) + len(operation.Value) + len(operation.Patch) + len(operation.Previous)
	}
	if size > api.MaxBatchBytes {
		return fmt.Errorf("%w: batch has %d bytes of keys and values, limit %d", api.ErrTooLarge, size, api.MaxBatchBytes)
	}
	return nil
}

// MakeWrite returns the write of operations, which have no patches.
func (t *Table) MakeWrite(operations []api.Operation, writeTime time.Time) *store.Write {
	write := &store.Write{Author: t.Author, Now: writeTime, Operations: make([]store.Operation, len(operations))}
	for i, operation := range operations {
		write.Operations[i] = store.Operation{
			Key: []byte(operation.Key), Value: operation.Value, Deleted: operation.Delete, Condition: makeCondition(operation),
		}
		if !namesVersions(&operation) {
			write.Operations[i].ReplacedTime = math.MaxInt64
		}
	}
	return write
}

func isConditional(o *api.Operation) bool {
	return namesVersions(o) || o.IfAbsent || o.IfPresent
}

func namesVersions(o *api.Operation) bool {
	return o.IfVersion != "" || len(o.IfVersions) > 0 || o.IfNoVersions
}

func makeCondition(operation api.Operation) func([]store.Entry) bool {
	if !isConditional(&operation) {
		return nil
	}
	expected := slices.Compact(slices.Sorted(slices.Values(operation.IfVersions)))
	slices.Reverse(expected)
	matches := func(entry store.Entry, version api.Version) bool {
		return api.Version(entry.Version.String()) == version
	}
	return func(live []store.Entry) bool {
		hasValue := len(live) > 0 && !live[0].Deleted
		switch {
		case operation.IfAbsent && hasValue, operation.IfPresent && !hasValue, operation.IfNoVersions && len(live) > 0:
			return false
		case len(expected) > 0 && !slices.EqualFunc(live, expected, matches):
			return len(expected) == 1 && len(live) > 1 && operation.IfVersion == "" && expected[0] == api.CombineVersions(ListVersions(live))
		default:
			return operation.IfVersion == "" || len(live) > 0 && matches(live[0], operation.IfVersion)
		}
	}
}
