package snapshot

import (
	"bytes"
	"errors"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
)

// A base and a filter only select the keys of a download. A verification finds the keys that they have wrongly omitted.
//
// The receiver expects the sender to have the stored versions of each downloaded key, and the local versions of every other key.
// It compares that with the sender's range digests, asks for a listing of each range that differs, and downloads the keys that do.
// A key with a local version that the sender has not merged is ahead, and is listed by itself, so that it makes no range differ.
const (
	// maxAheadKeys is the number of keys in a range from which its listing is the cheaper one.
	maxAheadKeys = 256
	// maxListedRanges bounds the differing keys that one listing can queue.
	maxListedRanges = 64
)

// verifier has the progress of a verification with the current target, beyond progress.VerifiedThrough.
type verifier struct {
	// ranges start with the keys after after, and have not been found equal or been listed. isAtEnd says that none follows them.
	after   []byte
	ranges  []comparedRange
	isAtEnd bool
	// The cursors are nil until their first use.
	digestCursor, listingCursor *layerCursor
}

// comparedRange has the sender's Sum less the expected versions of each key that is not among aheadKeys.
type comparedRange struct {
	store.RangeDigest
	aheadKeys      [][]byte
	hasTooManyKeys bool
}

func (r *comparedRange) needsListing() bool {
	return r.hasTooManyKeys || r.Sum != 0 && len(r.aheadKeys) == 0
}

// passThrough removes the keys up to and including through, or all if that is empty.
func (v *verifier) passThrough(through []byte) {
	passed := Interval{v.after, through}
	for len(v.ranges) > 0 && (len(through) == 0 || passed.contains(v.ranges[0].Through)) {
		v.ranges = v.ranges[1:]
	}
	v.after, v.isAtEnd = bytes.Clone(through), len(through) == 0
}

// selectListedRanges extends request over the next ranges that differ, of which the first is ranges[0].
func (v *verifier) selectListedRanges(request *Request) {
	for i, count, size := 0, 0, 0; i < len(v.ranges) && count < maxListedRanges && size < maxListedBytes; i++ {
		if !v.ranges[i].needsListing() {
			continue
		}
		if i > 0 && !v.ranges[i-1].needsListing() {
			request.Excluded = append(request.Excluded, Interval{request.Through, v.ranges[i-1].Through})
			size += len(request.Through) + len(v.ranges[i-1].Through)
		}
		request.Through, count = v.ranges[i].Through, count+1
	}
}

// needsVerification reports whether the download may omit keys that the installation needs.
func (d *Download) needsVerification() bool {
	p, isEmpty := &d.progress, d.destination.View().End == 0
	omitsDotless := d.hasDotless() && !isEmpty
	return p.IsVerification || !defect.IsEnabled(defect.NoRangeDigests) && (p.IsUnproven || p.OmitsMarkers && !isEmpty || omitsDotless)
}

// hasDotless reports whether the dataset has versions with the zero dot. Every base counts them, so only a verification finds the new ones.
func (d *Download) hasDotless() bool {
	return d.GetTarget().HasDotless || d.destination.View().HasDotless()
}

// IsVerified reports whether a complete download has every key in which its target differs from this replica, before Install.
func (d *Download) IsVerified() bool {
	p := &d.progress
	return p.IsVerified && !p.HasVerifiedEarlierTarget || d.destination.View().End == 0 && !p.HasEarlierTargets
}

func (d *Download) restartVerification() {
	p := &d.progress
	p.IsVerified, p.HasVerifiedEarlierTarget, p.VerifiedThrough, p.VerifiedEnd = false, false, nil, d.destination.View().End
	d.verifier, d.isSaved, d.purgeCheckedThrough, d.isPurgeChecked = nil, false, nil, false
}

// A verification outlasts a change of the target, since the finished ranges are brought up to date by a difference to their old target.
// The sender finds that by hash, so it includes the new versions with the zero dot. The next two functions have the exceptions.

// restartDotlessVerification precedes a step that selects keys by counts, which cover every version with the zero dot.
func (d *Download) restartDotlessVerification() {
	if d.hasDotless() {
		d.restartVerification()
	}
}

