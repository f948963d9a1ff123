// Package longtest keeps the tests of tests.txt out of a plain `go test`. The build tag "long" includes them, and so does -run.
package longtest

import (
	_ "embed"
	"flag"
	"strings"
	"testing"
)

//go:embed tests.txt
var testList string

func listNames() (names []string) {
	for line := range strings.Lines(testList) {
		if name := strings.TrimSpace(line); name != "" && !strings.HasPrefix(name, "#") {
			names = append(names, name)
		}
	}
	return names
}

// Run is the body of TestMain in a package with long tests.
func Run(m *testing.M) {
	flag.Parse()
	skipPattern, runPattern := flag.Lookup("test.skip").Value, flag.Lookup("test.run").Value
	if !isEnabled && runPattern.String() == "" && skipPattern.String() == "" {
		_ = skipPattern.Set("^(" + strings.Join(listNames(), "|") + ")$") // A string flag accepts every value.
	}
	m.Run()
}
