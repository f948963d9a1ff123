package recovery

import (
	"errors"
	"testing"
)

func TestProblemOmitsTheDetailCarrier(t *testing.T) {
	var result Verification
	if result.AddProblem(errors.New("checksum mismatch\n<corruption detail carrier>")); result.Problems[0] != "checksum mismatch" {
		t.Errorf("the problem is %q, expected only its first line", result.Problems[0])
	}
}
