// Package defect builds the product with deliberate bugs, to show that the checks
// of the simulator and of the fleet tests can fail.
package defect

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/norvane/dagkv/internal/testkit/nodeprocess"
)

// Defect is a substitution in one source file. File is relative to the root of the repository.
type Defect struct {
	File, Original, Replacement string
}

// Apply returns the changed content of the file.
func (d Defect) Apply(rootDirectory string) (string, error) {
	source, err := os.ReadFile(filepath.Join(rootDirectory, d.File))
	if err != nil {
		return "", err
	}
	if matchCount := strings.Count(string(source), d.Original); matchCount != 1 {
		return "", fmt.Errorf("%s contains %q %d times, expected once: update internal/testkit/defect/catalog.go", d.File, d.Original, matchCount)
	}
	return strings.Replace(string(source), d.Original, d.Replacement, 1), nil
}

// RunGo runs "go command arguments" in rootDirectory, with the defect as an overlay.
func (d Defect) RunGo(ctx context.Context, rootDirectory, command string, arguments ...string) error {
	source, err := d.Apply(rootDirectory)
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "dagkv-overlay-")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(directory) }()
	brokenFile, overlayFile := filepath.Join(directory, "broken.go"), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{d.File: brokenFile}})
	if err = errors.Join(err, os.WriteFile(overlayFile, overlay, 0o600), os.WriteFile(brokenFile, []byte(source), 0o600)); err != nil {
		return err
	}
	return nodeprocess.RunCommand(ctx, "go", slices.Concat([]string{"-C", rootDirectory, command, "-overlay", overlayFile}, arguments)...)
}
