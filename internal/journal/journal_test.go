package journal

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/pack"
)

const spareBytes = 1 << 20

var relay, otherRelay, tablet = Peer{"relay", true}, Peer{"other-relay", true}, Peer{"tablet", false}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openJournal(t *testing.T, fileSystem vfs.FS) *Journal {
	t.Helper()
	j, err := Open(fileSystem, "/data")
	requireNoError(t, err)
	return j
}

// chain builds the blocks of one device. refs is indexed by their number minus 1.
type chain struct {
	last block.Link
	refs []block.Ref
}

func (c *chain) buildPack(t *testing.T, writer block.Writer, blockCount, valueBytes int) *pack.Pack {
	t.Helper()
	var builder pack.Builder
	var encoder block.Encoder
	for range blockCount {
		value := make([]byte, valueBytes)
		_, _ = rand.NewChaCha8([32]byte(c.last.Hash)).Read(value)
		content := &block.Block{Time: 1, Author: []byte("device"), Dot: block.Dot{Writer: writer, Sequence: 1}, Operations: []block.Operation{{Key: []byte("key"), Value: value}}}
		if c.last.Dot.Writer == writer {
			content.Dot.Sequence += c.last.Dot.Sequence
		}
		hash, err := encoder.HashWithParents(content, []block.Link{c.last})
		requireNoError(t, err)
		builder.Add(hash, []block.Link{c.last}, content)
		c.last = block.Link{Hash: hash, Dot: content.Dot}
		c.refs = append(c.refs, c.last.Ref())
	}
	built, err := builder.Build()
	requireNoError(t, err)
	return built
}

func (c *chain) write(t *testing.T, j *Journal, writer block.Writer, blockCount, valueBytes int) *pack.Pack {
	t.Helper()
	p := c.buildPack(t, writer, blockCount, valueBytes)
	requireNoError(t, j.Reserve(p, spareBytes))
	j.Add(p)
	requireNoError(t, j.Sync())
	return p
}

// listCounts returns what a peer with the first number blocks answers to ListWriters.
func (c *chain) listCounts(j *Journal, peer Peer, number int) (counts []Count) {
	for _, writer := range j.ListWriters(peer, 4) {
		count := Count{Last: block.Dot{Writer: writer}}
		for _, ref := range c.refs[:number] {
			if ref.Dot.Writer == writer {
				count = MakeCount(ref)
			}
		}
		counts = append(counts, count)
	}
	return counts
}

// confirm exchanges counts until the list of writers is stable.
func (c *chain) confirm(t *testing.T, j *Journal, peer Peer, number int) {
	t.Helper()
	for previous := []block.Writer(nil); !slices.Equal(previous, j.ListWriters(peer, 4)); {
		previous = j.ListWriters(peer, 4)
		unverifiable, err := j.Confirm(peer, c.listCounts(j, peer, number))
		if err != nil || unverifiable != (Span{}) {
			t.Fatalf("Confirm returned %v, %v", unverifiable, err)
		}
	}
}

func listStored(t *testing.T, j *Journal, end uint64) (refs []block.Ref) {
	t.Helper()
	requireNoError(t, j.VisitPacks(end, func(p *pack.Pack) error {
		for i := range p.Len() {
			refs = append(refs, p.GetBlockLink(i).Ref())
		}
		return p.Decode()
	}))
	return refs
}

func requireStored(t *testing.T, j *Journal, expected []block.Ref) {
	t.Helper()
	if stored := listStored(t, j, 0); !slices.Equal(stored, expected) {
		t.Fatalf("the journal has %d blocks, expected %d:\n%v\n%v", len(stored), len(expected), stored, expected)
	}
}

func requireCounts(t *testing.T, j *Journal, unreplicatedCount, unrelayedCount uint64) {
	t.Helper()
	if progress := j.GetProgress(); progress.UnreplicatedCount != unreplicatedCount || progress.UnrelayedCount != unrelayedCount {
		t.Fatalf("the progress is %+v, expected %d unreplicated and %d unrelayed blocks", progress, unreplicatedCount, unrelayedCount)
	}
}

