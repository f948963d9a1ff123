package revert

import (
	"bytes"
	"errors"
	"slices"
	"sync"

	"github.com/norvane/dagkv/internal/api"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/document"
	"github.com/norvane/dagkv/internal/keyhistory"
	"github.com/norvane/dagkv/internal/store"
)

// ownRevertsSetting has the last maxOwnReverts blocks in which this node has reverted its own writes. A block has no field that
// could say so, and only a JSON object has room for a stamp.
const ownRevertsSetting, maxOwnReverts = "own-reverts", 4096

// ownRevertsMutex orders the updates of ownRevertsSetting.
var ownRevertsMutex sync.Mutex

// ownRevert is one block, and the time that has selected the writes which it undoes. hashPrefix is 0 until the block is saved, and then matches any.
type ownRevert struct{ blockMillis, hashPrefix, sinceMillis uint64 }

func readOwnReverts(replicaStore *store.Store) (reverts []ownRevert, err error) {
	saved, err := replicaStore.GetSetting(ownRevertsSetting)
	for reader := codec.NewReader(saved); reader.Len() > 0 && reader.Err() == nil; {
		reverts = append(reverts, ownRevert{reader.Uint(), reader.Uint(), reader.Uint()})
	}
	return reverts, err
}

// replaceOwnRevert removes the record removed from ownRevertsSetting, and appends added.
func replaceOwnRevert(replicaStore *store.Store, removed ownRevert, added ...ownRevert) error {
	ownRevertsMutex.Lock()
	defer ownRevertsMutex.Unlock()
	reverts, err := readOwnReverts(replicaStore)
	if err != nil {
		return err
	}
	reverts = append(slices.DeleteFunc(reverts, func(other ownRevert) bool { return other == removed }), added...)
	var encoded []byte
	for _, kept := range reverts[max(len(reverts)-maxOwnReverts, 0):] {
		encoded = codec.AppendUints(encoded, kept.blockMillis, kept.hashPrefix, kept.sinceMillis)
	}
	return replicaStore.PutSettings(store.Setting{Name: ownRevertsSetting, Value: encoded})
}

// loadOwnReverts omits those whose writes options.Since selects too. This revert undoes both, which extends the earlier one.
func (r *reverter) loadOwnReverts() error {
	if r.options.Author != r.table.Author {
		return nil
	}
	reverts, err := readOwnReverts(r.table.Store)
	r.ownReverts = make(map[[2]uint64]bool)
	for _, earlier := range reverts {
		if earlier.sinceMillis < r.getSinceMillis() {
			r.ownReverts[[2]uint64{earlier.blockMillis, earlier.hashPrefix}] = true
		}
	}
	return err
}

// commitWrite saves write. If this node reverts its own writes, it records the block first, so that a kill cannot leave it without a record.
func (r *reverter) commitWrite(write *store.Write) error {
	replicaStore := r.table.Store
	if r.options.Author != r.table.Author {
		return replicaStore.Write(write)
	}
	pending := ownRevert{blockMillis: uint64(write.Now.UnixMilli()), sinceMillis: r.getSinceMillis()}
	if err := replaceOwnRevert(replicaStore, pending, pending); err != nil {
		return err
	}
	// A record that stays pending also matches the node's other blocks of the same millisecond.
	err := replicaStore.Write(write)
	if err == nil {
		_ = replaceOwnRevert(replicaStore, pending, ownRevert{pending.blockMillis, write.Version.HashPrefix, pending.sinceMillis})
	} else if errors.Is(err, api.ErrConditionFailed) {
		_ = replaceOwnRevert(replicaStore, pending)
	}
	return err
}

// attributeRevert keeps step from being selected, if an earlier revert of the same author has written it. A node that reverts its own
// writes would otherwise undo its first run.
func (r *reverter) attributeRevert(step *keyhistory.Step) {
	blockMillis := uint64(step.WriteTime.UnixMilli())
	if step.Author == r.options.Author &&
		(r.ownReverts[[2]uint64{blockMillis, step.BlockVersion.HashPrefix}] || r.ownReverts[[2]uint64{blockMillis, 0}] || r.hasRevertStamp(step)) {
		step.Author = ""
	}
}

// hasRevertStamp reports whether a revert of options.Author has written the document of step.
func (r *reverter) hasRevertStamp(step *keyhistory.Step) bool {
	var parsed document.Document
	if !document.MayHaveRevertStamp(step.Value) || parsed.Parse(bytes.Clone(step.Value), step.BlockVersion.Time) != nil {
		return false
	}
	return parsed.GetRevertStamp() != nil && parsed.GetRevertStamp().Author == r.options.Author
}
