package journal

import (
	"maps"
	"slices"

	"github.com/norvane/dagkv/internal/block"
)

// Peer identifies the holder of a confirmation. Earlier releases have saved some without a Name.
type Peer struct {
	Name    string
	IsRelay bool
}

// Confirmation says that Peer has durably merged the blocks up to Number, or carriers for them.
type Confirmation struct {
	Peer
	Number uint64
	// IsDependent says that Peer has counted a clone's blocks in place of some that another peer had confirmed. It ends with any such confirmation.
	IsDependent bool
}

// Count is a peer's last merged block of a writer. Check is the first four bytes of its hash.
type Count struct {
	Last  block.Dot
	Check uint32
}

// MakeCount returns the count of a peer whose last block of a writer is last.
func MakeCount(last block.Ref) Count { return Count{last.Dot, uint32(last.ID.HashPrefix() >> 32)} }

// Progress is immutable.
type Progress struct {
	// Last is the newest block, and LastNumber its number.
	Last       block.Ref
	LastNumber uint64
	// PeerNumber is the highest confirmation, and RelayNumber the highest of a relay.
	PeerNumber, RelayNumber uint64
	// Revision changes when the same counts may prove more: after MarkCarried and Restore, and when a dependent confirmation ends.
	Revision uint64
	// RemovedNumber is the highest one that has left the journal after its confirmation.
	RemovedNumber uint64
	// UnreplicatedCount is the number of blocks above PeerNumber, and UnrelayedCount that above RelayNumber. Both omit carried runs.
	UnreplicatedCount, UnrelayedCount uint64
}

// GetProgress takes no lock.
func (j *Journal) GetProgress() *Progress { return j.progress.Load() }

// updateProgress needs mutex.
func (j *Journal) updateProgress() {
	progress := &Progress{LastNumber: j.getLastNumber(), RemovedNumber: j.removedEnd, Revision: j.revision}
	if len(j.runs) > 0 {
		progress.Last = j.runs[len(j.runs)-1].Last
	}
	for _, confirmed := range j.confirmations {
		if progress.PeerNumber = max(progress.PeerNumber, confirmed.Number); confirmed.IsRelay {
			progress.RelayNumber = max(progress.RelayNumber, confirmed.Number)
		}
	}
	progress.UnreplicatedCount, progress.UnrelayedCount = j.countAbove(progress.PeerNumber), j.countAbove(progress.RelayNumber)
	j.progress.Store(progress)
}

func (j *Journal) countAbove(number uint64) uint64 {
	count := j.getLastNumber() - number
	for _, run := range slices.Backward(j.runs) {
		if run.GetEnd() <= number {
			break
		}
		if run.CarriedEnd > 0 {
			count -= run.GetEnd() - max(run.Base, number)
		}
	}
	return count
}

// IsConfirmed reports whether a peer has the block with dot, or a carrier for it. With byRelay, that peer must be a relay.
// isOwn is the result of IsOwn.
func (j *Journal) IsConfirmed(dot block.Dot, byRelay bool) (isConfirmed, isOwn bool) {
	run, found := j.FindRun(dot.Writer)
	if !found || dot.Sequence > run.Last.Dot.Sequence {
		return false, false
	}
	progress := j.GetProgress()
	number := progress.PeerNumber
	if byRelay {
		number = progress.RelayNumber
	}
	// A number beyond a carried run says nothing about it until it reaches the carriers.
	return number >= run.Base+dot.Sequence && (number <= run.GetEnd() || number >= run.CarriedEnd), true
}

// GetConfirmedNumber returns the confirmation of peer, or else that of an unnamed holder of its role, or 0.
func (j *Journal) GetConfirmedNumber(peer Peer) uint64 {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return max(j.confirmations[peer.getKey()].Number, j.confirmations[Peer{IsRelay: peer.IsRelay}.getKey()].Number)
}

func (p Peer) getKey() string {
	if p.Name == "" && p.IsRelay {
		return " " // No device has that name.
	}
	return p.Name
}

// getAnchor returns the number from whose run on peer is asked for counts: it has proved the earlier blocks, or the journal no longer keeps them for it.
// It needs mutex.
func (j *Journal) getAnchor(peer Peer) uint64 {
	progress := j.GetProgress()
	return max(j.confirmations[peer.getKey()].Number, progress.RelayNumber, min(j.removedEnd, progress.PeerNumber))
}

// ListWriters returns at most limit writers whose counts Confirm needs from peer. The first is that of the anchor, whose count shows a loss.
// The last is the newest, so that its next write needs no message.
func (j *Journal) ListWriters(peer Peer, limit int) (writers []block.Writer) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	for index := j.findRunOfNumber(j.getAnchor(peer)); 0 <= index && index < len(j.runs); index++ {
		if run := j.runs[index]; len(writers) == 0 || index == len(j.runs)-1 || run.CarriedEnd == 0 && len(writers) < limit-1 {
			writers = append(writers, run.GetWriter())
		}
	}
	return writers
}

