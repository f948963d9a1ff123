package snapshot

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store"
)

const progressFileName = "progress"

// ErrDamaged means that the files of a download fail their checksums. The caller discards the download.
var ErrDamaged = errors.New("the saved snapshot download is damaged")

func isEnd(err error) bool { return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) }

// classifyReadError makes a bad sector ErrDamaged, since each retry would read it again.
func classifyReadError(err error) error {
	if fileutil.IsUnreadable(err) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}

// appendAt returns ErrDamaged if the write has failed since the page that it continues has a bad sector.
func appendAt(file vfs.File, data []byte, offset int64) error {
	_, err := file.WriteAt(data, offset)
	if fileutil.IsUnreadable(err) {
		if _, readError := file.ReadAt(make([]byte, 1), max(offset-1, 0)); fileutil.IsUnreadable(readError) {
			return classifyReadError(readError)
		}
	}
	return err
}

// progress is the durable description of a download.
type progress struct {
	Format int
	// IsVerification says that the download takes only the keys that its verification finds. Its targets are merged here.
	IsVerification bool
	// Passes are the current target, last, and the earlier ones that are still referred to.
	Passes []*pass
	// Ranges partition the keys.
	Ranges []keyRange
	layers
	// NeedsCheck says that chunks may be stale; see findStaleKeys.
	NeedsCheck bool
	// ListedThrough is the last key that this search is done with.
	ListedThrough []byte
	// OmitsMarkers and HasEarlierTargets are those of store.Snapshot. Neither is cleared.
	OmitsMarkers, HasEarlierTargets bool
	// IsUnproven says that no hash proves that this replica has what the chunks omit.
	IsUnproven bool
	// IsBaseUnsure says that the sender may count the heads of the base without having all of it. The download then needs its whole context.
	IsBaseUnsure bool
	// The verification has passed the keys up to VerifiedThrough, or all if IsVerified. It began when the log had VerifiedEnd blocks.
	VerifiedThrough []byte
	IsVerified      bool
	VerifiedEnd     uint64
	// HasVerifiedEarlierTarget says that it has passed some of those keys with another target.
	HasVerifiedEarlierTarget bool
	ReceivedBytes            int64
	// LastNumber numbers passes and files.
	LastNumber int
	// SenderName is the peer with which the download continues after a restart, or empty.
	SenderName string `json:",omitempty"`
	// Log identifies the destination's log at the last Save. The chunks may omit whatever that had.
	Log logIdentity `json:",omitzero"`
}

// keyRange has the state of the target of pass number Pass. At 0 it has only the local state.
type keyRange struct {
	Interval
	Pass int
}

// pass is what the download knows about one target.
type pass struct {
	Number int
	Target Target
	// Contains says, for each earlier pass that was asked about, whether Target includes its target.
	Contains map[int]bool

	// Base are the heads of the local log prefix of BaseEnd blocks, which Target includes if HasBase.
	// It never advances within a download, so every earlier target includes it too.
	HasBase bool
	BaseEnd uint64
	Base    []block.Ref

	// The file ContextFile has the ContextCount entries up to ContextThrough that differ from
	// the context of pass number ContextBase, or from that of Base if that is 0.
	ContextFile, ContextBase int
	ContextCount             int64
	ContextThrough           block.Writer
	// NeedsFilter says that the sender could not tell all ancestors of a base.
	NeedsFilter bool
	// HasWholeContext says that the context file also has the entries of Base.
	HasWholeContext bool
}

// getContextEnd returns the writer up to which the context file has every entry that differs from that of Base.
func (p *pass) getContextEnd() block.Writer {
	if p.ContextBase != 0 {
		return 0
	}
	return p.ContextThrough
}

