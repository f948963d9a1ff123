package dagkv_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"testing/iotest"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/files"
	"github.com/norvane/dagkv/internal/identity"
)

func makePhoto(seed byte, size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(content)
	return content
}

func putPhoto(t *testing.T, node *dagkv.Node, key string, content []byte) {
	t.Helper()
	_, err := node.PutAttachment(t.Context(), key, bytes.NewReader(content))
	requireNoError(t, err)
}

func expectPhoto(t *testing.T, node *dagkv.Node, key string, expected []byte) {
	t.Helper()
	waitForKey(t, node, key)
	var reader io.ReadSeekCloser
	waitUntil(t, "a peer has "+key, func() bool {
		var err error
		if reader, err = node.OpenAttachment(newTestContext(t), key); !errors.Is(err, dagkv.ErrUnavailable) {
			requireNoError(t, err)
		}
		return err == nil
	})
	defer reader.Close()
	if content, err := io.ReadAll(reader); err != nil || !bytes.Equal(content, expected) {
		t.Fatalf("%s has %d other bytes (%v) in place of the %d of %s", node.Status().Name, len(content), err, len(expected), key)
	}
}

// findPhoto returns the path of the complete file in any dataset of a node, or "".
func (f *testFleet) findPhoto(name string, content []byte) string {
	for _, pattern := range []string{"pinned", "attachments", "datasets/*/pinned", "datasets/*/attachments"} {
		if paths, _ := filepath.Glob(filepath.Join(f.options[name].DataDirectory, pattern, files.ComputeRef(content).String())); len(paths) > 0 {
			return paths[0]
		}
	}
	return ""
}

func (f *testFleet) waitForPhoto(name string, content []byte, isExpected bool) {
	f.t.Helper()
	waitUntil(f.t, fmt.Sprintf("%s stores the file: %v", name, isExpected), func() bool { return (f.findPhoto(name, content) != "") == isExpected })
}

func (f *testFleet) damagePhoto(name string, content []byte, offset int64) {
	f.t.Helper()
	file, err := os.OpenFile(f.findPhoto(name, content), os.O_WRONLY, 0)
	requireNoError(f.t, err)
	_, err = file.WriteAt([]byte{content[offset] ^ 1}, offset)
	requireNoError(f.t, errors.Join(err, file.Close()))
}

func waitForPinnedBytes(t *testing.T, node *dagkv.Node, pinnedBytes, unreplicatedBytes int64) {
	t.Helper()
	waitUntil(t, fmt.Sprintf("%s has %d pinned and %d unreplicated bytes", node.Status().Name, pinnedBytes, unreplicatedBytes), func() bool {
		status := node.Status()
		return status.PinnedAttachmentBytes == pinnedBytes && status.UnreplicatedAttachmentBytes == unreplicatedBytes
	})
}

// expectTimeout can only pass by mistake on a slow machine.
func expectTimeout(t *testing.T, wait func(context.Context) error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 1500*time.Millisecond)
	defer cancel()
	requireErrorIs(t, wait(ctx), context.DeadlineExceeded)
}

func TestAttachmentReachesEveryRelayAndOtherTabletsOnDemand(t *testing.T) {
	fleet := newTestFleet(t)
	first := fleet.openReady("relay-1", identity.RoleRelay)
	second := fleet.openReady("relay-2", identity.RoleRelay, first)
	third := fleet.openReady("relay-3", identity.RoleRelay, second)
	writer, reader := fleet.openReady("writer", identity.RoleTablet, first), fleet.openReady("reader", identity.RoleTablet, third)
	photo := makePhoto(1, 2_500_000)
	putPhoto(t, writer, "photo", photo)
	putPhoto(t, writer, "empty", nil)
	requireNoError(t, writer.WaitForAttachment(newTestContext(t), "photo"))
	if fleet.findPhoto("relay-1", photo) == "" {
		t.Fatal("the wait has ended before the relay had the content")
	}
	fleet.waitForPhoto("relay-3", photo, true)
	for _, node := range []*dagkv.Node{writer, first, second, third} {
		waitForPinnedBytes(t, node, 0, 0)
	}
	waitForKey(t, reader, "empty")
	if receivedBytes := reader.Status().Counters.BytesReceived; receivedBytes > 1_000_000 {
		t.Errorf("the reader has received %d bytes unasked", receivedBytes)
	}
	requireNoError(t, reader.SetSyncMode(dagkv.SyncOff))
	_, err := reader.OpenAttachment(t.Context(), "photo")
	requireErrorIs(t, err, dagkv.ErrUnavailable)
	expectPhoto(t, reader, "empty", nil)
	requireNoError(t, reader.SetSyncMode(dagkv.SyncFull))
	expectPhoto(t, reader, "photo", photo)
	requireNoError(t, reader.Close())
	content, err := fleet.open("reader", identity.RoleTablet).OpenAttachment(t.Context(), "photo")
	requireNoError(t, err)
	defer content.Close()
	_, err = content.Seek(-70_000, io.SeekEnd)
	requireNoError(t, err)
	if tail, err := io.ReadAll(content); err != nil || !bytes.Equal(tail, photo[len(photo)-70_000:]) {
		t.Errorf("the cached tail is wrong (%v)", err)
	}
}

