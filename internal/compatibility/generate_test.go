package compatibility

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/syncer"
)

var regenerate = flag.Bool("regenerate", false, "rewrite the fixtures of the current format; never use it on a released format")

// writer builds one store at fixed times.
type writer struct {
	*store.Store
	t      *testing.T
	author string
}

func openWriter(t *testing.T, directory, author string) writer {
	t.Helper()
	// Two stores of one author thus have the same first writer.
	random := uint64(crc32.ChecksumIEEE([]byte(author))) - 1
	getRandom := func() uint64 {
		random++
		return random
	}
	replicaStore, err := store.Open(store.Options{Directory: directory, Author: author, Manual: true, Random: getRandom})
	requireNoError(t, err)
	return writer{replicaStore, t, author}
}

// put writes a tombstone if value is nil.
func (w writer) put(key string, value []byte) {
	now := time.Date(2027, time.January, 1, 0, 0, int(w.View().End), 0, time.UTC)
	operation := store.Operation{Key: []byte(key), Value: value, Deleted: value == nil}
	requireNoError(w.t, w.Write(&store.Write{Author: w.author, Now: now, Operations: []store.Operation{operation}}))
}

// copyLog ingests the packs of source from position on.
func (w writer) copyLog(source writer, position uint64) {
	for position < source.View().End {
		logPack, err := source.ReadPack(position, store.DecodeValues)
		requireNoError(w.t, err)
		_, err = w.Ingest(logPack.Pack, nil, time.UnixMilli(1))
		requireNoError(w.t, errors.Join(err, w.Sync()))
		position = logPack.Range().End
	}
}

func (w writer) checkpoint() {
	requireNoError(w.t, w.Checkpoint())
	w.repeat(w.Maintain)
}

func (w writer) repeat(step func() (more bool, err error)) {
	for more := true; more; {
		var err error
		more, err = step()
		requireNoError(w.t, err)
	}
}

// openForkedWriter returns a store with the log of source, both branches of a fork, and a version from a wrong clock.
func openForkedWriter(t *testing.T, directory string, source writer) writer {
	t.Helper()
	clones := []writer{openWriter(t, directory, "clone"), openWriter(t, t.TempDir(), "clone")}
	for index, clone := range clones {
		clone.copyLog(source, 0)
		clone.put("forked", fmt.Append(nil, "branch ", index))
	}
	operation := store.Operation{Key: []byte("future"), Value: []byte("wrong clock")}
	requireNoError(t, clones[1].Write(&store.Write{Author: "clone", Now: time.Date(2099, time.January, 1, 0, 0, 0, 0, time.UTC), Operations: []store.Operation{operation}}))
	clones[0].copyLog(clones[1], 0)
	requireNoError(t, clones[1].Close())
	return clones[0]
}

// pinnedContext is the whole context of a pin.
type pinnedContext struct{ *store.Pin }

func (c pinnedContext) Find(writer block.Writer) (found store.ContextEntry, err error) {
	err = c.VisitContext(writer, func(entry store.ContextEntry) bool {
		if entry.Writer == writer {
			found = entry
		}
		return false
	})
	return found, err
}

func (c pinnedContext) Visit(visit func(store.ContextEntry) error) (err error) {
	readError := c.VisitContext(0, func(entry store.ContextEntry) bool {
		err = visit(entry)
		return err == nil
	})
	return errors.Join(err, readError)
}

// mergeState installs the whole state of source.
func (w writer) mergeState(source writer) {
	pin, err := source.NewPin()
	requireNoError(w.t, err)
	view := pin.View
	installation, err := w.StartInstallation(store.Snapshot{Genesis: view.Genesis, Heads: store.ListLinks(view.Heads), Context: pinnedContext{pin}})
	requireNoError(w.t, err)
	for _, key := range slices.Sorted(slices.Values(listKeys())) {
		live, err := source.FindVersions([]byte(key))
		requireNoError(w.t, err)
		for _, entry := range slices.Backward(live) {
			content, err := source.ReadContent([]byte(key), entry)
			requireNoError(w.t, err)
			requireNoError(w.t, installation.Add(store.SnapshotVersion{Key: []byte(key), Version: entry.Version, Dot: entry.Dot, Deleted: entry.Deleted, Content: &content}))
		}
	}
	_, err = installation.Commit()
	requireNoError(w.t, errors.Join(err, pin.Close()))
}

