package journal

import (
	"bytes"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/pack"
)

// A frame is frameMagic, the size of its body in 4 bytes, a checksum in 8 bytes, its offset in its half in 4 bytes, and the body: the header and the payload of a pack.
// The checksum covers the body, both offsets and the segment's ID, so a frame inside a value is never valid.
const (
	frameMagic       = "\xd4jr\x01"
	framePrefixBytes = 20
)

// encodeFrame returns a frame without a checksum, and the digest that placeFrame needs.
func encodeFrame(p *pack.Pack) (frame []byte, digest uint64) {
	frame = append(p.AppendHeader(make([]byte, framePrefixBytes, EstimateFrameBytes(p))), p.Payload...)
	binary.LittleEndian.PutUint32(frame[copy(frame, frameMagic):], uint32(len(frame)-framePrefixBytes))
	return frame, xxhash.Sum64(frame[framePrefixBytes:])
}

// EstimateFrameBytes returns an upper bound of the size of the frame of p.
func EstimateFrameBytes(p *pack.Pack) int {
	const maxCountBytes = 48
	return framePrefixBytes + maxCountBytes + len(p.Table)*pack.ExternalBytes + len(p.Links) + len(p.Payload)
}

// placeFrame sets the checksum of frame for offset in the half that starts at halfOffset of the segment segmentID.
func placeFrame(frame []byte, digest, segmentID uint64, halfOffset, offset int) {
	binary.LittleEndian.PutUint64(frame[8:], computeChecksum(digest, segmentID, halfOffset+offset, offset))
	binary.LittleEndian.PutUint32(frame[16:], uint32(offset))
}

func computeChecksum(digest, segmentID uint64, fileOffset, offset int) uint64 {
	var buffer [4 * binary.MaxVarintLen64]byte
	return xxhash.Sum64(codec.AppendUints(buffer[:0], digest, segmentID, uint64(fileOffset), uint64(offset)))
}

// visitFrames calls visit with the offset in its half and the pack of each valid frame in content, the bytes of the segment segmentID. The packs alias content.
func visitFrames(content []byte, segmentID uint64, visit func(frameOffset int, p *pack.Pack)) {
	for offset := 0; ; {
		distance := bytes.Index(content[offset:], []byte(frameMagic))
		if offset += distance; distance < 0 || len(content)-offset < framePrefixBytes {
			return
		}
		prefix, rest := content[offset:], content[offset+framePrefixBytes:]
		size, frameOffset := uint64(binary.LittleEndian.Uint32(prefix[4:])), int(binary.LittleEndian.Uint32(prefix[16:]))
		if size > uint64(len(rest)) || binary.LittleEndian.Uint64(prefix[8:]) != computeChecksum(xxhash.Sum64(rest[:size]), segmentID, offset, frameOffset) {
			offset++
			continue
		}
		reader := codec.NewReader(rest[:size:size])
		p := pack.ReadHeader(reader)
		if reader.Err() == nil {
			p.Payload = reader.Rest()
			visit(frameOffset, p)
		}
		offset += framePrefixBytes + int(size)
	}
}