// Download is a snapshot that has partly arrived. It is not safe for concurrent use.
//
// Its driver opens a snapshot at a peer, and passes each chunk to Add, the first of which is the
// target. After that, after each last chunk and after each Answer, it calls Next and does that step.
type Download struct {
	fs          vfs.FS
	directory   string
	destination *store.Store
	progress    progress
	isSaved     bool
	// hasDroppedChunks says that the saved progress may refer to bytes that the next chunk overwrites.
	hasDroppedChunks bool
	// files are open, by number.
	files map[int]vfs.File
	// hasNewFile says that the directory has not been synced since one was opened.
	hasNewFile bool
	contexts   map[int]*contextFile
	// extents describes the chunks that a layerReader has decoded, or is nil.
	extents *chunkExtents

	inquiry
	// verifier is nil until the verification has begun with the current target.
	verifier *verifier
	// resumedEnd is the length of the log at Resume.
	resumedEnd uint64
	// request is being answered, unless it is nil.
	request *Request
	// listedKeys are still to be requested whole.
	listedKeys [][]byte
	// filterLimit halves with each request that brings no chunk, so that one fits into a short connection.
	filterLimit int
	// needsPlain says that a compact chunk has not decoded. So a fault of the coder costs bytes, and neither a value nor the download.
	needsPlain bool
	// installation, if set, has been given every chunk.
	installation *store.Installation
}

func newDownload(fileSystem vfs.FS, directory string, destination *store.Store) *Download {
	return &Download{
		fs: destination.WrapFS(fileSystem), directory: directory, destination: destination, filterLimit: maxFilterWriters,
		files: make(map[int]vfs.File), contexts: make(map[int]*contextFile),
	}
}

// Start begins a download into destination.
func Start(fileSystem vfs.FS, directory string, destination *store.Store) (*Download, error) {
	if err := errors.Join(fileSystem.RemoveAll(directory), fileutil.MakeDirectory(fileSystem, directory)); err != nil {
		return nil, err
	}
	d := newDownload(fileSystem, directory, destination)
	d.reset()
	return d, nil
}

// StartVerification begins a download that only compares destination with a peer's state, and takes the keys that differ.
// The caller gives it only targets whose heads destination has merged.
func StartVerification(fileSystem vfs.FS, directory string, destination *store.Store) (*Download, error) {
	d, err := Start(fileSystem, directory, destination)
	if err == nil {
		d.progress.IsVerification = true
	}
	return d, err
}

// IsVerification reports whether d is a result of StartVerification.
func (d *Download) IsVerification() bool { return d.progress.IsVerification }

// reset forgets all chunks.
func (d *Download) reset() {
	d.discardInstallation()
	d.progress = progress{Format: Format, IsVerification: d.progress.IsVerification, Ranges: []keyRange{{}}, LastNumber: d.progress.LastNumber}
	d.progress.ChunksFile = d.allocateNumber()
	d.restartVerification()
}

func (d *Download) allocateNumber() int {
	d.progress.LastNumber++
	return d.progress.LastNumber
}

// Resume opens the download in directory. Its error matches fs.ErrNotExist if there is none, or if destination has lost the log that it began on.
// The caller removes the directory whenever destination's log has been rebuilt, which changes its positions.
func Resume(fileSystem vfs.FS, directory string, destination *store.Store) (*Download, error) {
	content, err := fileutil.ReadFile(destination.WrapFS(fileSystem), fileSystem.PathJoin(directory, progressFileName))
	if err != nil && !fileutil.IsUnreadable(err) {
		return nil, err
	}
	d := newDownload(fileSystem, directory, destination)
	if body, isIntact := cutDigest(content); !isIntact || json.Unmarshal(body, &d.progress) != nil || d.progress.Format != Format {
		return nil, fmt.Errorf("%w: the saved download is damaged or has another format", fs.ErrNotExist)
	}
	if !d.hasSavedLog() {
		return nil, fmt.Errorf("%w: the saved download belongs to another log", fs.ErrNotExist)
	}
	// A crash can come between the installation and the removal of the download.
	// A failed lookup keeps the chunks, like one while the node runs. The caller repeats IsObsolete.
	if isObsolete, _ := d.IsObsolete(); isObsolete {
		return nil, errors.Join(d.closeFiles(nil), fmt.Errorf("%w: the saved download is already merged", fs.ErrNotExist))
	}
	d.isSaved, d.resumedEnd = true, destination.View().End
	return d, nil
}

