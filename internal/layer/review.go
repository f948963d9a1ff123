package layer

import (
	"cmp"
	"errors"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/dag"
	"github.com/norvane/dagkv/internal/files"
	"github.com/norvane/dagkv/internal/layerfile"
)

// review brings the catalog, the downloads and the directory up to date, if anything has changed.
func (l *Library) review(now time.Time, role Role) (err error) {
	if l.stored == nil {
		if err := l.loadDirectory(); err != nil {
			return err
		}
	}
	inputs := reviewInputs{prunedCount: l.countPrunedBlocks(), isDiskLow: l.isDiskLow()}
	if role.Upstream != nil && !inputs.isDiskLow {
		inputs.announced = role.Upstream.announced.Load()
	}
	for _, ref := range l.files.ListDamaged() {
		err = errors.Join(err, l.removeFile(ref))
	}
	if refused := l.files.TakeRefused(); refused != nil && l.isComplete(*refused) {
		err = errors.Join(err, l.removeAbsent())
	}
	for _, ref := range slices.Clone(l.downloading) {
		if file := l.stored[ref]; file != nil && file.download != nil && file.download.GetStatus().IsComplete {
			file.closeDownload()
			err = errors.Join(err, l.addFile(ref))
		}
	}
	if !l.isStale && inputs == l.reviewed && (l.nextRemoval.IsZero() || now.Before(l.nextRemoval)) {
		return err
	}
	l.isStale, l.reviewed = false, inputs
	var announced []files.Ref
	if inputs.announced != nil {
		announced = *inputs.announced
	}
	err = errors.Join(err, l.removeUnusable(now), l.updateCatalog())
	wanted := l.listWanted(announced)
	err = errors.Join(err, l.updateDownloads(now, wanted))
	l.removeUnused(now, wanted)
	l.isStale = l.isStale || err != nil
	return err
}

// removeAbsent forgets the complete files that another program has deleted.
func (l *Library) removeAbsent() error {
	entries, err := l.files.List()
	for _, ref := range l.listStored() {
		if err == nil && l.stored[ref].isComplete && !slices.Contains(entries, files.Entry{Ref: ref}) {
			err = l.removeFile(ref)
		}
	}
	return err
}

// loadDirectory reads the header of each file.
func (l *Library) loadDirectory() error {
	entries, err := l.files.List()
	l.stored, l.isStale = make(map[files.Ref]*storedFile), true
	for _, entry := range entries {
		if entry.IsPartial {
			l.stored[entry.Ref] = cmp.Or(l.stored[entry.Ref], new(storedFile))
		} else {
			err = errors.Join(err, l.addFile(entry.Ref))
		}
	}
	if err != nil {
		l.stored = nil
	}
	return err
}

// addFile records a complete file. One that is no layer is a model, unless it is damaged.
func (l *Library) addFile(ref files.Ref) error {
	entry := &storedFile{isComplete: true}
	var header *layerfile.Header
	var writerCount int
	stored, err := l.files.Open(ref)
	if err == nil {
		header, writerCount, err = layerfile.ReadHeaderAndWriterCount(stored, ref.Size)
		_ = stored.Close() // It was only read.
	}
	if errors.As(classifyError(ref, err), new(*damageError)) {
		if err = classifyError(ref, l.files.Verify(ref)); errors.As(err, new(*damageError)) {
			return l.removeFile(ref)
		}
	} else if err == nil {
		if layer := describeLayer(ref, header, writerCount); layer.From.IsEmpty() || layer.From.Number < layer.To.Number {
			entry.layer = &layer
		}
	}
	if entry.isComplete, l.stored[ref], l.isStale = err == nil, entry, true; err != nil {
		entry.layer = nil
	}
	return err
}

// countPrunedBlocks returns the block count that a cut needs so that its values need not be erased.
func (l *Library) countPrunedBlocks() uint64 {
	view := l.config.Store.View()
	if l.config.RetentionAge == 0 || view.GetPrunedEnd() == 0 {
		return 0
	}
	return view.BlockCount - min(view.BlockCount, view.End-view.GetPrunedEnd())
}

// removeUnusable removes the expired layers, or all files if the disk is low.
func (l *Library) removeUnusable(now time.Time) (err error) {
	current := l.GetCatalog().FromEmpty.ListChain()
	coveredEnds := make(map[block.ID]uint64)
	for _, ref := range l.listStored() {
		layer := l.stored[ref].layer
		// The time covers the versions that a verification has removed, which no block count shows.
		isExpired := layer != nil && (layer.To.BlockCount < l.reviewed.prunedCount ||
			len(current) > 0 && layer.To.Time < current[0].To.Time && l.builder.isOlderThan(&layer.To, now, 1))
		if layer != nil && !isExpired && l.reviewed.prunedCount > 0 {
			var lookupError error
			isExpired, lookupError = l.lacksPrunedBlock(&layer.To, coveredEnds)
			err = errors.Join(err, lookupError)
		}
		if isExpired {
			l.declined[ref] = true
		}
		if isExpired || l.reviewed.isDiskLow {
			err = errors.Join(err, l.removeFile(ref))
		}
	}
	l.coveredEnds = coveredEnds
	if slices.ContainsFunc(l.builder.jobs, func(j *job) bool { return j.header.BlockCount < l.reviewed.prunedCount }) {
		l.builder.stop()
	}
	return err
}

