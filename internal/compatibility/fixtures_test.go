package compatibility

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/identity/identitytest"
	"github.com/norvane/dagkv/internal/store"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func makeOptions(t *testing.T, directory string) dagkv.Options {
	t.Helper()
	return dagkv.Options{
		DataDirectory: directory, CredentialsFile: identitytest.NewFleet(t).Enroll(t, "reader", identity.RoleTablet),
		DisableDiscovery: true, DisableMDNS: true, ForceReady: true,
	}
}

func openNode(t *testing.T, directory string) *dagkv.Node {
	t.Helper()
	node, err := dagkv.Open(makeOptions(t, directory))
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, node.Close()) })
	return node
}

func copyDirectory(t *testing.T, source string) string {
	t.Helper()
	directory := t.TempDir()
	requireNoError(t, os.CopyFS(directory, os.DirFS(source)))
	return directory
}

func openCopy(t *testing.T, source string) *dagkv.Node {
	t.Helper()
	return openNode(t, copyDirectory(t, source))
}

func openFile(t *testing.T, elements ...string) *os.File {
	t.Helper()
	file, err := os.Open(filepath.Join(elements...))
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, file.Close()) })
	return file
}

// describeKey returns the lines of state.txt for key: one per live version.
func describeKey(t *testing.T, node *dagkv.Node, key string) string {
	t.Helper()
	versions, err := node.Versions(t.Context(), key)
	requireNoError(t, err)
	var lines strings.Builder
	for _, version := range versions {
		fmt.Fprintf(&lines, "%q %s %s deleted=%t %q\n", key, version.Version, version.Author, version.Deleted, version.Value)
	}
	return lines.String()
}

func requireState(t *testing.T, node *dagkv.Node, fixtures string) {
	t.Helper()
	expected, err := os.ReadFile(filepath.Join(fixtures, "state.txt"))
	requireNoError(t, err)
	var actual strings.Builder
	for _, key := range listKeys() {
		actual.WriteString(describeKey(t, node, key))
	}
	if actual.String() != string(expected) {
		t.Fatalf("the state is\n%s\nexpected\n%s", &actual, expected)
	}
	if record, err := node.Get(t.Context(), "conflict"); err != nil || string(record.Value) != "edited online" || record.ConflictCount != 1 {
		t.Errorf("the key conflict is %+v, %v, expected the online edit with one conflict", record, err)
	}
	if record, err := node.Get(t.Context(), "deleted"); !errors.Is(err, dagkv.ErrNotFound) || !record.Deleted {
		t.Errorf("the key deleted is %+v, %v, expected a tombstone", record, err)
	}
	if report, err := node.Verify(t.Context()); err != nil || !report.OK {
		t.Errorf("Verify = %+v, %v, expected no problem", report, err)
	}
	_, err = node.Put(t.Context(), "new", []byte("value"))
	requireNoError(t, err)
}

// requireRelayFixture also merges the staged blocks, by importing the one that they wait for.
func requireRelayFixture(t *testing.T, node *dagkv.Node, fixtures string) {
	t.Helper()
	requireState(t, node, fixtures)
	if status := node.Status(); status.StagedBlocks != 2 || status.MissingBlocks != 1 {
		t.Fatalf("%d blocks are staged and %d missing, expected 2 and 1", status.StagedBlocks, status.MissingBlocks)
	}
	if count, err := node.ImportHistory(t.Context(), openFile(t, fixtures, "history.car")); err != nil || count != 1 {
		t.Fatalf("ImportHistory = %d, %v, expected 1 block", count, err)
	}
	for deadline := time.Now().Add(2 * time.Minute); node.Status().StagedBlocks > 0 && time.Now().Before(deadline); {
		time.Sleep(5 * time.Millisecond)
	}
	for _, key := range []string{"staged/checkpoint", "staged/tail"} {
		if record, err := node.Get(t.Context(), key); err != nil || string(record.Value) != "staged" {
			t.Errorf("%s is %+v, %v, expected the staged value", key, record, err)
		}
	}
}

func listFixtureVersions() []string {
	versions := []string{secondRelease, thirdRelease, fourthRelease}
	for format := 1; format <= store.Format; format++ {
		versions = append(versions, "v"+strconv.Itoa(format))
	}
	return versions
}

