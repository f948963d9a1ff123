package pack

import (
	"slices"

	"github.com/norvane/dagkv/internal/block"
)

// Builder assembles a pack from blocks in topological order. It copies what it
// is given. The zero value is empty; Build resets it.
type Builder struct {
	// A reference is a block index plus one, or minus an external index minus one.
	references map[block.Hash]int32
	externals  []block.Link
	blocks     []block.Link
	parents    []int32
	parentEnds []uint32
	columns    columns

	supersedesCount, rawBytes int

	// sourceReferences caches the reference of each table index of source, or 0.
	source           *Pack
	sourceReferences []int32
}

// Len returns the number of blocks added.
func (b *Builder) Len() int { return len(b.blocks) }

// Refers reports whether hash is that of an added block or of a parent of one. Such a block must not be added.
func (b *Builder) Refers(hash block.Hash) bool { return b.references[hash] != 0 }

// CountExternals returns the number of their parents that are outside the pack.
func (b *Builder) CountExternals() int { return len(b.externals) }

// EstimateMetadataBytes returns the wire size of the added blocks and next, without keys, values and external parents, which HasRoom omits.
func (b *Builder) EstimateMetadataBytes(next *block.Block) int {
	// A version has a hash prefix and an age. A block has a time, a dot and a count. A parent takes about two bits.
	const versionBytes, blockBytes, parentsPerByte = 12, 6, 4
	return (b.supersedesCount+countSupersedes(next))*versionBytes + (b.Len()+1)*blockBytes +
		b.columns.operationCount + len(next.Operations) + len(b.columns.authors) + len(b.parents)/parentsPerByte
}

// ReserveValues allocates room for valueBytes more bytes of values at once.
func (b *Builder) ReserveValues(valueBytes int) {
	b.columns.values = slices.Grow(b.columns.values, valueBytes)
}

// ReserveFor allocates room for all blocks of source in an empty builder.
func (b *Builder) ReserveFor(source *Pack) {
	sections, _ := source.splitPayload() // AddFrom requires a decoded pack.
	b.ReserveValues(sections.values.rawSize)
	b.references = make(map[block.Hash]int32, len(source.Table))
	b.externals, b.blocks = make([]block.Link, 0, source.ExternalCount+1), make([]block.Link, 0, source.Len())
	b.parents = make([]int32, 0, len(source.parents))
}

// HasRoom reports whether next can be added within targetBytes of uncompressed
// payload and the limits of a pack. An empty builder has room for any block.
func (b *Builder) HasRoom(next *block.Block, targetBytes int) bool {
	return b.Len() == 0 || b.Len() < MaxBlocks &&
		len(b.externals)+b.Len()+block.MaxParents < MaxTableSize &&
		len(b.parents)+block.MaxParents <= MaxLinks &&
		b.columns.operationCount+len(next.Operations) <= MaxOperations &&
		b.supersedesCount+countSupersedes(next) <= block.MaxSupersedes &&
		b.rawBytes+next.Size() <= min(targetBytes, block.MaxBytes/2)
}

// Add appends a block with the given hash and parents. Links encode smallest
// when parents are listed oldest first.
func (b *Builder) Add(hash block.Hash, parents []block.Link, content *block.Block) {
	for _, parent := range parents {
		b.parents = append(b.parents, b.resolveParent(parent))
	}
	b.appendBlock(hash, content)
}

// AddFrom appends block index of source, which must be completely decoded.
func (b *Builder) AddFrom(source *Pack, index int) {
	if b.source != source {
		b.source = source
		b.sourceReferences = append(b.sourceReferences[:0], make([]int32, len(source.Table))...)
	}
	for _, parent := range slices.Backward(source.Parents(index)) {
		if b.sourceReferences[parent] == 0 {
			b.sourceReferences[parent] = b.resolveParent(source.GetLink(int(parent)))
		}
		b.parents = append(b.parents, b.sourceReferences[parent])
	}
	b.appendBlock(source.Hashes()[index], &source.Blocks[index])
	b.sourceReferences[source.ExternalCount+index] = int32(b.Len())
}

func (b *Builder) resolveParent(parent block.Link) int32 {
	reference, found := b.references[parent.Hash]
	if !found {
		b.externals = append(b.externals, parent)
		reference = -int32(len(b.externals))
		b.setReference(parent.Hash, reference)
	}
	return reference
}