// Confirm replaces the confirmation of peer with the longest prefix that counts prove, and ignores counts without the first of ListWriters.
// If a count stands for a block that this device has not written, as after a clone, it returns the blocks that need carriers and MarkCarried.
//
// A lower confirmation is durable before GetProgress shows it. A higher one survives a kill, and may not survive a power loss.
func (j *Journal) Confirm(peer Peer, counts []Count) (unverifiable Span, err error) {
	j.confirmationMutex.Lock()
	defer j.confirmationMutex.Unlock()
	j.mutex.Lock()
	unnamed := Peer{IsRelay: peer.IsRelay}
	proof := countProof{journal: j, anchor: j.getAnchor(peer), removedEnd: j.removedEnd, previous: j.confirmations[peer.getKey()]}
	proof.previous.Number = max(proof.previous.Number, j.confirmations[unnamed.getKey()].Number)
	for key, other := range j.confirmations {
		if key != peer.getKey() && !other.IsDependent {
			proof.otherNumber = max(proof.otherNumber, min(other.Number, proof.anchor))
		}
	}
	runs := slices.Clone(j.runs[max(0, j.findRunOfNumber(proof.anchor)):])
	j.mutex.Unlock()
	proof.result = Confirmation{Peer: peer, IsDependent: proof.previous.IsDependent}
	for index, isWhole := 0, true; index < len(runs) && isWhole; index++ {
		var count Count
		if countIndex := slices.IndexFunc(counts, func(count Count) bool { return count.Last.Writer == runs[index].GetWriter() }); countIndex >= 0 {
			count = counts[countIndex]
		} else if index == 0 {
			return Span{}, nil
		}
		if isWhole, err = proof.addRun(runs[index], count); err != nil {
			return Span{}, err
		}
	}
	return proof.unverifiable, j.changeConfirmations(func(next map[string]Confirmation) {
		// The holder of an unnamed confirmation may be this peer.
		delete(next, unnamed.getKey())
		if next[peer.getKey()] = proof.result; proof.result.Number == 0 {
			delete(next, peer.getKey())
		}
	})
}

// countProof derives a confirmation from the counts of one peer.
type countProof struct {
	journal            *Journal
	anchor, removedEnd uint64
	previous           Confirmation
	// otherNumber is the highest confirmation of another peer that is not dependent, up to anchor.
	otherNumber uint64

	result       Confirmation
	unverifiable Span
}

// addRun extends the result by the blocks of run that count proves, and reports whether the next run may extend it further.
func (p *countProof) addRun(run Run, count Count) (isWhole bool, err error) {
	if count.Last.Sequence == 0 {
		return run.CarriedEnd > 0, nil
	}
	counted := min(run.Base+count.Last.Sequence, run.GetEnd())
	// proved is the part that needs no hash, since the peer has shown one before.
	proved := max(run.Base, min(counted, p.previous.Number))
	if run.Base < p.anchor {
		p.result.Number = proved
	}
	if run.CarriedEnd > 0 {
		return true, nil
	}
	ref, err := p.journal.FindRef(counted)
	if err != nil {
		return false, err
	}
	switch hasID := ref.ID != (block.ID{}); {
	case !hasID && (counted < run.GetEnd() || counted > p.removedEnd):
		return false, nil // A later count names a block whose hash is known.
	case !hasID || MakeCount(ref) == count: // An earlier store format may lack the ID of a confirmed run.
	case counted == proved && run.Base+count.Last.Sequence > proved: // A clone's later blocks have raised the count.
	case counted <= p.otherNumber:
		p.result.IsDependent = true
	default:
		if p.previous.IsDependent || run.Base+count.Last.Sequence <= p.previous.Number {
			proved, p.result.Number = run.Base, min(p.result.Number, run.Base)
		}
		p.unverifiable = Span{run.GetWriter(), proved - run.Base + 1, run.Last.Dot.Sequence}
		return false, nil
	}
	p.result.Number = counted
	return counted == run.GetEnd(), nil
}

// RemoveHolders deletes the confirmations of the peers for which isRevoked holds. It also retries a save that has failed.
func (j *Journal) RemoveHolders(isRevoked func(name string) bool) error {
	j.confirmationMutex.Lock()
	defer j.confirmationMutex.Unlock()
	return j.changeConfirmations(func(next map[string]Confirmation) {
		maps.DeleteFunc(next, func(_ string, confirmed Confirmation) bool { return confirmed.Name != "" && isRevoked(confirmed.Name) })
	})
}

// Adopt enters the runs and confirmations of an earlier store format in a journal without a run. Save or the next Reserve makes them durable.
// The runs are numbered from the Base of the first one. ListMissing has their blocks until a Restore.
func (j *Journal) Adopt(runs []Run, confirmations []Confirmation) {
	j.confirmationMutex.Lock()
	defer j.confirmationMutex.Unlock()
	j.isAdoptionUnsaved.Store(len(runs) > 0)
	j.mutex.Lock()
	j.runs = runs
	for _, confirmed := range confirmations {
		if confirmed.Number > j.confirmations[confirmed.getKey()].Number {
			j.confirmations[confirmed.getKey()], j.removedEnd = confirmed, max(j.removedEnd, confirmed.Number)
		}
	}
	j.updateProgress()
	j.mutex.Unlock()
}

// Save makes the runs and all confirmations durable.
func (j *Journal) Save() error {
	// The confirmations come first, since a start adopts nothing once it finds the runs.
	if err := j.saveConfirmations(); err != nil {
		return err
	}
	j.fileMutex.Lock()
	defer j.fileMutex.Unlock()
	err := j.saveRecord()
	if err == nil {
		j.isAdoptionUnsaved.Store(false)
	}
	return err
}

func (j *Journal) saveAdoption() error {
	if j.isAdoptionUnsaved.Load() {
		return j.Save()
	}
	return nil
}
