package syncer

import (
	"fmt"
	"strings"

	"github.com/norvane/dagkv/internal/block"
)

var kindNames = [...]string{
	kindKeepalive: "keepalive", kindHello: "hello", kindAnnounce: "announce", kindRoute: "route", kindPing: "ping", kindPong: "pong",
	kindHeadsRequest: "heads-request", kindHeads: "heads", kindFetch: "fetch", kindStop: "stop", kindQuery: "query", kindAnswer: "answer",
	kindPackStart: "pack-start", kindFragment: "fragment", kindCredit: "credit", kindGaps: "gaps", kindWorking: "working",
	kindCaughtUp: "caught-up", kindEnd: "end", kindProbe: "probe", kindReadable: "readable", kindConfirm: "confirm", kindConfirmed: "confirmed",
	kindPruned: "pruned", kindSnapshotOpen: "snapshot-open", kindSnapshotTarget: "snapshot-target", kindSnapshotRange: "snapshot-range",
	kindRepairRequest: "repair-request", kindRepairData: "repair-data", kindRelayQuery: "relay-query", kindRelayed: "relayed",
}

func (k messageKind) String() string {
	if int(k) < len(kindNames) {
		return kindNames[k]
	}
	return fmt.Sprintf("kind-%d", byte(k))
}

// String describes the message for a trace. It names the blocks of a pack only after Handle.
func (m *Message) String() string {
	switch m.kind {
	case kindAnnounce:
		a := &m.announcement
		return fmt.Sprintf("announce %v end=%d head-count=%d %s", a.state, a.end, a.headCount, describeIDs(a.heads))
	case kindRoute:
		return fmt.Sprintf("route root=%04x hops=%d cost=%d follows=%v", m.route.path[0]>>48, len(m.route.path)-1, m.route.cost, m.flag)
	case kindFetch:
		f := &m.fetch
		return fmt.Sprintf("fetch exclusive=%v follow=%v have=%s missing=%s horizon=%d",
			f.exclusive, f.follow, describeIDs(f.Have), describeIDs(f.Missing), f.horizonEnd)
	case kindAnswer:
		return fmt.Sprintf("answer %d refused=%v %v", m.number, m.flag, m.answers[:min(len(m.answers), maxDescribedIDs)])
	case kindSnapshotTarget:
		return fmt.Sprintf("snapshot-target blocks=%d", m.snapshot.target.BlockCount)
	case kindFragment:
		if m.chunk != nil {
			return fmt.Sprintf("chunk %d keys=%d", m.number, len(m.chunk.Keys))
		}
		if m.incoming == nil {
			return fmt.Sprintf("fragment %d", m.number)
		}
		ids := make([]block.ID, len(m.hashes))
		for i, hash := range m.hashes {
			ids[i] = hash.ID()
		}
		return fmt.Sprintf("pack %d %s", m.number, describeIDs(ids))
	default:
	}
	text := m.kind.String()
	if m.kind.hasNumber() {
		text += fmt.Sprintf(" %d", m.number)
	}
	if m.kind.maxIDCount() > 0 {
		text += " " + describeIDs(m.ids)
	}
	return text
}

const maxDescribedIDs = 8

func describeIDs(ids []block.ID) string {
	var names []string
	for _, id := range ids[:min(len(ids), maxDescribedIDs)] {
		names = append(names, fmt.Sprintf("%x", id[:3]))
	}
	if len(ids) > maxDescribedIDs {
		names = append(names, fmt.Sprintf("+%d", len(ids)-maxDescribedIDs))
	}
	return "[" + strings.Join(names, " ") + "]"
}
