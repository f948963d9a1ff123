package files

import (
	"syscall"
	"testing"
)

func TestExchangesOnOneDiskShareItsFreeBytes(t *testing.T) {
	network := newTestNetwork(t, 1)
	var claims Claims
	content, first, second := network.makeContent(600), network.addNode("first"), network.addNode("second")
	release := first.ShareClaims(&claims)
	second.ShareClaims(&claims)
	second.store.admit = func(byteCount int64) error {
		if byteCount > 1000 {
			return syscall.ENOSPC
		}
		return nil
	}
	expectAdmission := func(expected bool) {
		t.Helper()
		download := second.fetch(content)
		if err := download.GetStatus().Err; (err == nil) != expected {
			t.Errorf("the admission has returned %v", err)
		}
		requireNoError(t, download.Close())
	}
	download := first.fetch(content)
	expectAdmission(false)
	requireNoError(t, download.Close())
	expectAdmission(true)
	first.fetch(content)
	release()
	expectAdmission(true)
}
