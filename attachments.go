package dagkv

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"syscall"

	"github.com/norvane/dagkv/internal/api"
	"github.com/norvane/dagkv/internal/attachment"
	"github.com/norvane/dagkv/internal/files"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/instance"
)

// MaxAttachmentBytes limits the content of an attachment.
const MaxAttachmentBytes = attachment.MaxBytes

// PutAttachment stores content outside the DAG, and sets key to a short reference to it. Both are on stable storage when it returns.
// The content then uploads behind the other writes, goes to every relay of the dataset, and reaches other devices when they read it.
func (n *Node) PutAttachment(ctx context.Context, key string, content io.Reader) (result WriteResult, err error) {
	if err := api.ValidateKey(key); err != nil {
		return result, err
	}
	err = n.WriteAttachment(ctx, content, func(reference []byte) (err error) {
		result, err = n.Put(ctx, key, reference)
		return err
	})
	return result, err
}

// WriteAttachment is PutAttachment with a write of the caller's, such as a conditional one or a batch. write makes one call of Apply or the like,
// and returns its error. reference is a JSON string. The content is kept while a live version of any key contains that, also within a document.
func (n *Node) WriteAttachment(ctx context.Context, content io.Reader, write func(reference []byte) error) error {
	ref, run, err := n.pinContent(ctx, content)
	if err != nil {
		return err
	}
	mayBeSaved := true
	defer func() { run.Attachments.EndWrite(ref, mayBeSaved) }()
	err = write(attachment.FormatReference(ref))
	refusals := []error{ErrConditionFailed, ErrInvalid, ErrTooLarge, ErrForbidden, ErrBusy, ErrDiskFull}
	mayBeSaved = !slices.ContainsFunc(refusals, func(refusal error) bool { return errors.Is(err, refusal) })
	return err
}

// pinContent does not use the store while it reads content, which may take any time. The caller ends the write of its result.
func (n *Node) pinContent(ctx context.Context, content io.Reader) (ref files.Ref, run *instance.Run, err error) {
	var writer *files.Writer
	if err := n.gate.UseData(ctx, func() error {
		return n.gate.UseWriteAccess(func() (err error) {
			run = n.gate.Run
			writer, err = run.Attachments.Create()
			return classifyDiskError(err)
		})
	}); err != nil {
		return ref, nil, err
	}
	defer writer.Abort()
	buffer := make([]byte, files.ExtentBytes)
	for sizeBytes, readError := 0, error(nil); readError != io.EOF; { //nolint:errorlint // A wrapped io.EOF is a failure.
		var count int
		if count, readError = content.Read(buffer); readError != nil && readError != io.EOF { //nolint:errorlint // As above.
			return ref, nil, fmt.Errorf("read the attachment: %w", readError)
		}
		if sizeBytes += count; sizeBytes > MaxAttachmentBytes {
			return ref, nil, fmt.Errorf("%w: the attachment exceeds %d bytes", ErrTooLarge, MaxAttachmentBytes)
		}
		if err := ctx.Err(); err != nil {
			return ref, nil, err
		}
		if err := n.gate.UseRun(run, func() error {
			_, err := writer.Write(buffer[:count])
			return classifyDiskError(err)
		}); err != nil {
			return ref, nil, err
		}
	}
	err = n.gate.UseRun(run, func() (err error) {
		ref, err = run.Attachments.Pin(writer)
		return classifyDiskError(err)
	})
	return ref, run, err
}

// classifyDiskError takes a failure to read or write the file of an attachment.
func classifyDiskError(err error) error {
	switch {
	case err == nil, errors.Is(err, ErrStorage), fileutil.IsOutOfDescriptors(err):
		return err
	case errors.Is(err, syscall.ENOSPC):
		return fmt.Errorf("%w: %w", ErrDiskFull, err)
	}
	return fmt.Errorf("%w: %w", ErrStorage, err)
}

// GetAttachmentSize returns the size of the content, if value is a reference.
func GetAttachmentSize(value []byte) (sizeBytes int64, isReference bool) {
	ref, isReference := attachment.ParseReference(value)
	return ref.Size, isReference
}

