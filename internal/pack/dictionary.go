package pack

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
)

// A live pack has too few values to compress well by itself. On the wire, its
// names and values may be compressed against a sample of earlier ones. One
// sample serves every stream of a node, so a pack is still encoded only once.
const (
	dictionaryBytes     = 32 << 10
	dictionaryNameBytes = 4 << 10
	// maxSampledValueBytes keeps one large value from filling a dictionary.
	maxSampledValueBytes = 1 << 10
	// dictionaryLifeBytes is the amount of live data after which a dictionary is replaced.
	dictionaryLifeBytes = 32 << 20
	// maxDictionaryPackBytes is the uncompressed size above which a dictionary gains nothing.
	maxDictionaryPackBytes = 64 << 10
	// A received pack of up to maxUncompressedLiveBytes is stored like a local write, and compressed when a checkpoint joins it with others.
	maxUncompressedLiveBytes = 4 << 10
	dictionaryID             = 1
	// These limit dictionary.frames to 8 MiB. Typical values take 0.5 MiB.
	valueFrameSlots, maxCachedFrameBytes = 2048, 4 << 10
)

// A stream header has one of these modes. modeNewDictionary is followed by a section. From modeCompact to modeNewTrained the
// payload is a Compact: without a Dictionary, with the stream's last one, or with the one whose ID and optional wire form follow.
const (
	modePlain = iota
	modeDictionary
	modeNewDictionary
	modeCompact
	modeTrained
	modeNewTrained
	// modeReferenced is modePlain with a section of back references.
	modeReferenced
)

type dictionary struct {
	// section is the compressed content.
	section []byte
	encoder *zstd.Encoder

	// frames has the compressed values of recent blocks, in slots that their hashes select. It is allocated on first use.
	framesMutex sync.Mutex
	frames      *[valueFrameSlots]valueFrame
}

type valueFrame struct {
	hash  block.Hash
	frame []byte
}

// appendValueFrame appends the values of b as one zstd frame.
func (d *dictionary) appendValueFrame(buffer []byte, hash *block.Hash, b *block.Block) []byte {
	d.framesMutex.Lock()
	defer d.framesMutex.Unlock()
	if d.frames == nil {
		d.frames = new([valueFrameSlots]valueFrame)
	}
	slot := &d.frames[binary.LittleEndian.Uint16(hash[:])%valueFrameSlots]
	if slot.hash == *hash {
		return append(buffer, slot.frame...)
	}
	var values []byte
	for i := range b.Operations {
		values = append(values, b.Operations[i].Value...)
	}
	var frame []byte
	if len(values) > 0 {
		frame = d.encoder.EncodeAll(values, nil)
	}
	if len(frame) <= maxCachedFrameBytes {
		*slot = valueFrame{*hash, frame}
	}
	return append(buffer, frame...)
}

func newDictionary(content []byte) *dictionary {
	// The options are valid for any content.
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithLowerEncoderMem(true),
		zstd.WithWindowSize(2*maxDictionaryPackBytes), zstd.WithEncoderDictRaw(dictionaryID, content))
	return &dictionary{section: appendSection(nil, content), encoder: encoder}
}

// Shared is a pack that many streams send.
type Shared struct {
	*Pack
	// IsPartial marks a part of a push from BuildQuickly, which is meant for Sampler.ShareByBlock.
	IsPartial bool
	// dictionary is nil, or what compactPayload was compressed against.
	dictionary     *dictionary
	compactPayload []byte
	// digest saves each stream the hashing. It is set together with dictionary.
	digest block.ID
}

// Sampler draws dictionaries from a node's live packs. It is safe for concurrent use.
type Sampler struct {
	mutex   sync.Mutex
	current *dictionary
	// sampledEnd follows the last block that was counted in remainingBytes or sampled.
	sampledEnd     uint64
	remainingBytes int
	names, values  []byte
}

// Share prepares p, whose first block has the given log position, for StreamEncoder.EncodeShared.
func (s *Sampler) Share(p *Pack, position uint64) *Shared {
	if p.RawSize() > maxDictionaryPackBytes || p.DecodeValues() != nil {
		return &Shared{Pack: p}
	}
	current := s.addSample(p, position)
	if current == nil {
		return &Shared{Pack: p}
	}
	payload, err := p.recompress(section.decompress, func(buffer, raw []byte) []byte { return appendFrame(buffer, raw, current.encoder) })
	if err != nil || len(payload) >= len(p.Payload) {
		return &Shared{Pack: p}
	}
	return &Shared{Pack: p, dictionary: current, compactPayload: payload, digest: p.computeDigest()}
}

