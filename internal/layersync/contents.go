package layersync

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// The reply to a wire.ContentRequest is a stream with an item for each of its first versions: the size of the content, which is 0 if
// the peer cannot read it, and then the author and the value. Each wire.Contents has the next part of that stream, compressed.
const (
	maxPartBytes = 64 << 10
	// maxReplyBytes ends a stream after the current item, and so bounds the receiver's memory.
	maxReplyBytes   = 1 << 20
	maxRequestBytes = 32 << 10
	maxItemBytes    = block.MaxValueBytes + block.MaxAuthorBytes + 16
)

// ContentReply produces the reply to one request. It is not safe for concurrent use.
type ContentReply struct {
	source *store.Store
	// request has the versions that are not yet in unsent, and the bytes that the next item omits.
	request   wire.ContentRequest
	unsent    []byte
	byteCount int
}

// NewContentReply reads nothing yet.
func NewContentReply(source *store.Store, request *wire.ContentRequest) *ContentReply {
	return &ContentReply{source: source, request: *request}
}

// ReadNext returns the next message, of up to maxBytes before compression.
func (r *ContentReply) ReadNext(maxBytes int) *wire.Contents {
	maxBytes = min(maxBytes, maxPartBytes)
	hasMore := func() bool { return len(r.request.Versions) > 0 && r.byteCount < maxReplyBytes }
	for ; hasMore() && len(r.unsent) < maxBytes; r.request.Versions = r.request.Versions[1:] {
		var encoded []byte
		if content, err := r.source.FindContent(store.KeyVersion(r.request.Versions[0])); err == nil {
			encoded = content.AppendValue(nil)
		}
		item := codec.AppendBytes(nil, encoded)
		if r.request.Offset >= len(item) {
			r.request.Versions = nil // An empty stream makes the receiver drop its part of the item.
			break
		}
		r.unsent, r.byteCount, r.request.Offset = append(r.unsent, item[r.request.Offset:]...), r.byteCount+len(item), 0
	}
	part := r.unsent[:min(len(r.unsent), maxBytes)]
	r.unsent = r.unsent[len(part):]
	return &wire.Contents{Section: pack.AppendCompressed(nil, part), IsLast: len(r.unsent) == 0 && !hasMore()}
}

// ContentFetch gets the contents of some versions, with one request at a time to any peer. It is safe for concurrent use.
type ContentFetch struct {
	// FailureCount fetches of these versions have failed before, so another peer may do better.
	FailureCount int
	// MinBlockCount is that of the cut that has the versions, or 0. A relay with fewer blocks may lack them.
	MinBlockCount uint64
	wake          func()

	mutex sync.Mutex
	// pending are not answered yet. The open request, if any, has the first askedCount of them.
	pending    []store.KeyVersion
	isOpen     bool
	askedCount int
	// partial starts the item of pending[0].
	partial []byte
	result  contentResult
	// peers are the arguments of RecordPeer.
	peers []RepairPeer
}

// contentResult is what a ContentFetch has received.
type contentResult struct {
	contents       []store.VersionContent
	hasUnavailable bool
	isDone         bool
	byteCount      int64
}

// TakeRequest returns a request of about maxBytes, which Handle or Interrupt must end, or nil if nothing is to be requested now.
func (f *ContentFetch) TakeRequest(maxBytes int) *wire.ContentRequest {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isOpen || len(f.pending) == 0 || len(f.result.contents) > 0 {
		return nil
	}
	request, byteCount := &wire.ContentRequest{Offset: len(f.partial)}, 0
	for i := 0; i < min(len(f.pending), wire.MaxVersionCount) && byteCount < min(maxBytes, maxRequestBytes); i++ {
		request.Versions, byteCount = append(request.Versions, wire.KeyVersion(f.pending[i])), byteCount+len(f.pending[i].Key)+block.VersionBytes
	}
	f.isOpen, f.askedCount = true, len(request.Versions)
	return request
}

// Handle takes the next message of the reply. An error ends the connection.
func (f *ContentFetch) Handle(m *wire.Contents) error {
	reader := codec.NewReader(m.Section)
	part := pack.ReadCompressed(reader, maxPartBytes)
	defer f.wake()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.partial, f.result.byteCount = append(f.partial, part...), f.result.byteCount+int64(len(part))
	if err := errors.Join(reader.Finish(), f.takeItems()); err != nil {
		f.partial = nil
		return err
	}
	if m.IsLast {
		f.isOpen, f.partial = false, nil
	}
	return nil
}

func (f *ContentFetch) takeItems() error {
	for len(f.partial) > 0 {
		if f.askedCount == 0 {
			return fmt.Errorf("%w: peer sent a content that was not requested", codec.ErrMalformed)
		}
		reader := codec.NewReader(f.partial)
		item := codec.NewReader(reader.Bytes())
		if reader.Err() != nil && len(f.partial) > maxItemBytes {
			return reader.Err()
		} else if reader.Err() != nil {
			return nil // The item is incomplete.
		}
		if item.Len() == 0 {
			f.result.hasUnavailable = true
		} else {
			content := store.Content{Author: item.Next(item.Count(block.MaxAuthorBytes)), Value: item.Rest()}
			if item.Err() != nil {
				return item.Err()
			}
			f.result.contents = append(f.result.contents, store.VersionContent{KeyVersion: f.pending[0], Content: content})
		}
		f.pending, f.askedCount, f.partial = f.pending[1:], f.askedCount-1, slices.Clip(reader.Rest())
	}
	return nil
}

// Interrupt ends the open request, whose connection has ended. The next one continues at the same byte.
func (f *ContentFetch) Interrupt() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isOpen = false
}

// continueItem lets f, which has sent no request, continue the incomplete item of previous. That may be nil.
func (f *ContentFetch) continueItem(previous *ContentFetch) {
	if previous == nil {
		return
	}
	previous.mutex.Lock()
	defer previous.mutex.Unlock()
	if len(previous.pending) > 0 && previous.pending[0].Compare(f.pending[0]) == 0 {
		f.partial = slices.Clone(previous.partial)
	}
}

// takeResult returns the contents since its last call.
func (f *ContentFetch) takeResult() contentResult {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	result := f.result
	result.isDone, f.result = len(f.pending) == 0, contentResult{}
	return result
}
