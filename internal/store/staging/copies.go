package staging

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/layout"
)

const (
	checksumBytes = 8
	// minFileBytes is the space that a small file takes.
	minFileBytes = 4 << 10
	// incompleteFileName is an empty file that exists while a block may lack its copy.
	incompleteFileName = "INCOMPLETE"
)

// Copies is a second copy of the staged blocks that no peer may have any more. Each file is an XXH64 and a pack, and is named by that checksum.
type Copies struct{ layout.Directory }

// Add durably stores p.
func (c Copies) Add(p *pack.Pack) error {
	content := append(p.AppendHeader(make([]byte, checksumBytes)), p.Payload...)
	checksum := xxhash.Sum64(content[checksumBytes:])
	binary.BigEndian.PutUint64(content, checksum)
	if err := c.Create(); err != nil {
		return err
	}
	return fileutil.WriteFile(c.FS, c.Join(fmt.Sprintf("%016x", checksum)), content)
}

// MarkIncomplete durably records that a block has no copy.
func (c Copies) MarkIncomplete() error {
	if exists, err := c.IsIncomplete(); exists || err != nil {
		return err
	}
	if err := c.Create(); err != nil {
		return err
	}
	return fileutil.WriteFile(c.FS, c.Join(incompleteFileName), nil)
}

// MarkComplete undoes MarkIncomplete. After a power loss, the caller only adds the same copies again.
func (c Copies) MarkComplete() error { return c.FS.Remove(c.Join(incompleteFileName)) }

// IsIncomplete reports whether MarkIncomplete is in force.
func (c Copies) IsIncomplete() (bool, error) { return c.Contains(incompleteFileName) }

// ListExcess returns the files that remain once copies of maxBytes are left out, and the size of those copies.
func (c Copies) ListExcess(maxBytes int64) (excessNames []string, keptBytes int64, err error) {
	names, err := c.List()
	for names = slices.DeleteFunc(names, isMark); len(names) > 0; names = names[1:] {
		info, err := c.FS.Stat(c.Join(names[0]))
		if err != nil || keptBytes+max(info.Size(), minFileBytes) > maxBytes {
			break
		}
		keptBytes += max(info.Size(), minFileBytes)
	}
	return names, keptBytes, err
}

// RemovePacks durably removes the files of a result of ListExcess.
func (c Copies) RemovePacks(names []string) (err error) {
	for _, name := range names {
		err = errors.Join(err, c.FS.Remove(c.Join(name)))
	}
	return errors.Join(err, c.Sync())
}

func isMark(name string) bool { return name == incompleteFileName }

// Visit calls visit for each intact pack, decoded and in no particular order.
func (c Copies) Visit(visit func(*pack.Pack) error) error {
	return c.visitFiles(func(_ string, p *pack.Pack) error {
		if p == nil {
			return nil
		}
		return visit(p)
	})
}

// Trim durably removes the damaged files, and the blocks for which isStaged is false.
func (c Copies) Trim(isStaged func(p *pack.Pack, index int) bool) error {
	return c.visitFiles(func(name string, p *pack.Pack) error {
		if p != nil {
			kept, err := p.Select(func(index int) bool { return isStaged(p, index) })
			if err != nil || kept != nil && kept.Len() == p.Len() {
				return err
			}
			if kept != nil {
				if err := c.Add(kept); err != nil {
					return err
				}
			}
		}
		return errors.Join(c.FS.Remove(c.Join(name)), c.Sync())
	})
}

// visitFiles passes a nil pack for a damaged file.
func (c Copies) visitFiles(visit func(name string, p *pack.Pack) error) error {
	names, err := c.List()
	if fileutil.IsUnreadable(err) {
		return nil
	}
	names = slices.DeleteFunc(names, isMark)
	for i := 0; i < len(names) && err == nil; i++ {
		content, readError := fileutil.ReadFile(c.FS, c.Join(names[i]))
		if readError != nil && !fileutil.IsUnreadable(readError) && !errors.Is(readError, fs.ErrNotExist) {
			return readError
		}
		err = visit(names[i], decodeCopy(content))
	}
	return err
}

// decodeCopy returns nil if content is damaged.
func decodeCopy(content []byte) *pack.Pack {
	if len(content) < checksumBytes || binary.BigEndian.Uint64(content) != xxhash.Sum64(content[checksumBytes:]) {
		return nil
	}
	if p, err := decodePack(content[checksumBytes:]); err == nil && p.DecodeValues() == nil {
		return p
	}
	return nil
}
