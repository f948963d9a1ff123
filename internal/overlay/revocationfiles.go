package overlay

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/identity"
)

// RevocationFileName is the file in Config.StateDirectory that holds the revocations, as PEM.
const RevocationFileName = "revocations.pem"

// signerFileName holds the fleet ID of the CA that has signed all saved revocations, or nothing during a change of CA.
// It tells an entry that is damaged alike in both copies from one of another CA.
const signerFileName = "signer"

// foreignFileName holds the revocations of other CAs, for a start with their credentials. Each is in it twice, against damage.
const foreignFileName = "foreign-revocations.pem"

// unreadableFilePrefix starts the name of a file of revocations that had a read error. Each start reads it again.
const unreadableFilePrefix = "unreadable-revocations-"

// maxRepairCount bounds the time of a start, since one repair checks up to 12,000 signatures.
const maxRepairCount = 4

// revocationFileNames are the two copies, in the order in which they are written. A write of the
// second starts only after the first is durable, so a crash damages at most one.
var revocationFileNames = [...]string{"revocations.copy.pem", RevocationFileName}

// revocationFiles is the state of the two copies. secretFiles.mutex guards it.
type revocationFiles struct {
	// savedCount is the number of revocations, in the order of RevocationSet.ListFrom, that both copies hold.
	savedCount int
	// needsRewrite says that a copy is damaged or outdated, or may end with a partial append.
	needsRewrite bool
	// hasOwnSigner says that signerFileName names this fleet's CA.
	hasOwnSigner bool
	// unsavedForeign is the next content of foreignFileName, or nil if no other file holds an entry that it lacks.
	unsavedForeign []byte
}

// saveRevocations returns once both copies hold every known revocation. It needs secretFiles.mutex.
func (o *Overlay) saveRevocations() error {
	files := &o.secretFiles.revocations
	if !files.needsRewrite {
		added := o.revocations.ListFrom(files.savedCount)
		if len(added) == 0 {
			return nil
		}
		if o.writeRevocationFiles(appendFile, identity.EncodeRevocations(added...)) == nil {
			files.savedCount += len(added)
			return nil
		}
		files.needsRewrite = true
	}
	if err := o.saveForeignRevocations(); err != nil {
		return err
	}
	all, write := o.revocations.ListFrom(0), identity.WriteSecret
	if len(all) == 0 {
		write = removeFile // An empty copy would count as truncated.
	}
	if err := o.writeRevocationFiles(write, identity.EncodeRevocations(all...)); err != nil {
		return err
	}
	if !files.hasOwnSigner {
		if err := identity.WriteSecret(o.getStatePath(signerFileName), []byte(o.config.Credentials.FleetID())); err != nil {
			return err
		}
	}
	files.savedCount, files.needsRewrite, files.hasOwnSigner = len(all), false, true
	return nil
}

// saveForeignRevocations precedes the rewrite that removes another CA's entries from the copies.
func (o *Overlay) saveForeignRevocations() error {
	files := &o.secretFiles.revocations
	if files.unsavedForeign == nil {
		return nil
	}
	if err := identity.WriteSecret(o.getStatePath(foreignFileName), files.unsavedForeign); err != nil {
		return err
	}
	if err := removeFile(o.getStatePath(signerFileName), nil); err != nil {
		return err
	}
	files.unsavedForeign, files.hasOwnSigner = nil, false
	return nil
}

