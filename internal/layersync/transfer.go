package layersync

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/files"
	"github.com/norvane/dagkv/internal/layerfile"
	"github.com/norvane/dagkv/internal/store"
)

const (
	// stepKeyCount is the number of keys in one step of the merge, about 20 ms of work.
	stepKeyCount = 4096
	// Attachments have lower priorities. The merge starts with the models.
	layerPriority, modelPriority = 100, 101
	// requestedValueBytes is about what a work order takes in the reply to a wire.ContentRequest.
	requestedValueBytes = 256
)

// transfer is the running part of a plan: its open downloads, and the installation that reads them. It is not safe for concurrent use.
type transfer struct {
	client *Client
	// plan loses the layers that the store turns out to have. layers has the download of each, and headers those that have arrived.
	plan    Plan
	layers  []*files.Download
	headers []*layerfile.Header
	// models has the download of each model, which may have been complete at the start.
	models map[files.Ref]*files.Download
	// initialBytes of all files were saved before this transfer. They may be those of an installed plan.
	initialBytes int64
	// skippedBytes were saved of the layers that plan has lost.
	skippedBytes int64

	installation *store.Installation
	// blockCount is that of the last cut of installation.
	blockCount uint64
	isProven   bool
	forks      store.ForkEvidence
	// contents, unless it is nil, fetches missing values of installation.
	contents   *ContentFetch
	eventCount int64
}

func (c *Client) startTransfer(now time.Time, plan Plan, senderName string) (_ *transfer, err error) {
	t := &transfer{client: c, plan: plan, models: make(map[files.Ref]*files.Download)}
	options := files.Options{Holders: []string{senderName}, Scope: files.ScopeRelays, Priority: modelPriority, IsInterleaved: true, Wake: c.config.Wake}
	for _, ref := range plan.listModels() {
		download, err := c.config.Exchange.Fetch(now, c.modelFiles, ref, options)
		if err != nil {
			t.close()
			return nil, err
		}
		t.models[ref] = download
	}
	options.Priority = layerPriority
	for _, layer := range plan {
		download, err := c.config.Exchange.Fetch(now, c.layerFiles, layer.File, options)
		if err != nil {
			t.close()
			return nil, err
		}
		t.layers = append(t.layers, download)
	}
	t.visitDownloads(func(_ files.Ref, download *files.Download) { t.initialBytes += download.GetStatus().SavedBytes })
	return t, nil
}

func (t *transfer) close() {
	t.discardInstallation()
	t.visitDownloads(func(_ files.Ref, download *files.Download) { _ = download.Close() }) // The next Fetch verifies what the file has.
}

func (t *transfer) discardInstallation() {
	if t.contents != nil {
		_ = t.installation.AddValues(t.contents.takeResult().contents) // The next installation requests what this has not stored.
		t.client.interruptedContents = t.contents
	}
	if t.installation != nil {
		t.installation.Discard()
	}
	t.installation, t.contents = nil, nil
}

func (t *transfer) visitDownloads(visit func(files.Ref, *files.Download)) {
	for _, ref := range slices.SortedFunc(maps.Keys(t.models), compareRefs) {
		visit(ref, t.models[ref])
	}
	for i, download := range t.layers {
		visit(t.plan[i].File, download)
	}
}

func compareRefs(a, b files.Ref) int { return slices.Compare(a.ID[:], b.ID[:]) }

// measure also returns a failure of the disk.
func (t *transfer) measure() (p progress, err error) {
	p = progress{savedBytes: t.skippedBytes, receivedBytes: t.skippedBytes, totalBytes: t.skippedBytes, eventCount: t.eventCount, isComplete: true, awaitsRelay: t.contents != nil}
	t.visitDownloads(func(ref files.Ref, download *files.Download) {
		status := download.GetStatus()
		p.receivedBytes, p.totalBytes, p.eventCount = p.receivedBytes+status.ReceivedBytes, p.totalBytes+ref.Size, p.eventCount+status.ArrivedBytes
		p.hasArrivals = p.hasArrivals || status.ArrivedBytes > 0
		p.isComplete, p.awaitsRelay = p.isComplete && status.IsComplete, p.awaitsRelay || status.ReceivedBytes < ref.Size
		p.savedBytes, p.isRefused, err = p.savedBytes+status.SavedBytes, p.isRefused || status.IsRefused, errors.Join(err, status.Err)
	})
	return p, err
}

// dropRefusedLayers ends the plan before the first layer that the relays have refused, and reports whether any layer remains.
// The newest layers of a plan are soon merged into others, so they expire first.
func (t *transfer) dropRefusedLayers() bool {
	count := slices.IndexFunc(t.layers, func(download *files.Download) bool { return download.GetStatus().IsRefused })
	if count <= 0 {
		return false
	}
	t.discardInstallation()
	t.closeLayers(t.layers[count:])
	t.plan, t.layers, t.headers = t.plan[:count], t.layers[:count], nil
	return true
}

func (t *transfer) closeLayers(layers []*files.Download) {
	for _, download := range layers {
		t.skippedBytes += download.GetStatus().SavedBytes
		_ = download.Close() // The file is no longer needed.
	}
}