// IsObsolete reports whether the destination has merged all that the download's chunks could add.
func (d *Download) IsObsolete() (bool, error) {
	if d.progress.IsVerification {
		return false, nil
	}
	passes := d.progress.Passes
	if ranges := d.progress.Ranges; len(passes) > 0 && len(ranges) == 1 && ranges[0].Pass == d.getPass().Number {
		passes = passes[len(passes)-1:] // All keys are the current target's, whose installation need not merge an earlier one.
	}
	for _, p := range passes {
		if isMerged, err := d.destination.AreMerged(block.ListRefs(p.Target.Heads)); !isMerged {
			return false, err
		}
	}
	return len(d.progress.Passes) > 0, nil
}

func (d *Download) getPass() *pass { return d.progress.Passes[len(d.progress.Passes)-1] }

func (d *Download) findPass(number int) *pass {
	return d.progress.Passes[slices.IndexFunc(d.progress.Passes, func(p *pass) bool { return p.Number == number })]
}

// GetTarget returns the current target. Its BlockCount is 0 before the first one.
// A download is cheapest to continue with the same target, and otherwise with one that includes its heads.
func (d *Download) GetTarget() Target {
	if len(d.progress.Passes) == 0 {
		return Target{}
	}
	return d.getPass().Target
}

// GetSenderName returns the argument of the last SetSenderName.
func (d *Download) GetSenderName() string { return d.progress.SenderName }

// SetSenderName records the peer with which the download continues after a restart. The next Save makes name durable.
func (d *Download) SetSenderName(name string) {
	if name != d.progress.SenderName {
		d.progress.SenderName, d.isSaved = name, false
	}
}

// HasDivergentTargets reports whether the current target lacks part of an earlier one, whose finished ranges it must then replace.
func (d *Download) HasDivergentTargets() bool {
	return len(d.progress.Passes) > 0 && slices.Contains(slices.Collect(maps.Values(d.getPass().Contains)), false)
}

func (d *Download) setTarget(target *Target) error {
	if genesis := d.destination.View().Genesis; genesis != (block.Hash{}) && genesis != target.Genesis {
		return fmt.Errorf("%w: a snapshot has the genesis block %s", store.ErrForeignDataset, target.Genesis)
	}
	d.abandonStep()
	// The base may include blocks that a peer has sent and that are not yet durable.
	if err := d.destination.Sync(); err != nil {
		return err
	}
	p := &d.progress
	if len(p.Passes) > 0 && d.GetTarget().Digest == target.Digest {
		return nil
	}
	if p.IsVerification && d.hasKeys() {
		d.reset() // No difference brings its keys up to date.
	}
	if err := d.comparePurges(target); err != nil {
		return err
	}
	d.discardInstallation()
	p.HasEarlierTargets, p.HasVerifiedEarlierTarget = p.HasEarlierTargets || d.hasKeys(), p.IsVerified || len(p.VerifiedThrough) > 0
	next := &pass{Number: d.allocateNumber(), Target: *target, Contains: make(map[int]bool), ContextFile: d.allocateNumber(), BaseEnd: d.destination.View().End}
	if next.HasWholeContext = p.IsBaseUnsure; len(p.Passes) > 0 && (d.getPass().HasBase || len(p.Passes) > 1) {
		next.BaseEnd, next.Base = d.getPass().BaseEnd, d.getPass().Base
	}
	// A pass that no range refers to is of use only as the base of the next context.
	longest, contextEnd := -1, block.Writer(1)
	for i, earlier := range p.Passes {
		if earlier.getContextEnd() >= contextEnd {
			longest, contextEnd = i, earlier.getContextEnd()
		}
	}
	var kept []*pass
	for i, earlier := range p.Passes {
		if i == longest || slices.ContainsFunc(p.Ranges, func(r keyRange) bool { return r.Pass == earlier.Number }) {
			kept = append(kept, earlier)
		}
	}
	d.dropPartialKey()
	kept = append(kept, next)
	p.Passes, p.ListedThrough = kept, nil
	d.inquiry, d.verifier, d.listedKeys, d.isSaved = inquiry{}, nil, nil, false
	return nil
}