// Each operation fails in turn, once or from then on, and the power fails before each.
func TestEachFailedOperationAndPowerLossKeepsTheSyncedBlocks(t *testing.T) {
	for _, isLasting := range []bool{false, true} {
		for failedIndex := 0; runWithFailure(t, failedIndex, isLasting); {
			failedIndex++
		}
	}
}

// runWithFailure reports whether its three runs have reached the operation failedIndex.
func runWithFailure(t *testing.T, failedIndex int, isLasting bool) (hasFailed bool) {
	random, memory := rand.New(rand.NewPCG(uint64(failedIndex), 0)), vfs.NewCrashableMem()
	var c chain
	var operationCount, syncedCount, trimmedCount, maxConfirmed int
	checkImage := func() {
		j := openJournal(t, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(3) * 50, RNG: random}))
		stored := listStored(t, j, 0)
		for _, ref := range c.refs[min(trimmedCount, syncedCount):syncedCount] {
			if !slices.Contains(stored, ref) {
				t.Fatalf("failure %d, operation %d: block %s is lost", failedIndex, operationCount, ref.Dot)
			}
		}
		if progress := j.GetProgress(); progress.PeerNumber > uint64(maxConfirmed) || j.GetLoss() != (Loss{}) {
			t.Fatalf("failure %d, operation %d: the progress is %+v, and peers have %d blocks", failedIndex, operationCount, progress, maxConfirmed)
		}
	}
	fileSystem := errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsRead {
			return nil
		}
		if operationCount++; operationCount > failedIndex && (operationCount <= failedIndex+8 || failedIndex == 0) {
			checkImage()
		}
		if operationCount == failedIndex+1 || isLasting && operationCount > failedIndex {
			hasFailed = true
			return syscall.ENOSPC
		}
		return nil
	}))
	for writer := range block.Writer(3) {
		j := openJournal(t, fileSystem)
		for step := range 4 {
			previous := c
			if p := c.buildPack(t, writer+1, 2, 1500); j.Reserve(p, spareBytes) != nil {
				c = previous
			} else if j.Add(p); j.Sync() == nil {
				syncedCount = len(c.refs)
			} else {
				c.refs = c.refs[:syncedCount] // The process ends before it has stored p.
				break
			}
			if step == 1 && writer == 1 {
				maxConfirmed, trimmedCount = syncedCount, syncedCount
				_, _ = j.Confirm(relay, c.listCounts(j, relay, syncedCount))
				_ = j.Erase(j.GetProgress().RelayNumber)
			}
		}
		if writer == 1 && j.RemoveHolders(func(string) bool { return true }) == nil {
			maxConfirmed = 0
		}
		if writer == 0 {
			_ = j.Close()
		}
		checkImage()
	}
	return hasFailed
}

func TestOneFailedAppendIsRepeatedInANewSegment(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpFileWriteAt, errorfs.OpFileSyncData} {
		isFailing, memory := false, vfs.NewCrashableMem()
		j := openJournal(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if isFailing && op.Kind == kind && strings.HasSuffix(op.Path, "1"+segmentSuffix) {
				return syscall.EIO
			}
			return nil
		})))
		var c chain
		c.write(t, j, 1, 1, 10)
		isFailing = true
		c.write(t, j, 1, 1, 10)
		requireStored(t, openJournal(t, memory.CrashClone(vfs.CrashCloneCfg{})), c.refs)
	}
}

// badPageFS fails the reads that include the page at offset of the file path, until the file is replaced.
type badPageFS struct {
	vfs.FS
	path    string
	offsets []int64
}

type badPageFile struct {
	vfs.File
	offsets []int64
}

func (f *badPageFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	if err != nil || path != f.path {
		return file, err
	}
	return badPageFile{file, f.offsets}, nil
}

func (f *badPageFS) Rename(oldPath, newPath string) error {
	if newPath == f.path {
		f.offsets = nil
	}
	return f.FS.Rename(oldPath, newPath)
}

func (f badPageFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if slices.ContainsFunc(f.offsets, func(bad int64) bool { return offset < bad+fileutil.PageBytes && bad < offset+int64(len(buffer)) }) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buffer, offset)
}

