package state

import (
	"bytes"
	"errors"
	"slices"
	"sort"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/defect"
)

// A merge reads nothing, so it cannot update a digest. A scan computes one for each range of keys, and the next scan
// repeats only the ranges that have been written since. A digest is a sum, so the total does not depend on the ranges.
const (
	// rangesPerDigestStep bounds the time of one step of a scan.
	rangesPerDigestStep = 128
	// maxNamedVersions limits Digest.Named. A later scan finds the others.
	maxNamedVersions = 4096
)

// RangeDigest covers the keys after those of the previous range, up to and including Through. An empty Through has no bound.
type RangeDigest struct {
	Through []byte
	// Sum adds HashVersion of each live version that is not named.
	Sum uint64
}

// HashVersion returns what a live version of key adds to a digest.
func HashVersion(key []byte, version block.Version) uint64 {
	var buffer [128]byte
	return xxhash.Sum64(version.Append(append(buffer[:0], key...)))
}

// Digest is the result of a scan of all keys.
type Digest struct {
	Sum uint64
	// Named are live versions that have merged after their names, in ascending order. Sum omits them.
	Named []KeyVersion
}

// digestCache has the ranges of the last complete scan, which describe the log up to position end in DB.generation generation.
type digestCache struct {
	ranges          []RangeDigest
	generation, end uint64
}

// digestScan computes the digests of one Pin, as far as its readers need them.
type digestScan struct {
	mutex sync.Mutex
	// ranges is only appended to.
	ranges []RangeDigest
	Digest
	// pending are the ranges of the cache that follow those. It is nil before the first step, and empty after the last.
	pending []pendingRange
}

type pendingRange struct {
	RangeDigest
	isWritten bool
}

// listCachedRanges returns the cached ranges, or one range of all keys if the writes between the cache and p are unknown.
func (p *Pin) listCachedRanges() []pendingRange {
	cache, writes := p.db.digests.Load(), p.db.getRecentWrites()
	if cache == nil || cache.generation != p.generation || writes.generation != p.generation || min(cache.end, p.end) < writes.first {
		return []pendingRange{{isWritten: true}}
	}
	ranges := make([]pendingRange, len(cache.ranges))
	for i, cached := range cache.ranges {
		ranges[i].RangeDigest = cached
	}
	for _, table := range writes.tables {
		for index := table.entries.length - 1; index >= 0; index-- {
			position := table.base + uint64(table.entries.getElement(uint32(index)).offset)
			if position < min(cache.end, p.end) {
				break
			}
			key := table.keys.getKey(*table.entryKeys.getElement(uint32(index)))
			ranges[sort.Search(len(ranges)-1, func(i int) bool { return bytes.Compare(ranges[i].Through, key) >= 0 })].isWritten = true
		}
	}
	return ranges
}

// advanceDigests does one step of the scan, and reports whether there was one. The caller holds digests.mutex.
func (p *Pin) advanceDigests() (hasAdvanced bool, err error) {
	d := &p.digests
	if d.pending == nil {
		d.pending = p.listCachedRanges()
	}
	if len(d.pending) == 0 {
		return false, nil
	}
	for limit := len(d.ranges) + rangesPerDigestStep; len(d.pending) > 0 && len(d.ranges) < limit; {
		if !d.pending[0].isWritten {
			d.ranges, d.Sum, d.pending = append(d.ranges, d.pending[0].RangeDigest), d.Sum+d.pending[0].Sum, d.pending[1:]
			continue
		}
		for len(d.pending) > 1 && d.pending[1].isWritten {
			d.pending = d.pending[1:]
		}
		var after []byte
		if len(d.ranges) > 0 {
			after = d.ranges[len(d.ranges)-1].Through
		}
		ranges, named, err := p.scanRanges(after, d.pending[0].Through, limit-len(d.ranges))
		if err != nil {
			return false, err
		}
		for _, scanned := range ranges {
			d.ranges, d.Sum = append(d.ranges, scanned), d.Sum+scanned.Sum
		}
		d.Named = append(d.Named, named[:min(len(named), maxNamedVersions-len(d.Named))]...)
		if bytes.Equal(ranges[len(ranges)-1].Through, d.pending[0].Through) {
			d.pending = d.pending[1:]
		}
	}
	// Each scan must find the named versions until they are removed.
	if len(d.pending) == 0 && len(d.Named) == 0 {
		p.db.digests.Store(&digestCache{d.ranges, p.generation, p.end})
	}
	return true, nil
}