func TestAttachmentStaysPinnedUntilTwoRelaysHaveIt(t *testing.T) {
	fleet := newTestFleet(t)
	first := fleet.openReady("relay-1", identity.RoleRelay)
	second := fleet.openReady("relay-2", identity.RoleRelay, first)
	tablet := fleet.openReady("tablet", identity.RoleTablet, first)
	requireNoError(t, errors.Join(second.WaitUntilCurrent(newTestContext(t)), second.Close(), tablet.SetSyncMode(dagkv.SyncOff)))
	photo := makePhoto(1, 300_000)
	putPhoto(t, tablet, "photo", photo)
	requireNoError(t, tablet.Close())
	tablet = fleet.open("tablet", identity.RoleTablet)
	waitForPinnedBytes(t, tablet, 300_000, 300_000)
	expectPhoto(t, tablet, "photo", photo)
	requireNoError(t, tablet.Close())

	tablet = fleet.open("tablet", identity.RoleTablet, first)
	requireNoError(t, tablet.WaitForAttachment(newTestContext(t), "photo"))
	waitForPinnedBytes(t, tablet, 300_000, 0)
	waitForPinnedBytes(t, first, 300_000, 300_000)
	expectTimeout(t, tablet.WaitUntilCurrent)

	// The relay that has confirmed the content is destroyed.
	requireNoError(t, errors.Join(first.Close(), tablet.Close(), os.RemoveAll(fleet.options["relay-1"].DataDirectory)))
	second = fleet.open("relay-2", identity.RoleRelay)
	tablet = fleet.open("tablet", identity.RoleTablet, second)
	fleet.waitForPhoto("relay-2", photo, true)
	waitForPinnedBytes(t, tablet, 300_000, 0)
	requireNoError(t, tablet.Close())
	first = fleet.open("relay-1", identity.RoleRelay, second)
	tablet = fleet.open("tablet", identity.RoleTablet, second, first)
	requireNoError(t, errors.Join(tablet.WaitUntilCurrent(newTestContext(t)), first.WaitUntilCurrent(newTestContext(t))))
	if tablet.Status().PinnedAttachmentBytes > 0 || fleet.findPhoto("relay-1", photo) == "" {
		t.Error("the waits have ended before the second copy")
	}
}

func TestNewRelayIsCurrentOnlyWithAllAttachments(t *testing.T) {
	fleet := newTestFleet(t)
	first := fleet.openReady("relay-1", identity.RoleRelay)
	for i := range byte(40) {
		putPhoto(t, first, fmt.Sprint("photos/", i), makePhoto(i, 100_000))
	}
	// A reference within a document counts too.
	requireNoError(t, first.WriteAttachment(t.Context(), bytes.NewReader(makePhoto(40, 100_000)), func(reference []byte) error {
		_, err := first.Apply(t.Context(), []dagkv.Operation{{Key: "order", Patch: fmt.Appendf(nil, `{"photo":%s}`, reference)}})
		return err
	}))
	requireNoError(t, first.WaitForAttachment(newTestContext(t), "photos/0"))
	requireNoError(t, fleet.open("relay-2", identity.RoleRelay, first).WaitUntilCurrent(newTestContext(t)))
	for i := range byte(41) {
		if fleet.findPhoto("relay-2", makePhoto(i, 100_000)) == "" {
			t.Fatalf("the new relay lacks the file %d", i)
		}
	}
}

