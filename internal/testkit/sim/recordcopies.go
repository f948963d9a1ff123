package sim

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"path"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/layout"
)

// A node may lose an acknowledged write only if the faults have destroyed two copies of its record, and it has no third.
// The simulator reads the frames of the log and of the journal itself to decide that, so a copy that the store has not written,
// has removed or cannot find excuses no loss. docs/formats.md has the layout of a frame.

// copyLocation identifies one copy of a record.
type copyLocation struct {
	fileName string
	offset   int
}

// recordCopy is a frame with valid checksums, and the blocks in it.
type recordCopy struct {
	copyLocation
	size   int
	hashes []block.Hash
}

// copyDamage is what the corruptions of one disk have done to its records.
type copyDamage struct {
	// corrupted are the copies that were intact before a corruption.
	corrupted []recordCopy
	// isDestroyed has the blocks that a corruption has left with two corrupted copies and no intact one.
	isDestroyed map[block.Hash]bool
}

// listIntactCopies returns the intact records and copies of records in the content of the file name.
func listIntactCopies(name string, content []byte) (copies []recordCopy) {
	if path.Base(path.Dir(name)) == layout.JournalDirectoryName {
		return listJournalCopies(name, content)
	}
	const magic, prefixBytes, kindMerged, kindCopy = "\xd4\xda\xc6\x31", 24, 1, 3
	table := crc32.MakeTable(crc32.Castagnoli)
	for offset := 0; ; offset++ {
		distance := bytes.Index(content[offset:], []byte(magic))
		if offset += distance; distance < 0 || len(content)-offset <= prefixBytes {
			return copies
		}
		frame := content[offset:]
		readField := func(at int) int { return int(binary.LittleEndian.Uint32(frame[at:])) }
		headerEnd := prefixBytes + readField(8)
		size := headerEnd + readField(12)
		if size > len(frame) || readField(4) != int(crc32.Update(uint32(offset), table, frame[8:headerEnd])) ||
			readField(16) != int(crc32.Checksum(frame[headerEnd:size], table)) {
			continue
		}
		header := frame[prefixBytes:headerEnd]
		if payload := frame[headerEnd:size]; header[0] == kindCopy && len(payload) > prefixBytes {
			header = payload[prefixBytes:]
		}
		if header[0] == kindMerged {
			reader := codec.NewReader(bytes.Clone(header[2:])) // The second byte says whether the record is local.
			reader.Uint()                                      // The log position.
			copies = append(copies, recordCopy{copyLocation{name, offset}, size, pack.ReadHeader(reader).Hashes()})
		}
		offset += size - 1
	}
}

// listJournalCopies is listIntactCopies for a segment of the journal.
func listJournalCopies(name string, content []byte) (copies []recordCopy) {
	const magic, prefixBytes = "\xd4jr\x01", 20
	segmentID, err := strconv.ParseUint(strings.TrimSuffix(path.Base(name), ".own"), 10, 64)
	if err != nil {
		return nil
	}
	for offset := 0; ; offset++ {
		distance := bytes.Index(content[offset:], []byte(magic))
		if offset += distance; distance < 0 || len(content)-offset <= prefixBytes {
			return copies
		}
		frame := content[offset:]
		size, offsetInHalf := prefixBytes+int(binary.LittleEndian.Uint32(frame[4:])), uint64(binary.LittleEndian.Uint32(frame[16:]))
		if size > len(frame) {
			continue
		}
		body := frame[prefixBytes:size]
		if binary.LittleEndian.Uint64(frame[8:]) == xxhash.Sum64(codec.AppendUints(nil, xxhash.Sum64(body), segmentID, uint64(offset), offsetInHalf)) {
			copies = append(copies, recordCopy{copyLocation{name, offset}, size, pack.ReadHeader(codec.NewReader(bytes.Clone(body))).Hashes()})
			offset += size - 1
		}
	}
}

// findIntactCopy returns the copy that contains the byte at offset of the file name.
func (n *node) findIntactCopy(name string, offset int) (_ recordCopy, found bool) {
	content, _ := n.disk.UnsafeGetFileDataBuffer(name) // A removed file has no copy.
	for _, candidate := range listIntactCopies(name, content) {
		if candidate.offset <= offset && offset < candidate.offset+candidate.size {
			return candidate, true
		}
	}
	return recordCopy{}, false
}

// recordCorruptedCopy runs after a byte of corrupted has changed, and finds the blocks that this has destroyed.
func (n *node) recordCorruptedCopy(corrupted recordCopy) {
	damage := &n.observed.copyDamage
	hasFile, isIntact, hasIntactCopy := make(map[string]bool), make(map[copyLocation]bool), make(map[block.Hash]bool)
	for name := range listFileSizes(n.disk, dataDirectory) {
		if isInStoreDirectory(name, layout.IndexDirectoryName) {
			continue
		}
		hasFile[name] = true
		content, _ := n.disk.UnsafeGetFileDataBuffer(name) // The file was just listed.
		for _, intact := range listIntactCopies(name, content) {
			isIntact[intact.copyLocation] = true
			for _, hash := range intact.hashes {
				hasIntactCopy[hash] = true
			}
		}
	}
	// An earlier corruption does not count once the store has repaired or removed that copy.
	hasOtherCorruptedCopy := make(map[block.Hash]bool)
	for _, other := range damage.corrupted {
		if other.copyLocation != corrupted.copyLocation && hasFile[other.fileName] && !isIntact[other.copyLocation] {
			for _, hash := range other.hashes {
				hasOtherCorruptedCopy[hash] = true
			}
		}
	}
	if damage.corrupted = append(damage.corrupted, corrupted); damage.isDestroyed == nil {
		damage.isDestroyed = make(map[block.Hash]bool)
	}
	for _, hash := range corrupted.hashes {
		if hasOtherCorruptedCopy[hash] && !hasIntactCopy[hash] {
			damage.isDestroyed[hash] = true
		}
	}
}
