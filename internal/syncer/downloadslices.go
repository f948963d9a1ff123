package syncer

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/download"
	"github.com/norvane/dagkv/internal/snapshot"
	"github.com/norvane/dagkv/internal/wire"
)

// A relay takes one state at a time. Peers with unrelated holes would wait for each other's whole transfer, or replace each other's chunks.
// So they get time slices, and each has a download directory of its own. A download that waits is closed, and resumes as after a restart.
const (
	// firstSliceDelay is how long a sender keeps a peer waiting that has no download yet, and laterSliceDelay one that has, or whose state has failed.
	firstSliceDelay = download.MeasurementPeriod
	laterSliceDelay = 2 * firstSliceDelay
	// maxSuspendedDownloads limits downloadSlices.suspended. A further peer waits until one of them ends.
	maxSuspendedDownloads = 7
)

// downloadOwner identifies the peers that can continue a download: its last sender, and those that have merged one of that sender's gaps.
type downloadOwner struct {
	name string
	gaps []block.Ref
}

type suspendedDownload struct {
	owner           downloadOwner
	directoryNumber int
	resume          wire.SnapshotOpen
	suspendedAt     time.Time
}

// downloadSlices is the part of snapshotFiles that has the time slices.
type downloadSlices struct {
	// directoryNumber is that of snapshotFiles.download. snapshotFiles.mutex guards it.
	directoryNumber int
	// suspended is ordered by suspendedAt. A write needs both mutexes.
	suspended []suspendedDownload

	// Replica.mutex guards the rest. owner is that of snapshotFiles.download.
	owner downloadOwner
	// newOwnerName has been given a slice, and has no download yet.
	newOwnerName string
	// selection is the result of selectDownload for the open request.
	selection downloadSelection
}

// downloadSelection is zero for the current download.
type downloadSelection struct {
	// isReplacing suspends the current download for an empty one, or for that in directoryNumber if isResuming.
	isReplacing, isResuming bool
	directoryNumber         int
}

func (r *Replica) getDownloadDirectory(number int) string {
	if number == 0 {
		return r.config.FS.PathJoin(r.config.Directory, "snapshot")
	}
	return r.config.FS.PathJoin(r.config.Directory, fmt.Sprint("snapshot-", number))
}

func (r *Replica) countDownloadDirectories() int {
	if r.config.IsRelay {
		return 1 + maxSuspendedDownloads
	}
	return 1
}

// removeSavedDownloads precedes openLargestDownload.
func (r *Replica) removeSavedDownloads() (err error) {
	for number := range r.countDownloadDirectories() {
		err = errors.Join(err, r.config.FS.RemoveAll(r.getDownloadDirectory(number)))
	}
	return err
}

// listGaps returns the awaited blocks that the peer has merged and cannot send.
// A sender continues its download before a new connection has reported them again.
func (s *Session) listGaps() []block.Ref {
	gaps := slices.Concat(s.gaps.pruned, s.gaps.reported)
	if r := s.replica; len(gaps) == 0 && r.hasSavedSnapshot() && r.snapshotFiles.owner.name == s.peer.Name {
		return r.snapshotFiles.owner.gaps
	}
	return gaps
}

// hasMergedAny reports whether the peer has said that it has merged one of refs, which are awaited.
func (s *Session) hasMergedAny(refs []block.Ref) bool {
	return slices.ContainsFunc(slices.Concat(s.listGaps(), s.gaps.readable), func(ref block.Ref) bool { return slices.Contains(refs, ref) })
}

// needsOwnSlice reports whether this is a relay, and neither the peer nor the current sender has merged a gap of the other.
func (s *Session) needsOwnSlice() bool {
	r := s.replica
	sender, hasSender := r.snapshotClient.GetSender().(downloadPeer)
	return hasSender && sender.Session != s && downloadHost{r}.PrefersBlocks() && !s.hasMergedAny(sender.listGaps()) && !sender.hasMergedAny(s.listGaps())
}

