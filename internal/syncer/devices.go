package syncer

import (
	"cmp"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/readiness"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

const (
	// deviceTableSetting has the table's number of slots, and the name of its owner. Each slot is a setting of its own.
	deviceTableSetting  = "devices"
	deviceSettingPrefix = "device/"
	// deviceDatasetSetting has deviceDriver.dataset. It is written only while the store has no block.
	deviceDatasetSetting = "devices-dataset"
	// A version 1 store has the relays' names, one per line, and each peer's run ID and merged count.
	version1RelaysSetting, version1CounterPrefix = "relays", "counter/"
	// version1DigestPrefix starts the counters that have a digest in place of a device's name.
	version1DigestPrefix = "\x00"

	// deviceSaveInterval and gossipInterval do not delay a new device, a first mark or a new epoch.
	deviceSaveInterval = 5 * time.Second
	gossipInterval     = time.Second
)

// deviceDriver connects the device table to the store and the sessions. Replica.mutex guards it.
type deviceDriver struct {
	table   *readiness.Table
	revoked revokedDevices
	// dataset is the genesis block of the history that the marks in table count, or zero before the first mark of a peer.
	dataset block.ID
	// health is the last result of Config.GetHealth.
	health               readiness.OwnHealth
	connectionCount      uint64
	nextSave, nextGossip time.Time
	// savedGeneration is the store's at the last save. A change means that commits were discarded.
	savedGeneration uint64
	// summaryIndex is the session after the one that was last sent a summary.
	summaryIndex int
	// saveMutex keeps the commits of saveDevices in order. It is taken before Replica.mutex.
	saveMutex sync.Mutex
}

type deviceSession struct {
	connectionID uint64
	// sentMark is the last mark of the peer that it was told. hasOwnMark says that it has told one of this device.
	sentMark   readiness.Mark
	hasOwnMark bool
	// hasSentRelay says that the peer, a tablet, has been sent a wire.OtherRelay.
	hasSentRelay bool
	// summarizedDigest is the table's digest at the last summary to the peer.
	summarizedDigest uint64
	// pendingSlots are the records that the peer's summary lacks and that are not yet sent.
	pendingSlots []int
	// hasOtherRows says that the rows of those records may differ too.
	hasOtherRows bool
	// deferredRequest is the peer's request for the heads, which is answered after pendingSlots. It may be nil.
	deferredRequest *wire.HeadsRequest
	// lastFragmentAt is when the peer last delivered a part of a fetch.
	lastFragmentAt time.Time
}

// loadDevices drops the relays of a table that another device saved. The directory may have been prepared by relays that are not
// in this fleet, and peers name the ones that are. A ready replica asks no peer, so it drops only the table's previous owner.
func (r *Replica) loadDevices(state State) error {
	value, err := r.store.GetSetting(deviceTableSetting)
	reader := codec.NewReader(value)
	saved := make([][]byte, reader.Count(readiness.RelayCapacity))
	owner := string(reader.Rest())
	if err == nil {
		err = r.loadRevokedDevices()
	}
	for slot := 0; slot < len(saved) && err == nil; slot++ {
		saved[slot], err = r.store.GetSetting(deviceSettingPrefix + strconv.Itoa(slot))
		device, _ := readiness.DecodeDevice(saved[slot])
		if owner != r.config.Name && device.IsRelay && device.Name != r.config.Name && (state != StateReady || device.Name == owner) {
			saved[slot] = nil
		}
		// A tablet must not bring the rows of such a directory into the fleet.
		if device.Rows = (readiness.DeviceRows{}); owner != r.config.Name && !r.config.IsRelay && device.Name != r.config.Name && saved[slot] != nil {
			saved[slot] = device.Encode()
		}
		if r.devices.revoked.forgotten[device.Name] {
			saved[slot] = nil
		}
	}
	r.devices.table = readiness.NewTable(readiness.Identity{Name: r.config.Name, IsRelay: r.config.IsRelay, IsRevoked: r.config.IsRevoked, IsUnlisted: r.config.IsUnlistedRelay}, saved)
	if err == nil && r.store.View().End == 0 {
		var dataset []byte
		dataset, err = r.store.GetSetting(deviceDatasetSetting)
		copy(r.devices.dataset[:], dataset)
	}
	if value == nil && err == nil && r.config.IsRelay {
		value, err = r.store.GetSetting(version1RelaysSetting)
		for line := range strings.Lines(string(value)) {
			r.devices.table.AddOutdatedDevice(strings.TrimSuffix(line, "\n"), true)
		}
	}
	if err != nil || !r.config.IsRelay {
		return err
	}
	names, err := r.store.ListSettingNames(version1CounterPrefix)
	for _, name := range names {
		if !strings.HasPrefix(name, version1DigestPrefix) {
			r.devices.table.AddOutdatedDevice(name, false)
		}
	}
	return err
}

// readVersion1Mark returns the zero mark if the store has none. Other peers remember the device too.
func (r *Replica) readVersion1Mark(name string) readiness.Mark {
	value, _ := r.store.GetSetting(version1CounterPrefix + name)
	reader := codec.NewReader(value)
	return readiness.Mark{RunID: reader.Uint(), MergedCount: reader.Uint()}
}

// saveDevices writes the changed records to destination. It takes the mutex itself.
func (r *Replica) saveDevices(destination *store.Store) error {
	d := &r.devices
	d.saveMutex.Lock()
	defer d.saveMutex.Unlock()
	r.mutex.Lock()
	if generation := destination.View().Generation; destination != r.store || generation != d.savedGeneration {
		d.savedGeneration, d.revoked.isUnsaved = generation, true
		d.table.MarkAllUnsaved()
	}
	settings := []store.Setting{{Name: deviceTableSetting, Value: append(codec.AppendUints(nil, uint64(d.table.Len())), r.config.Name...)}}
	devices := d.table.TakeUnsaved()
	for _, device := range devices {
		settings = append(settings, store.Setting{Name: deviceSettingPrefix + strconv.Itoa(device.Slot), Value: device.Data})
	}
	settings = append(settings, r.takeRevokedDevices()...)
	dataset := r.getDataset()
	r.mutex.Unlock()
	if len(settings) == 1 {
		return nil
	}
	if destination.View().End == 0 && dataset != (block.ID{}) {
		settings = append(settings, store.Setting{Name: deviceDatasetSetting, Value: dataset[:]})
	}
	if defect.IsEnabled(defect.CommitUnderMutex) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		return destination.PutSettings(settings...)
	}
	err := destination.PutSettings(settings...)
	committed := destination.GetLatestView()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err != nil {
		d.table.MarkAllUnsaved()
		d.revoked.isUnsaved = true
	} else if r.config.IsRelay && destination == r.store && committed.Generation == d.savedGeneration {
		r.rows.commits.add(r.store, func(view *store.View) {
			for _, device := range devices {
				if view.Generation == committed.Generation {
					d.table.GetRowSet().MarkStored(device.Rows)
				}
			}
		})
	}
	return err
}

