package linkproxy

import (
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A read buffer grows from the minimum while reads fill it, so idle connections stay small.
	minBufferBytes = 2 << 10
	maxBufferBytes = 128 << 10
	// maxWindowBytes bounds the bytes in flight in one pipe, like a TCP window.
	maxWindowBytes = 8 << 20
	// segmentBytes is the TCP payload of an Ethernet frame.
	segmentBytes = 1460
	// A rate-limited link delivers in chunks of chunkDuration, at least one segment each.
	chunkDuration        = 2 * time.Millisecond
	defaultQueueDuration = 100 * time.Millisecond
)

// direction is one direction of the link, shared by all connections.
type direction struct {
	deliveredBytes atomic.Int64
	mutex          sync.Mutex
	busyUntil      time.Time
}

// reserve returns when a transmission of the given duration, queued now, leaves the link.
func (d *direction) reserve(duration time.Duration) time.Time {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if now := time.Now(); d.busyUntil.Before(now) {
		d.busyUntil = now
	}
	d.busyUntil = d.busyUntil.Add(duration)
	return d.busyUntil
}

func (s *Settings) countBytes(duration time.Duration) int {
	return int(min(float64(s.BitsPerSecond)/8*duration.Seconds(), maxWindowBytes))
}

func (s *Settings) computeDuration(byteCount int) time.Duration {
	return time.Duration(float64(byteCount) * 8 / float64(s.BitsPerSecond) * float64(time.Second))
}

// chunk is data in flight. A chunk with err set ends the stream.
type chunk struct {
	data    []byte
	err     error
	arrival time.Time
}

// pipe carries one direction of one connection, between one reader and one writer goroutine.
type pipe struct {
	connection *connection
	direction  *direction
	pushed     chan struct{}
	popped     chan struct{}

	mutex       sync.Mutex
	chunks      []chunk
	queuedBytes int
}

func newPipe(connection *connection, direction *direction) *pipe {
	return &pipe{connection: connection, direction: direction, pushed: make(chan struct{}, 1), popped: make(chan struct{}, 1)}
}

func (p *pipe) readFrom(source *net.TCPConn) {
	var buffer []byte
	bufferBytes := minBufferBytes
	for {
		if len(buffer) == 0 {
			buffer = make([]byte, bufferBytes)
		}
		byteCount, err := source.Read(buffer)
		if byteCount == bufferBytes || byteCount > maxBufferBytes/4 {
			bufferBytes = min(2*bufferBytes, maxBufferBytes)
		} else if byteCount < bufferBytes/16 && byteCount < len(buffer) {
			bufferBytes = max(bufferBytes/2, minBufferBytes)
		}
		if !p.transmit(buffer[:byteCount]) {
			return
		}
		buffer = buffer[byteCount:]
		if err != nil {
			p.push(chunk{err: err, arrival: time.Now().Add(p.connection.proxy.Settings().Delay)}, maxWindowBytes)
			return
		}
	}
}

// transmit queues data on the link and blocks while the queue is full. It returns false once the connection has ended.
func (p *pipe) transmit(data []byte) bool {
	ctx := p.connection.ctx
	for len(data) > 0 && !p.connection.blackholed.Load() {
		settings, ok := p.connection.proxy.waitWhileStalled(ctx)
		if !ok {
			return false
		}
		if settings.BitsPerSecond <= 0 {
			return p.push(chunk{data: data, arrival: time.Now().Add(settings.Delay)}, maxWindowBytes)
		}
		queueBytes := settings.QueueBytes
		if queueBytes <= 0 {
			queueBytes = settings.countBytes(defaultQueueDuration)
		}
		byteCount := min(len(data), max(segmentBytes, settings.countBytes(chunkDuration)))
		departure := p.direction.reserve(settings.computeDuration(byteCount))
		windowBytes := 2 * (queueBytes + settings.countBytes(settings.Delay) + segmentBytes)
		if !p.push(chunk{data: data[:byteCount], arrival: departure.Add(settings.Delay)}, windowBytes) ||
			!sleepUntil(ctx, departure.Add(-settings.computeDuration(queueBytes))) {
			return false
		}
		data = data[byteCount:]
	}
	return true
}

// writeTo delivers chunks until the stream or the connection ends. The
// destination is nil if the connection was blackholed from the start.
func (p *pipe) writeTo(destination *net.TCPConn) {
	c := p.connection
	for {
		next, ok := p.pop()
		if !ok || !sleepUntil(c.ctx, next.arrival) {
			return
		}
		settings, ok := c.proxy.waitWhileStalled(c.ctx)
		switch {
		case !ok:
			return
		case c.blackholed.Load():
		case next.err == nil:
			p.deliver(destination, next.data, settings.CutAfterBytes)
		case errors.Is(next.err, io.EOF):
			_ = destination.CloseWrite() // A failure reaches the opposite pipe's reader.
		default:
			c.cancel(next.err)
		}
		if next.err != nil {
			return
		}
	}
}

func (p *pipe) deliver(destination *net.TCPConn, data []byte, cutAfterBytes int64) {
	c := p.connection
	totalBytes := c.deliveredBytes.Add(int64(len(data)))
	mustCut := cutAfterBytes > 0 && totalBytes >= cutAfterBytes
	if mustCut {
		data = data[:max(0, int64(len(data))-(totalBytes-cutAfterBytes))]
	}
	// Counting first means that a receiver never sees bytes that Statistics omits.
	p.direction.deliveredBytes.Add(int64(len(data)))
	writtenBytes, err := destination.Write(data)
	p.direction.deliveredBytes.Add(int64(writtenBytes - len(data)))
	if mustCut {
		c.cut()
	} else if err != nil {
		// The opposite pipe may still hold the last bytes that the destination sent.
		time.AfterFunc(c.proxy.Settings().Delay, func() { c.cancel(err) })
	}
}

// push appends next, then blocks while more than windowBytes are in flight.
func (p *pipe) push(next chunk, windowBytes int) bool {
	p.mutex.Lock()
	p.chunks = append(p.chunks, next)
	p.queuedBytes += len(next.data)
	notify(p.pushed)
	for p.queuedBytes > windowBytes {
		p.mutex.Unlock()
		if !p.waitForSignal(p.popped) {
			return false
		}
		p.mutex.Lock()
	}
	p.mutex.Unlock()
	return true
}

func (p *pipe) pop() (chunk, bool) {
	p.mutex.Lock()
	for len(p.chunks) == 0 {
		p.mutex.Unlock()
		if !p.waitForSignal(p.pushed) {
			return chunk{}, false
		}
		p.mutex.Lock()
	}
	defer p.mutex.Unlock()
	next := p.chunks[0]
	p.chunks[0] = chunk{}
	p.chunks = p.chunks[1:]
	p.queuedBytes -= len(next.data)
	notify(p.popped)
	return next, true
}

func (p *pipe) waitForSignal(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	case <-p.connection.ctx.Done():
		return false
	}
}

func notify(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
