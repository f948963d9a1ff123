package names

import (
	"encoding/binary"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
)

// MaxGroupShorts limits the short names of a group. TrimLayer adds under KeptCount for each level of merged layers.
const MaxGroupShorts = 256

// Superseded is a version that has been superseded within a layer.
type Superseded struct {
	Name
	// MayBeShort needs both of these. The version has arrived in its own block, which has a dot and is no carrier, so every replica
	// that has it can tell whether the layer counts it. And it is not less than the key's greatest version at the start of the layer,
	// so the short names of a later layer follow all of an earlier one. A layer from the empty state meets the second condition.
	MayBeShort bool
}

// Describe returns the set of a layer's record. greatest is the key's greatest version or marker at the end of the layer.
// It keeps the newest KeptCount of versions, which it reorders.
func Describe(versions []Superseded, greatest block.Version) (s Set) {
	slices.SortFunc(versions, func(a, b Superseded) int { return a.Compare(b.Name) })
	versions = slices.CompactFunc(versions, func(a, b Superseded) bool { return a.Name == b.Name })
	if excessCount := len(versions) - KeptCount; excessCount > 0 {
		s.Floor, versions = versions[excessCount-1].Name, versions[excessCount:]
	}
	var shorts []Short
	for _, version := range versions {
		if version.MayBeShort && version.Time < greatest.Time {
			shorts = append(shorts, version.Shorten())
		} else {
			s.Names = append(s.Names, version.Name)
		}
	}
	if len(shorts) > 0 {
		s.Groups = []Group{{greatest.Time, shorts}}
	}
	return s
}

// TrimLayer is Trim for the Join of the sets of consecutive layers. Their groups are disjoint, so short names count too.
func (s *Set) TrimLayer() {
	s.Trim()
	for index, laterCount := len(s.Groups)-1, 0; index >= 0; index-- {
		if laterCount >= KeptCount || laterCount+len(s.Groups[index].Shorts) > MaxGroupShorts {
			s.RaiseFloor(s.Groups[index].GetFloor())
			s.Groups = s.Groups[index+1:]
			return
		}
		laterCount += len(s.Groups[index].Shorts)
	}
}

// AppendRecord appends s, a result of Describe or TrimLayer, for a key whose greatest version or marker has greatestTime.
// It joins the groups into one. An empty set takes one byte.
func (s *Set) AppendRecord(buffer []byte, greatestTime uint64) []byte {
	var header uint64
	for _, group := range s.Groups {
		header += uint64(len(group.Shorts)) << 2
	}
	if len(s.Names) > 0 {
		header |= flagHasNames
	}
	if s.Floor != (Name{}) {
		header |= flagHasFloor
	}
	buffer = binary.AppendUvarint(buffer, header)
	for _, group := range s.Groups {
		buffer = AppendShorts(buffer, group.Shorts)
	}
	if header&flagHasFloor != 0 {
		buffer = appendName(buffer, s.Floor, greatestTime)
	}
	if header&flagHasNames != 0 {
		buffer = binary.AppendUvarint(buffer, uint64(len(s.Names)))
		for _, name := range s.Names {
			buffer = appendName(buffer, name, greatestTime)
		}
	}
	return buffer
}

// These flags precede the number of short names in a record.
const (
	flagHasNames = 1 << iota
	flagHasFloor
)

// ReadRecord replaces s with what AppendRecord has written. It overwrites the slices of s.
func (s *Set) ReadRecord(reader *codec.Reader, greatestTime uint64) {
	header := reader.Count(MaxGroupShorts<<2 | flagHasNames | flagHasFloor)
	s.Names, s.Floor, s.Groups = s.Names[:0], Name{}, s.Groups[:0]
	if count := header >> 2; count > 0 {
		s.Groups = slices.Grow(s.Groups, 1)[:1]
		s.Groups[0] = Group{greatestTime, ReadShorts(s.Groups[0].Shorts[:0], reader.Next(2*count))}
	}
	if header&flagHasFloor != 0 {
		s.Floor = readName(reader, greatestTime)
	}
	if header&flagHasNames != 0 {
		for i := range reader.Count(KeptCount) {
			if s.Names = append(s.Names, readName(reader, greatestTime)); i > 0 && s.Names[i-1].Compare(s.Names[i]) >= 0 {
				reader.Failf("the names of a record are out of order")
			}
		}
	}
}

// AppendShorts appends 2 bytes for each of shorts.
func AppendShorts(buffer []byte, shorts []Short) []byte {
	for _, short := range shorts {
		buffer = binary.BigEndian.AppendUint16(buffer, uint16(short))
	}
	return buffer
}

// ReadShorts appends those of encoded, a result of AppendShorts, to shorts.
func ReadShorts(shorts []Short, encoded []byte) []Short {
	for ; len(encoded) >= 2; encoded = encoded[2:] {
		shorts = append(shorts, Short(binary.BigEndian.Uint16(encoded)))
	}
	return shorts
}

func appendName(buffer []byte, name Name, greatestTime uint64) []byte {
	return binary.BigEndian.AppendUint32(binary.AppendVarint(buffer, int64(greatestTime-name.Time)), name.Check)
}

func readName(reader *codec.Reader, greatestTime uint64) Name {
	var check [4]byte
	time := greatestTime - uint64(reader.Int())
	if reader.Fill(check[:]); time > block.MaxTime {
		reader.Failf("a name has the time %d", time)
	}
	return Name{time, binary.BigEndian.Uint32(check[:])}
}