// comparePurges decides whether the download uses markers. A difference shows a purge only through its marker, so a receiver that may
// lack a purge whose marker the sender has collected takes none, and finds the purged keys by the verification. An empty one needs none.
func (d *Download) comparePurges(target *Target) error {
	p := &d.progress
	hasCollected, err := d.destination.CoversDots(target.Purges.Collected...)
	// The markers of a purge that only a false count covers are taken to be in the base.
	hasSkipped, skipError := d.destination.HasSkippedPurge(target.Purges.Claims)
	if err = errors.Join(err, skipError); err != nil || !p.OmitsMarkers && (!target.Purges.Exist() || hasCollected && !hasSkipped && d.destination.View().End > 0) {
		return err
	}
	if hasOtherPurges := !slices.Equal(target.Purges.Claims.ListDots(), d.GetTarget().Purges.Claims.ListDots()); hasOtherPurges || !p.OmitsMarkers {
		p.OmitsMarkers, p.IsUnproven = true, p.IsUnproven || d.hasKeys()
		d.restartVerification()
	}
	return nil
}

// hasKeys reports whether the download has stored a chunk of keys.
func (d *Download) hasKeys() bool { return len(d.progress.Layers) > 0 || d.progress.Partial.Size > 0 }

// abandonStep forgets a step that a connection has left unfinished.
func (d *Download) abandonStep() {
	if d.request != nil && d.request.Filter != nil {
		d.filterLimit = max(d.filterLimit/2, minFilterWriters)
	}
	d.request, d.onAnswer = nil, nil
}

// Add stores the next chunk, and reports whether it is the last one of its request. A target may come at any time.
func (d *Download) Add(chunk *Chunk) (isLast bool, err error) {
	switch request := d.request; {
	case chunk.Target != nil:
		return true, d.setTarget(chunk.Target)
	case chunk.coderError != nil:
		d.needsPlain, err = true, chunk.coderError
	case request == nil || request.IsContext != (chunk.context != nil) || request.IsDigests != (chunk.digests != nil):
		return false, errUnrequested
	case chunk.needsFilter && (d.getPass().NeedsFilter || len(request.Base) == 0):
		return false, errUnrequested
	case chunk.needsFilter:
		isLast, d.getPass().NeedsFilter = true, true
	case request.IsContext:
		isLast, err = d.addContext(chunk.context)
	case request.IsDigests, request.IsListing:
		isLast, err = d.addVerification(chunk)
	default:
		isLast, err = d.addKeys(chunk)
	}
	if err == nil {
		d.isSaved, d.request.Filter = false, nil
		d.progress.ReceivedBytes += int64(len(chunk.encoded))
	}
	if isLast || err != nil {
		d.request = nil
	}
	if err != nil {
		d.discardInstallation() // On a full disk it has failed too.
	}
	return isLast, err
}

func (d *Download) addContext(chunk *contextChunk) (isLast bool, err error) {
	p := d.getPass()
	if chunk.after != p.ContextThrough || chunk.through > d.request.ThroughWriter {
		return false, errUnrequested
	}
	file, err := d.openContext(p)
	if err == nil {
		err = file.append(chunk.entries)
	}
	if err != nil {
		return false, err
	}
	p.ContextCount, p.ContextThrough = file.count, chunk.through
	return chunk.through == d.request.ThroughWriter, nil
}

func (d *Download) addKeys(chunk *Chunk) (isLast bool, err error) {
	request, p := d.request, &d.progress
	isLast = !chunk.isPartial && bytes.Equal(chunk.Through, request.Through)
	isInside := isLast || chunk.isPartial && request.contains(chunk.Versions[len(chunk.Versions)-1].Key) || !chunk.isPartial && request.contains(chunk.Through)
	continuesKey := p.Partial.Size == 0 || len(chunk.Versions) > 0 && bytes.Equal(chunk.Versions[0].Key, p.Partial.Key) && chunk.Versions[0].Version.Compare(p.Partial.Version) > 0
	if !bytes.Equal(chunk.After, request.After) || !isInside || !continuesKey {
		d.dropPartialKey() // After a clone, two senders of one target may have different versions of the key.
		return false, errUnrequested
	}
	if request.Keys == nil {
		if err := d.checkDotlessVersions(chunk); err != nil {
			return false, err
		}
	}
	finished, err := d.appendChunk(chunk)
	if err != nil {
		return false, err
	}
	request.After = bytes.Clone(chunk.Through)
	switch {
	case chunk.isPartial:
	case request.Keys != nil:
		d.listedKeys, p.ListedThrough = slices.DeleteFunc(d.listedKeys, finished.contains), finished.Through
	default:
		d.finishInterval(finished)
	}
	d.mergeChunk(chunk)
	return isLast, nil
}

