package main

import (
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/norvane/dagkv/internal/identity"
)

const endpointRetryInterval = time.Second

// publishEndpoint writes content to path. A node on a full disk still serves reads, so a failed write is repeated in the background.
func publishEndpoint(path string, content []byte, logger *slog.Logger) (remove func()) {
	stop := make(chan struct{})
	var retries sync.WaitGroup
	if err := identity.WriteSecret(path, content); err != nil {
		logger.Warn("clients cannot find this node with --data until its endpoint file is written", "error", err)
		retries.Go(func() {
			for err != nil {
				select {
				case <-stop:
					return
				case <-time.After(endpointRetryInterval):
					err = identity.WriteSecret(path, content)
				}
			}
		})
	}
	return func() {
		close(stop)
		retries.Wait()
		_ = os.Remove(path) // It may never have been written.
	}
}
