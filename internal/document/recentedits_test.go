package document

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/norvane/dagkv/internal/testkit/knownfault"
)

func TestEditOfAClonedWriterIsReportedBehindAnotherPatch(t *testing.T) {
	base := patchValues(t, Dot{1, 100}, PatchOptions{Object: []byte(`{"a":0}`), Add: map[string]int64{"/n": 2}}, `{}`)
	edited := patchValues(t, Dot{1, 200}, PatchOptions{Object: []byte(`{"a":1}`), Add: map[string]int64{"/n": 3}}, base)
	first, later := patchValues(t, Dot{2, 250}, makePatch(`{"b":1}`), edited), PatchOptions{Object: []byte(`{"a":2}`), Add: map[string]int64{"/n": 7}}
	cloned := patchValues(t, Dot{1, 300}, later, base)
	expectDocument(t, mergeValues(t, cloned, first), `{"n":9,"a":2,"b":1}`, "/a=1 /n+5")
	expectDocument(t, mergeValues(t, first, cloned), `{"n":9,"a":2,"b":1}`, "/a=1 /n+5")
	// The same edit replaces those that it has seen.
	expectDocument(t, mergeValues(t, patchValues(t, Dot{1, 300}, later, edited), first), `{"n":12,"a":2,"b":1}`, "")

	// The stored conflict outlasts the clone's next edit, which has not seen it either.
	merged := patchValues(t, Dot{3, 350}, makePatch(`{"c":1}`), cloned, first)
	expectDocument(t, mergeValues(t, patchValues(t, Dot{1, 400}, makePatch(`{"a":3}`), cloned), merged), `{"n":9,"a":3,"b":1,"c":1}`, "/a=1 /n+5")
}

// Both copies edit one member at interleaved times, and other writers patch on top of each.
func TestLastEditsOfTwoClonesAreKept(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 1))
		base := patchValues(t, Dot{1, 100}, makePatch(`{"a":0}`), `{}`)
		versions, lastTimes := [2]string{base, base}, [2]uint64{}
		for i := range 2 + random.Uint64N(maxRecentEdits-1) {
			side, time := random.IntN(2), 101+i
			if i < 2 {
				side = int(i)
			}
			versions[side], lastTimes[side] = patchValues(t, Dot{1, time}, makePatch(fmt.Sprintf(`{"a":%d}`, time)), versions[side]), time
		}
		for side := range versions {
			versions[side] = patchValues(t, Dot{2 + uint64(side), 200}, makePatch(`{"b":1}`), versions[side])
		}
		expected, conflict := fmt.Sprintf(`{"a":%d,"b":1}`, max(lastTimes[0], lastTimes[1])), fmt.Sprintf("/a=%d", min(lastTimes[0], lastTimes[1]))
		expectDocument(t, mergeValues(t, versions[seed%2], versions[1-seed%2]), expected, conflict)
	}
}

func TestKnownFaultManyEditsOfACloneHideThatOfTheOther(t *testing.T) {
	cloned := patchValues(t, Dot{1, 100}, makePatch(`{"a":0}`), `{}`)
	first := patchValues(t, Dot{2, 250}, makePatch(`{"b":1}`), patchValues(t, Dot{1, 200}, makePatch(`{"a":1}`), cloned))
	for i := range uint64(maxRecentEdits + 1) {
		cloned = patchValues(t, Dot{1, 300 + i}, makePatch(`{"a":2}`), cloned)
	}
	knownfault.ExpectFailure(t, mergeValues(t, cloned, first).CountConflicts() == 1, "the edit of the first copy is no conflict")
}

func TestRecentTimesAreBounded(t *testing.T) {
	const writerCount, editCount = 5, 2 * maxRecentEdits
	stored := `{}`
	for i := range uint64(writerCount * editCount) {
		stored = patchValues(t, Dot{1 + i/editCount, 100 + i}, makePatch(`{"a":1}`), stored)
	}
	intervals := strings.Repeat(",1", maxRecentEdits)
	if expected := fmt.Sprintf(`"recent":[[4%s],[3%s]]`, intervals, intervals); !strings.Contains(stored, expected) {
		t.Errorf("the stored form is %s, expected one with %s", stored, expected)
	}
}

func TestMalformedRecentTimesAreRefused(t *testing.T) {
	stored := patchValues(t, Dot{1, 200}, makePatch(`{"a":1}`), patchValues(t, Dot{1, 100}, makePatch(`{"a":0}`), `{}`))
	for _, recent := range []string{`[[1,100]]`, `[[-1,100]]`, `[[0,0]]`, `[[0,201]]`, `[[0,100,101]]`, `[0]`, `{}`} {
		if err := new(Document).Parse([]byte(strings.Replace(stored, `[[0,100]]`, recent, 1)), 1); !errors.Is(err, ErrNotDocument) {
			t.Errorf("Parse with the recent times %s returned %v, expected ErrNotDocument", recent, err)
		}
	}
}
