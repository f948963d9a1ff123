package identity

import (
	"bytes"
	"encoding/base64"
	"os"
	"regexp"
	"slices"
	"unicode/utf8"

	"github.com/norvane/dagkv/internal/fileutil"
)

// CopySuffix names the second copy of a credentials file. It is not in the data directory, which operators copy to other devices.
// It ends like a key file, so that the rules which keep those out of version control cover it.
const CopySuffix = ".copy.pem"

// SyncCredentialsCopy makes the copy of the credentials file at path equal to it, or repairs that file from the copy, which it reports.
func SyncCredentialsCopy(path string) (isRepaired bool, err error) {
	if _, err := readCredentials(path); err != nil {
		if _, data := recoverFromCopy(path); data != nil {
			return true, WriteSecret(path, data)
		}
		return false, err
	}
	data, err := readBoundedFile(path)
	if saved, _ := readBoundedFile(path + CopySuffix); err != nil || bytes.Equal(saved, data) {
		return false, err
	}
	return false, WriteSecret(path+CopySuffix, data)
}

// recoverFromCopy returns the copy of the invalid credentials file at path, and its content. It returns nil
// if that file is absent or may be an operator's faulty replacement, since the copy may then be of an identity that has ended.
func recoverFromCopy(path string) (*Credentials, []byte) {
	key, saved, err := readPrivateKey(path + CopySuffix)
	if err != nil {
		return nil, nil
	}
	credentials, err := parseCredentials(key, saved)
	if err != nil {
		return nil, nil
	}
	data, err := readBoundedFile(path)
	// The first block of each type is the key, and a certificate of that key.
	joinedLines := bytes.Join(bytes.Fields(data), nil)
	sharesFirstBlock := func(blockType string) bool {
		return bytes.Contains(joinedLines, base64.StdEncoding.AppendEncode(nil, DecodePEM(saved, blockType)[0]))
	}
	isOverwritten := len(data) == len(saved) && (bytes.IndexByte(data, 0) >= 0 || !utf8.Valid(data)) && !hasForeignText(data, saved)
	if (fileutil.IsUnreadable(err) || isOverwritten) && !isNewerThanCopy(path) || sharesFirstBlock(pemPrivateKey) || sharesFirstBlock(pemCertificate) {
		return credentials, saved
	}
	return nil, nil
}

// base64Run is too long to occur in random bytes, and short enough that a line of PEM with one damaged byte still has a match.
var base64Run = regexp.MustCompile(`[A-Za-z0-9+/]{24}`)

// hasForeignText reports whether data has base64 text that saved lacks, as what is left of another enrolment does.
func hasForeignText(data, saved []byte) bool {
	return slices.ContainsFunc(base64Run.FindAll(data, -1), func(run []byte) bool { return !bytes.Contains(saved, run) })
}

// isNewerThanCopy reports whether the file at path has been written after its copy. Damage changes no modification time.
func isNewerThanCopy(path string) bool {
	file, err := os.Stat(path)
	saved, savedError := os.Stat(path + CopySuffix)
	return err == nil && savedError == nil && file.ModTime().After(saved.ModTime())
}
