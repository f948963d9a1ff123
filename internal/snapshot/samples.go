package snapshot

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

// A replica that has pruned a writer's blocks accepts a lower count without a hash. The receiver then samples its newest versions of that writer
// that both sides count. Without a collected purge that the receiver lacks, a target that has merged one has it, a later version or a marker of its key.
// Otherwise it counts another branch.

const (
	maxSamplesPerWriter = 4
	// maxSampledKeyBytes limits the keys of all samples to 8 MiB.
	maxSampledKeyBytes = 256
	// Under Policy.SenderAddsValues, these limit the local values of one sampled key and of all.
	maxSampledValueBytes, maxTotalSampledValueBytes = 8 << 10, 256 << 10
)

// versionSample is a local version whose key is still to be requested.
type versionSample struct {
	key     []byte
	version block.Version
	dot     block.Dot
	// needsMarkers says that a target has neither version nor a later one, and has a purge that this replica lacks.
	needsMarkers bool
}

// sampling outlasts a change of target, so that short connections to changing senders finish it. A restart repeats it.
type sampling struct {
	hasSelectedSamples, hasLimitedValues bool
	// samples are in key order.
	samples []versionSample
	// hashPrefixes has the blocks in the overlap of the sampled writers that have a live local version.
	hashPrefixes map[block.Dot]uint64
	// areTargetPurgesShared is the result of compareTargetPurges for the last request.
	areTargetPurgesShared bool
}

// requestSamples returns the request for the next samples, or nil if none remains.
func (d *Download) requestSamples(ctx context.Context) (_ *Step, err error) {
	if !d.hasSelectedSamples {
		if d.samples, err = d.selectSamples(ctx); err != nil {
			return nil, err
		}
		d.hasSelectedSamples = true
	}
	areShared, hasMarkers, err := d.compareTargetPurges()
	if d.areTargetPurgesShared = areShared; !hasMarkers {
		return nil, err
	}
	if d.policy.SenderAddsValues && !d.hasLimitedValues {
		d.limitSampledValues()
	}
	if len(d.samples) == 0 {
		return nil, nil
	}
	needsMarkers := d.samples[0].needsMarkers
	request, size := &Request{IsListing: !needsMarkers, isForMarkers: needsMarkers, NeedsPlain: d.needsPlain}, 0
	for i := 0; i < len(d.samples) && d.samples[i].needsMarkers == needsMarkers && size < maxListedBytes; i++ {
		key := d.samples[i].key
		request.Keys, request.Through, size = append(request.Keys, key), key, size+len(key)+1
	}
	// A proper prefix precedes the key, and spares the sender the scan of the earlier keys.
	request.After = request.Keys[0][:len(request.Keys[0])-1]
	return &Step{Request: request}, nil
}

// limitSampledValues drops the samples whose values are too large to download again, or unreadable and so of unknown size.
func (d *Download) limitSampledValues() {
	remainingBytes := maxTotalSampledValueBytes
	d.hasLimitedValues, d.samples = true, slices.DeleteFunc(d.samples, func(sample versionSample) bool {
		size, err := d.measureLocalValues(sample.key)
		if err != nil || size > min(maxSampledValueBytes, remainingBytes) {
			return true
		}
		remainingBytes -= size
		return false
	})
}

// measureLocalValues returns the total size of the live values of key.
func (d *Download) measureLocalValues(key []byte) (size int, err error) {
	d.destination.LockPositions()
	defer d.destination.UnlockPositions()
	live, err := d.destination.FindVersions(key)
	for i := 0; i < len(live) && err == nil; i++ {
		var content store.Content
		content, err = d.destination.ReadContent(key, live[i])
		size += len(content.Value)
	}
	return size, err
}