func TestWipedSoleRelayTakesAttachmentsFromCaches(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	tablet, photo := fleet.openReady("tablet", identity.RoleTablet, relay), makePhoto(1, 200_000)
	putPhoto(t, tablet, "photo", photo)
	requireNoError(t, errors.Join(tablet.WaitUntilCurrent(newTestContext(t)), relay.Close(), os.RemoveAll(fleet.options["relay"].DataDirectory)))
	waitForPinnedBytes(t, tablet, 0, 0)
	fleet.open("relay", identity.RoleRelay, tablet)
	fleet.waitForPhoto("relay", photo, true)
}

func TestRefusedAttachmentsLeaveNothing(t *testing.T) {
	fleet := newTestFleet(t)
	tablet, kept := fleet.openReady("tablet", identity.RoleTablet), makePhoto(1, 1000)
	putPhoto(t, tablet, "photo", kept)
	for _, content := range [][]byte{kept, makePhoto(2, 2000)} {
		requireErrorIs(t, tablet.WriteAttachment(t.Context(), bytes.NewReader(content), func(reference []byte) error {
			_, err := tablet.Apply(t.Context(), []dagkv.Operation{{Key: "photo", Value: reference, IfAbsent: true}})
			return err
		}), dagkv.ErrConditionFailed)
	}
	_, err := tablet.PutAttachment(t.Context(), "cut", io.MultiReader(bytes.NewReader(kept), iotest.ErrReader(io.ErrUnexpectedEOF)))
	requireErrorIs(t, err, io.ErrUnexpectedEOF)
	_, err = tablet.PutAttachment(t.Context(), "endless", rand.NewChaCha8([32]byte{}))
	requireErrorIs(t, err, dagkv.ErrTooLarge)
	putValue(t, tablet, "plain", "value")
	for key, expected := range map[string]error{"plain": dagkv.ErrInvalid, "cut": dagkv.ErrNotFound} {
		_, err = tablet.OpenAttachment(t.Context(), key)
		requireErrorIs(t, err, expected)
	}
	waitForPinnedBytes(t, tablet, 1000, 1000)
	if entries, err := os.ReadDir(filepath.Dir(fleet.findPhoto("tablet", kept))); err != nil || len(entries) != 1 {
		t.Errorf("the pinned files are %v (%v)", entries, err)
	}
	expectPhoto(t, tablet, "photo", kept)
}

func TestRetentionErasesOnlyUnreferencedAttachments(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.configure = func(options *dagkv.Options) { options.RetentionAge = time.Second }
	relay := fleet.openReady("relay", identity.RoleRelay)
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	deleted, copied, loser, winner := makePhoto(1, 100_000), makePhoto(2, 100_000), makePhoto(3, 100_000), makePhoto(4, 100_000)
	requireNoError(t, tablet.SetSyncMode(dagkv.SyncOff))
	putPhoto(t, tablet, "conflict", loser)
	putPhoto(t, relay, "conflict", winner)
	putPhoto(t, tablet, "deleted", deleted)
	putPhoto(t, tablet, "moved", copied)
	requireNoError(t, errors.Join(tablet.SetSyncMode(dagkv.SyncFull), tablet.WaitUntilCurrent(newTestContext(t))))
	record, err := tablet.Get(t.Context(), "moved")
	requireNoError(t, err)
	applyOperations(t, tablet, dagkv.Operation{Key: "deleted", Delete: true}, dagkv.Operation{Key: "moved", Delete: true}, dagkv.Operation{Key: "copy", Value: record.Value})
	for _, name := range []string{"relay", "tablet"} {
		fleet.waitForPhoto(name, deleted, false)
		if fleet.findPhoto(name, copied) == "" || fleet.findPhoto(name, loser) == "" || fleet.findPhoto("relay", winner) == "" {
			t.Errorf("%s has collected a referenced file", name)
		}
	}
}

