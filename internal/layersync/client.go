package layersync

import (
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/files"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/layerfile"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// maxModelBytes bounds the memory that an offer can claim.
const maxModelBytes = 16 << 20

var (
	errUnavailable = errors.New("no relay sends the layers")
	// errExpired is a refusal after a plan has made progress or a restart. A new offer may have most of its files.
	errExpired   = errors.New("the relays no longer have the layers")
	errAbandoned = errors.New("the layers are no longer needed")
)

// Config configures a Client.
type Config struct {
	Store    *store.Store
	Exchange *files.Exchange
	// FS and Directory hold the saved plan and the models. The layers go to the store's directory.
	FS        vfs.FS
	Directory string
	// AbandonTimeout is how long a node that is current keeps the files of a plan that no relay continues.
	AbandonTimeout time.Duration
	// Wake asks for a call of Advance. It must not block.
	Wake   func()
	Logger *slog.Logger
}

// Client runs one plan at a time. It is safe for concurrent use. Only HandleOffer, Advance, Expire and Close use the disk.
type Client struct {
	config                 Config
	layerFiles, modelFiles *files.Store

	// workMutex guards the next fields, and is taken before mutex.
	workMutex sync.Mutex
	// plan is the current one, saved that of the plan file, and ended the last one that has failed. Each may be nil. The files of all stay.
	plan, saved, ended Plan
	// absentTips are those of the offer of plan.
	absentTips []block.ID
	// transfer is nil unless the plan is active.
	transfer *transfer
	// interruptedContents, unless it is nil, is the unfinished fetch of a discarded installation.
	interruptedContents *ContentFetch
	// startPosition is the length of the log when the last plan had its starting cut, or ended without it.
	startPosition uint64
	hasStart      bool
	// isClean says that no other file remains.
	isClean  bool
	repairer repairer

	mutex   sync.Mutex
	machine machine
	// contents is that of transfer or of repairer, and models start the IDs of the complete ones.
	contents *ContentFetch
	models   []block.ID
}

// Result describes one call of Advance.
type Result struct {
	// More says that the next call needs no wait. NeedsUpdate asks for a call of Update, and for the request of GetContentFetch.
	More, NeedsUpdate bool
	// HasEnded says that the plan has ended, and Installed that it has been merged. SenderName has offered it.
	HasEnded   bool
	Installed  *store.InstallResult
	SenderName string
}

// Open resumes the saved plan, if any.
func Open(now time.Time, config Config) (_ *Client, err error) {
	c, fileSystem := &Client{config: config}, config.Store.WrapFS(config.FS)
	admit := func(byteCount int64) error { return config.Store.AdmitFileBytes(byteCount, store.SpaceFull) }
	if c.layerFiles, err = files.OpenStore(fileSystem, config.Store.GetLayerDirectory(), admit); err != nil {
		return nil, err
	}
	if c.modelFiles, err = files.OpenStore(fileSystem, config.FS.PathJoin(config.Directory, "models"), admit); err != nil {
		return nil, err
	}
	c.listModels()
	// The hashes of the files and their headers reject a damaged plan, and an unreadable one costs only its bytes.
	if content, err := fileutil.ReadFile(fileSystem, c.getPlanPath()); err == nil {
		message, _ := wire.Decode(content)
		if offer, isOffer := message.(*wire.LayerOffer); isOffer && ReadOffer(offer).isValid() {
			c.absentTips = offer.AbsentTips
			c.resumePlan(now, ReadOffer(offer))
		}
	}
	return c, nil
}

// resumePlan gives the status the saved bytes before any relay is connected.
func (c *Client) resumePlan(now time.Time, plan Plan) {
	c.plan, c.saved = plan, plan
	c.machine.start(now, phaseMerging, "")
	if c.transfer, _ = c.startTransfer(now, plan, ""); c.transfer != nil { // Advance tries again, and reports a failure.
		c.machine.progress, _ = c.transfer.measure()
		c.machine.savedBytes = c.machine.progress.savedBytes
	}
}

func (p Plan) isValid() bool {
	return len(p) > 0 && !slices.ContainsFunc(p, func(layer Layer) bool { return layer.Model.Size > maxModelBytes })
}

func (c *Client) getPlanPath() string { return c.config.FS.PathJoin(c.config.Directory, "layer-plan") }

// Close keeps the plan and its files for the next Open.
func (c *Client) Close() {
	c.workMutex.Lock()
	defer c.workMutex.Unlock()
	c.closeTransfer()
}

// PrepareFetch lets request accept an offer of up to maxBytes, unless the client has a plan or has just failed.
func (c *Client) PrepareFetch(now time.Time, request *wire.Fetch, maxBytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.machine.acceptsOffer(now) {
		request.MaxLayerBytes, request.Models = min(max(maxBytes, 0), wire.MaxFileOffset), c.models
	}
}

// HandleOffer starts the downloads of a plan, and reports whether it has. EndFetch must then follow.
func (c *Client) HandleOffer(now time.Time, senderName string, offer *wire.LayerOffer) (isAccepted bool) {
	plan := ReadOffer(offer)
	c.workMutex.Lock()
	defer c.workMutex.Unlock()
	c.mutex.Lock()
	if isAccepted = c.machine.acceptsOffer(now) && plan.isValid() && plan.mayReplace(c.saved, c.machine.savedBytes); isAccepted {
		c.machine.start(now, phaseFetchingStart, senderName)
	} else if c.machine.acceptsOffer(now) {
		c.machine.recordFailure(now) // The next fetch would get the same offer.
	}
	c.mutex.Unlock()
	if isAccepted {
		c.closeTransfer()
		c.plan, c.absentTips, c.isClean, c.hasStart = plan, offer.AbsentTips, false, false
		c.transfer, _ = c.startTransfer(now, plan, senderName) // Advance tries again, and reports the failure.
		c.config.Wake()
	}
	return isAccepted
}

// EndFetch ends the fetch of an accepted offer. hasStart says that it has ended with wire.EndLayers. The next fetch otherwise gets a new offer.
func (c *Client) EndFetch(hasStart bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.machine.phase == phaseFetchingStart && hasStart {
		c.machine.phase, c.machine.conditions.IsDrained = phaseMerging, false
	} else if c.machine.phase == phaseFetchingStart {
		c.machine.end()
	}
	c.config.Wake()
}

// Update takes the conditions, whenever they may have changed and several times a second. It reports whether the fetches must pause.
func (c *Client) Update(now time.Time, conditions Conditions) (pausesFetches bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.machine.update(now, conditions) {
		c.config.Wake()
	}
	return c.machine.pausesFetches()
}

// Expire is the part of an erasure for the received files. They go as soon as no relay continues their plan.
// A plan stays if it has only its models, which no erasure removes.
func (c *Client) Expire() {
	entries, err := c.layerFiles.List()
	if err == nil && !slices.ContainsFunc(entries, func(entry files.Entry) bool {
		return !c.config.Store.HoldsLayerFile(entry.String()) && (!entry.IsPartial || !c.layerFiles.RemoveEmptyPartial(entry.Ref))
	}) {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.machine.isExpired = c.machine.hasFiles; c.machine.isExpired {
		c.config.Wake()
	}
}

// GetStatus describes the plan.
func (c *Client) GetStatus() Status {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.machine.getStatus()
}

// GetContentFetch returns the values that the plan or a repair needs from a peer, or nil.
func (c *Client) GetContentFetch() *ContentFetch {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.contents
}

// Advance does one step of the plan. Call it after Config.Wake, and about once a second, on the goroutine that commits installations.
func (c *Client) Advance(now time.Time) (result Result) {
	c.workMutex.Lock()
	defer c.workMutex.Unlock()
	c.mutex.Lock()
	state := c.machine
	c.mutex.Unlock()
	if c.plan != nil && !c.hasStart {
		c.startPosition, c.hasStart = c.config.Store.View().End, state.phase == phaseMerging
	}
	var err error
	switch result.SenderName = state.senderName; {
	case state.hasFiles && state.isAbandoned(now, c.config.AbandonTimeout, state.phase == phaseNone && c.config.Store.HasMergedRemoteFrom(c.startPosition)):
		err = errAbandoned
	case state.phase == phaseNone:
		c.dropPlan()
	case !state.isActive:
		c.closeTransfer()
	default:
		err = c.runTransfer(now, &state, &result)
	}
	if err != nil || result.Installed != nil {
		c.finishAttempt(now, err, &result)
	}
	if !c.isClean {
		c.isClean = c.removeUnneededFiles() == nil
	}
	c.config.Store.KeepFetchedValues(c.plan != nil)
	c.repairer.advance(now, &c.config)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.contents = c.repairer.fetch; c.transfer != nil && c.transfer.contents != nil {
		c.contents = c.transfer.contents
	}
	result.NeedsUpdate = result.NeedsUpdate || c.contents != nil
	return result
}

func (c *Client) runTransfer(now time.Time, state *machine, result *Result) (err error) {
	if c.transfer == nil {
		if c.transfer, err = c.startTransfer(now, c.plan, state.senderName); err != nil {
			return err
		}
	}
	isDone := false
	if state.pausesFetches() && state.conditions.IsDrained {
		result.More, isDone, err = c.transfer.merge()
	} else if c.transfer.contents != nil {
		err = c.transfer.fetchMissingValues() // A wait for verdicts would otherwise count as a stall of the relays.
	}
	if err != nil {
		return err
	}
	progress, err := c.transfer.measure()
	if state.phase == phaseMerging && progress.savedBytes > c.transfer.initialBytes && (!isDone || !progress.isComplete) {
		c.savePlan()
	}
	c.mutex.Lock()
	if c.machine.recordProgress(now, progress); slices.Equal(c.plan, c.saved) {
		c.machine.savedBytes = progress.savedBytes
	}
	isUnavailable, hasArrivals := c.machine.isUnavailable(now), c.machine.progress.hasArrivals
	c.mutex.Unlock()
	switch {
	case err != nil:
		return err
	case isUnavailable && progress.isRefused && c.transfer.dropRefusedLayers():
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.machine.isTruncated, result.More = true, true
		return nil
	case isUnavailable && progress.isRefused && (state.senderName == "" || hasArrivals):
		return errExpired
	case isUnavailable:
		return errUnavailable
	case isDone && progress.isComplete:
		installed, err := c.transfer.commit()
		if err == nil {
			result.Installed = &installed
			c.config.Logger.Info("installed layers", "merged_blocks", c.config.Store.View().BlockCount, "downloaded_bytes", progress.receivedBytes)
		}
		return err
	default:
		return nil
	}
}

// savePlan follows the first saved bytes of the plan. Without it, a restart costs those bytes and nothing else.
func (c *Client) savePlan() {
	if !slices.Equal(c.plan, c.saved) && c.layerFiles.Sync() == nil && c.modelFiles.Sync() == nil &&
		fileutil.WriteFile(c.config.FS, c.getPlanPath(), wire.Encode(c.plan.MakeOffer(c.absentTips))) == nil {
		c.saved, c.ended, c.isClean = c.plan, nil, false
	}
}

// finishAttempt follows an installation, or else cause. The plan survives one failure that another attempt may not meet.
func (c *Client) finishAttempt(now time.Time, cause error, result *Result) {
	if errors.Is(cause, store.ErrForkFound) || errors.Is(cause, store.ErrSnapshotOutdated) || errors.Is(cause, store.ErrUndecided) {
		c.transfer.discardInstallation()
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.machine.conditions.IsDrained, result.NeedsUpdate = false, true // The next Update starts the merge again.
		return
	}
	isDamaged := (errors.Is(cause, layerfile.ErrDamaged) || errors.Is(cause, files.ErrDamaged)) && c.transfer != nil && c.transfer.findDamage()
	isUnneeded := cause == nil || errors.Is(cause, errObsolete) || errors.Is(cause, errAbandoned)
	if !isUnneeded {
		c.config.Logger.Warn("cannot merge a relay's layers", "error", cause)
	}
	c.mutex.Lock()
	isRetried := (isDamaged || errors.Is(cause, store.ErrStorage) && !errors.Is(cause, store.ErrDiskFull)) && !c.machine.failures.HasFailed()
	switch {
	case cause == nil:
		c.machine.recordInstallation(now)
	case !errors.Is(cause, errExpired) && !errors.Is(cause, errAbandoned):
		c.machine.recordFailure(now) // The next fetch would get the same offer, also of layers that are merged.
	}
	if isUnneeded {
		c.machine.savedBytes, c.machine.hasFiles = 0, false
	}
	if result.HasEnded, result.NeedsUpdate, result.More = !isRetried, true, false; !isRetried {
		c.machine.end()
	}
	c.mutex.Unlock()
	if c.closeTransfer(); !isRetried {
		c.dropPlan()
	}
	if isUnneeded {
		c.saved, c.ended, c.isClean = nil, nil, false
	}
}

func (c *Client) closeTransfer() {
	if c.transfer != nil {
		c.transfer.close()
		c.transfer = nil
	}
}

func (c *Client) dropPlan() {
	if c.plan != nil {
		c.closeTransfer()
		c.interruptedContents = nil
		c.ended, c.plan, c.isClean = c.plan, nil, false
	}
}

// removeUnneededFiles keeps the layers of the plans and of the store, and the complete models of the last plan that had any.
func (c *Client) removeUnneededFiles() (err error) {
	if c.saved == nil {
		if err = c.config.FS.Remove(c.getPlanPath()); errors.Is(err, fs.ErrNotExist) {
			err = nil
		} else if err == nil {
			err = fileutil.SyncDirectory(c.config.FS, c.config.Directory) // A power loss would otherwise resume an installed plan.
		}
	}
	removeFrom := func(directory *files.Store, isNeeded func(files.Entry) bool) {
		entries, listError := directory.List()
		for _, entry := range entries {
			if !isNeeded(entry) {
				err = errors.Join(err, directory.Remove(entry.Ref))
			}
		}
		err = errors.Join(err, listError)
	}
	needed := slices.Concat(c.plan, c.saved, c.ended)
	removeFrom(c.layerFiles, func(entry files.Entry) bool {
		return needed.hasFile(entry.Ref) || c.config.Store.HoldsLayerFile(entry.String())
	})
	models := needed.listModels()
	removeFrom(c.modelFiles, func(entry files.Entry) bool {
		return slices.Contains(models, entry.Ref) || len(models) == 0 && !entry.IsPartial
	})
	c.listModels()
	return err
}

func (c *Client) listModels() {
	entries, _ := c.modelFiles.List() // A relay then counts the model's bytes.
	var models []block.ID
	for _, entry := range entries {
		if !entry.IsPartial && len(models) < wire.MaxModelCount {
			models = append(models, block.ID(entry.ID[:]))
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.models = models
}
