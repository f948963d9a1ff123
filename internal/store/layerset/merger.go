package layerset

import (
	"bytes"
	"fmt"
	"io"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/layerfile"
	"github.com/norvane/dagkv/internal/names"
)

// Source is a layer file of an installation.
type Source struct {
	// Name is that of the complete file in the directory of the Set.
	Name string
	// Content may fail for bytes that have not arrived yet.
	Content io.ReaderAt
	Size    int64
	// Model is the encoded model of the records, or empty for the untrained one. It must not be modified.
	Model []byte
}

// LocalVersion is a live version of the store, which may be the base of an edit.
type LocalVersion struct {
	Base
	Reference Reference
}

// input is a Source and the position in it.
type input struct {
	*file
	content io.ReaderAt
	cursor  *layerfile.Cursor
	// record is the first one that the merger has not passed, or nil at the end of the file. It is outdated if needsAdvance.
	record                     *layerfile.Key
	needsAdvance, isReferenced bool
}

// Merger joins consecutive layers, key by key. It reads each file once, from front to back. It is not safe for concurrent use.
type Merger struct {
	inputs []*input
	// current are the inputs that have the current key, the oldest layer first.
	current []*input
	reader  *Reader
	// located is the result of Locate.
	located struct {
		version block.Version
		links   []link
		inputs  []*input
		base    Base
		hasBase bool
	}
	// These only keep their memory.
	names  names.Set
	shorts []names.Short
	buffer []byte
}

// NewMerger takes sources with the oldest layer first. The caller closes the result, and until then changes s only by Adopt.
func (s *Set) NewMerger(sources []Source) *Merger {
	m := &Merger{reader: s.NewReader()}
	current, _ := s.getState()
	m.reader.files = slices.Clone(m.reader.files)
	for i, source := range sources {
		f := &file{FileInfo: FileInfo{Number: current.lastNumber + 1 + uint64(i), Name: source.Name, ByteCount: source.Size, hasPurgeRecord: true}}
		if i > 0 && bytes.Equal(source.Model, sources[i-1].Model) {
			f.model = m.inputs[i-1].model
		} else {
			f.model = new(makeModel(source.Model))
		}
		f.ModelID = f.model.getID()
		m.inputs, m.reader.files = append(m.inputs, &input{file: f, content: source.Content, needsAdvance: true}), append(m.reader.files, f)
	}
	return m
}

// Close releases the adopted files. It is idempotent.
func (m *Merger) Close() { m.reader.Close() }

func (source *input) advance() error {
	if source.cursor == nil {
		layer, err := layerfile.OpenWithoutContext(source.content, source.ByteCount)
		if err != nil {
			return err
		}
		source.layer.Store(layer)
		source.cursor = layer.NewCursor()
	}
	record, err := source.cursor.Next()
	if err != nil {
		return err
	}
	if source.record, source.needsAdvance = record, false; record != nil {
		for i := range record.Versions {
			source.Size += measureRecord(&record.Versions[i])
		}
	}
	return nil
}

// Next returns the next key, or nil at the end, and its ascending versions and markers at the end of the last layer.
// They are valid until the next call. A call that has failed can be repeated.
func (m *Merger) Next() (key []byte, versions []layerfile.Version, err error) {
	m.current = m.current[:0]
	for _, source := range m.inputs {
		if source.needsAdvance {
			if err := source.advance(); err != nil {
				return nil, nil, fmt.Errorf("read layer %s: %w", source.Name, err)
			}
		}
		if source.record == nil {
			continue
		}
		if order := bytes.Compare(source.record.Key, key); key == nil || order < 0 {
			key, m.current = source.record.Key, append(m.current[:0], source)
		} else if order == 0 {
			m.current = append(m.current, source)
		}
	}
	for _, source := range m.current {
		versions, source.needsAdvance = source.record.Versions, true
	}
	return key, versions, nil
}

