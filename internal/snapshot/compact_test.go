package snapshot

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/workload"
)

const (
	orderChunkBytes                     = 16 << 10
	initialOrderCount, missedOrderCount = 1000, 2000
)

// orderFleet is a relay with a history of orders, whose tablets stopped after the first awayEnd blocks.
type orderFleet struct {
	relay   *replica
	awayEnd uint64
}

func newOrderFleet(t *testing.T) *orderFleet {
	opened, err := store.Open(store.Options{FS: vfs.NewMem(), Directory: "data", Manual: true})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, opened.Close()) })
	f := &orderFleet{relay: &replica{Store: opened, t: t, name: "relay"}}
	requireNoError(t, f.relay.Write(&store.Write{Author: "relay"}))
	writes := slices.Collect(workload.GenerateOrders(1, initialOrderCount+missedOrderCount, initialOrderCount))
	for index, write := range writes {
		if index == initialOrderCount {
			f.awayEnd = f.relay.View().End
		}
		operation := store.Operation{Key: []byte(write.Key), Value: write.Value, Deleted: write.IsDelete}
		requireNoError(t, f.relay.Write(&store.Write{Author: "relay", Now: time.UnixMilli(write.UnixMilliseconds), Operations: []store.Operation{operation}}))
	}
	return f
}

func (f *orderFleet) openSender() *sender {
	s := f.relay.openSender()
	s.chunkBytes = orderChunkBytes
	return s
}

func (f *orderFleet) openTablet(end uint64) *replica {
	tablet := openReplica(f.relay.t, "tablet", vfs.NewMem())
	tablet.pullRange(f.relay, store.Range{End: end})
	return tablet
}

// catchUp returns the bytes that tablet receives. It requires the state that the relay's blocks give.
func (f *orderFleet) catchUp(s *sender, tablet *replica, isCompact bool) (byteCount int) {
	tablet.t.Helper()
	c := s.connect(tablet.startDownload())
	c.isExclusive, c.isPlain, c.onChunk = true, !isCompact, func(chunk *Chunk) error {
		byteCount += len(chunk.encoded)
		return nil
	}
	requireNoError(tablet.t, c.run())
	tablet.install(c.download)
	requireEqualLines(tablet.t, "the tablet", tablet.listVersions(), f.relay.listVersions())
	return byteCount
}

func TestCompactChunksSaveBytes(t *testing.T) {
	t.Parallel()
	f := newOrderFleet(t)
	s := f.openSender()
	for _, end := range []uint64{0, f.awayEnd} {
		if plain, compact := f.catchUp(s, f.openTablet(end), false), f.catchUp(s, f.openTablet(end), true); float64(compact) > 0.65*float64(plain) {
			t.Errorf("after %d blocks: %d bytes, expected at most 0.65 of the plain %d", end, compact, plain)
		}
	}
}

func TestDownloadResumesAfterRestartsInEitherEncoding(t *testing.T) {
	t.Parallel()
	f, random := newOrderFleet(t), rand.New(rand.NewPCG(1, 0))
	tablet, s := f.openTablet(f.awayEnd), f.openSender()
	d := tablet.startDownload()
	for {
		c := s.connect(d)
		c.isExclusive, c.isPlain, c.remainingChunks = true, random.IntN(4) == 0, 3
		err := c.run()
		if err == nil {
			break
		}
		if !errors.Is(err, errDisconnected) {
			t.Fatal(err)
		}
		requireNoError(t, d.Close())
		d, err = Resume(tablet.fs, downloadDirectory, tablet.Store)
		requireNoError(t, err)
	}
	tablet.install(d)
	requireEqualLines(t, "the tablet", tablet.describe(), f.relay.describe())
}

func TestOtherValuesKeepPlainChunks(t *testing.T) {
	t.Parallel()
	random := rand.NewChaCha8([32]byte{})
	for _, isJSON := range []bool{false, true} {
		plain, compact := chunkBuilder{}, chunkBuilder{isCompact: true}
		for index := range 100 {
			value := make([]byte, 1000)
			if _, _ = random.Read(value[1:]); isJSON {
				value = fmt.Appendf(nil, `{"id":%d,"photo":%q}`, index, base64.StdEncoding.EncodeToString(value))
			}
			version := store.SnapshotVersion{Key: []byte(workload.FormatKey(0)), Content: &store.Content{Value: value}}
			version.Version.Time = uint64(1 + index)
			plain.addVersion(version)
			compact.addVersion(version)
		}
		if !bytes.Equal(compact.encode(), plain.encode()) || !compact.isFull(plain.computeSize()) {
			t.Errorf("isJSON %v: random values do not have the encoding and the size limit of a plain chunk", isJSON)
		}
	}
}

func TestCoderFaultFallsBackToPlainChunks(t *testing.T) {
	t.Parallel()
	f := newOrderFleet(t)
	tablet, s := f.openTablet(0), f.openSender()
	d, compactCount := tablet.startDownload(), 0
	connect := func() error {
		c := s.connect(d)
		c.onChunk = func(chunk *Chunk) error {
			body, _ := cutDigest(bytes.Clone(chunk.encoded))
			if body[1] != kindCompactKeys {
				return nil
			}
			// A wrong checksum under a correct digest is what a coder that changes a value produces.
			compactCount++
			names := chunkBuilder{}
			for _, version := range chunk.Versions {
				names.addNames(version)
			}
			body[len(body)-len(names.appendNameColumns(nil))-1] ^= 1
			faulty, err := DecodeChunk(appendDigest(body))
			requireNoError(t, err)
			*chunk = *faulty
			return nil
		}
		c.isExclusive = true
		return c.run()
	}
	if err := connect(); !errors.Is(err, codec.ErrMalformed) {
		t.Fatalf("the first connection ended with %v, expected ErrMalformed", err)
	}
	requireNoError(t, connect())
	tablet.install(d)
	requireEqualLines(t, "the tablet", tablet.describe(), f.relay.describe())
	if compactCount != 1 {
		t.Errorf("%d compact chunks were sent, expected 1", compactCount)
	}
}

// BenchmarkCompactChunks reports the bytes and the time per key of a whole state of orders.
func BenchmarkCompactChunks(b *testing.B) {
	values := make(map[string]store.SnapshotVersion)
	var sequence uint64
	for write := range workload.GenerateOrders(2, 400_000, 20_000) {
		sequence++
		values[write.Key] = store.SnapshotVersion{
			Key: []byte(write.Key), Version: block.Version{Time: uint64(write.UnixMilliseconds), HashPrefix: rand.Uint64()},
			Dot: block.Dot{Writer: 1 << 50, Sequence: sequence}, Content: &store.Content{Author: []byte("relay"), Value: write.Value},
		}
	}
	builders := []*chunkBuilder{{isCompact: true}}
	for _, key := range slices.Sorted(maps.Keys(values)) {
		if builders[len(builders)-1].isFull(pack.TargetBytes) {
			builders = append(builders, &chunkBuilder{isCompact: true})
		}
		builders[len(builders)-1].addVersion(values[key])
	}
	chunks := make([][]byte, len(builders))
	for _, name := range []string{"encode", "decode"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				for index, builder := range builders {
					if name == "encode" || chunks[index] == nil {
						chunks[index] = builder.encode()
					} else if _, err := DecodeChunk(chunks[index]); err != nil {
						b.Fatal(err)
					}
				}
			}
			b.ReportMetric(float64(len(slices.Concat(chunks...)))/float64(len(values)), "B/key")
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*len(values)), "µs/key")
		})
	}
}