func listFiles(t *testing.T, fileSystem vfs.FS, directories ...string) (paths []string) {
	t.Helper()
	for _, directory := range directories {
		names, err := fileSystem.List(directory)
		requireNoError(t, err)
		for _, name := range slices.Sorted(slices.Values(names)) {
			paths = append(paths, directory+"/"+name)
		}
	}
	return paths
}

func changeFile(t *testing.T, fileSystem vfs.FS, path string, change func(content []byte) []byte) {
	t.Helper()
	content, err := fileutil.ReadFile(fileSystem, path)
	requireNoError(t, err)
	requireNoError(t, fileutil.WriteFile(fileSystem, path, change(content)))
}

func TestDamageToEachPageIsSurvivedAndRepaired(t *testing.T) {
	for _, isClosed := range []bool{false, true} {
		memory := vfs.NewCrashableMem()
		j := openJournal(t, memory)
		var c chain
		for step := range 12 {
			c.write(t, j, block.Writer(1+step/5), 2, 1200)
		}
		if isClosed {
			requireNoError(t, j.Close())
		}
		for _, path := range listFiles(t, memory, "/data/journal", "/data/control") {
			info, err := memory.Stat(path)
			requireNoError(t, err)
			for offset := int64(0); offset < info.Size(); offset += fileutil.PageBytes {
				for _, damage := range []string{"garbage", "unreadable", "truncated"} {
					image := &badPageFS{FS: memory.CrashClone(vfs.CrashCloneCfg{}), path: path}
					switch damage {
					case "garbage":
						changeFile(t, image, path, func(content []byte) []byte {
							copy(content[offset:], bytes.Repeat([]byte(frameMagic), fileutil.PageBytes/len(frameMagic)))
							return content
						})
					case "truncated":
						changeFile(t, image, path, func(content []byte) []byte { return content[:max(offset, info.Size()/2)] })
					default:
						image.offsets = []int64{offset}
					}
					damaged := openJournal(t, image)
					requireNoError(t, damaged.Check(t.Context()))
					// After the repair, the loss of every first half costs nothing either.
					for _, other := range listFiles(t, image, "/data/journal") {
						changeFile(t, image, other, func(content []byte) []byte { clear(content[:len(content)/2]); return content })
					}
					damaged = openJournal(t, image)
					requireStored(t, damaged, c.refs)
					if requireCounts(t, damaged, 24, 24); damaged.GetLoss() != (Loss{}) || damaged.ListMissing(0) != nil {
						t.Fatalf("%s page at %d of %s: the loss is %+v, and %v is missing", damage, offset, path, damaged.GetLoss(), damaged.ListMissing(0))
					}
				}
			}
		}
	}
}

func TestBlocksWithoutACopyAreMissingUntilARestore(t *testing.T) {
	for _, damage := range []string{"removed", "zeroed", "unreadable"} {
		image := &badPageFS{FS: vfs.NewMem()}
		var c chain
		var packs []*pack.Pack
		for writer := range block.Writer(3) {
			j := openJournal(t, image)
			packs = append(packs, c.buildPack(t, writer+1, 3, 10))
			j.Add(packs[writer])
			requireNoError(t, j.Close())
		}
		switch image.path = listFiles(t, image, "/data/journal")[1]; damage {
		case "removed":
			requireNoError(t, image.Remove(image.path))
		case "zeroed":
			changeFile(t, image, image.path, func(content []byte) []byte { clear(content); return content })
		default:
			image.offsets = []int64{0, fileutil.PageBytes}
		}
		j := openJournal(t, image)
		requireStored(t, j, slices.Concat(c.refs[:3], c.refs[6:]))
		if missing := j.ListMissing(4); !slices.Equal(missing, []Span{{2, 2, 3}}) {
			t.Fatalf("%s: ListMissing returned %v", damage, missing)
		}
		if image.offsets = nil; damage != "unreadable" {
			requireNoError(t, j.Restore(packs[1:2]))
		}
		requireNoError(t, j.Check(t.Context()))
		requireStored(t, j, c.refs)
		requireStored(t, openJournal(t, image), c.refs)
	}
}

