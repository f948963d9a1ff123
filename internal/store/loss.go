package store

import (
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

// recordLoss takes the maximum, so that a step which a crash repeats counts once.
func (s *Store) recordLoss(loss Loss) error {
	s.loss.mutex.Lock()
	defer s.loss.mutex.Unlock()
	previous := s.GetLoss()
	loss = Loss{max(loss.LostCount, previous.LostCount), max(loss.ReissuedCount, previous.ReissuedCount)}
	if err := fileutil.WriteFile(s.options.FS, s.directory.Join(layout.LossFileName), fmt.Appendf(nil, lossFormat, loss.LostCount, loss.ReissuedCount)); err != nil {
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
