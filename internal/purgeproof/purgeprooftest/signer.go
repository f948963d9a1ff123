// Package purgeprooftest has a deterministic stand-in for a device's credentials.
package purgeprooftest

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
)

// Signer signs with a hash of the message, its fleet and its role.
type Signer struct {
	Fleet   string
	IsRelay bool
}

// SignAsRelay implements purgeproof.Signer. The signature of a tablet does not verify.
func (s Signer) SignAsRelay(message []byte) []byte {
	signature := sha256.Sum256(fmt.Append(nil, s, message))
	return signature[:]
}

// VerifyRelaySignature implements purgeproof.Signer.
func (s Signer) VerifyRelaySignature(message, signature []byte) error {
	if !bytes.Equal(signature, Signer{s.Fleet, true}.SignAsRelay(message)) {
		return errors.New("the signature is not that of a relay of this fleet")
	}
	return nil
}
