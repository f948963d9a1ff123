package dagkv_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
)

var jobIndex = dagkv.Index{Name: "jobs", Prefix: "orders/", Members: []string{"/assignment/technician", "/due"}}

func declareJobIndex(options *dagkv.Options) { options.Indexes = []dagkv.Index{jobIndex} }

// job has the indexed members of a document. An absent one is zero, which sorts first, as null does.
type job struct {
	Assignment struct {
		Technician string `json:"technician"`
	} `json:"assignment"`
	Due float64 `json:"due"`
}

func formatDocument(document dagkv.Document) string {
	return fmt.Sprintf("%s %s %v %d", document.Key, document.Value, document.Versions, document.ConflictCount)
}

// filterScan is the model of ScanIndex for jobIndex.
func filterScan(t *testing.T, node *dagkv.Node, options dagkv.IndexOptions) (lines []string) {
	t.Helper()
	var documents []dagkv.Document
	jobs := make(map[string]job)
	for document, err := range node.ScanDocuments(t.Context(), dagkv.ScanOptions{Prefix: jobIndex.Prefix}) {
		var members job
		requireNoError(t, errors.Join(err, json.Unmarshal(document.Value, &members)))
		from, hasFrom := options.From.(float64)
		to, hasTo := options.To.(float64)
		if (len(options.Equal) == 0 || options.Equal[0] == members.Assignment.Technician) &&
			(!hasFrom || members.Due >= from) && (!hasTo || members.Due > 0 && members.Due <= to) {
			documents, jobs[document.Key] = append(documents, document), members
		}
	}
	slices.SortStableFunc(documents, func(a, b dagkv.Document) int {
		return cmp.Or(cmp.Compare(jobs[a.Key].Assignment.Technician, jobs[b.Key].Assignment.Technician), cmp.Compare(jobs[a.Key].Due, jobs[b.Key].Due))
	})
	for _, document := range documents[:min(len(documents), cmp.Or(options.Limit, len(documents)))] {
		lines = append(lines, formatDocument(document))
	}
	return lines
}

func scanJobs(t *testing.T, node *dagkv.Node, options dagkv.IndexOptions) (lines []string) {
	t.Helper()
	for document, err := range node.ScanIndex(t.Context(), jobIndex.Name, options) {
		requireNoError(t, err)
		lines = append(lines, formatDocument(document))
	}
	return lines
}

func waitForIndex(t *testing.T, node *dagkv.Node) {
	t.Helper()
	waitUntil(t, "the index is current", func() bool { return node.CountCurrentIndexes() == 1 })
}

// liveMirror applies the events of a live query, and fails on one that changes nothing.
type liveMirror struct {
	options dagkv.IndexOptions
	mutex   sync.Mutex
	// lines is the result at the last Current event.
	lines []string
}

func startLiveMirror(t *testing.T, node *dagkv.Node, options dagkv.IndexOptions) *liveMirror {
	t.Helper()
	mirror, done := &liveMirror{options: options}, make(chan struct{})
	ctx, cancel := context.WithCancel(context.Background())
	t.Cleanup(func() { cancel(); <-done })
	go func() {
		defer close(done)
		documents := make(map[string]string)
		for event, err := range node.WatchIndex(ctx, jobIndex.Name, options) {
			previous, line := documents[event.Key], formatDocument(event.Document)
			switch {
			case errors.Is(err, dagkv.ErrClosed) || errors.Is(err, context.Canceled):
			case err != nil || line == previous || event.Removed && previous == "":
				t.Errorf("the live query %+v gave %+v, %v after %q", options, event, err, previous)
			case event.Current:
				mirror.mutex.Lock()
				mirror.lines = slices.Sorted(maps.Values(documents))
				mirror.mutex.Unlock()
			case event.Removed:
				delete(documents, event.Key)
			default:
				documents[event.Key] = line
			}
		}
	}()
	return mirror
}