func TestDamagedAttachmentsAreReportedAndRepaired(t *testing.T) {
	fleet := newTestFleet(t)
	first := fleet.openReady("relay-1", identity.RoleRelay)
	second := fleet.openReady("relay-2", identity.RoleRelay, first)
	tablet, photo := fleet.openReady("tablet", identity.RoleTablet, first), makePhoto(1, 500_000)
	putPhoto(t, tablet, "photo", photo)
	requireNoError(t, errors.Join(tablet.WaitUntilCurrent(newTestContext(t)), second.WaitUntilCurrent(newTestContext(t))))
	waitForPinnedBytes(t, second, 0, 0)
	fleet.damagePhoto("tablet", photo, 100)
	expectPhoto(t, tablet, "photo", photo)

	fleet.damagePhoto("relay-1", photo, 300_000)
	if report, err := first.Verify(t.Context()); err != nil || report.OK {
		t.Fatalf("Verify = %+v, %v", report, err)
	}
	waitUntil(t, "the repair", func() bool { return first.Status().DamagedAttachments == 0 })
	if report, err := first.Verify(t.Context()); err != nil || !report.OK || report.CheckedAttachments != 1 {
		t.Fatalf("Verify = %+v, %v", report, err)
	}

	// Both copies on the tablet are damaged. That delays no other file, and the file stays pinned until its key is deleted.
	lost := makePhoto(2, 200_000)
	requireNoError(t, tablet.SetSyncMode(dagkv.SyncOff))
	putPhoto(t, tablet, "lost", lost)
	fleet.damagePhoto("tablet", lost, 100_000)
	requireNoError(t, os.Truncate(fleet.getDuplicatePath("tablet", lost), 100_000))
	putPhoto(t, tablet, "later", makePhoto(3, 1000))
	requireNoError(t, errors.Join(tablet.SetSyncMode(dagkv.SyncFull), tablet.WaitForAttachment(newTestContext(t), "later")))
	waitUntil(t, "the damage is found", func() bool { return tablet.Status().DamagedAttachments == 1 })
	waitForPinnedBytes(t, tablet, 200_000, 200_000)
	applyOperations(t, tablet, dagkv.Operation{Key: "lost", Delete: true})
	requireNoError(t, tablet.WaitUntilCurrent(newTestContext(t)))
}

func TestBackupsHaveAttachments(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	tablet, uploaded, pinned := fleet.openReady("tablet", identity.RoleTablet, relay), makePhoto(1, 200_000), makePhoto(2, 200_000)
	putPhoto(t, tablet, "uploaded", uploaded)
	requireNoError(t, errors.Join(tablet.WaitUntilCurrent(newTestContext(t)), tablet.SetSyncMode(dagkv.SyncOff)))
	putPhoto(t, tablet, "pinned", pinned)
	for name, node := range map[string]*dagkv.Node{"relay": relay, "tablet": tablet} {
		var archive bytes.Buffer
		directory := fleet.options[name].DataDirectory
		requireNoError(t, errors.Join(node.Backup(t.Context(), &archive), node.Close(), os.RemoveAll(directory), dagkv.Restore(directory, &archive)))
	}
	if fleet.findPhoto("relay", uploaded) == "" || fleet.findPhoto("tablet", uploaded) != "" {
		t.Error("only the relay's backup must have an unpinned file")
	}
	relay = fleet.open("relay", identity.RoleRelay)
	requireNoError(t, fleet.open("tablet", identity.RoleTablet, relay).WaitUntilCurrent(newTestContext(t)))
	if fleet.findPhoto("relay", pinned) == "" {
		t.Error("the restored tablet has not uploaded its pinned file")
	}
}

func TestLeavingHandsOverAttachments(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.configure = func(options *dagkv.Options) { options.DisableDiscovery = false }
	seed := fleet.openReady("seed", identity.RoleRelay)
	old := fleet.openReady("old", identity.RoleRelay, seed)
	fleet.createDataset("north", old)
	tablet, north := fleet.openGranted("tablet", "north", seed)
	photo := makePhoto(1, 3_000_000)
	requireNoError(t, tablet.SetSyncMode(dagkv.SyncOff))
	putPhoto(t, north, "photo", photo)
	requireNoError(t, errors.Join(tablet.AddStatement(fleet.signGrants(makeGrant("tablet"))), tablet.SetSyncMode(dagkv.SyncFull)))
	fleet.waitForErasure("tablet", "north")
	if fleet.findPhoto("old", photo) == "" || fleet.findPhoto("seed", photo) != "" {
		t.Fatal("only the dataset's relay must have the file")
	}
	seedNorth := fleet.createDataset("north", seed)
	fleet.waitForErasure("old", "north")
	expectPhoto(t, seedNorth, "photo", photo)
}

