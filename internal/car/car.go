// Package car reads and writes CARv1 files of dagkv blocks.
//
// It covers only DAG-CBOR blocks with SHA-256 CIDs, which keeps the IPLD
// libraries out of the product binary. Tests check it against go-car.
package car

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
)

// The header is the DAG-CBOR map {"roots": [links], "version": 1}.
const (
	headerPrefix = "\xa2\x65roots"
	headerSuffix = "\x67version\x01"
	// version2Header starts every CARv2 file.
	version2Header = "\xa1\x67version\x02"
)

// maxSectionBytes limits the header, and a block with its CID.
const maxSectionBytes = block.MaxEncodedBytes + 64

// AppendHeader appends the start of a file.
func AppendHeader(buffer []byte, roots []block.Hash) []byte {
	return codec.AppendBytes(buffer, append(block.AppendLinks([]byte(headerPrefix), roots), headerSuffix...))
}

// AppendBlock appends one block.
func AppendBlock(buffer []byte, hash block.Hash, canonical []byte) []byte {
	identifier := hash.CID().Bytes()
	buffer = binary.AppendUvarint(buffer, uint64(len(identifier)+len(canonical)))
	return append(append(buffer, identifier...), canonical...)
}

// Reader reads a file. Errors in its content match codec.ErrMalformed.
type Reader struct {
	Roots   []block.Hash
	source  *bufio.Reader
	section bytes.Buffer
}

// NewReader reads the header.
func NewReader(source io.Reader) (*Reader, error) {
	r := &Reader{source: bufio.NewReader(source)}
	header, err := r.readSection()
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, codec.ErrMalformed) {
		return nil, err
	}
	if string(header) == version2Header {
		return nil, fmt.Errorf("%w: the file is CAR version 2, expected version 1", codec.ErrMalformed)
	}
	links, hasPrefix := bytes.CutPrefix(header, []byte(headerPrefix))
	links, hasSuffix := bytes.CutSuffix(links, []byte(headerSuffix))
	if !hasPrefix || !hasSuffix {
		return nil, fmt.Errorf("%w: the file does not start with a CAR version 1 header", codec.ErrMalformed)
	}
	if r.Roots, err = block.DecodeLinks(links); err != nil {
		return nil, fmt.Errorf("%w: the CAR file is not a dagkv history: its roots are not DAG-CBOR blocks with SHA-256 CIDs", codec.ErrMalformed)
	}
	return r, nil
}

// Next returns the next block, checked against its CID and valid until the next call, or io.EOF.
func (r *Reader) Next() (hash block.Hash, canonical []byte, err error) {
	section, err := r.readSection()
	if err != nil {
		return hash, nil, err
	}
	identifierSize := min(len(section), hash.CID().ByteLen())
	canonical = section[identifierSize:]
	if hash = sha256.Sum256(canonical); !bytes.Equal(section[:identifierSize], hash.CID().Bytes()) {
		return hash, nil, fmt.Errorf("%w: the block does not match its CID, or the CID is not DAG-CBOR with SHA-256", codec.ErrMalformed)
	}
	return hash, canonical, nil
}

func (r *Reader) readSection() ([]byte, error) {
	prefix, err := r.source.Peek(binary.MaxVarintLen32)
	if len(prefix) == 0 || err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	size, prefixSize := binary.Uvarint(prefix)
	if prefixSize <= 0 || size > uint64(maxSectionBytes) {
		return nil, fmt.Errorf("%w: section length is truncated or exceeds %d", codec.ErrMalformed, maxSectionBytes)
	}
	r.section.Reset()
	if _, err = io.CopyN(&r.section, r.source, int64(prefixSize)+int64(size)); errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%w: the file is truncated", codec.ErrMalformed)
	} else if err != nil {
		return nil, err
	}
	return r.section.Bytes()[prefixSize:], nil
}
