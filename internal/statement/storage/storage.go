// Package storage keeps the statements that a node knows on stable storage.
//
// They are divided among control files, so that a change rewrites a small part of a large fleet's grants.
// The first file has what the node itself depends on: the descriptors, and its own grant and departure.
// A file exists only once it has a statement.
package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/control"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/statement"
)

const (
	// RecordPrefix and a number name a control file.
	RecordPrefix = "statements-"
	// BackupFileName is a PEM file in Config.InboxDirectory. Open moves its statements to the control files.
	BackupFileName = "statements.pem"
	// ClosedFileName is an empty file in Config.InboxDirectory, by which a backup passes on statement.Set.CloseDefault. It stays there.
	ClosedFileName = "default-closed"

	shardCount = 1 + 16
	// spareBytes has room for some statements to arrive on a full disk.
	spareBytes = 8 << 10
)

// Config configures a Store. All fields are required.
type Config struct {
	Credentials *identity.Credentials
	// FS should tell fileutil.ErrReadOutage from a bad sector.
	FS                               vfs.FS
	ControlDirectory, InboxDirectory string
	Logger                           *slog.Logger
}

// Store has the statements of the node's fleet in Set.
type Store struct {
	// Set may change at any time. Save makes it durable.
	Set statement.Set
	// VoidDatasets has the name and genesis of each descriptor of another CA that Open has found, and then
	// the entries of voidInventory. It does not change afterwards.
	VoidDatasets []statement.Entry

	// voidInventory is what this device has reported under another CA, which may have had no descriptor of those datasets.
	voidInventory []statement.Entry

	config Config
	// mutex is held during a save, and guards the rest.
	mutex sync.Mutex
	files [shardCount]*control.File
	// savedCount is how many of the changes of Set are saved.
	savedCount atomic.Int64
}

// Open loads the statements. Those of another CA give no rights, but keep the default dataset closed. If its descriptors are destroyed, a relay fails, since it would
// send the default dataset to any device. A tablet continues as after the loss of its disk: it has no operator, and may have writes to upload.
func Open(config Config) (*Store, error) {
	s := &Store{config: config}
	names, err := config.FS.List(config.ControlDirectory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("list the control files: %w", err)
	}
	for shard := range s.files {
		if slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, getRecordName(shard)+".") }) {
			if err := s.loadShard(shard); err != nil {
				return nil, err
			}
		}
	}
	s.savedCount.Store(int64(s.Set.CountChanges()))
	err = s.loadBackup()
	s.VoidDatasets = append(s.VoidDatasets, s.voidInventory...)
	return s, err
}

func getRecordName(shard int) string { return RecordPrefix + strconv.Itoa(shard) }

func (s *Store) getShard(key statement.Key) int {
	if key.Kind == statement.KindDescriptor || key.Name == s.config.Credentials.Name {
		return 0
	}
	return 1 + statement.GetBucket(key)%(shardCount-1)
}

func (s *Store) openShard(shard int) (err error) {
	if s.files[shard] == nil {
		s.files[shard], err = control.Open(s.config.FS, s.config.ControlDirectory, getRecordName(shard), spareBytes)
	}
	return err
}

// loadShard checks no signature, since the file has a checksum and names the CA.
func (s *Store) loadShard(shard int) error {
	if err := s.openShard(shard); err != nil {
		return err
	}
	if paths := control.ListPaths(s.config.FS, s.config.ControlDirectory, getRecordName(shard)); s.files[shard].IsLost() {
		if shard == 0 && s.config.Credentials.Role == identity.RoleRelay {
			return fmt.Errorf("the descriptors in %s and %s are damaged, so this relay could admit a device without a grant; "+
				"delete those files, and copy %s from the fleet directory to %s", paths[0], paths[1], BackupFileName, s.config.InboxDirectory)
		}
		s.config.Logger.Error("saved grants are damaged, and are lost until a peer resends them", "files", paths)
	}
	reader := codec.NewReader(s.files[shard].Get())
	for isOwnFleet := string(reader.Bytes()) == s.config.Credentials.FleetID(); reader.Len() > 0 && reader.Err() == nil; {
		raw := reader.Bytes()
		if len(raw) == 0 {
			s.Set.CloseDefault()
			continue
		}
		saved, err := statement.Parse(raw)
		if err != nil {
			return fmt.Errorf("decode the control file %q: %w", getRecordName(shard), err)
		}
		if isOwnFleet {
			s.Set.Add(saved)
		} else {
			s.recordVoid(saved)
		}
	}
	return nil
}

