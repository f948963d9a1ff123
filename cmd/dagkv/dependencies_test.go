package main

import (
	"os/exec"
	"path"
	"slices"
	"strings"
	"testing"
)

func TestBinaryLinksOnlyTheDemosPartOfTheTestKit(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", ".").Output()
	if err != nil {
		t.Fatal(err)
	}
	demoPackages := []string{"linkproxy", "nodeprocess"}
	for dependency := range strings.FieldsSeq(string(output)) {
		if dependency == "testing" || strings.Contains(dependency, "/internal/testkit/") && !slices.Contains(demoPackages, path.Base(dependency)) {
			t.Errorf("cmd/dagkv links %s, expected no test package but %v", dependency, demoPackages)
		}
	}
}