// findSuspendedDownload returns the index of the one that the peer can continue, or -1.
func (s *Session) findSuspendedDownload() int {
	suspended := s.replica.snapshotFiles.suspended
	if index := slices.IndexFunc(suspended, func(d suspendedDownload) bool { return d.owner.name == s.peer.Name }); index >= 0 {
		return index
	}
	return slices.IndexFunc(suspended, func(d suspendedDownload) bool { return s.hasMergedAny(d.owner.gaps) })
}

// precedesForState orders the peers whose state is needed: those without a download, relays first, and then by the start of their wait.
// Those whose state has failed come last, and in turn.
func (s *Session) precedesForState(other *Session) bool {
	if rank, otherRank := s.getFailureRank(), other.getFailureRank(); rank != otherRank {
		return rank < otherRank
	}
	if index, otherIndex := s.findSuspendedDownload(), other.findSuspendedDownload(); index != otherIndex {
		return index < otherIndex
	}
	return s.peer.IsRelay && !other.peer.IsRelay
}

func (s *Session) getFailureRank() int { return s.replica.snapshotClient.GetFailureRank(s.peer.Name) }

// reviewSlice ends the time slice of a relay's sender if a peer with an unrelated hole waits, and reports whether it has.
// A verification gives way to any needed state, and starts again later.
func (r *Replica) reviewSlice(now time.Time) (hasEnded bool) {
	f, elapsed := &r.snapshotFiles, r.snapshotClient.MeasureSlice(now)
	if elapsed < firstSliceDelay || len(r.gaps.awaited) == 0 || !(downloadHost{r}).PrefersBlocks() {
		return false
	}
	var next *Session
	for _, s := range r.sessions {
		if len(s.gaps.pruned)+len(s.gaps.reported) == 0 || s.snapshot.refusals.HasFailed() || s.isSnapshotSender() {
			continue
		}
		isDue := len(f.suspended) < maxSuspendedDownloads && (s.getFailureRank() == 0 || elapsed >= laterSliceDelay)
		if s.findSuspendedDownload() >= 0 {
			isDue = elapsed >= laterSliceDelay
		}
		if isDue && (next == nil || s.precedesForState(next)) && (r.isVerifying() || s.needsOwnSlice()) && s.isStateNeeded(now) {
			next = s
		}
	}
	if next == nil {
		return false
	}
	if sender := r.sessionsByName[f.owner.name]; sender != nil {
		f.owner.gaps = sender.listGaps()
	}
	r.logger.Info("a snapshot is suspended for the state of another peer", "peer", r.snapshotClient.GetSenderName(), "next_peer", next.peer.Name)
	r.snapshotClient.EndSlice()
	f.newOwnerName = next.peer.Name
	next.requestGapState(now)
	return true
}

// selectDownload chooses the download that the peer continues, and returns its snapshotFiles.resume. It needs Replica.mutex.
func (s *Session) selectDownload() (resume wire.SnapshotOpen) {
	r, f := s.replica, &s.replica.snapshotFiles
	f.selection = downloadSelection{}
	if isOwner := r.hasSavedSnapshot() && f.owner.name == s.peer.Name; !isOwner && !r.isVerifying() {
		if index := s.findSuspendedDownload(); index >= 0 {
			f.selection = downloadSelection{isReplacing: true, isResuming: true, directoryNumber: f.suspended[index].directoryNumber}
			return f.suspended[index].resume
		}
		f.selection.isReplacing = f.newOwnerName == s.peer.Name && len(f.suspended) < maxSuspendedDownloads
	}
	if !f.selection.isReplacing && f.verifiedName == s.getVerifiedName() {
		return f.resume
	}
	return resume
}

