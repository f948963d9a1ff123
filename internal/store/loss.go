package store

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store/layout"
)

const lossFormat = "lost %d\nreissued %d\n"

// Loss reports damage that has cost writes. Both counts are of the worst event since the last AcknowledgeLoss.
type Loss struct {
	// LostCount is a lower bound of the blocks that no peer in reach had.
	LostCount uint64
	// ReissuedCount is how many later local writes were written again.
	ReissuedCount uint64
}

func (l Loss) encode() []byte { return fmt.Appendf(nil, lossFormat, l.LostCount, l.ReissuedCount) }

// lossReport is in a file of its own, since a rebuild discards the settings.
type lossReport struct {
	mutex   sync.Mutex
	current atomic.Pointer[Loss]
}

// GetLoss returns the zero value if there is no loss to acknowledge.
func (s *Store) GetLoss() Loss { return *s.loss.current.Load() }

func (s *Store) loadLoss() error {
	var loss Loss
	text, err := fileutil.ReadFile(s.retryFS, s.directory.Join(layout.LossFileName))
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	} else if fileutil.IsUnreadable(err) {
		loss.LostCount, err = 1, nil
	} else if _, parseError := fmt.Sscanf(string(text), lossFormat, &loss.LostCount, &loss.ReissuedCount); parseError != nil {
		loss.LostCount = 1 // The file exists only after a loss.
	}
	s.loss.current.Store(&loss)
	return err
}

// getArchivedLossName returns the name of the loss file in a backup. It depends on Options.Author, since a backup may seed other devices.
func (s *Store) getArchivedLossName() string {
	return fmt.Sprintf("loss-%x", sha256.Sum256([]byte(s.options.Author)))
}

func (s *Store) attachLoss(backup *Backup) error {
	if loss := s.GetLoss(); loss != (Loss{}) {
		return backup.Attach(s.getArchivedLossName(), loss.encode())
	}
	return nil
}

// adoptArchivedLoss turns the restored file of attachLoss into the loss file. The next Open repeats it after a failure.
func (s *Store) adoptArchivedLoss() {
	attachments := s.directory.GetChild(layout.NetworkDirectoryName)
	path := attachments.Join(s.getArchivedLossName())
	if _, err := s.options.FS.Stat(path); err != nil {
		return
	}
	if err := errors.Join(s.options.FS.Rename(path, s.directory.Join(layout.LossFileName)), s.directory.Sync(), attachments.Sync()); err != nil {
		s.options.Logger.Warn("cannot restore the backup's report of lost writes; the next start tries again", "error", err)
	}
}

// recordLoss takes the maximum, so that a step which a crash repeats counts once.
func (s *Store) recordLoss(loss Loss) error {
	s.loss.mutex.Lock()
	defer s.loss.mutex.Unlock()
	previous := s.GetLoss()
	loss = Loss{max(loss.LostCount, previous.LostCount), max(loss.ReissuedCount, previous.ReissuedCount)}
	if err := fileutil.WriteFile(s.options.FS, s.directory.Join(layout.LossFileName), loss.encode()); err != nil {
		return fmt.Errorf("%w: record the loss of a write: %w", ErrStorage, err)
	}
	s.loss.current.Store(&loss)
	return nil
}

// AcknowledgeLoss durably ends the report of GetLoss.
func (s *Store) AcknowledgeLoss() error {
	s.loss.mutex.Lock()
	defer s.loss.mutex.Unlock()
	if err := errors.Join(s.options.FS.RemoveAll(s.directory.Join(layout.LossFileName)), s.directory.Sync()); err != nil {
		return fmt.Errorf("%w: acknowledge the loss of a write: %w", ErrStorage, err)
	}
	s.loss.current.Store(&Loss{})
	return nil
}
