package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/norvane/dagkv/internal/identity/identitytest"
)

func TestEnrollWritesFileNamesThatWindowsAccepts(t *testing.T) {
	expectedFileNames := map[string]string{
		"tablet-17": "tablet-17.pem", "van@depot+1": "van@depot+1.pem", "console": "console.pem", "com10": "com10.pem",
		"00:1b:44": "00%3A1b%3A44.pem", "00%3A1b%3A44": "00%253A1b%253A44.pem", `<>"/\|?*`: "%3C%3E%22%2F%5C%7C%3F%2A.pem",
		"aux": "%61ux.pem", "COM1": "%43OM1.pem", "nul.depot": "%6Eul.depot.pem",
	}
	flags := enrollFlags{role: "tablet", outputDirectory: t.TempDir()}
	for name := range expectedFileNames {
		flags.names = append(flags.names, name)
	}
	if err := enrollDevices(t.Context(), identitytest.NewFleet(t).Directory, &flags); err != nil {
		t.Fatal(err)
	}
	for name, fileName := range expectedFileNames {
		path := filepath.Join(flags.outputDirectory, fileName)
		if _, err := os.Stat(path); err != nil {
			t.Errorf("device %q: %v", name, err)
		} else if enrolledName := identitytest.LoadCredentials(t, path).Name; enrolledName != name {
			t.Errorf("%s has the credentials of %q, expected %q", fileName, enrolledName, name)
		}
	}
}
