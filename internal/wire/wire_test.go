package wire

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/readiness"
)

var regenerate = flag.Bool("regenerate", false, "rewrite testdata/messages.txt")

// fillValue makes every number, flag, hash and list in target nonzero. A message's numbers descend to 1, which every limit allows.
func fillValue(target reflect.Value, number uint64) {
	switch target.Kind() {
	case reflect.Struct:
		for i := range target.NumField() {
			if target.Field(i).CanSet() {
				fillValue(target.Field(i), uint64(target.NumField()-i))
			}
		}
	case reflect.Slice:
		target.Set(reflect.MakeSlice(target.Type(), 1, 1))
		fillValue(target.Index(0), number)
	case reflect.Array:
		if target.Type().Elem().Kind() == reflect.Uint8 {
			target.Index(0).SetUint(number)
			return
		}
		for i := range target.Len() {
			fillValue(target.Index(i), uint64(i+1))
		}
	case reflect.Bool:
		target.SetBool(true)
	case reflect.String:
		target.SetString(fmt.Sprint("text-", number))
	case reflect.Uint8:
		target.SetUint(1)
	case reflect.Int, reflect.Int64:
		target.SetInt(int64(number))
	default:
		target.SetUint(number)
	}
}

// listSamples returns a message of each kind, with all of its fields set.
func listSamples() (samples []Message) {
	for kind := range messageTypes {
		if m := newMessage(byte(kind)); m != nil {
			fillValue(reflect.ValueOf(m).Elem(), 1)
			samples = append(samples, m)
		}
	}
	return samples
}

func expectDecoded(t *testing.T, frame []byte, expected Message) {
	t.Helper()
	if decoded, err := Decode(frame); err != nil || !reflect.DeepEqual(decoded, expected) {
		t.Errorf("Decode(%x) = %#v, %v, expected %#v", frame, decoded, err, expected)
	}
}

// This fails for a struct field that listFields omits, and for two fields with one number.
func TestEveryFieldSurvivesEncoding(t *testing.T) {
	for _, m := range listSamples() {
		expectDecoded(t, Encode(m), m)
	}
}

func TestEncodingsAreUnchanged(t *testing.T) {
	var text []byte
	for _, m := range listSamples() {
		text = fmt.Appendf(text, "%s\n\t%x\n", Describe(m, AbbreviateID), Encode(m))
	}
	path := filepath.Join("testdata", "messages.txt")
	if *regenerate {
		if err := os.WriteFile(path, text, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if expected, err := os.ReadFile(path); err != nil || !bytes.Equal(text, expected) {
		t.Errorf("the encodings differ from %s (%v). If no released field has changed, run with -regenerate. They are:\n%s", path, err, text)
	}
}

func TestUnknownKindsAndFieldsAreSkipped(t *testing.T) {
	expectDecoded(t, []byte{0xee, 0xff}, &Unknown{Kind: 0xee})
	unknown := protowire.AppendVarint(protowire.AppendTag(nil, 100, protowire.VarintType), 7)
	unknown = protowire.AppendString(protowire.AppendTag(unknown, 101, protowire.BytesType), "future")
	unknown = protowire.AppendFixed64(protowire.AppendTag(unknown, 102, protowire.Fixed64Type), 7)
	for _, m := range listSamples() {
		if _, isCustom := m.(customEncoding); !isCustom {
			frame := Encode(m)
			expectDecoded(t, slices.Concat(frame[:1], unknown, frame[1:], unknown), m)
		}
	}
	start := &PackStart{HeaderSize: 1, PayloadSize: 2, Data: []byte{3}}
	expectDecoded(t, append(codec.AppendBytes([]byte{GetKind(start), 1, 2}, unknown), 3), start)
}

func TestFrequentFramesAreSmall(t *testing.T) {
	for _, test := range []struct {
		message      Message
		expectedSize int
	}{{&Keepalive{}, 1}, {&Fragment{}, 1}, {&PackStart{HeaderSize: 60, PayloadSize: 300}, 5}} {
		if size := len(Encode(test.message)); size != test.expectedSize {
			t.Errorf("%s takes %d bytes, expected %d", getName(test.message), size, test.expectedSize)
		}
	}
}

func TestMalformedFramesAreRefused(t *testing.T) {
	fullGaps := Encode(&Gaps{Refs: make([]block.Ref, MaxGapCount)})
	for expectedError, frame := range map[string][]byte{
		"empty frame":                   {},
		"unexpected EOF":                Encode(&Gaps{Refs: []block.Ref{{ID: block.ID{1}}}})[:10],
		"wire type 2, expected 0":       {GetKind(&Ping{}), 1<<3 | 2, 0},
		"exceeds the remaining 1":       {GetKind(&Gaps{}), 1<<3 | 2, 1, 0},
		"a dot is missing":              append([]byte{GetKind(&Gaps{}), 1<<3 | 2, 16}, make([]byte, 16)...),
		"is invalid":                    Encode(&Gaps{Refs: []block.Ref{{Dot: block.Dot{Writer: block.NewSingleWriter(1), Sequence: 1}}}}),
		"list exceeds limit 256":        slices.Concat(fullGaps, fullGaps[1:]),
		"number 3 exceeds limit 2":      Encode(&Announce{State: readiness.StateReady + 1}),
		"number 11 exceeds limit 10":    Encode(&PackStart{PayloadSize: 10, Digest: block.ID{1}, Offset: 11}),
		"field offset is 11 in 10":      Encode(&PackStart{HeaderSize: 5, PayloadSize: 10, Digest: block.ID{1}, Offset: 11}),
		"resumable bytes":               Encode(&PackStart{HeaderSize: 5, PayloadSize: MaxPayloadBytes, ResumesHeader: true}),
		"1073741824 exceeds limit":      Encode(&PackStart{PayloadSize: 1 << 30}),
		"field partials":                Encode(&Fetch{Partials: []Partial{{Size: MaxPayloadBytes + 1}}}),
		"decode Route: malformed data:": Encode(&Route{}),
	} {
		if _, err := Decode(frame); !errors.Is(err, codec.ErrMalformed) || !strings.Contains(err.Error(), expectedError) {
			t.Errorf("Decode(%.20x) fails with %v, expected %q", frame, err, expectedError)
		}
	}
}

// FuzzDecode checks that whatever decodes can be described, and means the same after another encoding.
func FuzzDecode(f *testing.F) {
	for _, m := range listSamples() {
		f.Add(Encode(m))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		m, err := Decode(frame)
		if err != nil {
			if !errors.Is(err, codec.ErrMalformed) {
				t.Fatalf("the error %v does not wrap ErrMalformed", err)
			}
			return
		}
		if _, isUnknown := m.(*Unknown); isUnknown {
			return
		}
		again, err := Decode(Encode(m))
		if err != nil || !bytes.Equal(Encode(again), Encode(m)) || Describe(again, AbbreviateID) != Describe(m, AbbreviateID) {
			t.Fatalf("%#v became %#v, %v", m, again, err)
		}
	})
}
