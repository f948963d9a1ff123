package store

import (
	"sync"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/state"
)

// These types of package state summarise the live versions.
type (
	// RangeDigest covers a range of keys.
	RangeDigest = state.RangeDigest
	// StateDigest covers all keys.
	StateDigest = state.Digest
)

// HashVersion returns what a live version of key adds to a digest.
func HashVersion(key []byte, version block.Version) uint64 { return state.HashVersion(key, version) }

// verificationSetting has the Unix time in milliseconds of the last verification, or 0 if one is required.
const verificationSetting = "verified-at"

// VerificationRecord says when the state was last compared with a peer's.
type VerificationRecord struct {
	// Time is zero if the store has no record, or if IsRequired.
	Time       time.Time
	IsRequired bool
	// requirementCount counts the calls of RequireVerification since Open.
	requirementCount uint64
}

// verificationCache has the setting in memory once record is set. Its mutex is taken before commitMutex.
type verificationCache struct {
	mutex  sync.Mutex
	record *VerificationRecord
}

// ReadVerificationRecord reads the index at most once.
func (s *Store) ReadVerificationRecord() (VerificationRecord, error) {
	cache := &s.verification
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.record == nil {
		value, err := s.GetSetting(verificationSetting)
		if err != nil {
			return VerificationRecord{}, err
		}
		cache.record = &VerificationRecord{IsRequired: value != nil}
		if millis := codec.NewReader(value).Uint(); millis > 0 {
			cache.record = &VerificationRecord{Time: time.UnixMilli(int64(millis))}
		}
	}
	return *cache.record, nil
}

// RequireVerification records that the state may lack writes that the context counts. The syncer then verifies it with a peer,
// whatever their heads are. The record is durable after the next Sync.
func (s *Store) RequireVerification() error {
	cache := &s.verification
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	next := VerificationRecord{IsRequired: true, requirementCount: 1}
	if cache.record != nil {
		next.requirementCount += cache.record.requirementCount
	}
	cache.record = &next
	return s.PutSettings(Setting{verificationSetting, codec.AppendUints(nil, 0)})
}

// RecordVerification takes a verification that began when ReadVerificationRecord returned previous. It keeps a later requirement.
func (s *Store) RecordVerification(previous VerificationRecord, now time.Time) error {
	cache := &s.verification
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.record == nil || cache.record.requirementCount != previous.requirementCount {
		return nil
	}
	cache.record = &VerificationRecord{Time: now.Round(0), requirementCount: previous.requirementCount}
	return s.PutSettings(Setting{verificationSetting, codec.AppendUints(nil, uint64(max(1, now.UnixMilli())))})
}

// irregularMergeSetting has the Unix time in milliseconds of the last commit with a block that does not continue its writer's count.
const irregularMergeSetting = "irregular-at"

func makeIrregularMergeMutation(now time.Time) mergelog.Mutation {
	return mergelog.Mutation{Key: keyspace.Setting + irregularMergeSetting, Value: codec.AppendUints(nil, uint64(max(0, now.UnixMilli())))}
}

// ReadIrregularMergeTime returns when the store last merged a block of a clone, in any run. It is the Unix epoch if it never has.
func (s *Store) ReadIrregularMergeTime() (time.Time, error) {
	value, err := s.GetSetting(irregularMergeSetting)
	return time.UnixMilli(int64(codec.NewReader(value).Uint())), err
}

// MayShareDot reports whether the store may have merged two blocks with dot, as after a clone of their writer.
func (s *Store) MayShareDot(dot block.Dot) bool {
	if origins, _ := s.state.ReadCarriedOrigins(); !origins.Covers(dot) { // A damaged index reports itself.
		return false
	}
	mergeTime, _ := s.ReadIrregularMergeTime()
	return mergeTime.UnixMilli() > 0
}
