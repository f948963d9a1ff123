package layer

import (
	"context"
	"errors"
	"io"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/files"
	"github.com/norvane/dagkv/internal/layerfile"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/valuemodel"
)

const (
	// DefaultCutBlocks is the interval between two cuts.
	DefaultCutBlocks = 4096
	// cutBytesPerBlock makes large blocks count as several.
	cutBytesPerBlock = 2 << 10
	// estimatedBytesPerBlock compares a cut with the merges, since the smallest job goes first.
	estimatedBytesPerBlock = 64
	// stepWorkBytes ends a step after about 20 ms.
	stepWorkBytes = 512 << 10
	// A layer of 1/rebuildDivisor of the one from the empty state is merged into that.
	rebuildDivisor = 8
	// idleTimeout is how long the builder keeps its files and models after a job.
	idleTimeout = time.Minute
)

// task writes the keys of a layer.
type task interface {
	addNextKey() (isDone bool, err error)
	close()
}

// job is a layer that is being built.
type job struct {
	task
	*output
	// estimatedBytes is its size. view is set for a cut.
	estimatedBytes int64
	view           *store.View
}

// builder takes the cuts and merges the layers, on the root of the spanning tree.
type builder struct {
	config *Config
	files  *files.Store
	// jobs descend by size. Only the last one runs, so a large merge delays no cut.
	jobs []*job
	// layers and models are those that recent jobs have used.
	layers    map[files.Ref]*openLayer
	models    map[files.Ref]*valuemodel.Model
	lastJobAt time.Time
	// oversizedEnds has, for the first input of each merge that has exceeded a limit of the format, the number of that merge's last cut.
	oversizedEnds map[files.Ref]uint64

	// lastView is the state of the last cut that this run has taken, which has lastCutID.
	lastView  *store.View
	lastCutID block.ID
	// measuredBytes is View.MergedBytes at the cut measuredCutID, or at the first sight of that if another run has taken it.
	measuredCutID block.ID
	measuredBytes uint64
	// initialBytes is the size of the store at the start, or -1 before it is measured.
	initialBytes int64
}

// countIntervals returns how many cuts the blocks since newest are worth.
func (b *builder) countIntervals(newest *Cut, view *store.View) uint64 {
	if newest.ID != b.measuredCutID {
		b.measuredCutID, b.measuredBytes = newest.ID, view.MergedBytes
	}
	byteCount := view.MergedBytes - b.measuredBytes
	if newest.IsEmpty() && b.lastView == nil {
		if b.initialBytes < 0 {
			b.initialBytes, _, _, _ = b.config.Store.MeasureFiles() // Without the size, the next blocks cause the cut.
		}
		byteCount = max(byteCount, uint64(b.initialBytes))
	}
	return max(view.BlockCount-min(view.BlockCount, newest.BlockCount), byteCount/cutBytesPerBlock) / b.config.CutBlocks
}

// isOlderThan reports whether a divisor of the retention age has passed since cut. The builder renews its layers before they must be erased.
func (b *builder) isOlderThan(cut *Cut, now time.Time, divisor time.Duration) bool {
	return b.config.RetentionAge > 0 && now.Sub(time.UnixMilli(int64(cut.Time))) >= b.config.RetentionAge/divisor
}

// hasChangedSince reports whether view may have another state than newest.
func (b *builder) hasChangedSince(newest *Cut, view *store.View) bool {
	if b.lastView != nil && b.lastCutID == newest.ID {
		return view.End != b.lastView.End || !isExplainedByLog(b.lastView, view)
	}
	return view.BlockCount > newest.BlockCount
}

// isOversized reports whether the merge from first to last includes one that has exceeded a limit of the format.
func (b *builder) isOversized(first, last *Layer) bool {
	end, found := b.oversizedEnds[first.File]
	return found && last.To.Number >= end
}

// skipOversizedMerge ends the last job, a merge that has exceeded a limit of the format. Its inputs stay separate, and all other jobs go on.
func (b *builder) skipOversizedMerge(catalog *Catalog) {
	j, retained := b.jobs[len(b.jobs)-1], catalog.listLayers()
	maps.DeleteFunc(b.oversizedEnds, func(ref files.Ref, _ uint64) bool {
		return !slices.ContainsFunc(retained, func(layer *Layer) bool { return layer.File == ref })
	})
	b.oversizedEnds[j.stack[j.fromHeight].ref] = j.header.ToCut.Number
	b.endJobs(len(b.jobs) - 1)
}

