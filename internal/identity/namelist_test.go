package identity

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"
)

// makeListVariants returns files that list "first" and "second".
func makeListVariants(t *testing.T) map[string]string {
	t.Helper()
	variants := map[string]string{"UTF-8": "\ufefffirst\r\nsecond", "CR": "first\rsecond\r"}
	for label, order := range map[string]unicode.Endianness{"UTF-16LE": unicode.LittleEndian, "UTF-16BE": unicode.BigEndian} {
		encode := func(text string) string {
			encoded, err := unicode.UTF16(order, unicode.UseBOM).NewEncoder().String(text)
			requireNoError(t, err)
			return encoded
		}
		variants[label] = encode("first\r\nsecond\r\n")
		variants[label+" without a final newline"] = encode("first\r\nsecond")
		// Earlier releases appended UTF-8.
		variants[label+" and an even count of UTF-8 bytes"] = encode("first\r\n") + "\nsecond\n"
		variants[label+" and an odd count of UTF-8 bytes"] = encode("first\r\n") + "\nsecond\nab\n"
	}
	return variants
}

func TestListsKeepTheirNamesInEveryEncoding(t *testing.T) {
	for label, content := range makeListVariants(t) {
		t.Run(label, func(t *testing.T) {
			fleet, names := createFleet(t), []string{"first", "second"}
			requireNoError(t, os.WriteFile(filepath.Join(fleet.directory, enrolledFile), []byte(content), 0o600))
			requireNoError(t, os.WriteFile(filepath.Join(fleet.directory, revokedFile), []byte(content), 0o600))
			var enrolments sync.WaitGroup
			for index := range 20 {
				name := fmt.Sprint("d\u00e9p\u00f4t-", index)
				names = append(names, name)
				enrolments.Go(func() {
					_, enrollError := fleet.Enroll(name, RoleTablet)
					if _, err := fleet.Revoke(name); err != nil || enrollError != nil {
						t.Errorf("Enroll = %v and Revoke = %v for %q", enrollError, err, name)
					}
				})
			}
			enrolments.Wait()
			for _, name := range names {
				if err := fleet.CheckEnrolled(name); err != nil || !errors.Is(fleet.CheckNotRevoked(name), ErrRevoked) {
					t.Errorf("%q is missing from a list; CheckEnrolled = %v", name, err)
				}
			}
		})
	}
}

func TestRemovedEntryLeavesTheOtherEntries(t *testing.T) {
	for label, content := range makeListVariants(t) {
		fleet := createFleet(t)
		requireNoError(t, os.WriteFile(filepath.Join(fleet.directory, revokedFile), []byte(content), 0o600))
		removals := map[string]func() error{}
		for _, name := range []string{"second", "refus\u00e9", "later"} {
			var err error
			removals[name], err = fleet.appendName(revokedFile, name)
			requireNoError(t, err)
		}
		requireNoError(t, errors.Join(removals["second"](), removals["refus\u00e9"]()))
		for name, expected := range map[string]bool{"first": true, "second": true, "refus\u00e9": false, "later": true} {
			if isListed, err := fleet.containsName(revokedFile, name); err != nil || isListed != expected {
				t.Errorf("%s: containsName(%q) = %t, %v, expected %t", label, name, isListed, err, expected)
			}
		}
	}
}

func TestRemovedLastEntriesLeaveNoLine(t *testing.T) {
	fleet := createFleet(t)
	path := filepath.Join(fleet.directory, revokedFile)
	requireNoError(t, os.WriteFile(filepath.Join(fleet.directory, enrolledFile), []byte("second\nthird\n"), 0o600))
	requireNoError(t, os.WriteFile(path, []byte("first\n"), 0o600))
	_, removeSecond, secondError := fleet.RevokeAt("second", time.Now())
	_, removeThird, thirdError := fleet.RevokeAt("third", time.Now())
	requireNoError(t, errors.Join(secondError, thirdError))
	requireNoError(t, errors.Join(removeThird(), removeSecond()))
	if content, err := os.ReadFile(path); err != nil || string(content) != "first\n" {
		t.Errorf("the list is %q, %v, expected only the line \"first\"", content, err)
	}
}

func TestRemovedEntryKeepsConcurrentAppends(t *testing.T) {
	const revocationCount = 500
	fleet := createFleet(t)
	requireNoError(t, os.WriteFile(filepath.Join(fleet.directory, enrolledFile), []byte("accepted\nrefused\n"), 0o600))
	var revocations sync.WaitGroup
	for _, name := range []string{"accepted", "refused"} {
		revocations.Go(func() {
			for range revocationCount {
				_, removeEntry, err := fleet.RevokeAt(name, time.Now())
				if err == nil && name == "refused" {
					err = removeEntry()
				}
				if err != nil {
					t.Error(err)
				}
			}
		})
	}
	revocations.Wait()
	content, err := os.ReadFile(filepath.Join(fleet.directory, revokedFile))
	if count := bytes.Count(content, []byte("accepted\n")); err != nil || count != revocationCount {
		t.Errorf("the list has %d accepted entries, %v, expected %d", count, err, revocationCount)
	}
}
