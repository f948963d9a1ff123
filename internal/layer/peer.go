package layer

import (
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/norvane/dagkv/internal/files"
	"github.com/norvane/dagkv/internal/wire"
)

// maxAnnouncedCount limits the layers that a peer may announce.
const maxAnnouncedCount = 2 * maxLayerCount

// Peer is the exchange of catalogs with one other relay. The zero value is that of a new connection.
type Peer struct {
	// sent is the last catalog that Announce has sent.
	sent *Catalog
	// announced has the peer's layers, the most useful first. It is replaced, never modified.
	announced atomic.Pointer[[]files.Ref]
}

// Announce sends the changes of catalog since the last call. One goroutine at a time calls it.
func (p *Peer) Announce(catalog *Catalog, send func(wire.Message)) {
	if p.sent == catalog {
		return
	}
	var previous []*Layer
	if p.sent != nil {
		previous = p.sent.listLayers()
	}
	current := catalog.listLayers()
	for removed := range slices.Chunk(subtractLayers(previous, current), wire.MaxCatalogChanges) {
		send(&wire.LayerCatalog{Removed: removed})
	}
	for added := range slices.Chunk(subtractLayers(current, previous), wire.MaxCatalogChanges) {
		send(&wire.LayerCatalog{Added: added})
	}
	p.sent = catalog
}

// subtractLayers returns the files of layers that others lacks.
func subtractLayers(layers, others []*Layer) (refs []wire.FileRef) {
	isOther := make(map[files.Ref]bool, len(others))
	for _, layer := range others {
		isOther[layer.File] = true
	}
	for _, layer := range layers {
		if !isOther[layer.File] {
			refs = append(refs, wire.FileRef{ID: layer.File.ID, Size: uint64(layer.File.Size)})
		}
	}
	return refs
}

// Handle applies a message of the peer. One goroutine at a time calls it. An error ends the connection.
func (p *Peer) Handle(m *wire.LayerCatalog) error {
	announced := slices.DeleteFunc(slices.Clone(p.listAnnounced()), func(ref files.Ref) bool {
		return slices.Contains(m.Removed, wire.FileRef{ID: ref.ID, Size: uint64(ref.Size)})
	})
	for _, added := range m.Added {
		if added.Size == 0 || added.Size > files.MaxSize || len(announced) == maxAnnouncedCount {
			return fmt.Errorf("peer announced a layer of %d bytes after %d others", added.Size, len(announced))
		}
		announced = append(announced, files.Ref{ID: added.ID, Size: int64(added.Size)})
	}
	p.announced.Store(&announced)
	return nil
}

// listAnnounced returns no layer if p is nil.
func (p *Peer) listAnnounced() []files.Ref {
	if p == nil || p.announced.Load() == nil {
		return nil
	}
	return *p.announced.Load()
}
