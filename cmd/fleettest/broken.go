package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/norvane/dagkv/internal/nodeprocess"
)

// defect is a substitution in one source file of the product, applied with "go build -overlay".
type defect struct {
	file, original, replacement string
}

// defects show that the checker can fail. When the product's code moves, update the substitution.
var defects = map[string]defect{
	"no-fsync": {
		file:        "internal/store/commit.go",
		original:    "if err := file.SyncData(); err != nil {",
		replacement: "if _, err := file.Stat(); err != nil {",
	},
	"merge-above-gap": {
		file:     "internal/store/ingest.go",
		original: "classes.states[i], classes.positions[i], err = s.locate(hash.ID(), true, 0)",
		replacement: `classes.states[i], classes.positions[i], err = s.locate(hash.ID(), true, 0)
			if classes.states[i] == stateAbsent && s.frontier.end > 0 {
				classes.states[i], classes.positions[i] = stateMerged, s.frontier.end-1
			}`,
	},
	// ?after= and ?wait=relay return at once.
	"no-wait": {
		file:        "read.go",
		original:    "isAccepted = merged && accept(position, view)",
		replacement: "isAccepted = true || merged && accept(position, view)",
	},
	// If-Match is tested only before the commit lock is taken.
	"racy-condition": {
		file:        "internal/httpapi/write.go",
		original:    "operation.IfVersion = current.Version",
		replacement: "",
	},
	// The fetch resumes from 20 blocks before the cut.
	"refetch-after-cut": {
		file:     "internal/syncer/receiver.go",
		original: "s.queue(&Message{kind: kindFetch, fetch: request})",
		replacement: `if end := r.store.View().End; end > 20 {
				stale, _ := r.store.ReadHash(end - 21)
				request.Have, request.Complete = []block.ID{stale.ID()}, true
			}
			s.queue(&Message{kind: kindFetch, fetch: request})`,
	},
}

func newBuildBrokenCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "build-broken " + strings.Join(slices.Sorted(maps.Keys(defects)), "|") + " OUTPUT_FILE",
		Short: "Build dagkv with a deliberate defect; run it in the root of the repository",
		Args:  cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			selected, isKnown := defects[arguments[0]]
			if !isKnown {
				return fmt.Errorf("unknown defect %q; usage: %s", arguments[0], command.UseLine())
			}
			return selected.buildBinary(command.Context(), arguments[1])
		},
	}
}

func (d defect) readBrokenSource() ([]byte, error) {
	source, err := os.ReadFile(d.file)
	if err != nil {
		return nil, err
	}
	if matchCount := strings.Count(string(source), d.original); matchCount != 1 {
		return nil, fmt.Errorf("%s contains %q %d times, expected once: update cmd/fleettest/broken.go", d.file, d.original, matchCount)
	}
	return []byte(strings.Replace(string(source), d.original, d.replacement, 1)), nil
}

func (d defect) buildBinary(ctx context.Context, outputFile string) error {
	source, err := d.readBrokenSource()
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "fleettest-overlay-")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(directory) }()
	brokenFile, overlayFile := filepath.Join(directory, "broken.go"), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{d.file: brokenFile}})
	if err = errors.Join(err, os.WriteFile(overlayFile, overlay, 0o600), os.WriteFile(brokenFile, source, 0o600)); err != nil {
		return err
	}
	return nodeprocess.RunCommand(ctx, "go", "build", "-overlay", overlayFile, "-o", outputFile, "./cmd/dagkv")
}
