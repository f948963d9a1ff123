package wire

// MaxCatalogChanges limits each list of a LayerCatalog.
const MaxCatalogChanges = 128

// LayerCatalog changes the list of the sender's complete layers, which is empty at the start of a connection.
// A relay sends it to the relays that subscribe to it, and they fetch the files.
type LayerCatalog struct{ Added, Removed []FileRef }

func (m *LayerCatalog) listFields() []field {
	return []field{{1, "added", makeStructs(&m.Added, MaxCatalogChanges)}, {2, "removed", makeStructs(&m.Removed, MaxCatalogChanges)}}
}