func (m *liveMirror) waitUntilEqual(t *testing.T, node *dagkv.Node) {
	t.Helper()
	waitUntil(t, fmt.Sprintf("the live query %+v equals a filtered scan", m.options), func() bool {
		expected := slices.Sorted(slices.Values(filterScan(t, node, m.options)))
		m.mutex.Lock()
		defer m.mutex.Unlock()
		return slices.Equal(m.lines, expected)
	})
}

// jobWorkload draws writes and queries of jobIndex.
type jobWorkload struct{ *rand.Rand }

func (w jobWorkload) drawTechnician() string { return fmt.Sprint("technician-", w.IntN(4)) }

func (w jobWorkload) drawOperation() dagkv.Operation {
	operation := dagkv.Operation{Key: fmt.Sprint("orders/", w.IntN(1+w.IntN(900)))}
	switch w.IntN(10) {
	case 0:
		operation.Delete = true
	case 1:
		operation.Key, operation.Value = "other"+operation.Key, []byte(`{"due":1}`)
	case 2:
		operation.Key, operation.Value = operation.Key+"/note", []byte("text")
	case 3:
		operation.Value = fmt.Appendf(nil, `{"due":%d.5,"assignment":{"technician":%q}}`, w.IntN(30), w.drawTechnician())
	case 4, 5:
		operation.Patch = fmt.Appendf(nil, `{"due":%d}`, 1+w.IntN(30))
	case 6:
		operation.Patch = []byte(`{"due":null}`)
	default:
		operation.Patch = fmt.Appendf(nil, `{"assignment":{"technician":%q}}`, w.drawTechnician())
	}
	return operation
}

func (w jobWorkload) writeBatches(t *testing.T, node *dagkv.Node, batchCount int) {
	t.Helper()
	for range batchCount {
		batch := make(map[string]dagkv.Operation)
		for range 1 + w.IntN(80) {
			operation := w.drawOperation()
			batch[operation.Key] = operation
		}
		_, err := node.Apply(t.Context(), slices.Collect(maps.Values(batch)))
		requireNoError(t, err)
	}
}

func (w jobWorkload) drawQuery() (options dagkv.IndexOptions) {
	if options.Limit = w.IntN(2) * w.IntN(30); w.IntN(4) == 0 {
		return options
	}
	if options.Equal = []any{w.drawTechnician()}; w.IntN(2) == 0 {
		options.From = float64(1 + w.IntN(15))
	}
	if w.IntN(2) == 0 {
		options.To = float64(10 + w.IntN(20))
	}
	return options
}

// checkQueries compares a query only if no block has merged between its start and the end of the model's scan.
func (w jobWorkload) checkQueries(t *testing.T, node *dagkv.Node, step string) {
	t.Helper()
	for range 5 {
		options := w.drawQuery()
		waitUntil(t, "the node is idle during a query", func() bool {
			before := node.Status().MergedBlocks
			actual, expected := scanJobs(t, node, options), filterScan(t, node, options)
			isComparable := node.Status().MergedBlocks == before
			if isComparable && !slices.Equal(actual, expected) {
				t.Fatalf("after %s, the query %+v gave\n%s\nexpected\n%s", step, options, strings.Join(actual, "\n"), strings.Join(expected, "\n"))
			}
			return isComparable
		})
	}
}

func visitFiles(t *testing.T, directory string, visit func(path string, content []byte)) {
	t.Helper()
	requireNoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			content, _ := os.ReadFile(path) // A running node may have removed the file.
			visit(path, content)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}))
}

