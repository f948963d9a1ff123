package identity

import (
	"crypto/ed25519"
	"crypto/x509"
	"fmt"
	"slices"
)

// Each message must start with a context that separates it from a certificate and from a TLS handshake.

// Sign returns the CA's signature of message.
func (f *Fleet) Sign(message []byte) []byte { return ed25519.Sign(f.key, message) }

// VerifyAuthoritySignature checks a result of Fleet.Sign. Its error is ErrForeignFleet.
func (c *Credentials) VerifyAuthoritySignature(message, signature []byte) error {
	if c.authority.CheckSignature(x509.PureEd25519, message, signature) != nil {
		return ErrForeignFleet
	}
	return nil
}

// SignAsDevice returns the device's signature of message, followed by its certificate.
func (c *Credentials) SignAsDevice(message []byte) []byte {
	return slices.Concat(ed25519.Sign(c.key, message), c.self.Load().getEnrolment().Raw)
}

// VerifyDeviceSignature returns the device of this fleet that has signed message. It checks neither revocations nor expiry times.
func (c *Credentials) VerifyDeviceSignature(message, signature []byte) (*Device, error) {
	certificate, err := x509.ParseCertificate(signature[min(len(signature), ed25519.SignatureSize):])
	if err != nil {
		return nil, fmt.Errorf("parse the signer's certificate: %w", err)
	}
	signer, err := verifyEnrolment(c.authority, certificate)
	if err != nil {
		return nil, err
	}
	if err := certificate.CheckSignature(x509.PureEd25519, message, signature[:ed25519.SignatureSize]); err != nil {
		return nil, fmt.Errorf("the signature of %q: %w", signer.Name, err)
	}
	return signer, nil
}

// SignAsRelay is SignAsDevice for VerifyRelaySignature.
func (c *Credentials) SignAsRelay(message []byte) []byte { return c.SignAsDevice(message) }

// VerifyRelaySignature checks that a relay of this fleet has signed message. Its error is ErrRevoked for the valid signature of a revoked relay,
// which may precede its retirement or follow the theft of its key.
func (c *Credentials) VerifyRelaySignature(message, signature []byte) error {
	signer, err := c.VerifyDeviceSignature(message, signature)
	if err == nil && signer.Role != RoleRelay {
		return fmt.Errorf("the signer %q is a %s", signer.Name, signer.Role)
	}
	if revocations := c.revocations.Load(); err == nil && revocations != nil {
		if _, isRevoked := revocations.Get(signer.Name); isRevoked {
			return fmt.Errorf("the signer %q is %w", signer.Name, ErrRevoked)
		}
	}
	return err
}
