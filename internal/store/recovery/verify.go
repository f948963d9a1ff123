package recovery

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/index"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/frontier"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/state"
)

// maxListedProblems limits Verification.Problems.
const maxListedProblems = 100

// ErrOutOfDescriptors replaces ErrDamaged for a file that the process could not open.
var ErrOutOfDescriptors = fmt.Errorf("%w: raise the open file limit of the process, or close API connections", syscall.EMFILE)

// Verification is the result of Verify.
type Verification struct {
	BlockCount, KeyCount, DamagedCount, ProblemCount uint64
	Problems                                         []string
	isOutOfDescriptors                               bool
}

// VerifySource is a store at one view. Later commits and prunes may run during Verify.
type VerifySource struct {
	Log   *mergelog.Reader
	State *state.DB
	Index *index.DB
	// End, Heads and History are those of the view.
	End     uint64
	Heads   []frontier.Head
	History frontier.History
	// IsInHole uses the latest holes, durable or not.
	IsInHole func(position uint64) bool
	// IsCollected reports whether the marker of a purge after position may be gone, by the latest commit.
	IsCollected  func(position uint64) bool
	FindPosition func(id block.ID, minPosition uint64) (position uint64, found bool, err error)
	NewScanner   func(prefix, startAfter []byte) (*state.Scanner, error)
	// Fills are those of the view. IsFilled uses the latest ones, durable or not.
	Fills              frontier.Fills
	IsFilled           func(position uint64) bool
	ReadFilledPack     func(position uint64, level mergelog.DecodeLevel) (*mergelog.Pack, error)
	FindStoredPosition func(id block.ID) (position uint64, found bool, err error)
}

type verifier struct {
	Verification
	source  VerifySource
	encoder block.Encoder
	// heads are the heads of the log so far, or nil after a pack that could not be read.
	heads *roaring64.Bitmap
}

// Verify checks the log and the fills as of the call, and the index against it. Each check stays true under later commits.
func Verify(ctx context.Context, source VerifySource) (Verification, error) {
	v, horizon := &verifier{source: source}, source.History.Horizon
	// Links into holes have no positions, so the heads can be followed only from the last hole on.
	for position := uint64(0); position < horizon.End && ctx.Err() == nil; {
		position = v.checkPackAt(position)
	}
	v.heads = roaring64.New()
	for _, head := range horizon.Heads {
		v.heads.Add(head.Position)
	}
	for position := horizon.End; position < v.source.End && ctx.Err() == nil; {
		position = v.checkPackAt(position)
	}
	if v.heads != nil && ctx.Err() == nil {
		v.AddProblem(v.checkHeads())
	}
	for _, fill := range source.Fills {
		v.checkFill(ctx, fill)
	}
	v.AddProblem(v.checkState(ctx))
	for prefix := keyspace.Checkpoint[0]; prefix <= keyspace.Value && ctx.Err() == nil; prefix++ {
		if err := source.Index.Visit([]byte{prefix}, func(_, _ []byte) error { return ctx.Err() }); err != nil && ctx.Err() == nil {
			v.AddProblem(fmt.Errorf("read the index: %w", err))
		}
	}
	if err := source.Index.CheckTables(ctx); ctx.Err() == nil {
		v.AddProblem(err)
	}
	if v.isOutOfDescriptors {
		return Verification{}, ErrOutOfDescriptors
	}
	return v.Verification, context.Cause(ctx)
}

// AddProblem records err, unless it is nil.
func (v *Verification) AddProblem(err error) {
	if err == nil {
		return
	}
	v.isOutOfDescriptors = v.isOutOfDescriptors || fileutil.IsOutOfDescriptors(err)
	v.ProblemCount++
	if len(v.Problems) < maxListedProblems {
		v.Problems = append(v.Problems, index.OmitDetailCarrier(err).Error())
	}
}

