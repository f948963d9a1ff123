package fileutil

import (
	"testing"

	"github.com/norvane/dagkv/internal/testkit/knownfault"
)

func TestKnownFaultChmodLooksLikeACopyWithoutBirthTimes(t *testing.T) {
	const createdNanos = 1_700_000_001_234_567_891
	original := Stamp{Inode: 7, BirthNanos: createdNanos, ChangeNanos: createdNanos, LacksBirthTime: true}
	afterChmod := original
	afterChmod.ChangeNanos += 60e9
	knownfault.ExpectFailure(t, original.IsSameFile(afterChmod), "a file counts as a copy after a chmod")
}
