package recovery

import (
	"errors"
	"time"

	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// The pace of a Scrubber.
const (
	// ScrubBytesPerStep is read once per scrubStepInterval, which covers a tablet's log in ten minutes.
	ScrubBytesPerStep = 1 << 20
	scrubStepInterval = time.Second
	// minScrubChargeBytes is the cost of opening a file for one small record.
	minScrubChargeBytes = 16 << 10
	// ScrubSaveInterval paces the commits of the cursor, and keeps the scrub out of start-up.
	ScrubSaveInterval = time.Minute
	ScrubPassInterval = 24 * time.Hour
	// maxScrubMergeCount is the number of blocks merged in one step above which the scrub yields to a catch-up.
	maxScrubMergeCount = 4096
)

// Scrubber reads the whole log in paced steps, to find damage while peers still have the blocks. It is not safe for concurrent use.
type Scrubber struct {
	// cursor and lastPass, when the previous pass ended, are saved.
	cursor             uint64
	lastPass           time.Time
	lastStep, lastSave time.Time
	lastEnd            uint64
	hadDamage          bool
}

// IsStarted reports whether Start has been called.
func (c *Scrubber) IsStarted() bool { return !c.lastStep.IsZero() }

// HasEndedPass reports whether the last Step that has returned progress was the last of its pass.
func (c *Scrubber) HasEndedPass() bool { return c.cursor == 0 }

// Start resumes from progress, which is nil or a result of Step, for a log of length end.
func (c *Scrubber) Start(progress []byte, end uint64, now time.Time) {
	reader := codec.NewReader(progress)
	c.cursor, c.lastPass = reader.Uint(), time.Unix(int64(reader.Uint()), 0)
	c.lastStep, c.lastSave, c.lastEnd = now.Add(ScrubSaveInterval), now, end
}

// Step reads the next records in retained, if that is due. log reports those that fail their checksums.
// Unless progress is nil, the caller saves it. A pass is due as soon as hasDamage becomes true, since damage is seldom limited to one record.
func (c *Scrubber) Step(log *mergelog.Reader, retained mergelog.Range, hasDamage bool, now time.Time) (progress []byte, err error) {
	if hasDamage && !c.hadDamage {
		c.lastPass, c.lastStep = time.Time{}, now.Add(-scrubStepInterval)
	}
	c.hadDamage = hasDamage
	if now.Sub(c.lastStep) < scrubStepInterval {
		return nil, nil
	}
	isCatchingUp := retained.End > c.lastEnd+maxScrubMergeCount
	c.lastStep, c.lastEnd = now, retained.End
	// The absolute value keeps a pass under a wrong clock from postponing the next one.
	if isCatchingUp || c.cursor == 0 && now.Sub(c.lastPass).Abs() < ScrubPassInterval {
		return nil, nil
	}
	c.cursor = max(c.cursor, retained.First)
	for size := 0; size < ScrubBytesPerStep && c.cursor < retained.End; {
		_, last, err := log.ReadUncached(c.cursor, mergelog.DecodePayload)
		if hole, isHole := errors.AsType[*mergelog.HoleError](err); isHole {
			c.cursor = hole.Positions.End
			continue
		}
		if _, isDamage := errors.AsType[*mergelog.DamageError](err); err != nil && !isDamage {
			return nil, err
		}
		c.hadDamage = c.hadDamage || err != nil // Damage that this pass finds needs no further pass.
		c.cursor, size = last.Positions.End, size+max(last.Size, minScrubChargeBytes)
	}
	if c.cursor >= retained.End {
		c.cursor, c.lastPass = 0, now
	} else if now.Sub(c.lastSave) < ScrubSaveInterval {
		return nil, nil
	}
	c.lastSave = now
	return codec.AppendUints(nil, c.cursor, uint64(c.lastPass.Unix())), nil
}
