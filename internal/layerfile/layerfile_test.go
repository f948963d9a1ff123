package layerfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/names"
	"github.com/norvane/dagkv/internal/purgeproof"
)

type memorySpool struct{ bytes.Buffer }

func (s *memorySpool) ReadAt(buffer []byte, offset int64) (int, error) {
	return bytes.NewReader(s.Bytes()).ReadAt(buffer, offset)
}

// generator draws layers with every kind of key and version.
type generator struct {
	*rand.Rand
	header        Header
	maxValueBytes int
	previous      Version
}

func (g *generator) drawBytes(size int) []byte {
	data := make([]byte, size)
	for i := range data {
		data[i] = byte(g.Uint32())
	}
	return data
}

func (g *generator) drawDot() block.Dot {
	return block.Dot{Writer: block.Writer(1 + g.Uint64N(1<<(1+g.IntN(62)))), Sequence: 1 + g.Uint64N(block.MaxSequence>>g.IntN(40))}
}

func (g *generator) drawVersion() Version {
	v := Version{Version: block.Version{Time: block.MaxTime>>g.IntN(20) - g.Uint64N(3), HashPrefix: g.Uint64()}}
	v.Author = []byte([]string{"", "tablet-7", "tablet-9", "tablet-10", "é"}[g.IntN(5)])
	switch g.IntN(6) {
	case 0:
		v.Dot = g.drawDot()
	case 1:
		v.Dot, v.Origin = g.drawDot(), g.drawDot()
	case 2:
		if g.previous.Version.Time != 0 {
			v = Version{Version: g.previous.Version, Dot: g.previous.Dot, Origin: g.previous.Origin, Author: g.previous.Author}
		}
	case 3, 4:
		if context := g.header.Context; len(context) > 0 {
			entry := context[g.IntN(len(context))]
			v.Dot = block.Dot{Writer: entry.Writer, Sequence: entry.Count + g.Uint64N(2)}
			v.Version.HashPrefix = uint64(entry.Check)<<32 | uint64(g.Uint32())
		}
	}
	v.IsDeleted, v.IsKept = g.IntN(5) == 0, g.IntN(8) == 0
	if v.IsPurged = v.IsDeleted && g.IntN(2) == 0; v.IsKept {
		v.Author = nil
	}
	if v.HasRecord() {
		if v.Record = g.drawBytes(g.IntN(200)); g.IntN(3000) == 0 {
			v.Record = g.drawBytes(g.maxValueBytes)
		}
		if v.HasBase = g.IntN(2) == 0; v.HasBase {
			v.Base = g.Uint32N(3)
		}
	}
	g.previous = v
	return v
}

func (g *generator) drawKey() Key {
	formats := []string{"orders/%06d", "orders/%d", "%d", "a/%x/é", "9%018d", "orders/%d/lines"}
	key := Key{Key: fmt.Appendf(nil, formats[g.IntN(len(formats))], g.IntN(1<<g.IntN(30)))}
	if g.IntN(100) == 0 {
		key.Key = append(bytes.Repeat([]byte("k"), block.MaxKeyBytes-len(key.Key)), key.Key...)
	}
	drawCount := func() int {
		if g.IntN(300) == 0 && g.maxValueBytes == block.MaxValueBytes {
			return 3000
		}
		return []int{0, 1, 1, 1, 1, 2, 3}[g.IntN(7)]
	}
	for range drawCount() {
		key.Versions = append(key.Versions, g.drawVersion())
	}
	slices.SortFunc(key.Versions, func(a, b Version) int { return a.Version.Compare(b.Version) })
	key.Versions = slices.CompactFunc(key.Versions, func(a, b Version) bool { return a.Version == b.Version })
	for range drawCount() {
		key.Replaced = append(key.Replaced, g.Uint32N(3))
	}
	superseded := make([]names.Superseded, g.IntN(1<<g.IntN(6)))
	for i := range superseded {
		superseded[i] = names.Superseded{Name: names.Name{Time: block.MaxTime >> g.IntN(53), Check: g.Uint32()}, MayBeShort: g.IntN(8) > 0}
	}
	key.Names = names.Describe(superseded, key.GetGreatest())
	return key
}

