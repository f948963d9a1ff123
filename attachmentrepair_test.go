package dagkv_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/files"
	"github.com/norvane/dagkv/internal/identity"
)

func (f *testFleet) getDuplicatePath(name string, content []byte) string {
	return filepath.Join(f.options[name].DataDirectory, "attachments", "duplicates", files.ComputeRef(content).String())
}

func expectVerifyProblem(t *testing.T, node *dagkv.Node, expected string) {
	t.Helper()
	if report, err := node.Verify(t.Context()); err != nil || report.OK != (expected == "") || !strings.Contains(strings.Join(report.Problems, "\n"), expected) {
		t.Fatalf("Verify = %+v, %v; expected the problem %q", report, err, expected)
	}
}

func TestPinnedAttachmentSurvivesTheLossOfOneCopy(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	tablet, photo := fleet.openReady("tablet", identity.RoleTablet, relay), makePhoto(1, 200_000)
	requireNoError(t, tablet.SetSyncMode(dagkv.SyncOff))
	putPhoto(t, tablet, "photo", photo)
	fleet.damagePhoto("tablet", photo, 100_000)
	expectPhoto(t, tablet, "photo", photo)
	// The pass that ends a verification has written the second copy again.
	expectVerifyProblem(t, tablet, "")
	requireNoError(t, os.Truncate(fleet.getDuplicatePath("tablet", photo), 1000))
	expectVerifyProblem(t, tablet, "damaged")
	requireNoError(t, os.Remove(fleet.findPhoto("tablet", photo)))
	requireNoError(t, tablet.Backup(t.Context(), io.Discard))
	expectVerifyProblem(t, tablet, "")
	requireNoError(t, errors.Join(tablet.Close(), os.RemoveAll(filepath.Dir(fleet.findPhoto("tablet", photo)))))

	tablet = fleet.open("tablet", identity.RoleTablet, relay)
	requireNoError(t, errors.Join(tablet.WaitUntilCurrent(newTestContext(t)), tablet.Close()))
	expectPhoto(t, relay, "photo", photo)
	_, err := os.Stat(fleet.getDuplicatePath("tablet", photo))
	requireErrorIs(t, err, os.ErrNotExist)
}

func TestRelayReportsDamagedAndLostAttachmentsUntilTheirKeysAreDeleted(t *testing.T) {
	fleet := newTestFleet(t)
	relay, damaged, lost := fleet.openReady("relay", identity.RoleRelay), makePhoto(1, 200_000), makePhoto(2, 200_000)
	putPhoto(t, relay, "damaged", damaged)
	putPhoto(t, relay, "lost", lost)
	// A file that is absent at the first scan would fail the backups.
	expectVerifyProblem(t, relay, "")
	putValue(t, relay, "on its way", `"dagkv-attachment:`+files.ComputeRef([]byte("absent")).String()+`"`)
	expectVerifyProblem(t, relay, "")
	requireNoError(t, relay.Backup(t.Context(), io.Discard))

	fleet.damagePhoto("relay", damaged, 100_000)
	requireErrorIs(t, relay.Backup(t.Context(), io.Discard), files.ErrDamaged)
	requireNoError(t, errors.Join(relay.Close(), os.Remove(fleet.findPhoto("relay", lost))))
	relay = fleet.open("relay", identity.RoleRelay)
	waitUntil(t, "the status has the damage and the loss", func() bool {
		status := relay.Status()
		return status.DamagedAttachments == 1 && status.LostAttachments == 1 && status.MissingAttachments == 2
	})
	applyOperations(t, relay, dagkv.Operation{Key: "damaged", Delete: true})
	expectVerifyProblem(t, relay, files.ComputeRef(lost).String()+" is lost")
	requireErrorIs(t, relay.Backup(t.Context(), io.Discard), files.ErrDamaged)

	putPhoto(t, relay, "lost", lost)
	requireNoError(t, relay.Backup(t.Context(), io.Discard))
	if status := relay.Status(); status.DamagedAttachments != 0 || status.LostAttachments != 0 || status.MissingAttachments != 1 {
		t.Errorf("%d attachments are damaged, %d lost and %d missing, expected only 1 missing", status.DamagedAttachments, status.LostAttachments, status.MissingAttachments)
	}
}

