package transfer

import (
	"github.com/norvane/dagkv/internal/store"
)

// A tablet pushes edits to a relay with the dictionary that the relay has sent on the same connection. A relay sends one only for
// values that gain from edits. A catch-up has whole values, so the next connection delivers a pack that the relay could not resolve.
const (
	// A larger push is a bulk write, which compresses well as it is, and whose edits would delay it.
	maxUploadEditBlocks, maxUploadEditBytes = 32, 64 << 10
)

// uploadEditsKey lets one stalled read of bases turn all further uploads to whole values until it returns.
type uploadEditsKey struct{}

// startEditedUpload encodes the first of positions from their edits. It reports false if they need whole values.
func (d *Sender) startEditedUpload(positions store.Range) bool {
	s, dictionary, size := d.server, d.decoder.GetDictionary(), 0
	if dictionary == nil || !d.isPeerRelay || !d.fetch.hasCaughtUp || positions.Len() > maxUploadEditBlocks {
		return false
	}
	if s.config.Store.VisitPackSizes(positions, func(_ store.Range, packSize int) { size += packSize }) != nil || size > maxUploadEditBytes {
		return false
	}
	var edits []blockEdits
	if _, err := s.reader.runner.runRead(uploadEditsKey{}, editTimeout, func() (*store.LogPack, error) {
		edits = s.computeEdits(positions, 0)
		return nil, nil //nolint:nilnil // The result is edits.
	}); err != nil {
		return false
	}
	p := s.buildCompactPack(&segment{positions: positions, edits: edits}, []store.Range{positions}, dictionary)
	if !p.isSendable(d.Size.getFragmentBytes()) || !p.fits(d.GetSizeLimit()) {
		return false
	}
	d.sendCompactPack(p, takePositions([]store.Range{positions}, uint64(p.table.Len())), true)
	return true
}
