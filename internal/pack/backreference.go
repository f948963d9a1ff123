package pack

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"
	"sync"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
)

// A writer that lags links old parents, and supersedes every version that was concurrent in its view. In full, those would make
// each write dearer just when the fleet is overloaded. A back reference names such a block by its distance in the sender's log.
// It needs a run of packs that continue each other in that log, and is then the same on every stream, so a relay encodes it once.
// Both ends keep the blocks of a run only while it pays. See journal/overload.md.
const (
	// MaxReferenceDistance is about a minute of a tenfold burst, and takes 7 MiB at the receiver.
	MaxReferenceDistance = 1 << 17
	// MaxIndexedBlocks limits each of the two generations of a ReferenceIndex, which also serves streams that lag.
	MaxIndexedBlocks = 2 * MaxReferenceDistance
	// A run starts with a pack of minRunPackBlocks in which back references could save minSavedBytesPerBlock.
	// It ends runBlocks after the last such pack.
	minRunPackBlocks, minSavedBytesPerBlock, runBlocks = 32, 32, 8192
	// These are about what one back reference saves.
	savedVersionBytes, savedParentBytes = 9, 33
	// maxReferenceBytes limits the uncompressed references of a pack.
	maxReferenceBytes = 3 * (MaxTableSize + MaxOperations + block.MaxSupersedes)
)

// ReferenceIndex finds the log positions of the blocks that a node has sent in runs. It is safe for concurrent use.
type ReferenceIndex struct {
	mutex sync.Mutex
	// Both generations are keyed by hash prefix.
	newer, older map[uint64]indexedBlock
}

type indexedBlock struct{ position, time, linkCheck uint64 }

// computeLinkCheck covers the dot, since a parent's hash does not vouch for the dot that a pack gives it.
func computeLinkCheck(link block.Link) uint64 {
	return binary.BigEndian.Uint64(link.Hash[8:]) ^ uint64(link.Dot.Writer) ^ bits.Reverse64(link.Dot.Sequence)
}

func (x *ReferenceIndex) findBlock(hashPrefix uint64) (indexed indexedBlock, found bool) {
	if indexed, found = x.newer[hashPrefix]; !found {
		indexed, found = x.older[hashPrefix]
	}
	return indexed, found
}

func (x *ReferenceIndex) addBlocks(p *Pack, position uint64) {
	if x.newer == nil || len(x.newer)+p.Len() > MaxIndexedBlocks {
		x.newer, x.older = make(map[uint64]indexedBlock), x.newer
	}
	for index := range p.Blocks {
		link := p.GetBlockLink(index)
		x.newer[link.Hash.ID().HashPrefix()] = indexedBlock{position + uint64(index), p.Blocks[index].Time, computeLinkCheck(link)}
	}
}

// Referenced is a pack with back references, which any stream in a run can send.
type Referenced struct {
	// Payload omits the superseded versions that references names.
	Payload []byte
	// references is a section. Each external has 0 or a difference to the previous distance, in zigzag form plus one.
	// Each operation then has a count, and that many differences of ascending distances.
	references []byte
	// otherExternals are the table indexes that the stream's header names.
	otherExternals []uint16
	digest         block.ID
	savedBytes     int
}

// Size returns the memory that r takes.
func (r *Referenced) Size() int { return len(r.Payload) + len(r.references) + 2*len(r.otherExternals) }

// Encode returns the form of p, whose first block is at position, for streams whose run has the blocks from floor on. It does not modify p.
func (x *ReferenceIndex) Encode(p *Pack, position, floor uint64) (*Referenced, error) {
	keys := &Pack{Table: p.Table, Dots: p.Dots, ExternalCount: p.ExternalCount, Payload: p.Payload}
	if err := keys.DecodeKeys(); err != nil {
		return nil, err
	}
	r := &Referenced{digest: p.computeDigest()}
	x.mutex.Lock()
	raw := x.takeVersions(x.takeExternals(nil, r, keys, position, floor), r, keys, position, floor)
	x.addBlocks(keys, position)
	x.mutex.Unlock()
	r.references = appendSection(nil, raw)
	if err := keys.encodeSupersedes(); err != nil {
		return nil, err
	}
	r.Payload = keys.Payload
	return r, nil
}

func (x *ReferenceIndex) takeExternals(raw []byte, r *Referenced, p *Pack, position, floor uint64) []byte {
	previous := int64(0)
	for index := range p.ExternalCount {
		link := p.GetLink(index)
		indexed, found := x.findBlock(link.Hash.ID().HashPrefix())
		if !found || indexed.position < floor || indexed.position >= position || indexed.linkCheck != computeLinkCheck(link) {
			raw, r.otherExternals = append(raw, 0), append(r.otherExternals, uint16(index))
			continue
		}
		distance := int64(position - indexed.position)
		difference := distance - previous
		if raw, previous = binary.AppendUvarint(raw, uint64(difference<<1^difference>>63)+1), distance; distance > WindowSize {
			r.savedBytes += savedParentBytes
		}
	}
	return raw
}

