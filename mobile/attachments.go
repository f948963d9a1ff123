package mobile

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/fileutil"
)

// PutAttachment copies the file at path into the replica, and sets key to its reference. It needs no network, and the app may then delete the file.
func (n *Node) PutAttachment(key, path string) (*WriteResult, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, prefixErrorCode(fmt.Errorf("%w: %w", dagkv.ErrInvalid, err))
	}
	defer file.Close()
	return convertWriteResult(n.node.PutAttachment(context.Background(), key, file))
}

// SaveAttachment writes the attachment at key to the file at path, which it replaces only once it is complete. It fetches the content if this
// device lacks it, and fails with "unavailable" if no peer in reach has it. After a failure or a timeout, the next call resumes.
func (n *Node) SaveAttachment(key, path string, timeoutMilliseconds int64) error {
	return callWithTimeout(timeoutMilliseconds, func(ctx context.Context) error {
		content, err := n.node.OpenAttachment(ctx, key)
		if err != nil {
			return err
		}
		defer content.Close()
		return fileutil.Publish(path, func(output io.Writer) error {
			_, err := io.Copy(output, content)
			return err
		})
	})
}

// GetAttachmentSize returns the size of the content that a record's value refers to, or -1 if it is not an attachment.
func GetAttachmentSize(value []byte) int64 {
	if sizeBytes, isReference := dagkv.GetAttachmentSize(value); isReference {
		return sizeBytes
	}
	return -1
}

// WaitForAttachment returns once a relay has saved the content of the attachment at key.
func (n *Node) WaitForAttachment(key string, timeoutMilliseconds int64) error {
	return callWithTimeout(timeoutMilliseconds, func(ctx context.Context) error { return n.node.WaitForAttachment(ctx, key) })
}