// loadForeignRevocations adds the entries of foreignFileName that this fleet's CA has signed,
// and prepares that file's next content if added, the entries of another CA in other files, is not empty.
func (o *Overlay) loadForeignRevocations(added []identity.Revocation) error {
	path := o.getStatePath(foreignFileName)
	content, err := o.readStateFile(path)
	if fileutil.IsUnreadable(err) && len(added) > 0 {
		err = o.keepUnreadableFile(path)
	} else if fileutil.IsUnreadable(err) {
		err = nil
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	entries := countRevocationCopies([][]byte{content, o.secretFiles.revocations.unsavedForeign, identity.EncodeRevocations(added...)})
	var encoded []byte
	for _, raw := range entries.distinct {
		encoded = append(encoded, identity.EncodeRevocations(identity.Revocation{Raw: raw})...)
	}
	if err := o.addValidRevocations(entries.distinct); err != nil {
		return err
	}
	if len(added) > 0 {
		o.logger.Warn("ignoring saved revocations that this fleet's CA has not signed", "count", len(added))
		o.secretFiles.revocations.unsavedForeign = slices.Concat(encoded, encoded)
	}
	return nil
}

// removeFile durably removes the file at path, if there is one.
func removeFile(path string, _ []byte) error {
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return fileutil.SyncDirectory(fileutil.Disk, filepath.Dir(path))
}

func (o *Overlay) writeRevocationFiles(write func(path string, data []byte) error, data []byte) error {
	for _, name := range revocationFileNames {
		if err := write(o.getStatePath(name), data); err != nil {
			return err
		}
	}
	return nil
}

// appendFile durably extends an existing file.
func appendFile(path string, data []byte) error { return writeExistingFile(path, os.O_APPEND, data) }

// writeExistingFile durably writes data at offset 0, or at the end if flag is os.O_APPEND.
func writeExistingFile(path string, flag int, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|flag, 0)
	if err != nil {
		return err
	}
	if _, err = file.Write(data); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// loadRevocations takes each revocation from whichever copy has it intact. If none has, a relay fails, since it
// may be the only holder. A tablet continues as after the loss of its disk: it has no operator, and may have writes to upload.
func (o *Overlay) loadRevocations() error {
	var contents [][]byte
	var paths, unreadablePaths []string
	for _, name := range revocationFileNames {
		path := o.getStatePath(name)
		switch content, err := o.readStateFile(path); {
		case err == nil:
			paths, contents = append(paths, path), append(contents, content)
		case fileutil.IsUnreadable(err):
			paths, unreadablePaths = append(paths, path), append(unreadablePaths, path)
		case !errors.Is(err, fs.ErrNotExist):
			return fmt.Errorf("read revocations: %w", err)
		}
	}
	signer, err := o.readStateFile(o.getStatePath(signerFileName))
	if fileutil.IsInconclusive(err) { // Otherwise an unknown signer counts as another CA.
		return fmt.Errorf("read the signer of the revocations: %w", err)
	}
	files := &o.secretFiles.revocations
	files.hasOwnSigner = string(signer) == o.config.Credentials.FleetID()
	repairSingleRevocation(contents, signer, o.config.Credentials)
	recoveredBytes, isUnanimous, err := o.mergeRevocationCopies(contents, len(paths))
	if err != nil {
		return fmt.Errorf("read revocations from %s: %w", o.config.StateDirectory, err)
	}
	if len(paths) == 0 {
		return nil
	}
	// Damage keeps the size of a copy or shortens it, and only a partial append lengthens it.
	if !slices.ContainsFunc(contents, func(content []byte) bool { return len(content) > 0 && len(content) <= recoveredBytes }) {
		if o.isRelay() {
			return fmt.Errorf("the revocations in %s are damaged, so this relay could admit a revoked device; replace them with %s of another node, "+
				"or delete them and repeat \"dagkv fleet revoke\" for each name in revoked.txt", strings.Join(paths, " and "), RevocationFileName)
		}
		if err := o.repairRevocations(contents); err != nil {
			return err
		}
		o.logger.Error("saved revocations are damaged; those beyond repair are lost until a peer resends them", "files", paths)
	} else if !isUnanimous && len(paths) == len(revocationFileNames) {
		o.logger.Warn("repairing a copy of the revocations", "files", paths)
	}
	for _, path := range unreadablePaths {
		if err := o.keepUnreadableFile(path); err != nil {
			return err
		}
	}
	files.savedCount = len(o.revocations.ListFrom(0))
	files.needsRewrite = !isUnanimous || len(contents) < len(revocationFileNames) || !files.hasOwnSigner
	return nil
}

// repairRevocations adds the entries of contents that have one wrong character. It tries at most maxRepairCount damaged ones.
func (o *Overlay) repairRevocations(contents [][]byte) error {
	repairCount := 0
	for _, content := range contents {
		for _, raw := range identity.SplitDamagedRevocations(content) {
			if _, isKnown := o.revocations.Find(raw); isKnown || repairCount == maxRepairCount {
				continue
			}
			if _, err := o.config.Credentials.VerifyRevocation(raw); err != nil {
				raw, repairCount = o.config.Credentials.RepairRevocation(raw), repairCount+1
			}
			if err := o.addValidRevocations([][]byte{raw}); err != nil {
				return err
			}
		}
	}
	return nil
}

// repairSingleRevocation corrects contents if it is one copy with one entry and signer is empty,
// as earlier releases save it. Nothing else tells damage to that entry from a change of CA.
func repairSingleRevocation(contents [][]byte, signer []byte, credentials *identity.Credentials) {
	if len(signer) > 0 || len(contents) != 1 {
		return
	}
	if entries := identity.SplitRevocations(contents[0]); len(entries) == 1 {
		// A longer file has had further entries, whose loss must stay visible.
		if repaired := identity.EncodeRevocations(identity.Revocation{Raw: credentials.RepairRevocation(entries[0])}); len(repaired) == len(contents[0]) {
			contents[0] = repaired
		}
	}
}

func (o *Overlay) readStateFile(path string) ([]byte, error) {
	return fileutil.ReadFile(cmp.Or(o.config.StateFS, fileutil.Disk), path)
}

// keepUnreadableFile renames the file at path, which has a read error, so that no rewrite replaces it.
func (o *Overlay) keepUnreadableFile(path string) error {
	for number := 0; ; number++ {
		target := o.getStatePath(fmt.Sprint(unreadableFilePrefix, number, ".pem"))
		_, err := os.Lstat(target)
		if err == nil {
			continue
		}
		if errors.Is(err, fs.ErrNotExist) {
			err = os.Rename(path, target)
		}
		if err != nil {
			return fmt.Errorf("keep the unreadable revocations in %s: %w", path, err)
		}
		return nil
	}
}

// loadKeptRevocations adds the valid revocations that have become readable in the files of keepUnreadableFile and in Config.ReplacedDirectories.
func (o *Overlay) loadKeptRevocations() error {
	for _, directory := range append([]string{o.config.StateDirectory}, o.config.ReplacedDirectories...) {
		isCurrent := directory == o.config.StateDirectory
		entries, err := os.ReadDir(directory)
		if err != nil && isCurrent {
			return fmt.Errorf("list revocation files: %w", err)
		}
		markers, _ := listMarkers(directory) // The next start retries the rest.
		if err := o.addValidRevocations(markers); err != nil {
			return err
		}
		for _, entry := range entries {
			if isCurrent && !strings.HasPrefix(entry.Name(), unreadableFilePrefix) {
				continue
			}
			content, _ := o.readStateFile(filepath.Join(directory, entry.Name())) // The next start retries the rest.
			if err := o.addValidRevocations(identity.SplitRevocations(content)); err != nil {
				return err
			}
		}
	}
	return nil
}

// addValidRevocations adds those of entries, which are in binary form, that this fleet's CA has signed.
func (o *Overlay) addValidRevocations(entries [][]byte) error {
	for _, raw := range entries {
		if revocation, err := o.config.Credentials.VerifyRevocation(raw); err == nil {
			if _, err := o.revocations.Add(revocation); err != nil {
				return err
			}
		}
	}
	return nil
}

// mergeRevocationCopies adds the valid revocations in contents, which are the readable ones of fileCount copies.
// It returns the PEM size of the intact entries, and whether every copy consists of exactly those.
func (o *Overlay) mergeRevocationCopies(contents [][]byte, fileCount int) (recoveredBytes int, isUnanimous bool, err error) {
	entries := countRevocationCopies(contents)
	copyCounts := entries.copyCounts
	var valid, unverified, foreign []identity.Revocation
	for _, raw := range entries.distinct {
		if revocation, err := o.config.Credentials.VerifyRevocation(raw); err != nil {
			unverified = append(unverified, identity.Revocation{Raw: raw})
		} else {
			valid = append(valid, revocation)
		}
	}
	for _, revocation := range valid {
		if _, err := o.revocations.Add(revocation); err != nil {
			return 0, false, err
		}
	}
	if !o.secretFiles.revocations.hasOwnSigner {
		// Beside a valid entry, one without a valid signature is damaged unless both copies have it.
		foreign = slices.DeleteFunc(unverified, func(entry identity.Revocation) bool {
			return len(valid) > 0 && copyCounts[string(entry.Raw)] < len(revocationFileNames)
		})
		if err := o.loadForeignRevocations(foreign); err != nil {
			return 0, false, err
		}
	}
	recoveredBytes = len(identity.EncodeRevocations(slices.Concat(foreign, valid)...))
	isUnanimous = len(contents) == fileCount && !slices.ContainsFunc(contents, func(content []byte) bool { return len(content) != recoveredBytes }) &&
		!slices.ContainsFunc(valid, func(entry identity.Revocation) bool { return copyCounts[string(entry.Raw)] < fileCount })
	return recoveredBytes, isUnanimous, nil
}

// revocationEntries has the unverified binary forms in some files, and how often each occurs.
type revocationEntries struct {
	distinct   [][]byte
	copyCounts map[string]int
}

func countRevocationCopies(contents [][]byte) revocationEntries {
	entries := revocationEntries{copyCounts: map[string]int{}}
	for _, content := range contents {
		for _, raw := range identity.SplitRevocations(content) {
			if entries.copyCounts[string(raw)]++; entries.copyCounts[string(raw)] == 1 {
				entries.distinct = append(entries.distinct, raw)
			}
		}
	}
	return entries
}

// ListPreviouslyRevoked returns the names that another CA than that of credentials has revoked, if that CA's revocations are
// still the saved ones of stateDirectory. Start moves them aside. They cannot be verified, so every readable copy must have an entry,
// unless a full disk has left it in the reserve or a marker file.
func ListPreviouslyRevoked(stateDirectory string, credentials *identity.Credentials) (names []string) {
	signer, _ := os.ReadFile(filepath.Join(stateDirectory, signerFileName))
	if string(signer) == credentials.FleetID() {
		return nil
	}
	var contents [][]byte
	for _, name := range revocationFileNames {
		if content, err := os.ReadFile(filepath.Join(stateDirectory, name)); err == nil { // Start reports an error.
			contents = append(contents, content)
		}
	}
	repairSingleRevocation(contents, signer, credentials)
	entries := countRevocationCopies(contents)
	for _, raw := range entries.distinct {
		if _, err := credentials.VerifyRevocation(raw); err == nil {
			return nil
		}
		if name, found := identity.ReadRevokedName(raw); found && entries.copyCounts[string(raw)] >= len(contents) {
			names = append(names, name)
		}
	}
	for _, raw := range listForeignUnsavedEntries(stateDirectory, credentials) {
		if name, found := identity.ReadRevokedName(raw); found {
			names = append(names, name)
		}
	}
	return names
}
