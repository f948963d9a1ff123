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

	"github.com/norvane/dagkv/internal/attachment"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/files"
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
// It has the statements, and on the Node that Open has returned all datasets, each consistent by itself. On another Node it has
// that dataset, under its name. It fails with ErrNotReady while one of those datasets is joining or recovering.
func (n *Node) Backup(ctx context.Context, output io.Writer) error {
	return n.BackupWithout(ctx, output)
}

// BackupWithout is Backup, but omits each dataset of omittedNames that has no block and that ForceReady has given up.
// It includes the other datasets of omittedNames, or fails, as Backup does.
func (n *Node) BackupWithout(ctx context.Context, output io.Writer, omittedNames ...string) error {
	nodes, err := n.listCoveredNodes()
	if err != nil {
		return err
	}
	// The root of an archive is the default dataset, which is empty unless nodes has it.
	first := archive.NewBackup(n.directory.Root, n.directory.Root.GetChild(layout.BackupDirectoryName))
	var others []archive.Dataset
	defer func() {
		for _, started := range append(others, archive.Dataset{Backup: first}) {
			// Windows may refuse to remove a link of an open file. The archive is complete nonetheless.
			if err := started.Backup.Close(); err != nil {
				n.logger.Warn("cannot remove the links of a backup yet", "error", err)
			}
		}
	}()
	included := slices.DeleteFunc(slices.Clone(nodes), func(node *Node) bool { return node.isGivenUp() && slices.Contains(omittedNames, node.name) })
	if len(included) == 0 {
		included = nodes
	}
	for _, node := range nodes {
		if !slices.Contains(included, node) {
			n.logger.Warn("the backup omits a dataset that has no block, and that force-ready has given up", "omitted_dataset", node.name)
			continue
		}
		switch backup, err := node.startBackup(ctx); {
		case err != nil && len(nodes) > 1 && node.isGivenUp():
			return fmt.Errorf("dataset %q: %w; force-ready has given it up, so omit=%[1]s, or BackupWithout in Go, gives a backup of the others", node.name, err)
		case err != nil && len(nodes) > 1:
			return fmt.Errorf("dataset %q: %w", node.name, err)
		case err != nil:
			return n.nameDataset(node, err)
		case node == n.root:
			first = backup
		default:
			others = append(others, archive.Dataset{Name: node.name, Backup: backup})
		}
	}
	n.attachRecords(first)
	if err := n.checkGrantedAreCovered(nodes); err != nil {
		return err
	}
	return first.WriteArchive(cancellableWriter{ctx, n.gate.Closing, output}, others...)
}

func (n *Node) isGivenUp() bool {
	run := n.gate.GetRun()
	return n.givenUpRun.Load() == run && run.Store.View().End == 0
}

// attachRecords adds the revocations and the statements. A fleet that is restored as a whole has no peer left to learn them from.
func (h *host) attachRecords(backup *store.Backup) {
	if statements := h.statements.Set.List(); len(statements) > 0 {
		backup.Attach(storage.BackupFileName, statement.EncodePEM(statements...))
	}
	if h.statements.Set.IsDefaultClosed() {
		backup.Attach(storage.ClosedFileName, nil)
	}
	if revocations := h.overlay.ListRevocations(); len(revocations) > 0 {
		backup.Attach(revocation.BackupFileName, identity.EncodeRevocations(revocations...))
		backup.Attach(revocation.SignerFileName, []byte(h.credentials.FleetID()))
	}
}

// checkGrantedAreCovered fails if the backup of all datasets lacks one that the statements give this device, but that was not open yet.
func (n *Node) checkGrantedAreCovered(covered []*Node) error {
	if n != n.root {
		return nil
	}
	for _, name := range n.statements.Set.ListDatasets(n.describeSelf()) {
		isGranted := n.statements.Set.GetRights(n.describeSelf(), name).Access != statement.AccessNone
		if isGranted && !slices.ContainsFunc(covered, func(node *Node) bool { return node.name == name }) {
			return fmt.Errorf("dataset %q: %w: it is still opening", name, ErrNotReady)
		}
	}
	return nil
}

func (n *Node) startBackup(ctx context.Context) (backup *store.Backup, err error) {
	start := func() (err error) {
		ctx, cancel := n.gate.DeriveContext(ctx)
		defer cancel()
		// The backup omits the retired stores.
		if err := n.gate.Store.CarryRetired(ctx, time.Now()); err != nil {
			return err
		}
		_ = n.gate.Replica.SaveDevices() // A disk that refuses this must still give its backup, with rows that are a few seconds older.
		if backup, err = n.gate.Store.StartCheckedBackup(ctx); errors.Is(err, ErrDamaged) {
			return fmt.Errorf(`%w; connect a peer for the repair, or save the intact values with "dagkv export FILE"`, err)
		} else if err != nil {
			return err
		}
		if n.isRelay() {
			backup.SetRelayOrigin()
		}
		// The content of each reference in the backup was stored before it.
		if err = n.gate.Attachments.LinkCheckedFiles(ctx, layout.Directory{FS: fileutil.Disk, Path: backup.GetLinkDirectory()}); err == nil {
			err = backup.ListLinks() // An erasure of the dataset removes the links, but waits for this call.
		}
		if damage, isKnown := errors.AsType[*attachment.DamageError](err); isKnown {
			err = fmt.Errorf("%w: %w%s", ErrDamaged, err, describeReferringKeys(ctx, n.gate.Store, damage.Refs))
		} else if errors.Is(err, files.ErrDamaged) {
			err = fmt.Errorf("%w: %w", ErrDamaged, err)
		} else if errors.Is(err, files.ErrUnavailable) {
			err = fmt.Errorf("%w: %w", ErrUnavailable, err)
		}
		if err != nil {
			return errors.Join(err, backup.Close())
		}
		return nil
	}
	// A restored dataset without rights cannot become ready, and has all that its backup had.
	if n.readUngrantedOrigin() != archive.OriginLocal && n.gate.GetRun().Replica.State() == syncer.StateRecovering {
		err = n.gate.UseStore(start)
	} else {
		err = n.gate.UseData(ctx, start)
	}
	return backup, err
}

// readUngrantedOrigin returns the origin of the dataset's directory if this device has no rights in it, and otherwise archive.OriginLocal.
func (n *Node) readUngrantedOrigin() archive.Origin {
	if n.statements.Set.GetRights(n.describeSelf(), n.name).MayConnect() {
		return archive.OriginLocal
	}
	return n.directory.ReadOrigin(n.name)
}

// isUngrantedRelayCopy reports whether this is a tablet that has the dataset only from a relay's backup, and so must not serve it.
func (n *Node) isUngrantedRelayCopy() bool {
	return !n.isRelay() && n.readUngrantedOrigin() == archive.OriginRelayBackup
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