// checkDotlessVersions restarts the verification for a chunk of a later target that lacks the content of a version with the zero dot,
// or that replaces a verified key and lacks the name of such a local version.
func (d *Download) checkDotlessVersions(chunk *Chunk) error {
	p, hasLocalDotless := &d.progress, d.destination.View().HasDotless()
	if !p.HasEarlierTargets || !d.hasDotless() {
		return nil
	}
	for _, version := range chunk.Versions {
		isIncomplete := version.Dot.IsLegacy() && version.Content == nil && !version.IsMarker()
		isVerified := p.IsVerified || bytes.Compare(version.Key, p.VerifiedThrough) <= 0
		if !isIncomplete && isVerified && hasLocalDotless && version.Names != nil && version.Names.Floor != (store.Name{}) {
			local, err := d.destination.FindVersions(version.Key)
			if err != nil {
				return err
			}
			isIncomplete = (&expectedKey{local: local, names: *version.Names}).needsOlderNames()
		}
		if p.IsUnproven = p.IsUnproven || isIncomplete; isIncomplete && isVerified {
			d.restartVerification()
		}
	}
	return nil
}

// verifyKeys returns the next request of the verification. The keys that it has queued are downloaded by then.
func (d *Download) verifyKeys() (*Step, error) {
	p := &d.progress
	if p.IsVerified || !d.needsVerification() {
		return nil, nil
	}
	if d.verifier == nil {
		d.verifier = &verifier{after: p.VerifiedThrough}
		d.dropPartialKey()
	}
	v := d.verifier
	for len(v.ranges) > 0 && !v.ranges[0].needsListing() && len(v.ranges[0].aheadKeys) == 0 {
		v.passThrough(v.ranges[0].Through)
	}
	p.VerifiedThrough, p.IsVerified, d.isSaved = v.after, v.isAtEnd, false
	request := &Request{Interval: Interval{After: v.after}, IsListing: len(v.ranges) > 0, NeedsPlain: true}
	switch {
	case v.isAtEnd:
		return nil, nil
	case len(v.ranges) == 0:
		request.IsDigests = true
	case !slices.ContainsFunc(v.ranges, func(r comparedRange) bool { return len(r.aheadKeys) > 0 }):
		v.selectListedRanges(request)
	default:
		size := 0
		for _, compared := range v.ranges {
			for i := 0; i < len(compared.aheadKeys) && size < maxListedBytes; i++ {
				key := compared.aheadKeys[i]
				request.Keys, request.Through, size = append(request.Keys, key), key, size+len(key)+1
			}
		}
	}
	return &Step{Request: request}, nil
}

// addVerification takes a chunk that answers a request of verifyKeys.
func (d *Download) addVerification(chunk *Chunk) (isLast bool, err error) {
	request := d.request
	isLast = request.IsDigests || bytes.Equal(chunk.Through, request.Through)
	if !bytes.Equal(chunk.After, request.After) || chunk.isPartial || !isLast && !request.contains(chunk.Through) {
		return false, errUnrequested
	}
	if len(d.listedKeys) == 0 {
		d.progress.ListedThrough = bytes.Clone(chunk.After)
	}
	peer, err := d.describeSnapshot()
	switch peer.ExtendBase(d.destination.View()); {
	case err != nil:
	case request.IsDigests:
		err = d.compareDigests(&peer, chunk)
	case request.Keys != nil:
		err = d.compareAheadKeys(&peer, chunk)
	default:
		err = d.compareListing(&peer, chunk)
	}
	if request.After = bytes.Clone(chunk.Through); err != nil {
		d.verifier, d.listedKeys = nil, nil
	}
	return isLast, err
}

// recordDifference precedes the storing of a key that the verification has found.
func (d *Download) recordDifference() {
	d.discardInstallation() // It has passed that key.
	d.progress.IsBaseUnsure = true
}

func (d *Download) queueKey(key []byte) {
	d.recordDifference()
	d.listedKeys = append(d.listedKeys, bytes.Clone(key))
}

func (d *Download) compareDigests(peer *store.Snapshot, chunk *Chunk) error {
	v := d.verifier
	for _, digest := range chunk.digests {
		v.ranges = append(v.ranges, comparedRange{RangeDigest: digest})
	}
	rest := v.ranges
	return d.visitExpectedKeys(&v.digestCursor, chunk.Interval, func(expected *expectedKey) error {
		for len(rest) > 1 && bytes.Compare(expected.key, rest[0].Through) > 0 {
			rest = rest[1:]
		}
		compared := &rest[0]
		if !expected.isStored {
			if isAhead, err := isKeyAhead(peer, expected.local); isAhead || err != nil {
				if compared.hasTooManyKeys = compared.hasTooManyKeys || len(compared.aheadKeys) == maxAheadKeys; compared.hasTooManyKeys {
					compared.aheadKeys = nil
				} else {
					compared.aheadKeys = append(compared.aheadKeys, bytes.Clone(expected.key))
				}
				return err
			}
		}
		for _, version := range expected.versions {
			compared.Sum -= store.HashVersion(expected.key, version)
		}
		// The filter has taken this replica to have those versions.
		isKnown, err := d.areVersionsKnown(expected.key, expected.omitted, expected.local)
		if !isKnown || expected.needsOlderNames() {
			d.queueKey(expected.key)
		}
		return err
	})
}

