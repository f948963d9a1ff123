package state

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/index"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/layerset"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// collectStepKeys bounds the time for which one step of a Collection delays the copier or an installation.
const collectStepKeys = 32 << 10

// ErrInstalling is a step of a Collection while an installation of layers is open.
var ErrInstalling = errors.New("an installation of layers is in progress")

type collectPhase uint8

const (
	phaseMeasure collectPhase = iota
	phaseMove
	phaseSweep
)

// Collection frees what no live version needs, in three passes over the keys. It measures the live part of each layer file.
// It moves the live values of the files that Select returns into the index, and drops those files. It then removes each value
// from the index that has neither an entry nor an edit. It reads only the checkpointed state, since damage may cut the log back to that.
type Collection struct {
	// Select returns the numbers of those files that the collection drops.
	Select func([]layerset.FileInfo, layerset.Usages) []uint64
	// OmitsStoredValues makes the first pass look for values that the index has too, as after an interrupted move. That reads all its values.
	OmitsStoredValues bool
	// UsesReserve is for the caller. It says that Select has counted on the part of the reserve that is for freeing space.
	UsesReserve bool
	// MaxRunBytes limits a step for which IsMoving holds.
	MaxRunBytes int64
	// EntryCount is the number of entries, once the first pass has ended. RemovedCount is that of the removed values.
	EntryCount, RemovedCount uint64
	// Unreadable is the first failed read of a live value. Its files stay.
	Unreadable error

	phase collectPhase
	// start is the first key of the next step.
	start []byte
	// installCount is that of the copier at the last step. files are those of the first step, since only they are measured completely.
	files        []layerset.FileInfo
	installCount int
	usages       layerset.Usages
	dropped      []uint64
}

// IsMoving reports whether the next step may add values to the index.
func (c *Collection) IsMoving() bool {
	return c.phase == phaseMove && slices.ContainsFunc(c.dropped, func(number uint64) bool { return c.usages[number] != nil })
}

// HasKeptFiles reports whether c, which has ended, has not dropped all the files of its first step.
func (c *Collection) HasKeptFiles() bool { return len(c.dropped) < len(c.files) }

// HasDroppedFiles reports whether c, which has ended, has dropped any.
func (c *Collection) HasDroppedFiles() bool { return len(c.dropped) > 0 }

// Collect does one step of c, and reports whether there is more. After an error the caller may repeat the step.
func (d *DB) Collect(c *Collection) (more bool, err error) {
	// Such a scan may show values that the sweep would remove, so it first gets its final ones.
	if c.phase == phaseSweep && d.hasOutdatedScanner(d.GetCopiedEnd(), false) {
		return true, d.CopyValues()
	}
	d.values.mutex.Lock()
	defer d.values.mutex.Unlock()
	if d.values.mergerCount > 0 {
		return false, ErrInstalling
	}
	if c.usages == nil {
		c.usages = make(layerset.Usages)
		c.files, _ = d.layers.ListFiles()
	}
	// An installation may have added edits of the values that have been moved.
	if c.phase == phaseMove && c.installCount != d.values.installCount {
		c.start = nil
	}
	c.installCount = d.values.installCount
	layers := d.layers.NewReader()
	defer layers.Close()
	var next []byte
	switch c.phase {
	case phaseMeasure:
		if next, err = d.measureFiles(c, layers); next == nil && err == nil {
			c.dropped = c.Select(c.files, c.usages)
		}
	case phaseMove:
		if next, err = d.moveValues(c, layers); next == nil && err == nil {
			err = d.layers.Drop(d.index, c.dropped)
		}
	default:
		next, err = d.sweepValues(c, layers)
	}
	if err != nil {
		return false, err
	}
	if c.start = next; next == nil {
		c.phase++
	}
	return c.phase <= phaseSweep, nil
}

