// Package layerfile reads and writes state layers.
//
// A layer is an immutable file with the difference between the states of two cuts of the history, From and To: the heads of To,
// the changed entries of its context, and all live versions of each changed key. The file is a header, followed by pages in key
// order. Each is a frame with a checksum. A page has the Huffman-coded metadata of its versions and then their value records,
// which this package does not interpret. So the metadata is readable while the file arrives, and one record costs one page.
package layerfile

import (
	"errors"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/names"
	"github.com/norvane/dagkv/internal/purgeproof"
)

// Format is the version of the encoding.
const Format = 1

// MaxWriterCount limits the writers of the context and of the versions together. A tablet holds the tables of all layers of a plan
// and their joined context, so it also limits each of those two. Only sequential tests change it.
var MaxWriterCount = 1 << 20

// Limits of one layer. They bound the memory of a reader.
const (
	// MaxKeyVersions limits Key.Versions and Key.Replaced.
	MaxKeyVersions = 1 << 17
	// MaxRecordBytes limits Version.Record.
	MaxRecordBytes = 2 * block.MaxValueBytes
)

// ErrDamaged reports a file that fails a checksum, is truncated, or is not a valid layer of this Format.
var ErrDamaged = errors.New("the layer is damaged")

// Header describes the two cuts of a layer.
type Header struct {
	Genesis block.Hash
	// FromCut is zero if the layer starts from the empty state.
	FromCut, ToCut Cut
	// From are the heads of the starting cut. They are empty if the layer starts from the empty state.
	From           []block.Ref
	FromBlockCount uint64
	// Heads, BlockCount, HasDotless, Claims and Collected are those of the builder's view at To.
	Heads      []block.Link
	BlockCount uint64
	HasDotless bool
	Claims     purgeproof.Claims
	Collected  []block.Dot
	// Model names the model of all records.
	Model ModelRef
	// FirstNumber is that of the cut with which the builders have started from nothing.
	FirstNumber uint64
	// Context has the entries of To that differ from those of From, and may have others, in ascending order of writers.
	Context []ContextEntry
}

// Cut identifies a state of the builder. Two cuts with the same heads may differ, since a verification changes only the state.
type Cut struct {
	ID block.ID
	// Number grows along a chain of layers, by about one for each interval between two cuts.
	Number uint64
	// Time is that of the builder's clock, in Unix milliseconds.
	Time uint64
}

// ModelRef converts to the files.Ref of a value model. It is zero for the untrained model.
type ModelRef struct {
	ID   [32]byte
	Size int64
}

// ContextEntry counts the merged blocks of one writer. Check is the start of the hash of block Count.
type ContextEntry struct {
	Writer block.Writer
	Count  uint64
	Check  uint32
}

// Key is the state of one key at To.
type Key struct {
	Key []byte
	// Versions are all live versions and purge markers, in ascending order. A collected purge leaves none.
	Versions []Version
	// Replaced has the check of each version that was live at From, and whose name the builder has at To.
	Replaced []uint32
	// Names describes the other versions that were superseded between From and To. It is a result of names.Describe or of TrimLayer.
	Names names.Set
}

// GetGreatest returns the greatest of k.Versions, or the zero version if there is none.
func (k *Key) GetGreatest() block.Version {
	if len(k.Versions) == 0 {
		return block.Version{}
	}
	return k.Versions[len(k.Versions)-1].Version
}

// Version is one live version of a key.
type Version struct {
	Version block.Version
	// Dot is that of the block that brought the version. If that is a carrier, Origin is the dot of the original.
	Dot, Origin block.Dot
	IsDeleted   bool
	// IsPurged, which implies IsDeleted, marks the marker of a purge.
	IsPurged bool
	// IsKept says that the version was live at From. It then has neither Author nor Record.
	IsKept bool
	// HasBase says that Record is an edit of the value of the only version at From whose check is Base.
	HasBase bool
	Base    uint32
	// Author must not be modified.
	Author []byte
	// Record is the encoded value. Cursor.Next omits it, and sets RecordBytes to its size.
	Record      []byte
	RecordBytes int
	// Location is set by a Cursor.
	Location Location
}

// HasRecord reports whether the layer has a value for v.
func (v *Version) HasRecord() bool { return !v.IsDeleted && !v.IsKept }

// MakeCheck returns the check of version, which is also that of its name.
func MakeCheck(version block.Version) uint32 { return uint32(version.HashPrefix >> 32) }

// Location is the position of a version in its file: the offset of its page, and its index in that page. It is never 0.
type Location uint64

const locationIndexBits = 8

func makeLocation(pageOffset int64, index int) Location {
	return Location(pageOffset)<<locationIndexBits | Location(index)
}

// GetExtent returns the bytes that the read of l starts with.
func (l Location) GetExtent() (offset, length int64) { return l.getPageOffset(), speculativeReadBytes }

func (l Location) getPageOffset() int64 { return int64(l >> locationIndexBits) }

func (l Location) getIndex() int { return int(l & (1<<locationIndexBits - 1)) }

// IsInPageOf reports whether l and other are in one page.
func (l Location) IsInPageOf(other Location) bool { return l.getPageOffset() == other.getPageOffset() }
