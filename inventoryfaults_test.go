package dagkv_test

import (
	"testing"

	"github.com/norvane/dagkv/internal/testkit/knownfault"
)

func TestKnownFaultNewAuthorityRecreatesAnUnreportedDataset(t *testing.T) {
	_, relay, expectedGenesis := replaceStolenRelay(t, true)
	genesis, err := relay.CreateDataset("north")
	knownfault.ExpectFailure(t, err != nil || genesis == expectedGenesis, "CreateDataset has created an empty dataset north, expected the earlier genesis or an error")
}