func generateLayer(t testing.TB, seed uint64, maxKeyCount, maxValueBytes int) (Header, []Key, []byte) {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 1)), maxValueBytes: maxValueBytes}
	g.header = Header{Genesis: block.Hash{1}, Heads: []block.Link{{Hash: block.Hash{2}, Dot: g.drawDot()}, {Hash: block.Hash{3}}}, BlockCount: 9}
	if seed%2 == 0 {
		g.header.From, g.header.FromBlockCount, g.header.HasDotless = []block.Ref{{ID: block.ID{4}, Dot: g.drawDot()}}, 5, true
		g.header.FromCut, g.header.ToCut = Cut{block.ID{6}, 7, 8}, Cut{block.ID{9}, 10, 11}
		g.header.FirstNumber = 12
		g.header.Claims = purgeproof.Claims{{Dot: g.drawDot(), TimeLimit: 7, Signature: []byte("signature")}}
		g.header.Collected, g.header.Model = []block.Dot{g.drawDot()}, ModelRef{[32]byte{5}, 6}
	}
	var writer block.Writer
	for range g.IntN(maxKeyCount/10 + 2) {
		writer += block.Writer(1 + g.Uint64N(1<<40))
		g.header.Context = append(g.header.Context, ContextEntry{writer, 1 + g.Uint64N(1000), g.Uint32()})
	}
	keys := make([]Key, g.IntN(maxKeyCount+1))
	for i := range keys {
		keys[i] = g.drawKey()
	}
	slices.SortFunc(keys, func(a, b Key) int { return bytes.Compare(a.Key, b.Key) })
	keys = slices.CompactFunc(keys, func(a, b Key) bool { return bytes.Equal(a.Key, b.Key) })
	layerWriter := NewWriter(g.header, new(memorySpool))
	for i := range keys {
		if err := layerWriter.Add(&keys[i], nil); err != nil {
			t.Fatal(err)
		}
	}
	var output bytes.Buffer
	if err := layerWriter.Finish(&output); err != nil {
		t.Fatal(err)
	}
	return g.header, keys, output.Bytes()
}

// readLayer returns the keys of a layer with their records, and the location of each key.
func readLayer(input io.ReaderAt, size int) (file *File, keys []Key, locations []Location, err error) {
	if file, err = Open(input, int64(size)); err != nil {
		return nil, nil, nil, err
	}
	for cursor := file.NewCursor(); ; {
		location := cursor.GetLocation()
		key, err := cursor.Next()
		if key == nil {
			return file, keys, locations, err
		}
		copied := Key{bytes.Clone(key.Key), slices.Clone(key.Versions), slices.Clone(key.Replaced), names.Set{Names: slices.Clone(key.Names.Names), Floor: key.Names.Floor}}
		for _, group := range key.Names.Groups {
			copied.Names.Groups = append(copied.Names.Groups, names.Group{EndTime: group.EndTime, Shorts: slices.Clone(group.Shorts)})
		}
		for i := range copied.Versions {
			text, version, err := cursor.ReadVersion(copied.Versions[i].Location)
			if err != nil {
				return nil, nil, nil, err
			}
			if !bytes.Equal(text, key.Key) || version.Version != key.Versions[i].Version {
				return nil, nil, nil, fmt.Errorf("the location of a version of key %q has version %s of key %q", key.Key, version.Version, text)
			}
			copied.Versions[i].Record, copied.Versions[i].Location = bytes.Clone(version.Record), 0
			copied.Versions[i].RecordBytes -= len(version.Record)
		}
		keys, locations = append(keys, copied), append(locations, location)
	}
}

func checkKey(t *testing.T, actual, expected Key) {
	t.Helper()
	if fmt.Sprint(actual.Names) != fmt.Sprint(expected.Names) {
		t.Fatalf("key %q has the names %v, expected %v", actual.Key, actual.Names, expected.Names)
	}
	isEqual := func(a, b Version) bool {
		hasEqualBytes := bytes.Equal(a.Author, b.Author) && bytes.Equal(a.Record, b.Record)
		a.Author, a.Record, b.Author, b.Record = nil, nil, nil, nil
		return hasEqualBytes && reflect.DeepEqual(a, b)
	}
	if !bytes.Equal(actual.Key, expected.Key) || !slices.Equal(actual.Replaced, expected.Replaced) || !slices.EqualFunc(actual.Versions, expected.Versions, isEqual) {
		t.Fatalf("read %.2000s\nexpected %.2000s", fmt.Sprintf("%+v", actual), fmt.Sprintf("%+v", expected))
	}
}

