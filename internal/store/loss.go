package store

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"

	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/journal"
	"github.com/norvane/dagkv/internal/store/layout"
)

// lossFormat is that of the report in a backup, and in the loss file of earlier store formats.
const lossFormat = "lost %d\nreissued %d\n"

// Loss reports damage that has cost writes. The journal keeps it.
type Loss = journal.Loss

// GetLoss returns the zero value if there is no loss to acknowledge.
func (s *Store) GetLoss() Loss { return s.journal.GetLoss() }

// getArchivedLossName returns the name of the loss file in a backup. It depends on Options.Author, since a backup may seed other devices.
func (s *Store) getArchivedLossName() string {
	return fmt.Sprintf("loss-%x", sha256.Sum256([]byte(s.options.Author)))
}

func (s *Store) attachLoss(backup *Backup) {
	if loss := s.GetLoss(); loss != (Loss{}) {
		backup.Attach(s.getArchivedLossName(), fmt.Appendf(nil, lossFormat, loss.LostCount, loss.ReissuedCount))
	}
}

// adoptLossFiles moves the report of a restored backup or of an earlier store format to the journal. The next start repeats it after a failure.
func (s *Store) adoptLossFiles() (err error) {
	directory := layout.Directory{FS: s.retryFS, Path: s.options.Directory}
	for _, path := range []string{directory.Join(layout.LossFileName), directory.GetChild(layout.NetworkDirectoryName).Join(s.getArchivedLossName())} {
		text, readError := fileutil.ReadFile(directory.FS, path)
		if errors.Is(readError, fs.ErrNotExist) {
			continue
		}
		if readError != nil && !fileutil.IsUnreadable(readError) {
			return readError
		}
		if _, statError := directory.FS.Stat(path); statError != nil {
			continue // Its directory is unreadable.
		}
		var loss Loss
		if _, parseError := fmt.Sscanf(string(text), lossFormat, &loss.LostCount, &loss.ReissuedCount); parseError != nil {
			loss.LostCount = 1 // The file exists only after a loss.
		}
		if s.journal.RecordLoss(loss) == nil && directory.FS.Remove(path) == nil {
			_ = fileutil.SyncDirectory(directory.FS, directory.FS.PathDir(path)) // The report would only return.
		}
	}
	return nil
}

func (s *Store) recordLoss(loss Loss) error {
	if defect.IsEnabled(defect.NoLossReport) {
		return nil
	}
	if err := s.journal.RecordLoss(loss); err != nil {
		return fmt.Errorf("%w: record the loss of a write: %w", ErrStorage, err)
	}
	return nil
}

// AcknowledgeLoss durably ends the report of GetLoss.
func (s *Store) AcknowledgeLoss() error {
	if err := errors.Join(s.adoptLossFiles(), s.journal.ClearLoss()); err != nil {
		return fmt.Errorf("%w: acknowledge the loss of a write: %w", ErrStorage, err)
	}
	return nil
}
