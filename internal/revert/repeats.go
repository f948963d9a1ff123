package revert

import (
	"bytes"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/document"
	"github.com/norvane/dagkv/internal/keyhistory"
	"github.com/norvane/dagkv/internal/store"
)

// parseEarlierRevert parses step into parsed, and returns its stamp, if a revert of the same author has written it. Otherwise it returns nil.
func (r *reverter) parseEarlierRevert(parsed *document.Document, step *keyhistory.Step) *document.RevertStamp {
	if !document.MayHaveRevertStamp(step.Value) || parsed.Parse(bytes.Clone(step.Value), step.BlockVersion.Time) != nil {
		return nil
	}
	if stamp := parsed.GetRevertStamp(); stamp != nil && stamp.Author == r.options.Author {
		return stamp
	}
	return nil
}

// attributeRevert decides whether step is selected, if an earlier revert of the same author has written it. A node that reverts its own
// writes would otherwise undo its first run. Only redoneVersion is selected, whichever node has written it.
func (r *reverter) attributeRevert(step *keyhistory.Step) {
	switch {
	case step.BlockVersion == r.redoneVersion:
		step.Author, step.WriteTime = r.options.Author, r.options.Since
	case step.Author == r.options.Author && r.parseEarlierRevert(new(document.Document), step) != nil:
		step.Author = ""
	}
}

// findOutdatedRevert returns the winner of live and the time that has selected its writes, if an earlier revert has rebased the document,
// and a patch of the former origin has arrived since. That patch is a whole conflict until the revert is done again. Otherwise it returns the zero version.
func (r *reverter) findOutdatedRevert(key []byte, live []store.Entry) (outdated block.Version, since time.Time, err error) {
	if len(live) < 2 {
		return outdated, since, nil
	}
	r.walk.Start(r.table.Store, key, live)
	var winner, loser document.Document
	step, err := r.readVersion(live[0].Version)
	stamp := r.parseEarlierRevert(&winner, &step)
	if err != nil || stamp == nil || !stamp.IsRebased {
		return outdated, since, err
	}
	for _, entry := range live[1:] {
		step, err := r.readVersion(entry.Version)
		switch {
		case err != nil:
			return block.Version{}, since, err
		case loser.Parse(step.Value, entry.Version.Time) != nil:
		case loser.GetOrigin().Matches(winner.GetOrigin()):
			return block.Version{}, since, nil // Its edits belong to the rebased document.
		case loser.GetOrigin().Matches(stamp.FormerOrigin):
			outdated = live[0].Version
		}
	}
	return outdated, time.UnixMilli(int64(stamp.SinceMillis)), nil
}