// ListNames returns the versions of the current key that the layers have superseded, valid until the next call of Next.
// local has those that were live before the layers. Each name and each group is a row of the index, so it prefers one group.
func (m *Merger) ListNames(local []block.Version) names.Set {
	set := names.Set{Names: m.names.Names[:0], Groups: m.names.Groups[:0]}
	joined := names.Group{Shorts: m.shorts[:0]}
	if versions := m.current[len(m.current)-1].record.Versions; len(versions) > 0 {
		joined.EndTime = versions[len(versions)-1].Version.Time
	}
	var previous []layerfile.Version
	for _, source := range m.current {
		record := source.record
		set.Names = append(set.Names, record.Names.Names...)
		set.RaiseFloor(record.Names.Floor)
		for _, group := range record.Names.Groups {
			if group.EndTime <= joined.EndTime && len(joined.Shorts)+len(group.Shorts)+len(m.current) <= names.MaxGroupShorts {
				joined.Shorts = append(joined.Shorts, group.Shorts...)
			} else {
				set.Groups = append(set.Groups, group)
			}
		}
		for _, version := range local {
			if slices.Contains(record.Replaced, layerfile.MakeCheck(version)) {
				set.Names = append(set.Names, names.Make(version))
			}
		}
		for i := range previous {
			version := &previous[i]
			// See names.Superseded.MayBeShort.
			hasOwnDot := !version.Dot.IsLegacy() && version.Origin.IsLegacy() && !source.layer.Load().HasDotless
			switch {
			case !slices.Contains(record.Replaced, layerfile.MakeCheck(version.Version)) || version.IsPurged:
			case i == len(previous)-1 && !version.IsKept && hasOwnDot && version.Version.Time < joined.EndTime:
				joined.Shorts = append(joined.Shorts, names.Make(version.Version).Shorten())
			default:
				set.Names = append(set.Names, names.Make(version.Version))
			}
		}
		previous = record.Versions
	}
	if len(joined.Shorts) > 0 {
		set.Groups = append(set.Groups, joined)
	}
	set.Sort()
	m.names, m.shorts = set, joined.Shorts
	return set
}

// ListRemovedVersions yields the versions of the current key that an earlier layer has, and the last one has not.
func (m *Merger) ListRemovedVersions(yield func(block.Version) bool) {
	last := m.current[len(m.current)-1].record.Versions
	for _, source := range m.current[:len(m.current)-1] {
		for i := range source.record.Versions {
			version := source.record.Versions[i].Version
			_, isLive := slices.BinarySearchFunc(last, version, func(live layerfile.Version, version block.Version) int { return live.Version.Compare(version) })
			if !isLive && !yield(version) {
				return
			}
		}
	}
}

// Locate finds the chain of a version of the current key. It reports whether the layers and local have all of it.
func (m *Merger) Locate(version block.Version, local []LocalVersion) bool {
	found := &m.located
	found.version, found.links, found.inputs, found.hasBase = version, found.links[:0], found.inputs[:0], false
	check := layerfile.MakeCheck(version)
	matches := func(candidate block.Version) bool {
		return layerfile.MakeCheck(candidate) == check && (len(found.links) > 0 || candidate == version)
	}
	for _, source := range slices.Backward(m.current) {
		index := slices.IndexFunc(source.record.Versions, func(candidate layerfile.Version) bool { return matches(candidate.Version) })
		if index < 0 {
			return false
		}
		stored := &source.record.Versions[index]
		if stored.IsKept {
			continue
		}
		found.links, found.inputs = append(found.links, link{source.Number, uint64(stored.Location), measureRecord(stored)}), append(found.inputs, source)
		if check = stored.Base; !stored.HasBase {
			return true
		}
		if index := slices.IndexFunc(local, func(candidate LocalVersion) bool { return matches(candidate.Version) }); index >= 0 {
			found.base, found.hasBase = local[index].Base, true
			if rest := local[index].Reference.decode(); m.reader.hasFiles(rest.links[:rest.length]) {
				found.links, found.base, found.hasBase = append(found.links, rest.links[:rest.length]...), rest.base, rest.hasBase
			}
			return true
		}
	}
	return false
}

// MakeReference returns the result of Locate, or the empty Reference if that has more than MaxChainLength records.
func (m *Merger) MakeReference() Reference {
	found := &m.located
	if len(found.links) > MaxChainLength {
		return ""
	}
	for _, source := range found.inputs {
		source.isReferenced = true
	}
	m.buffer = appendReference(m.buffer[:0], found.links, found.base, found.hasBase)
	return Reference(m.buffer)
}

// Read is Reader.Read for the result of Locate.
func (m *Merger) Read(readBase BaseReader) (author, value []byte, err error) {
	found := &m.located
	return m.reader.readChain(m.current[0].record.Key, found.version, found.links, found.base, found.hasBase, readBase)
}
