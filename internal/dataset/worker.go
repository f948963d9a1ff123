package dataset

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/norvane/dagkv/internal/backoff"
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/statement"
)

// A step that fails, as on a full disk, is repeated after a delay that doubles between these.
var retryPolicy = backoff.Policy{Min: time.Second, Max: 30 * time.Second}

// withdrawnSerial precedes the serial number of every statement, so a departure with it confirms the end of no access.
// It records only that the device has held the dataset.
const withdrawnSerial = 1

// plan is what the statements say about this device and one dataset.
type plan struct {
	rights statement.Rights
	// genesis is zero without a descriptor.
	genesis    block.ID
	isUnlisted bool
	// isExcluded is statement.Set.IsExcluded. hasDeparted says that the device has reported a departure from the dataset at some time, and has not withdrawn it.
	isExcluded, hasDeparted bool
	// departureSerial restarts the worker if a departure that this device has signed before a wipe supersedes its own.
	departureSerial uint64
	// awaitsSave delays a demotion, since a restart with the previous grant would accept writes that can never be uploaded.
	awaitsSave bool
	// descriptorCount repeats checkDefaultGenesis for each new descriptor. It is 0 for the other datasets.
	descriptorCount int
}

func (m *Manager) makePlan(name string) plan {
	set, self := m.config.Statements, m.config.Self
	p := plan{rights: set.GetRights(self, name), isExcluded: set.IsExcluded(self.Name, name)}
	if descriptor := set.GetDescriptor(name); descriptor != nil {
		p.genesis, p.isUnlisted = descriptor.GetGenesisID(), self.IsRelay && !descriptor.HasRelay(self.Name)
	}
	if name == statement.DefaultDataset {
		p.descriptorCount = len(set.ListDescribed())
	}
	departure := set.Get(statement.DepartureKey(self.Name))
	left, _ := departure.GetEntry(name)
	p.hasDeparted = left.LeavingSerial > withdrawnSerial
	if p.rights.IsLeaving() {
		p.awaitsSave = p.rights.Access != statement.AccessNone && !m.config.AreStatementsSaved()
		p.departureSerial = departure.GetSerial()
	}
	return p
}

// worker applies the plans of one dataset in turn.
type worker struct {
	manager *Manager
	name    string

	// replicaMutex guards replica, which is nil while the dataset is closed. It is held while a plan is applied.
	replicaMutex sync.Mutex
	replica      Replica

	// Manager.mutex guards the rest.

	plan plan
	// ctx ends with plan. It is nil before the first one.
	ctx    context.Context
	cancel context.CancelFunc
	// isApplied says that held follows plan. held is nil unless users may see the dataset.
	isApplied bool
	held      *Held
	turn      turn
}

func (m *Manager) newWorker(name string, replica Replica) *worker {
	return &worker{manager: m, name: name, replica: replica}
}

// setPlan needs Manager.mutex.
func (w *worker) setPlan(next plan) {
	switch {
	case w.ctx == nil:
		w.manager.group.Go(w.run)
	case next == w.plan:
		return
	default:
		w.cancel()
	}
	w.plan, w.isApplied = next, false
	w.ctx, w.cancel = context.WithCancel(w.manager.ctx)
}

func (w *worker) run() {
	m := w.manager
	for delay := retryPolicy.Min; m.ctx.Err() == nil; {
		m.mutex.Lock()
		ctx, current := w.ctx, w.plan
		m.mutex.Unlock()
		w.replicaMutex.Lock()
		err := w.applyPlan(ctx, current)
		w.replicaMutex.Unlock()
		var retry <-chan time.Time
		if err != nil && ctx.Err() == nil {
			m.config.Logger.Error("cannot open, leave or erase a dataset; retrying", "dataset", w.name, "error", err, "delay", delay)
			retry, delay = time.After(delay), retryPolicy.GetNextDelay(delay)
		} else {
			delay = retryPolicy.Min
		}
		w.markApplied(ctx)
		select {
		case <-ctx.Done():
		case <-retry:
		}
	}
	w.replicaMutex.Lock()
	defer w.replicaMutex.Unlock()
	w.closeReplica()
}

// markApplied has no effect if the plan of ctx has been replaced.
func (w *worker) markApplied(ctx context.Context) {
	w.manager.mutex.Lock()
	defer w.manager.mutex.Unlock()
	w.isApplied = w.isApplied || ctx.Err() == nil
	w.manager.publishChange()
}

func (w *worker) setHeld(held *Held) {
	w.manager.mutex.Lock()
	defer w.manager.mutex.Unlock()
	w.held = held
	w.manager.publishChange()
}

