package syncer

import (
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
)

// holeRecord keeps the heads of the holes outside the index. A start that cannot open the index has to discard it
// without the proof of CanRebuild, and only these heads then tell whether the log has restored that state.
type holeRecord struct {
	// fleetRecord.mutex guards these. failedAt is the time of the last failed write.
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
