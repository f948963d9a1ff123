package syncer

import (
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/store"
)

// holeRecord keeps the heads of the holes outside the index. A start that cannot open the index has to discard it
// without the proof of CanRebuild, and only these heads then tell when the replica has the discarded state again.
type holeRecord struct {
	// unmerged are the recorded heads that a replica which is not ready has yet to merge. Replica.mutex guards it.
	unmerged []block.Ref

	// fleetRecord.mutex guards the rest. failedAt is the time of the last failed write.
	saved    []block.Ref
	failedAt time.Time
}

// readHoleRecord ignores the record of another device name: a new device has shown nothing.
func (r *Replica) readHoleRecord() (heads []block.Ref) {
	reader := codec.NewReader(r.store.ReadHoleRecord())
	name := string(reader.Next(reader.Count(reader.Len())))
	for reader.Len() > 0 && reader.Err() == nil {
		var head block.Ref
		copy(head.ID[:], reader.Next(len(head.ID)))
		head.Dot = block.ReadDot(reader)
		heads = append(heads, head)
	}
	if reader.Err() != nil || name != r.config.Name {
		return nil
	}
	return heads
}

func (r *Replica) loadHoleRecord() {
	if r.record.holes.saved = r.readHoleRecord(); r.State() != StateReady {
		r.record.holes.unmerged = slices.Clone(r.record.holes.saved)
	}
}

// saveHoleRecord writes the heads if they have changed. It runs under fleetRecord.mutex, and only for a ready replica.
func (r *Replica) saveHoleRecord(now time.Time) {
	h, heads := &r.record.holes, listHoleHeads(r.store.View())
	if slices.Equal(heads, h.saved) || !now.IsZero() && now.Sub(h.failedAt).Abs() < deviceSaveInterval {
		return
	}
	data := codec.AppendBytes(nil, []byte(r.config.Name))
	for _, head := range heads {
		data = head.Dot.Append(append(data, head.ID[:]...))
	}
	if err := r.store.WriteHoleRecord(data); err != nil {
		r.logger.Debug("the heads of the holes are unsaved, and the write will be retried", "error", err)
		h.failedAt = now
		return
	}
	h.saved = heads
}

// countUnmergedHoleHeads returns an upper bound that is 0 once no recorded head is known to be unmerged.
func (r *Replica) countUnmergedHoleHeads() uint64 {
	h := &r.record.holes
	for len(h.unmerged) > 0 {
		// No lookup will ever find a forked or format 1 head inside a new hole.
		if status, err := r.store.FindMergeStatus(h.unmerged[0]); err != nil || status == store.StatusUnmerged {
			break
		}
		h.unmerged = h.unmerged[1:]
	}
	return uint64(len(h.unmerged))
}
