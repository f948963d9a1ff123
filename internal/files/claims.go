package files

import (
	"maps"
	"sync"
)

// Claims has the downloads that were admitted to one disk, so that no two of them are given the same free bytes.
// The zero value is empty. It is safe for concurrent use.
type Claims struct {
	mutex     sync.Mutex
	downloads map[*download]bool
}

// add returns the bytes that the other downloads have yet to write. A concurrent call counts d even if the disk then refuses it.
func (c *Claims) add(d *download) (otherBytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for other := range c.downloads {
		if other != d {
			otherBytes += other.remainingBytes.Load()
		}
	}
	if c.downloads == nil {
		c.downloads = make(map[*download]bool)
	}
	c.downloads[d] = true
	return otherBytes
}

func (c *Claims) remove(d *download) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.downloads, d)
}

// ShareClaims admits the later downloads of e together with those of the other exchanges on its disk. Call release when e is no longer used.
func (e *Exchange) ShareClaims(claims *Claims) (release func()) {
	e.claims.Store(claims)
	return func() {
		claims.mutex.Lock()
		defer claims.mutex.Unlock()
		maps.DeleteFunc(claims.downloads, func(d *download, _ bool) bool { return d.exchange == e })
	}
}
