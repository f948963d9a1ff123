package transfer

import (
	"cmp"
	"sync"

	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
)

// dictionaryLifeBlocks is about an hour at peak load. A new dictionary then costs 0.15 B per write.
const dictionaryLifeBlocks = 1 << 20

// dictionaryTrainer trains the node's dictionary on the compact packs that are not part of a stored segment.
type dictionaryTrainer struct {
	workers sync.WaitGroup

	mutex sync.Mutex
	// dictionary is nil until the first training ends. The next one is due at log position retrainAt.
	dictionary *pack.Dictionary
	retrainAt  uint64
	// samples have sampleBytes of edits, from below log position sampledEnd.
	samples     []*pack.Edited
	sampleBytes int
	sampledEnd  uint64
}

func (t *dictionaryTrainer) getDictionary() *pack.Dictionary {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.dictionary
}

// addSample starts the training of a new dictionary once there are enough samples.
func (t *dictionaryTrainer) addSample(config *Config, edited *pack.Edited, positions store.Range) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if positions.First < max(t.sampledEnd, t.retrainAt) {
		return
	}
	t.samples, t.sampleBytes, t.sampledEnd = append(t.samples, edited), t.sampleBytes+edited.CountEditBytes(), positions.End
	if t.sampleBytes < cmp.Or(config.DictionaryEditBytes, pack.DictionaryEditBytes) {
		return
	}
	samples := t.samples
	t.samples, t.sampleBytes, t.retrainAt = nil, 0, positions.End+dictionaryLifeBlocks
	if config.Synchronous {
		t.dictionary = cmp.Or(pack.TrainDictionary(samples), t.dictionary)
		return
	}
	t.workers.Go(func() {
		trained := pack.TrainDictionary(samples)
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.dictionary = cmp.Or(trained, t.dictionary)
	})
}
