// Package revocation keeps the revocations that a node knows on stable storage.
package revocation

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/control"
	"github.com/norvane/dagkv/internal/identity"
)

const (
	// RecordName is the name of the control file.
	RecordName = "revocations"
	// spareBytes has room for over 200 revocations with the longest name to arrive on a full disk.
	spareBytes = 32 << 10
	// incompleteEntry, among the revocations of other CAs, saves IsIncomplete. An earlier release keeps it like any of those.
	incompleteEntry = "incomplete"
)

// Config configures a Store. All fields are required.
type Config struct {
	Credentials *identity.Credentials
	// FS should tell fileutil.ErrReadOutage from a bad sector.
	FS               vfs.FS
	ControlDirectory string
	// InboxDirectories may have revocations outside the control file. The first one exists and is writable.
	InboxDirectories []string
	// IsUpgrade says that an earlier release may have written the inbox in place. That of a backup had a checksum.
	IsUpgrade bool
	Logger    *slog.Logger
}

// Store has the revocations of the node's CA in Set. It also keeps those of other CAs, for a start with their credentials.
type Store struct {
	// Set may grow at any time. Save makes it durable.
	Set identity.RevocationSet

	config Config
	file   *control.File
	// isIncomplete is read without mutex, which a stalled fsync may hold.
	isIncomplete atomic.Bool

	// mutex is held during a save, and guards the rest.
	mutex sync.Mutex
	// foreign has the binary forms that the node's CA has not signed.
	foreign [][]byte
	// previousNames is the result of ListPreviouslyRevoked.
	previousNames []string
	// savedCount is the number of revocations of Set in the control file, or -1 if the file is outdated in another way.
	savedCount int
	// isIncompleteSaved says that the control file has incompleteEntry.
	isIncompleteSaved bool
	// inboxPaths are the files to remove after the next save.
	inboxPaths []string
}

// Open loads the revocations. If saved ones are destroyed, a relay fails, since it may be their only holder.
// A tablet continues with IsIncomplete: it has no operator, and may have writes to upload.
func Open(config Config) (*Store, error) {
	file, err := control.Open(config.FS, config.ControlDirectory, RecordName, spareBytes)
	if err != nil {
		return nil, err
	}
	saved, err := decodeRecord(file.Get())
	if err != nil {
		return nil, fmt.Errorf("decode the control file %q: %w", RecordName, err)
	}
	s := &Store{config: config, file: file, previousNames: saved.previousNames, savedCount: len(saved.own)}
	if saved.fleetID != config.Credentials.FleetID() && len(file.Get()) > 0 {
		s.savedCount = -1
		s.addPreviousNames(saved.own)
	}
	foreignCount := len(saved.foreign)
	saved.foreign = slices.DeleteFunc(saved.foreign, func(raw []byte) bool { return string(raw) == incompleteEntry })
	s.isIncompleteSaved = len(saved.foreign) < foreignCount
	s.isIncomplete.Store(s.isIncompleteSaved && config.Credentials.Role != identity.RoleRelay)
	if s.foreign, err = s.addValid(slices.Concat(saved.own, saved.foreign)); err != nil {
		return nil, err
	}
	damagedPaths, err := s.loadInbox(len(file.Get()) == 0)
	if err != nil {
		return nil, fmt.Errorf("read revocations: %w", err)
	}
	if paths := control.ListPaths(config.FS, config.ControlDirectory, RecordName); file.IsLost() {
		damagedPaths = append(damagedPaths, paths[:]...)
	}
	if len(damagedPaths) > 0 && config.Credentials.Role == identity.RoleRelay {
		return nil, fmt.Errorf("the revocations in %s are damaged, so this relay could admit a revoked device; delete those files, "+
			"start the relay and repeat \"dagkv fleet revoke\" for each name in revoked.txt", strings.Join(damagedPaths, " and "))
	} else if len(damagedPaths) > 0 {
		config.Logger.Error("saved revocations are damaged; those beyond repair are lost until a peer resends them", "files", damagedPaths)
		s.isIncomplete.Store(true)
	}
	return s, nil
}

// IsIncomplete reports whether damage may have destroyed a revocation of this tablet since the last MarkComplete, also in an earlier run.
func (s *Store) IsIncomplete() bool { return s.isIncomplete.Load() }

// MarkComplete is for a tablet that has the same revocations as a relay. The next Save makes it durable.
func (s *Store) MarkComplete() { s.isIncomplete.Store(false) }

// addValid adds the binary forms that the node's CA has signed to Set, and returns the others.
func (s *Store) addValid(entries [][]byte) (unverified [][]byte, err error) {
	for _, raw := range entries {
		if _, isKnown := s.Set.Find(raw); isKnown {
			continue
		}
		if revocation, err := s.config.Credentials.VerifyRevocation(raw); err != nil {
			unverified = append(unverified, raw)
		} else if _, err := s.Set.Add(revocation); err != nil {
			return nil, err
		}
	}
	return unverified, nil
}

func (s *Store) addPreviousNames(entries [][]byte) {
	for _, raw := range entries {
		if name, found := identity.ReadRevokedName(raw); found {
			s.previousNames = append(s.previousNames, name)
		}
	}
	slices.Sort(s.previousNames)
	s.previousNames = slices.Compact(s.previousNames)
}

// ListPreviouslyRevoked returns the names that the node's previous CA had revoked, until ClearPreviouslyRevoked is saved.
func (s *Store) ListPreviouslyRevoked() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.previousNames
}

// ClearPreviouslyRevoked is for a node that has durably forgotten those devices. The new CA may enrol their names again.
func (s *Store) ClearPreviouslyRevoked() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.previousNames) > 0 {
		s.previousNames, s.savedCount = nil, -1
	}
}

// Save returns once all copies of the control file have the revocations that Set had at the call.
func (s *Store) Save() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// The flag is read first, so that a file without it has the revocations that have cleared it.
	isIncomplete := s.IsIncomplete()
	revocations := s.Set.ListFrom(0)
	// Lost files stand for the flag, and may become readable again.
	if len(revocations) != s.savedCount || isIncomplete != (s.isIncompleteSaved || s.file.IsLost()) {
		next := record{fleetID: s.config.Credentials.FleetID(), foreign: s.foreign, previousNames: s.previousNames}
		if isIncomplete {
			next.foreign = append(slices.Clip(next.foreign), []byte(incompleteEntry))
		}
		for _, revocation := range revocations {
			next.own = append(next.own, revocation.Raw)
		}
		if err := s.file.Save(next.encode()); err != nil {
			s.createMarkers(revocations[max(0, s.savedCount):])
			return err
		}
		s.savedCount, s.isIncompleteSaved = len(revocations), isIncomplete
	}
	s.removeInboxFiles()
	return nil
}
