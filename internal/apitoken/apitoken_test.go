package apitoken

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/control"
	"github.com/norvane/dagkv/internal/fileutil"
)

func createToken(t *testing.T, store *Store, name string) string {
	t.Helper()
	secret, err := store.Create(Token{Name: name, Access: AccessRead})
	if err != nil {
		t.Fatal(err)
	}
	return secret
}

func expectAuthentication(t *testing.T, store *Store, secret string, expected error) {
	t.Helper()
	for _, candidate := range []string{secret, DeriveViewSecret(secret)} {
		if authorization, err := store.Authenticate(candidate); !errors.Is(err, expected) || err == nil && authorization.IsView == (candidate == secret) {
			t.Errorf("Authenticate = %+v, %v, expected the error %v", authorization, err, expected)
		}
	}
}

func TestTokensAndRevocationsSurviveAPowerLoss(t *testing.T) {
	disk := vfs.NewCrashableMem()
	store := NewStore(disk, "control")
	kept, revoked := createToken(t, store, "kept"), createToken(t, store, "revoked")
	if err := store.Revoke("revoked"); err != nil {
		t.Fatal(err)
	}
	restarted := NewStore(disk.CrashClone(vfs.CrashCloneCfg{}), "control")
	expectAuthentication(t, restarted, kept, nil)
	expectAuthentication(t, restarted, revoked, ErrUnknown)
	for _, path := range control.ListPaths(disk, "control", RecordName) {
		if content, err := fileutil.ReadFile(disk, path); err != nil || bytes.Contains(content, []byte(kept)) || bytes.Contains(content, []byte(DeriveViewSecret(kept))) {
			t.Errorf("%s has a secret, or the error %v", path, err)
		}
	}
}

func TestFailedRevocationRefusesTheTokenAndCanBeRepeated(t *testing.T) {
	disk, failures := vfs.NewMem(), &errorfs.Toggle{Injector: errorfs.ErrInjected}
	store := NewStore(errorfs.Wrap(disk, failures), "control")
	secret := createToken(t, store, "app")
	failures.On()
	if err := store.Revoke("app"); err == nil {
		t.Fatal("Revoke has succeeded on a failing disk")
	}
	expectAuthentication(t, store, secret, ErrUnknown)
	failures.Off()
	if err := store.Revoke("app"); err != nil {
		t.Fatal(err)
	}
	expectAuthentication(t, NewStore(disk, "control"), secret, ErrUnknown)
}

func TestReadErrorDiscardsNoToken(t *testing.T) {
	disk, failures := vfs.NewMem(), &errorfs.Toggle{Injector: errorfs.ErrInjected}
	secret := createToken(t, NewStore(disk, "control"), "app")
	store := NewStore(errorfs.Wrap(disk, failures), "control")
	failures.On()
	expectAuthentication(t, store, secret, errorfs.ErrInjected)
	failures.Off()
	expectAuthentication(t, store, secret, nil)
}
