package identity

import (
	"crypto/ed25519"
	"encoding/hex"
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
