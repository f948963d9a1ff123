package overlay

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/identity"
)

// RevocationFileName is the file in Config.StateDirectory that holds the revocations, as PEM.
const RevocationFileName = "revocations.pem"

// signerFileName holds the fleet ID of the CA that has signed all saved revocations, or nothing after a change of CA.
// It tells an entry that is damaged alike in both copies from one of another CA.
const signerFileName = "signer"

// revocationFileNames are the two copies, in the order in which they are written. A write of the
// second starts only after the first is durable, so a crash damages at most one.
var revocationFileNames = [...]string{"revocations.copy.pem", RevocationFileName}

// revocationFiles is the state of the two copies. secretFiles.mutex guards it.
type revocationFiles struct {
	// savedCount is the number of revocations, in the order of RevocationSet.ListFrom, that both copies hold.
	savedCount int
	// needsRewrite says that a copy is damaged or outdated, or may end with a partial append.
	needsRewrite bool
	// foreign holds the revocations of another CA, as PEM. They are kept for a start with that CA's credentials.
	foreign []byte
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
	if err := identity.WriteSecret(o.getStatePath(signerFileName), []byte(o.getSigner())); err != nil {
		return err
	}
	all := o.revocations.ListFrom(0)
	if err := o.writeRevocationFiles(identity.WriteSecret, slices.Concat(files.foreign, identity.EncodeRevocations(all...))); err != nil {
		return err
	}
	files.savedCount, files.needsRewrite = len(all), false
	return nil
}

// getSigner returns the content that signerFileName should have.
func (o *Overlay) getSigner() string {
	if len(o.secretFiles.revocations.foreign) > 0 {
		return ""
	}
	return o.config.Credentials.FleetID()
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
func appendFile(path string, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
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
		switch content, err := os.ReadFile(path); {
		case err == nil:
			paths, contents = append(paths, path), append(contents, content)
		case fileutil.IsUnreadable(err):
			paths, unreadablePaths = append(paths, path), append(unreadablePaths, path)
		case !errors.Is(err, fs.ErrNotExist):
			return fmt.Errorf("read revocations: %w", err)
		}
	}
	if len(paths) == 0 {
		return nil
	}
	signer, _ := os.ReadFile(o.getStatePath(signerFileName)) // An unknown signer counts as another CA.
	recoveredBytes, isUnanimous, err := o.mergeRevocationCopies(contents, len(paths), string(signer))
	if err != nil {
		return fmt.Errorf("read revocations from %s: %w", o.config.StateDirectory, err)
	}
	// Damage keeps the size of a copy or shortens it, and only a partial append lengthens it.
	if !slices.ContainsFunc(contents, func(content []byte) bool { return len(content) > 0 && len(content) <= recoveredBytes }) {
		if o.isRelay() {
			return fmt.Errorf("the revocations in %s are damaged, so this relay could admit a revoked device; replace them with %s of another node, "+
				"or delete them and repeat \"dagkv fleet revoke\" for each name in revoked.txt", strings.Join(paths, " and "), RevocationFileName)
		}
		o.logger.Error("saved revocations are lost until a peer resends them", "files", paths)
	} else if !isUnanimous && len(paths) == len(revocationFileNames) {
		o.logger.Warn("repairing a copy of the revocations", "files", paths)
	}
	for _, path := range unreadablePaths {
		_ = os.Remove(path) // The rewrite reports a failure.
	}
	files := &o.secretFiles.revocations
	files.savedCount = len(o.revocations.ListFrom(0))
	files.needsRewrite = !isUnanimous || len(contents) < len(revocationFileNames) || string(signer) != o.getSigner()
	return nil
}

// mergeRevocationCopies adds the valid revocations in contents, which are the readable ones of fileCount copies.
// It returns the PEM size of the intact entries, and whether every copy consists of exactly those.
func (o *Overlay) mergeRevocationCopies(contents [][]byte, fileCount int, signer string) (recoveredBytes int, isUnanimous bool, err error) {
	copyCounts := map[string]int{}
	var valid, unverified []identity.Revocation
	for _, content := range contents {
		for _, raw := range identity.SplitRevocations(content) {
			if copyCounts[string(raw)]++; copyCounts[string(raw)] > 1 {
				continue
			}
			if revocation, err := o.config.Credentials.VerifyRevocation(raw); err != nil {
				unverified = append(unverified, identity.Revocation{Raw: raw})
			} else {
				valid = append(valid, revocation)
			}
		}
	}
	for _, revocation := range valid {
		if _, err := o.revocations.Add(revocation); err != nil {
			return 0, false, err
		}
	}
	// An entry without a valid signature is intact if another CA may have signed it, and both copies have it.
	// A single file, as from a backup, has one CA.
	foreign := slices.DeleteFunc(unverified, func(entry identity.Revocation) bool {
		return signer == o.config.Credentials.FleetID() || copyCounts[string(entry.Raw)] < fileCount || fileCount == 1 && len(valid) > 0
	})
	if len(foreign) > 0 {
		o.logger.Warn("ignoring saved revocations that this fleet's CA has not signed", "count", len(foreign))
	}
	o.secretFiles.revocations.foreign = identity.EncodeRevocations(foreign...)
	recoveredBytes = len(o.secretFiles.revocations.foreign) + len(identity.EncodeRevocations(valid...))
	isUnanimous = len(contents) == fileCount && !slices.ContainsFunc(contents, func(content []byte) bool { return len(content) != recoveredBytes }) &&
		!slices.ContainsFunc(valid, func(entry identity.Revocation) bool { return copyCounts[string(entry.Raw)] < fileCount })
	return recoveredBytes, isUnanimous, nil
}