// lacksPrunedBlock reports whether cut may lack a block that the store has pruned, as one from the other side of a partition does despite its count.
// It is false until the store has merged cut. It adds cut to coveredEnds, the next Library.coveredEnds.
func (l *Library) lacksPrunedBlock(cut *Cut, coveredEnds map[block.ID]uint64) (bool, error) {
	end := max(l.coveredEnds[cut.ID], coveredEnds[cut.ID])
	if end == 0 {
		if isMerged, err := l.config.Store.AreMerged(cut.Heads); !isMerged {
			return false, err
		}
		ancestors, err := dag.FindAncestors(l.config.Store, cut.Heads)
		if err != nil {
			return false, err
		}
		end = ancestors.Floor()
	}
	coveredEnds[cut.ID] = end
	return end < l.config.Store.View().GetPrunedEnd(), nil
}

func (l *Library) isComplete(ref files.Ref) bool {
	return ref == files.Ref{} || l.stored[ref] != nil && l.stored[ref].isComplete
}

func (l *Library) updateCatalog() (err error) {
	var usable []Layer
	mergedCuts := make(map[block.ID]bool)
	for _, ref := range l.listStored() {
		layer := l.stored[ref].layer
		if layer == nil || !l.isComplete(layer.Model) {
			continue
		}
		isMerged := l.mergedCuts[layer.To.ID] || mergedCuts[layer.To.ID]
		if !isMerged {
			if isMerged, err = l.config.Store.AreMerged(layer.To.Heads); err != nil {
				return err
			}
		}
		if mergedCuts[layer.To.ID], l.isStale = isMerged, l.isStale || !isMerged; isMerged {
			usable = append(usable, *layer)
		}
	}
	catalog := makeCatalog(usable)
	if !slices.EqualFunc(catalog.listLayers(), l.GetCatalog().listLayers(), func(a, b *Layer) bool { return a.File == b.File }) {
		l.catalog.Store(catalog)
	}
	l.mergedCuts = mergedCuts
	return nil
}

// listWanted returns the announced layers that are not declined, each after its model if that is known.
func (l *Library) listWanted(announced []files.Ref) (wanted []files.Ref) {
	declined, isListed := make(map[files.Ref]bool), map[files.Ref]bool{{}: true}
	for _, ref := range announced {
		if l.declined[ref] {
			declined[ref] = true
			continue
		}
		if file := l.stored[ref]; file != nil && file.layer != nil && !isListed[file.layer.Model] {
			wanted, isListed[file.layer.Model] = append(wanted, file.layer.Model), true
		}
		wanted = append(wanted, ref)
	}
	// The next connection announces the same files again.
	if len(l.declined) > maxLayerCount {
		l.declined = declined
	}
	return wanted
}

// updateDownloads fetches the first wanted files that are incomplete, and the newest of them, and ends the other downloads.
func (l *Library) updateDownloads(now time.Time, wanted []files.Ref) error {
	missing := slices.DeleteFunc(slices.Clone(wanted), l.isComplete)
	if excessCount := len(missing) - maxDownloadCount; excessCount > 0 {
		missing = slices.Delete(missing, maxDownloadCount/2, maxDownloadCount/2+excessCount)
	}
	for _, ref := range l.downloading {
		if file := l.stored[ref]; file != nil && !slices.Contains(missing, ref) {
			file.closeDownload()
		}
	}
	l.downloading = missing
	for _, ref := range missing {
		file := cmp.Or(l.stored[ref], new(storedFile))
		if l.stored[ref] = file; file.download != nil {
			continue
		}
		var err error
		options := files.Options{Scope: files.ScopeRelays, Priority: -bits.Len64(uint64(ref.Size)), Wake: l.config.Wake}
		if file.download, err = l.config.Exchange.Fetch(now, l.files, ref, options); err != nil {
			return err
		}
	}
	return nil
}

// removeUnused removes the files that have been neither in the catalog nor wanted for gracePeriod, and the oldest ones beyond their share of the disk.
func (l *Library) removeUnused(now time.Time, wanted []files.Ref) {
	catalog, isUsed := l.GetCatalog(), make(map[files.Ref]bool)
	for _, layer := range catalog.listLayers() {
		isUsed[layer.File], isUsed[layer.Model] = true, true
	}
	for _, ref := range wanted {
		isUsed[ref] = true
	}
	var unused []files.Ref
	for _, ref := range l.listStored() {
		if file := l.stored[ref]; isUsed[ref] || l.builder.isUsing(ref) {
			file.unusedSince = time.Time{}
		} else {
			file.unusedSince, unused = cmp.Or(file.unusedSince, now), append(unused, ref)
		}
	}
	slices.SortStableFunc(unused, func(a, b files.Ref) int { return l.stored[b].unusedSince.Compare(l.stored[a].unusedSince) })
	remainingBytes := int64(math.MaxInt64)
	if catalog.FromEmpty != nil {
		remainingBytes = 2*catalog.FromEmpty.ChainBytes + diskSlackBytes
	}
	l.nextRemoval = time.Time{}
	for i, ref := range unused {
		deadline := l.stored[ref].unusedSince.Add(gracePeriod)
		if remainingBytes -= ref.Size; remainingBytes >= 0 && i < maxUnusedCount && now.Before(deadline) {
			l.nextRemoval = deadline
		} else if l.removeFile(ref) != nil {
			l.stored[ref].unusedSince, l.nextRemoval = now, cmp.Or(l.nextRemoval, now.Add(gracePeriod))
		}
	}
}