// selectSamples scans the local state for the newest winners up to each count of visitUnprovenCounts. It also sets hashPrefixes.
func (d *Download) selectSamples(ctx context.Context) (samples []versionSample, err error) {
	samplesByWriter, forks := make(map[block.Writer][]versionSample), d.destination.View().Forks
	lowerCounts := make(map[block.Writer]uint64)
	if err = d.visitUnprovenCounts(func(lower block.Dot, _ bool) {
		if len(lowerCounts) < maxFilterWriters {
			lowerCounts[lower.Writer] = lower.Sequence
		}
	}); err != nil || len(lowerCounts) == 0 {
		return nil, err
	}
	d.hashPrefixes = make(map[block.Dot]uint64)
	scanner, err := d.destination.NewScanner(nil, nil)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, scanner.Close()) }()
	for {
		key, live, err := scanner.Next()
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		if key == nil {
			break
		}
		for _, entry := range live {
			count := lowerCounts[entry.Dot.Writer]
			if count > 0 && entry.Dot.Sequence <= count && count < entry.Dot.Sequence+overlapBlockCount && !forks.IsAmbiguous(entry.Dot) {
				d.hashPrefixes[entry.Dot] = entry.Version.HashPrefix
			}
		}
		winner := live[0]
		newest, isSampled := samplesByWriter[winner.Dot.Writer], !winner.Dot.IsLegacy() && winner.Dot.Sequence <= lowerCounts[winner.Dot.Writer]
		index, _ := slices.BinarySearchFunc(newest, winner.Dot, func(sample versionSample, dot block.Dot) int { return dot.Compare(sample.dot) })
		if isSampled && index < maxSamplesPerWriter && len(key) <= maxSampledKeyBytes && winner.Version.Time < block.MaxTime && !forks.IsAmbiguous(winner.Dot) {
			newest = slices.Insert(newest[:min(len(newest), maxSamplesPerWriter-1)], index, versionSample{key: slices.Clone(key), version: winner.Version, dot: winner.Dot})
			samplesByWriter[winner.Dot.Writer] = newest
		}
	}
	for _, newest := range samplesByWriter {
		samples = append(samples, newest...)
	}
	slices.SortFunc(samples, func(a, b versionSample) int { return bytes.Compare(a.key, b.key) })
	return samples, nil
}

// compareSamples takes a chunk of requestSamples, which is not stored, and marks the forks that it shows.
func (d *Download) compareSamples(chunk *Chunk) (isLast bool, err error) {
	request := d.request
	isLast = !chunk.isPartial && bytes.Equal(chunk.Through, request.Through)
	if !bytes.Equal(chunk.After, request.After) {
		return false, errUnrequested
	}
	file, err := d.openContext(d.getPass())
	if err != nil {
		return false, err
	}
	// The versions of a key ascend, so the first one that finds its sample is the greatest.
	for i, theirs := range slices.Backward(chunk.Versions) {
		index, found := slices.BinarySearchFunc(d.samples, theirs.Key, func(sample versionSample, key []byte) int { return bytes.Compare(sample.key, key) })
		if !found {
			continue
		}
		sample, hasLaterChunk := d.samples[index], chunk.isPartial && i == len(chunk.Versions)-1
		entry, err := file.Find(sample.dot.Writer)
		if err != nil {
			return false, err
		}
		switch isCounted := entry.Covers(sample.dot, sample.version.HashPrefix); {
		case !isCounted && entry.Count == sample.dot.Sequence:
			err = d.markFork(sample.dot.Writer)
		case !isCounted, hasLaterChunk, theirs.Version.Compare(sample.version) >= 0:
		case d.areTargetPurgesShared, request.isForMarkers:
			err = d.markSampledFork(sample)
		default:
			d.samples[index].needsMarkers = true
			continue
		}
		// The sample stays until the fork is durable.
		if err != nil {
			return false, err
		}
		d.samples = slices.Delete(d.samples, index, index+1)
	}
	if request.After = bytes.Clone(chunk.Through); isLast {
		d.samples = slices.DeleteFunc(d.samples, func(sample versionSample) bool {
			return bytes.Compare(sample.key, request.Through) <= 0 && sample.needsMarkers == request.isForMarkers
		})
	}
	return isLast, nil
}

// markSampledFork takes a sample that the target counts and has not replaced. A purge explains that if the sample is no longer live here.
func (d *Download) markSampledFork(sample versionSample) error {
	if d.getPass().Target.Purges.Exist() {
		live, err := d.destination.FindVersions(sample.key)
		if err != nil || !slices.ContainsFunc(live, func(entry store.Entry) bool { return entry.Version == sample.version }) {
			return err
		}
	}
	return d.markFork(sample.dot.Writer)
}

func (d *Download) markFork(writer block.Writer) error {
	return errors.Join(d.destination.MarkForks(store.Forks{{Writer: writer}}), d.destination.Sync())
}