func TestFixtures(t *testing.T) {
	if *regenerate {
		generateFixtures(t, filepath.Join("testdata", fmt.Sprintf("v%d", store.Format)))
	}
	for _, version := range listFixtureVersions() {
		fixtures := filepath.Join("testdata", version)
		t.Run(version+"/relay", func(t *testing.T) { requireRelayFixture(t, openCopy(t, filepath.Join(fixtures, "relay")), fixtures) })
		t.Run(version+"/backup", func(t *testing.T) {
			directory := t.TempDir()
			requireNoError(t, dagkv.Restore(directory, openFile(t, fixtures, "backup.tar")))
			requireRelayFixture(t, openNode(t, directory), fixtures)
		})
		t.Run(version+"/pruned", func(t *testing.T) {
			node := openCopy(t, filepath.Join(fixtures, "pruned"))
			if requireState(t, node, fixtures); node.Status().PrunedBlocks == 0 {
				t.Error("no block is pruned")
			}
		})
		t.Run(version+"/history", func(t *testing.T) {
			node := openNode(t, t.TempDir())
			_, err := node.ImportHistory(t.Context(), openFile(t, fixtures, "history.car"))
			requireNoError(t, errors.Join(err, node.WaitUntilReady(t.Context())))
			requireState(t, node, fixtures)
		})
	}
}

func TestFixtureWithAForkAndAHole(t *testing.T) {
	for _, version := range []string{"v2", secondRelease, thirdRelease} {
		t.Run(version, func(t *testing.T) { requireMergedFixture(t, filepath.Join("testdata", version)) })
	}
}

func requireMergedFixture(t *testing.T, fixtures string) {
	t.Helper()
	node := openCopy(t, filepath.Join(fixtures, "merged"))
	requireState(t, node, fixtures)
	if forked, future := describeKey(t, node, "forked"), describeKey(t, node, "future"); strings.Count(forked, "branch") != 2 || !strings.HasPrefix(future, `"future" 000003b3d512ac01`) {
		t.Errorf("the versions are\n%s%sexpected two branches, and one version after the start of 2099", forked, future)
	}
	replicaStore, err := store.Open(store.Options{Directory: copyDirectory(t, filepath.Join(fixtures, "merged")), Manual: true})
	requireNoError(t, err)
	if view := replicaStore.View(); replicaStore.IsRebuilt() || len(view.Holes) != 1 || view.Holes[0].First != 6 || view.End != 313 {
		t.Errorf("view = %+v, expected 313 blocks, and one hole after 6 stored blocks", view)
	}
	requireNoError(t, replicaStore.Close())
}

// The store rebuilds an index that it cannot read, which would hide a change of the index format from TestFixtures.
func TestFixturesOpenWithoutSalvage(t *testing.T) {
	for _, version := range listFixtureVersions() {
		for _, name := range []string{"relay", "pruned"} {
			directory := copyDirectory(t, filepath.Join("testdata", version, name))
			replicaStore, err := store.Open(store.Options{Directory: directory, Manual: true})
			requireNoError(t, err)
			isRebuilt := replicaStore.IsRebuilt()
			if requireNoError(t, replicaStore.Close()); isRebuilt {
				t.Errorf("%s of %s was salvaged", name, version)
			}
		}
	}
}

func readTree(t *testing.T, directory string) map[string]string {
	t.Helper()
	contents, tree := make(map[string]string), os.DirFS(directory)
	requireNoError(t, fs.WalkDir(tree, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := fs.ReadFile(tree, path)
		contents[path] = string(content)
		return err
	}))
	return contents
}

func TestNewerFormatIsRefusedUnchanged(t *testing.T) {
	directory := copyDirectory(t, filepath.Join("testdata", "v1", "relay"))
	requireNoError(t, os.WriteFile(filepath.Join(directory, store.FormatFileName), fmt.Appendf(nil, "dagkv store %d\n", store.Format+1), 0o600))
	before := readTree(t, directory)
	if _, err := dagkv.Open(makeOptions(t, directory)); err == nil || !strings.Contains(err.Error(), "upgrade dagkv") {
		t.Fatalf("Open = %v, expected a request to upgrade", err)
	}
	if !maps.Equal(before, readTree(t, directory)) {
		t.Error("Open changed the directory")
	}
}
