package dagkv

import "testing"

func TestCatchUpTargetIncludesBlocksInFlight(t *testing.T) {
	var target catchUpTarget
	for _, step := range []struct {
		code                    HealthCode
		mergedBlocks, lagBlocks uint64
		expected                bool
	}{
		{HealthOffline, 10, 0, false},
		{HealthCurrent, 10, 200, false},
		{HealthCurrent, 209, 30, false},
		{HealthCurrent, 210, 30, true},
	} {
		status := Status{Health: Health{Code: step.code}, MergedBlocks: step.mergedBlocks, LagBlocks: step.lagBlocks}
		if target.isReached(status) != step.expected {
			t.Errorf("isReached is %t at %+v", !step.expected, step)
		}
	}
}

func TestCatchUpTargetIncludesUnreplicatedWrites(t *testing.T) {
	var target catchUpTarget
	status := Status{Health: Health{Code: HealthCurrent}, MergedBlocks: 410, UnreplicatedBlocks: 400, ReplicatedBlocks: 10}
	if target.isReached(status) {
		t.Error("the target is reached although no peer has the 400 writes")
	}
	status.MergedBlocks, status.UnreplicatedBlocks, status.ReplicatedBlocks = 415, 5, 410
	if !target.isReached(status) {
		t.Error("later writes have moved the target")
	}
}