// findMerge returns the smallest merge that is due, as a chain from the empty state and the height at which the inputs start.
func (b *builder) findMerge(catalog *Catalog, now time.Time) (chain []*Layer, fromHeight int, byteCount int64) {
	// A cut disappears once both its neighbours have a higher level, which gives the aligned layers of 2, 4, 8... cuts.
	spine := catalog.spine.ListChain()
	for i := 1; i+1 < len(spine); i++ {
		first, second := spine[i], spine[i+1]
		isDue := first.To.getLevel() < min(first.From.getLevel(), second.To.getLevel()) && !b.isOversized(first, second)
		if size := first.File.Size + second.File.Size; isDue && (chain == nil || size < byteCount) {
			chain, fromHeight, byteCount = spine[:i+2], i, size
		}
	}
	if chain != nil || catalog.FromEmpty == nil {
		return chain, fromHeight, byteCount
	}
	all, bottom := catalog.FromEmpty.ListChain(), catalog.FromEmpty
	for i, layer := range all[1:] {
		if (layer.File.Size >= bottom.File.Size/rebuildDivisor || b.isOlderThan(&bottom.To, now, 2)) && !b.isOversized(bottom, layer) {
			chain = all[:i+2]
		}
	}
	return chain, 0, bottom.File.Size + 1
}

// startJob starts the smallest job that is due, if that is much smaller than the running one. mustCut makes any change due.
func (b *builder) startJob(ctx context.Context, now time.Time, catalog *Catalog, mustCut bool) error {
	maxBytes := int64(math.MaxInt64)
	if len(b.jobs) > 0 {
		maxBytes = b.jobs[len(b.jobs)-1].estimatedBytes / 2
	}
	view, newest := b.config.Store.View(), &catalog.Newest
	intervalCount := b.countIntervals(newest, view)
	isCutDue := intervalCount > 0 || (mustCut || !newest.IsEmpty() && b.isOlderThan(newest, now, 4)) && b.hasChangedSince(newest, view)
	if slices.ContainsFunc(b.jobs, func(j *job) bool { return j.view != nil }) || view.End == 0 {
		isCutDue = false
	}
	cutBytes := int64(intervalCount*b.config.CutBlocks) * estimatedBytesPerBlock
	chain, fromHeight, mergeBytes := b.findMerge(catalog, now)
	switch {
	case chain != nil && mergeBytes < maxBytes && (!isCutDue || mergeBytes <= 4*cutBytes):
		return b.startMerge(chain, fromHeight, mergeBytes)
	case isCutDue && cutBytes < maxBytes:
		err := b.startCut(ctx, now, catalog, intervalCount, cutBytes)
		if errors.Is(err, errStateBehind) {
			err = b.startCut(ctx, now, new(Catalog), intervalCount, cutBytes)
		}
		return err
	default:
		return nil
	}
}

func (b *builder) startMerge(chain []*Layer, fromHeight int, byteCount int64) error {
	layers, err := b.openChain(chain)
	if err != nil {
		return err
	}
	o, err := b.newOutput(makeMergedHeader(layers[fromHeight:]), layers, fromHeight)
	if err == nil {
		b.jobs = append(b.jobs, &job{&merger{output: o}, o, byteCount, nil})
	}
	return err
}

func (b *builder) startCut(ctx context.Context, now time.Time, catalog *Catalog, intervalCount uint64, byteCount int64) (err error) {
	layers, err := b.openChain(catalog.FromEmpty.ListChain())
	if err != nil {
		return err
	}
	c := new(cutter)
	if c.pin, err = b.config.Store.NewPin(); err != nil {
		return err
	}
	defer func() {
		if err != nil {
			c.close()
		}
	}()
	header := makeCutHeader(&catalog.Newest, c.pin, intervalCount, b.config.RunID, now)
	if header.Context, err = subtractContext(c.pin, overlayContexts(layers)); err != nil {
		return err
	}
	if err = b.chooseModel(ctx, &header, c.pin, layers); err != nil {
		return err
	}
	if len(layers) > 0 && b.lastCutID == catalog.Newest.ID && isExplainedByLog(b.lastView, c.pin.View) {
		c.readLog(b.config.Store, b.lastView.End)
	}
	// A store with a hole may have only a floor for a version that was live at the previous cut. A tablet then needs the count of its writer.
	if !c.usesLog && len(c.pin.View.Holes) > 0 {
		if header.Context, err = subtractContext(c.pin, nil); err != nil {
			return err
		}
	}
	if err = c.openReaders(); err != nil {
		return err
	}
	if c.output, err = b.newOutput(header, layers, len(layers)); err == nil {
		b.jobs = append(b.jobs, &job{c, c.output, byteCount, c.pin.View})
	}
	return err
}

// chooseModel gives header the model of the top of layers, or a new one.
func (b *builder) chooseModel(ctx context.Context, header *layerfile.Header, pin *store.Pin, layers []*openLayer) error {
	var current *valuemodel.Model
	if header.FirstNumber = header.ToCut.Number; len(layers) > 0 {
		top := layers[len(layers)-1]
		header.Model, header.FirstNumber, current = top.Model, top.FirstNumber, top.model
		if !isTrainingDue(header.FromCut.Number-top.FirstNumber, header.ToCut.Number-top.FirstNumber) {
			return nil
		}
	}
	model, err := trainModel(ctx, pin, layers, current)
	if model == nil || err != nil {
		return err
	}
	stored, err := b.files.Put(model.Marshal())
	header.Model = layerfile.ModelRef(stored)
	return err
}