func (w *worker) applyPlan(ctx context.Context, p plan) error {
	if isStored, err := w.isStored(); err != nil {
		return err
	} else if !isStored && p.rights.IsLeaving() {
		return w.manager.reportDeparture(w.name, p.rights.LeavingSerial)
	} else if !isStored && !p.rights.MayConnect() {
		w.setHeld(nil)
		return nil
	}
	held := Held{Name: w.name, Access: p.rights.Access, IsLeaving: p.rights.IsLeaving() || !p.rights.MayConnect()}
	if held.Error = w.openReplica(); held.Error != nil {
		w.setHeld(&held)
		return held.Error
	}
	if held.Error = w.checkDefaultGenesis(); held.Error != nil {
		w.startTurns(Mode{})
		w.replica.SetMode(Mode{})
		w.setHeld(&held)
		return held.Error
	}
	held.Replica = w.replica
	if isErased, err := w.eraseIfUnneeded(ctx, p); isErased || err != nil {
		if err == nil {
			err = w.applyPlan(ctx, p)
		}
		return err
	}
	if w.replica == nil {
		return nil
	}
	if p.rights.MayConnect() {
		w.clearOriginWhenReady(ctx)
	}
	mode := Mode{IsConnected: p.rights.MayConnect(), IsWritable: p.rights.Access == statement.AccessWrite, IsUnlisted: p.isUnlisted}
	mode.IsLeaving = p.rights.IsLeaving() && p.rights.Access == statement.AccessNone
	w.startTurns(mode)
	w.replica.SetMode(mode)
	w.setHeld(&held)
	if w.isUngrantedCopy(ctx, p) {
		w.markApplied(ctx)
		return w.eraseUngrantedCopy(ctx)
	}
	if w.manager.config.Self.IsRelay && !p.rights.MayConnect() && p.hasDeparted {
		// The directory is from a backup that precedes the departure. Without that, the relay is leaving again, and its peers admit it for the hand-over.
		w.manager.config.Logger.Info("a dataset that this relay has left is stored again; repeating the hand-over", "dataset", w.name)
		return w.manager.reportDeparture(w.name, withdrawnSerial)
	}
	if !p.rights.IsLeaving() || p.awaitsSave {
		return nil
	}
	w.markApplied(ctx)
	return w.leave(ctx, p)
}

// isStored is true for the default dataset only while that is open. It is closed only after its erasure.
func (w *worker) isStored() (bool, error) {
	if w.replica != nil {
		return true, nil
	}
	return w.manager.config.Directory.IsStored(w.name)
}

func (w *worker) openReplica() (err error) {
	if w.replica == nil {
		w.manager.openSlots <- struct{}{}
		w.replica, err = w.manager.config.Open(w.name)
		<-w.manager.openSlots
	}
	return err
}

// takeReplica hides the dataset, and returns its replica or nil.
func (w *worker) takeReplica() (replica Replica) {
	w.setHeld(nil)
	w.startTurns(Mode{})
	replica, w.replica = w.replica, nil
	return replica
}

func (w *worker) closeReplica() {
	if replica := w.takeReplica(); replica != nil {
		replica.Close()
	}
}

// eraseIfUnneeded erases a replica that cannot be handed over, and provably has nothing to lose. It closes a new dataset that awaits its descriptor.
func (w *worker) eraseIfUnneeded(ctx context.Context, p plan) (isErased bool, err error) {
	isDescribed := p.genesis != block.ID{}
	if !isDescribed && p.rights.MayConnect() {
		return false, nil
	}
	if !p.rights.MayConnect() {
		w.replica.SetMode(Mode{})
	}
	content, err := w.replica.GetContent(ctx)
	isNew := content.BlockCount == 1 && w.name != statement.DefaultDataset
	switch {
	case ctx.Err() != nil: // A later plan decides. Until then nobody may use a replica that it could erase.
		return false, ctx.Err()
	case err != nil:
		return false, nil //nolint:nilerr // The replica stays, and serves what it can.
	case isNew && !isDescribed:
		w.closeReplica()
		return false, nil
	case isNew && content.Genesis != p.genesis: // Another relay has created the dataset too.
	case p.rights.MayConnect() || content.HasUnsentWrites:
		return false, nil
	case content.BlockCount == 0:
	case w.manager.config.Self.IsRelay || !p.isExcluded || content.HasWritten && !p.hasDeparted:
		return false, nil
	case !p.hasDeparted:
		// A forced grant has ended the access. After a later grant, the device must know that it has served the dataset.
		if err := w.erase(); err != nil {
			return true, err
		}
		return true, w.manager.reportDeparture(w.name, withdrawnSerial)
	}
	return true, w.erase()
}

func (w *worker) erase() error {
	// A dataset that is no longer listed must already refuse calls.
	w.startTurns(Mode{})
	err := w.replica.CloseForErasure()
	if w.takeReplica(); err == nil {
		err = w.manager.config.Directory.Erase(w.name)
	}
	if err != nil {
		return fmt.Errorf("erase: %w", err)
	}
	return nil
}

// leave erases before it reports. A directory without rights is therefore never one whose upload is known to be complete.
func (w *worker) leave(ctx context.Context, p plan) error {
	w.manager.config.Logger.Info("access has ended; waiting until the relays have every block", "dataset", w.name)
	if err := w.replica.HandOver(ctx); err != nil {
		return err
	}
	if p.rights.Access == statement.AccessNone {
		if err := w.erase(); err != nil {
			return err
		}
	}
	w.manager.config.Logger.Info("the relays have every block", "dataset", w.name, "erased", w.replica == nil)
	return w.manager.reportDeparture(w.name, p.rights.LeavingSerial)
}