// readHeaders drops the layers that the store has, once all headers have arrived. It returns files.ErrNotReceived before that.
func (t *transfer) readHeaders() error {
	for i := len(t.headers); i < len(t.plan); i++ {
		header, err := layerfile.ReadHeader(t.layers[i], t.plan[i].File.Size)
		if err != nil {
			return err
		}
		if files.Ref(header.Model) != t.plan[i].Model {
			return fmt.Errorf("%w: layer %s has another model than the offer", errInapplicable, t.plan[i].File)
		}
		t.headers = append(t.headers, header)
	}
	first, err := findFirstLayer(t.client.config.Store, t.headers)
	if err == nil && t.needsEarlierLayers(first) {
		return nil
	}
	t.closeLayers(t.layers[:first])
	t.plan, t.layers, t.headers = t.plan[first:], t.layers[first:], t.headers[first:]
	return err
}

// needsEarlierLayers reports whether a plan from the empty state should keep the layers before index first, although the store has merged them.
// Each block after that cut may have superseded the base of an edit. Those layers have the bases, and a relay would encode each value for this tablet alone.
func (t *transfer) needsEarlierLayers(first int) bool {
	destination := t.client.config.Store
	var remainingBytes int64
	for i, layer := range t.plan[:first] {
		if destination.HoldsLayerFile(layer.File.String()) {
			return false // A file is adopted only once.
		}
		remainingBytes += layer.File.Size - t.layers[i].GetStatus().ReceivedBytes
	}
	laterBlockCount := int64(destination.View().BlockCount) - int64(t.headers[first].FromBlockCount)
	return len(t.headers[0].From) == 0 && laterBlockCount*requestedValueBytes > remainingBytes
}

func (t *transfer) readModel(ref files.Ref) ([]byte, error) {
	if !t.models[ref].GetStatus().IsComplete {
		return nil, files.ErrNotReceived
	}
	file, err := t.client.modelFiles.Open(ref)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	model := make([]byte, ref.Size)
	_, err = io.ReadFull(file.NewReader(), model)
	return model, err
}

func (t *transfer) startInstallation() error {
	destination, models := t.client.config.Store, make(map[files.Ref][]byte)
	if err := errors.Join(destination.Sync(), t.readHeaders()); err != nil {
		return err
	}
	for _, ref := range t.plan.listModels() {
		var err error
		if models[ref], err = t.readModel(ref); err != nil {
			return err
		}
	}
	// Each layer may repeat the whole context, so only their union is in memory.
	var context joinedContext
	for i, layer := range t.plan {
		var err error
		if context, err = layerfile.OverlayContext(context, t.layers[i], layer.File.Size); err != nil {
			return err
		}
		if len(context) > layerfile.MaxWriterCount {
			return fmt.Errorf("%w: their context has at least %d writers, limit %d", errInapplicable, len(context), layerfile.MaxWriterCount)
		}
	}
	end := destination.View().End
	snapshot, isProven, err := describeSnapshot(destination, t.headers, context, t.client.absentTips)
	if err != nil {
		return err
	}
	for i, layer := range t.plan {
		snapshot.Layers = append(snapshot.Layers, store.LayerSource{Name: layer.File.String(), Content: t.layers[i], Size: layer.File.Size, Model: models[layer.Model]})
	}
	snapshot.Forks, t.isProven, t.blockCount, t.headers = &t.forks, isProven, t.headers[len(t.headers)-1].BlockCount, nil
	if t.installation, err = destination.StartInstallation(snapshot); err == nil && destination.HasMergedRemoteFrom(end) {
		return store.ErrSnapshotOutdated
	}
	return err
}

// merge does one step, while no peer's block can merge. more says that the next needs no wait, and isDone that only the commit remains.
func (t *transfer) merge() (more, isDone bool, err error) {
	if t.installation == nil {
		err = t.startInstallation()
	}
	if err == nil {
		isDone, err = t.installation.MergeLayers(stepKeyCount)
	}
	if more = err == nil && !isDone; errors.Is(err, files.ErrNotReceived) {
		err = nil
	}
	if more {
		t.eventCount++
	}
	if err == nil && t.installation != nil {
		err = t.fetchMissingValues()
	}
	return more, isDone && t.contents == nil, err
}

func (t *transfer) fetchMissingValues() error {
	if t.contents != nil {
		result := t.contents.takeResult()
		if result.hasUnavailable {
			return fmt.Errorf("%w: the relay cannot read a value whose edit has no base here", errInapplicable)
		}
		if err := t.installation.AddValues(result.contents); err != nil {
			return err
		}
		if t.eventCount += result.byteCount; result.isDone {
			t.contents = nil
		}
	}
	if missing := t.installation.ListMissingValues(); t.contents == nil && len(missing) > 0 {
		t.contents = &ContentFetch{MinBlockCount: t.blockCount, wake: t.client.config.Wake, pending: slices.Clone(missing)}
		t.contents.continueItem(t.client.interruptedContents)
		t.client.interruptedContents = nil
	}
	return nil
}

// commit follows a merge that is done, once all files are durable.
func (t *transfer) commit() (store.InstallResult, error) {
	defer t.discardInstallation()
	t.installation.IsUnverified = !t.isProven
	return t.installation.Commit()
}

// findDamage reports whether a complete file of the plan fails its hashes. The next transfer repairs it.
func (t *transfer) findDamage() (isFound bool) {
	for _, layer := range t.plan {
		isFound = errors.Is(t.client.layerFiles.Verify(layer.File), files.ErrDamaged) || isFound
	}
	return isFound || len(t.client.modelFiles.ListDamaged()) > 0
}
