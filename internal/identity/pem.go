package identity

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	pemPrivateKey  = "PRIVATE KEY"
	pemCertificate = "CERTIFICATE"
	pemRevocation  = "DAGKV REVOCATION"

	// maxKeyFileBytes bounds a credentials or CA file. A real one is under 3 KiB.
	maxKeyFileBytes = 64 << 10
)

// DecodePEM returns the contents of all blocks of blockType, in order.
func DecodePEM(data []byte, blockType string) [][]byte {
	var contents [][]byte
	rest := normalizeLines(data)
	for {
		var block *pem.Block
		if block, rest = pem.Decode(rest); block == nil {
			return contents
		}
		if block.Type == blockType {
			contents = append(contents, block.Bytes)
		}
	}
}

// normalizeLines undoes what editors and configuration tools do to a text file: UTF-16, other line endings and indentation.
func normalizeLines(data []byte) (normalized []byte) {
	text, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), data) // Its decoders replace invalid input.
	for line := range bytes.FieldsFuncSeq(text, func(character rune) bool { return character == '\r' || character == '\n' }) {
		normalized = append(append(normalized, bytes.TrimSpace(line)...), '\n')
	}
	return normalized
}

// EncodePEM returns a block of blockType for each of contents.
func EncodePEM(blockType string, contents ...[]byte) []byte {
	var data []byte
	for _, content := range contents {
		data = append(data, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: content})...)
	}
	return data
}

func encodeKeyFile(key ed25519.PrivateKey, certificates ...[]byte) ([]byte, error) {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, fmt.Errorf("encode private key: %w", err)
	}
	return append(EncodePEM(pemPrivateKey, der), EncodePEM(pemCertificate, certificates...)...), nil
}

// readKeyFile reads one Ed25519 key and at least one certificate. The first
// certificate belongs to the key. No error quotes the file's content.
func readKeyFile(path string) (ed25519.PrivateKey, []*x509.Certificate, error) {
	key, data, err := readPrivateKey(path)
	if err != nil {
		return nil, nil, err
	}
	certificates, err := parseChain(key, data)
	return key, certificates, err
}

// readBoundedFile returns at most one byte more than maxKeyFileBytes.
func readBoundedFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	return io.ReadAll(io.LimitReader(file, maxKeyFileBytes+1))
}

// readPrivateKey returns the key in the file at path, and the file's content.
func readPrivateKey(path string) (ed25519.PrivateKey, []byte, error) {
	data, err := readBoundedFile(path)
	if err != nil {
		return nil, nil, err
	}
	if len(data) > maxKeyFileBytes {
		return nil, nil, fmt.Errorf("file is larger than %d bytes", maxKeyFileBytes)
	}
	keys := DecodePEM(data, pemPrivateKey)
	if len(keys) == 0 && bytes.Contains(data, []byte("BEGIN "+pemPrivateKey)) {
		return nil, nil, errors.New("the PEM private key is truncated, or its line breaks or characters were altered; copy the file again")
	}
	if len(keys) != 1 {
		return nil, nil, fmt.Errorf("found %d PEM private keys; expected 1", len(keys))
	}
	parsed, err := x509.ParsePKCS8PrivateKey(keys[0])
	key, isEd25519 := parsed.(ed25519.PrivateKey)
	if err != nil || !isEd25519 {
		return nil, nil, errors.New("private key is not a valid Ed25519 key")
	}
	return key, data, nil
}

// parseChain returns the certificates in PEM data, of which the first must belong to key.
func parseChain(key ed25519.PrivateKey, data []byte) ([]*x509.Certificate, error) {
	certificates, err := parseCertificates(data)
	if err != nil {
		return nil, err
	}
	if !key.Public().(ed25519.PublicKey).Equal(certificates[0].PublicKey) {
		return nil, errors.New("private key does not match the certificate")
	}
	return certificates, nil
}

// parseCertificates returns the certificates in PEM data, at least one.
func parseCertificates(data []byte) ([]*x509.Certificate, error) {
	certificates, err := x509.ParseCertificates(bytes.Join(DecodePEM(data, pemCertificate), nil))
	if err != nil {
		return nil, err
	}
	if len(certificates) == 0 {
		return nil, errors.New("found no PEM certificate")
	}
	return certificates, nil
}

func getRawCertificates(certificates []*x509.Certificate) [][]byte {
	raw := make([][]byte, len(certificates))
	for index, certificate := range certificates {
		raw[index] = certificate.Raw
	}
	return raw
}
