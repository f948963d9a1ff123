package revocation

import (
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/identity"
)

// The inbox is the files with revocations that the control file may lack: that of a restored backup, those of
// store formats 1 to 3, and markers. They have no checksum. A save removes those that Open has read.
const (
	// BackupFileName has all revocations as PEM. Store formats 1 to 3 use this name too.
	BackupFileName = "revocations.pem"
	// SignerFileName has the fingerprint of their CA, which tells damaged entries from those of another CA. Store formats 1 and 2 lack it.
	SignerFileName = "signer"
	// The other files of store format 3 are a second copy, and the revocations of earlier CAs.
	copyFileName    = "revocations.copy.pem"
	foreignFileName = "foreign-revocations.pem"
	// markerPrefix and a revocation in base64url name an empty file, which a disk takes that has no block for the control file.
	markerPrefix = "unsaved-"
)

const (
	// maxMarkerCount bounds the inodes that the markers take.
	maxMarkerCount = 128
	// maxRepairCount bounds the time of a start, since one repair checks up to 12,000 signatures.
	maxRepairCount = 4
)

// inboxFile is the content of a file as PEM.
type inboxFile struct {
	name, path   string
	content      []byte
	isUnreadable bool
}

// readInbox fails if the first directory has a read error other than a bad sector in a file. The others have had errors before.
func (s *Store) readInbox() (files []inboxFile, err error) {
	for index, directory := range s.config.InboxDirectories {
		names, err := s.config.FS.List(directory)
		if err != nil && index == 0 && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for _, name := range names {
			file := inboxFile{name: name, path: s.config.FS.PathJoin(directory, name)}
			if text, isMarker := strings.CutPrefix(name, markerPrefix); isMarker {
				raw, _ := base64.RawURLEncoding.DecodeString(text) // The signature check rejects a partial result.
				file.content = identity.EncodeRevocations(identity.Revocation{Raw: raw})
			} else if name == SignerFileName || strings.Contains(name, "revocations") {
				file.content, err = fileutil.ReadFile(s.config.FS, file.path)
				if file.isUnreadable = err != nil; file.isUnreadable && index == 0 && !fileutil.IsUnreadable(err) {
					return nil, err
				}
			} else {
				continue
			}
			files = append(files, file)
		}
	}
	return files, nil
}

// loadInbox adds the revocations of the inbox. If isOnlySource, it returns the full copies unless one of them is complete after the repairs.
func (s *Store) loadInbox(isOnlySource bool) (damagedPaths []string, err error) {
	files, err := s.readInbox()
	if err != nil {
		return nil, err
	}
	var copies []inboxFile
	hasSigner, hasOwnSigner, repairer := false, false, entryRepairer{s.config.Credentials, map[string][]byte{}}
	for _, file := range files {
		if !file.isUnreadable {
			s.inboxPaths = append(s.inboxPaths, file.path)
		}
		hasSigner = hasSigner || file.name == SignerFileName
		hasOwnSigner = hasOwnSigner || file.name == SignerFileName && string(file.content) == s.config.Credentials.FleetID()
		isCopy := file.name == BackupFileName || file.name == copyFileName
		if isCopy {
			copies = append(copies, file)
			continue
		}
		unverified, err := s.addValid(identity.SplitRevocations(file.content))
		if err == nil && file.name != foreignFileName {
			unverified, err = s.addValid(repairer.repairAll(unverified))
			s.addPreviousNames(unverified)
		}
		if err != nil {
			return nil, err
		}
		s.addForeign(unverified)
	}
	isComplete, err := s.loadCopies(copies, hasOwnSigner, repairer)
	// Store formats 1 and 2 have one copy, without a checksum or a signer. A new CA enrols every device again, so its predecessor's
	// entries are normally older than that. If no entry verifies and one is not, only the operator can tell damage from a new CA.
	isAmbiguous := len(copies) == 1 && !hasSigner && s.config.IsUpgrade && isComplete && len(s.Set.List()) == 0 &&
		slices.ContainsFunc(s.foreign, func(raw []byte) bool { return !s.config.Credentials.PrecedesEnrolment(raw) })
	if isAmbiguous && isOnlySource && err == nil && s.config.Credentials.Role == identity.RoleRelay {
		return nil, fmt.Errorf("no revocation in %s has a valid signature, so this relay could admit a revoked device; if the fleet has changed its CA, create the empty file %s, "+
			"and otherwise delete the first file, start the relay and repeat \"dagkv fleet revoke\" for each name in revoked.txt",
			copies[0].path, s.config.FS.PathJoin(s.config.InboxDirectories[0], SignerFileName))
	} else if isAmbiguous && isOnlySource {
		s.isIncomplete.Store(true)
	}
	for _, file := range copies {
		if !isComplete && isOnlySource {
			damagedPaths = append(damagedPaths, file.path)
		}
	}
	return damagedPaths, err
}

