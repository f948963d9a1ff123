package knownfault_test

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
)

const knownIssuesPath = "docs/known-issues.md"

var repository = os.DirFS("../../..")

// listTests returns the name of every Go test and case. Its value is true for a TestKnownFault test or an expected failure.
func listTests(t *testing.T) map[string]bool {
	t.Helper()
	testDeclaration := regexp.MustCompile(`(?m)^func (Test\w+)\(`)
	isKnownFault := map[string]bool{}
	err := fs.WalkDir(repository, ".", func(filePath string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		switch directory, name := path.Split(filePath); {
		case entry.IsDir() && name == ".git":
			return fs.SkipDir
		case strings.HasPrefix(directory, "cases/") && directory != "cases/lib/" && path.Ext(name) == ".py":
			caseName := strings.TrimSuffix(name, ".py")
			_, markerError := fs.Stat(repository, "cases/expected_failures/"+caseName)
			isKnownFault[caseName] = markerError == nil
		case directory == "cases/expected_failures/":
			if scripts, err := fs.Glob(repository, "cases/*/"+name+".py"); len(scripts) == 0 {
				t.Errorf("%s marks a case that does not exist: %v", filePath, err)
			}
		case strings.HasSuffix(name, "_test.go"):
			source, err := fs.ReadFile(repository, filePath)
			for _, match := range testDeclaration.FindAllStringSubmatch(string(source), -1) {
				isKnownFault[match[1]] = strings.HasPrefix(match[1], "TestKnownFault")
			}
			return err
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return isKnownFault
}

func TestKnownIssuesMatchTheirTests(t *testing.T) {
	text, err := fs.ReadFile(repository, knownIssuesPath)
	if err != nil {
		t.Fatal(err)
	}
	isKnownFault, hasRow := listTests(t), map[string]bool{}
	codeSpan := regexp.MustCompile("`([^`]+)`")
	for index, line := range strings.Split(string(text), "\n") {
		if !strings.HasPrefix(line, "| ") || strings.HasPrefix(line, "| Trigger |") {
			continue
		}
		cells := strings.Split(strings.Trim(line, "| "), " | ")
		if len(cells) != 4 {
			t.Errorf("%s:%d has %d cells, expected 4: trigger, effect, how to avoid it and test", knownIssuesPath, index+1, len(cells))
			continue
		}
		names := codeSpan.FindAllStringSubmatch(cells[3], -1)
		if len(names) == 0 && !strings.HasPrefix(cells[3], "None") {
			t.Errorf("%s:%d has the test %q, expected a name in backticks or None", knownIssuesPath, index+1, cells[3])
		}
		for _, match := range names {
			hasRow[match[1]] = true
			if _, exists := isKnownFault[match[1]]; !exists {
				t.Errorf("%s:%d names %s, which is neither a Go test nor a case", knownIssuesPath, index+1, match[1])
			}
		}
	}
	for name, needsRow := range isKnownFault {
		if needsRow && !hasRow[name] {
			t.Errorf("%s is an expected failure without a row in %s", name, knownIssuesPath)
		}
	}
}
