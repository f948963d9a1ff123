package dagkv_test

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"sync"
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
)

// restore makes archive the data directory of a new device.
func (f *testFleet) restore(name string, archive []byte) {
	f.t.Helper()
	options := dagkv.Options{
		DataDirectory: filepath.Join(f.t.TempDir(), "data"), CredentialsFile: f.authority.Enroll(f.t, name, identity.RoleTablet),
		DisableDiscovery: true, DisableMDNS: true,
	}
	requireNoError(f.t, dagkv.Restore(options.DataDirectory, bytes.NewReader(archive)))
	f.options[name] = options
}

func takeBackup(t *testing.T, node *dagkv.Node) []byte {
	t.Helper()
	var archive bytes.Buffer
	requireNoError(t, node.Backup(t.Context(), &archive))
	return archive.Bytes()
}

func requireVerified(t *testing.T, node *dagkv.Node) dagkv.VerifyReport {
	t.Helper()
	report, err := node.Verify(t.Context())
	if requireNoError(t, err); !report.OK {
		t.Fatalf("Verify = %+v, expected no problem", report)
	}
	return report
}

func TestBackupUnderWritesSeedsAnotherDevice(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	importChain(t, relay, "before/", 120_000)
	var writer sync.WaitGroup
	writer.Go(func() { importChain(t, relay, "during/", 50_000) })
	fleet.restore("tablet", takeBackup(t, relay))
	writer.Wait()

	offline := fleet.open("tablet", identity.RoleTablet)
	restored := offline.Status()
	if report := requireVerified(t, offline); restored.State != dagkv.StateRecovering || report.CheckedKeys < 120_000 {
		t.Fatalf("state = %s with %d keys, expected recovering with at least 120000", restored.State, report.CheckedKeys)
	}
	requireNoError(t, offline.Close())
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	if !reflect.DeepEqual(scanAll(t, tablet, dagkv.ScanOptions{}), scanAll(t, relay, dagkv.ScanOptions{})) {
		t.Error("the restored state differs")
	}
	if count := tablet.Status().Counters.BlocksReceived; count != 170_001-restored.MergedBlocks {
		t.Errorf("received %d blocks on top of %d restored ones, expected 170001 together", count, restored.MergedBlocks)
	}
}

func TestRestoreRejectsInvalidArchives(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	putValue(t, relay, "key", "a recognisable value")
	valid := takeBackup(t, relay)
	if bytes.Contains(valid, []byte("PRIVATE KEY")) {
		t.Error("the backup holds a private key")
	}
	appendEntry := func(header tar.Header) []byte {
		archive := bytes.NewBuffer(bytes.Clone(valid[:1024]))
		writer := tar.NewWriter(archive)
		requireNoError(t, errors.Join(writer.WriteHeader(&header), writer.Close()))
		return archive.Bytes()
	}
	archives := map[string][]byte{
		"altered":      bytes.Replace(valid, []byte("recognisable"), []byte("RECOGNISABLE"), 1),
		"newer format": bytes.Replace(valid, []byte("dagkv store 4"), []byte("dagkv store 9"), 1),
		"text":         bytes.Repeat([]byte("text\n"), 1000),
		"corrupt gzip": []byte("\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\x00\xff\xff"),
		"parent path":  appendEntry(tar.Header{Name: "log/../../escaped"}),
		"backslash":    appendEntry(tar.Header{Name: `log/..\..\escaped`}),
		"identity":     appendEntry(tar.Header{Name: "IDENTITY"}),
		"symlink":      appendEntry(tar.Header{Name: "log/link", Typeflag: tar.TypeSymlink, Linkname: ".."}),
	}
	// The last 1024 bytes only mark the end, and the 512 before them are mostly padding.
	for size := 0; size <= len(valid)-1536; size += 256 {
		archives[fmt.Sprintf("truncated at %d", size)] = valid[:size]
	}
	parent := t.TempDir()
	for name, archive := range archives {
		err := dagkv.Restore(filepath.Join(parent, "data"), bytes.NewReader(archive))
		outside, _ := filepath.Glob(filepath.Join(parent, "*"))
		inside, _ := os.ReadDir(filepath.Join(parent, "data"))
		if !errors.Is(err, dagkv.ErrInvalid) || len(outside) != 1 || len(inside) != 0 {
			t.Fatalf("%s: Restore = %v and left %v, %v, expected ErrInvalid and an empty directory", name, err, outside, inside)
		}
	}
	if err := dagkv.Restore(fleet.options["relay"].DataDirectory, bytes.NewReader(valid)); !errors.Is(err, dagkv.ErrDirectoryNotEmpty) {
		t.Fatalf("Restore over a replica = %v, expected ErrDirectoryNotEmpty", err)
	}
	requireVerified(t, relay)
}

func TestRestoreReadsGzip(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	putValue(t, relay, "key", "value")
	var archive bytes.Buffer
	compressor := gzip.NewWriter(&archive)
	requireNoError(t, errors.Join(relay.Backup(t.Context(), compressor), compressor.Close()))
	fleet.restore("tablet", archive.Bytes())
	if report := requireVerified(t, fleet.open("tablet", identity.RoleTablet)); report.CheckedKeys != 1 {
		t.Fatalf("the restored node has %d keys, expected 1", report.CheckedKeys)
	}
}
