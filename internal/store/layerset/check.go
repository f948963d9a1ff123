package layerset

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/layerfile"
)

const (
	// checkStepKeys is about 1 MB of a layer.
	checkStepKeys = 8 << 10
	// stepsPerSave is the most steps of a Scrubber that a restart repeats.
	stepsPerSave = 60
)

// check is the position of a pass over all pages of the adopted files. Its zero value is the start.
type check struct {
	fileNumber uint64
	// location is 0 at the start of a file.
	location layerfile.Location
}

// checkNextPages does one step of a pass, and reports whether there is more. It marks a file that fails as damaged, and continues with the next.
func (s *Set) checkNextPages(position *check) (more bool, err error) {
	reader := s.NewReader()
	defer reader.Close()
	index, isResumed := slices.BinarySearchFunc(reader.files, position.fileNumber, compareNumber)
	if index == len(reader.files) {
		return false, nil
	}
	f, start := reader.files[index], position.location
	*position = check{fileNumber: f.Number + 1}
	if f.openError != nil {
		return true, s.reportFailure(f, f.openError)
	}
	if !isResumed || start == 0 {
		f.layer.Store(nil) // The header is checked too.
	}
	layer, err := f.getLayer()
	if err != nil {
		return true, s.reportFailure(f, err)
	}
	cursor := layer.NewCursor()
	if isResumed && start != 0 {
		cursor.Seek(start)
	}
	for range checkStepKeys {
		if key, err := cursor.Next(); err != nil {
			return true, s.reportFailure(f, err)
		} else if key == nil {
			return true, nil
		}
	}
	*position = check{f.Number, cursor.GetLocation()}
	return true, nil
}

// CheckFiles checks all pages, and returns the failure of each file.
func (s *Set) CheckFiles(ctx context.Context) (err error) {
	for position, more := new(check), true; more && ctx.Err() == nil; {
		var stepError error
		more, stepError = s.checkNextPages(position)
		err = errors.Join(err, stepError)
	}
	return errors.Join(err, context.Cause(ctx))
}

// Scrubber checks the files in paced steps, to find damage while peers still have the values. It is not safe for concurrent use.
type Scrubber struct {
	// position is nil between passes.
	position  *check
	lastStep  time.Time
	stepCount int
}

// Start begins a pass, unless one is in progress.
func (c *Scrubber) Start() {
	if c.position == nil {
		c.position = new(check)
	}
}

// Encode returns the position for Resume, which is nil between passes.
func (c *Scrubber) Encode() []byte {
	if c.position == nil {
		return nil
	}
	return codec.AppendUints(nil, c.position.fileNumber, uint64(c.position.location))
}

// Resume takes a result of Encode.
func (c *Scrubber) Resume(encoded []byte) {
	if reader := codec.NewReader(encoded); len(encoded) > 0 {
		c.position = &check{reader.Uint(), layerfile.Location(reader.Uint())}
	}
}

// Step checks the next pages of set, at most once a second. It reports whether the caller should save the result of Encode.
func (c *Scrubber) Step(set *Set, now time.Time) (needsSave bool) {
	if c.position == nil || now.Sub(c.lastStep).Abs() < time.Second {
		return false
	}
	c.lastStep, c.stepCount = now, c.stepCount+1
	if more, _ := set.checkNextPages(c.position); !more { // The set has recorded the damage.
		c.position = nil
	}
	return c.position == nil || c.stepCount%stepsPerSave == 0
}
