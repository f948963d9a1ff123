package snapshot

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/store/frontier"
)

// pair has a sender, a receiver, and a reference replica that merges the blocks of both.
type pair struct {
	sender, receiver, reference *replica
	random                      *rand.Rand
}

func (p *pair) write(writer *replica, count int) {
	writer.writeRandom(p.random, 1000, count)
	p.reference.pull(writer)
}

func (p *pair) shareBase() {
	p.write(p.sender, 600)
	p.receiver.pull(p.sender)
}

func TestStateMergeEqualsMergingEveryBlock(t *testing.T) {
	t.Parallel()
	// Each case returns the most versions that may be sent.
	for name, prepare := range map[string]func(p *pair) int{
		"empty receiver": func(p *pair) int {
			p.write(p.sender, 300)
			return 300
		},
		"receiver with a base": func(p *pair) int {
			p.shareBase()
			p.write(p.sender, 50)
			return 50
		},
		"receiver with local writes": func(p *pair) int {
			p.shareBase()
			p.write(p.receiver, 200)
			p.write(p.sender, 50)
			return 50 + frontier.PrefixHeadsInterval
		},
		"sender has some local writes": func(p *pair) int {
			p.shareBase()
			p.write(p.receiver, 20)
			p.sender.pull(p.receiver)
			p.write(p.receiver, 20)
			p.write(p.sender, 50)
			return 70 + frontier.PrefixHeadsInterval
		},
		"receiver with staged blocks": func(p *pair) int {
			p.shareBase()
			p.write(p.sender, 50)
			end := p.sender.View().End
			p.reference.writeRandom(p.random, 1000, 20)
			p.receiver.pullRange(p.reference, store.Range{First: end - 20, End: end + 20})
			return 50
		},
		"pruned sender": func(p *pair) int {
			p.shareBase()
			p.write(p.sender, 50)
			p.sender.pruneBelow(p.sender.View().End)
			return 50
		},
		"both pruned": func(p *pair) int {
			p.shareBase()
			p.write(p.sender, 50)
			p.write(p.receiver, 50)
			p.sender.pruneBelow(p.sender.View().End)
			p.receiver.pruneBelow(p.receiver.View().End)
			return 50
		},
		"sender that has installed a snapshot": func(p *pair) int {
			p.shareBase()
			p.reference.writeRandom(p.random, 1000, 50)
			p.write(p.sender, 20)
			p.sender.mergeState(p.reference, false)
			p.write(p.sender, 20)
			return 95
		},
	} {
		for _, isExclusive := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/isExclusive=%v", name, isExclusive), func(t *testing.T) {
				t.Parallel()
				p := &pair{openFounder(t, "sender"), openReplica(t, "receiver", vfs.NewCrashableMem()), openReplica(t, "reference", vfs.NewMem()), rand.New(rand.NewPCG(1, 0))}
				limit := prepare(p)
				if count := p.receiver.mergeState(p.sender, isExclusive); count > limit {
					t.Errorf("%d versions were sent, expected at most %d", count, limit)
				}
				for _, installed := range []*replica{openReplica(t, "restarted", p.receiver.fs.CrashClone(vfs.CrashCloneCfg{})), p.receiver} {
					installed.finishMaintenance()
					requireEqualLines(t, installed.name, installed.describe(), p.reference.describe())
					if view := installed.View(); view.StagedCount > 0 || view.MissingCount > 0 {
						t.Errorf("%d blocks are staged and %d missing, expected none", view.StagedCount, view.MissingCount)
					}
				}
				// Blocks go on in both directions.
				p.write(p.receiver, 5)
				p.reference.writeRandom(p.random, 1000, 5)
				p.receiver.pull(p.reference)
				requireEqualLines(t, "receiver", p.receiver.describe(), p.reference.describe())
			})
		}
	}
}
