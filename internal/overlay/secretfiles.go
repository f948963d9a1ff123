package overlay

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/norvane/dagkv/internal/identity"
)

// saveRetryInterval is the time between attempts to save revocations or a renewal after a failure.
const saveRetryInterval = time.Second

// saveWaitTimeout bounds how long the refusal of a revoked peer waits for the save of its revocation.
const saveWaitTimeout = time.Second

// saveQueue holds what links have received since the last save began. Its mutex is never held during I/O.
type saveQueue struct {
	mutex   sync.Mutex
	renewal []byte
	// done is closed when the queued save ends, or after saveWaitTimeout. It is nil if no save is queued.
	done <-chan struct{}
}

// secretFiles serializes the writes of the revocation and renewal files.
type secretFiles struct {
	queue saveQueue
	mutex sync.Mutex
	// retrySignal wakes runSaveRetries.
	retrySignal chan struct{}
	// isFailing says that the last call of saveSecrets has left something unsaved.
	isFailing atomic.Bool
	// savedSummary describes revocations that are saved. It is read without the mutex, and is never nil.
	savedSummary atomic.Pointer[identity.RevocationSummary]
	// unsavedRenewal is a renewal that the state directory lacks, unsavedCredentials one that the credentials file lacks.
	unsavedRenewal, unsavedCredentials []byte
}

// saveSecrets writes whatever is unsaved, and schedules a retry if that fails. It returns the error of the revocations.
func (o *Overlay) saveSecrets() error {
	files := &o.secretFiles
	files.mutex.Lock()
	defer files.mutex.Unlock()
	files.drainQueue()
	summary := o.revocations.Summary()
	revocationError := o.config.Revocations.Save()
	if revocationError == nil {
		o.confirmSavedRevocations(summary)
	}
	err := errors.Join(revocationError, o.saveRenewal(), o.saveStatements())
	if err != nil {
		if !files.isFailing.Load() {
			o.logger.Error("cannot save revocations, statements or a certificate renewal; retrying", "error", err)
		}
		sendSignal(files.retrySignal)
	}
	files.isFailing.Store(err != nil)
	return revocationError
}

// drainQueue makes the calling save cover everything that is queued. It needs secretFiles.mutex.
func (f *secretFiles) drainQueue() {
	f.queue.mutex.Lock()
	defer f.queue.mutex.Unlock()
	if renewal := f.queue.renewal; renewal != nil {
		f.unsavedRenewal, f.unsavedCredentials = renewal, renewal
	}
	f.queue.renewal, f.queue.done = nil, nil
}

// queueSave returns saveQueue.done of a save that starts after the call. The frames that arrive during one save share the next.
func (o *Overlay) queueSave() <-chan struct{} {
	queue := &o.secretFiles.queue
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.done == nil {
		ctx, cancel := context.WithTimeout(o.ctx, saveWaitTimeout)
		queue.done = ctx.Done()
		o.group.Go(func() {
			defer cancel()
			_ = o.saveSecrets() // It logs its error.
		})
	}
	return queue.done
}

func (o *Overlay) runSaveRetries() {
	for {
		select {
		case <-o.secretFiles.retrySignal:
		case <-o.ctx.Done():
		}
		if !sleep(o.ctx, saveRetryInterval) {
			return
		}
		_ = o.saveSecrets() // It logs its error.
	}
}

// saveRenewal saves a renewal twice: the credentials file may be read-only, and the state directory may be wiped. Either copy
// suffices, so it fails only while the state directory lacks it. It needs secretFiles.mutex.
func (o *Overlay) saveRenewal() error {
	files := &o.secretFiles
	var stateError, credentialsError error
	if files.unsavedRenewal != nil {
		if stateError = identity.WriteSecret(o.getStatePath(renewalFileName), files.unsavedRenewal); stateError == nil {
			files.unsavedRenewal = nil
		}
	}
	if files.unsavedCredentials != nil {
		if credentialsError = o.renewCredentialsFile(files.unsavedCredentials); credentialsError == nil {
			files.unsavedCredentials = nil
		} else if stateError == nil && !files.isFailing.Load() {
			o.logger.Warn("cannot save the renewed certificate in the credentials file", "error", credentialsError)
		}
	}
	return stateError
}