func (b *builder) newOutput(header layerfile.Header, layers []*openLayer, fromHeight int) (o *output, err error) {
	o = &output{header: header, fromHeight: fromHeight}
	if o.model, err = b.openModel(files.Ref(header.Model)); err != nil {
		return nil, err
	}
	if o.stack, err = newStack(layers); err != nil {
		return nil, err
	}
	if o.spool, err = b.files.Create(); err != nil {
		return nil, err
	}
	o.writer = layerfile.NewWriter(header, &syncingWriter{Writer: o.spool})
	return o, nil
}

// runJob does one step of the last job, and returns its layer if that completes it.
func (b *builder) runJob(now time.Time) (_ *Layer, err error) {
	j, isDone := b.jobs[len(b.jobs)-1], false
	for j.workBytes, b.lastJobAt = 0, now; j.workBytes < stepWorkBytes && !isDone && err == nil; {
		isDone, err = j.addNextKey()
	}
	if !isDone || err != nil {
		return nil, err
	}
	ref, err := j.commit(b.files)
	if err != nil {
		return nil, err
	}
	if j.view != nil {
		b.lastView, b.lastCutID = j.view, j.header.ToCut.ID
		b.measuredCutID, b.measuredBytes = b.lastCutID, j.view.MergedBytes
	}
	layer := describeLayer(ref, &j.header, j.writer.GetWriterCount())
	b.endJobs(len(b.jobs) - 1)
	return &layer, nil
}

// endJobs keeps the first keptCount jobs.
func (b *builder) endJobs(keptCount int) {
	for _, j := range b.jobs[keptCount:] {
		j.close()
		j.spool.Abort()
	}
	b.jobs = slices.Delete(b.jobs, keptCount, len(b.jobs))
}

// isUsing reports whether a job needs the file ref.
func (b *builder) isUsing(ref files.Ref) bool {
	return slices.ContainsFunc(b.jobs, func(j *job) bool {
		return files.Ref(j.header.Model) == ref || slices.ContainsFunc(j.stack, func(s source) bool { return s.ref == ref })
	})
}

// releaseFiles closes the layers and models that no job uses, except those of kept.
func (b *builder) releaseFiles(kept []*Layer) {
	maps.DeleteFunc(b.layers, func(ref files.Ref, layer *openLayer) bool {
		isUnused := !b.isUsing(ref) && !slices.ContainsFunc(kept, func(layer *Layer) bool { return layer.File == ref })
		if isUnused {
			_ = layer.stored.Close() // It was only read.
		}
		return isUnused
	})
	maps.DeleteFunc(b.models, func(ref files.Ref, _ *valuemodel.Model) bool {
		return !b.isUsing(ref) && !slices.ContainsFunc(kept, func(layer *Layer) bool { return layer.Model == ref })
	})
}

// stop ends all jobs, and releases their memory.
func (b *builder) stop() {
	b.endJobs(0)
	b.releaseFiles(nil)
}

func (b *builder) openChain(chain []*Layer) (layers []*openLayer, err error) {
	for _, layer := range chain {
		opened := b.layers[layer.File]
		if opened == nil {
			opened = &openLayer{ref: layer.File}
			if opened.model, err = b.openModel(layer.Model); err != nil {
				return nil, err
			}
			if opened.stored, opened.File, err = openFile(b.files, layer.File); err != nil {
				return nil, err
			}
			b.layers[layer.File] = opened
		}
		layers = append(layers, opened)
	}
	return layers, nil
}

// openFile opens a layer. The caller closes the first result.
func openFile(source *files.Store, ref files.Ref) (*files.File, *layerfile.File, error) {
	stored, err := source.Open(ref)
	if err != nil {
		return nil, nil, classifyError(ref, err)
	}
	file, err := layerfile.Open(stored, ref.Size)
	if err != nil {
		_ = stored.Close() // It was only read.
		return nil, nil, classifyError(ref, err)
	}
	return stored, file, nil
}

func (b *builder) openModel(ref files.Ref) (model *valuemodel.Model, err error) {
	if ref == (files.Ref{}) {
		return valuemodel.GetUntrained(), nil
	}
	if model = b.models[ref]; model != nil {
		return model, nil
	}
	stored, err := b.files.Open(ref)
	if err != nil {
		return nil, classifyError(ref, err)
	}
	defer stored.Close()
	encoded, err := io.ReadAll(stored.NewReader())
	if err == nil {
		model, err = valuemodel.Parse(encoded)
	}
	if err == nil {
		b.models[ref] = model
	}
	return model, classifyError(ref, err)
}
