package store

import (
	"encoding/hex"
	"errors"
	"io/fs"
	"maps"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// reissueProgressPrefix starts the name of the setting that the commit of each pack of reissues adds. It names their originals,
// which the log no longer shows once that pack is pruned. It names each one, since an unreadable block may precede a reissued one.
const reissueProgressPrefix = "reissue/"

// reissueProgressFileName has the values of those settings as of the last checkpoint, since a rebuild discards them with the index.
const reissueProgressFileName = "REISSUES"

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

// readReissueProgress returns the set of the values in the file and in the settings, and whether the file has all of them. A damaged file counts as empty.
func (s *Store) readReissueProgress() (values map[string]bool, isSaved bool, err error) {
	content, err := fileutil.ReadFile(s.retryFS, s.directory.Join(reissueProgressFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !fileutil.IsUnreadable(err) {
		return nil, false, err
	}
	values = make(map[string]bool)
	for reader := codec.NewReader(stripChecksum(content)); reader.Len() > 0 && reader.Err() == nil; {
		values[string(reader.Bytes())] = true
	}
	savedCount := len(values)
	names, err := s.ListSettingNames(reissueProgressPrefix)
	for i := 0; i < len(names) && err == nil; i++ {
		var value []byte
		if value, err = s.GetSetting(reissueProgressPrefix + names[i]); len(value) > 0 {
			values[string(value)] = true
		}
	}
	return values, len(values) == savedCount, err
}

// saveReissueProgress writes the file if it is due. A full disk must not fail a checkpoint, so the next one tries again. The caller holds checkpointMutex.
func (s *Store) saveReissueProgress() {
	if !s.HasOrphans() {
		return
	}
	values, isSaved, err := s.readReissueProgress()
	if isSaved || err != nil {
		return
	}
	var content []byte
	for _, value := range slices.Sorted(maps.Keys(values)) {
		content = codec.AppendBytes(content, []byte(value))
	}
	if path := s.directory.Join(reissueProgressFileName); fileutil.WriteFile(s.options.FS, path, appendChecksum(content)) != nil {
		_ = s.options.FS.Remove(path + ".tmp") // It may have taken the last free space.
	}
}

// loadReissueProgress omits each pack whose last block is not merged, so that its originals are reissued again. The caller holds commitMutex.
func (s *Store) loadReissueProgress() (*reissueProgress, error) {
	values, _, err := s.readReissueProgress()
	if err != nil {
		return nil, err
	}
	progress := &reissueProgress{isReissued: make(map[block.ID]bool), blockTimes: make(map[block.Dot]uint64)}
	for _, value := range slices.Sorted(maps.Keys(values)) {
		reader, last := codec.NewReader([]byte(value)), block.Ref{}
		reader.Fill(last.ID[:])
		if last.Dot = block.ReadDot(reader); reader.Err() != nil {
			continue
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

// removeReissueProgress deletes the settings and the file, once the originals are removed. The caller holds commitMutex.
func (s *Store) removeReissueProgress() error {
	s.checkpointMutex.Lock()
	_ = s.options.FS.Remove(s.directory.Join(reissueProgressFileName)) // It is usually absent, and its content stays true.
	s.checkpointMutex.Unlock()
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
