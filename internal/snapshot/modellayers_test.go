package snapshot

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/files"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/layer"
	"github.com/norvane/dagkv/internal/layersync"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// TestModelWithLayers is TestModel in which members also build layers, and catch up by those of others.
func TestModelWithLayers(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			m := &layerModel{model: newModel(t, seed, seed&4 != 0), now: time.Unix(1e9, 0), targets: make(map[files.Ref]*blockSet)}
			defer m.close()
			for range 90 {
				m.runStep()
				m.runLayerStep()
			}
			m.logf("%d plans were installed", m.installedCount)
			m.converge()
		})
	}
}

type layerModel struct {
	*model
	now time.Time
	// targets has the history at which each layer ends.
	targets        map[files.Ref]*blockSet
	installedCount int
}

// runLayerStep makes the first member the usual builder, so that its chains get long.
func (m *layerModel) runLayerStep() {
	r, peer := m.choosePair()
	if root := m.members[0]; m.random.IntN(4) > 0 && peer != root {
		if r == root {
			r = peer
		}
		peer = root
	}
	switch choice := m.random.IntN(10); {
	case choice < 3:
		m.write(peer, []int{1, 4, 12, 40}[m.random.IntN(4)])
		m.buildLayers(peer)
	case choice < 4:
		m.sendBlocks(peer, r, 0)
		m.buildLayers(peer)
	case choice < 8:
		m.takeLayers(r, peer)
	}
}

func (m *layerModel) buildLayers(r *member) {
	if r.View().End == 0 {
		return
	}
	m.logf("%s takes a cut at %d blocks", r.name, r.View().BlockCount)
	if r.library == nil {
		r.library = layer.Open(layer.Config{Store: r.Store, FS: r.fs, Directory: "library", RunID: m.random.Uint64(), CutBlocks: 4})
	}
	requireNoError(m.t, r.library.BuildAll(m.t.Context(), m.now))
	for _, l := range r.library.GetCatalog().Starts {
		m.targets[l.File] = findHistory(slices.DeleteFunc(slices.Clone(m.blocks), func(b *oracleBlock) bool { return !slices.Contains(l.To.Heads, b.link.Ref()) }))
	}
}

// choosePlan takes the last cut that r has, or the next one after its blocks, or any. A plan need not apply.
func (m *layerModel) choosePlan(r, peer *member) (plan layersync.Plan) {
	starts, index := peer.library.GetCatalog().Starts, 0
	for i, l := range starts {
		if isMerged, _ := r.AreMerged(l.From.Heads); isMerged {
			index = i
		}
	}
	switch choice := m.random.IntN(8); {
	case len(starts) == 0:
		return nil
	case choice == 0:
		index = m.random.IntN(len(starts))
	case choice < 4 && index+1 < len(starts) && r.View().End > 0:
		start := m.targets[starts[index].File]
		m.deliver(r, slices.DeleteFunc(m.readLog(peer.Store, 0), func(b *oracleBlock) bool { return !start.contains(b) && m.random.IntN(8) > 0 }))
		index++
	}
	for _, l := range starts[index].ListChain() {
		plan = append(plan, layersync.Layer{File: l.File, Model: l.Model})
	}
	return plan
}

// layerConnection joins a member's client to the files of a peer.
type layerConnection struct {
	client           *layersync.Client
	exchange         *files.Exchange
	receiver, sender *files.Peer
	source           *store.Store
	log              strings.Builder
	maxMessageBytes  int
}

func (m *layerModel) connectLayers(r, peer *member) *layerConnection {
	c := &layerConnection{exchange: files.NewExchange(), source: peer.Store, maxMessageBytes: 64 << m.random.IntN(10)}
	served := files.NewExchange()
	served.Serve(peer.library.GetFiles())
	c.sender = served.AddPeer(m.now, files.PeerConfig{Name: r.name, Wake: func() {}})
	c.receiver = c.exchange.AddPeer(m.now, files.PeerConfig{Name: peer.name, IsRelay: true, Wake: func() {}})
	var err error
	c.client, err = layersync.Open(m.now, layersync.Config{
		Store: r.Store, Exchange: c.exchange, FS: r.getFS(), Directory: "partial", AbandonTimeout: time.Hour, Wake: func() {},
		Logger: slog.New(slog.NewTextHandler(&c.log, nil)),
	})
	requireNoError(m.t, err)
	return c
}

