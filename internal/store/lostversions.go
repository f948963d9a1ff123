package store

import (
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/store/keyspace"
)

// A version that AbandonDamagedValues has removed is counted and absent, like one whose key is purged. So its hash is recorded,
// and passes to each node that takes this state. No collected purge removes a version with such a hash.
// So only a tombstone can remove a holder's copy, and no node with that hash purges its key.

const (
	// MaxAbandonedVersions is the size of the record up to which a store gives up values, since the hashes precede each snapshot.
	MaxAbandonedVersions = 16 << 10
	// MaxLostVersions limits the record. It leaves room for the losses of peers.
	MaxLostVersions = 4 * MaxAbandonedVersions
)

const (
	// lostVersionSetting starts the name of one setting for each hash, which follows in base 16.
	lostVersionSetting = "lost/"
	// lostDigestSetting has the digest of the last ReceiveLostVersions.
	lostDigestSetting = "lost-digest"
	// lostKeyMask selects the part of a hash that depends only on the key. Earlier builds have left it 0.
	lostKeyMask uint64 = 0xffffffff << 32
)

func hashLostKey(key []byte) uint64 { return xxhash.Sum64(key) & lostKeyMask }

func hashLostVersion(key []byte, version block.Version) uint64 {
	return hashLostKey(key) | HashVersion(key, version)>>32
}

// containsLostKey reports whether a result of ListLostVersions may have a version of key.
func containsLostKey(hashes []uint64, key []byte) bool {
	keyHash := hashLostKey(key)
	next, _ := slices.BinarySearch(hashes, keyHash)
	return next < len(hashes) && hashes[next]&lostKeyMask == keyHash
}

func makeLostVersionSetting(hash uint64) string {
	return lostVersionSetting + strconv.FormatUint(hash, 16)
}

// ListLostVersions returns the ascending hashes that AddLostVersions has recorded.
func (s *Store) ListLostVersions() (hashes []uint64, err error) {
	suffixes, err := s.ListSettingNames(lostVersionSetting)
	for _, suffix := range suffixes {
		hash, parseError := strconv.ParseUint(suffix, 16, 64)
		hashes, err = append(hashes, hash), errors.Join(err, parseError)
	}
	slices.Sort(hashes)
	return slices.Compact(hashes), err
}

// AddLostVersions durably records the hashes of a peer. After an error the caller must not take that peer's state.
func (s *Store) AddLostVersions(hashes []uint64) error {
	return s.addLostVersions(hashes, MaxLostVersions)
}

// ReceiveLostVersions is AddLostVersions for a part of a peer's list, and then saves its digest.
func (s *Store) ReceiveLostVersions(hashes []uint64, digest uint64) error {
	if err := s.AddLostVersions(hashes); err != nil {
		return err
	}
	_ = s.PutSettings(Setting{lostDigestSetting, codec.AppendUints(nil, digest)}) // Without it, the next peer repeats this part.
	return nil
}

// GetLostDigest returns the digest of the last ReceiveLostVersions, or 0 if it cannot read one.
func (s *Store) GetLostDigest() uint64 {
	value, _ := s.GetSetting(lostDigestSetting)
	return codec.NewReader(value).Uint()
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
	// The layers of a relay may precede the return of these versions.
	if err := s.RequireVerification(); err != nil {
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
	hash := hashLostVersion(key, version)
	value, err := s.GetSetting(makeLostVersionSetting(hash))
	if value == nil && err == nil {
		value, err = s.GetSetting(makeLostVersionSetting(hash &^ lostKeyMask))
	}
	return value != nil, err
}
