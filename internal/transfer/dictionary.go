package transfer

import (
	"cmp"
	"sync"

	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
)

// dictionaryLifeBlocks is about an hour at peak load. A new dictionary then costs 0.15 B per write.
const dictionaryLifeBlocks = 1 << 20

// A pack of minBulkPackBlocks or minBulkPackBytes of edits is part of an import or a catch-up. A dictionary
// that was trained on those knows neither small packs nor the live authors, which adds about 45 B to each push.
const minBulkPackBlocks, minBulkPackBytes = 128, 64 << 10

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
	// bulkBytes is the part of sampleBytes from bulk packs. If that was most of the last training, needsLiveSamples starts the next one at once, without them.
	bulkBytes        int
	needsLiveSamples bool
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
	size := edited.CountEditBytes()
	if isBulk := positions.Len() >= minBulkPackBlocks || size >= minBulkPackBytes; isBulk && t.needsLiveSamples {
		return
	} else if isBulk {
		t.bulkBytes += size
	}
	t.samples, t.sampleBytes, t.sampledEnd = append(t.samples, edited), t.sampleBytes+size, positions.End
	if t.sampleBytes < cmp.Or(config.DictionaryEditBytes, pack.DictionaryEditBytes) {
		return
	}
	samples := t.samples
	if t.needsLiveSamples = t.bulkBytes > t.sampleBytes/2; !t.needsLiveSamples {
		t.retrainAt = positions.End + dictionaryLifeBlocks
	}
	t.samples, t.sampleBytes, t.bulkBytes = nil, 0, 0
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
