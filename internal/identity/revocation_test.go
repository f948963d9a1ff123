package identity

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base64"
	"encoding/hex"
	"slices"
	"testing"
	"time"
)

// Revocations are permanent, so every later version must accept this encoding.
func TestRevocationEncodingIsUnchanged(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	body, _ := hex.DecodeString("01" + "0000000000000102" + "6162")
	expected := string(body) + string(ed25519.Sign(key, append([]byte("dagkv revocation\x00"), body...)))
	if raw := signRevocation(key, "ab", time.Unix(0x102, 0)).Raw; string(raw) != expected {
		t.Fatalf("the revocation is %x, expected %x", raw, expected)
	}
}

func TestSplitDamagedRevocationsKeepsEveryEntryWithOneWrongCharacter(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	credentials := &Credentials{authority: &x509.Certificate{PublicKeyAlgorithm: x509.Ed25519, PublicKey: key.Public()}}
	var revocations []Revocation
	// The names give each length of padding, a full last line, and three lines.
	for _, nameBytes := range []int{1, 2, 3, 23, 24} {
		revocations = append(revocations, signRevocation(key, string(bytes.Repeat([]byte("a"), nameBytes)), time.Unix(0x102, 0)))
	}
	isRepairable := func(raw []byte, expected Revocation) bool {
		if len(raw) != len(expected.Raw) {
			return bytes.Equal(credentials.RepairRevocation(raw), expected.Raw)
		}
		// This omits the slow search of RepairRevocation.
		return hasNearPrefix(base64.StdEncoding.AppendEncode(nil, raw), base64.StdEncoding.EncodeToString(expected.Raw))
	}
	intact := EncodeRevocations(revocations...)
	for offset, original := range intact {
		for _, replacement := range []byte{original ^ 2, '\n', '=', '-', 'B'} {
			damaged := bytes.Clone(intact)
			damaged[offset] = replacement
			if !slices.EqualFunc(SplitDamagedRevocations(damaged), revocations, isRepairable) {
				t.Fatalf("an entry is lost with %q instead of %q at offset %d", replacement, original, offset)
			}
		}
	}
}