func parseReference(value []byte) (files.Ref, error) {
	ref, isReference := attachment.ParseReference(value)
	if !isReference {
		return ref, fmt.Errorf("%w: the value %.40q is not an attachment", ErrInvalid, value)
	}
	return ref, nil
}

// OpenAttachment is OpenContent for the value of key.
func (n *Node) OpenAttachment(ctx context.Context, key string) (io.ReadSeekCloser, error) {
	record, err := n.GetRaw(ctx, key)
	if err != nil {
		return nil, err
	}
	return n.OpenContent(ctx, record.Value)
}

// HasContent reports whether this device stores all content of a reference now, so that OpenContent needs a peer only after damage.
func (n *Node) HasContent(reference []byte) (isStored bool) {
	ref, err := parseReference(reference)
	return err == nil && n.gate.UseStore(func() error {
		isStored = n.gate.Attachments.Has(ref)
		return nil
	}) == nil && isStored
}

// OpenContent returns the content of a reference, such as the value of a conflicting version. What this device lacks is fetched from its peers,
// from the offset that is read, and is cached. Each byte is verified. The call and the reads fail with ErrUnavailable if no connected peer
// has the content. ctx also limits the reads.
func (n *Node) OpenContent(ctx context.Context, reference []byte) (io.ReadSeekCloser, error) {
	ref, err := parseReference(reference)
	if err != nil {
		return nil, err
	}
	var reader *attachmentReader
	if err := n.gate.UseData(ctx, func() (err error) {
		reader = &attachmentReader{node: n, run: n.gate.Run}
		reader.ctx, reader.cancel = n.gate.DeriveContext(ctx)
		if reader.content, err = n.gate.Attachments.OpenReader(reader.ctx, ref); err != nil {
			defer reader.cancel()
		}
		return reader.classifyError(err)
	}); err != nil {
		return nil, err
	}
	return struct {
		*io.SectionReader
		io.Closer
	}{io.NewSectionReader(reader, 0, ref.Size), reader}, nil
}

// attachmentReader gives the errors of content this package's classes.
type attachmentReader struct {
	node    *Node
	run     *instance.Run
	content *attachment.Reader
	ctx     context.Context
	cancel  context.CancelFunc
}

func (r *attachmentReader) ReadAt(buffer []byte, offset int64) (count int, err error) {
	err = r.node.gate.UseRun(r.run, func() (err error) {
		count, err = r.content.ReadAt(buffer, offset)
		return r.classifyError(err)
	})
	return count, err
}

func (r *attachmentReader) Close() error {
	defer r.cancel()
	return r.content.Close()
}

func (r *attachmentReader) classifyError(err error) error {
	switch {
	case err == nil, errors.Is(err, io.EOF), errors.Is(err, fs.ErrClosed) && r.ctx.Err() == nil:
		return err
	case r.ctx.Err() != nil:
		return context.Cause(r.ctx)
	case errors.Is(err, files.ErrUnavailable):
		return fmt.Errorf("%w: this device lacks the attachment, and gets it from no connected peer", ErrUnavailable)
	case errors.Is(err, files.ErrDamaged):
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return classifyDiskError(err)
}

// WaitForAttachment is WaitForContent for the value of key.
func (n *Node) WaitForAttachment(ctx context.Context, key string) error {
	record, err := n.GetRaw(ctx, key)
	if err != nil {
		return err
	}
	return n.WaitForContent(ctx, record.Value)
}

// WaitForContent returns once a relay has saved the content of a reference. On a relay it waits for another one, if the dataset has any.
// WaitForRelay waits for the write of the reference.
func (n *Node) WaitForContent(ctx context.Context, reference []byte) error {
	ref, err := parseReference(reference)
	if err != nil {
		return err
	}
	return n.gate.WaitAcrossRuns(ctx, func(run *instance.Run) error {
		ctx, cancel := run.DeriveContext(ctx)
		defer cancel()
		return run.Attachments.WaitForRelay(ctx, ref)
	})
}
