package pack

import (
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
)

// Parents returns the table indexes of block index's parents, in descending
// order. It requires DecodeLinks.
func (p *Pack) Parents(index int) []uint16 {
	return p.parents[p.parentEnds[index]:p.parentEnds[index+1]]
}

// encodeLinks writes, for each block, a run count and then (gap, length - 1)
// pairs that descend from the block's own table index.
func (p *Pack) encodeLinks() []byte {
	var raw, runs []byte
	for index := range p.Len() {
		parents, previous, runCount := p.Parents(index), p.ExternalCount+index, uint64(0)
		runs = runs[:0]
		for start := 0; start < len(parents); runCount++ {
			end := start + 1
			for end < len(parents) && parents[end] == parents[end-1]-1 {
				end++
			}
			runs = codec.AppendUints(runs, uint64(previous-1-int(parents[start])), uint64(end-start-1))
			previous, start = int(parents[end-1]), end
		}
		raw = append(codec.AppendUints(raw, runCount), runs...)
	}
	return appendSection(nil, raw)
}

// linkRun is the table indexes from top down to top - length + 1.
type linkRun struct{ top, length uint16 }

// DecodeLinks expands a run by copying from these.
var (
	allTrue           = slices.Repeat([]bool{true}, block.MaxParents)
	descendingIndexes = func() (indexes [MaxTableSize]uint16) {
		for i := range indexes {
			indexes[i] = uint16(MaxTableSize - 1 - i)
		}
		return indexes
	}()
)

// DecodeLinks decodes the parents of every block.
func (p *Pack) DecodeLinks() error {
	if p.HasChild != nil {
		return nil
	}
	outer := codec.NewReader(p.Links)
	links := readSection(outer, MaxLinkBytes)
	if err := outer.Finish(); err != nil {
		return err
	}
	raw, err := links.decompress()
	if err != nil {
		return err
	}
	reader := codec.NewReader(raw)
	// The runs are collected first, so that parents is allocated at its size.
	runs, linkCount := make([]linkRun, 0, len(raw)/2), 0
	ends := make([]uint32, 1, p.Len()+1)
	for index := range p.Len() {
		previous, remaining := p.ExternalCount+index, min(block.MaxParents, MaxLinks-linkCount)
		for range reader.Count(block.MaxParents) {
			top := previous - 1 - reader.Count(previous-1)
			length := 1 + reader.Count(min(top, remaining-1))
			if reader.Err() != nil {
				return reader.Err()
			}
			runs, linkCount = append(runs, linkRun{uint16(top), uint16(length)}), linkCount+length
			previous, remaining = top-length+1, remaining-length
		}
		ends = append(ends, uint32(linkCount))
	}
	parents, hasChild := make([]uint16, 0, linkCount), make([]bool, len(p.Table))
	for _, run := range runs {
		parents = append(parents, descendingIndexes[MaxTableSize-1-run.top:][:run.length]...)
		copy(hasChild[run.top+1-run.length:run.top+1], allTrue)
	}
	// A store removes every external from its heads, so each must really be a parent.
	if unused := slices.Index(hasChild[:p.ExternalCount], false); unused >= 0 {
		reader.Failf("external %d is not a parent of any block", unused)
	}
	if err := reader.Finish(); err != nil {
		return err
	}
	p.parents, p.parentEnds, p.HasChild = parents, ends, hasChild
	return nil
}

func markChildren(tableSize int, parents []uint16) []bool {
	hasChild := make([]bool, tableSize)
	for _, parent := range parents {
		hasChild[parent] = true
	}
	return hasChild
}
