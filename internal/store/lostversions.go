package store

import (
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store/keyspace"
)

// A version that AbandonDamagedValues has removed is counted and absent, like one whose key is purged. So its hash is recorded,
// and passes to each node that takes this state. No collected purge removes a version with such a hash.

const (
	// MaxAbandonedVersions is the size of the record up to which a store gives up values, since the hashes precede each snapshot.
	MaxAbandonedVersions = 16 << 10
	// MaxLostVersions limits the record. It leaves room for the losses of peers.
	MaxLostVersions = 4 * MaxAbandonedVersions
)

// lostVersionSetting starts the name of one setting for each hash, which follows in base 16.
const lostVersionSetting = "lost/"

// hashLostVersion has 32 bits, so one in 4 million purged versions matches a record of 1,024 hashes, and stays.
func hashLostVersion(key []byte, version block.Version) uint64 {
	return HashVersion(key, version) >> 32
}

func makeLostVersionSetting(hash uint64) string {
	return lostVersionSetting + strconv.FormatUint(hash, 16)
}

// ListLostVersions returns the ascending hashes that AddLostVersions has recorded.
func (s *Store) ListLostVersions() (hashes []uint64, err error) {
	suffixes, err := s.ListSettingNames(lostVersionSetting)
	for _, suffix := range suffixes {
		hash, parseError := strconv.ParseUint(suffix, 16, 32)
		hashes, err = append(hashes, hash), errors.Join(err, parseError)
	}
	slices.Sort(hashes)
	return slices.Compact(hashes), err
}

// AddLostVersions durably records the hashes of a peer. After an error the caller must not take that peer's state.
func (s *Store) AddLostVersions(hashes []uint64) error {
	return s.addLostVersions(hashes, MaxLostVersions)
}

// addLostVersions records all of hashes, or none if the record would exceed maxCount.
func (s *Store) addLostVersions(hashes []uint64, maxCount int) error {
	var settings []Setting
	for _, hash := range hashes {
		if value, err := s.GetSetting(makeLostVersionSetting(hash)); err != nil {
			return err
		} else if value == nil {
			settings = append(settings, Setting{makeLostVersionSetting(hash), keyspace.Present})
		}
	}
	if len(settings) == 0 {
		return nil
	}
	if recorded, err := s.ListLostVersions(); err != nil {
		return err
	} else if len(recorded)+len(settings) > maxCount {
		return fmt.Errorf("%d lost versions exceed the limit of %d", len(recorded)+len(settings), maxCount)
	}
	if err := s.PutSettings(settings...); err != nil {
		return err
	}
	return s.Sync()
}

// isLostVersion reports whether one of purges may seem to have removed a version of key that a node has lost.
func (s *Store) isLostVersion(key []byte, version block.Version, purges *PurgeWitnesses) (bool, error) {
	if !purges.MayHaveSuperseded(version) {
		return false, nil
	}
	value, err := s.GetSetting(makeLostVersionSetting(hashLostVersion(key, version)))
	return value != nil, err
}
