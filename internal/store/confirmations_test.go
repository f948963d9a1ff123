package store

import (
	"errors"
	"fmt"
	"testing"
	"time"
)

func TestEvictedConfirmationsRefuseOnlyOlderRequests(t *testing.T) {
	const maxKeyCount = 4
	var set confirmationSet
	older, importing := NewRaceGuard(0, EarliestVersionTime), NewRaceGuard(0, EarliestVersionTime)
	for i := range 5 * maxKeyCount {
		set.addKeys(&Confirmation{RaceGuard: importing, Time: time.Now()}, []string{fmt.Sprint(i)}, maxKeyCount)
		if err := set.checkKey([]byte("other"), older); (err != nil) != (i >= 2*maxKeyCount) {
			t.Errorf("after %d keys, another key gets the error %v", i+1, err)
		}
		if err := set.checkKey([]byte("0"), older); !errors.Is(err, ErrNewerVersion) {
			t.Errorf("after %d keys, the first gets the error %v, expected ErrNewerVersion", i+1, err)
		}
	}
	newer := NewRaceGuard(0, EarliestVersionTime)
	newer.ConfirmationCount = set.count.Load()
	if err := errors.Join(set.checkKey([]byte("0"), importing), set.checkKey([]byte("0"), newer)); err != nil {
		t.Errorf("the import itself or a newer request gets the error %v", err)
	}
	if count := len(set.generations[0].byKeyHash) + len(set.generations[1].byKeyHash); count > 2*maxKeyCount {
		t.Errorf("the set has %d keys, expected at most %d", count, 2*maxKeyCount)
	}
}
