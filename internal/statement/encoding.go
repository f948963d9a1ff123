package statement

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/identity"
)

// The binary form is the length of the body, the body, and the signature. The body is the format,
// the kind, the name, the serial number, and then the fields of that kind.
const (
	format = 1
	// signatureContext separates these signatures from all others of the same key.
	signatureContext = "dagkv statement\x00"
	pemType          = "DAGKV STATEMENT"
)

// ErrInvalid reports data that is not a statement of this fleet.
var ErrInvalid = errors.New("invalid statement")

// SignFunc returns the signature of message: identity.Fleet.Sign, or identity.Credentials.SignAsDevice for a departure or an inventory.
type SignFunc func(message []byte) []byte

// Sign returns unsigned with its Raw, or an error if its content is invalid.
func Sign(unsigned Statement, sign SignFunc) (*Statement, error) {
	if err := unsigned.validate(); err != nil {
		return nil, err
	}
	body := unsigned.encodeBody()
	return Parse(append(codec.AppendBytes(nil, body), sign(slices.Concat([]byte(signatureContext), body))...))
}

func appendText(buffer []byte, text string) []byte { return codec.AppendBytes(buffer, []byte(text)) }

// AppendKey appends the encoding that ReadKey reads.
func AppendKey(buffer []byte, key Key) []byte {
	return appendText(append(buffer, byte(key.Kind)), key.Name)
}

// ReadKey reads a key of any kind, also of a later release.
func ReadKey(reader *codec.Reader) Key {
	return Key{Kind(reader.Count(127)), string(reader.Next(reader.Count(identity.MaxNameBytes)))}
}

func (s *Statement) encodeBody() []byte {
	body := codec.AppendUints(AppendKey([]byte{format}, s.Key), s.Serial)
	if d := s.Descriptor; s.Key.Kind == KindDescriptor {
		body = codec.AppendUints(appendText(body, d.Genesis), uint64(len(d.Relays)))
		for _, relay := range d.Relays {
			body = appendText(appendText(body, relay.Name), relay.Address)
		}
		body = codec.AppendUints(body, uint64(len(d.FormerRelays)))
		for _, relay := range d.FormerRelays {
			body = codec.AppendUints(appendText(body, relay.Name), relay.LeavingSerial)
		}
		return body
	}
	if s.Key.Kind == KindInventory {
		body = codec.AppendUints(body, uint64(len(s.Entries)))
		for _, entry := range s.Entries {
			body = appendText(appendText(body, entry.Dataset), entry.Genesis)
		}
		return body
	}
	entries := slices.Clone(s.Entries)
	for _, entry := range s.Entries {
		if entry.ReadEndSerial != 0 {
			entries = append(entries, Entry{Dataset: makeReadEndName(entry.Dataset), LeavingSerial: entry.ReadEndSerial})
		}
	}
	body = codec.AppendUints(body, uint64(len(entries)))
	for _, entry := range entries {
		body = codec.AppendUints(appendText(body, entry.Dataset), uint64(entry.Access), entry.LeavingSerial)
	}
	return body
}

// makeReadEndName names the further entry whose LeavingSerial encodes the ReadEndSerial of dataset. A signed statement
// cannot be translated for a peer, and the fourth release refuses a new field, but ignores an entry without a descriptor.
func makeReadEndName(dataset string) string {
	digest := sha256.Sum256([]byte(dataset))
	return readEndPrefix + hex.EncodeToString(digest[:16])
}

const readEndPrefix = "read-end-"

// foldReadEnds reverses what encodeBody adds to the entries.
func foldReadEnds(entries []Entry) []Entry {
	serials := make(map[string]uint64)
	entries = slices.DeleteFunc(entries, func(entry Entry) bool {
		isReadEnd := entry.Access == AccessNone && len(entry.Dataset) == len(makeReadEndName("")) && strings.HasPrefix(entry.Dataset, readEndPrefix)
		if isReadEnd {
			serials[entry.Dataset] = entry.LeavingSerial
		}
		return isReadEnd
	})
	for index := range entries {
		if entry := &entries[index]; entry.Access == AccessNone {
			entry.ReadEndSerial = serials[makeReadEndName(entry.Dataset)]
		}
	}
	return entries
}

