package identity

import (
	"crypto/ed25519"
	"crypto/x509"
	"fmt"
	"slices"
)

// SignAsRelay returns the device's signature of message, followed by its certificate. Only a relay's verifies.
// message must start with a context that separates it from a certificate and from a TLS handshake.
func (c *Credentials) SignAsRelay(message []byte) []byte {
	return slices.Concat(ed25519.Sign(c.key, message), c.self.Load().getEnrolment().Raw)
}

// VerifyRelaySignature checks that a relay of this fleet has signed message. A revocation
// does not affect it: what a relay has signed stays part of the history after the relay is retired.
func (c *Credentials) VerifyRelaySignature(message, signature []byte) error {
	certificate, err := x509.ParseCertificate(signature[min(len(signature), ed25519.SignatureSize):])
	if err != nil {
		return fmt.Errorf("parse the signer's certificate: %w", err)
	}
	signer, err := verifyEnrolment(c.authority, certificate)
	if err != nil {
		return err
	}
	if signer.Role != RoleRelay {
		return fmt.Errorf("the signer %q is a %s", signer.Name, signer.Role)
	}
	if err := certificate.CheckSignature(x509.PureEd25519, message, signature[:ed25519.SignatureSize]); err != nil {
		return fmt.Errorf("the signature of %q: %w", signer.Name, err)
	}
	return nil
}