func TestIndexEqualsFilteredScan(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			fleet, workload := newTestFleet(t), jobWorkload{rand.New(rand.NewPCG(seed, 44))}
			fleet.configure = func(options *dagkv.Options) { declareJobIndex(options); enableSmallSnapshots(options) }
			relay := fleet.openReady("relay", identity.RoleRelay)
			workload.writeBatches(t, relay, 30)
			var tablet *dagkv.Node
			var mirrors []*liveMirror
			openTablet := func() {
				tablet, mirrors = fleet.openReady("tablet", identity.RoleTablet, relay), nil
				for range 3 {
					mirrors = append(mirrors, startLiveMirror(t, tablet, workload.drawQuery()))
				}
			}
			openTablet()
			directory := filepath.Join(fleet.options["tablet"].DataDirectory, "indexes")
			restartTablet := func(changeFiles func()) {
				requireNoError(t, tablet.Close())
				changeFiles()
				openTablet()
			}
			whileOffline := func(write func()) {
				requireNoError(t, tablet.SetSyncMode(dagkv.SyncOff))
				workload.writeBatches(t, tablet, 5)
				write()
				requireNoError(t, tablet.SetSyncMode(dagkv.SyncFull))
			}
			steps := map[string]func(){
				"concurrent edits": func() { whileOffline(func() { workload.writeBatches(t, relay, 20) }) },
				"a purge": func() {
					whileOffline(func() { workload.writeBatches(t, relay, 5); requireNoError(t, relay.PurgeTombstones()) })
				},
				"a snapshot": func() {
					count := tablet.Status().Counters.SnapshotsInstalled
					whileOffline(func() {
						workload.writeBatches(t, relay, 10)
						requireNoError(t, errors.Join(relay.PurgeTombstones(), relay.CollectMarkers()))
						overwriteKeys(t, relay, 1, 100, 5000)
					})
					waitUntil(t, "the tablet has taken a snapshot", func() bool { return tablet.Status().Counters.SnapshotsInstalled > count })
				},
				"a restart with older index files": func() {
					older := filepath.Join(t.TempDir(), "indexes")
					restartTablet(func() { requireNoError(t, os.CopyFS(older, os.DirFS(directory))) })
					workload.writeBatches(t, tablet, 10)
					restartTablet(func() { requireNoError(t, errors.Join(os.RemoveAll(directory), os.Rename(older, directory))) })
				},
				"damage to the index files": func() {
					restartTablet(func() {
						visitFiles(t, directory, func(path string, content []byte) {
							if len(content) > 0 && filepath.Ext(path) == ".sst" {
								content[len(content)/3] ^= 1
								requireNoError(t, os.WriteFile(path, content, 0o600))
							}
						})
					})
				},
				"a rebuild of the store": func() {
					restartTablet(func() { fleet.damageIndex("tablet", func([]byte) []byte { return nil }) })
				},
			}
			names := slices.Sorted(maps.Keys(steps))
			workload.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
			for _, name := range names {
				steps[name]()
				workload.checkQueries(t, tablet, name)
				workload.writeBatches(t, tablet, 2)
				workload.checkQueries(t, tablet, "writes that follow "+name)
				waitForConvergence(t, relay, tablet)
				for _, node := range []*dagkv.Node{relay, tablet} {
					waitForIndex(t, node)
					workload.checkQueries(t, node, "the update that follows "+name)
				}
				for _, mirror := range mirrors {
					mirror.waitUntilEqual(t, tablet)
				}
			}
		})
	}
}

