package mergelog

import (
	"errors"
	"io/fs"
	"log/slog"
	"runtime"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/pack"
)

// maxPrivatePackBytes is the uncompressed size above which DecodeSharedIfLarge decodes the values.
const maxPrivatePackBytes = 1 << 20

// DecodeLevel says how much of a pack a reader needs.
type DecodeLevel uint8

// Each level includes those before it.
const (
	// DecodeLinks is the hashes and decoded links.
	DecodeLinks DecodeLevel = iota
	// DecodePayload adds the payload, checksummed and still compressed.
	DecodePayload
	// DecodeKeys adds the decoded blocks without their values.
	DecodeKeys
	// DecodeSharedIfLarge is DecodeKeys, or DecodeValues above maxPrivatePackBytes, so that readers share a large pack through the cache.
	DecodeSharedIfLarge
	// DecodeValues is the completely decoded pack.
	DecodeValues
)

// Reader reads packs by log position, through a cache. It is safe for concurrent use.
type Reader struct {
	files        Files
	logger       *slog.Logger
	cache        *packCache
	findLocation func(position uint64) (Location, error)
	onDamage     func(*DamageError)
}

// ReaderOptions configures a Reader.
type ReaderOptions struct {
	Files Files
	// CacheBytes limits the cache of decoded packs.
	CacheBytes int
	// FindLocation returns the location of the pack that contains a log position.
	FindLocation func(position uint64) (Location, error)
	// OnDamage is called for each pack that can be read neither from its location nor from a copy.
	OnDamage func(*DamageError)
	Logger   *slog.Logger
}

// NewReader returns a reader with an empty cache.
func NewReader(o ReaderOptions) *Reader {
	return &Reader{files: o.Files, logger: o.Logger, cache: newPackCache(o.CacheBytes), findLocation: o.FindLocation, onDamage: o.OnDamage}
}

// FindLocation returns the location of the pack that contains position.
func (r *Reader) FindLocation(position uint64) (Location, error) { return r.findLocation(position) }

// GetCached returns the completely decoded pack at a location, or nil if it is not in the cache.
func (r *Reader) GetCached(at Location) *Pack { return r.cache.get(at) }

// AddToCache caches a completely decoded pack, and grows the cache up to capacityBytes for it.
func (r *Reader) AddToCache(at Location, p *Pack, capacityBytes int) {
	r.cache.add(at, p, capacityBytes)
}

// ReadPack returns the pack that contains position. The caller may decode it further, and must not modify it.
func (r *Reader) ReadPack(position uint64, level DecodeLevel) (*Pack, error) {
	result, _, err := r.readPosition(position, level, r.readCached)
	return result, err
}

// ReadUncached is ReadPack from the disk. It also returns the location with a DamageError.
func (r *Reader) ReadUncached(position uint64, level DecodeLevel) (*Pack, Location, error) {
	return r.readPosition(position, level, r.ReadAt)
}

// ReportDamage passes a damaged pack to onDamage, and returns the error for its reader.
// It only returns a cause that says nothing about the pack.
func (r *Reader) ReportDamage(positions Range, cause error) error {
	if fileutil.IsInconclusive(cause) {
		return cause
	}
	err := &DamageError{positions, cause}
	r.onDamage(err)
	return err
}

func (r *Reader) readPosition(position uint64, level DecodeLevel, read func(Location, DecodeLevel) (*Pack, error)) (*Pack, Location, error) {
	var previous Location
	for {
		at, err := r.findLocation(position)
		if err != nil {
			return nil, at, err
		}
		result, err := read(at, level)
		if err == nil {
			return result, at, nil
		}
		// A checkpoint may have repacked the segment since findLocation.
		if !errors.Is(err, fs.ErrNotExist) || at == previous {
			return nil, at, r.ReportDamage(at.Positions, err)
		}
		previous = at
	}
}

func (r *Reader) readCached(at Location, level DecodeLevel) (*Pack, error) {
	if cached := r.cache.get(at); cached != nil {
		return cached, nil
	}
	result, err := r.ReadAt(at, level)
	if err != nil {
		return nil, err
	}
	if result.HasValues() {
		r.cache.add(at, result, r.cache.maxSize)
	}
	return result, nil
}

func (f Files) readAt(at Location, size int) (frame, error) {
	file, err := f.FS.Open(f.GetPath(at.File))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	encoded := make(frame, size)
	if _, err := file.ReadAt(encoded, at.Offset); err != nil {
		return nil, err
	}
	return encoded, encoded.check(at.Offset)
}

// readChecked reads at least size bytes of the record at a location. It restores a damaged one from its copy, if there is one.
func (r *Reader) readChecked(at Location, size int) (frame, error) {
	encoded, err := r.files.readAt(at, size)
	if !isDamage(err) {
		return encoded, err
	}
	original := r.findCopy(at)
	if original == nil {
		return nil, err
	}
	r.logger.Warn("a stored record is damaged, and was read from its second copy", "file", at.File.GetName(), "offset", at.Offset,
		"error", errors.Join(err, r.files.restore(at, original)))
	return original, nil
}

// ReadRecordBytes returns the valid bytes that belong at a location. It calls OnDamage if it has no instance of them.
func (r *Reader) ReadRecordBytes(at Location) ([]byte, error) {
	encoded, err := r.readChecked(at, at.Size)
	if err != nil && r.isCurrentLocation(at) {
		err = r.ReportDamage(at.Positions, err)
	}
	return encoded, err
}

func (r *Reader) isCurrentLocation(at Location) bool {
	current, err := r.findLocation(at.Positions.First)
	return err == nil && current == at
}

// ReadAt reads and decodes the pack at a location, without the cache and without a call of OnDamage.
func (r *Reader) ReadAt(at Location, level DecodeLevel) (*Pack, error) {
	size := at.Size
	if level == DecodeLinks {
		size = at.HeaderEnd
	}
	encoded, err := r.readChecked(at, size)
	if err != nil {
		return nil, err
	}
	result, err := decodePackAt(encoded, at)
	if err != nil {
		return nil, err
	}
	if level <= DecodePayload && at.Size > pack.SmallBytes/4 {
		runtime.Gosched() // Such a reader walks the log, and would delay lookups on its core for 10 ms at a time.
	}
	needsValues := level == DecodeValues || level == DecodeSharedIfLarge && result.RawSize() > maxPrivatePackBytes
	if err = result.DecodeLinks(); err == nil && needsValues {
		err = result.DecodeValues()
	} else if err == nil && level >= DecodeKeys {
		err = result.DecodeKeys()
	}
	return result, err
}
