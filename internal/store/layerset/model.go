package layerset

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/norvane/dagkv/internal/valuemodel"
)

// maxParsedModels limits the parsed models that a process keeps, each of which takes about 5 MB.
const maxParsedModels = 3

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
	digest [sha256.Size]byte
	model  *valuemodel.Model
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
		entry.model = cache.list[index].model
		cache.list = slices.Delete(cache.list, index, index+1)
	} else {
		var err error
		if entry.model, err = valuemodel.Parse(m.encoded); err != nil {
			return nil, err
		}
		cache.list = slices.Delete(cache.list, 0, max(0, len(cache.list)+1-maxParsedModels))
	}
	cache.list = append(cache.list, entry)
	return entry.model, nil
}
