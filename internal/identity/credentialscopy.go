package identity

import (
	"bytes"
	"encoding/base64"
	"os"
	"regexp"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/norvane/dagkv/internal/fileutil"
)

// CopySuffix names the second copy of a credentials file. It is not in the data directory, which operators copy to other devices.
// It ends like a key file, so that the rules which keep those out of version control cover it.
const CopySuffix = ".copy.pem"

// SyncCredentialsCopy makes the copy of the credentials file at path equal to it, or repairs that file from the copy, which it reports.
func SyncCredentialsCopy(path string) (isRepaired bool, err error) {
	if _, err := readCredentials(path); err != nil {
		_, data := recoverFromCopy(path)
		if data == nil {
			return false, err
		}
		if err := WriteSecret(path, data); err != nil {
			return true, err
		}
		isRepaired = true
	}
	return isRepaired, updateCopy(path)
}

// updateCopy gives the copy the content of the file at path, and then its modification time.
func updateCopy(path string) error {
	// Stat precedes the read, so that the content of a replaced file never gets the time of its successor.
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	data, err := readBoundedFile(path)
	if saved, _ := readBoundedFile(path + CopySuffix); err == nil && !bytes.Equal(saved, data) {
		err = WriteSecret(path+CopySuffix, data)
	}
	if err != nil || hasTimeOfCopy(path) {
		return err
	}
	return os.Chtimes(path+CopySuffix, time.Time{}, info.ModTime())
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
	if (fileutil.IsUnreadable(err) || isOverwritten) && hasTimeOfCopy(path) || sharesFirstBlock(pemPrivateKey) || sharesFirstBlock(pemCertificate) {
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

// hasTimeOfCopy reports whether the file at path has the modification time of its copy. Damage keeps that time, and a replacement has an earlier or a later one.
func hasTimeOfCopy(path string) bool {
	file, err := os.Stat(path)
	saved, savedError := os.Stat(path + CopySuffix)
	return err == nil && savedError == nil && file.ModTime().Equal(saved.ModTime())
}
