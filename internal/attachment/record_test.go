package attachment

import (
	"context"
	"errors"
	"hash/crc32"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/files"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/wire"
)

// referringHost is a relay that is ready, not current, and not the only one. Its state refers to refs.
type referringHost struct {
	testHost
	refs []files.Ref
	ages map[files.Ref]time.Duration
}

func (*referringHost) IsReady() bool        { return true }
func (*referringHost) IsCurrent() bool      { return false }
func (*referringHost) ListRelays() []string { return []string{"other"} }

func (h *referringHost) ScanValues(_ context.Context, visit ValueVisitor) (uint64, error) {
	for _, ref := range h.refs {
		visit(FormatReference(ref), time.Now().Add(-h.ages[ref]))
	}
	return 0, nil
}

func (*referringHost) ReadNewValues(context.Context, uint64, ValueVisitor) (uint64, error) {
	return 0, nil
}

func openRelay(t *testing.T, host *referringHost, retentionAge time.Duration) *Service {
	config := makeConfig(host, host.disk, true)
	config.RetentionAge = retentionAge
	s, err := Open(t.Context(), config)
	requireNoError(t, err)
	t.Cleanup(s.Close)
	return s
}

func TestInventoryKeepsTheTimeOfAnAbsenceAndSkipsDamagedEntries(t *testing.T) {
	overdue, recent, lost := files.ComputeRef([]byte("overdue")), files.ComputeRef([]byte("recent")), files.ComputeRef([]byte("lost"))
	host := &referringHost{testHost: testHost{disk: vfs.NewMem()}, refs: []files.Ref{overdue, recent, lost}}
	content := appendInventoryEntry(nil, MissingFile{Ref: recent})
	content[0] ^= 1
	// Without its checksum this entry would say that the file was stored.
	content = appendInventoryEntry(content, MissingFile{Ref: recent, State: StateAbsent})
	content[len(content)-crc32.Size-1] = byte(stateStored)
	content = appendInventoryEntry(content, MissingFile{Ref: scanMarker})
	content = appendInventoryEntry(content, MissingFile{overdue, StateAbsent, time.Now().Add(-maxAbsence)})
	content = append(appendInventoryEntry(content, MissingFile{Ref: lost}), "torn"...)
	requireNoError(t, errors.Join(host.disk.MkdirAll("pinned", 0o700), fileutil.WriteFile(host.disk, "pinned/"+inventoryFileName, content)))
	for range 2 {
		s := openRelay(t, host, 0)
		requireNoError(t, s.waitForPass(t.Context()))
		missing, states := s.copyRecord(), make(map[files.Ref]State)
		for _, file := range missing {
			states[file.Ref] = file.State
		}
		problemCount := 0
		_, err := s.Verify(t.Context(), func(error) { problemCount++ })
		requireNoError(t, err)
		if status := s.GetStatus(); states[overdue] != StateAbsent || states[recent] != StateAbsent || states[lost] != StateLost || status.LostCount != 2 || problemCount != 2 {
			t.Errorf("the record is %v, the status %+v, and Verify has found %d problems", missing, status, problemCount)
		}
		s.Close()
	}
}

func TestFileThatIsAbsentAtTheFirstScanFailsBackupsUntilItsReferenceEnds(t *testing.T) {
	early, late := files.ComputeRef([]byte("early")), files.ComputeRef([]byte("late"))
	disk := vfs.NewMem()
	for _, refs := range [][]files.Ref{{early}, {early, late}, {late}} {
		s := openRelay(t, &referringHost{testHost: testHost{disk: disk}, refs: refs}, 0)
		var expected error
		if slices.Contains(refs, early) {
			expected = files.ErrUnavailable
		}
		if err := s.LinkCheckedFiles(t.Context(), layout.Directory{FS: disk, Path: "links"}); !errors.Is(err, expected) {
			t.Errorf("with references to %v the backup has returned %v, expected %v", refs, err, expected)
		}
		s.Close()
	}
}

func TestAcknowledgementCoversOnlyTheOldReferencesThatHaveArrived(t *testing.T) {
	first, old, recent := files.ComputeRef([]byte("first")), files.ComputeRef([]byte("old")), files.ComputeRef([]byte("recent"))
	disk, ages := vfs.NewMem(), map[files.Ref]time.Duration{old: time.Hour}
	for _, step := range []struct {
		refs         []files.Ref
		unknownCount int
	}{{[]files.Ref{first}, 1}, {[]files.Ref{first, recent}, 0}, {[]files.Ref{first, recent, old}, 1}, {[]files.Ref{first, recent, old}, 0}} {
		s, links := openRelay(t, &referringHost{testHost{disk: disk}, step.refs, ages}, 0), layout.Directory{FS: disk, Path: "links"}
		if err := s.LinkCheckedFiles(t.Context(), links); errors.Is(err, files.ErrUnavailable) != (step.unknownCount > 0) {
			t.Errorf("%+v: the backup has returned %v", step, err)
		}
		count, err := s.AcknowledgeUnknown(t.Context())
		requireNoError(t, errors.Join(err, s.LinkCheckedFiles(t.Context(), links)))
		if status := s.GetStatus(); count != step.unknownCount || status.MissingCount != len(step.refs) {
			t.Errorf("%+v: %d files were acknowledged, and the status is %+v", step, count, status)
		}
		s.Close()
	}
}

func TestRelayContinuesTheRetentionOfAnotherRelay(t *testing.T) {
	recent, expired, referenced := files.ComputeRef([]byte("recent")), files.ComputeRef([]byte("expired")), files.ComputeRef([]byte("referenced"))
	s := openRelay(t, &referringHost{testHost: testHost{disk: vfs.NewMem()}, refs: []files.Ref{referenced}}, time.Hour)
	requireNoError(t, s.rescanRecord(t.Context()))
	query := &wire.AttachmentQuery{HasAttachments: true, UnreferencedMilliseconds: []uint64{1_800_000, 3_600_000, 3_600_000}}
	for _, ref := range []files.Ref{recent, expired, referenced} {
		query.Files = append(query.Files, wire.FileRef{ID: ref.ID, Size: uint64(ref.Size)})
	}
	answer := s.AddPeer(PeerConfig{Name: "other", IsRelay: true, Send: func(wire.Message) {}}).makeAnswer(query)
	requireNoError(t, s.refreshRecord(t.Context(), true))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if marks := s.collector.marks; !slices.Equal(answer.StoredBits, []bool{false, true, false}) || len(marks) != 1 || s.getAge(marks[recent]) < 30*time.Minute {
		t.Errorf("the answer is %v, and the marks are %v", answer.StoredBits, marks)
	}
}

func TestRelayThatIsNotCurrentReportsAnOverdueErasure(t *testing.T) {
	s := openRelay(t, &referringHost{testHost: testHost{disk: vfs.NewMem()}}, time.Hour)
	ref := addFile(t, s, 0, true)
	requireNoError(t, s.refreshRecord(t.Context(), true))
	s.mutex.Lock()
	isMarked := s.collector.isMarked(ref)
	s.collector.marks[ref] = makeMark(2 * time.Hour)
	s.mutex.Unlock()
	requireNoError(t, s.refreshRecord(t.Context(), true))
	if status := s.GetStatus(); !isMarked || !s.Has(ref) || !status.IsErasureOverdue {
		t.Errorf("the file is marked: %v, and stored: %v; the status is %+v", isMarked, s.Has(ref), status)
	}
}
