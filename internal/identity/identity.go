// Package identity implements the fleet certificate authority (CA), device
// credentials, certificate renewal and revocation. docs/security.md describes
// the trust model.
package identity

import (
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

// MaxNameBytes is the maximum length of a device name.
const MaxNameBytes = 64

// Role is the function of a device in the fleet. Its certificate carries it.
type Role string

// The roles of a device.
const (
	RoleTablet Role = "tablet"
	RoleRelay  Role = "relay"
)

// Errors that callers can distinguish with errors.Is.
var (
	// ErrRevoked reports a device name that the CA has revoked.
	ErrRevoked = errors.New("revoked")
	// ErrExpired reports a tablet certificate that is past its expiry time.
	ErrExpired = errors.New("expired")
	// ErrForeignFleet reports a certificate or revocation of another CA.
	ErrForeignFleet = errors.New("not signed by this fleet's CA")
)

// ValidateName checks that name is 1 to MaxNameBytes bytes of printable UTF-8
// without leading or trailing spaces.
func ValidateName(name string) error {
	switch {
	case name == "":
		return errors.New("device name is empty")
	case len(name) > MaxNameBytes:
		return fmt.Errorf("device name is %d bytes long; the limit is %d", len(name), MaxNameBytes)
	case !utf8.ValidString(name):
		return fmt.Errorf("device name %q is not valid UTF-8", name)
	case strings.ContainsFunc(name, func(r rune) bool { return !unicode.IsPrint(r) }):
		return fmt.Errorf("device name %q contains a non-printable character", name)
	case strings.TrimSpace(name) != name:
		return fmt.Errorf("device name %q starts or ends with a space", name)
	}
	return nil
}

func validateRole(role Role) error {
	if role != RoleTablet && role != RoleRelay {
		return fmt.Errorf("role is %q; expected %q or %q", role, RoleTablet, RoleRelay)
	}
	return nil
}
