package syncer

import (
	"context"
	"sync"
	"time"
)

// Connection is an ordered, authenticated stream of frames.
type Connection interface {
	// Receive returns the next frame, which the caller owns.
	Receive() ([]byte, error)
	Send(frames ...[]byte) error
	// Close unblocks Receive and Send.
	Close() error
	SetRoundTrip(time.Duration)
}

// The reader decompresses the next pack while the handler hashes and stores the
// previous one. These limit what waits between them.
const (
	maxQueuedMessages = 64
	maxPacksInMemory  = 2
)

const quietCheckInterval = time.Second

// Run calls Tick and Maintain in real time until ctx ends.
func (r *Replica) Run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { r.runMaintenance(ctx) })
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		view := r.store.View()
		r.isResting.Store(false)
		timer.Reset(time.Until(r.extendSleep(r.Tick(time.Now()))))
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		case <-view.Superseded():
		case <-r.tickRequests:
		}
	}
}

// extendSleep postpones the periodic check of a quiet replica, since wake-ups are most of an idle tablet's CPU time.
func (r *Replica) extendSleep(deadline time.Time) time.Time {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !deadline.Equal(r.nextCheck) || !r.isQuiet() {
		return deadline
	}
	r.isResting.Store(true)
	return deadline.Add(quietCheckInterval - checkInterval)
}

func signal(events chan<- struct{}) {
	select {
	case events <- struct{}{}:
	default:
	}
}

func (r *Replica) runMaintenance(ctx context.Context) {
	for ctx.Err() == nil {
		if !r.Maintain(ctx, time.Now()) {
			select {
			case <-ctx.Done():
			case <-r.maintenanceRequests:
			case <-time.After(time.Second):
			}
		}
	}
}

// Serve runs a session on connection until it fails or ctx ends, and returns the cause.
func (r *Replica) Serve(ctx context.Context, peer Peer, connection Connection) error {
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	wake := make(chan struct{}, 1)
	s := r.AddSession(time.Now(), peer, Driver{Abort: abort, Wake: func() { signal(wake) }})
	messages, packSlots := make(chan *Message, maxQueuedMessages), make(chan struct{}, maxPacksInMemory)
	var group sync.WaitGroup
	group.Go(func() {
		<-ctx.Done()
		_ = connection.Close() // The cause is already recorded.
	})
	group.Go(func() {
		defer close(messages)
		abort(s.readMessages(connection, messages, packSlots))
	})
	group.Go(func() { s.writeFrames(ctx, connection, wake, abort) })
	// The packs that arrived before a cut are stored before the next fetch can start.
	var err error
	for m := range messages {
		if err == nil {
			if err = s.Handle(time.Now(), m); err != nil {
				abort(err)
			}
		}
		if m.hasPayload() {
			<-packSlots
		}
		if m.kind == kindPong {
			connection.SetRoundTrip(s.getRoundTrip())
		}
	}
	group.Wait()
	s.Close(time.Now())
	if err != nil {
		return err
	}
	return context.Cause(ctx)
}

func (s *Session) getRoundTrip() time.Duration {
	s.replica.mutex.Lock()
	defer s.replica.mutex.Unlock()
	return s.keepalive.roundTrip
}

func (s *Session) readMessages(connection Connection, messages chan<- *Message, packSlots chan<- struct{}) error {
	for {
		frame, err := connection.Receive()
		if err != nil {
			return err
		}
		m, err := s.Decode(time.Now(), frame)
		if err != nil {
			return err
		}
		if m.hasPayload() {
			packSlots <- struct{}{}
		}
		messages <- m
	}
}

func (s *Session) writeFrames(ctx context.Context, connection Connection, wake <-chan struct{}, abort func(error)) {
	for ctx.Err() == nil {
		frames, more, err := s.Next(time.Now())
		if err != nil {
			abort(err)
			return
		}
		if len(frames) > 0 {
			if err := connection.Send(frames...); err != nil {
				// The reader gets a moment to drain what arrived before the cut.
				time.AfterFunc(time.Second, func() { abort(err) })
				return
			}
		}
		if !more {
			select {
			case <-wake:
			case <-ctx.Done():
			}
		}
	}
}
