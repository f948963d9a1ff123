//go:build linux

package main

import (
	"path/filepath"
	"strings"
	"testing"
)

// TestSnapshotCommands shares one small history. A command fails if a final state is wrong.
func TestSnapshotCommands(t *testing.T) {
	cacheDirectory, binary := t.TempDir(), filepath.Join(t.TempDir(), "dagkv")
	if _, err := runGo(t.Context(), currentCheckout, "build", "-o", binary, "./cmd/dagkv"); err != nil {
		t.Fatal(err)
	}
	t.Setenv("DAGKV_SNAPSHOT_MIN_BYTES", "500000")
	for arguments, expectedOutput := range map[string]string{
		"empty --link loopback":         "(snapshot, received after",
		"away --mbit 100":               "| 100 | 1m20s | 20000 |",
		"disk --mbit 100":               "state identical",
		"serve --empty 1 --returning 1": "identical on 4 tablets",
	} {
		t.Run(strings.Fields(arguments)[0], func(t *testing.T) {
			var output strings.Builder
			command := newRootCommand()
			command.SetArgs(append(strings.Fields("snapshot "+arguments+" --keys 2000 --overwrites 20000 --memory-limit 0 --timeout 3m"), "--cache", cacheDirectory, "--dagkv", binary))
			command.SetOut(&output)
			command.SetErr(t.Output())
			if err := command.ExecuteContext(t.Context()); err != nil || !strings.Contains(output.String(), expectedOutput) {
				t.Fatalf("error %v and output %s, expected %q", err, &output, expectedOutput)
			}
		})
	}
}
