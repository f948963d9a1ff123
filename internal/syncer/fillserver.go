package syncer

import (
	"errors"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/wire"
)

// A refused block costs no further traffic. The refusing node looks for it locally, and tells the peer once it can read it.
const (
	refusedFillCheckInterval = 2 * time.Second
	// maxRefusedFillIDs limits the blocks that are checked for one peer. The others wait for one of those, or for a reconnect.
	maxRefusedFillIDs = 16 * wire.MaxFillIDs
	// refusedFillChecks is the number of blocks that one check looks up.
	refusedFillChecks = wire.MaxFillIDs
)

// servedFill is the peer's side of the fills on a session. Replica.mutex guards it.
type servedFill struct {
	request *wire.Fill
	// refused rotates, so that each check starts with the blocks that have waited longest.
	refused   []block.ID
	nextCheck time.Time
}

func (s *Session) handleFillRequest(m *wire.Fill) error {
	if s.fill.served.request != nil {
		return errors.New("peer sent a fill request before the previous one was answered")
	}
	s.fill.served.request = m
	s.driver.Wake()
	return nil
}

func (f *servedFill) isCheckDue(now time.Time) bool {
	return len(f.refused) > 0 && !now.Before(f.nextCheck)
}

// serveFill runs in Next when no other pack is due, and reports whether it has started one. It takes the mutex itself.
func (s *Session) serveFill(now time.Time) bool {
	r, served := s.replica, &s.fill.served
	r.mutex.Lock()
	request := served.request
	served.request = nil
	var checked []block.ID
	if served.isCheckDue(now) {
		checked = served.refused[:min(len(served.refused), refusedFillChecks)]
		served.refused, served.nextCheck = slices.Concat(served.refused[len(checked):], checked), now.Add(refusedFillCheckInterval)
	}
	r.mutex.Unlock()
	isAvailable := slices.ContainsFunc(checked, r.server.IsReadable)
	isStarted := request != nil && s.sender.StartFill(request)
	if !isAvailable && (request == nil || isStarted) {
		return isStarted
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if isAvailable {
		served.refused = nil
		s.queue(&wire.FillAvailable{})
	}
	if request != nil && !isStarted {
		for _, id := range request.IDs {
			if len(served.refused) < maxRefusedFillIDs && !slices.Contains(served.refused, id) {
				served.refused = append(served.refused, id)
			}
		}
		served.nextCheck = now.Add(refusedFillCheckInterval)
		s.queue(&wire.FillRefused{})
	}
	return isStarted
}
