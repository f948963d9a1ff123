package identity

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// A revocation is format(1) | Unix seconds(8) | name | signature(64).
const (
	revocationFormat      = 1
	revocationHeaderBytes = 9
	// revocationContext separates these signatures from those of certificates.
	revocationContext = "dagkv revocation\x00"
)

const base64Alphabet = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/"

const (
	revocationBeginLine = "-----BEGIN " + pemRevocation + "-----\n"
	revocationEndLine   = "\n-----END " + pemRevocation + "-----"
	// pemLineBytes includes the newline.
	pemLineBytes = 65
)

// Revocation is a verified statement of the CA that a name is revoked.
type Revocation struct {
	Name string
	Time time.Time
	// Raw is the signed binary form.
	Raw []byte
}

func signRevocation(key ed25519.PrivateKey, name string, now time.Time) Revocation {
	body := binary.BigEndian.AppendUint64([]byte{revocationFormat}, uint64(now.Unix()))
	body = append(body, name...)
	signature := ed25519.Sign(key, slices.Concat([]byte(revocationContext), body))
	return Revocation{Name: name, Time: now, Raw: append(body, signature...)}
}

// VerifyRevocation parses the binary form and checks the CA's signature.
func (c *Credentials) VerifyRevocation(raw []byte) (Revocation, error) {
	if len(raw) > 0 && raw[0] != revocationFormat {
		return Revocation{}, fmt.Errorf("revocation has format %d; this version supports format %d", raw[0], revocationFormat)
	}
	bodyLength := len(raw) - ed25519.SignatureSize
	if bodyLength <= revocationHeaderBytes || bodyLength > revocationHeaderBytes+MaxNameBytes {
		return Revocation{}, fmt.Errorf("revocation has an invalid length of %d bytes", len(raw))
	}
	body, signature := raw[:bodyLength], raw[bodyLength:]
	if err := c.VerifyAuthoritySignature(slices.Concat([]byte(revocationContext), body), signature); err != nil {
		return Revocation{}, fmt.Errorf("revocation is %w", err)
	}
	return Revocation{
		Name: string(body[revocationHeaderBytes:]),
		Time: time.Unix(int64(binary.BigEndian.Uint64(body[1:])), 0),
		Raw:  bytes.Clone(raw),
	}, nil
}

// RepairRevocation returns the valid binary form whose base64 text differs from that of raw in at most one character, or else raw.
// It checks 64 signatures for each character.
func (c *Credentials) RepairRevocation(raw []byte) []byte {
	if len(raw) < 2 || len(raw) > revocationHeaderBytes+MaxNameBytes+ed25519.SignatureSize+2 {
		return raw
	}
	// A character that has replaced padding adds one or two bytes, and the reverse removes one.
	resized := [][]byte{raw[:len(raw)-1], raw[:len(raw)-2]}
	for last := range 256 {
		resized = append(resized, append(bytes.Clone(raw), byte(last)))
	}
	for _, candidate := range resized {
		if _, err := c.VerifyRevocation(candidate); err == nil {
			return candidate
		}
	}
	text := base64.RawStdEncoding.AppendEncode(nil, raw)
	for index, original := range text {
		for _, replacement := range []byte(base64Alphabet) {
			text[index] = replacement
			candidate, _ := base64.RawStdEncoding.AppendDecode(nil, text) // Every character is in the alphabet.
			if _, err := c.VerifyRevocation(candidate); err == nil {
				return candidate
			}
		}
		text[index] = original
	}
	return raw
}

// SplitDamagedRevocations is SplitRevocations for RepairRevocation. It also returns an entry with a wrong
// character in a boundary line or for a newline, and takes a character outside the base64 alphabet for one inside it.
func SplitDamagedRevocations(data []byte) (entries [][]byte) {
	var text []byte
	for line := range bytes.Lines(restoreLines(data)) {
		if !bytes.Contains(line, []byte("-----")) {
			text = append(text, bytes.TrimRight(line, "\n")...)
			continue
		}
		text = bytes.TrimSuffix(bytes.TrimSuffix(text, []byte("=")), []byte("="))
		for index, character := range text {
			if strings.IndexByte(base64Alphabet, character) < 0 {
				text[index] = base64Alphabet[0]
			}
		}
		if raw, err := base64.RawStdEncoding.AppendDecode(nil, text); err == nil && len(raw) > 0 {
			entries = append(entries, raw)
		}
		text = text[:0]
	}
	return entries
}

// restoreLines returns a copy of data in which each entry has the boundary lines and newlines of EncodeRevocations, and no other newlines.
func restoreLines(data []byte) []byte {
	data, textOffset := bytes.Clone(data), 0
	for offset := range data {
		if hasNearPrefix(data[offset:], revocationBeginLine) {
			textOffset = offset + copy(data[offset:], revocationBeginLine)
		} else if hasNearPrefix(data[offset:], revocationEndLine) {
			copy(data[offset:], revocationEndLine)
			for index := textOffset; textOffset > 0 && index < offset; index++ {
				if (index-textOffset+1)%pemLineBytes == 0 {
					data[index] = '\n'
				} else if data[index] == '\n' {
					data[index] = base64Alphabet[0]
				}
			}
			textOffset = 0
		}
	}
	return data
}

// hasNearPrefix reports whether data starts with prefix, except for at most one wrong character.
func hasNearPrefix(data []byte, prefix string) bool {
	if len(data) < len(prefix) {
		return false
	}
	wrongCount := 0
	for index := 0; index < len(prefix) && wrongCount <= 1; index++ {
		if data[index] != prefix[index] {
			wrongCount++
		}
	}
	return wrongCount <= 1
}

// ReadRevokedName returns the name in the binary form, without a check of the signature.
func ReadRevokedName(raw []byte) (string, bool) {
	if len(raw) <= revocationHeaderBytes+ed25519.SignatureSize {
		return "", false
	}
	return string(raw[revocationHeaderBytes : len(raw)-ed25519.SignatureSize]), true
}

// PrecedesEnrolment reports whether the time in the binary form of a revocation is before the enrolment of c, without a check of the signature.
func (c *Credentials) PrecedesEnrolment(raw []byte) bool {
	return len(raw) >= revocationHeaderBytes && binary.BigEndian.Uint64(raw[1:]) < uint64(max(0, c.self.Load().getEnrolment().NotBefore.Unix()))
}

// SplitRevocations returns the unverified binary forms in PEM data.
func SplitRevocations(data []byte) [][]byte { return DecodePEM(data, pemRevocation) }

// DecodeRevocations verifies every revocation in PEM data. It returns the
// valid ones, and an error if there is an invalid one or none at all.
func (c *Credentials) DecodeRevocations(data []byte) ([]Revocation, error) {
	blocks := SplitRevocations(data)
	if len(blocks) == 0 {
		return nil, errors.New("found no PEM block of type " + pemRevocation)
	}
	var revocations []Revocation
	var lastError error
	for _, raw := range blocks {
		if revocation, err := c.VerifyRevocation(raw); err != nil {
			lastError = err
		} else {
			revocations = append(revocations, revocation)
		}
	}
	return revocations, lastError
}

// EncodeRevocations returns the PEM form that DecodeRevocations reads.
func EncodeRevocations(revocations ...Revocation) []byte {
	var data []byte
	for _, revocation := range revocations {
		data = append(data, EncodePEM(pemRevocation, revocation.Raw)...)
	}
	return data
}
