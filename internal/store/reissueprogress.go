package store

import (
	"encoding/hex"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// reissueProgressPrefix starts the name of the setting that the commit of each pack of reissues adds. It names their originals,
// which the log no longer shows once that pack is pruned. It names each one, since an unreadable block may precede a reissued one.
const reissueProgressPrefix = "reissue/"

// reissueRecord says that the block reissue repeats an original.
type reissueRecord struct {
	reissue block.Ref
	// contentID is the result of hashOriginal, and time is the time of both blocks.
	contentID block.ID
	time      uint64
}

// reissueProgress indexes the records of the merged reissues.
type reissueProgress struct {
	isReissued map[block.ID]bool
	blockTimes map[block.Dot]uint64
}

func (p *reissueProgress) addRecord(record reissueRecord) {
	p.isReissued[record.contentID], p.blockTimes[record.reissue.Dot] = true, record.time
}

// hashOriginal identifies original by its dot, time, author and operations.
func hashOriginal(encoder *block.Encoder, original *block.Block) (block.ID, error) {
	hash, err := encoder.HashWithParents(original, nil)
	return hash.ID(), err
}

// makeReissueMutations returns the setting for records, which are those of one pack, in order.
func makeReissueMutations(records []reissueRecord) []mergelog.Mutation {
	if len(records) == 0 {
		return nil
	}
	last := records[len(records)-1].reissue
	value := last.Dot.Append(last.ID[:])
	for _, record := range records {
		value = codec.AppendUints(append(value, record.contentID[:]...), record.reissue.Dot.Sequence, record.time)
	}
	return []mergelog.Mutation{{Key: keyspace.Setting + reissueProgressPrefix + hex.EncodeToString(last.ID[:]), Value: value}}
}

// loadReissueProgress omits each pack whose last block is not merged, so that its originals are reissued again. The caller holds commitMutex.
func (s *Store) loadReissueProgress() (*reissueProgress, error) {
	names, err := s.ListSettingNames(reissueProgressPrefix)
	if err != nil {
		return nil, err
	}
	progress := &reissueProgress{isReissued: make(map[block.ID]bool), blockTimes: make(map[block.Dot]uint64)}
	for _, name := range names {
		value, err := s.GetSetting(reissueProgressPrefix + name)
		if err != nil {
			return nil, err
		}
		reader, last := codec.NewReader(value), block.Ref{}
		reader.Fill(last.ID[:])
		if last.Dot = block.ReadDot(reader); reader.Err() != nil {
			continue // The setting is deleted.
		}
		_, isMerged, err := s.findMerged(last, 0)
		if err != nil {
			return nil, err
		}
		for isMerged && reader.Len() > 0 && reader.Err() == nil {
			var record reissueRecord
			reader.Fill(record.contentID[:])
			record.reissue.Dot = block.Dot{Writer: last.Dot.Writer, Sequence: reader.Uint()}
			if record.time = reader.Uint(); reader.Err() == nil {
				progress.addRecord(record)
			}
		}
	}
	return progress, nil
}

// removeReissueProgress deletes the settings of all reissues, once their originals are removed. The caller holds commitMutex.
func (s *Store) removeReissueProgress() error {
	names, err := s.ListSettingNames(reissueProgressPrefix)
	if len(names) == 0 || err != nil {
		return err
	}
	record := &mergelog.Record{}
	for _, name := range names {
		record.Mutations = append(record.Mutations, mergelog.Mutation{Key: keyspace.Setting + reissueProgressPrefix + name})
	}
	return s.commit(record, nil)
}
