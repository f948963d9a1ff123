// The race detector disables the allocator for tiny objects, which changes the measured sizes.

//go:build !race

package document

import (
	"fmt"
	"runtime"
	"testing"
)

func TestMergeOfManyMembersAllocatesEachOnce(t *testing.T) {
	const versionCount, memberCount, maxBytesPerMember = 12, 25_000, 300
	values := make([][]byte, versionCount)
	for i := range values {
		values[i] = []byte(`{"_dagkv":{"origin":0}`)
		for j := range memberCount {
			values[i] = fmt.Appendf(values[i], `,"%x":%d`, i*memberCount+j, j%10)
		}
		values[i] = append(values[i], '}')
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	var d Document
	for _, value := range values {
		_, err := d.Merge(value, 0)
		requireNoError(t, err)
	}
	runtime.ReadMemStats(&after)
	// Each member is allocated in its parsed version and in the merge.
	if actual := (after.TotalAlloc - before.TotalAlloc) / (versionCount * memberCount); actual > maxBytesPerMember {
		t.Errorf("the merge allocated %d bytes per member, limit %d", actual, maxBytesPerMember)
	}
	members := decodeMembers(d.EncodeObject())
	for i := range versionCount * memberCount {
		if actual := string(members[fmt.Sprintf("%x", i)]); actual != fmt.Sprint(i%10) {
			t.Fatalf("member %x is %q, expected %d", i, actual, i%10)
		}
	}
}
