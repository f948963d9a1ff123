package dagkv

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

// revertKeyOverheadBytes is the memory of one listed key without its text.
const revertKeyOverheadBytes = 64

// RevertOptions selects the writes that Revert undoes. Author and Since are required.
type RevertOptions struct {
	// Author is the name of the device that wrote them.
	Author string
	// Since is the earliest time of their versions, which follows the author's clock.
	Since  time.Time
	Prefix string
	// DryRun reports the outcomes, and writes nothing.
	DryRun bool
}

// RevertOutcome says what Revert does with one key.
type RevertOutcome string

// The outcomes.
const (
	// RevertRestored means that the key gets the value that the selected writes superseded.
	RevertRestored RevertOutcome = "restored"
	// RevertDeleted means that the key had no value before them, and is deleted.
	RevertDeleted RevertOutcome = "deleted"
	// RevertUnchanged means that the key already is as before them.
	RevertUnchanged RevertOutcome = "unchanged"
	// RevertEdited means that the key is skipped, since it has a live version that is not selected.
	RevertEdited RevertOutcome = "edited"
	// RevertPruned means that the key is skipped, since this replica no longer has its earlier value.
	RevertPruned RevertOutcome = "pruned"
)

// RevertResult is the outcome for one key. Its JSON form is a line of POST /v1/revert.
type RevertResult struct {
	Key     string        `json:"key"`
	Outcome RevertOutcome `json:"outcome"`
	// Version is that of the new write, which is on stable storage. It is empty if there is none.
	Version Version `json:"version,omitzero"`
}

// Revert undoes the selected writes with new writes of this node, one per key, and yields each key that they wrote. It reads
// the whole stored history first. It is not atomic, and may be repeated. If the keys exceed MaxResultBytes, it writes nothing and gives ErrTooLarge.
func (n *Node) Revert(ctx context.Context, options RevertOptions) iter.Seq2[RevertResult, error] {
	return func(yield func(RevertResult, error) bool) {
		r := &reverter{node: n, run: n.getRun(), options: options, prefix: []byte(options.Prefix), isListed: make(map[string]bool)}
		if err := r.revertKeys(ctx, yield); err != nil {
			yield(RevertResult{}, err)
		}
	}
}

type reverter struct {
	node    *Node
	run     *replicaRun
	options RevertOptions
	prefix  []byte
	// keys are in the order of the log, so that consecutive ones share packs.
	keys      []string
	isListed  map[string]bool
	sizeBytes int
	walk      versionWalk
}