// Each batch moves a job, so each state has the same number of them.
func TestIndexShowsOneStateDuringCatchUp(t *testing.T) {
	const jobCount, moveCount = 700, 6000
	fleet := newTestFleet(t)
	fleet.configure = func(options *dagkv.Options) { declareJobIndex(options); options.SnapshotMinBytes = -1 }
	relay := fleet.openReady("relay", identity.RoleRelay)
	importMoves := func(first, end int) {
		_, err := relay.Import(t.Context(), func(yield func(dagkv.Operation, error) bool) {
			for i := first; i < end; i++ {
				added := dagkv.Operation{Key: fmt.Sprint("orders/", i), Value: fmt.Appendf(nil, `{"assignment":{"technician":"ana"},"due":%d}`, i*7919%1000)}
				if !yield(added, nil) || !yield(dagkv.Operation{Key: fmt.Sprint("orders/", i-jobCount), Value: []byte("{}")}, nil) {
					return
				}
			}
		}, 2)
		requireNoError(t, err)
	}
	importMoves(0, jobCount)
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	waitForConvergence(t, relay, tablet)
	requireNoError(t, tablet.SetSyncMode(dagkv.SyncOff))
	importMoves(jobCount, jobCount+moveCount)
	options := dagkv.IndexOptions{Equal: []any{"ana"}}
	mirror := startLiveMirror(t, tablet, options)
	requireNoError(t, tablet.SetSyncMode(dagkv.SyncFull))
	waitUntil(t, "the tablet and its index have caught up", func() bool {
		if count := len(scanJobs(t, tablet, options)); count != jobCount {
			t.Fatalf("the query gave %d jobs, expected %d", count, jobCount)
		}
		mirror.mutex.Lock()
		defer mirror.mutex.Unlock()
		if count := len(mirror.lines); count != 0 && count != jobCount {
			t.Fatalf("the live query was current with %d jobs, expected %d", count, jobCount)
		}
		return tablet.Status().MergedBlocks == relay.Status().MergedBlocks && tablet.CountCurrentIndexes() == 1
	})
	mirror.waitUntilEqual(t, tablet)

	// The index passes the view of this query between two of its pages.
	expected, actual := filterScan(t, relay, options), []string(nil)
	for document, err := range relay.ScanIndex(t.Context(), jobIndex.Name, options) {
		if requireNoError(t, err); len(actual) == 0 {
			importMoves(jobCount+moveCount, 2*jobCount+moveCount)
			waitForIndex(t, relay)
		}
		actual = append(actual, formatDocument(document))
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("the paused query gave %d jobs, expected %d, or other ones", len(actual), len(expected))
	}
}

func TestChangedDeclarationRebuildsAndRemovedOneLeavesNoFiles(t *testing.T) {
	fleet := newTestFleet(t)
	for _, test := range []struct {
		members  []string
		expected string
	}{{[]string{"/a"}, "12"}, {[]string{"b.c"}, "21"}, {nil, ""}} {
		fleet.configure = func(options *dagkv.Options) {
			if test.members != nil {
				options.Indexes = []dagkv.Index{{Name: "order", Members: test.members}}
			}
		}
		node := fleet.openReady("relay", identity.RoleRelay)
		if _, err := node.Get(t.Context(), "1"); err != nil {
			putValue(t, node, "1", `{"a":9,"b":{"c":"y"}}`)
			putValue(t, node, "2", `{"a":10,"b":{"c":"x"}}`)
		}
		waitUntil(t, "the index is current", func() bool { return node.CountCurrentIndexes() == len(test.members) })
		actual := ""
		for document, err := range node.ScanIndex(t.Context(), "order", dagkv.IndexOptions{}) {
			if actual += document.Key; errors.Is(err, dagkv.ErrNotFound) != (test.members == nil) {
				t.Fatalf("the query of %v gave the error %v", test.members, err)
			}
		}
		requireNoError(t, node.Close())
		if entries, _ := os.ReadDir(filepath.Join(fleet.options["relay"].DataDirectory, "indexes")); actual != test.expected || len(entries) != len(test.members) {
			t.Fatalf("the index of %v gave the keys %q, expected %q, and has %d directories", test.members, actual, test.expected, len(entries))
		}
	}
}

func TestRetentionAgeErasesIndexedMembers(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.configure = declareJobIndex
	node := fleet.openReady("relay", identity.RoleRelay)
	// The index stores each byte of a string plus 1.
	hasMember := func(stored string) (found bool) {
		visitFiles(t, filepath.Join(fleet.options["relay"].DataDirectory, "indexes"), func(_ string, content []byte) { found = found || bytes.Contains(content, []byte(stored)) })
		return found
	}
	putValue(t, node, "orders/1", `{"assignment":{"technician":"acegikmoqs"}}`)
	putValue(t, node, "orders/2", `{"assignment":{"technician":"sqomkigeca"}}`)
	waitForIndex(t, node)
	if requireNoError(t, node.Close()); !hasMember("bdfhjlnprt") {
		t.Fatal("the search does not find the saved member")
	}
	fleet.configure = func(options *dagkv.Options) { declareJobIndex(options); options.RetentionAge = time.Second }
	node = fleet.openReady("relay", identity.RoleRelay)
	putValue(t, node, "orders/1", `{}`)
	waitUntil(t, "only the old member is erased", func() bool { return !hasMember("bdfhjlnprt") && hasMember("trpnljhfdb") })
	if actual := scanJobs(t, node, dagkv.IndexOptions{Equal: []any{"sqomkigeca"}}); len(actual) != 1 {
		t.Fatalf("the query gave %v, expected orders/2", actual)
	}
}

