package dagkv_test

import (
	"go/build"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const modulePath = "github.com/norvane/dagkv"

// readLayers returns the packages of each row of the table of layers in docs/architecture.md, top first.
func readLayers(t *testing.T) (layers [][]string) {
	t.Helper()
	text, err := os.ReadFile(filepath.Join("docs", "architecture.md"))
	requireNoError(t, err)
	for _, row := range regexp.MustCompile(`(?m)^\| \d+ \| (.+?) \|`).FindAllStringSubmatch(string(text), -1) {
		layers = append(layers, strings.Split(strings.ReplaceAll(row[1], "`", ""), ", "))
	}
	return layers
}

// getDirectory returns the directory of a package that the table names.
func getDirectory(name string) string {
	if name == "dagkv" {
		return "."
	}
	if _, err := os.Stat(filepath.Join("internal", name)); err == nil {
		return path.Join("internal", name)
	}
	return name
}

func TestImportsPointToLowerLayers(t *testing.T) {
	layers := readLayers(t)
	if len(layers) == 0 {
		t.Fatal("docs/architecture.md has no table of layers")
	}
	var lower []string
	for _, layer := range slices.Backward(layers) {
		for _, name := range layer {
			source, err := build.ImportDir(getDirectory(name), 0)
			requireNoError(t, err)
			for _, imported := range source.Imports {
				if strings.HasPrefix(imported, modulePath) && !slices.Contains(lower, imported) {
					t.Errorf("%s imports %s, which is not in a lower layer", name, imported)
				}
			}
		}
		for _, name := range layer {
			lower = append(lower, path.Join(modulePath, getDirectory(name)))
		}
	}
}
