package main

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
)

func TestDocumentedTestsAndScenariosExist(t *testing.T) {
	declarationPattern := regexp.MustCompile(`(?m)^func (\w+)\(`)
	referencePattern := regexp.MustCompile("`((?:Test|Fuzz)[A-Z]\\w*|quick/[a-z-]+)`|scenarios/([a-z0-9/-]+)\\.yaml")
	repository, isDeclared, fileByReference := os.DirFS("../.."), map[string]bool{}, map[string]string{}
	err := fs.WalkDir(repository, ".", func(name string, _ fs.DirEntry, err error) error {
		if scenarioFile, isScenario := strings.CutPrefix(name, "scenarios/"); isScenario {
			isDeclared[strings.TrimSuffix(scenarioFile, ".yaml")] = true
		}
		// The journal describes the code at the time of each entry, so it may name tests that were deleted since.
		isDocument := path.Ext(name) == ".md" && !strings.HasPrefix(name, "journal/")
		if err != nil || !isDocument && !strings.HasSuffix(name, "_test.go") {
			return err
		}
		content, err := fs.ReadFile(repository, name)
		if isDocument {
			for _, match := range referencePattern.FindAllStringSubmatch(string(content), -1) {
				fileByReference[match[1]+match[2]] = name
			}
			return err
		}
		for _, match := range declarationPattern.FindAllStringSubmatch(string(content), -1) {
			isDeclared[match[1]] = true
		}
		return err
	})
	if err != nil || len(fileByReference) == 0 {
		t.Fatalf("found %d references, error %v", len(fileByReference), err)
	}
	for reference, file := range fileByReference {
		if !isDeclared[reference] {
			t.Errorf("%s names %s, which does not exist", file, reference)
		}
	}
}