// visitIndexedKeys calls visit with the ascending entries of up to collectStepKeys keys from start on, until it returns false.
// It returns the key after those, or nil at the end.
func (d *DB) visitIndexedKeys(start []byte, visit func(key []byte, entries []Entry) bool) (next []byte, err error) {
	iterator, err := d.index.NewIterator([]byte{keyspace.State})
	if err != nil {
		return nil, err
	}
	var key, name []byte
	var entries []Entry
	isValid, more := iterator.SeekGE(keyspace.AppendKeyPrefix(nil, keyspace.State, start)), true
	for keyCount := 0; isValid; keyCount++ {
		if key = keyspace.AppendUserKey(key[:0], iterator.Key()); !more || keyCount == collectStepKeys {
			next = key
			break
		}
		name = append(name[:0], getKeyName(iterator.Key())...)
		for entries = entries[:0]; isValid && bytes.HasPrefix(iterator.Key(), name); isValid = iterator.Next() {
			entries = append(entries, DecodeEntry(iterator.Key(), iterator.Value()))
		}
		more = iterator.Error() == nil && visit(key, entries)
	}
	if err := iterator.Close(); err != nil {
		return nil, fmt.Errorf("%w: scan the state: %w", mergelog.ErrDamaged, err)
	}
	return next, nil
}

// getKeyName returns the part of a version's index key that all versions of its key share.
func getKeyName(versionKey []byte) []byte { return versionKey[:len(versionKey)-block.VersionBytes] }

func (d *DB) measureFiles(c *Collection, layers *layerset.Reader) (next []byte, err error) {
	stored, err := d.newStoredValues()
	if err != nil {
		return nil, err
	}
	next, err = d.visitIndexedKeys(c.start, func(key []byte, entries []Entry) bool {
		c.EntryCount += uint64(len(entries))
		for _, entry := range entries {
			switch {
			case !layers.Has(entry.Reference):
			case c.OmitsStoredValues && stored.contains(key, entry.Version):
				c.usages.AddStored(entry.Reference)
			default:
				c.usages.Add(entry.Reference, func() int {
					content, _ := d.readLatestContent(layers, key, entry) // The move reports a failure.
					return len(content.Value)
				})
			}
		}
		return true
	})
	return next, errors.Join(err, stored.values.Close())
}

// storedValues looks up the values of ascending versions in the index. Its user closes values.
type storedValues struct {
	values   *index.Iterator
	indexKey []byte
}

func (d *DB) newStoredValues() (*storedValues, error) {
	values, err := d.index.NewIterator([]byte{keyspace.Value})
	return &storedValues{values: values}, err
}

func (s *storedValues) contains(key []byte, version block.Version) bool {
	s.indexKey = keyspace.AppendVersionKey(s.indexKey[:0], keyspace.Value, key, version)
	return s.values.SeekGE(s.indexKey) && bytes.Equal(s.values.Key(), s.indexKey)
}

// visitDependentValues is visitIndexedKeys for each version that depends on one of the files with numbers, and whose value the index lacks.
// content is valid during the call, unless readError is set.
func (d *DB) visitDependentValues(start []byte, layers *layerset.Reader, numbers []uint64,
	visit func(key []byte, entry Entry, content Content, readError error) bool,
) (next []byte, err error) {
	stored, err := d.newStoredValues()
	if err != nil {
		return nil, err
	}
	next, err = d.visitIndexedKeys(start, func(key []byte, entries []Entry) bool {
		more := true
		for _, entry := range entries {
			if !dependsOnAny(entry, numbers) || !layers.Has(entry.Reference) || stored.contains(key, entry.Version) {
				continue
			}
			content, err := d.readLatestContent(layers, key, entry)
			more = visit(key, entry, content, err) && more
		}
		return more
	})
	return next, errors.Join(err, stored.values.Close())
}

func dependsOnAny(entry Entry, numbers []uint64) bool {
	for number := range entry.Reference.ListFiles() {
		if slices.Contains(numbers, number) {
			return true
		}
	}
	return false
}