func TestEachDatasetHasItsIndexUntilItIsLeft(t *testing.T) {
	fleet := newDatasetFleet(t)
	fleet.configure = declareJobIndex
	relay := fleet.openReady("relay", identity.RoleRelay)
	fleet.createDataset("north", relay)
	tablet, north := fleet.openGranted("tablet", "north", relay)
	putValue(t, north, "orders/1", "{}")
	waitForIndex(t, north)
	if inNorth, inDefault := scanJobs(t, north, dagkv.IndexOptions{}), scanJobs(t, tablet, dagkv.IndexOptions{}); len(inNorth) != 1 || len(inDefault) != 0 {
		t.Fatalf("north lists %v and default %v, expected one job in north", inNorth, inDefault)
	}
	fleet.addGrant(relay, "tablet")
	for _, err := range north.WatchIndex(newTestContext(t), jobIndex.Name, dagkv.IndexOptions{}) {
		if err != nil && !errors.Is(err, dagkv.ErrUnknownDataset) {
			t.Fatalf("the live query ended with %v, expected ErrUnknownDataset", err)
		}
	}
	fleet.waitForErasure("tablet", "north")
}

// damageOpenIndex is flipMiddleByte for the tables of a running node, whose compactions may remove them.
func damageOpenIndex(t *testing.T, dataDirectory string) {
	t.Helper()
	tables, _ := filepath.Glob(filepath.Join(dataDirectory, "index", "[0-9]*.sst"))
	for _, table := range tables {
		file, err := os.OpenFile(table, os.O_RDWR, 0)
		if errors.Is(err, os.ErrNotExist) {
			continue
		}
		requireNoError(t, err)
		content, err := io.ReadAll(file)
		requireNoError(t, err)
		_, err = file.WriteAt(flipMiddleByte(content), 0)
		requireNoError(t, errors.Join(err, file.Close()))
	}
}

func TestLiveQueryContinuesAcrossARebuildOfTheStore(t *testing.T) {
	fleet, workload := newTestFleet(t), jobWorkload{rand.New(rand.NewPCG(1, 44))}
	fleet.configure = declareJobIndex
	relay := fleet.openReady("relay", identity.RoleRelay)
	importChain(t, relay, "key/", 120_000)
	waitUntil(t, "the store has a checkpoint", func() bool {
		tables, _ := filepath.Glob(filepath.Join(fleet.options["relay"].DataDirectory, "index", "[0-9]*.sst"))
		return len(tables) > 0
	})
	workload.writeBatches(t, relay, 10)
	requireNoError(t, relay.Close())
	relay = fleet.openReady("relay", identity.RoleRelay)
	mirror := startLiveMirror(t, relay, dagkv.IndexOptions{})
	mirror.waitUntilEqual(t, relay)
	// Any read or compaction may find the damage and start the rebuild, so it follows the first result.
	waitUntil(t, "the damage is found", func() bool {
		damageOpenIndex(t, fleet.options["relay"].DataDirectory)
		report, err := relay.Verify(t.Context())
		return errors.Is(err, dagkv.ErrNotReady) || relay.Status().Counters.IndexRebuilds > 0 || err == nil && len(report.Problems) > 0
	})
	waitUntil(t, "the store is rebuilt", func() bool { return relay.Status().Counters.IndexRebuilds == 1 })
	requireNoError(t, relay.WaitUntilReady(newTestContext(t)))
	workload.writeBatches(t, relay, 10)
	mirror.waitUntilEqual(t, relay)
	waitForIndex(t, relay)
	workload.checkQueries(t, relay, "the rebuild")
}
