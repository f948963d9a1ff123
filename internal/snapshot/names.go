package snapshot

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/names"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
)

// Plain and compact chunks end with the same columns for the names of superseded versions, and for the origins of carried ones.

// maxHeldNames limits an element of Request.HeldNames, and maxSentNames the names of one key in a chunk.
const maxHeldNames, maxSentNames = 256, 512

// An item of columnNameInfo has these flags below the number of names.
const (
	flagHasFloor = 1 << iota
	flagHasOrigin
	nameCountShift = iota
)

func (b *chunkBuilder) addNames(version store.SnapshotVersion) {
	var set store.NameSet
	if version.Names != nil {
		set = *version.Names
	}
	info, previousTime := uint64(len(set.Names))<<nameCountShift, version.Version.Time
	addName := func(name store.Name) {
		b.columns[columnNameTime] = binary.AppendVarint(b.columns[columnNameTime], int64(previousTime-name.Time))
		b.columns[columnNameCheck], previousTime = binary.BigEndian.AppendUint32(b.columns[columnNameCheck], name.Check), name.Time
	}
	for _, name := range slices.Backward(set.Names) {
		addName(name)
	}
	if set.Floor != (store.Name{}) {
		info |= flagHasFloor
		addName(set.Floor)
	}
	if len(set.Groups) > 0 {
		column := codec.AppendUints(b.columns[columnGroup], uint64(len(b.dots)-b.groupedEnd))
		b.columns[columnGroup], b.groupedEnd = appendGroups(column, set.Groups, version.Version.Time), len(b.dots)+1
	}
	if !version.Origin.IsLegacy() {
		info, b.columns[columnOrigin] = info|flagHasOrigin, version.Origin.Append(b.columns[columnOrigin])
	}
	b.columns[columnNameInfo] = codec.AppendUints(b.columns[columnNameInfo], info)
}

func appendGroups(buffer []byte, groups []names.Group, greatestTime uint64) []byte {
	buffer = codec.AppendUints(buffer, uint64(len(groups)))
	for _, group := range groups {
		buffer = binary.AppendVarint(buffer, int64(greatestTime-group.EndTime))
		buffer = names.AppendShorts(codec.AppendUints(buffer, uint64(len(group.Shorts))), group.Shorts)
	}
	return buffer
}

func readGroups(reader *codec.Reader, greatestTime uint64) []names.Group {
	groups := make([]names.Group, reader.Count(names.KeptCount))
	for i := range groups {
		group := &groups[i]
		group.EndTime = greatestTime - uint64(reader.Int())
		group.Shorts = names.ReadShorts(nil, reader.Next(2*reader.Count(names.MaxGroupShorts)))
		if group.EndTime > block.MaxTime || len(group.Shorts) == 0 || i > 0 && group.EndTime < groups[i-1].EndTime {
			reader.Failf("a group of %d short names has the end time %d", len(group.Shorts), group.EndTime)
		}
	}
	return groups
}

func (b *chunkBuilder) appendNameColumns(encoded []byte) []byte {
	for _, column := range b.columns[columnNameInfo:columnGroup] {
		encoded = pack.AppendCompressed(encoded, column)
	}
	if column := b.columns[columnGroup]; len(column) > 0 {
		encoded = pack.AppendCompressed(encoded, column)
	}
	return encoded
}

// readNameColumns completes c.Versions.
func (c *Chunk) readNameColumns(reader *codec.Reader) (err error) {
	var columns [columnCount]codec.Reader
	if readColumns(reader, columns[columnNameInfo:columnGroup]); reader.Len() > 0 {
		readColumns(reader, columns[columnGroup:])
	}
	if c.coderError != nil || reader.Err() != nil {
		return nil // The caller reports it.
	}
	names := make([]store.Name, columns[columnNameCheck].Len()/4)
	for i := range c.Versions {
		version, infos := &c.Versions[i], &columns[columnNameInfo]
		info := infos.Count(min(len(names), maxSentNames)<<nameCountShift | flagHasFloor | flagHasOrigin)
		previous := store.Name{Time: version.Version.Time}
		readName := func() store.Name {
			var check [4]byte
			columns[columnNameCheck].Fill(check[:])
			previous = store.Name{Time: previous.Time - uint64(columns[columnNameTime].Int()), Check: binary.BigEndian.Uint32(check[:])}
			if previous.Time > block.MaxTime {
				infos.Failf("key %.64q has a name with time %d", version.Key, previous.Time)
			}
			return previous
		}
		if count := info >> nameCountShift; info&^flagHasOrigin != 0 {
			version.Names, names = &store.NameSet{Names: names[:count:count]}, names[count:]
			for j := count - 1; j >= 0; j-- {
				if version.Names.Names[j] = readName(); j+1 < count && previous.Compare(version.Names.Names[j+1]) >= 0 {
					infos.Failf("the names of key %.64q are out of order", version.Key)
				}
			}
		}
		if info&flagHasFloor != 0 {
			version.Names.Floor = readName()
		}
		if info&flagHasOrigin != 0 {
			if version.Origin = block.ReadDot(&columns[columnOrigin]); !version.Origin.IsValid() {
				infos.Failf("origin %s is invalid", version.Origin)
			}
		}
	}
	c.readGroupColumn(&columns[columnGroup])
	for i := range columns {
		err = errors.Join(err, columns[i].Finish())
	}
	return err
}

func (c *Chunk) readGroupColumn(column *codec.Reader) {
	for rest := c.Versions; column.Len() > 0 && len(rest) > 0; rest = rest[1:] {
		rest = rest[column.Count(len(rest)-1):]
		version := &rest[0]
		if version.Names == nil {
			version.Names = new(store.NameSet)
		}
		version.Names.Groups = readGroups(column, version.Version.Time)
	}
}

// readNames returns the newest names of key, and those of held that the pinned view has. The result is valid until the next call.
func (p *Producer) readNames(key []byte, held []store.Name) *store.NameSet {
	held = slices.DeleteFunc(slices.Clone(held), func(name store.Name) bool { return !p.names.Contains(key, name) })
	if p.sentNames = p.names.ReadNewest(key); len(held) > 0 {
		p.sentNames.Names = slices.Compact(slices.SortedFunc(slices.Values(append(held, p.sentNames.Names...)), store.Name.Compare))
	}
	if p.OmitsGroups {
		for _, group := range p.sentNames.Groups {
			p.sentNames.RaiseFloor(group.GetFloor())
		}
		p.sentNames.Groups = nil
	}
	return &p.sentNames
}
