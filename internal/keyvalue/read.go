package keyvalue

import (
	"context"
	"errors"
	"slices"

	"github.com/norvane/dagkv/internal/api"
	"github.com/norvane/dagkv/internal/document"
	"github.com/norvane/dagkv/internal/memorylimit"
	"github.com/norvane/dagkv/internal/store"
)

// Get implements dagkv.Node.Get.
func (t *Table) Get(ctx context.Context, key string) (record api.Record, err error) {
	hasSlot := false
	readRecord := func(live []store.Entry) (err error) {
		readContent := t.NewContentReader([]byte(key))
		if record, err = makeUnmergedRecord([]byte(key), live, readContent); err != nil || !document.MayHaveStamps(record.Value) {
			return err
		}
		if !hasSlot && needsDocumentSlot(live, record.Value) {
			record = api.Record{} // A read that waits holds no value.
			return errNeedsDocumentSlot
		}
		_, err = MergeRecord(&record, new(document.Document), live, readContent)
		return err
	}
	if err = t.UseVersions(ctx, key, readRecord); errors.Is(err, errNeedsDocumentSlot) {
		hasSlot = true
		err = t.UseDocuments(ctx, func() error { return t.ReadVersions([]byte(key), readRecord) })
	}
	if err == nil && record.Deleted {
		err = api.ErrNotFound
	}
	return record, err
}

var errNeedsDocumentSlot = errors.New("the merge of the document needs a slot")

// GetRaw implements dagkv.Node.GetRaw.
func (t *Table) GetRaw(ctx context.Context, key string) (record api.Record, err error) {
	err = t.UseVersions(ctx, key, func(live []store.Entry) error {
		record, err = MakeRawRecord([]byte(key), live, t.NewContentReader([]byte(key)))
		return err
	})
	if err == nil && record.Deleted {
		err = api.ErrNotFound
	}
	return record, err
}

// UseVersions validates key, and calls ReadVersions within UseData.
func (t *Table) UseVersions(ctx context.Context, key string, use func([]store.Entry) error) error {
	if err := api.ValidateKey(key); err != nil {
		return err
	}
	return t.UseData(ctx, func() error {
		t.Store.LockPositions()
		defer t.Store.UnlockPositions()
		return t.ReadVersions([]byte(key), use)
	})
}

// ReadVersions passes the live versions of key to use. A version can be superseded and
// pruned before use reads its value; use then runs again with the newer ones.
func (t *Table) ReadVersions(key []byte, use func([]store.Entry) error) error {
	var previous []store.Entry
	for {
		live, err := t.Store.FindVersions(key)
		if err != nil {
			return err
		}
		if len(live) == 0 {
			return api.ErrNotFound
		}
		if err = use(live); !errors.Is(err, store.ErrPruned) || slices.Equal(live, previous) {
			return err
		}
		previous = live
	}
}

// ContentReader returns the content of a live version of one key.
type ContentReader func(store.Entry) (store.Content, error)

// NewContentReader returns a reader for the versions of key. The caller is within UseData.
func (t *Table) NewContentReader(key []byte) ContentReader {
	return func(entry store.Entry) (store.Content, error) { return t.Store.ReadContent(key, entry) }
}

// MakeRawRecord returns the stored bytes of the winner in live, without a merge.
func MakeRawRecord(key []byte, live []store.Entry, readContent ContentReader) (api.Record, error) {
	record := api.Record{Key: string(key), Version: api.Version(live[0].Version.String()), Deleted: live[0].Deleted, ConflictCount: len(live) - 1}
	if record.Deleted {
		return record, nil
	}
	content, err := readContent(live[0])
	record.Value = CopyValue(live[0], content)
	return record, err
}

// makeUnmergedRecord is MakeRawRecord, with the version of a document if a patch has lost to a put or a delete. A condition then notices that patch.
func makeUnmergedRecord(key []byte, live []store.Entry, readContent ContentReader) (api.Record, error) {
	record, err := MakeRawRecord(key, live, readContent)
	if len(live) == 1 || err != nil || document.MayHaveStamps(record.Value) {
		return record, err
	}
	for _, entry := range slices.Backward(live[1:]) {
		if entry.Deleted {
			continue
		}
		content, err := readContent(entry)
		if err != nil {
			return record, err
		}
		if memorylimit.PaceAllocation(len(content.Value)); document.MayHaveStamps(content.Value) {
			record.Version = api.CombineVersions(ListVersions(live))
			break
		}
	}
	return record, nil
}

// CopyValue returns nil only for a tombstone.
func CopyValue(entry store.Entry, content store.Content) []byte {
	if entry.Deleted {
		return nil
	}
	memorylimit.PaceAllocation(len(content.Value))
	return append([]byte{}, content.Value...)
}
