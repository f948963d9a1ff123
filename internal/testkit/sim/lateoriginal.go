package sim

import (
	"errors"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
)

// The next billion seeds from firstLateOriginalSeed run mergeLateOriginal. The random seeds do not reach its order of events.
const firstLateOriginalSeed = 3_000_000_000

const lateKey = "late"

func (s *scenario) configureLateOriginal(uint64) (description string) {
	s.keyCount = 3
	s.addRandomLink(s.addRandomNode(true), s.addRandomNode(false))
	return "a relay merges a version after the carrier that supersedes it"
}

// mergeLateOriginal gives the relay the carrier of a write, and then the block whose version that write has superseded.
// A checkpoint between them stores that version again, and the relay's scan for named versions must remove it.
func (s *scenario) mergeLateOriginal() {
	relay, tablet := s.nodes[0], s.nodes[1]
	relay.observed.isCatchingUp = false
	relay.createDataset()
	if err := relay.useLegacyStore(s.ingestLateOriginal); err != nil {
		s.failf("ingest the carrier and the original: %w", err)
	}
	relay.start()
	tablet.start()
	s.waitUntil("the tablet is ready", func() bool { return tablet.observed.wasReady })
	s.waitUntil("the relay has removed the revived version", func() bool {
		scanner, err := relay.process.store.NewScanner([]byte(lateKey), nil)
		if err != nil {
			return false
		}
		defer scanner.Close()
		scanner.IncludeNamed()
		_, stored, err := scanner.Next()
		return err == nil && len(stored) == 1
	})
	if !relay.process.replica.GetVerification(tablet.name).Time.IsZero() {
		s.failf("revived version: the relay's scan has left it to a verification")
	}
}

func (s *scenario) ingestLateOriginal(target *store.Store) (err error) {
	const key, originalWriter, carriedWriter, carrierWriter = lateKey, 1, 2, 3
	genesis := target.View().Heads[0].Link
	hashBlock := func(content *block.Block, parent block.Link) block.Link {
		hash, hashError := new(block.Encoder).HashWithParents(content, []block.Link{parent})
		err = errors.Join(err, hashError)
		return block.Link{Hash: hash, Dot: content.Dot}
	}
	makeWrite := func(writer block.Writer, superseded ...block.Version) *block.Block {
		return &block.Block{
			Dot: block.Dot{Writer: writer, Sequence: 1}, Author: []byte("author"), Time: uint64(s.getTime().UnixMilli()) + uint64(writer),
			Operations: []block.Operation{{Key: []byte(key), Value: []byte{byte(writer)}, Supersedes: superseded}},
		}
	}
	original := makeWrite(originalWriter)
	originalLink := hashBlock(original, genesis)
	superseded := []block.Version{block.NewVersion(original.Time, &originalLink.Hash)}
	carried := makeWrite(carriedWriter, superseded...)
	carriedHash := hashBlock(carried, originalLink).Hash
	s.model.submitContent(originalLink.Hash, original)
	s.model.submitContent(carriedHash, carried)
	submitted := s.model.submitted[carriedHash.ID().HashPrefix()]
	submitted.shown = map[string][]block.Version{key: superseded}
	s.model.submitted[carriedHash.ID().HashPrefix()] = submitted
	carrier := carried.MakeCarrier(&carriedHash)
	carrier.Dot = block.Dot{Writer: carrierWriter, Sequence: 1}
	for _, content := range []*block.Block{carrier, original} {
		var builder pack.Builder
		builder.Add(hashBlock(content, genesis).Hash, []block.Link{genesis}, content)
		err = errors.Join(err, s.ingestBlocks(target, &builder), target.Checkpoint())
	}
	return err
}
