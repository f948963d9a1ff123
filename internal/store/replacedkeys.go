package store

import (
	"crypto/sha256"
	"sync"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// A prune, a snapshot or a purge can remove the versions which prove that this device has written the key of a staged or kept block again.
// So that write also stores its time in a setting.

const (
	// replacedKeyPrefix and the result of hashOwnKey name that setting.
	replacedKeyPrefix = "replaced/"
	// maxOwnStagedKeys limits the memory of ownStagedKeys to a few MB.
	maxOwnStagedKeys = 1 << 17
	// The first write of a run reads at most this many staged packs, and bytes.
	maxInitialScanPacks, maxInitialScanBytes = 1024, 4 << 20
)

// ownStagedKeys has the keys of this device's blocks that this run has staged, retried or listed.
type ownStagedKeys struct {
	initialScan sync.Once
	mutex       sync.Mutex
	hashes      blockIDSet
}

// hashOwnKey depends on Options.Author, since a backup may seed other devices.
func (s *Store) hashOwnKey(key []byte) block.ID {
	return block.Hash(sha256.Sum256(append(codec.AppendBytes(nil, []byte(s.options.Author)), key...))).ID()
}

func makeReplacedKeyName(hash block.ID) string { return replacedKeyPrefix + string(hash[:]) }

// addOwnStagedKeys takes staged or unplaced blocks whose keys are decoded.
func (s *Store) addOwnStagedKeys(p *pack.Pack) {
	keys := &s.ownStagedKeys
	keys.mutex.Lock()
	defer keys.mutex.Unlock()
	for i := 0; i < len(p.Blocks) && len(keys.hashes) < maxOwnStagedKeys; i++ {
		if !s.isOwn(&p.Blocks[i]) {
			continue
		}
		if keys.hashes == nil {
			keys.hashes = make(blockIDSet)
		}
		for _, operation := range p.Blocks[i].Operations {
			keys.hashes[s.hashOwnKey(operation.Key)] = true
		}
	}
}

// loadOwnStagedKeys adds the keys of the first packs that an earlier run has staged. The pass over the unplaced blocks adds theirs.
func (s *Store) loadOwnStagedKeys() {
	s.ownStagedKeys.initialScan.Do(func() {
		if s.View().StagedCount == 0 {
			return
		}
		var cursor uint64
		for packCount, byteCount := 0, 0; packCount < maxInitialScanPacks && byteCount < maxInitialScanBytes; packCount++ {
			p, err := s.ReadStaged(&cursor)
			if p == nil || err != nil {
				return // A drop then keeps the blocks whose replacement it cannot prove.
			}
			s.addOwnStagedKeys(p)
			byteCount += len(p.Payload)
		}
	})
}

// releaseOwnStagedKeys empties the set if no block is staged or kept. The caller holds commitMutex.
func (s *Store) releaseOwnStagedKeys() {
	keys := &s.ownStagedKeys
	keys.mutex.Lock()
	defer keys.mutex.Unlock()
	if len(keys.hashes) > 0 && s.frontier.Staging.CountBlocks()+s.GetKeptCount() == 0 && !s.isUnplacedPassDue() {
		keys.hashes = nil
	}
}

// listReplacementMutations returns the settings for the local blocks of written. The caller holds commitMutex.
func (s *Store) listReplacementMutations(written *pack.Pack) (mutations []mergelog.Mutation) {
	s.releaseOwnStagedKeys()
	keys := &s.ownStagedKeys
	keys.mutex.Lock()
	defer keys.mutex.Unlock()
	if len(keys.hashes) == 0 {
		return nil
	}
	for i := range written.Blocks {
		content := &written.Blocks[i]
		for index, operation := range content.Operations {
			if hash := s.hashOwnKey(operation.Key); keys.hashes[hash] && !operation.Purged && string(content.Author) == s.options.Author {
				time := codec.AppendUints(nil, content.GetVersion(index, &block.Hash{}).Time)
				mutations = append(mutations, mergelog.Mutation{Key: keyspace.Setting + makeReplacedKeyName(hash), Value: time})
			}
		}
	}
	return mutations
}

// hasRecordedReplacement is the replacementCheck for the results of listReplacementMutations. time must be below block.MaxTime.
func (s *Store) hasRecordedReplacement(operation *block.Operation, time uint64) (bool, error) {
	value, err := s.GetSetting(makeReplacedKeyName(s.hashOwnKey(operation.Key)))
	return value != nil && codec.NewReader(value).Uint() >= time, err
}
