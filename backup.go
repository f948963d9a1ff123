package dagkv

import (
	"bufio"
	"compress/flate"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/revocation"
	"github.com/norvane/dagkv/internal/statement"
	"github.com/norvane/dagkv/internal/statement/storage"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/store/archive"
	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/syncer"
)

// Backup writes a consistent copy of the replica as a tar archive, while reads
// and writes go on. It has every write that returned before the call, the revocations, and no secrets.
// That of a relay has all its attachments, and that of a tablet the pinned ones.
// It fails with ErrDamaged, before any output, while the node has damage that it has not repaired.
//
// On the Node that Open has returned it also has the statements and all other datasets, each consistent by itself.
// Beside other datasets, it leaves out one that is still joining, and so has served nothing.
func (n *Node) Backup(ctx context.Context, output io.Writer) error {
	nodes, err := n.listCoveredNodes()
	if err != nil {
		return err
	}
	if len(nodes) > 1 {
		nodes = slices.DeleteFunc(nodes, func(node *Node) bool { return node.gate.GetRun().Replica.State() == syncer.StateJoining })
	}
	if len(nodes) == 0 {
		return fmt.Errorf("%w: no dataset has caught up with its peers", ErrNotReady)
	}
	links := n.directory.Root.GetChild(layout.BackupDirectoryName)
	first := archive.NewBackup(n.directory.Root, links)
	var others []archive.Dataset
	defer func() {
		for _, started := range append(others, archive.Dataset{Backup: first}) {
			// Windows may refuse to remove a link of an open file. The archive is complete nonetheless.
			if err := started.Backup.Close(); err != nil {
				n.logger.Warn("the links of a backup stay until the next start", "error", err)
			}
		}
	}()
	for _, node := range nodes {
		switch backup, err := node.startBackup(ctx); {
		case err != nil:
			return n.nameDataset(node, err)
		case node == n:
			first = backup
		default:
			others = append(others, archive.Dataset{Name: node.name, Backup: backup})
		}
	}
	// A fleet that is restored as a whole has no peer left to learn them from.
	if revocations := n.overlay.ListRevocations(); len(revocations) > 0 {
		err = errors.Join(first.Attach(revocation.BackupFileName, identity.EncodeRevocations(revocations...)),
			first.Attach(revocation.SignerFileName, []byte(n.credentials.FleetID())))
	}
	if statements := n.statements.Set.List(); len(statements) > 0 && n == n.root && err == nil {
		err = first.Attach(storage.BackupFileName, statement.EncodePEM(statements...))
	}
	if err != nil {
		return err
	}
	return first.WriteArchive(cancellableWriter{ctx, n.gate.Closing, output}, others...)
}

func (n *Node) startBackup(ctx context.Context) (backup *store.Backup, err error) {
	err = n.gate.UseData(ctx, func() (err error) {
		ctx, cancel := n.gate.DeriveContext(ctx)
		defer cancel()
		// The backup omits the retired stores.
		if err := n.gate.Store.CarryRetired(ctx, time.Now()); err != nil {
			return err
		}
		_ = n.gate.Replica.SaveDevices() // A disk that refuses this must still give its backup, with rows that are a few seconds older.
		if backup, err = n.gate.Store.StartCheckedBackup(ctx); err != nil {
			return err
		}
		// The content of each reference in the backup was stored before it.
		if err = n.gate.Attachments.LinkFiles(layout.Directory{FS: fileutil.Disk, Path: backup.GetLinkDirectory()}); err != nil {
			return errors.Join(err, backup.Close())
		}
		return nil
	})
	return backup, err
}

type cancellableWriter struct {
	ctx, closing context.Context
	output       io.Writer
}

func (w cancellableWriter) Write(data []byte) (int, error) {
	if w.closing.Err() != nil {
		return 0, context.Cause(w.closing)
	}
	if err := w.ctx.Err(); err != nil {
		return 0, err
	}
	return w.output.Write(data)
}

// Restore unpacks a backup, which may be gzipped, into dataDirectory, which must be absent or empty
// (else ErrDirectoryNotEmpty). A truncated or altered archive gives ErrInvalid and leaves
// the directory empty. The result opens as recovering, under any device's credentials.
func Restore(dataDirectory string, archive io.Reader) error {
	if dataDirectory == "" {
		return fmt.Errorf("%w: dataDirectory is empty", ErrInvalid)
	}
	archive, err := decompressArchive(archive)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	err = store.Restore(fileutil.Disk, dataDirectory, archive)
	_, isCorruptGzip := errors.AsType[flate.CorruptInputError](err)
	switch {
	case errors.Is(err, store.ErrNotEmpty):
		if text, _ := fileutil.ReadFile(fileutil.Disk, filepath.Join(dataDirectory, store.FormatFileName)); string(text) == layout.RestoringFormat {
			return fmt.Errorf("%w: %s has an incomplete restore; unless that is still running, delete the directory and restore again", ErrDirectoryNotEmpty, dataDirectory)
		}
		return fmt.Errorf("%w: %s", ErrDirectoryNotEmpty, dataDirectory)
	case errors.Is(err, codec.ErrMalformed), errors.Is(err, gzip.ErrChecksum), errors.Is(err, gzip.ErrHeader), isCorruptGzip:
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	default:
		return err
	}
}

func decompressArchive(archive io.Reader) (io.Reader, error) {
	const gzipMagic = "\x1f\x8b"
	buffered := bufio.NewReader(archive)
	if prefix, _ := buffered.Peek(len(gzipMagic)); string(prefix) != gzipMagic {
		return buffered, nil // The next read repeats a failure.
	}
	member, err := gzip.NewReader(buffered)
	if err != nil {
		return nil, err
	}
	return &paddedGzipReader{input: buffered, member: member}, nil
}

// paddedGzipReader decompresses gzip members until a zero byte follows one, as on a tape. It then
// returns the rest of input unchanged, and the archive's reader refuses any other byte in that padding.
type paddedGzipReader struct {
	input *bufio.Reader
	// member is nil once the padding has begun.
	member *gzip.Reader
}

func (r *paddedGzipReader) Read(output []byte) (int, error) {
	for r.member != nil {
		r.member.Multistream(false)
		count, err := r.member.Read(output)
		if !errors.Is(err, io.EOF) {
			return count, err
		}
		if count > 0 {
			return count, nil // The next read repeats io.EOF.
		}
		next, err := r.input.Peek(1)
		if err != nil {
			return 0, err
		}
		if next[0] == 0 {
			r.member = nil
		} else if err := r.member.Reset(r.input); err != nil {
			return 0, err
		}
	}
	return r.input.Read(output)
}
