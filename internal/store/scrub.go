package store

import (
	"errors"
	"time"

	"github.com/norvane/dagkv/internal/codec"
)

const (
	scrubSetting = "scrub"
	// scrubBytesPerStep is read once per scrubStepInterval, which covers a tablet's log in ten minutes.
	scrubBytesPerStep = 1 << 20
	scrubStepInterval = time.Second
	// minScrubChargeBytes is the cost of opening a file for one small record.
	minScrubChargeBytes = 16 << 10
	// scrubSaveInterval paces the commits of the cursor, and keeps the scrub out of start-up.
	scrubSaveInterval = time.Minute
	scrubPassInterval = 24 * time.Hour
	// maxScrubMergeCount is the number of blocks merged in one step above which the scrub yields to a catch-up.
	maxScrubMergeCount = 4096
)

// scrubState belongs to the caller of Scrub.
type scrubState struct {
	// cursor and lastPass, when the previous pass ended, are saved.
	cursor             uint64
	lastPass           time.Time
	lastStep, lastSave time.Time
	lastEnd            uint64
}

// Scrub checks the next records of the log against their checksums, if that is due, and
// adds those that fail to the damaged set. It holds no lock while it reads. One goroutine calls it.
func (s *Store) Scrub(now time.Time) error {
	c, view := &s.scrub, s.View()
	if c.lastStep.IsZero() {
		value, err := s.GetSetting(scrubSetting)
		if reader := codec.NewReader(value); err == nil {
			c.cursor, c.lastPass = reader.Uint(), time.Unix(int64(reader.Uint()), 0)
			c.lastStep, c.lastSave, c.lastEnd = now.Add(scrubSaveInterval), now, view.End
		}
		return err
	}
	if now.Sub(c.lastStep) < scrubStepInterval {
		return nil
	}
	isCatchingUp := view.End > c.lastEnd+maxScrubMergeCount
	// The absolute value keeps a pass under a wrong clock from postponing the next one.
	if c.lastStep, c.lastEnd = now, view.End; isCatchingUp || c.cursor == 0 && now.Sub(c.lastPass).Abs() < scrubPassInterval {
		return nil
	}
	c.cursor = max(c.cursor, view.Horizon.End)
	for size := 0; size < scrubBytesPerStep && c.cursor < view.End; {
		var last location
		_, err := s.readPackWith(c.cursor, func(at location) (*LogPack, error) {
			last = at
			return s.readRecordAt(at, DepthPayload)
		})
		if _, isDamage := errors.AsType[*DamageError](err); err != nil && !isDamage {
			return err
		}
		c.cursor, size = last.positions.End, size+max(last.size, minScrubChargeBytes)
	}
	if c.cursor >= view.End {
		c.cursor, c.lastPass = 0, now
	} else if now.Sub(c.lastSave) < scrubSaveInterval {
		return nil
	}
	c.lastSave = now
	return s.PutSettings(Setting{scrubSetting, codec.AppendUints(nil, c.cursor, uint64(c.lastPass.Unix()))})
}
