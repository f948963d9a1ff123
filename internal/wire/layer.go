package wire

import "github.com/norvane/dagkv/internal/block"

// Limits of the messages in this file.
const (
	MaxOfferedLayers = 64
	MaxModelCount    = 8
	MaxVersionCount  = 1024
)

// LayerOffer replaces most blocks of a fetch with consecutive layers, the oldest first. The fetch goes on with the
// blocks up to the start of the first one, and ends with EndLayers. The receiver requests the files from any relay meanwhile.
type LayerOffer struct {
	Layers []OfferedLayer
	// AbsentTips are those of Fetch.Have that the layers lack, even if they count their dots.
	AbsentTips []block.ID
}

func (m *LayerOffer) listFields() []field {
	return []field{{1, "layers", makeStructs(&m.Layers, MaxOfferedLayers)}, {2, "absent-tips", makeIDs(&m.AbsentTips, MaxHaveCount)}}
}

// OfferedLayer names the file of a layer, and that of its value model. Model is zero for the untrained one.
type OfferedLayer struct{ File, Model FileRef }

func (l *OfferedLayer) listFields() []field {
	return []field{{1, "file", structValue{fields: l.File.listFields()}}, {2, "model", structValue{fields: l.Model.listFields()}}}
}

// ContentRequest asks for the author and the value of versions, which need not be live. The peer replies with Contents.
type ContentRequest struct {
	Versions []KeyVersion
	// Offset bytes of the reply have arrived on an earlier connection.
	Offset int
}

func (m *ContentRequest) listFields() []field {
	return []field{{1, "versions", makeStructs(&m.Versions, MaxVersionCount)}, {2, "offset", makeBoundedUint(&m.Offset, MaxPayloadBytes)}}
}

// KeyVersion is one version of a key.
type KeyVersion struct {
	Key     []byte
	Version block.Version
}

func (v *KeyVersion) listFields() []field {
	return []field{
		{1, "key", sizedValue[[]byte]{target: &v.Key, limit: block.MaxKeyBytes}},
		{2, "time", makeBoundedUint(&v.Version.Time, block.MaxTime)},
		{3, "hash", makeUint(&v.Version.HashPrefix)},
	}
}

// Contents is a part of the reply to a ContentRequest. Package layersync encodes Section.
type Contents struct {
	Section []byte
	IsLast  bool
}

func (m *Contents) listFields() []field {
	return []field{{1, "section", makeBytes(&m.Section)}, {2, "last", makeBool(&m.IsLast)}}
}
