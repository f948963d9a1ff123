package files

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/selection"
	"github.com/norvane/dagkv/internal/wire"
)

// maxRequestCount limits the unanswered requests of a connection, in each direction.
const maxRequestCount = 256

// PeerConfig describes a connection.
type PeerConfig struct {
	Name    string
	IsRelay bool
	// LinkName is equal for the connections that share a link. A new one starts with the window of the last.
	LinkName string
	// RoundTrip is that of the handshake, or 0.
	RoundTrip time.Duration
	// Wake asks for calls of TakeRequests and ReadReply. It must not block or call the exchange.
	Wake func()
}

// Peer is the exchange of files on one connection, in both directions.
// Handle, ReadReply and TakeRequests may each have their own goroutine. Only the first two use the disk.
type Peer struct {
	exchange *Exchange
	config   PeerConfig
	// served is the file of the last reply, while more requests wait. ReadReply owns it.
	served *File

	// Exchange.mutex guards the rest.
	// downloadCount downloads have this peer as their sender. sender measures it while it has requests.
	downloadCount int
	sender        *selection.Sender
	// requested are this node's unanswered requests, oldest first, of which flightBytes are still to come.
	requested    []request
	flightBytes  int64
	window       window
	minRoundTrip time.Duration
	reports      []*wire.FileRequest
	// pending are the peer's unanswered requests.
	pending []*wire.FileRequest
}

// request is the rest of a range that was requested at sentAt, behind and with flightBytes.
type request struct {
	download       *download
	generation     uint64
	offset, length int64
	sentAt         time.Time
	flightBytes    int64
}

// AddPeer adds a connection.
func (e *Exchange) AddPeer(now time.Time, config PeerConfig) *Peer {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	p := &Peer{exchange: e, config: config, minRoundTrip: config.RoundTrip}
	e.peers = append(e.peers, p)
	for _, d := range e.downloads {
		d.choosePeer(now)
	}
	return p
}

// Close moves the peer's downloads to other peers. No other method may be running.
func (p *Peer) Close(now time.Time) {
	p.closeServed()
	e := p.exchange
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.peers = slices.DeleteFunc(e.peers, func(other *Peer) bool { return other == p })
	if p.window.updatedAt.After(e.lastWindow.updatedAt) {
		e.lastWindow, e.lastLinkName = p.window, p.config.LinkName
	}
	for _, d := range e.downloads {
		if d.peer == p {
			d.setPeer(nil)
			d.choosePeer(now)
		}
	}
}

// IsReceiving reports whether the peer has requests to answer.
func (p *Peer) IsReceiving() bool {
	p.exchange.mutex.Lock()
	defer p.exchange.mutex.Unlock()
	return len(p.requested) > 0
}

func makeRequest(ref Ref, offset, length int64) *wire.FileRequest {
	return &wire.FileRequest{ID: ref.ID, Size: uint64(ref.Size), Offset: uint64(offset), Length: uint64(length)}
}

// TakeRequests returns the frames of the requests that the window has room for. Send them at once.
func (p *Peer) TakeRequests(now time.Time) (frames [][]byte) {
	e := p.exchange
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, report := range p.reports {
		frames = append(frames, wire.Encode(report))
	}
	if p.reports = nil; p.downloadCount == 0 {
		return frames
	}
	if p.config.LinkName == e.lastLinkName && e.lastWindow.updatedAt.After(p.window.updatedAt) && len(p.requested) == 0 {
		p.window = e.lastWindow
	}
	for len(p.requested) < maxRequestCount {
		var next *download
		for _, d := range e.downloads {
			if d.peer == p && d.hasRange() && (next == nil || d.precedes(next)) {
				if next = d; !d.isInterleaved {
					break
				}
			}
		}
		if next == nil || !p.hasRoom(now) && (!next.isInterleaved || p.window.isMeasured(now) || p.flightBytes >= initialInterleavedBytes) {
			break
		}
		offset, length := next.takeRange(min(ExtentBytes, p.window.getSize(now)/rangesPerWindow))
		p.flightBytes += length
		p.requested = append(p.requested, request{next, next.generation, offset, length, now, p.flightBytes})
		frames = append(frames, wire.Encode(makeRequest(next.file.ref, offset, length)))
	}
	return frames
}