// loadCopies adds the entries of the files that each had all revocations, and reports whether they account for every byte of one.
func (s *Store) loadCopies(copies []inboxFile, hasOwnSigner bool, repairer entryRepairer) (isComplete bool, err error) {
	// intact has the entries that verify, and unverifiedCounts the number of copies that have each of the others.
	intact, unverifiedCounts, readableCount := map[string]bool{}, map[string]int{}, 0
	addEntries := func(entries [][]byte) ([][]byte, error) {
		unverified, err := s.addValid(entries)
		for _, raw := range entries {
			intact[string(raw)] = true
		}
		for _, raw := range unverified {
			delete(intact, string(raw))
		}
		return unverified, err
	}
	hasCompleteCopy := func() bool {
		intactBytes := 0
		for raw := range intact {
			intactBytes += len(identity.EncodeRevocations(identity.Revocation{Raw: []byte(raw)}))
		}
		// Damage keeps the size of a copy or shortens it, and only a partial append lengthens it.
		return slices.ContainsFunc(copies, func(file inboxFile) bool { return len(file.content) > 0 && len(file.content) <= intactBytes })
	}
	for _, file := range copies {
		unverified, err := addEntries(identity.SplitRevocations(file.content))
		if err != nil {
			return false, err
		}
		for _, raw := range unverified {
			unverifiedCounts[string(raw)]++
		}
		if !file.isUnreadable {
			readableCount++
		}
	}
	for _, file := range copies {
		if hasCompleteCopy() {
			return true, nil
		}
		damaged := slices.DeleteFunc(identity.SplitDamagedRevocations(file.content), func(raw []byte) bool { return intact[string(raw)] })
		if _, err := addEntries(repairer.repairAll(damaged)); err != nil {
			return false, err
		}
	}
	// Only the signer file, a valid entry or another copy tells a damaged entry from one of another CA.
	if isForeign := !hasOwnSigner && len(intact) == 0; isForeign || !hasOwnSigner && readableCount > 1 {
		var foreign, unanimous [][]byte
		for raw, count := range unverifiedCounts {
			if isForeign || count >= readableCount {
				intact[raw], foreign = true, append(foreign, []byte(raw))
			}
			if isForeign && count >= readableCount {
				unanimous = append(unanimous, []byte(raw))
			}
		}
		if s.addForeign(foreign); isForeign && len(foreign) > 0 {
			s.config.Logger.Warn("no saved revocation has a valid signature; unless the fleet has a new CA they are damaged, so repeat dagkv fleet revoke", "count", len(foreign))
		}
		s.addPreviousNames(unanimous)
	}
	return hasCompleteCopy(), nil
}

func (s *Store) addForeign(entries [][]byte) {
	if len(entries) > 0 {
		s.foreign, s.savedCount = append(s.foreign, entries...), -1
		slices.SortFunc(s.foreign, slices.Compare)
		s.foreign = slices.CompactFunc(s.foreign, slices.Equal)
	}
}

// entryRepairer corrects one wrong character in each of up to maxRepairCount distinct entries.
type entryRepairer struct {
	credentials *identity.Credentials
	results     map[string][]byte
}

// repairAll replaces the elements of entries that it can repair, and returns entries.
func (r entryRepairer) repairAll(entries [][]byte) [][]byte {
	for index, raw := range entries {
		if _, err := r.credentials.VerifyRevocation(raw); err != nil && r.results[string(raw)] == nil && len(r.results) < maxRepairCount {
			r.results[string(raw)] = r.credentials.RepairRevocation(raw)
		}
		if repaired := r.results[string(raw)]; repaired != nil {
			entries[index] = repaired
		}
	}
	return entries
}

// createMarkers keeps as many of the newest unsaved revocations as the disk takes. The failed save is what the caller reports.
func (s *Store) createMarkers(unsaved []identity.Revocation) {
	directory := s.config.InboxDirectories[0]
	for _, revocation := range slices.Backward(unsaved) {
		path := s.config.FS.PathJoin(directory, markerPrefix+base64.RawURLEncoding.EncodeToString(revocation.Raw))
		if slices.Contains(s.inboxPaths, path) || len(s.inboxPaths) >= maxMarkerCount {
			continue
		}
		file, err := s.config.FS.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			break
		}
		_ = file.Close()
		s.inboxPaths = append(s.inboxPaths, path)
	}
	_ = fileutil.SyncDirectory(s.config.FS, directory)
}

// removeInboxFiles needs no fsync, since reading a file again is harmless.
func (s *Store) removeInboxFiles() {
	s.inboxPaths = slices.DeleteFunc(s.inboxPaths, func(path string) bool {
		err := s.config.FS.Remove(path)
		return err == nil || errors.Is(err, fs.ErrNotExist)
	})
}
