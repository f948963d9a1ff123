package snapshot

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

// startInsideKey returns a saved download that ends within the versions of the only key of source.
func startInsideKey(t *testing.T, source, receiver *replica) (*Download, *sender) {
	t.Helper()
	values := rand.NewChaCha8([32]byte{})
	source.addConcurrentBlocks(rand.New(values), 16, func(int) block.Operation {
		value := make([]byte, 2*testChunkBytes)
		_, _ = values.Read(value)
		return block.Operation{Key: []byte("key"), Value: value}
	})
	d, s := receiver.startDownload(), source.openSender()
	c := s.connect(d)
	c.remainingChunks = 6
	if err := errors.Join(c.run(), d.Save()); !errors.Is(err, errDisconnected) || d.progress.Partial.Size == 0 {
		t.Fatalf("the download has %d bytes of a partial key and the error %v", d.progress.Partial.Size, err)
	}
	return d, s
}

func TestPowerLossAfterADiscardedPartialKey(t *testing.T) {
	t.Parallel()
	source, receiver := openFounder(t, "source"), openReplica(t, "receiver", vfs.NewCrashableMem())
	d, first := startInsideKey(t, source, receiver)
	expected := source.describe()
	source.writeRandom(rand.New(rand.NewPCG(1, 0)), 10, 5)
	requireNoError(t, source.Write(&store.Write{Author: "source", Operations: []store.Operation{{Key: []byte("a")}}}))
	requireNoError(t, source.openSender().connect(d).run())

	restarted := openReplica(t, "restarted", receiver.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))}))
	resumed, err := Resume(restarted.fs, downloadDirectory, restarted.Store)
	requireNoError(t, err)
	requireNoError(t, first.connect(resumed).run())
	restarted.install(resumed)
	requireEqualLines(t, "receiver", restarted.describe(), expected)
}

func TestInstalledDownloadWithAnEarlierTargetIsNotResumed(t *testing.T) {
	t.Parallel()
	first, second, receiver := openFounder(t, "first"), openReplica(t, "second", vfs.NewMem()), openReplica(t, "receiver", vfs.NewCrashableMem())
	second.pull(first)
	second.writeRandom(rand.New(rand.NewPCG(1, 0)), 10, 5)
	d, _ := startInsideKey(t, first, receiver)
	requireNoError(t, errors.Join(second.openSender().connect(d).run(), d.Save()))
	if isObsolete, err := d.IsObsolete(); isObsolete || err != nil {
		t.Fatalf("IsObsolete = %t, %v before the installation", isObsolete, err)
	}
	_, err := d.Install(t.Context())
	requireNoError(t, err)

	restarted := openReplica(t, "restarted", receiver.fs.CrashClone(vfs.CrashCloneCfg{}))
	if _, err := Resume(restarted.fs, downloadDirectory, restarted.Store); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("Resume = %v, expected fs.ErrNotExist", err)
	}
}

func TestDownloadIsResumedOnlyOnTheLogThatItBeganOn(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 0))
	source, receiver, other := openFounder(t, "source"), openReplica(t, "receiver", vfs.NewMem()), openReplica(t, "other", vfs.NewMem())
	other.pull(source)
	source.writeRandom(random, 10, 5)
	receiver.pull(source)
	source.writeRandom(random, 10, 5)
	d := receiver.startDownload()
	requireNoError(t, errors.Join(source.openSender().connect(d).run(), d.Save()))
	for _, subject := range []string{"a shorter log", "a longer log with other blocks"} {
		requireNoError(t, other.Sync())
		if _, err := Resume(receiver.fs, downloadDirectory, other.Store); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("Resume on %s = %v, expected fs.ErrNotExist", subject, err)
		}
		other.writeRandom(random, 10, 20)
	}
	receiver.writeRandom(random, 10, 5)
	requireNoError(t, receiver.Sync())
	_, err := Resume(receiver.fs, downloadDirectory, receiver.Store)
	requireNoError(t, err)
}

func TestPartialKeyContinuesAfterItsBlocksHaveMerged(t *testing.T) {
	t.Parallel()
	source, receiver := openFounder(t, "source"), openReplica(t, "receiver", vfs.NewMem())
	d, s := startInsideKey(t, source, receiver)
	// The hole makes the next request carry a filter, which covers every version.
	receiver.pull(source)
	receiver.pruneBelow(receiver.View().End)
	c := s.connect(d)
	c.isExclusive = true
	requireNoError(t, c.run())
	receiver.install(d)
	requireEqualLines(t, "receiver", receiver.describe(), source.describe())
}

func TestBadSectorInADownloadIsDamage(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"chunks", "context"} {
		relay, tablet := openFounder(t, "relay"), openReplica(t, "tablet", vfs.NewMem())
		relay.writeRandom(rand.New(rand.NewPCG(1, 0)), 20, 50)
		var badPath string
		disk := errorfs.Wrap(tablet.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Path == badPath && operation.Kind == errorfs.OpFileReadAt {
				return syscall.EIO
			}
			return nil
		}))
		d, err := Start(disk, downloadDirectory, tablet.Store)
		requireNoError(t, err)
		requireNoError(t, relay.openSender().connect(d).run())
		badPath = d.getPath(map[string]int{"chunks": d.progress.ChunksFile, "context": d.getPass().ContextFile}[name])
		if _, err := d.Install(t.Context()); !errors.Is(err, ErrDamaged) {
			t.Errorf("Install with unreadable %s gave %v, expected ErrDamaged", name, err)
		}
		requireNoError(t, d.Discard())
	}
}

func TestReadOutageDoesNotDamageADownload(t *testing.T) {
	t.Parallel()
	var isFailing atomic.Bool
	memory := vfs.NewMem()
	disk := errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && operation.Kind == errorfs.OpFileReadAt {
			return syscall.EIO
		}
		return nil
	}))
	relay, tablet := openFounder(t, "relay"), openReplicaThrough(t, "tablet", memory, disk)
	relay.writeRandom(rand.New(rand.NewPCG(1, 0)), 20, 50)
	d, err := Start(disk, downloadDirectory, tablet.Store)
	requireNoError(t, err)
	requireNoError(t, relay.openSender().connect(d).run())
	isFailing.Store(true)
	if _, err := d.Install(t.Context()); err == nil || errors.Is(err, ErrDamaged) {
		t.Errorf("Install in a read outage gave %v, expected an error other than ErrDamaged", err)
	}
	isFailing.Store(false)
	_, err = d.Install(t.Context())
	requireNoError(t, errors.Join(err, d.Discard()))
}

func TestBadSectorAtTheEndOfADownloadIsDamage(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"chunks", "context"} {
		relay, tablet := openFounder(t, "relay"), openReplica(t, "tablet", vfs.NewMem())
		relay.writeRandom(rand.New(rand.NewPCG(1, 0)), 20, 50)
		var d *Download
		// The kernel reads a page before it writes a part of it.
		d, err := Start(errorfs.Wrap(tablet.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			isTransfer := operation.Kind == errorfs.OpFileReadAt || operation.Kind == errorfs.OpFileWriteAt
			if isTransfer && (operation.Path == d.getPath(d.progress.ChunksFile)) == (name == "chunks") {
				return syscall.EIO
			}
			return nil
		})), downloadDirectory, tablet.Store)
		requireNoError(t, err)
		if err := relay.openSender().connect(d).run(); !errors.Is(err, ErrDamaged) {
			t.Errorf("an append to unreadable %s gave %v, expected ErrDamaged", name, err)
		}
		requireNoError(t, d.Discard())
	}
}
