package syncer

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/store"
)

const (
	counterSettingPrefix = "counter/"
	// anyRelay, which is not a valid device name, has the counter of the relay that announced last.
	anyRelay            = ""
	counterSaveInterval = 5 * time.Second
)

// deviceCounter is a device's count of merged blocks, which only a restore lowers, in one run of its process.
type deviceCounter struct{ runID, end uint64 }

// counterSet remembers the counter of each peer, so that it can tell a device that its disk was rolled back.
type counterSet struct {
	mutex   sync.Mutex
	unsaved map[string]deviceCounter
}

func (c *counterSet) remember(peerName string, counter deviceCounter) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.unsaved[peerName] = counter
}

// load returns the zero counter for an unknown device.
func (c *counterSet) load(replicaStore *store.Store, peerName string) deviceCounter {
	c.mutex.Lock()
	counter, found := c.unsaved[peerName]
	c.mutex.Unlock()
	if found {
		return counter
	}
	value, _ := replicaStore.GetSetting(counterSettingPrefix + peerName) // Other peers remember it too.
	reader := codec.NewReader(value)
	return deviceCounter{reader.Uint(), reader.Uint()}
}

func (c *counterSet) save(replicaStore *store.Store) error {
	c.mutex.Lock()
	saving := maps.Clone(c.unsaved)
	c.mutex.Unlock()
	if len(saving) == 0 {
		return nil
	}
	var settings []store.Setting
	for _, name := range slices.Sorted(maps.Keys(saving)) {
		settings = append(settings, store.Setting{Name: counterSettingPrefix + name, Value: codec.AppendUints(nil, saving[name].runID, saving[name].end)})
	}
	if err := replicaStore.PutSettings(settings...); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.unsaved, func(name string, counter deviceCounter) bool { return saving[name] == counter })
	return nil
}