func (p *Peer) hasRoom(now time.Time) bool {
	return p.flightBytes < p.window.getSize(now) && len(p.requested) < maxRequestCount
}

// Handle acts on a wire.FileRequest, wire.FileData or wire.FileRefused. An error ends the connection.
func (p *Peer) Handle(now time.Time, message wire.Message) error {
	switch m := message.(type) {
	case *wire.FileRequest:
		return p.queueRequest(m)
	case *wire.FileData:
		r, err := p.consumeData(now, int64(len(m.Data)))
		if err == nil {
			r.download.storeData(now, p, r, m.Data)
		}
		return err
	default:
		return p.handleRefusal(now)
	}
}

// consumeData returns the request that byteCount more bytes belong to, with their offset.
func (p *Peer) consumeData(now time.Time, byteCount int64) (request, error) {
	p.exchange.mutex.Lock()
	defer p.exchange.mutex.Unlock()
	if len(p.requested) == 0 || byteCount == 0 || byteCount > p.requested[0].length {
		return request{}, fmt.Errorf("peer sent %d bytes of a file that were not requested", byteCount)
	}
	r, rest := p.requested[0], &p.requested[0]
	rest.offset, rest.length, p.flightBytes = r.offset+byteCount, r.length-byteCount, p.flightBytes-byteCount
	if p.sender != nil {
		p.sender.ByteCount += uint64(byteCount)
	}
	if rest.length == 0 {
		elapsed := now.Sub(r.sentAt)
		if p.minRoundTrip == 0 || elapsed < p.minRoundTrip {
			p.minRoundTrip = max(elapsed, 1)
		}
		p.window.recordReply(now, r.flightBytes, elapsed, p.minRoundTrip)
		p.finishRequest(now)
	}
	return r, nil
}

func (p *Peer) finishRequest(now time.Time) {
	p.flightBytes -= p.requested[0].length
	if p.requested = slices.Delete(p.requested, 0, 1); p.downloadCount > 0 && p.hasRoom(now) {
		p.config.Wake()
	}
}

func (p *Peer) handleRefusal(now time.Time) error {
	p.exchange.mutex.Lock()
	defer p.exchange.mutex.Unlock()
	if len(p.requested) == 0 {
		return errors.New("peer refused a file that was not requested")
	}
	if r := p.requested[0]; r.generation == r.download.generation {
		r.download.recordRefusal(now)
	}
	p.finishRequest(now)
	return nil
}

// storeData drops the reply to a void request. A failure of the disk pauses only this download.
func (d *download) storeData(now time.Time, p *Peer, r request, data []byte) {
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	e, segment := d.exchange, d.file.ref.findSegment(r.offset)
	e.mutex.Lock()
	isNeeded := r.generation == d.generation && !d.isVerified[segment]
	e.mutex.Unlock()
	if !isNeeded {
		return
	}
	result, err := d.partial.write(p.config.Name, r.offset, data)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if d.unsyncedBytes == 0 {
		d.unsyncedSince = now
	}
	d.resumeOffset, d.unsyncedBytes = d.partial.getResumeOffset(), d.unsyncedBytes+int64(len(data))
	d.status.ArrivedBytes += int64(len(data))
	switch {
	case err != nil:
		d.recordDiskError(now, err)
	case result == resultVerified:
		d.markVerified(segment)
		d.status.IsUnavailable = false
		if d.retry.Reset(); d.missingCount == 0 {
			d.setPeer(nil)
		}
		d.notify()
	case result == resultWrong && d.peer == p:
		report := makeRequest(d.file.ref, r.offset, 0)
		report.IsDamageReport = true
		p.reports = append(p.reports, report)
		d.recordRefusal(now)
		p.config.Wake()
	case result != resultIncomplete:
		d.setPeer(d.peer)
	case d.status.IsUnavailable:
		d.status.IsUnavailable = false
		d.notify()
	}
	if d.peer == nil {
		d.rewind()
	}
	if d.needsFlush(now) {
		e.requestFlush()
	}
}
