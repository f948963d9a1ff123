package document

import (
	"errors"
	"fmt"
	"strings"
	"testing"
)

func TestHiddenObjectIsReadWithoutAnEntryPerLeaf(t *testing.T) {
	const groupCount, leavesPerGroup = maxNodeCount/100 + 1, 100
	repeatMember := func(count int, value string) string {
		members := make([]string, count)
		for i := range members {
			members[i] = fmt.Sprintf(`"%x":%s`, i, value)
		}
		return "{" + strings.Join(members, ",") + "}"
	}
	large := patchValues(t, Dot{1, 100}, makePatch(`{"a":`+repeatMember(groupCount, repeatMember(leavesPerGroup, "1"))+`}`), `{"id":1}`)
	d := mergeValues(t, patchValues(t, Dot{2, 200}, makePatch(`{"a":null}`), `{"id":1}`), large)
	if value, count := string(d.EncodeObject()), d.CountConflicts(); value != `{"id":1}` || count != groupCount*leavesPerGroup {
		t.Errorf("got %s with %d conflicts, expected only the id and %d", value, count, groupCount*leavesPerGroup)
	}
	if count := d.members.findMember([]byte("a")).countHiddenLeaves(); count != groupCount*leavesPerGroup {
		t.Errorf("%d leaves are still collapsed, expected all", count)
	}
	if conflicts, _ := d.ListConflicts(1000); conflicts[0].Path != "/a/0/0" || string(conflicts[0].Value) != "1" || !conflicts[len(conflicts)-1].IsTruncated {
		t.Errorf("the conflicts are %+v, expected the first leaves and a truncation", conflicts)
	}
	if _, err := applyOptions(d, makePatch(`{"b":1}`), Dot{3, 300}, false); !errors.Is(err, ErrTooLarge) {
		t.Errorf("the patch returned %v, expected ErrTooLarge", err)
	}
}