func TestLostRecordIsReportedAndDerivedFromTheSegments(t *testing.T) {
	memory := vfs.NewMem()
	j := openJournal(t, memory)
	var c chain
	c.write(t, j, 2, 3, 10)
	c.write(t, j, 1, 3, 10)
	c.confirm(t, j, tablet, 4)
	requireNoError(t, j.Close())
	for _, path := range []string{"/data/control/journal.0", "/data/control/journal.1"} {
		changeFile(t, memory, path, func(content []byte) []byte { clear(content); return content })
	}
	j = openJournal(t, memory)
	requireStored(t, j, c.refs)
	if requireCounts(t, j, 2, 6); openJournal(t, memory).GetLoss().LostCount == 0 {
		t.Fatal("no loss is reported")
	}
	requireNoError(t, j.ClearLoss())
	if loss := openJournal(t, memory).GetLoss(); loss != (Loss{}) {
		t.Fatalf("the loss is %+v after ClearLoss", loss)
	}
}

// The counts equal those of a model in which peers gain and lose blocks, across restarts and removals.
func TestCountsFollowTheLatestConfirmations(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random, memory := rand.New(rand.NewPCG(seed, 0)), vfs.NewMem()
			j, writer, peers, held := openJournal(t, memory), block.Writer(1), []Peer{relay, otherRelay, tablet}, make(map[Peer]int)
			var c chain
			var packs []*pack.Pack
			for range 150 {
				peer := peers[random.IntN(len(peers))]
				switch action := random.IntN(10); {
				case action < 4:
					packs = append(packs, c.write(t, j, writer, 1+random.IntN(3), 10))
				case action < 6:
					j, writer = openJournal(t, memory), writer+1
				case action < 8:
					held[peer] = len(c.refs) - random.IntN(min(len(c.refs), 4)+1)
				case action < 9:
					requireNoError(t, j.Trim(j.GetProgress().RelayNumber))
				case random.IntN(3) == 0:
					held[peer] = 0
				}
				for range 3 {
					for _, peer := range peers {
						c.confirm(t, j, peer, held[peer])
					}
					// A count needs a hash, so a store returns the blocks that are unconfirmed again.
					for _, span := range j.ListMissing(j.GetProgress().RelayNumber) {
						requireNoError(t, j.Restore(slices.DeleteFunc(slices.Clone(packs), func(p *pack.Pack) bool { return !span.Contains(getLastRef(p).Dot) })))
					}
				}
				// A peer that is behind every kept run counts as having no block.
				getHeld := func(peer Peer) int {
					if runs := j.ListRuns(); len(runs) > 0 && uint64(held[peer]) <= runs[0].Base {
						return 0
					}
					return held[peer]
				}
				relayed := max(getHeld(relay), getHeld(otherRelay))
				if progress := j.GetProgress(); progress.RelayNumber > uint64(relayed) || relayed >= getHeld(tablet) && progress.RelayNumber != uint64(relayed) {
					t.Fatalf("the progress is %+v, and the peers have %v", progress, held)
				}
				requireCounts(t, j, uint64(len(c.refs)-max(relayed, getHeld(tablet))), j.GetProgress().UnrelayedCount)
			}
		})
	}
}

func TestCountOfACloneConfirmsNothingUntilTheCarriersAreConfirmed(t *testing.T) {
	for _, cloneCount := range []int{1, 3, 5} {
		memory := vfs.NewMem()
		j := openJournal(t, memory)
		var c chain
		c.write(t, j, 1, 2, 10)
		c.confirm(t, j, relay, 2)
		clone := chain{c.last, slices.Clone(c.refs)}
		clone.buildPack(t, 1, cloneCount, 11)
		c.write(t, j, 1, 3, 10)
		c.write(t, j, 2, 1, 10)
		counts := []Count{MakeCount(clone.last.Ref()), MakeCount(c.last.Ref())}
		if unverifiable, err := j.Confirm(relay, counts); err != nil || unverifiable != (Span{1, 3, 5}) {
			t.Fatalf("Confirm returned %v, %v", unverifiable, err)
		}
		requireCounts(t, j, 4, 4)
		c.write(t, j, 2, 3, 10)
		requireNoError(t, j.MarkCarried(1))
		j = openJournal(t, memory)
		for _, number := range []int{6, 9} {
			c.confirm(t, j, relay, number)
			requireCounts(t, j, uint64(9-number), uint64(9-number))
			if isConfirmed, _ := j.IsConfirmed(c.refs[3].Dot, true); isConfirmed != (number == 9) {
				t.Fatalf("IsConfirmed is %t for a carried block when the relay has %d blocks", isConfirmed, number)
			}
		}
	}
}

