package syncer

import (
	"os"
	"time"
)

// originPush replaces the spanning tree among relays with a full mesh, in which
// each relay pushes to all others only the blocks of its own tablets. It saves a
// hop, and is off because of its cost: see journal/dissemination.md.
var originPush = os.Getenv("DAGKV_ORIGIN_PUSH") != ""

// meshGapDelay is how long a block may be missing before it is probed for. In a mesh, blocks overtake their parents routinely.
const meshGapDelay = time.Second

// isMeshEdge reports whether both ends of s follow each other's own blocks.
func (s *Session) isMeshEdge() bool { return originPush && s.replica.config.IsRelay && s.peer.IsRelay }
