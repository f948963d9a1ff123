package syncer

import "github.com/norvane/dagkv/internal/testkit/knownfault"

var expectFailure = knownfault.ExpectFailure
