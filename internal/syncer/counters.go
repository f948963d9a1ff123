package syncer

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

const (
	counterSettingPrefix = "counter/"
	// anyRelay, which is not a valid device name, has the counter of the relay that announced last.
	anyRelay            = ""
	counterSaveInterval = 5 * time.Second
)

// counterSet remembers the counter of each peer, so that it can tell a device that its disk was rolled back.
type counterSet struct {
	mutex   sync.Mutex
	unsaved map[string]wire.DeviceCounter
}

func (c *counterSet) remember(peerName string, counter wire.DeviceCounter) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.unsaved[peerName] = counter
}

// load returns the zero counter for an unknown device.
func (c *counterSet) load(replicaStore *store.Store, peerName string) wire.DeviceCounter {
	c.mutex.Lock()
	counter, found := c.unsaved[peerName]
	c.mutex.Unlock()
	if found {
		return counter
	}
	value, _ := replicaStore.GetSetting(counterSettingPrefix + peerName) // Other peers remember it too.
	reader := codec.NewReader(value)
	return wire.DeviceCounter{RunID: reader.Uint(), End: reader.Uint()}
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
		settings = append(settings, store.Setting{Name: counterSettingPrefix + name, Value: codec.AppendUints(nil, saving[name].RunID, saving[name].End)})
	}
	if err := replicaStore.PutSettings(settings...); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.unsaved, func(name string, counter wire.DeviceCounter) bool { return saving[name] == counter })
	return nil
}
