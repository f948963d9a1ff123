// Package instance admits calls to the open store and syncer of one dataset, across rebuilds and until it closes.
package instance

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/norvane/dagkv/internal/api"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/syncer"
)

// ErrRebuilding is the cause with which a rebuild of the index ends a run.
var ErrRebuilding = fmt.Errorf("%w: it is rebuilding its damaged index", api.ErrNotReady)

// Gate admits calls to the current run of one dataset. Its methods are safe for concurrent use.
type Gate struct {
	// DatasetName, author and DataDirectory never change. author is the name of this device.
	DatasetName, Author, DataDirectory string
	// Closing is done once the node starts to close.
	Closing context.Context
	// ReadBudget is shared by the datasets of the process.
	ReadBudget *ReadBudget
	// Run changes under both storeLock and runLock, so it may be read within UseNode. Other callers use GetRun.
	*Run
	// storeLock is held for reading by each call into the store, and for writing as a run starts or stops. It guards isStoreClosed.
	storeLock     sync.RWMutex
	isStoreClosed bool
	runLock       sync.Mutex
	// writeLock guards isWritable, and is held for reading by each local write.
	writeLock  sync.RWMutex
	isWritable bool
}

// SetRun makes run the current one. It waits for the calls in progress, and then passes the change to synchronize, which must call it.
func (g *Gate) SetRun(run *Run, synchronize func(change func())) {
	g.storeLock.Lock()
	defer g.storeLock.Unlock()
	synchronize(func() {
		g.runLock.Lock()
		defer g.runLock.Unlock()
		g.Run, g.isStoreClosed = run, false
	})
}

// WaitForCalls returns once the calls that are in progress have ended.
func (g *Gate) WaitForCalls() {
	g.storeLock.Lock()
	g.storeLock.Unlock() //nolint:staticcheck // The lock only waits for its readers.
}

// SetWritable returns once the local writes that are in progress have ended.
func (g *Gate) SetWritable(isWritable bool) {
	g.writeLock.Lock()
	defer g.writeLock.Unlock()
	g.isWritable = isWritable
}

// GetRun returns the current run, for use outside UseStore. Its store may be closed at any time.
func (g *Gate) GetRun() *Run {
	g.runLock.Lock()
	defer g.runLock.Unlock()
	return g.Run
}

// CloseStore follows the end of the run. It is idempotent.
func (g *Gate) CloseStore() error {
	g.storeLock.Lock()
	defer g.storeLock.Unlock()
	if g.isStoreClosed {
		return nil
	}
	g.isStoreClosed = true
	return g.Store.Close()
}

// UseNode keeps Close from returning while use runs. use must not call it again.
func (g *Gate) UseNode(use func() error) error {
	g.storeLock.RLock()
	defer g.storeLock.RUnlock()
	if g.Closing.Err() != nil {
		return context.Cause(g.Closing)
	}
	return use()
}

// UseStore is UseNode for calls that need the store to be open.
func (g *Gate) UseStore(use func() error) error {
	return g.UseNode(func() error {
		if g.Running.Err() != nil {
			return context.Cause(g.Running)
		}
		err := use()
		if fileutil.IsOutOfDescriptors(err) && !errors.Is(err, api.ErrStorage) {
			return fmt.Errorf("%w: %w", api.ErrBusy, store.ErrOutOfDescriptors)
		}
		return g.Store.ClassifyError(err)
	})
}

// UseData is UseStore for calls that read or write user data.
func (g *Gate) UseData(ctx context.Context, use func() error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	return g.UseStore(func() error {
		if state := g.Replica.State(); state != syncer.StateReady {
			return fmt.Errorf("%w: it is %s, and serves data once it has caught up with its peers", api.ErrNotReady, state)
		}
		return use()
	})
}

// UseRun is UseStore for a later step of a call that started in run.
func (g *Gate) UseRun(run *Run, use func() error) error {
	return g.UseStore(func() error {
		if g.Run != run {
			return ErrRebuilding
		}
		return use()
	})
}

// UseWriteAccess keeps the node's grant from ending while write runs.
func (g *Gate) UseWriteAccess(write func() error) error {
	g.writeLock.RLock()
	defer g.writeLock.RUnlock()
	if !g.isWritable {
		return fmt.Errorf("%w: device %q has no write access to the dataset %q", api.ErrForbidden, g.Author, g.DatasetName)
	}
	return write()
}

// UseStoreToWrite is UseStore within UseWriteAccess.
func (g *Gate) UseStoreToWrite(write func() error) error {
	return g.UseStore(func() error { return g.UseWriteAccess(write) })
}