// ShareByBlock is Share for one of many packs that have most of their blocks in common. p is completely decoded.
// A section may consist of several frames, so the values of a block are compressed once for all those packs.
func (s *Sampler) ShareByBlock(p *Pack) *Shared {
	s.mutex.Lock()
	current := s.current
	s.mutex.Unlock()
	if current == nil || !p.MayShrink() || p.RawSize() > maxDictionaryPackBytes {
		return &Shared{Pack: p}
	}
	sections, _ := p.splitPayload() // DecodeKeys has checked the framing.
	frames := make([]byte, 0, len(sections.values.stored)/2)
	for index := range p.Blocks {
		frames = current.appendValueFrame(frames, &p.Hashes()[index], &p.Blocks[index])
	}
	if len(frames) >= len(sections.values.stored) {
		return &Shared{Pack: p}
	}
	payload := sections.names.append(sections.numbers.append(make([]byte, 0, len(p.Payload)-len(sections.values.stored)+len(frames))))
	payload = codec.AppendBytes(section{sections.values.rawSize, frames}.append(payload), sections.prefixes)
	return &Shared{Pack: p, dictionary: current, compactPayload: payload, digest: p.computeDigest()}
}

// addSample returns the dictionary that was current before p.
func (s *Sampler) addSample(p *Pack, position uint64) *dictionary {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current, end := s.current, position+uint64(p.Len())
	if end <= s.sampledEnd {
		return current
	}
	for _, b := range p.Blocks[max(s.sampledEnd, position)-position:] {
		if s.remainingBytes > 0 {
			s.remainingBytes -= b.Size()
			continue
		}
		for _, operation := range b.Operations {
			if len(s.names) < dictionaryNameBytes {
				s.names = append(append(s.names, b.Author...), operation.Key...)
			}
			s.values = append(s.values, operation.Value[:min(len(operation.Value), maxSampledValueBytes)]...)
		}
	}
	if s.sampledEnd = end; len(s.names)+len(s.values) >= dictionaryBytes {
		s.current = newDictionary(slices.Concat(s.names, s.values)[:dictionaryBytes])
		s.names, s.values, s.remainingBytes = nil, nil, dictionaryLifeBytes
	}
	return current
}

// recompress returns the payload with its names and values passed through decompress and appendCompressed.
func (p *Pack) recompress(decompress func(section) ([]byte, error), appendCompressed func(buffer, raw []byte) []byte) ([]byte, error) {
	s, err := p.splitPayload()
	if err != nil {
		return nil, err
	}
	names, namesError := decompress(s.names)
	values, valuesError := decompress(s.values)
	payload := appendCompressed(appendCompressed(s.numbers.append(nil), names), values)
	return codec.AppendBytes(payload, s.prefixes), cmp.Or(namesError, valuesError)
}

// EncodeShared returns the header and the payload of p for this stream. It sends
// a dictionary once the stream has lost that many bytes without it, so a short
// connection never pays for one.
func (e *StreamEncoder) EncodeShared(p *Shared) (header, payload []byte) {
	switch {
	case p.dictionary == nil:
	case p.dictionary == e.dictionary:
		return e.appendHeader(nil, p.Pack, p.digest, p.Links, []byte{modeDictionary}), p.compactPayload
	case e.lostBytes >= len(p.dictionary.section):
		e.dictionary, e.lostBytes = p.dictionary, 0
		return e.appendHeader(nil, p.Pack, p.digest, p.Links, append([]byte{modeNewDictionary}, p.dictionary.section...)), p.compactPayload
	default:
		e.lostBytes += len(p.Payload) - len(p.compactPayload)
	}
	return e.AppendHeader(nil, p.Pack), p.Payload
}

// applyDictionary reads a new dictionary from header, and makes the payload of p self-contained.
func (d *StreamDecoder) applyDictionary(header *codec.Reader, mode int, p *Pack) (err error) {
	if mode == modeNewDictionary {
		if content := ReadCompressed(header, dictionaryBytes); header.Err() == nil {
			d.dictionary, err = newDecoder(zstd.WithDecoderDictRaw(dictionaryID, content))
		}
	}
	if err = errors.Join(err, header.Err()); err != nil || mode == modePlain || mode == modeReferenced {
		return err
	}
	if d.dictionary == nil || p.RawSize() > maxDictionaryPackBytes {
		return fmt.Errorf("%w: a pack of %d bytes cannot use a dictionary here", codec.ErrMalformed, p.RawSize())
	}
	appendStored := appendSection
	if p.RawSize() <= maxUncompressedLiveBytes {
		appendStored = appendUncompressed
	}
	p.Payload, err = p.recompress(func(s section) ([]byte, error) { return s.decode(d.dictionary, nil) }, appendStored)
	return err
}
