package layerset

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/norvane/dagkv/internal/valuemodel"
)

// A process keeps maxParsedModels parsed models of any size, and further ones while all fit into maxParsedBytes.
// One takes up to about 5 MB, and that of work orders 1 to 2 MB, so a tablet keeps one for each of its 8 datasets.
const maxParsedModels, maxParsedBytes = 3, 16 << 20

// model is a value model as the index stores it. The zero value is the untrained model.
type model struct {
	digest  [sha256.Size]byte
	encoded []byte
}

func makeModel(encoded []byte) model {
	if len(encoded) == 0 {
		return model{}
	}
	return model{sha256.Sum256(encoded), encoded}
}

// getID returns the model's name in the index, which is 0 for the untrained model.
func (m *model) getID() uint64 { return binary.BigEndian.Uint64(m.digest[:]) }

type parsedModel struct {
	digest    [sha256.Size]byte
	model     *valuemodel.Model
	sizeBytes int
}

// parsedModels is shared by the datasets of a process. The most recently used model is last.
var parsedModels struct {
	sync.Mutex
	list []parsedModel
}

func (m *model) parse() (*valuemodel.Model, error) {
	if m.encoded == nil {
		return valuemodel.GetUntrained(), nil
	}
	cache := &parsedModels
	cache.Lock()
	defer cache.Unlock()
	entry := parsedModel{digest: m.digest}
	if index := slices.IndexFunc(cache.list, func(cached parsedModel) bool { return cached.digest == m.digest }); index >= 0 {
		entry = cache.list[index]
		cache.list = slices.Delete(cache.list, index, index+1)
	} else {
		var err error
		if entry.model, err = valuemodel.Parse(m.encoded); err != nil {
			return nil, err
		}
		entry.sizeBytes = entry.model.MeasureMemory()
	}
	cache.list = trimParsedModels(append(cache.list, entry))
	return entry.model, nil
}

// trimParsedModels removes the least recently used models that exceed both limits.
func trimParsedModels(list []parsedModel) []parsedModel {
	sizeBytes := 0
	for i, entry := range slices.Backward(list) {
		if sizeBytes += entry.sizeBytes; sizeBytes > maxParsedBytes && len(list)-i > maxParsedModels {
			return slices.Delete(list, 0, i+1)
		}
	}
	return list
}
