package overlay

import (
	"errors"
	"sync"
	"time"

	"github.com/norvane/dagkv/internal/identity"
)

// saveRetryInterval is the time between attempts to save revocations or a renewal after a failure.
const saveRetryInterval = time.Second

// secretFiles serializes the writes of the revocation and renewal files.
type secretFiles struct {
	mutex sync.Mutex
	// retrySignal wakes runSaveRetries.
	retrySignal chan struct{}
	// isFailing says that the last call of saveSecrets has left something unsaved.
	isFailing   bool
	revocations revocationFiles
	// unsavedRenewal is a renewal that the state directory lacks, unsavedCredentials one that the credentials file lacks.
	unsavedRenewal, unsavedCredentials []byte
}

// saveSecrets writes whatever is unsaved, and schedules a retry if that fails. It returns the error of the revocations.
func (o *Overlay) saveSecrets() error {
	files := &o.secretFiles
	files.mutex.Lock()
	defer files.mutex.Unlock()
	revocationError := o.saveRevocations()
	err := errors.Join(revocationError, o.saveRenewal())
	if err != nil {
		if !files.isFailing {
			o.logger.Error("cannot save revocations or a certificate renewal; retrying", "error", err)
		}
		sendSignal(files.retrySignal)
	}
	files.isFailing = err != nil
	return revocationError
}

// saveReceivedSecrets leaves a failing disk to runSaveRetries, so that it neither ends nor slows a link.
func (o *Overlay) saveReceivedSecrets() {
	o.secretFiles.mutex.Lock()
	isFailing := o.secretFiles.isFailing
	o.secretFiles.mutex.Unlock()
	if !isFailing {
		_ = o.saveSecrets() // It logs its error.
	}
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
		} else if stateError == nil && !files.isFailing {
			o.logger.Warn("cannot save the renewed certificate in the credentials file", "error", credentialsError)
		}
	}
	return stateError
}