// isKeyAhead reports whether peer has not merged one of the local entries of a key.
func isKeyAhead(peer *store.Snapshot, local []store.Entry) (bool, error) {
	for _, entry := range local {
		if entry.Position >= peer.BaseEnd {
			if isCounted, err := countsEntry(peer, entry); !isCounted {
				return true, err
			}
		}
	}
	return false, nil
}

// areVersionsKnown reports whether each of versions is among the local entries of key, or is named here.
func (d *Download) areVersionsKnown(key []byte, versions []block.Version, local []store.Entry) (bool, error) {
	for _, version := range versions {
		if _, isLive := slices.BinarySearchFunc(local, version, func(entry store.Entry, version block.Version) int { return version.Compare(entry.Version) }); isLive {
			continue
		}
		if isNamed, err := d.destination.IsSuperseded(key, version, block.Dot{}); !isNamed {
			return false, err
		}
	}
	return true, nil
}

// isAheadOf reports whether the blocks that peer lacks explain how the local entries of key differ from its versions, which ascend.
func (d *Download) isAheadOf(peer *store.Snapshot, key []byte, versions []block.Version, local []store.Entry) (bool, error) {
	for _, entry := range local {
		if _, isShared := slices.BinarySearchFunc(versions, entry.Version, block.Version.Compare); !isShared && !entry.Purged {
			if isCounted, err := countsEntry(peer, entry); isCounted || err != nil {
				return false, err
			}
		}
	}
	return d.areVersionsKnown(key, versions, local)
}

// takeListedKey removes the first key from listing, and returns its versions.
func takeListedKey(listing *[]store.SnapshotVersion) (key []byte, versions []block.Version) {
	for key = (*listing)[0].Key; len(*listing) > 0 && bytes.Equal((*listing)[0].Key, key); *listing = (*listing)[1:] {
		if version := (*listing)[0].Version; version != (block.Version{}) {
			versions = append(versions, version)
		}
	}
	return key, versions
}

func (d *Download) compareAheadKeys(peer *store.Snapshot, chunk *Chunk) error {
	listing := chunk.Versions
	for i := range d.verifier.ranges {
		for compared := &d.verifier.ranges[i]; len(compared.aheadKeys) > 0 && chunk.contains(compared.aheadKeys[0]); compared.aheadKeys = compared.aheadKeys[1:] {
			if len(listing) == 0 || !bytes.Equal(listing[0].Key, compared.aheadKeys[0]) {
				return errUnrequested
			}
			key, versions := takeListedKey(&listing)
			for _, version := range versions {
				compared.Sum -= store.HashVersion(key, version)
			}
			local, err := d.destination.FindVersions(key)
			if err != nil {
				return err
			}
			if isAhead, err := d.isAheadOf(peer, key, versions, local); err != nil {
				return err
			} else if !isAhead {
				d.queueKey(key)
			}
		}
	}
	return nil
}

