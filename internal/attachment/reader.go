package attachment

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/norvane/dagkv/internal/files"
)

const (
	// startTimeout is how long a read asks the peers again before its first byte, and resumeTimeout how long it waits for a connection later.
	startTimeout, resumeTimeout = 2 * time.Second, 15 * time.Second
	// readPriority puts a file that a user waits for before those that a relay copies.
	readPriority = 1
)

// Reader reads the verified content of one file, and fetches it meanwhile if the node lacks it. It is safe for concurrent use.
type Reader struct {
	service *Service
	ref     files.Ref
	ctx     context.Context
	cancel  context.CancelCauseFunc

	// mutex guards the rest, which is nil after a failed repair and after Close.
	mutex    sync.Mutex
	download *files.Download
	content  *io.SectionReader
}

// OpenReader returns files.ErrUnavailable if no peer in reach has the file. ctx limits the reads too.
func (s *Service) OpenReader(ctx context.Context, ref files.Ref) (*Reader, error) {
	r := &Reader{service: s, ref: ref}
	r.ctx, r.cancel = context.WithCancelCause(ctx)
	if err := r.open(); err != nil {
		r.cancel(err)
		return nil, err
	}
	return r, nil
}

func (r *Reader) open() (err error) {
	s, options := r.service, files.Options{Priority: readPriority}
	if s.host.MayDownload() {
		options.Scope = files.ScopeAll
	}
	s.checkPin(r.ref)
	s.restorePin(r.ref)
	if r.download, err = s.fetch(r.ref, options); err != nil {
		return err
	}
	// Cached files are evicted only for one that a peer has.
	if !s.config.IsRelay && r.download.GetStatus().Err != nil && options.Scope == files.ScopeAll && s.isAvailable(r.ctx, r.ref) {
		_ = s.makeRoom(r.ref.GetStoredSize(), false) // The download tries again, and reports a full disk.
	}
	r.content = r.download.NewReader(r.ctx, resumeTimeout)
	if err = r.download.WaitForStart(r.ctx, startTimeout); err != nil {
		r.closeDownload()
	} else if !s.config.IsRelay {
		s.touchCached(r.ref)
	}
	return r.explain(err)
}

// isAvailable reports whether a connected peer confirms the file within startTimeout.
func (s *Service) isAvailable(ctx context.Context, ref files.Ref) bool {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	s.mutex.Lock()
	peers := slices.Clone(s.peers)
	s.mutex.Unlock()
	answers := make(chan bool, len(peers))
	for _, p := range peers {
		go func() {
			stored, _, _ := p.splitStored(ctx, []files.Ref{ref}, queryQuestion) // A peer that does not answer sends no file either.
			answers <- len(stored) > 0
		}()
	}
	return slices.ContainsFunc(peers, func(*Peer) bool { return <-answers })
}

// explain tells a damaged file that no peer can repair from an absent one.
func (r *Reader) explain(err error) error {
	if errors.Is(err, files.ErrUnavailable) && r.service.isDamaged(r.ref) {
		return fmt.Errorf("%w: %s, and no connected peer has it", files.ErrDamaged, r.ref)
	}
	return err
}

func (r *Reader) closeDownload() {
	if r.download != nil {
		r.service.closeDownload(r.ref, r.download)
		r.download, r.content = nil, nil
	}
}

// ReadAt implements io.ReaderAt. It repairs a damaged extent from a peer.
func (r *Reader) ReadAt(buffer []byte, offset int64) (count int, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for range 2 {
		if err = context.Cause(r.ctx); err == nil && r.download == nil {
			err = r.open()
		}
		if err != nil {
			return 0, err
		}
		if count, err = r.content.ReadAt(buffer, offset); !errors.Is(err, files.ErrDamaged) {
			break
		}
		r.closeDownload()
	}
	return count, r.explain(err)
}

// Close ends a read that waits, and the download unless another reader needs it. It is idempotent.
func (r *Reader) Close() error {
	r.cancel(fs.ErrClosed)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// A reader that has got the last byte is ahead of the download's fsync.
	if r.download != nil && r.download.GetStatus().ReceivedBytes == r.ref.Size {
		_ = r.download.Wait(r.service.ctx, 0) // Otherwise the next read resumes it.
	}
	r.closeDownload()
	return nil
}