// recordVoid takes a statement of another CA.
func (s *Store) recordVoid(void *statement.Statement) {
	switch {
	case void.Key == statement.DescriptorKey(statement.DefaultDataset):
		s.Set.CloseDefault()
	case void.Descriptor != nil:
		s.VoidDatasets = append(s.VoidDatasets, statement.Entry{Dataset: void.Descriptor.Name, Genesis: void.Descriptor.Genesis})
	case void.Key == statement.InventoryKey(s.config.Credentials.Name):
		s.voidInventory = void.Entries
	}
}

func (s *Store) loadBackup() error {
	if _, err := s.config.FS.Stat(s.config.FS.PathJoin(s.config.InboxDirectory, ClosedFileName)); err == nil {
		s.Set.CloseDefault()
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	path := s.config.FS.PathJoin(s.config.InboxDirectory, BackupFileName)
	data, err := fileutil.ReadFile(s.config.FS, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var statements []*statement.Statement
	if err == nil {
		statements, err = statement.ParsePEM(data)
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	if err := s.Add(statements); err != nil {
		s.config.Logger.Warn("ignoring restored statements", "file", path, "error", err)
		for _, void := range statements {
			s.recordVoid(void) // The file stays, so each start does this.
		}
	} else if s.Save() == nil {
		_ = s.config.FS.Remove(path) // The next start would read it again.
	}
	return nil
}

// Add verifies statements, and adds them to Set. If one is invalid, it adds none, and its error wraps statement.ErrInvalid.
func (s *Store) Add(statements []*statement.Statement) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, added := range statements {
		if known := s.Set.Get(added.Key); known == nil || !slices.Equal(known.Raw, added.Raw) {
			group.Go(func() error { return added.Verify(s.config.Credentials) })
		}
	}
	err := group.Wait()
	if err == nil {
		s.Set.Add(statements...)
	}
	return err
}

// Save returns once the control files have the statements that Set had at the call.
func (s *Store) Save() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	changeCount := s.Set.CountChanges()
	var isChanged [shardCount]bool
	for _, changed := range s.Set.ListChanges(int(s.savedCount.Load()), s.Set.CountChanges()) {
		isChanged[s.getShard(changed.Key)] = true
	}
	// The descriptor of the default dataset is last, so that no crash leaves it without the grants that came with it.
	for shard := shardCount - 1; shard >= 0; shard-- {
		if isChanged[shard] {
			if err := s.saveShard(shard); err != nil {
				return err
			}
		}
	}
	s.savedCount.Store(int64(changeCount))
	return nil
}

// IsSaved reports whether the control files have all of Set. It does not wait for a save.
func (s *Store) IsSaved() bool { return int(s.savedCount.Load()) == s.Set.CountChanges() }

func (s *Store) saveShard(shard int) error {
	content := codec.AppendBytes(nil, []byte(s.config.Credentials.FleetID()))
	if shard == 0 && s.Set.IsDefaultClosed() {
		content = codec.AppendBytes(content, nil) // An empty statement stands for the descriptor of an earlier CA.
	}
	for bucket := range statement.BucketCount {
		if shard != 0 && 1+bucket%(shardCount-1) != shard {
			continue
		}
		for _, saved := range s.Set.ListBucket(bucket) {
			if isFirstShard := saved.Descriptor != nil || saved.Key.Name == s.config.Credentials.Name; isFirstShard == (shard == 0) {
				content = codec.AppendBytes(content, saved.Raw)
			}
		}
	}
	if err := s.openShard(shard); err != nil {
		return err
	}
	return s.files[shard].Save(content)
}
