package identity_test

import (
	"os"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/identity/identitytest"
)

func TestCredentialsAreReadAsEditorsSaveThem(t *testing.T) {
	path := identitytest.NewFleet(t).Enroll(t, "tablet", identity.RoleTablet)
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	loadText := func(text string) (*identity.Credentials, error) {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return identity.LoadCredentials(path)
	}
	text := string(content)
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	for name, variant := range map[string]string{
		"UTF-16": utf16, "CR": strings.ReplaceAll(text, "\n", "\r"), "indented": "  " + strings.ReplaceAll(text, "\n", " \n\t"),
	} {
		if credentials, err := loadText(variant); err != nil || credentials.Name != "tablet" {
			t.Errorf("%s: got %v and error %v", name, credentials, err)
		}
	}
	if _, err := loadText(strings.ReplaceAll(text, "\n", `\n`)); err == nil || !strings.Contains(err.Error(), "line breaks") {
		t.Errorf("a file on one line: got error %v", err)
	}
}
