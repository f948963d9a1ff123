package transfer

import (
	"sync"

	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
)

// A partial push omits the blocks that the peer has sent itself. At the root, a third of the relays need one in each round.
// They are all cut from one decoded pack, and their values are compressed once per block.

// pushSource is the decoded pack of a whole push.
type pushSource struct {
	positions store.Range
	// getPack returns nil unless the push is one small pack without gaps.
	getPack func() *pack.Pack
}

// getPushSource keeps only the latest source, which all senders that keep up use together.
func (s *Server) getPushSource(positions store.Range) *pack.Pack {
	s.cache.mutex.Lock()
	source := s.cache.pushSource
	if source.positions != positions {
		source = pushSource{positions, sync.OnceValue(func() *pack.Pack {
			own := packer{server: s, pending: []store.Range{positions}, skipsCompression: true}
			built, err := own.takePack(pack.SmallBytes)
			if err != nil || built == nil || uint64(built.Len()) != positions.Len() || built.Decode() != nil {
				return nil
			}
			return built
		})}
		s.cache.pushSource = source
	}
	s.cache.mutex.Unlock()
	return source.getPack()
}

// takePartialPush consumes all pending positions of p, which lie in push, for an uncompressed pack. Otherwise it returns nil.
func (s *Server) takePartialPush(p *packer, push store.Range, sizeLimit int) *pack.Pack {
	source := s.getPushSource(push)
	if source == nil {
		return nil
	}
	var builder pack.Builder
	builder.ReserveFor(source)
	for _, positions := range p.pending {
		for position := positions.First; position < positions.End; position++ {
			builder.AddFrom(source, int(position-push.First))
		}
	}
	built, err := builder.BuildQuickly()
	if err != nil || estimateWireBytes(built) > sizeLimit {
		return nil
	}
	p.skipTo(push.End)
	return built
}