func generateFixtures(t *testing.T, directory string) {
	t.Helper()
	requireNoError(t, os.RemoveAll(directory))
	relay := openWriter(t, filepath.Join(directory, "relay"), "depot")
	requireNoError(t, syncer.CreateDataset(relay.Store, "depot", time.UnixMilli(1)))
	relay.put("conflict", []byte("open"))
	relay.put("deleted", []byte("open"))
	tablet := openWriter(t, t.TempDir(), "tablet")
	tablet.copyLog(relay, 0)
	tablet.put("conflict", []byte("edited offline"))
	merged := openForkedWriter(t, filepath.Join(directory, "merged"), relay)
	relay.put("deleted", nil)
	relay.put("conflict", []byte("edited online"))
	relay.put("empty", []byte{})
	relay.put("binary\x00é", []byte{0xff, 0x00, 0xfe})
	relay.copyLog(tablet, 0)
	pruned := openWriter(t, filepath.Join(directory, "pruned"), "tablet")
	for index := range 300 {
		// A prefix can be pruned once it is longer than the interval of the prefix heads.
		if index == 260 {
			pruned.copyLog(relay, 0)
			pruned.checkpoint()
		}
		relay.put(fmt.Sprintf("orders/%02d", index%20), fmt.Appendf(nil, `{"revision": %d}`, index))
	}

	// The relay lacks the block of "missing", and the CAR file lacks its descendants.
	tablet.copyLog(relay, 0)
	tablet.put("missing", []byte("from the CAR file"))
	exportedDirectory := t.TempDir()
	exported := openWriter(t, exportedDirectory, "depot")
	exported.copyLog(tablet, 0)
	tablet.put("staged/checkpoint", []byte("staged"))
	relay.copyLog(tablet, tablet.View().End-1)
	relay.checkpoint()
	pruned.copyLog(relay, pruned.View().End)
	pruned.checkpoint()

	tablet.put("staged/tail", []byte("staged"))
	relay.copyLog(tablet, tablet.View().End-1)
	relay.put("tail", bytes.Repeat([]byte("after the checkpoint "), 8))
	horizon, err := pruned.ReadPrefix(280)
	requireNoError(t, err)
	pruned.repeat(func() (bool, error) { return pruned.Prune(horizon) })
	pruned.copyLog(relay, relay.View().End-1)
	exported.copyLog(relay, relay.View().End-1)
	merged.mergeState(relay)
	merged.put("future", []byte("corrected"))
	requireNoError(t, errors.Join(merged.Close(), relay.Close(), tablet.Close(), exported.Close(), pruned.Close()))

	var history, backup, state bytes.Buffer
	node := openCopy(t, filepath.Join(directory, "relay"))
	requireNoError(t, errors.Join(openCopy(t, exportedDirectory).ExportHistory(t.Context(), &history), node.Backup(t.Context(), &backup)))
	for _, key := range listKeys() {
		state.WriteString(describeKey(t, node, key))
	}
	for name, content := range map[string]*bytes.Buffer{"history.car": &history, "backup.tar": &backup, "state.txt": &state} {
		requireNoError(t, os.WriteFile(filepath.Join(directory, name), content.Bytes(), 0o600))
	}
}

func listKeys() []string {
	keys := []string{"binary\x00é", "conflict", "deleted", "empty", "tail"}
	for index := range 20 {
		keys = append(keys, fmt.Sprintf("orders/%02d", index))
	}
	return keys
}