// scanRanges returns 1 to maxCount ranges at the start of the keys after after, up to and including through.
func (p *Pin) scanRanges(after, through []byte, maxCount int) (ranges []RangeDigest, named []KeyVersion, err error) {
	scanner, err := p.NewScanner(after)
	if err != nil {
		return nil, nil, err
	}
	defer func() { err = errors.Join(err, scanner.Close()) }()
	names, err := p.NewNameReader()
	if err != nil {
		return nil, nil, err
	}
	defer func() { err = errors.Join(err, names.Close()) }()
	scanner.IncludeMarkers(p.FirstMarker)
	var sum uint64
	for keyCount := 0; len(ranges) < maxCount; {
		key, entries, err := scanner.Next()
		if key == nil || len(through) > 0 && bytes.Compare(key, through) > 0 {
			// A short remainder joins the previous range, so that repeated scans do not fragment the ranges.
			if last := len(ranges) - 1; last >= 0 && 2*keyCount < p.db.options.DigestRangeKeys {
				ranges, sum = ranges[:last], sum+ranges[last].Sum
			}
			return append(ranges, RangeDigest{through, sum}), named, err
		}
		if len(entries) > 1 && !defect.IsEnabled(defect.ScanIgnoresNames) {
			var removed []block.Version
			entries, removed = RemoveNamed(entries, func(version block.Version) bool { return names.IsNamed(key, version) })
			for _, version := range slices.Backward(removed[:min(len(removed), maxNamedVersions-len(named))]) {
				named = append(named, KeyVersion{bytes.Clone(key), version})
			}
		}
		for _, entry := range entries {
			if !entry.Purged {
				sum += HashVersion(key, entry.Version)
			}
		}
		if keyCount++; keyCount == p.db.options.DigestRangeKeys {
			ranges, sum, keyCount = append(ranges, RangeDigest{bytes.Clone(key), sum}), 0, 0
		}
	}
	return ranges, named, nil
}

// ReadRangeDigests returns 1 to maxCount consecutive ranges, which start with the keys after after. The result must not be modified.
// All callers share one scan.
func (p *Pin) ReadRangeDigests(after []byte, maxCount int) ([]RangeDigest, error) {
	d := &p.digests
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for {
		first := sort.Search(len(d.ranges), func(i int) bool {
			return len(d.ranges[i].Through) == 0 || bytes.Compare(d.ranges[i].Through, after) > 0
		})
		if first == len(d.ranges) {
			if _, err := p.advanceDigests(); err != nil {
				return nil, err
			}
			continue
		}
		ranges := d.ranges[first:min(len(d.ranges), first+maxCount)]
		if len(after) == 0 || first > 0 && bytes.Equal(d.ranges[first-1].Through, after) {
			return ranges, nil
		}
		rest, _, err := p.scanRanges(after, ranges[0].Through, 1)
		if err == nil && bytes.Equal(rest[0].Through, ranges[0].Through) {
			rest = append(rest, ranges[1:]...)
		}
		return rest, err
	}
}

// ComputeStateDigest does one step of the scan, and returns its result once isComplete.
func (p *Pin) ComputeStateDigest() (digest Digest, isComplete bool, err error) {
	d := &p.digests
	d.mutex.Lock()
	defer d.mutex.Unlock()
	_, err = p.advanceDigests()
	return d.Digest, len(d.pending) == 0, err
}