// switchDownload applies the result of selectDownload, at the peer's reply. It needs snapshotFiles.mutex, and takes Replica.mutex itself.
func (s *Session) switchDownload(now time.Time) (err error) {
	r, f := s.replica, &s.replica.snapshotFiles
	r.mutex.Lock()
	selection, previous := f.selection, suspendedDownload{f.owner, f.directoryNumber, f.resume, now}
	f.selection, f.newOwnerName, f.owner = downloadSelection{}, "", downloadOwner{s.peer.Name, s.listGaps()}
	r.mutex.Unlock()
	if !selection.isReplacing {
		return nil
	}
	suspended := slices.Clone(f.suspended)
	if f.download != nil && !f.download.IsVerification() {
		if f.download.Close() != nil {
			previous.resume = wire.SnapshotOpen{} // The last successful save may have an earlier target, so the sender must send its own.
		}
		f.download, suspended = nil, append(suspended, previous)
	}
	f.discard()
	savedBytes := int64(0)
	if f.directoryNumber = findFreeDirectory(suspended); selection.isResuming {
		f.directoryNumber = selection.directoryNumber
		suspended = slices.DeleteFunc(suspended, func(d suspendedDownload) bool { return d.directoryNumber == f.directoryNumber })
		if f.download, err = r.openSavedDownload(f.directoryNumber); f.download != nil {
			savedBytes = f.download.Size()
		}
	}
	f.savedBytes.Store(savedBytes)
	f.permille.Store(0)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	f.suspended, f.resume, f.verifiedName = suspended, wire.SnapshotOpen{}, ""
	return err
}

func findFreeDirectory(suspended []suspendedDownload) (number int) {
	for slices.ContainsFunc(suspended, func(d suspendedDownload) bool { return d.directoryNumber == number }) {
		number++
	}
	return number
}

// openSavedDownload returns nil, and removes the directory, if that has no download that can continue.
func (r *Replica) openSavedDownload(directoryNumber int) (*snapshot.Download, error) {
	directory := r.getDownloadDirectory(directoryNumber)
	saved, err := snapshot.Resume(r.config.FS, directory, r.store)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, r.config.FS.RemoveAll(directory)
	}
	return saved, err
}

// openLargestDownload keeps one of the saved downloads at a start, since their owners are not saved.
func (r *Replica) openLargestDownload() error {
	f := &r.snapshotFiles
	for number := range r.countDownloadDirectories() {
		saved, err := r.openSavedDownload(number)
		switch {
		case err != nil:
			return err
		case saved == nil:
		case f.download == nil || saved.Size() > f.download.Size():
			f.discard()
			f.download, f.directoryNumber = saved, number
		default:
			_ = saved.Discard() // The next start removes what remains.
		}
	}
	return nil
}

// discardSuspendedDownloads removes those whose gaps have arrived otherwise, or that are abandoned. It takes both mutexes itself.
func (r *Replica) discardSuspendedDownloads(now time.Time) {
	f := &r.snapshotFiles
	r.mutex.Lock()
	suspended := f.suspended
	r.mutex.Unlock()
	index := slices.IndexFunc(suspended, func(d suspendedDownload) bool {
		areGapsFilled := len(d.owner.gaps) > 0 && !slices.ContainsFunc(d.owner.gaps, r.isAbsent)
		return areGapsFilled || now.Sub(d.suspendedAt) > max(r.getAbandonTimeout(), erasureGracePeriod)
	})
	if index < 0 {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	number := suspended[index].directoryNumber
	r.mutex.Lock()
	isUnneeded := slices.ContainsFunc(f.suspended, func(d suspendedDownload) bool {
		return d.directoryNumber == number && d.suspendedAt.Equal(suspended[index].suspendedAt)
	})
	if isUnneeded {
		f.suspended = slices.DeleteFunc(slices.Clone(f.suspended), func(d suspendedDownload) bool { return d.directoryNumber == number })
	}
	r.mutex.Unlock()
	if isUnneeded {
		_ = r.config.FS.RemoveAll(r.getDownloadDirectory(number)) // The next download in it, or the next start, removes what remains.
	}
}
