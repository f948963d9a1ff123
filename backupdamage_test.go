package dagkv_test

import (
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
)

func TestBackupRefusesADamagedLog(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	value := makeRandomBytes(7, 1000)
	putValue(t, relay, "photo", string(value))
	// The author would take the block from its journal.
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	requireNoError(t, relay.Close())
	fleet.damageLog("tablet", value[100:], 10)
	if err := tablet.Backup(t.Context(), io.Discard); !errors.Is(err, dagkv.ErrDamaged) {
		t.Fatalf("Backup = %v, expected ErrDamaged", err)
	}
}

func TestBackupRestoresARecordFromItsSecondCopy(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	value := makeRandomBytes(7, 1000)
	putValue(t, relay, "photo", string(value))
	paths, err := filepath.Glob(filepath.Join(fleet.options["relay"].DataDirectory, "log", "*"))
	requireNoError(t, err)
	for _, path := range paths {
		content, _ := os.ReadFile(path)
		// The extent with the second copy precedes the record.
		if offset := bytes.LastIndex(content, value); offset >= 0 {
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			requireNoError(t, err)
			_, err = file.WriteAt([]byte{value[0] ^ 1}, int64(offset))
			requireNoError(t, errors.Join(err, file.Close()))
		}
	}
	if count := bytes.Count(takeBackup(t, relay), value); count != 4 {
		t.Fatalf("the archive has %d intact copies of the value, expected 2 in the log and 2 in the journal", count)
	}
}

func TestRestoreAcceptsOnlyPaddingAfterTheDigest(t *testing.T) {
	archive := takeBackup(t, newTestFleet(t).openReady("relay", identity.RoleRelay))
	const endMarkerBytes = 1024
	directory := t.TempDir()
	for _, prefix := range [][]byte{archive, archive[:len(archive)-endMarkerBytes]} {
		if err := dagkv.Restore(directory, bytes.NewReader(slices.Concat(prefix, archive))); !errors.Is(err, dagkv.ErrInvalid) {
			t.Fatalf("Restore of an appended archive = %v, expected ErrInvalid", err)
		}
	}
	requireNoError(t, dagkv.Restore(directory, bytes.NewReader(slices.Concat(archive, make([]byte, 10240)))))
}

func TestRestoreAcceptsOnlyPaddingAfterAGzipStream(t *testing.T) {
	archive := takeBackup(t, newTestFleet(t).openReady("relay", identity.RoleRelay))
	compressBytes := func(content []byte) []byte {
		var output bytes.Buffer
		compressor := gzip.NewWriter(&output)
		_, err := compressor.Write(content)
		requireNoError(t, errors.Join(err, compressor.Close()))
		return output.Bytes()
	}
	compressed, padding, middle := compressBytes(archive), make([]byte, 10240), len(archive)/2
	badChecksum := slices.Clone(compressed)
	badChecksum[len(badChecksum)-8] ^= 1
	for name, test := range map[string]struct {
		parts    [][]byte
		expected error
	}{
		"padding":                {[][]byte{compressed, padding}, nil},
		"one zero":               {[][]byte{compressed, {0}}, nil},
		"two members":            {[][]byte{compressBytes(archive[:middle]), compressBytes(archive[middle:]), padding}, nil},
		"second backup":          {[][]byte{compressed, compressed}, dagkv.ErrInvalid},
		"second backup, plain":   {[][]byte{compressed, archive}, dagkv.ErrInvalid},
		"backup after padding":   {[][]byte{compressed, padding, compressed}, dagkv.ErrInvalid},
		"one other byte":         {[][]byte{compressed, {1}}, dagkv.ErrInvalid},
		"missing second member":  {[][]byte{compressBytes(archive[:middle]), padding}, dagkv.ErrInvalid},
		"wrong checksum, padded": {[][]byte{badChecksum, padding}, dagkv.ErrInvalid},
	} {
		if err := dagkv.Restore(t.TempDir(), bytes.NewReader(slices.Concat(test.parts...))); !errors.Is(err, test.expected) {
			t.Errorf("%s: Restore = %v, expected %v", name, err, test.expected)
		}
	}
}

func TestDamagedNodeWithoutAPeerRefusesBackupsAndNamesTheKey(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	tablet, value := fleet.openReady("tablet", identity.RoleTablet, relay), makeRandomBytes(7, 100_000)
	requireNoError(t, errors.Join(relay.WaitForBlock(newTestContext(t), putValue(t, tablet, "photo", string(value)).Block), tablet.Close()))
	putValue(t, relay, "state", "open")
	fleet.damageLog("relay", value[100:], 10)
	if err := relay.Backup(t.Context(), io.Discard); !errors.Is(err, dagkv.ErrDamaged) || !strings.Contains(err.Error(), "dagkv export") {
		t.Fatalf("Backup = %v, expected ErrDamaged with the command that saves the intact values", err)
	}
	if _, err, _ := pullSequence(t, relay.Scan(t.Context(), dagkv.ScanOptions{}))(); !errors.Is(err, dagkv.ErrDamaged) || !strings.Contains(err.Error(), `key "photo"`) {
		t.Fatalf("Scan = %v, expected ErrDamaged with the key", err)
	}
	if record, err, _ := pullSequence(t, relay.Scan(t.Context(), dagkv.ScanOptions{StartAfter: "photo"}))(); err != nil || string(record.Value) != "open" {
		t.Fatalf("the scan after the damaged key gives %q, %v, expected open", record.Value, err)
	}
}