func TestForwardCopiesAttachments(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	north, early, late := fleet.createDataset("north", relay), makePhoto(1, 200_000), makePhoto(2, 200_000)
	putPhoto(t, relay, "north/early", early)
	putValue(t, relay, "north/late", `"dagkv-attachment:`+files.ComputeRef(late).String()+`"`)
	var lastError error
	for _, lastError = range relay.Forward(newTestContext(t), dagkv.ForwardOptions{Prefix: "north/", To: "north"}) { //nolint:revive // Only the end counts.
	}
	requireErrorIs(t, lastError, dagkv.ErrUnavailable)
	expectPhoto(t, north, "north/early", early)
	_, err := north.OpenAttachment(t.Context(), "north/late")
	requireErrorIs(t, err, dagkv.ErrUnavailable)
	requireValue(t, north, "north/late", `"dagkv-attachment:`+files.ComputeRef(late).String()+`"`)
	for progress, err := range relay.Forward(newTestContext(t), dagkv.ForwardOptions{Prefix: "north/", To: "north", Follow: true}) {
		if requireNoError(t, err); progress.IsCopied {
			break
		}
		putPhoto(t, relay, "other", late)
	}
	expectPhoto(t, north, "north/late", late)
}

func TestPinnedAttachmentSurvivesARetiredStore(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.configure = enableSmallSnapshots
	relay := fleet.openReady("relay", identity.RoleRelay)
	overwriteKeys(t, relay, 1, 200, 10_000)
	tablet, photo := fleet.openReady("tablet", identity.RoleTablet, relay), makePhoto(1, 200_000)
	requireNoError(t, tablet.SetSyncMode(dagkv.SyncOff))
	putPhoto(t, tablet, "photo", photo)
	requireNoError(t, errors.Join(tablet.Close(), os.RemoveAll(filepath.Join(fleet.options["tablet"].DataDirectory, "index"))))
	tablet = fleet.open("tablet", identity.RoleTablet, relay)
	requireNoError(t, errors.Join(tablet.WaitUntilCurrent(newTestContext(t)), tablet.Close()))
	if stores, _ := filepath.Glob(filepath.Join(fleet.options["tablet"].DataDirectory, "store-*")); len(stores) == 0 {
		t.Fatal("the tablet has not retired its store")
	}
	expectPhoto(t, relay, "photo", photo)
}

func TestFleetViewCountsUnreplicatedAttachments(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	tablet, photo := fleet.openReady("tablet", identity.RoleTablet, relay), makePhoto(1, 300_000)
	// The relay cannot store the content while a directory has the name of its partial file.
	obstacle := filepath.Join(fleet.options["relay"].DataDirectory, "pinned", files.ComputeRef(photo).String()+".part")
	requireNoError(t, os.MkdirAll(obstacle, 0o700))
	putPhoto(t, tablet, "photo", photo)
	waitForKey(t, relay, "photo")
	waitForDevice(t, relay, "tablet", "has the attachment", func(device dagkv.FleetDevice) bool { return device.UnreplicatedAttachmentBytes == 300_000 })
	requireNoError(t, errors.Join(tablet.Close(), relay.Close(), os.Remove(obstacle)))

	relay = fleet.open("relay", identity.RoleRelay)
	waitForDevice(t, relay, "tablet", "has the only copy", func(device dagkv.FleetDevice) bool {
		return device.UnreplicatedBlocks == 0 && dagkv.DeriveCondition(device, time.Now().Add(time.Hour)) == dagkv.ConditionOnlyCopy
	})
	fleet.open("tablet", identity.RoleTablet, relay)
	waitForDevice(t, relay, "tablet", "has uploaded it", func(device dagkv.FleetDevice) bool { return device.UnreplicatedAttachmentBytes == 0 })
	expectPhoto(t, relay, "photo", photo)
}
