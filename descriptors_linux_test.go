package dagkv_test

import (
	"errors"
	"syscall"
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/httpapitest"
)

// The limit applies to the whole process, so this test is not parallel.
func TestOpenFileLimitIsNotReportedAsDamage(t *testing.T) {
	node, value := httpapitest.StartServer(t, httpapitest.Config{}).Node, string(makeRandomBytes(1, dagkv.MaxValueBytes))
	putValue(t, node, "key", value)
	var original syscall.Rlimit
	requireNoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original))
	requireNoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: original.Max}))
	_, getError := node.Get(t.Context(), "key")
	_, verifyError := node.Verify(t.Context())
	requireNoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original))
	for _, err := range []error{getError, verifyError} {
		if !errors.Is(err, syscall.EMFILE) || !errors.Is(err, dagkv.ErrBusy) || errors.Is(err, dagkv.ErrDamaged) {
			t.Errorf("error = %v, expected EMFILE and ErrBusy, and not ErrDamaged", err)
		}
	}
	requireValue(t, node, "key", value)
}