// finishInterval moves the start of a range to the current pass, and joins neighbours of one pass.
func (d *Download) finishInterval(finished Interval) {
	var ranges []keyRange
	add := func(next keyRange) {
		if last := len(ranges) - 1; last >= 0 && ranges[last].Pass == next.Pass {
			ranges[last].Through = next.Through
		} else {
			ranges = append(ranges, next)
		}
	}
	for _, r := range d.progress.Ranges {
		if bytes.Equal(r.After, finished.After) {
			add(keyRange{finished, d.getPass().Number})
			if bytes.Equal(r.Through, finished.Through) {
				continue
			}
			r.After = finished.Through
		}
		add(r)
	}
	d.progress.Ranges = ranges
}

// Size returns the total size of the chunks that the download has stored.
func (d *Download) Size() int64 { return d.progress.ReceivedBytes }

func (d *Download) getPath(number int) string {
	return d.fs.PathJoin(d.directory, fmt.Sprint("part-", number))
}

func (d *Download) openFile(number int) (file vfs.File, err error) {
	if file = d.files[number]; file == nil {
		if file, err = d.fs.OpenReadWrite(d.getPath(number), vfs.WriteCategoryUnspecified); err == nil {
			d.files[number], d.hasNewFile = file, true
		}
	}
	return file, err
}

func (d *Download) openContext(p *pass) (*contextFile, error) {
	if d.contexts[p.ContextFile] == nil {
		file, err := d.openFile(p.ContextFile)
		if err != nil {
			return nil, err
		}
		d.contexts[p.ContextFile] = &contextFile{file: file, count: p.ContextCount}
	}
	return d.contexts[p.ContextFile], nil
}

// Save makes the chunks so far durable, and then removes the files that the download no longer needs.
// A verification is not saved, since it starts again at the cost of one scan.
func (d *Download) Save() error {
	if d.isSaved || d.progress.IsVerification {
		return nil
	}
	d.progress.Log = identifyLog(d.destination.View())
	body, err := json.Marshal(&d.progress)
	numbers := []int{d.progress.ChunksFile}
	for _, p := range d.progress.Passes {
		numbers = append(numbers, p.ContextFile)
	}
	isNeeded := map[string]bool{progressFileName: true}
	for _, number := range numbers {
		isNeeded[d.fs.PathBase(d.getPath(number))] = true
		if file := d.files[number]; file != nil {
			err = errors.Join(err, file.SyncData())
		}
	}
	if err == nil && d.hasNewFile {
		err = fileutil.SyncDirectory(d.fs, d.directory)
	}
	if err == nil {
		err = fileutil.WriteFile(d.fs, d.fs.PathJoin(d.directory, progressFileName), appendDigest(body))
	}
	if err != nil {
		return err
	}
	d.isSaved, d.hasNewFile, d.hasDroppedChunks = true, false, false
	_ = d.closeFiles(numbers)          // Their content is not needed.
	names, _ := d.fs.List(d.directory) // The next save, or Discard, removes what this one misses.
	for _, name := range slices.Sorted(slices.Values(names)) {
		if !isNeeded[name] {
			_ = d.fs.Remove(d.fs.PathJoin(d.directory, name))
		}
	}
	return nil
}

func (d *Download) closeFiles(except []int) (err error) {
	for _, number := range slices.Sorted(maps.Keys(d.files)) {
		if !slices.Contains(except, number) {
			err = errors.Join(err, d.files[number].Close())
			delete(d.files, number)
			delete(d.contexts, number)
		}
	}
	return err
}

// Close saves the download for Resume.
func (d *Download) Close() error {
	d.discardInstallation()
	return errors.Join(d.Save(), d.closeFiles(nil))
}

// Discard deletes the download.
func (d *Download) Discard() error {
	d.discardInstallation()
	return errors.Join(d.closeFiles(nil), d.fs.RemoveAll(d.directory))
}
