package store

import (
	"errors"
	"strconv"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store/keyspace"
)

// A version that AbandonDamagedValues has removed is counted and absent, like one whose key is purged. So its hash is recorded,
// and passes to each node that takes this state. No collected purge removes a version with such a hash.

// MaxLostVersions limits the recorded hashes, since they precede each snapshot.
const MaxLostVersions = 1024

// lostVersionSetting starts the name of one setting for each hash, which follows in base 16.
const lostVersionSetting = "lost/"

// hashLostVersion has 32 bits, so one in 4 million purged versions matches a full record, and stays.
func hashLostVersion(key []byte, version block.Version) uint64 {
	return HashVersion(key, version) >> 32
}

func makeLostVersionSetting(hash uint64) string {
	return lostVersionSetting + strconv.FormatUint(hash, 16)
}

// ListLostVersions returns the hashes that AddLostVersions has recorded.
func (s *Store) ListLostVersions() (hashes []uint64, err error) {
	suffixes, err := s.ListSettingNames(lostVersionSetting)
	for _, suffix := range suffixes[:min(len(suffixes), MaxLostVersions)] {
		hash, parseError := strconv.ParseUint(suffix, 16, 32)
		hashes, err = append(hashes, hash), errors.Join(err, parseError)
	}
	return hashes, err
}

// AddLostVersions durably records hashes, until the store has MaxLostVersions.
func (s *Store) AddLostVersions(hashes []uint64) error {
	recorded, err := s.ListLostVersions()
	isRecorded := make(map[uint64]bool, len(recorded))
	for _, hash := range recorded {
		isRecorded[hash] = true
	}
	var settings []Setting
	for _, hash := range hashes {
		if !isRecorded[hash] && len(isRecorded) < MaxLostVersions {
			isRecorded[hash], settings = true, append(settings, Setting{makeLostVersionSetting(hash), keyspace.Present})
		}
	}
	if len(settings) == 0 || err != nil {
		return err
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