// Parse decodes a binary form without a check of its signature. It copies raw. An error wraps ErrInvalid.
func Parse(raw []byte) (*Statement, error) {
	if len(raw) > MaxBytes {
		return nil, fmt.Errorf("%w: it has %d bytes; the limit is %d", ErrInvalid, len(raw), MaxBytes)
	}
	reader := codec.NewReader(codec.NewReader(raw).Bytes())
	if version := reader.Uint(); version != format {
		return nil, fmt.Errorf("%w: it has format %d; this version supports format %d", ErrInvalid, version, format)
	}
	s := &Statement{Key: ReadKey(reader), Serial: reader.Uint(), Raw: bytes.Clone(raw)}
	switch s.Key.Kind {
	case KindDescriptor:
		d := &Descriptor{Name: s.Key.Name, Genesis: string(reader.Bytes())}
		for range reader.Count(MaxRelays) {
			d.Relays = append(d.Relays, Relay{string(reader.Bytes()), string(reader.Bytes())})
		}
		for range reader.Count(MaxFormer) {
			d.FormerRelays = append(d.FormerRelays, FormerRelay{string(reader.Bytes()), reader.Uint()})
		}
		s.Descriptor = d
	case KindGrant, KindDeparture:
		for range reader.Count(reader.Len()) {
			s.Entries = append(s.Entries, Entry{Dataset: string(reader.Bytes()), Access: Access(reader.Count(int(AccessWrite))), LeavingSerial: reader.Uint()})
		}
		s.Entries = foldReadEnds(s.Entries)
	case KindInventory:
		for range reader.Count(reader.Len()) {
			s.Entries = append(s.Entries, Entry{Dataset: string(reader.Bytes()), Genesis: string(reader.Bytes())})
		}
	default:
		reader.Failf("unknown kind %d", s.Key.Kind)
	}
	err := reader.Finish()
	if err == nil {
		err = s.validate()
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return s, nil
}

// Verify checks that the CA of credentials has signed s, or that the device which a departure or an inventory names has. An error wraps ErrInvalid.
func (s *Statement) Verify(credentials *identity.Credentials) (err error) {
	reader := codec.NewReader(s.Raw)
	message := slices.Concat([]byte(signatureContext), reader.Bytes())
	if s.Key.Kind != KindDeparture && s.Key.Kind != KindInventory {
		err = credentials.VerifyAuthoritySignature(message, reader.Rest())
	} else if signer, verifyError := credentials.VerifyDeviceSignature(message, reader.Rest()); verifyError != nil {
		err = verifyError
	} else if signer.Name != s.Key.Name {
		err = fmt.Errorf("signed by the device %q", signer.Name)
	}
	if err != nil {
		return fmt.Errorf("%w about %q: %w", ErrInvalid, s.Key.Name, err)
	}
	return nil
}

// IsSignedByRelay reports whether the verified departure or inventory s is that of a relay.
func (s *Statement) IsSignedByRelay(credentials *identity.Credentials) bool {
	reader := codec.NewReader(s.Raw)
	message := slices.Concat([]byte(signatureContext), reader.Bytes())
	signer, err := credentials.VerifyDeviceSignature(message, reader.Rest())
	return err == nil && signer.Role == identity.RoleRelay
}

// EncodePEM returns the text form of statements.
func EncodePEM(statements ...*Statement) (data []byte) {
	for _, s := range statements {
		data = append(data, identity.EncodePEM(pemType, s.Raw)...)
	}
	return data
}

// ParsePEM is Parse for the result of EncodePEM. It fails if any statement in data is unreadable.
func ParsePEM(data []byte) ([]*Statement, error) {
	blocks := identity.DecodePEM(data, pemType)
	if len(blocks) == 0 {
		return nil, fmt.Errorf("%w: found no PEM block of type %s", ErrInvalid, pemType)
	}
	if count := bytes.Count(data, []byte("BEGIN "+pemType)); count > len(blocks) {
		return nil, fmt.Errorf("%w: %d of %d PEM blocks are damaged", ErrInvalid, count-len(blocks), count)
	}
	statements := make([]*Statement, len(blocks))
	for index, raw := range blocks {
		var err error
		if statements[index], err = Parse(raw); err != nil {
			return nil, err
		}
	}
	return statements, nil
}
