package attachment

import (
	"cmp"
	"math"
	"slices"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/norvane/dagkv/internal/files"
	"github.com/norvane/dagkv/internal/fileutil"
)

// cache orders the unpinned files of a tablet, partly received ones too, by their last use. Service.mutex guards it.
type cache struct {
	order     *simplelru.LRU[files.Ref, struct{}]
	sizeBytes int64
}

func makeCache() cache {
	order, _ := simplelru.NewLRU[files.Ref, struct{}](math.MaxInt, nil) // It fails only for a size below 1.
	return cache{order: order}
}

// getDiskBytes counts a page at least, which limits the number of files.
func getDiskBytes(ref files.Ref) int64 { return max(ref.GetStoredSize(), fileutil.PageBytes) }

func (c *cache) add(ref files.Ref) {
	if !c.order.Contains(ref) {
		c.sizeBytes += getDiskBytes(ref)
	}
	c.order.Add(ref, struct{}{})
}

func (c *cache) remove(ref files.Ref) {
	if c.order.Remove(ref) {
		c.sizeBytes -= getDiskBytes(ref)
	}
}

// loadCache orders the files by the time of their arrival.
func (s *Service) loadCache(entries []files.Entry) {
	if s.config.IsRelay {
		return
	}
	times := make(map[files.Ref]int64)
	entries = slices.DeleteFunc(slices.Clone(entries), func(entry files.Entry) bool { return entry.IsPartial && s.unpinned.RemoveEmptyPartial(entry.Ref) })
	for _, entry := range entries {
		if info, err := s.config.Directory.FS.Stat(s.unpinned.GetPath(entry.Ref)); err == nil {
			times[entry.Ref] = info.ModTime().UnixNano()
		}
	}
	slices.SortFunc(entries, func(a, b files.Entry) int { return cmp.Compare(times[a.Ref], times[b.Ref]) })
	for _, entry := range entries {
		s.cache.add(entry.Ref)
	}
}

// touchCached makes a file the most recently used one, if the cache has any of its bytes, and evicts others to make room for the whole.
func (s *Service) touchCached(ref files.Ref) {
	if s.unpinned.HasBytes(ref) {
		s.mutex.Lock()
		s.cache.add(ref)
		s.mutex.Unlock()
	}
	s.trimCache(s.config.CacheBytes)
}

// trimCache removes the least recently used files above limitBytes, except those that are being downloaded. A reader keeps its open file.
// It reports whether it has removed any.
func (s *Service) trimCache(limitBytes int64) (hasRemoved bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.cache.sizeBytes <= limitBytes {
		return false
	}
	for _, ref := range s.cache.order.Keys() {
		if s.cache.sizeBytes <= limitBytes {
			break
		}
		s.mutex.Unlock()
		hasRemoved = s.removeUnpinned(ref) == nil || hasRemoved
		s.mutex.Lock()
	}
	return hasRemoved
}

// makeRoom evicts cached files until the disk admits byteCount more.
func (s *Service) makeRoom(byteCount int64, isLocal bool) error {
	for {
		err := s.host.AdmitBytes(byteCount, isLocal)
		s.mutex.Lock()
		limitBytes := s.cache.sizeBytes - max(byteCount, s.config.CacheBytes/16)
		s.mutex.Unlock()
		if err == nil || !s.trimCache(limitBytes) {
			return err
		}
	}
}