func TestLayerRoundTrips(t *testing.T) {
	for seed := range uint64(60) {
		header, keys, encoded := generateLayer(t, seed, 1<<(seed%12), block.MaxValueBytes)
		file, actual, locations, err := readLayer(bytes.NewReader(encoded), len(encoded))
		if err != nil || !reflect.DeepEqual(file.Header, header) || len(actual) != len(keys) || file.KeyCount != uint64(len(keys)) {
			t.Fatalf("seed %d: read %d of %d keys, error %v, file %+v, expected %+v", seed, len(actual), len(keys), err, file, header)
		}
		cursor := file.NewCursor()
		for i := range slices.Backward(keys) {
			checkKey(t, actual[i], keys[i])
			cursor.Seek(locations[i])
			if key, err := cursor.Next(); err != nil || !bytes.Equal(key.Key, keys[i].Key) {
				t.Fatalf("seed %d: a seek to key %q returned %+v, error %v", seed, keys[i].Key, key, err)
			}
		}
	}
}

// prefixReader has only the start of a file that is arriving.
type prefixReader []byte

var errNotReceived = errors.New("not received")

func (r prefixReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset+int64(len(buffer)) > int64(len(r)) {
		return 0, errNotReceived
	}
	return copy(buffer, r[offset:]), nil
}

func TestCursorReadsTheReceivedPrefix(t *testing.T) {
	_, keys, encoded := generateLayer(t, 4, 5000, 100)
	_, actual, _, err := readLayer(prefixReader(encoded[:len(encoded)/2]), len(encoded))
	if !errors.Is(err, errNotReceived) || errors.Is(err, ErrDamaged) || len(actual) < len(keys)/3 {
		t.Fatalf("read %d of %d keys from half of %d bytes, error %v", len(actual), len(keys), len(encoded), err)
	}
}

func TestEveryDamagedByteIsDetected(t *testing.T) {
	_, _, encoded := generateLayer(t, 4, 100, 100)
	for offset := range encoded {
		damaged := bytes.Clone(encoded)
		damaged[offset] ^= 1 << (offset % 8)
		for _, input := range [][]byte{damaged, encoded[:offset]} {
			if _, _, _, err := readLayer(bytes.NewReader(input), len(encoded)); !errors.Is(err, ErrDamaged) {
				t.Fatalf("damage at offset %d of %d bytes gives the error %v, expected ErrDamaged", offset, len(input), err)
			}
		}
	}
}

// checkMalformedLayer gives the frames of encoded valid checksums, and requires either ErrDamaged or keys that a Writer accepts.
func checkMalformedLayer(t *testing.T, encoded []byte) {
	for offset := 0; offset < len(encoded); {
		size, sizeBytes := binary.Uvarint(encoded[offset:])
		if sizeBytes <= 0 || size > uint64(len(encoded)) || offset+sizeBytes+int(size)+checksumBytes > len(encoded) {
			break
		}
		end := offset + sizeBytes + int(size)
		binary.BigEndian.PutUint32(encoded[end:], computeChecksum(int64(offset), encoded[offset:end]))
		offset = end + checksumBytes
	}
	file, keys, _, err := readLayer(bytes.NewReader(encoded), len(encoded))
	if err != nil {
		if !errors.Is(err, ErrDamaged) {
			t.Fatal(err)
		}
		return
	}
	writer := NewWriter(file.Header, new(memorySpool))
	for i := range keys {
		err = errors.Join(err, writer.Add(&keys[i], nil))
	}
	if err = errors.Join(err, writer.Finish(io.Discard)); err != nil {
		t.Fatalf("a reader accepted what a writer refuses: %v", err)
	}
}

func TestMalformedLayersAreRefused(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for seed := range uint64(20) {
		_, _, encoded := generateLayer(t, seed, 20, 100)
		for range 300 {
			damaged := bytes.Clone(encoded)
			for range 1 + random.IntN(3) {
				damaged[random.IntN(len(damaged))] ^= byte(random.Uint32())
			}
			checkMalformedLayer(t, damaged)
		}
	}
}

func FuzzLayer(f *testing.F) {
	for seed := range uint64(6) {
		_, _, encoded := generateLayer(f, seed, 10*int(seed), 100)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) { checkMalformedLayer(t, bytes.Clone(encoded)) })
}
