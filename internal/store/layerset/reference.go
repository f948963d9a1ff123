package layerset

import (
	"iter"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/layerfile"
)

// MaxChainLength limits the records that one read decodes. An installation stores a value with a longer chain in the index.
const MaxChainLength = 8

// sizeUnitBytes is the unit of link.size.
const sizeUnitBytes = 32

// Reference locates a value in layer files. It lists the value's record, then the record of that one's base if it is an edit,
// and so on. The chain ends with a whole value or with a Base. The empty Reference locates nothing.
type Reference string

// link is one record of a chain.
type link struct {
	fileNumber, location uint64
	// size is that of the record, in units of sizeUnitBytes. It tells how much of a file is live.
	size uint64
}

// Base is a version whose value is outside the layer files, and which the oldest record of a chain edits.
type Base struct {
	Version block.Version
	// Position and Operation are those of its entry when it was live.
	Position  uint64
	Operation uint16
}

// chain is a decoded Reference. It has no pointers, so that a scan decodes one without an allocation.
type chain struct {
	links   [MaxChainLength]link
	length  int
	base    Base
	hasBase bool
}

func measureRecord(version *layerfile.Version) uint64 {
	return uint64(version.RecordBytes)/sizeUnitBytes + 1
}

func appendReference(buffer []byte, links []link, base Base, hasBase bool) []byte {
	header := uint64(len(links)) << 1
	if hasBase {
		header |= 1
	}
	buffer = codec.AppendUints(buffer, header)
	for _, record := range links {
		buffer = codec.AppendUints(buffer, record.fileNumber, record.location, record.size)
	}
	if !hasBase {
		return buffer
	}
	return codec.AppendUints(base.Version.Append(buffer), base.Position, uint64(base.Operation))
}

// decode returns a chain of length 0 if r is empty or malformed.
func (r Reference) decode() (decoded chain) {
	if r == "" {
		return chain{}
	}
	reader := codec.NewReader([]byte(r))
	header := reader.Count(MaxChainLength<<1 | 1)
	decoded.length, decoded.hasBase = header>>1, header&1 == 1
	for i := range decoded.length {
		decoded.links[i] = link{reader.Uint(), reader.Uint(), reader.Uint()}
	}
	if decoded.hasBase {
		var version [block.VersionBytes]byte
		reader.Fill(version[:])
		decoded.base = Base{block.DecodeVersion(version[:]), reader.Uint(), uint16(reader.Uint())}
	}
	if reader.Finish() != nil {
		return chain{}
	}
	return decoded
}

// IsEdit reports whether the value needs more than one record.
func (r Reference) IsEdit() bool {
	decoded := r.decode()
	return decoded.length > 1 || decoded.hasBase
}

// GetBase returns the Base at the end of the chain, if there is one.
func (r Reference) GetBase() (base Base, hasBase bool) {
	decoded := r.decode()
	return decoded.base, decoded.hasBase
}

// ListFiles yields the number of the file of each record, and the record's size in the unit of FileInfo.Size.
func (r Reference) ListFiles() iter.Seq2[uint64, uint64] {
	return func(yield func(fileNumber, size uint64) bool) {
		decoded := r.decode()
		for _, record := range decoded.links[:decoded.length] {
			if !yield(record.fileNumber, record.size) {
				return
			}
		}
	}
}