func (r *reverter) revertKeys(ctx context.Context, yield func(RevertResult, error) bool) error {
	if r.options.Author == "" || r.options.Since.IsZero() {
		return fmt.Errorf("%w: a revert requires the author and the earliest time of the writes", ErrInvalid)
	}
	release, err := r.node.readBudget.acquirePackReader()
	if err != nil {
		return err
	}
	defer release()
	if err := r.listKeys(ctx); err != nil {
		return err
	}
	for len(r.keys) > 0 {
		var results []RevertResult
		err := r.node.useData(ctx, func() (err error) {
			results, err = r.revertGroup()
			return err
		})
		for _, result := range results {
			if !yield(result, nil) {
				return nil
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *reverter) isSelected(author string, at time.Time) bool {
	return author == r.options.Author && !at.Before(r.options.Since.Truncate(time.Millisecond))
}

func (r *reverter) addKey(key []byte) error {
	if !bytes.HasPrefix(key, r.prefix) || r.isListed[string(key)] {
		return nil
	}
	if r.sizeBytes += len(key) + revertKeyOverheadBytes; r.sizeBytes > r.node.MaxResultBytes() {
		return fmt.Errorf("%w: the selected writes have more than %d keys; use a relay, or one prefix at a time", ErrTooLarge, len(r.keys))
	}
	text := string(key)
	r.keys, r.isListed[text] = append(r.keys, text), true
	return nil
}

// listKeys reads the whole log, since a block may be merged at any time after it was written.
func (r *reverter) listKeys(ctx context.Context) error {
	for position, end := uint64(0), r.run.store.View().End; position == 0 || position < end; {
		if err := r.node.useData(ctx, func() error {
			source, err := r.node.store.ReadPack(position, store.DecodeKeys)
			if hole, _ := store.FindUnreadable(err); errors.Is(err, store.ErrPruned) {
				position = max(position, hole.End)
				return nil
			} else if err != nil {
				return err
			}
			position = source.Range().End
			return r.listPackKeys(source)
		}); err != nil {
			return err
		}
	}
	return r.node.useRun(r.run, func() error { return r.listUnstoredKeys(ctx) })
}

func (r *reverter) listPackKeys(source *store.LogPack) error {
	for i := range source.Blocks {
		content := &source.Blocks[i]
		if string(content.Author) != r.options.Author {
			continue
		}
		for index := range content.Operations {
			if r.isSelected(r.options.Author, convertBlockTime(content.GetVersion(index, &block.Hash{}).Time)) {
				if err := r.addKey(content.Operations[index].Key); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// listUnstoredKeys adds the keys whose selected live version is not in the log, so that they are reported.
func (r *reverter) listUnstoredKeys(ctx context.Context) (err error) {
	view := r.node.store.View()
	if len(view.Holes) == 0 {
		return nil
	}
	scanner, err := r.node.store.NewScanner(r.prefix, nil)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, scanner.Close()) }()
	for {
		key, live, err := scanner.Next()
		if err = errors.Join(err, ctx.Err(), context.Cause(r.run.running)); key == nil || err != nil {
			return err
		}
		for _, entry := range live {
			at := convertBlockTime(entry.Version.Time)
			if entry.Position >= view.Horizon.End || !r.isSelected(r.options.Author, at) {
				continue
			}
			content, err := r.node.store.ReadContent(key, entry)
			if err == nil && r.isSelected(string(content.Author), at) {
				err = r.addKey(key)
			}
			// A pruned version has been superseded since the scan began.
			if err != nil && !errors.Is(err, store.ErrPruned) {
				return err
			}
		}
	}
}

// revertGroup commits the next keys with one fsync. It omits the keys whose write has failed.
func (r *reverter) revertGroup() (results []RevertResult, err error) {
	var planned []RevertResult
	var writes []*store.Write
	for sizeBytes := 0; len(r.keys) > 0 && len(planned) < importGroupOperations && sizeBytes < importGroupBytes; r.keys = r.keys[1:] {
		outcome, operation, err := r.planKey(r.keys[0])
		if err != nil {
			return nil, err
		}
		planned, writes = append(planned, RevertResult{Key: r.keys[0], Outcome: outcome}), append(writes, nil)
		if operation != nil && !r.options.DryRun {
			writes[len(writes)-1], sizeBytes = r.node.makeWrite([]Operation{*operation}), sizeBytes+len(operation.Value)
		}
	}
	if group := slices.DeleteFunc(slices.Clone(writes), func(write *store.Write) bool { return write == nil }); len(group) > 0 {
		_ = r.node.store.Write(group...) // Each write has its own error.
	}
	for i, result := range planned {
		switch write := writes[i]; {
		case write == nil:
		case errors.Is(write.Err, ErrConditionFailed):
			result.Outcome = RevertEdited
		case write.Err != nil:
			err = write.Err
			continue
		default:
			result.Version = Version(write.Version.String())
		}
		results = append(results, result)
	}
	return results, err
}

// planKey returns the write that reverts key, or nil. Its target is the greatest version that the selected writes superseded.
func (r *reverter) planKey(key string) (RevertOutcome, *Operation, error) {
	replicaStore := r.node.store
	replicaStore.LockPositions()
	live, err := replicaStore.FindVersions([]byte(key))
	if replicaStore.UnlockPositions(); err != nil || len(live) == 0 {
		return RevertEdited, nil, err
	}
	if r.walk.store != replicaStore {
		r.walk.source = nil
	}
	r.walk.start(replicaStore, []byte(key), live)
	operation := &Operation{Key: key}
	var winner walkStep
	var superseded []block.Version
	hasBlocks := true
	for i := range live {
		step, err := r.walk.readNext()
		if err != nil || !r.isSelected(step.Author, step.Time) {
			return RevertEdited, nil, err
		}
		if i == 0 {
			winner = step
		}
		operation.IfVersions, superseded, hasBlocks = append(operation.IfVersions, step.Version), append(superseded, step.supersedes...), hasBlocks && step.hasBlock
	}
	r.walk.addPending(superseded)
	target, err := r.findTarget()
	switch {
	case err != nil || !hasBlocks || !target.hasContent:
		return RevertPruned, nil, err
	case len(live) == 1 && target.Deleted == winner.Deleted && bytes.Equal(target.Value, winner.Value):
		return RevertUnchanged, nil, nil
	case target.Deleted:
		operation.Delete = true
		return RevertDeleted, operation, nil
	}
	operation.Value = bytes.Clone(target.Value)
	return RevertRestored, operation, nil
}

// findTarget returns the first version of the walk that is not selected, or else a tombstone.
func (r *reverter) findTarget() (walkStep, error) {
	for len(r.walk.pending) > 0 {
		step, err := r.walk.readNext()
		if err != nil || !r.isSelected(step.Author, step.Time) {
			return step, err
		}
		r.walk.addPending(step.supersedes)
	}
	return walkStep{KeyVersion: KeyVersion{Deleted: true}, hasContent: true}, nil
}