// exchangeMessages answers the open requests, through their encodings.
func (c *layerConnection) exchangeMessages(now time.Time) (err error) {
	deliver := func(frame []byte, handle func(wire.Message) error) {
		message, decodeError := wire.Decode(frame)
		err = errors.Join(err, decodeError, handle(message))
	}
	for _, frame := range c.receiver.TakeRequests(now) {
		deliver(frame, func(m wire.Message) error { return c.sender.Handle(now, m) })
	}
	for more := true; more; {
		var frame []byte
		if frame, more = c.sender.ReadReply(c.maxMessageBytes); frame != nil {
			deliver(frame, func(m wire.Message) error { return c.receiver.Handle(now, m) })
		}
	}
	c.exchange.Flush(now)
	if fetch := c.client.GetContentFetch(); fetch != nil {
		if request := fetch.TakeRequest(c.maxMessageBytes); request != nil {
			reply := layersync.NewContentReply(c.source, request)
			for isLast := false; !isLast; {
				part := reply.ReadNext(c.maxMessageBytes)
				isLast, err = part.IsLast, errors.Join(err, fetch.Handle(part))
			}
		}
	}
	return err
}

func (m *layerModel) readSavedTarget(disk vfs.FS) *blockSet {
	content, _ := fileutil.ReadFile(disk, "partial/layer-plan")
	message, _ := wire.Decode(content)
	if offer, isOffer := message.(*wire.LayerOffer); isOffer {
		plan := layersync.ReadOffer(offer)
		return m.targets[plan[len(plan)-1].File]
	}
	return nil
}

// takeLayers runs one connection of a new or a saved plan. Between its steps r may write, prune or merge blocks.
func (m *layerModel) takeLayers(r, peer *member) {
	if peer.library == nil {
		return
	}
	if r.transfer != nil {
		r.transfer.download.Suspend()
	}
	requireNoError(m.t, fileutil.MakeDirectory(r.fs, "partial"))
	c, target := m.connectLayers(r, peer), m.readSavedTarget(r.fs)
	defer c.client.Close()
	if target == nil {
		plan := m.choosePlan(r, peer)
		request := &wire.Fetch{}
		for _, head := range r.View().Heads[:min(len(r.View().Heads), wire.MaxHaveCount)] {
			request.Have = append(request.Have, head.Hash.ID())
		}
		if !c.client.HandleOffer(m.now, peer.name, plan.MakeOffer(layersync.Backlog{Source: peer.Store}.ListAbsentTips(request))) {
			return
		}
		c.client.EndFetch(true)
		target = m.targets[plan[len(plan)-1].File]
	}
	m.logf("%s takes layers from %s", r.name, peer.name)
	var result layersync.Result
	for stepCount := []int{1, 2, math.MaxInt, math.MaxInt}[m.random.IntN(4)]; stepCount > 0 && !result.HasEnded; stepCount-- {
		switch m.random.IntN(16) {
		case 0, 1:
			m.write(r, 1+m.random.IntN(4))
		case 2:
			m.prune(r)
		case 3:
			m.sendBlocks(r, peer, 50)
		}
		var hasRestarted bool
		if result, hasRestarted = m.advanceLayers(r, c, target); hasRestarted {
			return
		}
	}
	m.logf("%s", c.log.String())
	if installed := result.Installed; installed != nil && !m.hasFalseCounts() {
		if installed.HasRepaired || installed.PeerDiffers || installed.HasSkippedVersion || !r.merged.includes(target) {
			m.t.Fatalf("the layers of %s give %+v, expected all blocks of their last cut, and no difference without a fault", r.name, *installed)
		}
	}
}

// advanceLayers does one step, at times with a full disk or a power loss.
func (m *layerModel) advanceLayers(r *member, c *layerConnection, target *blockSet) (result layersync.Result, hasRestarted bool) {
	switch m.random.IntN(24) {
	case 0:
		m.logf("the disk of %s fills up", r.name)
		r.disk.untilFull.Store(1 + m.random.Int64N(80))
	case 1:
		m.logf("%s will lose power", r.name)
		r.disk.untilPowerLoss.Store(1 + m.random.Int64N(80))
	}
	before := diskImage{observation: r.observation}
	m.now = m.now.Add(time.Second)
	c.client.Update(m.now, layersync.Conditions{MayStart: true, MayContinue: true, HasRelay: true, HasSender: true, IsDrained: true})
	result, r.installing = c.client.Advance(m.now), target
	requireNoError(m.t, c.exchangeMessages(m.now))
	r.disk.untilFull.Store(0)
	r.disk.untilPowerLoss.Store(0)
	if r.disk.isFull.Swap(false) {
		_, _ = r.Maintain() // It saves the index only after a sweep that needs that.
	}
	if undecided := r.ListUndecided(); len(undecided) > 0 {
		verdicts, err := c.source.JudgeVersions(undecided)
		requireNoError(m.t, errors.Join(err, r.Decide(verdicts)))
	}
	if result.Installed != nil {
		m.installedCount++
		m.logf("%s has installed the layers: %+v", r.name, *result.Installed)
	}
	if m.check(r); r.disk.image.Load() != nil {
		c.client.Close()
		before.fs, r.installing = r.disk.image.Load(), target
		m.restart(r, &before)
		return result, true
	}
	return result, false
}
