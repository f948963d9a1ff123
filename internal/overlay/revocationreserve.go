package overlay

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/identity"
)

// reserveFileName holds, as PEM padded with newlines, the revocations that the two copies could not take.
// It is overwritten in place, which needs no free space unless the file system copies on write.
const reserveFileName = "reserved-revocations.pem"

// reserveFileBytes has room for 128 revocations with the longest name.
const reserveFileBytes = 32 << 10

// revocationReserve is the state of reserveFileName. secretFiles.mutex guards it.
type revocationReserve struct {
	isAllocated bool
	// content is the file without its padding. It only grows until the copies have its entries, so a torn write damages no earlier one.
	content []byte
	// hasEntry says that the file has a revocation, of any CA.
	hasEntry bool
}

// loadReserve adds the valid revocations of reserveFileName and of the marker files.
func (o *Overlay) loadReserve() error {
	if err := o.loadMarkers(); err != nil {
		return err
	}
	path := o.getStatePath(reserveFileName)
	content, err := o.readStateFile(path)
	if fileutil.IsInconclusive(err) {
		return fmt.Errorf("read revocations: %w", err)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // The file is nearly always empty, so its damage stops no start.
		o.logger.Warn("replacing an unreadable file", "file", path, "error", errors.Join(err, o.keepUnreadableFile(path)))
		return nil
	}
	reserve := &o.secretFiles.reserve
	reserve.isAllocated = len(content) >= reserveFileBytes
	entries := identity.SplitRevocations(content)
	reserve.content, reserve.hasEntry = trimReservePadding(content, entries), len(entries) > 0
	return o.addUnsavedEntries(entries)
}

// addUnsavedEntries adds the valid entries of reserveFileName or the marker files. The next save moves the others to
// foreignFileName, so that a start with other credentials erases nothing, and ListPreviouslyRevoked lists them only once.
func (o *Overlay) addUnsavedEntries(entries [][]byte) error {
	if err := o.addValidRevocations(entries); err != nil {
		return err
	}
	var foreign []identity.Revocation
	for _, raw := range entries {
		if _, err := o.config.Credentials.VerifyRevocation(raw); err != nil {
			foreign = append(foreign, identity.Revocation{Raw: raw})
		}
	}
	if len(foreign) == 0 {
		return nil
	}
	o.secretFiles.revocations.needsRewrite = true
	return o.loadForeignRevocations(foreign)
}

// listForeignUnsavedEntries returns the entries of reserveFileName and the marker files that the CA of credentials has not signed.
// A disk that stays full across a change of CA has entries of both.
func listForeignUnsavedEntries(stateDirectory string, credentials *identity.Credentials) [][]byte {
	entries, _ := listMarkers(stateDirectory) // Start reports both errors.
	content, _ := os.ReadFile(filepath.Join(stateDirectory, reserveFileName))
	entries = append(entries, identity.SplitRevocations(content)...)
	isValid := func(raw []byte) bool {
		_, err := credentials.VerifyRevocation(raw)
		return err == nil
	}
	unverified := slices.DeleteFunc(slices.Clone(entries), isValid)
	if len(unverified) > 1 && len(unverified) == len(entries) {
		return unverified
	}
	// Nothing but a repair tells damage to the only entry, or to one beside a valid entry, from a change of CA.
	repairCount := 0
	return slices.DeleteFunc(unverified, func(raw []byte) bool {
		repairCount++
		return repairCount <= maxRepairCount && isValid(credentials.RepairRevocation(raw))
	})
}

// trimReservePadding cuts content after the last intact one of its entries, so that damaged padding counts as free space.
func trimReservePadding(content []byte, entries [][]byte) []byte {
	length := 0
	for _, raw := range entries {
		encoded := identity.EncodeRevocations(identity.Revocation{Raw: raw})
		if offset := bytes.Index(content[length:], encoded); offset >= 0 {
			length += offset + len(encoded)
		}
	}
	return content[:length]
}

// appendToReserve saves as many as fit of the revocations that the copies lack.
func (o *Overlay) appendToReserve() error {
	reserve := &o.secretFiles.reserve
	if !reserve.isAllocated {
		return o.createMarkers()
	}
	content := slices.Clip(reserve.content)
	for _, revocation := range o.revocations.ListFrom(o.secretFiles.revocations.savedCount) {
		encoded := identity.EncodeRevocations(revocation)
		if bytes.Contains(content, encoded) {
			continue
		}
		if len(content)+len(encoded) > reserveFileBytes {
			break
		}
		content = append(content, encoded...)
	}
	if len(content) == len(reserve.content) {
		return nil
	}
	if err := writeExistingFile(o.getStatePath(reserveFileName), 0, content); err != nil {
		return err
	}
	reserve.content, reserve.hasEntry = content, true
	return nil
}

// resetReserve allocates or empties the file. The copies or foreignFileName must have all of its entries.
func (o *Overlay) resetReserve() error {
	reserve := &o.secretFiles.reserve
	if reserve.isAllocated && !reserve.hasEntry {
		return nil
	}
	path, padding := o.getStatePath(reserveFileName), bytes.Repeat([]byte{'\n'}, reserveFileBytes)
	*reserve = revocationReserve{}
	// A new file needs free space, and replaces one that is missing or has a bad sector.
	if writeExistingFile(path, 0, padding) != nil {
		if err := identity.WriteSecret(path, padding); err != nil {
			return err
		}
	}
	reserve.isAllocated = true
	return nil
}