func (d *DB) moveValues(c *Collection, layers *layerset.Reader) (next []byte, err error) {
	if !c.IsMoving() {
		return nil, nil
	}
	run, runBytes := d.index.NewRun("values"), 0
	defer run.Discard()
	var indexKey, buffer []byte
	next, err = d.visitDependentValues(c.start, layers, slices.Clone(c.dropped), func(key []byte, entry Entry, content Content, readError error) bool {
		if readError != nil {
			for number := range entry.Reference.ListFiles() {
				c.dropped = slices.DeleteFunc(c.dropped, func(dropped uint64) bool { return dropped == number })
			}
			if c.Unreadable == nil {
				c.Unreadable = readError
			}
			return false
		}
		indexKey, buffer = keyspace.AppendVersionKey(indexKey[:0], keyspace.Value, key, entry.Version), content.AppendValue(buffer[:0])
		run.Put(indexKey, buffer)
		runBytes += len(indexKey) + len(buffer)
		return int64(runBytes) < c.MaxRunBytes
	})
	if err != nil || runBytes == 0 {
		return next, err
	}
	return next, run.Commit()
}

// sweepValues removes values without a use from up to collectStepKeys keys.
func (d *DB) sweepValues(c *Collection, layers *layerset.Reader) (next []byte, err error) {
	d.mutex.RLock()
	tables := [2]*Memtable{d.active, d.frozen}
	state, stateError := d.index.NewIterator([]byte{keyspace.State})
	d.mutex.RUnlock()
	if stateError != nil {
		return nil, stateError
	}
	needed := retainedValues{state: state, layers: layers}
	defer needed.close()
	values, err := d.index.NewIterator([]byte{keyspace.Value})
	if err != nil {
		return nil, err
	}
	run, removedCount, removedBytes := d.index.NewRun("values"), uint64(0), 0
	defer run.Discard()
	var key []byte
	var recent []block.Version
	isValid := values.SeekGE(keyspace.AppendKeyPrefix(nil, keyspace.Value, c.start))
	for rowCount := 0; isValid && !needed.isAll; isValid, rowCount = values.Next(), rowCount+1 {
		key = keyspace.AppendUserKey(key[:0], values.Key())
		if rowCount >= collectStepKeys && !bytes.Equal(key, needed.key) {
			next = key
			break
		}
		version := block.DecodeVersion(values.Key()[len(getKeyName(values.Key())):])
		if !bytes.Equal(key, needed.key) {
			recent = d.listRecentVersions(recent[:0], tables, key)
		}
		_, hasEntry, isBase := needed.find(key, version)
		if _, isRecent := slices.BinarySearchFunc(recent, version, block.Version.Compare); !hasEntry && !isBase && !isRecent {
			run.Put(values.Key(), nil)
			removedCount, removedBytes = removedCount+1, removedBytes+len(values.Value())
		}
	}
	if err := errors.Join(values.Close(), state.Error()); err != nil {
		return nil, fmt.Errorf("%w: scan the values: %w", mergelog.ErrDamaged, err)
	}
	if removedCount > 0 {
		if err := run.Commit(); err != nil {
			return nil, err
		}
	}
	c.RemovedCount += removedCount
	d.values.deletedBytes.Add(int64(removedBytes))
	return next, nil
}

// listRecentVersions appends the versions of key that tables have added, live or not, and sorts the result. The copier removes their values.
func (d *DB) listRecentVersions(versions []block.Version, tables [2]*Memtable, key []byte) []block.Version {
	d.mutex.RLock()
	for _, table := range tables {
		if table != nil {
			versions = table.state.appendAdded(versions, key)
		}
	}
	d.mutex.RUnlock()
	slices.SortFunc(versions, block.Version.Compare)
	return versions
}

// FindDamagedValues returns up to about maxCount live versions from key start on whose values damage to a layer file has made unreadable.
// The search continues at next, which is nil at the end.
func (d *DB) FindDamagedValues(start []byte, maxCount int) (versions []KeyVersion, next []byte, err error) {
	layers := d.layers.NewReader()
	defer layers.Close()
	_, damaged := d.layers.ListFiles()
	next, err = d.visitDependentValues(start, layers, damaged, func(key []byte, entry Entry, _ Content, readError error) bool {
		if errors.Is(readError, mergelog.ErrDamaged) {
			versions = append(versions, KeyVersion{bytes.Clone(key), entry.Version})
		}
		return len(versions) < maxCount
	})
	return versions, next, err
}