func (v *verifier) checkHeads() error {
	if !slices.EqualFunc(v.heads.ToArray(), v.source.Heads, func(position uint64, head frontier.Head) bool { return position == head.Position }) {
		return errors.New("the recorded heads are not the blocks without a child")
	}
	return nil
}

// checkPackAt returns the position after the pack.
func (v *verifier) checkPackAt(position uint64) uint64 {
	source, _, err := v.source.Log.ReadUncached(position, mergelog.DecodeValues)
	if err != nil {
		v.heads = nil
		if unreadable, found := mergelog.FindUnreadable(err); found && v.source.IsInHole(position) {
			return unreadable.End
		}
		v.AddProblem(err)
		if damage, isDamage := errors.AsType[*mergelog.DamageError](err); isDamage {
			v.DamagedCount += damage.Positions.End - position
			return damage.Positions.End
		}
		return v.source.End
	}
	end := min(source.Range().End, v.source.End)
	recomputed := *source.Pack
	recomputed.Table = slices.Clone(source.Table)
	if err := checkHashes(&recomputed, source.Hashes(), &v.encoder); err != nil {
		v.AddProblem(v.source.Log.ReportDamage(source.Range(), err))
		v.DamagedCount += end - position
	}
	for i, hash := range source.Table {
		v.AddProblem(v.checkPosition(hash, source.GetPosition(uint16(i))))
	}
	for ; position < end; position++ {
		index := int(position - source.First)
		v.BlockCount++
		if v.heads != nil {
			for _, parent := range source.Parents(index) {
				v.heads.Remove(source.GetPosition(parent))
			}
			v.heads.Add(position)
		}
		content := &source.Blocks[index]
		v.AddProblem(v.checkContext(source.GetBlockLink(index)))
		for i := range content.Operations {
			written := state.Entry{
				Version: content.GetVersion(i, &source.Hashes()[index]), Dot: content.Dot, Position: position, Operation: uint16(i),
				Deleted: content.Operations[i].Deleted, Purged: content.Operations[i].Purged,
			}
			if content.IsCarrier() {
				written.Origin = content.Origin.Dot
			}
			if err := v.checkOperation(content, written); err != nil {
				v.AddProblem(fmt.Errorf("key %.64q of block %s: %w", content.Operations[i].Key, source.Hashes()[index], err))
			}
		}
	}
	return end
}

// checkFill ends at the first problem. A fill that has been removed since the view has none.
func (v *verifier) checkFill(ctx context.Context, fill frontier.Fill) {
	for position := fill.Positions.First; position < fill.Positions.End && ctx.Err() == nil; {
		end, err := v.checkFilledPack(position)
		if !v.source.IsFilled(position) {
			return
		}
		if err != nil {
			v.AddProblem(fmt.Errorf("the filled blocks of log positions %d to %d: %w", fill.Hole.First, fill.Hole.End-1, err))
			return
		}
		v.BlockCount, position = v.BlockCount+end-position, end
	}
}

// checkFilledPack returns the position after the pack. It omits the state, which a state merge has brought without these blocks.
func (v *verifier) checkFilledPack(position uint64) (end uint64, err error) {
	source, err := v.source.ReadFilledPack(position, mergelog.DecodeValues)
	if err != nil {
		return 0, err
	}
	hashes := slices.Clone(source.Hashes())
	if err := checkHashes(source.Pack, hashes, &v.encoder); err != nil {
		return 0, err
	}
	for _, hash := range hashes {
		if _, found, err := v.source.FindStoredPosition(hash.ID()); !found || err != nil {
			return 0, cmp.Or(err, fmt.Errorf("the index does not have block %s", hash))
		}
	}
	return source.Range().End, nil
}

func checkHashes(p *pack.Pack, expected []block.Hash, encoder *block.Encoder) error {
	if err := p.ComputeHashes(encoder); err != nil || slices.Equal(p.Hashes(), expected) {
		return err
	}
	return errors.New("the blocks do not match their recorded hashes")
}

