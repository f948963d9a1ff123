package identity

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"
	"unicode/utf16"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/norvane/dagkv/internal/fileutil"
)

const (
	revokedLockFile = "revoked.lock"
	listLockTimeout = 5 * time.Second

	errWindowsSharingViolation = syscall.Errno(32)
)

func (f *Fleet) containsName(listFile, name string) (bool, error) {
	names, err := f.readNames(listFile)
	return names[name], err
}

func (f *Fleet) readNames(listFile string) (map[string]bool, error) {
	data, err := os.ReadFile(filepath.Join(f.directory, listFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	decoded, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), data) // Its decoders replace invalid input.
	// Earlier releases appended UTF-8 lines to a UTF-16 list.
	if !bytes.Equal(decoded, data) {
		decoded = slices.Concat(decoded, []byte("\n"), data)
	}
	names := map[string]bool{}
	for line := range strings.Lines(strings.ReplaceAll(string(decoded), "\r", "\n")) {
		names[strings.TrimSpace(line)] = true
	}
	return names, nil
}

// ListActive returns the sorted names that are enrolled and not revoked.
func (f *Fleet) ListActive() ([]string, error) {
	enrolled, enrolledError := f.readNames(enrolledFile)
	revoked, revokedError := f.readNames(revokedFile)
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(enrolled)), func(name string) bool { return revoked[name] || ValidateName(name) != nil })
	return names, errors.Join(enrolledError, revokedError)
}

// appendName adds a line in the list's encoding. It uses one append and never moves a byte, so concurrent appends need no lock.
// removeEntry truncates that line, or overwrites it with spaces if another follows. Neither syncs: the lists only catch operator errors, and no node depends on them.
func (f *Fleet) appendName(listFile, name string) (removeEntry func() error, err error) {
	path := filepath.Join(f.directory, listFile)
	file, err := os.OpenFile(path, os.O_RDWR|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	var first, last [2]byte
	// A short read leaves zeros, which select UTF-8 and a leading newline.
	_, _ = file.ReadAt(first[:], 0)
	_, _ = file.ReadAt(last[:], max(0, info.Size()-2))
	encode := selectListEncoder(string(first[:]), info.Size())
	var line []byte
	if newline := encode("\n"); info.Size() > 0 && !bytes.HasSuffix(last[:], newline) {
		line = newline // An editor may have saved the list without a final newline.
	}
	entry := encode(name + "\n")
	if _, err := file.Write(append(line, entry...)); err != nil {
		return nil, err
	}
	end, err := file.Seek(0, io.SeekCurrent)
	return func() error {
		unlock, isLocked := f.lockRevokedList()
		defer unlock()
		return removeBytes(path, end-int64(len(entry)), entry, encode(strings.Repeat(" ", len(entry))+"\n"), isLocked)
	}, err
}

// lockRevokedList keeps a truncation from removing a concurrent append. A revocation must also succeed without the lock.
func (f *Fleet) lockRevokedList() (unlock func(), isLocked bool) {
	for deadline := time.Now().Add(listLockTimeout); ; time.Sleep(time.Millisecond) {
		lock, err := fileutil.Disk.Lock(filepath.Join(f.directory, revokedLockFile))
		if err == nil {
			return func() { _ = lock.Close() }, true
		}
		isHeld := errors.Is(err, syscall.EAGAIN) || runtime.GOOS == "windows" && errors.Is(err, errWindowsSharingViolation)
		if !isHeld || time.Now().After(deadline) {
			return func() {}, false
		}
	}
}

// selectListEncoder returns the encoder of the text to append to a list of size bytes that starts with prefix.
func selectListEncoder(prefix string, size int64) func(text string) []byte {
	order := map[string]binary.AppendByteOrder{"\xff\xfe": binary.LittleEndian, "\xfe\xff": binary.BigEndian}[prefix]
	return func(text string) (encoded []byte) {
		switch {
		case order == nil:
			return []byte(text)
		case size%2 == 1:
			// The list already ends in UTF-8. An even length keeps its size odd, so that concurrent processes select the same encoder.
			return []byte(text + strings.Repeat("\n", len(text)%2))
		}
		for _, unit := range utf16.Encode([]rune(text)) {
			encoded = order.AppendUint16(encoded, unit)
		}
		return encoded
	}
}

// removeBytes truncates the file at offset if mayTruncate and it ends with expected. Otherwise it overwrites expected with
// the end of replacement. It does neither if an editor has changed those bytes.
func removeBytes(path string, offset int64, expected, replacement []byte, mayTruncate bool) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	actual := make([]byte, len(expected))
	if _, err = file.ReadAt(actual, offset); err == nil && bytes.Equal(actual, expected) {
		if info, statError := file.Stat(); mayTruncate && statError == nil && info.Size() == offset+int64(len(expected)) {
			err = file.Truncate(offset)
		} else {
			_, err = file.WriteAt(replacement[len(replacement)-len(expected):], offset)
		}
	}
	return errors.Join(err, file.Close())
}