// SaveDevices commits the device table and its rows, so that a backup has their latest state.
func (r *Replica) SaveDevices() error { return r.saveDevices(r.store) }

// makeMark returns the mark of a ready device with these counts.
func makeMark(runID, epoch, mergedCount, unreplicatedCount uint64) readiness.Mark {
	return readiness.Mark{RunID: runID, Epoch: epoch, MergedCount: mergedCount, ReplicatedCount: mergedCount - min(mergedCount, unreplicatedCount)}
}

// raiseOwnMark makes the disk itself remember that this device has served data.
func (r *Replica) raiseOwnMark() {
	if view, current := r.store.View(), r.readiness.machine.GetCurrent(); current.State == StateReady {
		mark := makeMark(r.config.RunID, current.Epoch, view.BlockCount, view.Replication.CountUnreplicated())
		r.devices.table.RaiseMark(r.config.Name, mark, r.readiness.startCount)
	}
}

// makeHello takes the results of readVersion1Mark and Store.GetLostDigest.
func (s *Session) makeHello(version1Mark readiness.Mark, lostDigest uint64) *wire.Hello {
	r := s.replica
	r.devices.connectionCount++
	s.device = deviceSession{connectionID: r.devices.connectionCount, sentMark: r.devices.table.GetMark(s.peer.Name)}
	if s.device.sentMark.IsZero() {
		s.device.sentMark = version1Mark
	}
	hello := &wire.Hello{Genesis: r.getDataset(), RunID: r.config.RunID, StartCount: r.readiness.startCount, Mark: wire.Mark{Mark: s.device.sentMark}}
	hello.Revision, hello.Capabilities, hello.IsUploadOnly = wire.Revision, s.capabilities, r.isUploadOnly
	hello.ExpectedBytes, hello.LostDigest = s.sender.Size.Estimate(), lostDigest
	hello.IncarnationID, s.rows.sentIncarnationID = r.record.current.IncarnationID, r.record.current.IncarnationID
	if s.peer.IsRelay {
		hello.IsMetered = r.isMetered
		hello.Release, hello.HasMetNoRelay = r.config.Release, !r.config.IsRelay && !r.devices.table.HasRelayMark()
	}
	return hello
}

// recordHello takes the hello of a peer with the same dataset.
func (s *Session) recordHello(now time.Time) {
	if s.handleMark(s.hello.Mark.Mark); s.peer.IsRelay {
		s.replica.devices.table.AddRelay(s.peer.Name)
	}
	s.recordIncarnation(s.hello.IncarnationID)
	s.replica.rows.remover.ResetBackoff(now)
}

func (s *Session) handleMark(mark readiness.Mark) {
	s.device.hasOwnMark = s.device.hasOwnMark || !mark.IsZero()
	s.replica.observeOwnMark(mark)
}

