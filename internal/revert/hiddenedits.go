package revert

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/norvane/dagkv/internal/api"
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/document"
	"github.com/norvane/dagkv/internal/store"
)

var errHiddenEdits = fmt.Errorf("%w: the document has edits whose versions are in another dataset", errHistoryPruned)

// checkHiddenEdits fails if the document has an edit since options.Since whose writer has written none of the versions unselected.
// A forwarded version has the edits of the versions that it had merged in its source, and their authors are unknown here.
func (d *documentReverter) checkHiddenEdits(unselected []block.Version) error {
	writers := d.reversion.Document.ListWritersSince(d.getSinceMillis())
	var parsed document.Document
	for i := 0; i < len(unselected) && len(writers) > 0; i++ {
		step, err := d.readVersion(unselected[i])
		if err != nil {
			return err
		}
		if d.parseVersion(&parsed, &step) {
			delete(writers, parsed.GetLastWriter())
		}
	}
	if len(writers) > 0 {
		return errHiddenEdits
	}
	return nil
}

// checkUnlistedDocuments fails if a document without a selected version may have a selected patch inside another author's forwarded version.
func (r *reverter) checkUnlistedDocuments() (err error) {
	scanner, err := r.table.Store.NewScanner(r.prefix, nil)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, scanner.Close()) }()
	for {
		key, live, err := scanner.Next()
		if err = cmp.Or(err, r.checkCanceled()); key == nil || err != nil {
			return err
		}
		if live[0].Deleted || live[0].Version.Time < r.getSinceMillis() || r.isListed[string(key)] {
			continue
		}
		content, err := scanner.ReadContent(live[0])
		if err == nil && (len(live) > 1 || document.MayHaveStamps(content.Value)) {
			_, _, err = r.planKey(key)
		}
		switch {
		case errors.Is(err, errHiddenEdits):
			return fmt.Errorf("%w: documents such as %.64q were forwarded or carried with edits whose authors are unknown here, so the revert may have omitted patches of %s; "+
				"also run it in their source dataset and forward them again, or use a later time", api.ErrInvalid, key, r.options.Author)
		case err != nil && !errors.Is(err, errHistoryPruned) && !errors.Is(err, errAmbiguousTime) && !errors.Is(err, store.ErrPruned):
			return err
		}
	}
}