func (v *verifier) checkPosition(hash block.Hash, expected uint64) error {
	position, found, err := v.source.FindPosition(hash.ID(), 0)
	if err != nil || found && position == expected {
		return err
	}
	// A link to a block that was already in a hole has position 0.
	if v.source.IsInHole(expected) || expected == 0 && len(v.source.History.Holes) > 0 {
		return nil
	}
	return fmt.Errorf("the index does not have block %s at log position %d", hash, expected)
}

func (v *verifier) checkContext(link block.Link) error {
	if link.Dot.IsLegacy() {
		return nil
	}
	entry, err := v.source.State.FindContextEntry(link.Dot.Writer)
	if err != nil || entry.Covers(link.Dot) {
		return err
	}
	return fmt.Errorf("the context does not count block %s with the dot %s", link.Hash, link.Dot)
}

func (v *verifier) checkOperation(content *block.Block, written state.Entry) error {
	operation := &content.Operations[written.Operation]
	live, err := v.source.State.FindStoredEntries(operation.Key)
	if err != nil {
		return err
	}
	isAbsent := len(live) == 0 || live[0].Version.Compare(written.Version) < 0 && live[0].Version.Time != block.MaxTime
	// The marker that made a carried version obsolete may have been collected before the carrier merged.
	if isAbsent && !content.IsCarrier() && !v.source.IsCollected(written.Position) {
		outcomes, err := v.source.State.ReadCarryOutcomes(content, written.Position)
		if err != nil || outcomes.Get(int(written.Operation)) != state.OutcomeObsolete {
			return cmp.Or(err, errors.New("the state has neither this version nor a later version or marker"))
		}
	}
	for _, entry := range live {
		// A version that arrives after its name is stored until the next digest scan.
		if entry.Position < written.Position && slices.Contains(operation.Supersedes, entry.Version) {
			return fmt.Errorf("the state has the superseded version %s", entry.Version)
		}
		if entry.Version != written.Version || entry.IsInstalled() {
			continue
		}
		// A carrier and its original write the same version, and the later one replaces the entry.
		isRepeated := entry.Dot != written.Dot && (content.IsCarrier() || entry.Position > written.Position && !entry.Dot.IsLegacy())
		// The migration removes a dot that two blocks had.
		if entry.Dot.IsLegacy() {
			entry.Dot = written.Dot
		}
		if entry != written && !isRepeated {
			return fmt.Errorf("the state has the entry %+v, expected %+v", entry, written)
		}
		copied, err := v.source.Index.Get(keyspace.AppendVersionKey(nil, keyspace.Value, operation.Key, entry.Version))
		if stored := state.DecodeContent(copied); copied != nil && (!bytes.Equal(stored.Author, content.Author) || !bytes.Equal(stored.Value, operation.Value)) {
			// The merge skips a carrier whose content differs from that of the live version.
			outcomes, err := v.source.State.ReadCarryOutcomes(content, written.Position)
			if err != nil || outcomes.Get(int(written.Operation)) != state.OutcomeObsolete {
				return cmp.Or(err, errors.New("the index has another value"))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkState counts the keys, and reads the values that the log no longer has.
func (v *verifier) checkState(ctx context.Context) error {
	scanner, err := v.source.NewScanner(nil, nil)
	if err != nil {
		return err
	}
	defer scanner.Close()
	for ctx.Err() == nil {
		key, live, err := scanner.Next()
		if key == nil || err != nil {
			return err
		}
		v.KeyCount++
		for _, entry := range slices.Backward(live) {
			if !entry.IsInstalled() && !v.source.History.IsInHole(entry.Position) {
				continue
			}
			if _, err := scanner.ReadContent(entry); err != nil {
				v.AddProblem(fmt.Errorf("version %s of key %.64q has no value: %w", entry.Version, key, err))
			}
		}
	}
	return nil
}
