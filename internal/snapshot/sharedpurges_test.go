package snapshot

import (
	"errors"
	"testing"
)

// A version is absent on one side because of a purge that both sides merge during the download.
func TestPurgeDuringADownloadMarksNoFork(t *testing.T) {
	t.Parallel()
	for name, isCutDue := range map[string]func(*Download) bool{
		"selected samples": func(d *Download) bool { return len(d.samples) > 0 },
		"stored keys":      (*Download).hasKeys,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			relay := openFounder(t, "relay")
			relay.writeKeys(1, false, 100)
			tablet := relay.clone("tablet")
			tablet.writeKeys(purgeTestKeyCount, false, 150)
			tablet.pruneBelow(tablet.View().End)
			relay.writeKeys(2, false, 200)
			d := tablet.startDownload()
			c := relay.openSender().connect(d)
			c.onChunk = func(*Chunk) error {
				if isCutDue(d) {
					return errDisconnected
				}
				return nil
			}
			if err := c.run(); !errors.Is(err, errDisconnected) {
				t.Fatalf("the first connection ended with %v, expected %v", err, errDisconnected)
			}
			relay.writeKeys(1, true, 300)
			relay.purgeAll()
			relay.collectAll()
			tablet.pull(relay)
			relay.writeKeys(purgeTestKeyCount-1, false, 400)
			requireNoError(t, relay.openSender().connect(d).run())
			if tablet.install(d); len(tablet.View().Forks) > 0 {
				t.Errorf("the forks are %v, expected none", tablet.View().Forks)
			}
		})
	}
}
