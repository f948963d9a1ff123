package transfer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
)

// A segment's file has its packs, its compressed edits, and a checksum. That also covers the hashes of the blocks, which a reader
// takes from the log. So it detects a torn or damaged file, and one from before a rebuild that has changed the positions.
// The file is empty if edits gain nothing.
const (
	// segmentFormat changes with the file, the compact payload or delta.Edit. Files of another format are removed at the start.
	segmentFormat     = 1
	segmentNameFormat = "%d-%d-%d-%d-%d"
	checksumBytes     = 8
)

// segmentFile describes a sealed segment. Its name has the first four fields.
type segmentFile struct {
	first uint64
	gain  editGain
	// packedCount blocks are in its packs, whose payloads have payloadBytes.
	packedCount, payloadBytes uint64
	size                      int64
	// number tells a rebuilt file from the one that it replaces.
	number uint64
}

func (f *segmentFile) formatName() string {
	return fmt.Sprintf(segmentNameFormat, segmentFormat, f.first, f.gain, f.packedCount, f.payloadBytes)
}

func parseSegmentName(name string) (file segmentFile, isValid bool) {
	_, err := fmt.Sscanf(name, segmentNameFormat, new(int), &file.first, &file.gain, &file.packedCount, &file.payloadBytes)
	return file, err == nil && file.formatName() == name
}

func (s *segmentSet) getPath(file segmentFile) string {
	return s.fs.PathJoin(s.directory, file.formatName())
}

func computeSegmentChecksum(content []byte, edits []blockEdits) uint64 {
	covered := binary.LittleEndian.AppendUint64(nil, xxhash.Sum64(content))
	for _, found := range edits {
		if found.edits != nil {
			covered = binary.LittleEndian.AppendUint64(covered, found.hashPrefix)
		}
	}
	return xxhash.Sum64(covered)
}

func encodeSegment(g *segment) (content []byte) {
	content = codec.AppendUints(content, uint64(len(g.packs)))
	for _, p := range g.packs {
		content = codec.AppendBytes(p.table.AppendHeader(codec.AppendUints(content, p.first, uint64(p.groupIndex))), p.Payload)
	}
	raw := codec.AppendUints(nil, uint64(len(g.edits)))
	for _, found := range g.edits {
		raw = codec.AppendUints(codec.AppendBool(raw, found.edits != nil), uint64(len(found.edits)))
		for _, edit := range found.edits {
			raw = codec.AppendBytes(codec.AppendUints(raw, uint64(edit.BaseNumber)), edit.Instructions)
		}
	}
	content = pack.AppendCompressed(content, raw)
	return binary.LittleEndian.AppendUint64(content, computeSegmentChecksum(content, g.edits))
}

// writeSegment does not sync the file, since a lost one is built again.
func (s *segmentSet) writeSegment(g *segment) (file segmentFile, err error) {
	var content []byte
	if g.gain > gainNone {
		content = encodeSegment(g)
	}
	file = segmentFile{first: g.positions.First, gain: g.gain, size: int64(len(content))}
	for _, p := range g.packs {
		file.packedCount, file.payloadBytes = file.packedCount+uint64(p.table.Len()), file.payloadBytes+uint64(len(p.Payload))
	}
	if err := fileutil.MakeDirectory(s.fs, s.directory); err != nil {
		return file, err
	}
	created, err := s.fs.Create(s.getPath(file), vfs.WriteCategoryUnspecified)
	if err != nil {
		return file, err
	}
	_, err = created.Write(content)
	if err = errors.Join(err, created.Close()); err != nil {
		return file, errors.Join(err, s.fs.Remove(s.getPath(file)))
	}
	return file, nil
}

// readSegment returns an error unless the file is intact, and has the blocks that the log has at its positions.
func (s *segmentSet) readSegment(file segmentFile) (*segment, error) {
	content, err := fileutil.ReadFile(s.fs, s.getPath(file))
	if err != nil {
		return nil, err
	}
	g := &segment{positions: store.Range{First: file.first, End: s.getSegmentEnd(file.first)}, gain: file.gain, isMeasured: true}
	body, checksum := content[:max(0, len(content)-checksumBytes)], content[max(0, len(content)-checksumBytes):]
	reader := codec.NewReader(body)
	for count := reader.Count(int(g.positions.Len())); len(g.packs) < count && reader.Err() == nil; {
		p := segmentPack{reader.Uint(), compactPack{groupIndex: reader.Count(packsPerSegment), table: pack.ReadHeader(reader)}}
		p.Compact = &pack.Compact{Payload: reader.Bytes()}
		g.packs = append(g.packs, p)
	}
	edits := codec.NewReader(pack.ReadCompressed(reader, 2*maxSegmentEditBytes))
	g.edits = make([]blockEdits, edits.Count(int(g.positions.Len())))
	for index := 0; index < len(g.edits) && edits.Err() == nil; index++ {
		found := &g.edits[index]
		if hasEdits, count := edits.Bool(), edits.Count(min(edits.Len(), pack.MaxOperations)); hasEdits {
			found.edits = make([]pack.Edit, count)
		}
		for i := range found.edits {
			found.edits[i] = pack.Edit{BaseNumber: int(edits.Uint()), Instructions: edits.Bytes()}
		}
		g.editBytes += found.countBytes()
	}
	if err := errors.Join(reader.Finish(), edits.Finish(), s.readHashPrefixes(g)); err != nil {
		return nil, err
	}
	if !slices.Equal(checksum, binary.LittleEndian.AppendUint64(nil, computeSegmentChecksum(body, g.edits))) {
		return nil, fmt.Errorf("the checksum does not match the content and the log positions %d to %d", g.positions.First, g.positions.End)
	}
	for index, p := range g.packs {
		if err := p.table.DecodeLinks(); err != nil {
			return nil, err
		}
		g.packs[index].table = copyTable(p.table)
	}
	return g, nil
}

func (s *segmentSet) readHashPrefixes(g *segment) (err error) {
	var stored *store.LogPack
	for index := range g.edits {
		position := g.positions.First + uint64(index)
		if g.edits[index].edits == nil {
			continue
		}
		if stored == nil || !stored.Range().Contains(position) {
			if stored, err = s.store.ReadPack(position, store.DecodeLinks); err != nil {
				return err
			}
		}
		g.edits[index].hashPrefix = stored.Hashes()[position-stored.First].ID().HashPrefix()
	}
	return nil
}