func TestSoleRelayRepairsAttachmentsFromATablet(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	tablet, damaged, lost := fleet.openReady("tablet", identity.RoleTablet, relay), makePhoto(1, 200_000), makePhoto(2, 200_000)
	putPhoto(t, tablet, "damaged", damaged)
	putPhoto(t, tablet, "lost", lost)
	requireNoError(t, tablet.WaitUntilCurrent(newTestContext(t)))
	expectVerifyProblem(t, relay, "")
	fleet.damagePhoto("relay", damaged, 100_000)
	requireNoError(t, os.Remove(fleet.findPhoto("relay", lost)))
	expectVerifyProblem(t, relay, "damaged")
	waitUntil(t, "the repair", func() bool { return relay.Status().DamagedAttachments+relay.Status().MissingAttachments == 0 })
	requireNoError(t, tablet.Close())
	expectPhoto(t, relay, "damaged", damaged)
	expectPhoto(t, relay, "lost", lost)
}

func TestNewRelayFetchesDeletedAttachments(t *testing.T) {
	fleet := newTestFleet(t)
	first, photo := fleet.openReady("relay-1", identity.RoleRelay), makePhoto(1, 200_000)
	putPhoto(t, first, "photo", photo)
	applyOperations(t, first, dagkv.Operation{Key: "photo", Delete: true})
	expectVerifyProblem(t, first, "")
	fleet.open("relay-2", identity.RoleRelay, first)
	fleet.waitForPhoto("relay-2", photo, true)
}

func TestBackupWaitsForTheAttachmentsOfAConnectedRelay(t *testing.T) {
	fleet := newTestFleet(t)
	first, photo := fleet.openReady("relay-1", identity.RoleRelay), makePhoto(1, 200_000)
	second := fleet.openReady("relay-2", identity.RoleRelay, first)
	// The relay cannot store the content while a directory has the name of its partial file.
	obstacle := filepath.Join(fleet.options["relay-2"].DataDirectory, "pinned", files.ComputeRef(photo).String()+".part")
	requireNoError(t, os.MkdirAll(obstacle, 0o700))
	putPhoto(t, first, "photo", photo)
	waitForKey(t, second, "photo")
	// The verification makes the relay read the reference.
	expectVerifyProblem(t, second, "")
	expectTimeout(t, func(ctx context.Context) error { return second.Backup(ctx, io.Discard) })
	var archive bytes.Buffer
	requireNoError(t, errors.Join(os.Remove(obstacle), second.Backup(newTestContext(t), &archive)))
	if !bytes.Contains(archive.Bytes(), photo) {
		t.Error("the backup lacks the attachment")
	}
}

func TestBackupNamesTheKeysOfALostAttachment(t *testing.T) {
	fleet := newTestFleet(t)
	relay, lost := fleet.openReady("relay", identity.RoleRelay), makePhoto(1, 200_000)
	putPhoto(t, relay, "intact", makePhoto(2, 200_000))
	putPhoto(t, relay, "photos/1", lost)
	putValue(t, relay, "orders/1", `{"photo":"dagkv-attachment:`+files.ComputeRef(lost).String()+`"}`)
	expectVerifyProblem(t, relay, "")
	requireNoError(t, os.Remove(fleet.findPhoto("relay", lost)))
	const expected = `(2 of 2): ["orders/1" "photos/1"]`
	if err := relay.Backup(t.Context(), io.Discard); !errors.Is(err, dagkv.ErrDamaged) || !strings.HasSuffix(err.Error(), expected) {
		t.Fatalf("Backup = %v, expected ErrDamaged with the keys %s", err, expected)
	}
	applyOperations(t, relay, dagkv.Operation{Key: "photos/1", Delete: true})
	putValue(t, relay, "orders/1", "{}")
	takeBackup(t, relay)
}
