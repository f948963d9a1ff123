// Package identitytest creates fleets and credentials for tests.
package identitytest

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/identity"
)

// Fleet is a CA in a temporary directory.
type Fleet struct {
	// Directory is the argument for identity.OpenFleet and "dagkv fleet".
	Directory string
	authority *identity.Fleet
}

// NewFleet creates a CA that is deleted when the test ends.
func NewFleet(t testing.TB) *Fleet {
	t.Helper()
	directory := t.TempDir()
	if err := identity.InitFleet(directory); err != nil {
		t.Fatal(err)
	}
	authority, err := identity.OpenFleet(directory)
	if err != nil {
		t.Fatal(err)
	}
	return &Fleet{Directory: directory, authority: authority}
}

// Enroll writes a credentials file and returns its path.
func (f *Fleet) Enroll(t testing.TB, name string, role identity.Role) string {
	t.Helper()
	return f.EnrollAt(t, name, role, time.Now())
}

// EnrollAt is Enroll with an explicit enrolment time.
func (f *Fleet) EnrollAt(t testing.TB, name string, role identity.Role, now time.Time) string {
	t.Helper()
	data, err := f.authority.EnrollAt(name, role, now)
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), "credentials.pem")
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// Revoke returns a signed revocation of name.
func (f *Fleet) Revoke(t testing.TB, name string) []byte {
	t.Helper()
	revocation, err := f.authority.Revoke(name)
	if err != nil {
		t.Fatal(err)
	}
	return revocation
}

// LoadCredentials loads the file at path, or fails the test.
func LoadCredentials(t testing.TB, path string) *identity.Credentials {
	t.Helper()
	credentials, err := identity.LoadCredentials(path)
	if err != nil {
		t.Fatal(err)
	}
	return credentials
}
