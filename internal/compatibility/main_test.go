package compatibility

import (
	"testing"

	"github.com/norvane/dagkv/internal/testkit/longtest"
)

func TestMain(m *testing.M) { longtest.Run(m) }