func TestCountOfARemovedBlockConfirmsNothingNew(t *testing.T) {
	j := openJournal(t, vfs.NewMem())
	var c chain
	c.write(t, j, 1, 5, 10)
	c.confirm(t, j, relay, 5)
	requireNoError(t, j.Erase(5))
	j = openJournal(t, j.fileSystem)
	c.confirm(t, j, otherRelay, 3)
	requireNoError(t, j.RemoveHolders(func(name string) bool { return name == relay.Name }))
	requireCounts(t, j, 5, 5)
	c.confirm(t, j, otherRelay, 5)
	requireCounts(t, j, 0, 0)
}

func TestLoweredConfirmationSurvivesADiskThatRefusesEveryWrite(t *testing.T) {
	isFull, memory := false, vfs.NewCrashableMem()
	j := openJournal(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isFull && (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt) {
			return syscall.ENOSPC
		}
		return nil
	})))
	var c chain
	c.write(t, j, 1, 3, 10)
	c.confirm(t, j, relay, 3)
	requireNoError(t, j.Erase(3))
	isFull = true
	if _, err := j.Confirm(relay, c.listCounts(j, relay, 0)); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("Confirm returned %v", err)
	}
	requireCounts(t, j, 3, 3)
	requireCounts(t, openJournal(t, memory.CrashClone(vfs.CrashCloneCfg{})), 3, 3)
}

func TestEraseLeavesNoConfirmedBlockInAnyFile(t *testing.T) {
	memory := vfs.NewMem()
	j := openJournal(t, memory)
	var c chain
	for range 20 {
		c.write(t, j, 1, 1, 1000)
	}
	for _, number := range []int{3, 18, 20} {
		c.confirm(t, j, relay, number)
		requireNoError(t, j.Erase(uint64(number)))
		requireStored(t, openJournal(t, memory), c.refs[number:])
		for _, path := range listFiles(t, memory, "/data/journal") {
			file, err := memory.Open(path)
			requireNoError(t, err)
			content, err := io.ReadAll(file)
			if requireNoError(t, err); bytes.Contains(content, c.refs[number-2].ID[:]) {
				t.Fatalf("%s has block %d after its erasure", path, number-1)
			}
		}
	}
}

func TestBackupHasTheBlocksAndConfirmations(t *testing.T) {
	memory := vfs.NewMem()
	j := openJournal(t, memory)
	var c chain
	c.write(t, j, 1, 3, 10)
	c.confirm(t, j, tablet, 2)
	requireNoError(t, j.LinkFiles("/backup"))
	c.write(t, j, 2, 1, 10)
	restored, err := Open(memory, "/backup")
	requireNoError(t, err)
	requireStored(t, restored, c.refs[:3])
	requireCounts(t, restored, 1, 3)
}

// smallDisk reports availableBytes, and counts the files that are created.
type smallDisk struct {
	vfs.FS
	availableBytes uint64
	createdCount   int
}

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: d.availableBytes}, nil
}

func (d *smallDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	d.createdCount++
	return d.FS.Create(name, category)
}

func TestPendingBlocksThatDoNotFitTakeNoSpaceAndGoOnceConfirmed(t *testing.T) {
	disk, c := &smallDisk{FS: vfs.NewMem(), availableBytes: 10_000}, &chain{}
	j := openJournal(t, disk)
	j.Add(c.buildPack(t, 1<<40, 10, 10_000))
	disk.createdCount = 0
	if err := j.Sync(); !errors.Is(err, syscall.ENOSPC) || disk.createdCount > 0 {
		t.Fatalf("Sync = %v after %d new files, expected ENOSPC and none", err, disk.createdCount)
	}
	requireNoError(t, errors.Join(j.Trim(10), j.Sync()))
}
