package transfer

import (
	"slices"
	"sync"

	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
)

const (
	// maxEditCacheBytes holds about a quarter of an hour at peak load, in two generations.
	maxEditCacheBytes = 64 << 20
	// editOverheadBytes is the memory of a cached block or edit beyond its instructions.
	editOverheadBytes = 48
	// maxEditJobsPerSlot limits the jobs of catch-ups, and as many live ones. Further packs are sent without edits.
	maxEditJobsPerSlot = 4
	// dictionaryLifeBlocks is about an hour at peak load. A new dictionary then costs 0.15 B per write.
	dictionaryLifeBlocks = 1 << 20
)

// editCache computes the edits of each block once for all peers, in the background, and trains the node's dictionary on them.
type editCache struct {
	// bulkSlots limits the running jobs of catch-ups.
	bulkSlots chan struct{}
	// workers counts the goroutines.
	workers sync.WaitGroup

	mutex sync.Mutex
	// newer and older are indexed by log position. newerBytes is the size of the first.
	newer, older map[uint64]blockEdits
	newerBytes   int
	jobs         []*editJob

	// dictionary is nil until the first training ends. The next one is due at log position retrainAt.
	dictionary *pack.Dictionary
	retrainAt  uint64
	// samples have sampleBytes of edits, from below log position sampledEnd.
	samples     []*pack.Edited
	sampleBytes int
	sampledEnd  uint64
}

// editJob computes the edits of positions. It closes done when they are in the cache.
type editJob struct {
	positions store.Range
	isBulk    bool
	done      chan struct{}
}

func (c *editCache) getEdits(position uint64) (blockEdits, bool) {
	edits, found := c.newer[position]
	if !found {
		edits, found = c.older[position]
	}
	return edits, found
}

// findEdits returns the edits of the blocks of p, which have the given positions, or nil if one has none.
func (c *editCache) findEdits(p *pack.Pack, positions []store.Range) (edits [][]pack.Edit) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, part := range positions {
		for position := part.First; position < part.End; position++ {
			cached, _ := c.getEdits(position)
			if len(edits) == p.Len() || cached.edits == nil || cached.hashPrefix != p.Hashes()[len(edits)].ID().HashPrefix() {
				return nil
			}
			edits = append(edits, cached.edits)
		}
	}
	if len(edits) < p.Len() {
		return nil
	}
	return edits
}

// startEditJob returns a job that covers the start of positions, or nil if the node is too busy.
func (s *Server) startEditJob(positions store.Range, isBulk bool) *editJob {
	job, missing := s.edits.addJob(positions, isBulk)
	if missing.Len() == 0 {
		return job
	}
	s.runInBackground(func() {
		var scanCount uint64
		if isBulk {
			s.edits.bulkSlots <- struct{}{}
			defer func() { <-s.edits.bulkSlots }()
			scanCount = concurrencyScanFactor * missing.Len()
		}
		s.edits.finishJob(job, missing.First, s.computeEdits(missing, scanCount))
	})
	return job
}

func (s *Server) runInBackground(work func()) {
	if s.config.Synchronous {
		work()
	} else {
		s.edits.workers.Go(work)
	}
}

// addJob also returns the positions that the caller must compute.
func (c *editCache) addJob(positions store.Range, isBulk bool) (job *editJob, missing store.Range) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cachedEnd, jobCount := positions.First, 0
	for ; cachedEnd < positions.End; cachedEnd++ {
		if _, found := c.getEdits(cachedEnd); !found {
			break
		}
	}
	if cachedEnd == positions.End {
		job = &editJob{positions, isBulk, make(chan struct{})}
		close(job.done)
		return job, missing
	}
	// A live pack never waits for the job of a catch-up.
	for _, running := range c.jobs {
		if running.isBulk != isBulk {
			continue
		}
		if jobCount++; running.positions.Contains(cachedEnd) {
			if running.positions.End >= positions.End || isBulk {
				return &editJob{store.Range{First: positions.First, End: min(running.positions.End, positions.End)}, isBulk, running.done}, missing
			}
		}
	}
	if jobCount >= maxEditJobsPerSlot*cap(c.bulkSlots) {
		return nil, missing
	}
	job = &editJob{positions, isBulk, make(chan struct{})}
	c.jobs = append(c.jobs, job)
	return job, store.Range{First: cachedEnd, End: positions.End}
}

func (c *editCache) finishJob(job *editJob, first uint64, results []blockEdits) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.newer == nil || c.newerBytes > maxEditCacheBytes/2 {
		c.newer, c.older, c.newerBytes = make(map[uint64]blockEdits), c.newer, 0
	}
	for index, result := range results {
		c.newer[first+uint64(index)] = result
		c.newerBytes += editOverheadBytes
		for _, edit := range result.edits {
			c.newerBytes += editOverheadBytes + len(edit.Instructions)
		}
	}
	c.jobs = slices.DeleteFunc(c.jobs, func(other *editJob) bool { return other == job })
	close(job.done)
}

func (c *editCache) getDictionary() *pack.Dictionary {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.dictionary
}

// addSample returns the samples of a new dictionary, once there are sizeLimit bytes of them.
func (c *editCache) addSample(edited *pack.Edited, positions store.Range, sizeLimit int) (complete []*pack.Edited) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if positions.First < max(c.sampledEnd, c.retrainAt) {
		return nil
	}
	c.samples, c.sampleBytes, c.sampledEnd = append(c.samples, edited), c.sampleBytes+edited.CountEditBytes(), positions.End
	if c.sampleBytes >= sizeLimit {
		complete, c.samples, c.sampleBytes, c.retrainAt = c.samples, nil, 0, positions.End+dictionaryLifeBlocks
	}
	return complete
}

func (c *editCache) trainDictionary(samples []*pack.Edited) {
	dictionary := pack.TrainDictionary(samples)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if dictionary != nil {
		c.dictionary = dictionary
	}
}
