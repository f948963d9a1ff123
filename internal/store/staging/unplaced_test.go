package staging

import (
	"testing"

	"github.com/norvane/dagkv/internal/store/keyspace"
)

// A sweep moves the unplaced blocks of pack 0 to pack 1 just before they are read.
func TestReadIncludesAPackThatIsStagedMeanwhile(t *testing.T) {
	counters, hasReadNewPack := Counters{nextPack: 1, firstPack: 1, restageCursor: 1}, false
	reader := Reader{GetValue: func(key string) ([]byte, error) {
		if key == keyspace.MakeUnplacedKey(0) {
			counters.nextPack = 2
		}
		hasReadNewPack = hasReadNewPack || key == keyspace.MakeUnplacedKey(1)
		return nil, nil
	}}
	if _, err := reader.ReadNextOrUnplaced(func() Counters { return counters }, new(uint64), nil); err != nil || !hasReadNewPack {
		t.Errorf("hasReadNewPack = %t with the error %v, expected true", hasReadNewPack, err)
	}
}
