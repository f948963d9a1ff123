package dagkv_test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/store/layout"
)

func TestForeignFilesAreRefusedAndKept(t *testing.T) {
	credentialsFile := newTestFleet(t).authority.Enroll(t, "relay", identity.RoleRelay)
	for name, opens := range map[string]bool{"log/app.log": false, "index/a.html": false, "partial/a": false, "backup/old.tar": true} {
		directory := t.TempDir()
		path := filepath.Join(directory, name)
		requireNoError(t, errors.Join(os.Mkdir(filepath.Dir(path), 0o700), os.WriteFile(path, []byte("content"), 0o600)))
		if err := dagkv.Init(directory, credentialsFile); !errors.Is(err, dagkv.ErrDirectoryNotEmpty) {
			t.Errorf("Init beside %s = %v, expected ErrDirectoryNotEmpty", name, err)
		}
		node, err := dagkv.Open(dagkv.Options{DataDirectory: directory, CredentialsFile: credentialsFile, DisableDiscovery: true, DisableMDNS: true})
		if err == nil {
			requireNoError(t, node.Close())
		}
		if opens && err != nil || !opens && !errors.Is(err, dagkv.ErrDirectoryNotEmpty) {
			t.Errorf("Open beside %s = %v", name, err)
		}
		if content, err := os.ReadFile(path); string(content) != "content" {
			t.Errorf("%s has %q, %v, expected its original content", name, content, err)
		}
	}
}

func TestFirstStartRefusesForeignFilesUnderNewNames(t *testing.T) {
	credentialsFile := newTestFleet(t).authority.Enroll(t, "relay", identity.RoleRelay)
	var names []string
	// The formats are newest first, and the last one is a new directory. Each also lacks the names of the previous ones.
	for _, test := range []struct{ format, names string }{
		{"dagkv store 4.2 b6bb7007\n", "layers cuts"},
		{"dagkv store 3\n", "indexes datasets attachments pinned journal control own-staged store-1"},
		{"dagkv store 2\n", "edits values unreadable staged-copy kept-copy index.1"},
		{"dagkv store 1\n", "copies watermark"},
		{"", "partial " + strings.Join(layout.ListDirectoryNames(), " ")},
	} {
		names = append(names, strings.Fields(test.names)...)
		for _, name := range names {
			directory := t.TempDir()
			path, formatPath := filepath.Join(directory, name, "photos", "fan.jpg"), filepath.Join(directory, "FORMAT")
			requireNoError(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, nil, 0o600)))
			if test.format != "" {
				requireNoError(t, os.WriteFile(formatPath, []byte(test.format), 0o600))
			}
			_, err := dagkv.Open(dagkv.Options{DataDirectory: directory, CredentialsFile: credentialsFile, DisableDiscovery: true, DisableMDNS: true})
			if !errors.Is(err, dagkv.ErrDirectoryNotEmpty) || !strings.Contains(err.Error(), name) {
				t.Fatalf("Open of the format %q beside %s = %v, expected ErrDirectoryNotEmpty", test.format, name, err)
			}
			if text, _ := os.ReadFile(formatPath); string(text) != test.format {
				t.Errorf("FORMAT has %q, expected %q", text, test.format)
			}
		}
	}
}

func TestFlippedRevisionDoesNotMakeLayersForeign(t *testing.T) {
	directory, credentialsFile := t.TempDir(), newTestFleet(t).authority.Enroll(t, "relay", identity.RoleRelay)
	text := strings.Replace(string(layout.MakeFormatText()), fmt.Sprintf(".%d ", layout.Revision), ".2 ", 1)
	requireNoError(t, errors.Join(os.WriteFile(filepath.Join(directory, "FORMAT"), []byte(text), 0o600),
		os.Mkdir(filepath.Join(directory, "cuts"), 0o700), os.WriteFile(filepath.Join(directory, "cuts", "layer"), nil, 0o600)))
	node, err := dagkv.Open(dagkv.Options{DataDirectory: directory, CredentialsFile: credentialsFile, DisableDiscovery: true, DisableMDNS: true})
	requireNoError(t, err)
	requireNoError(t, node.Close())
}

func TestErasureOfTheDefaultDatasetKeepsForeignFiles(t *testing.T) {
	fleet := newDatasetFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	directory := fleet.options["tablet"].DataDirectory
	foreignNames, ownNames := []string{"log.1", "log.tmp", "store-", "journal.2027"}, []string{"edits.replaced", "edits.1", "edits.1.replaced", "edits.2"}
	for _, name := range slices.Concat(foreignNames, ownNames) {
		requireNoError(t, os.WriteFile(filepath.Join(directory, name), nil, 0o600))
	}
	fleet.createDataset(dagkv.DefaultDataset, relay)
	waitForDatasets(t, tablet, "")
	requireNoError(t, tablet.Close())
	names := listEntries(t, directory)
	for _, name := range slices.Concat(foreignNames, ownNames) {
		if isKept := slices.Contains(names, name); isKept != slices.Contains(foreignNames, name) {
			t.Errorf("%s is kept: %t", name, isKept)
		}
	}
}

func TestDataDirectoryIsPrivate(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("Windows has no file modes")
	}
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	putValue(t, relay, "key", "value")
	fleet.restore("tablet", takeBackup(t, relay))
	requireNoError(t, os.Chmod(filepath.Join(fleet.options["tablet"].DataDirectory, "log"), 0o755)) //nolint:gosec // As a copy may.
	requireNoError(t, errors.Join(fleet.openReady("tablet", identity.RoleTablet, relay).Close(), relay.Close()))
	for _, options := range fleet.options {
		requireNoError(t, filepath.Walk(options.DataDirectory, func(path string, info fs.FileInfo, err error) error {
			if err == nil && info.Mode()&0o077 != 0 {
				t.Errorf("%s has mode %v", path, info.Mode())
			}
			return err
		}))
	}
}

func TestSecondDatasetIsToldToJoin(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	fleet.configure = func(options *dagkv.Options) {
		requireNoError(t, dagkv.Init(options.DataDirectory, options.CredentialsFile))
	}
	second := fleet.open("second", identity.RoleRelay, relay)
	waitUntil(t, "the health names the second init", func() bool { return strings.Contains(second.Status().Health.Action, "dagkv init must") })
}

func TestRefusedInitKeepsAnEarlierFormat(t *testing.T) {
	directory, credentialsFile := t.TempDir(), newTestFleet(t).authority.Enroll(t, "relay", identity.RoleRelay)
	requireNoError(t, dagkv.Init(directory, credentialsFile))
	const earlierFormat = "dagkv store 2\n"
	path := filepath.Join(directory, "FORMAT")
	requireNoError(t, os.WriteFile(path, []byte(earlierFormat), 0o600))
	if err := dagkv.Init(directory, credentialsFile); !errors.Is(err, dagkv.ErrDirectoryNotEmpty) {
		t.Errorf("Init = %v, expected ErrDirectoryNotEmpty", err)
	}
	if text, err := os.ReadFile(path); string(text) != earlierFormat {
		t.Errorf("FORMAT has %q, %v, expected %q", text, err, earlierFormat)
	}
}