// takeVersions removes the versions that it names from the blocks of p.
func (x *ReferenceIndex) takeVersions(raw []byte, r *Referenced, p *Pack, position, floor uint64) []byte {
	var distances []uint64
	for _, b := range p.Blocks {
		for i := range b.Operations {
			distances = distances[:0]
			b.Operations[i].Supersedes = slices.DeleteFunc(b.Operations[i].Supersedes, func(version block.Version) bool {
				indexed, found := x.findBlock(version.HashPrefix)
				isNamed := found && indexed.position >= floor && indexed.position < position && indexed.time == version.Time
				if isNamed {
					distances = append(distances, position-indexed.position)
				}
				return isNamed
			})
			slices.Sort(distances)
			raw = binary.AppendUvarint(raw, uint64(len(distances)))
			previous := uint64(0)
			for _, distance := range distances {
				raw, previous = binary.AppendUvarint(raw, distance-previous), distance
			}
			r.savedBytes += len(distances) * savedVersionBytes
		}
	}
	return raw
}

// referenceRun is the sender's state of a run. Any pack without back references ends it.
type referenceRun struct {
	// The receiver has the blocks from first to end. The run goes on until stop.
	first, end, stop uint64
}

// IsInRun reports whether the last pack had back references.
func (e *StreamEncoder) IsInRun() bool { return e.run.end != 0 }

// FindFloor reports whether p, whose first block is at position, should have back references.
// It returns the floor for ReferenceIndex.Encode.
func (e *StreamEncoder) FindFloor(p *Pack, position uint64) (floor uint64, isUseful bool) {
	if e.run.end != position || !e.IsInRun() {
		sections, _ := p.splitPayload() // A malformed payload fails in Encode.
		return position, isWorthARun(p, len(sections.prefixes)/8*savedVersionBytes+e.forgottenParentCount*savedParentBytes)
	}
	// Runs that began at similar times get the same floor, and so share their packs.
	length := position - e.run.first
	alignment := uint64(1) << max(0, bits.Len64(length)-3)
	return max((e.run.first+alignment-1)&^(alignment-1), position-min(position, MaxReferenceDistance)), position < e.run.stop
}

func isWorthARun(p *Pack, savedBytes int) bool {
	return p.Len() >= minRunPackBlocks && savedBytes >= p.Len()*minSavedBytesPerBlock
}

// AppendReferencedHeader appends the header of p, whose payload is r.Payload. r is for the result of FindFloor.
func (e *StreamEncoder) AppendReferencedHeader(buffer []byte, p *Pack, position uint64, r *Referenced) []byte {
	run := e.run
	if run.end != position || !e.IsInRun() {
		run = referenceRun{first: position, stop: position + runBlocks}
	} else if isWorthARun(p, r.savedBytes) {
		run.stop = position + runBlocks
	}
	run.end = position + uint64(p.Len())
	buffer = append(append(appendHeaderStart(buffer, p, r.digest, p.Links), modeReferenced), r.references...)
	buffer = e.appendTable(buffer, p, r.otherExternals)
	e.run = run
	return buffer
}

// runBlock is what a receiver keeps of each block of a run.
type runBlock struct {
	link block.Link
	time uint64
}

// runHistory has the last blocks of a run, in pages, so that it grows without copying.
type runHistory struct {
	pages [MaxReferenceDistance / runPageBlocks]*[runPageBlocks]runBlock
	count int
}

const runPageBlocks = 1024

func (h *runHistory) addBlocks(p *Pack) {
	for index := range p.Blocks {
		page := &h.pages[h.count/runPageBlocks%len(h.pages)]
		if *page == nil {
			*page = new([runPageBlocks]runBlock)
		}
		(*page)[h.count%runPageBlocks] = runBlock{p.GetBlockLink(index), p.Blocks[index].Time}
		h.count++
	}
}

// getBlock records an error in reader unless the history has the block at distance.
func (h *runHistory) getBlock(reader *codec.Reader, distance int64) *runBlock {
	if distance < 1 || distance > int64(min(h.count, MaxReferenceDistance)) {
		reader.Failf("a back reference has the distance %d in a run of %d blocks", distance, h.count)
		return new(runBlock)
	}
	number := h.count - int(distance)
	return &h.pages[number/runPageBlocks%len(h.pages)][number%runPageBlocks]
}

// resolveReferences completes the externals, the blocks and the payload of p, and returns the externals that the header names.
func (h *runHistory) resolveReferences(p *Pack, references []byte) (otherExternals []uint16, err error) {
	reader, distance := codec.NewReader(references), int64(0)
	for index := range p.ExternalCount {
		if token := int64(reader.Count(2*MaxReferenceDistance+1)) - 1; token < 0 {
			otherExternals = append(otherExternals, uint16(index))
		} else {
			distance += token>>1 ^ -(token & 1)
			link := &h.getBlock(reader, distance).link
			p.Table[index], p.Dots[index] = link.Hash, link.Dot
		}
	}
	remainingCount := block.MaxSupersedes
	for _, b := range p.Blocks {
		for i := range b.Operations {
			operation, distance := &b.Operations[i], int64(0)
			remainingCount -= len(operation.Supersedes)
			count := reader.Count(min(max(0, remainingCount), reader.Len()))
			remainingCount -= count
			operation.Supersedes = slices.Grow(operation.Supersedes, count)
			for range count {
				distance += int64(reader.Count(MaxReferenceDistance))
				superseded := h.getBlock(reader, distance)
				operation.Supersedes = append(operation.Supersedes, block.NewVersion(superseded.time, &superseded.link.Hash))
			}
			slices.SortFunc(operation.Supersedes, block.Version.Compare)
		}
	}
	if remainingCount < 0 {
		reader.Failf("a pack supersedes more than %d versions", block.MaxSupersedes)
	}
	return otherExternals, errors.Join(reader.Finish(), p.encodeSupersedes())
}