// compareListing queues the keys whose listed versions are not the expected ones. It stores the keys that the sender lacks at once.
func (d *Download) compareListing(peer *store.Snapshot, chunk *Chunk) error {
	listing, absent := chunk.Versions, &chunkBuilder{interval: Interval{After: chunk.After}}
	storeAbsentKeys := func() error {
		d.recordDifference()
		d.dropPartialKey()
		absent.interval.Through = absent.lastKey
		_, err := d.appendChunk(&Chunk{Interval: absent.interval, encoded: absent.encode()})
		absent = &chunkBuilder{interval: Interval{After: absent.lastKey}}
		return err
	}
	queueKeysBelow := func(end []byte) {
		for len(listing) > 0 && (end == nil || bytes.Compare(listing[0].Key, end) < 0) {
			key, _ := takeListedKey(&listing)
			d.queueKey(key)
		}
	}
	compareKey := func(expected *expectedKey) (err error) {
		var versions []block.Version
		if queueKeysBelow(expected.key); len(listing) > 0 && bytes.Equal(listing[0].Key, expected.key) {
			_, versions = takeListedKey(&listing)
		}
		isExplained := slices.Equal(versions, expected.versions)
		if !isExplained && !expected.isStored {
			if isExplained, err = isKeyAhead(peer, expected.local); isExplained && err == nil {
				isExplained, err = d.isAheadOf(peer, expected.key, versions, expected.local)
			}
		}
		switch {
		case isExplained || err != nil:
		case len(versions) > 0, slices.ContainsFunc(expected.local, func(entry store.Entry) bool { return entry.Purged }):
			d.queueKey(expected.key) // A local marker makes the sender's names valid, also if the sender has no version.
		default:
			if absent.addVersion(store.SnapshotVersion{Key: expected.key}); absent.isFull(pack.TargetBytes) {
				err = storeAbsentKeys()
			}
		}
		return err
	}
	var err error
	for _, interval := range d.request.listIncluded(chunk.Interval) {
		if err == nil {
			err = d.visitExpectedKeys(&d.verifier.listingCursor, interval, compareKey)
		}
	}
	if err == nil && len(absent.dots) > 0 {
		err = storeAbsentKeys()
	}
	queueKeysBelow(nil)
	d.verifier.passThrough(chunk.Through)
	return err
}

// expectedKey is what the receiver expects the sender to have of one key.
type expectedKey struct {
	key []byte
	// versions ascend. They are those of the download if isStored, and otherwise the local ones. omitted are the stored ones without content.
	versions, omitted []block.Version
	isStored          bool
	// local has the local versions and markers, the greatest first.
	local []store.Entry
	// names are those of the download, if isStored.
	names store.NameSet
}

// needsOlderNames reports whether only a name that the download omits can remove a local version, since that has the zero dot.
func (e *expectedKey) needsOlderNames() bool {
	return slices.ContainsFunc(e.local, func(entry store.Entry) bool {
		name := store.MakeName(entry.Version)
		return entry.Dot.IsLegacy() && name.Compare(e.names.Floor) <= 0 && !e.names.Contains(name) && !slices.Contains(e.versions, entry.Version)
	})
}

// visitExpectedKeys calls visit for each local or stored key of interval, in ascending order. The intervals of one cursor ascend.
func (d *Download) visitExpectedKeys(cursor **layerCursor, interval Interval, visit func(*expectedKey) error) (err error) {
	if *cursor == nil || (*cursor).fileNumber != d.progress.ChunksFile {
		if *cursor, err = d.openLayers(); err != nil {
			return err
		}
	}
	scanner, err := d.destination.NewScanner(nil, interval.After)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, scanner.Close()) }()
	scanner.IncludeMarkers(0)
	localKey, local, localError := scanner.Next()
	storedKey, storedError := (*cursor).findKeyAfter(interval.After)
	var expected expectedKey
	addStored := func(version store.SnapshotVersion) (bool, error) {
		if version.Names != nil {
			expected.names = *version.Names
		}
		if version.Version != (block.Version{}) && !version.IsMarker() {
			if expected.versions = append(expected.versions, version.Version); version.Content == nil {
				expected.omitted = append(expected.omitted, version.Version)
			}
		}
		return true, nil
	}
	for localError == nil && storedError == nil {
		expected = expectedKey{key: localKey, versions: expected.versions[:0], omitted: expected.omitted[:0]}
		if expected.isStored = storedKey != nil && (localKey == nil || bytes.Compare(storedKey, localKey) <= 0); expected.isStored {
			expected.key = storedKey
		}
		if !interval.contains(expected.key) {
			return nil
		}
		isLocal := bytes.Equal(expected.key, localKey)
		if isLocal {
			expected.local = local
		}
		if expected.isStored {
			if _, storedError = (*cursor).visitKey(addStored); storedError != nil {
				break
			}
			storedKey, storedError = (*cursor).findKeyAfter(storedKey)
		}
		for i := len(expected.local) - 1; i >= 0 && !expected.isStored; i-- {
			if !local[i].Purged {
				expected.versions = append(expected.versions, local[i].Version)
			}
		}
		if err := visit(&expected); err != nil {
			return err
		}
		if isLocal {
			localKey, local, localError = scanner.Next()
		}
	}
	return errors.Join(localError, storedError)
}