func (b *Builder) setReference(hash block.Hash, reference int32) {
	if b.references == nil {
		b.references = make(map[block.Hash]int32)
	}
	b.references[hash] = reference
}

func (b *Builder) appendBlock(hash block.Hash, content *block.Block) {
	b.blocks = append(b.blocks, block.Link{Hash: hash, Dot: content.Dot})
	b.setReference(hash, int32(b.Len()))
	b.parentEnds = append(b.parentEnds, uint32(len(b.parents)))
	b.columns.appendBlock(content)
	b.supersedesCount += countSupersedes(content)
	b.rawBytes += content.Size() + len(content.Proof)
}

func countSupersedes(content *block.Block) int {
	count := 0
	for i := range content.Operations {
		count += len(content.Operations[i].Supersedes)
	}
	return count
}

// Build returns the completely decoded pack of at least one block, and resets the builder.
func (b *Builder) Build() (*Pack, error) { return b.build(appendSection) }

// BuildUncompressed is Build for a pack whose payload is neither stored nor sent.
func (b *Builder) BuildUncompressed() (*Pack, error) { return b.build(appendUncompressed) }

// maxUncompressedBytes is the largest payload that BuildQuickly leaves uncompressed.
const maxUncompressedBytes = 32 << 10

// BuildQuickly is Build without the compression of a small pack, for one that will be joined with others later.
func (b *Builder) BuildQuickly() (*Pack, error) {
	if b.rawBytes > maxUncompressedBytes {
		return b.Build()
	}
	return b.build(appendUncompressed)
}

// MayShrink reports whether p may be from BuildQuickly, and would be smaller from Build.
func (p *Pack) MayShrink() bool {
	rawSize := p.RawSize()
	return len(p.Payload) >= rawSize && rawSize >= minCompressBytes && rawSize <= 2*maxUncompressedBytes
}

func (b *Builder) build(appendPayloadSection func(buffer, raw []byte) []byte) (*Pack, error) {
	defer func() { *b = Builder{} }()
	p := &Pack{
		Table:         make([]block.Hash, len(b.externals)+b.Len()),
		Dots:          make([]block.Dot, len(b.externals)+b.Len()),
		ExternalCount: len(b.externals),
		parents:       make([]uint16, len(b.parents)),
		parentEnds:    append([]uint32{0}, b.parentEnds...),
	}
	for i, link := range slices.Concat(b.externals, b.blocks) {
		p.Table[i], p.Dots[i] = link.Hash, link.Dot
	}
	for i, reference := range b.parents {
		if reference < 0 {
			p.parents[i] = uint16(-reference - 1)
		} else {
			p.parents[i] = uint16(p.ExternalCount + int(reference) - 1)
		}
	}
	for index := range p.Len() {
		slices.Sort(p.Parents(index))
		slices.Reverse(p.Parents(index))
	}
	p.Links, p.HasChild = p.encodeLinks(), markChildren(len(p.Table), p.parents)
	return p, b.columns.encodeInto(p, appendPayloadSection)
}

// Select returns the blocks of p for which include is true, or nil if there is
// none. If that is all of them it returns p itself.
func (p *Pack) Select(include func(index int) bool) (*Pack, error) {
	selected := make([]uint16, 0, p.Len())
	for index := range p.Len() {
		if include(index) {
			selected = append(selected, uint16(index))
		}
	}
	switch len(selected) {
	case 0:
		return nil, nil //nolint:nilnil // An empty selection is not an error.
	case p.Len():
		return p, nil
	}
	if err := p.Decode(); err != nil {
		return nil, err
	}
	var builder Builder
	for _, index := range selected {
		builder.AddFrom(p, int(index))
	}
	return builder.Build()
}

// ListCarriers returns a carrier for each block of p that has a write, and for which include is true. include may be nil.
// Until its writer numbers it, a carrier has the dot of that block.
func (p *Pack) ListCarriers(include func(index int) bool) (carriers []*block.Block, err error) {
	if err := p.DecodeKeys(); err != nil {
		return nil, err
	}
	for i := range p.Blocks {
		if include != nil && !include(i) {
			continue
		}
		if err := p.DecodeValues(); err != nil {
			return nil, err
		}
		if carrier := p.Blocks[i].MakeCarrier(&p.Hashes()[i]); carrier != nil {
			carrier.Dot, carriers = p.Blocks[i].Dot, append(carriers, carrier)
		}
	}
	return carriers, nil
}
