package identity

import (
	"bytes"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/testkit/knownfault"
)

func TestCredentialsLoadFromTheirCopyOnlyAfterDamage(t *testing.T) {
	fleet, path := createFleet(t), filepath.Join(t.TempDir(), "tablet.pem")
	data, err := enrollDevice(t, fleet, "tablet", RoleTablet).Encode()
	requireNoError(t, err)
	requireNoError(t, WriteSecret(path, data))
	_, err = SyncCredentialsCopy(path)
	requireNoError(t, err)

	damagedFiles := [][]byte{make([]byte, len(data)), append(make([]byte, 512), data[512:]...), data[:len(data)/2]}
	for offset := range data {
		if offset%7 != 0 && data[offset] != '\n' {
			continue
		}
		damagedFiles = append(damagedFiles, bytes.Clone(data))
		damagedFiles[len(damagedFiles)-1][offset] ^= 1 << (offset % 8)
	}
	info, err := os.Stat(path)
	requireNoError(t, err)
	for index, damaged := range damagedFiles {
		requireNoError(t, os.WriteFile(path, damaged, 0o600))
		requireNoError(t, os.Chtimes(path, time.Time{}, info.ModTime())) // Damage keeps that time.
		loaded, err := LoadCredentials(path)
		if err != nil {
			t.Fatalf("with damage %d, LoadCredentials = %v", index, err)
		}
		if encoded, _ := loaded.Encode(); !bytes.Equal(encoded, data) {
			t.Fatalf("with damage %d, LoadCredentials returns other credentials", index)
		}
	}

	replacement, err := enrollDevice(t, fleet, "second", RoleTablet).Encode()
	requireNoError(t, err)
	flipped := bytes.Clone(replacement)
	flipped[70] ^= 0x80
	for name, faulty := range map[string][]byte{
		"empty": nil, "truncated": replacement[:300], "joined lines": bytes.ReplaceAll(replacement, []byte("\n"), []byte(" ")),
		"flipped": flipped, "partly zeroed": append(bytes.Clone(replacement[:512]), make([]byte, len(data)-512)...),
	} {
		requireNoError(t, os.WriteFile(path, faulty, 0o600))
		if _, err := LoadCredentials(path); err == nil {
			t.Errorf("the copy is loaded in place of a replacement that is %s", name)
		}
	}
	requireNoError(t, os.Remove(path))
	if _, err := LoadCredentials(path); err == nil {
		t.Error("the copy is loaded in place of a deleted file")
	}
}

func TestUnreadableCredentialsLoadOnlyFromACopyWithTheirTime(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the read error comes from /proc/self/mem")
	}
	path := filepath.Join(t.TempDir(), "tablet.pem")
	data, err := enrollDevice(t, createFleet(t), "tablet", RoleTablet).Encode()
	requireNoError(t, err)
	requireNoError(t, WriteSecret(path+CopySuffix, data))
	requireNoError(t, os.Symlink("/proc/self/mem", path))
	file, err := os.Open(path) // The time of an inode of /proc is constant while it is open.
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, file.Close()) })
	info, err := file.Stat()
	requireNoError(t, err)
	for _, offset := range []time.Duration{0, time.Hour, -time.Hour} {
		requireNoError(t, os.Chtimes(path+CopySuffix, time.Time{}, info.ModTime().Add(offset)))
		if _, err := LoadCredentials(path); (err == nil) != (offset == 0) {
			t.Errorf("with a copy that is newer by %s, LoadCredentials = %v", offset, err)
		}
	}
}

func TestKnownFaultCredentialsWithoutACopyDoNotSurviveDamage(t *testing.T) {
	data, err := enrollDevice(t, createFleet(t), "relay", RoleRelay).Encode()
	requireNoError(t, err)
	data[len(data)/2] ^= 1
	_, err = loadBytes(t, data)
	knownfault.ExpectFailure(t, err == nil, "a flipped bit makes a credentials file invalid unless a node has written its copy")
}

// loadDestroyedEnrolment replaces credentials that have a copy with zeros, whose modification time is later by timeOffset.
func loadDestroyedEnrolment(t *testing.T, timeOffset time.Duration) error {
	t.Helper()
	path := filepath.Join(t.TempDir(), "relay.pem")
	earlier, err := enrollDevice(t, createFleet(t), "relay", RoleRelay).Encode()
	requireNoError(t, err)
	requireNoError(t, WriteSecret(path, earlier))
	_, err = SyncCredentialsCopy(path)
	requireNoError(t, err)
	info, err := os.Stat(path)
	requireNoError(t, err)
	// A power loss has kept the size of the new enrolment, and none of its content.
	requireNoError(t, WriteSecret(path, make([]byte, len(earlier))))
	requireNoError(t, os.Chtimes(path, time.Time{}, info.ModTime().Add(timeOffset)))
	_, err = LoadCredentials(path)
	return err
}

func TestDestroyedEnrolmentIsNotReplacedByItsPredecessor(t *testing.T) {
	if loadDestroyedEnrolment(t, time.Hour) == nil {
		t.Error("the copy of the earlier enrolment is loaded in place of a new one that is destroyed")
	}
}

func TestKnownFaultDestroyedEnrolmentWithTheSameTimeIsReplaced(t *testing.T) {
	knownfault.ExpectFailure(t, loadDestroyedEnrolment(t, 0) != nil, "the copy of the earlier enrolment is loaded in place of a destroyed one with its size and time")
}
