// Package knownfault marks the tests that show the bugs of docs/known-issues.md.
package knownfault

import "testing"

// ExpectFailure skips the test while its fault shows. Once it does not, the test must assert isCorrect instead.
func ExpectFailure(t *testing.T, isCorrect bool, fault string) {
	t.Helper()
	if isCorrect {
		t.Fatalf("the known fault no longer shows, so replace ExpectFailure with an assertion: %s", fault)
	}
	t.Skip("expected failure: " + fault)
}