// recordDevice enters the peer's latest announcement in the table.
func (s *Session) recordDevice(now time.Time, isFirst bool) {
	table, latest := s.replica.devices.table, &s.offer.latest
	if isFirst {
		table.AddPeer(now, s.peer.Name, s.peer.IsRelay)
		table.RaiseMark(s.peer.Name, s.device.sentMark, s.device.sentMark.MergedCount)
	}
	if latest.State == StateReady {
		s.replica.devices.dataset = cmp.Or(s.replica.getDataset(), s.hello.Genesis)
		table.RaiseMark(s.peer.Name, makeMark(s.hello.RunID, latest.Epoch, latest.End, latest.UnreplicatedBlocks), s.hello.StartCount)
	}
	if isFirst {
		s.observeDevice(now)
	}
}

func (s *Session) observeDevice(now time.Time) {
	r, latest := s.replica, &s.offer.latest
	if !r.config.IsRelay || !s.hasAnnounced() || r.sessionsByName[s.peer.Name] != s {
		return
	}
	view := r.store.View()
	sharedCount, health := s.countSharedBlocks(view), latest.OwnHealth
	if health.Health == "" && latest.State != StateReady {
		health.Health = latest.State.String() // The first announcement of a run precedes its first health code.
	}
	r.devices.table.Observe(now, s.peer.Name, readiness.Condition{
		Version: s.hello.Release, OwnHealth: health, LastContact: s.getLastReceived(),
		SharedCount: sharedCount, LagBlocks: view.BlockCount - sharedCount, UnreplicatedBlocks: s.countUnsentBlocks(view) + latest.SalvagedBlocks,
		Position: readiness.MakePosition(s.hello.RunID, readiness.Durable{State: latest.State, Epoch: latest.Epoch}, latest.End),
	}, s.fetch.Relation == RelationSubscriber)
}

// recordDisconnect runs before the session is removed.
func (s *Session) recordDisconnect(now time.Time) {
	if r := s.replica; r.sessionsByName[s.peer.Name] == s {
		s.observeDevice(now)
		r.devices.table.RecordDisconnect(s.peer.Name)
	}
}

// observeDevices enters this relay and its peers in the table, and returns the most blocks that any of them has.
func (r *Replica) observeDevices(now time.Time) uint64 {
	view := r.store.View()
	lagBlocks := r.countLagBlocks(view)
	r.raiseOwnMark()
	r.devices.table.Observe(now, r.config.Name, readiness.Condition{
		Version: r.config.Release, OwnHealth: r.getOwnHealth(), LastContact: now,
		SharedCount: view.BlockCount, LagBlocks: lagBlocks, UnreplicatedBlocks: view.Replication.UnreplicatedCount,
		Position: readiness.MakePosition(r.config.RunID, r.readiness.machine.GetCurrent(), view.BlockCount),
	}, false)
	for _, s := range r.sessions {
		s.observeDevice(now)
	}
	return view.BlockCount + lagBlocks
}

// ListFleet returns every device that this relay knows, sorted by name.
func (r *Replica) ListFleet(now time.Time) []readiness.Device {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.devices.table.ListFleet(now, r.observeDevices(now))
}

// RecordOutdatedDevice enters a device that was refused for its earlier protocol in a relay's table.
func (r *Replica) RecordOutdatedDevice(now time.Time, name string, isRelay bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.config.IsRelay {
		r.devices.table.RecordOutdatedContact(now, name, isRelay)
	}
}

// RecordUngrantedTablet enters a tablet that has connected without a grant for any dataset in a relay's table.
func (r *Replica) RecordUngrantedTablet(now time.Time, name string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.config.IsRelay {
		r.devices.table.RecordUngrantedContact(now, name)
	}
}

// HasOtherRelay reports whether this node knows of a relay, besides itself, that is not revoked.
func (r *Replica) HasOtherRelay() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	_, found := r.devices.table.FindOtherRelay()
	return found
}

// updateDevices does the periodic work of the device table. It takes the mutex itself, since Config.GetHealth calls the replica.
func (r *Replica) updateDevices(now time.Time) {
	d := &r.devices
	// Only Tick uses nextGossip and nextSave.
	isGossipDue, health := !now.Before(d.nextGossip), readiness.OwnHealth{}
	if isGossipDue {
		d.nextGossip = now.Add(gossipInterval)
		if r.config.GetHealth != nil {
			health = r.config.GetHealth(now)
		}
	}
	r.mutex.Lock()
	if isGossipDue {
		d.health = health
	}
	if r.config.IsRelay {
		r.checkDevices(now, isGossipDue)
	}
	isSaveDue := !now.Before(d.nextSave) || d.table.HasNewFact()
	r.mutex.Unlock()
	if isSaveDue {
		d.nextSave = now.Add(deviceSaveInterval)
		_ = r.saveDevices(r.store) // The next save tries again.
	}
}
