package journal

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/control"
)

const (
	confirmationsName       = "confirmations"
	confirmationsSpareBytes = 1 << 10
	// savedHoldersPerRole is how many relays, and how many tablets, the file has. It keeps the highest confirmations.
	savedHoldersPerRole = 4
)

// The flags of a saved confirmation.
const flagRelay, flagDependent = 1, 2

func (c Confirmation) getFlags() (flags uint64) {
	if c.IsRelay {
		flags |= flagRelay
	}
	if c.IsDependent {
		flags |= flagDependent
	}
	return flags
}

// confirmationFile has the holders with the dots of their last blocks, which stay valid if the journal's record is lost.
type confirmationFile struct {
	*control.File
	// hasVoidEntry says that a start may read a confirmation that has since been lowered.
	hasVoidEntry bool
}

func (f *confirmationFile) save(content []byte) error {
	var err error
	if !f.IsSaved(content) {
		err = f.Save(content)
	}
	f.hasVoidEntry = f.hasVoidEntry && err != nil
	return err
}

func (j *Journal) loadConfirmations() (err error) {
	if j.confirmationFile.File, err = control.Open(j.fileSystem, j.controlDirectory, confirmationsName, confirmationsSpareBytes); err != nil {
		return err
	}
	for reader := codec.NewReader(j.confirmationFile.Get()); reader.Len() > 0; {
		name, flags := string(reader.Bytes()), reader.Uint()
		confirmed := Confirmation{Peer{name, flags&flagRelay != 0}, j.findNumber(block.ReadDot(reader)), flags&flagDependent != 0}
		if reader.Err() != nil {
			return fmt.Errorf("read control file %s: %w", confirmationsName, reader.Err())
		}
		if confirmed.Number > 0 {
			j.confirmations[confirmed.getKey()] = confirmed
		}
	}
	return nil
}

// encodeConfirmations needs mutex.
func (j *Journal) encodeConfirmations() []byte { return j.encodeHolders(j.confirmations) }

func (j *Journal) encodeHolders(confirmations map[string]Confirmation) (content []byte) {
	savedCounts := make(map[bool]int)
	for _, confirmed := range slices.SortedFunc(maps.Values(confirmations), func(a, b Confirmation) int {
		return cmp.Or(cmp.Compare(b.Number, a.Number), cmp.Compare(a.getKey(), b.getKey()))
	}) {
		run := j.runs[j.findRunOfNumber(confirmed.Number)]
		if savedCounts[confirmed.IsRelay]++; savedCounts[confirmed.IsRelay] <= savedHoldersPerRole && confirmed.Number > run.Base {
			content = codec.AppendUints(codec.AppendBytes(content, []byte(confirmed.Name)), confirmed.getFlags())
			content = block.Dot{Writer: run.GetWriter(), Sequence: confirmed.Number - run.Base}.Append(content)
		}
	}
	return content
}

func (j *Journal) saveConfirmations() error {
	j.confirmationMutex.Lock()
	defer j.confirmationMutex.Unlock()
	j.mutex.Lock()
	content := j.encodeConfirmations()
	j.mutex.Unlock()
	return j.confirmationFile.save(content)
}

// changeConfirmations applies change, even if it cannot be saved. It needs confirmationMutex.
func (j *Journal) changeConfirmations(change func(next map[string]Confirmation)) (err error) {
	file, previous := &j.confirmationFile, j.confirmations
	next := maps.Clone(previous)
	if change(next); maps.Equal(previous, next) && !file.hasVoidEntry {
		return nil
	}
	var hasLostProof bool
	for key, confirmed := range previous {
		isLowered := next[key].Number < confirmed.Number || confirmed.IsRelay && !next[key].IsRelay || !confirmed.IsDependent && next[key].IsDependent
		file.hasVoidEntry, hasLostProof = file.hasVoidEntry || isLowered, hasLostProof || isLowered && !confirmed.IsDependent
	}
	j.mutex.Lock()
	for key, confirmed := range previous {
		if hasLostProof && confirmed.IsDependent {
			delete(next, key)
			j.revision++
		}
	}
	content := j.encodeHolders(next)
	j.mutex.Unlock()
	if !file.hasVoidEntry {
		file.Update(content)
	} else if err = file.save(content); err != nil {
		// A full disk that copies on write refuses an overwrite, and accepts a removal. The next start then knows no confirmation.
		removeError := file.Remove()
		file.hasVoidEntry, err = removeError != nil, errors.Join(err, removeError)
	}
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.confirmations = next
	j.updateProgress()
	return err
}
