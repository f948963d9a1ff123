// Package files stores content-addressed files, and fetches them from any peer that has them.
//
// A stored file is its content, followed by its hash list: the SHA-256 of each extent of 64 KiB. Its ID is the SHA-256 of
// the size and that list. So each extent is verified on arrival, whichever peers sent its bytes, and a partly received
// file is the only record of its own progress.
//
// All disk access goes through a vfs.FS. There is no network I/O, and only Exchange.Run and the blocking reads use a clock.
package files

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"strconv"
	"strings"

	"github.com/norvane/dagkv/internal/codec"
)

const (
	// ExtentBytes is the size of each extent but the last.
	ExtentBytes = 64 << 10
	// MaxSize limits a hash list, which a download and a reader hold in memory, to 8 MiB.
	MaxSize = 16 << 30
)

var (
	// ErrDamaged reports stored bytes that fail their hash, or that the disk cannot read.
	ErrDamaged = errors.New("the stored file is damaged")
	// ErrInUse refuses the removal of a file that has an open Download.
	ErrInUse = errors.New("the file is being downloaded")
	// ErrNotReceived refuses a read of bytes that a download has not yet verified.
	ErrNotReceived = errors.New("the bytes have not been received yet")
	// ErrUnavailable ends a wait for a file that no connected peer sends.
	ErrUnavailable = errors.New("no connected peer has the file")
)

// Ref names a file by its content.
type Ref struct {
	ID [sha256.Size]byte
	// Size is that of the content, in bytes.
	Size int64
}

// ComputeRef returns the name of content.
func ComputeRef(content []byte) Ref {
	var builder listBuilder
	builder.add(content)
	return builder.finish()
}

// String returns the ID in hexadecimal, a hyphen, and the size.
func (r Ref) String() string { return fmt.Sprintf("%x-%d", r.ID, r.Size) }

// ParseRef accepts only a result of Ref.String.
func ParseRef(text string) (ref Ref, err error) {
	idText, sizeText, _ := strings.Cut(text, "-")
	id, _ := hex.DecodeString(idText) // The comparison below detects each error.
	copy(ref.ID[:], id)
	ref.Size, _ = strconv.ParseInt(sizeText, 10, 64)
	if ref.String() != text {
		return Ref{}, fmt.Errorf("%.100q is not a file's ID and size", text)
	}
	return ref, ref.validate()
}

// Append appends the binary form of r.
func (r Ref) Append(buffer []byte) []byte {
	return codec.AppendUints(append(buffer, r.ID[:]...), uint64(r.Size))
}

// ReadRef consumes what Ref.Append wrote.
func ReadRef(reader *codec.Reader) (ref Ref) {
	reader.Fill(ref.ID[:])
	ref.Size = int64(reader.Uint())
	if err := ref.validate(); err != nil {
		reader.Failf("%v", err)
	}
	return ref
}

func (r Ref) validate() error {
	if r.Size < 0 || r.Size > MaxSize || r.Size == 0 && r != ComputeRef(nil) {
		return fmt.Errorf("file %x cannot have the size %d", r.ID[:4], r.Size)
	}
	return nil
}

// A segment is the unit of verification. The extents are the segments from 0 on, and the hash list is the last one.

// getListSegment returns the index of the hash list, which is also the number of extents.
func (r Ref) getListSegment() int { return int((r.Size + ExtentBytes - 1) / ExtentBytes) }

// GetStoredSize returns the size of the content and the hash list.
func (r Ref) GetStoredSize() int64 { return r.Size + int64(r.getListSegment())*sha256.Size }

// findSegment returns the segment that has offset of the stored file.
func (r Ref) findSegment(offset int64) int {
	if offset >= r.Size {
		return r.getListSegment()
	}
	return int(offset / ExtentBytes)
}

// getBounds returns the offsets of segment in the stored file.
func (r Ref) getBounds(segment int) (start, end int64) {
	if segment == r.getListSegment() {
		return r.Size, r.GetStoredSize()
	}
	start = int64(segment) * ExtentBytes
	return start, min(start+ExtentBytes, r.Size)
}

// newHasher returns the hash function of segment.
func (r Ref) newHasher(segment int) hash.Hash {
	hasher := sha256.New()
	if segment == r.getListSegment() {
		hasher.Write(binary.BigEndian.AppendUint64([]byte("dagkv file"), uint64(r.Size)))
	}
	return hasher
}

// hasExpectedSum reports whether hasher has consumed the right bytes of segment. An extent needs the verified list.
func (r Ref) hasExpectedSum(segment int, hasher hash.Hash, list []byte) bool {
	expected := r.ID[:]
	if segment != r.getListSegment() {
		expected = list[segment*sha256.Size:]
	}
	return [sha256.Size]byte(hasher.Sum(nil)) == [sha256.Size]byte(expected)
}

// listBuilder computes the hash list of a stream. The zero value has consumed nothing.
type listBuilder struct {
	size int64
	list []byte
	// extent is nil at the boundary of an extent.
	extent hash.Hash
}

func (b *listBuilder) add(data []byte) {
	for len(data) > 0 {
		if b.extent == nil {
			b.extent = sha256.New()
		}
		count := min(len(data), int(ExtentBytes-b.size%ExtentBytes))
		b.extent.Write(data[:count])
		if data, b.size = data[count:], b.size+int64(count); b.size%ExtentBytes == 0 {
			b.endExtent()
		}
	}
}

func (b *listBuilder) endExtent() {
	if b.extent != nil {
		b.list, b.extent = b.extent.Sum(b.list), nil
	}
}

func (b *listBuilder) finish() Ref {
	b.endExtent()
	ref := Ref{Size: b.size}
	hasher := ref.newHasher(ref.getListSegment())
	hasher.Write(b.list)
	hasher.Sum(ref.ID[:0])
	return ref
}
