package overlay

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/topology"
)

const (
	addressFileName   = "peers.json"
	addressFileFormat = 1
	// addressSaveInterval is the minimum time between two writes of the file.
	addressSaveInterval = 2 * time.Second
)

type addressFile struct {
	Format int                     `json:"format"`
	Peers  []topology.SavedAddress `json:"peers"`
}

func (o *Overlay) getStatePath(name string) string {
	return filepath.Join(o.config.StateDirectory, name)
}

func (m *Mesh) getAddressPath() string {
	return filepath.Join(m.config.StateDirectory, addressFileName)
}

// loadAddresses continues without an unreadable file, since peers resupply it.
func (m *Mesh) loadAddresses() []topology.SavedAddress {
	file, err := readAddressFile(m.getAddressPath())
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			m.logger.Warn("ignoring remembered peer addresses", "file", m.getAddressPath(), "error", err)
		}
		return nil
	}
	return file.Peers
}

func readAddressFile(path string) (addressFile, error) {
	var file addressFile
	data, err := os.ReadFile(path)
	if err != nil {
		return file, err
	}
	if err := json.Unmarshal(data, &file); err != nil {
		return file, err
	}
	if file.Format != addressFileFormat {
		return file, fmt.Errorf("file has format %d; this version supports format %d", file.Format, addressFileFormat)
	}
	return file, nil
}

func (o *Overlay) runAddressSaver() {
	for isOpen := true; isOpen; isOpen = sleep(o.ctx, addressSaveInterval) {
		select {
		case <-o.saveSignal:
		case <-o.ctx.Done():
			return
		}
		o.mutex.Lock()
		for _, mesh := range o.meshes {
			if mesh.hasUnsavedAddresses() && !mesh.isSavingAddresses {
				// Each has its own goroutine, so that a stalled disk delays no other dataset.
				mesh.isSavingAddresses = true
				mesh.group.Go(mesh.saveAddresses)
			}
		}
		o.mutex.Unlock()
	}
}

// hasUnsavedAddresses needs Overlay.mutex.
func (m *Mesh) hasUnsavedAddresses() bool {
	return m.savesAddresses() && m.planner.GetAddressVersion() != m.savedAddressVersion
}

func (m *Mesh) savesAddresses() bool {
	return m.config.StateDirectory != "" && !m.overlay.config.DisableDiscovery
}

func (m *Mesh) saveAddresses() {
	o := m.overlay
	o.mutex.Lock()
	file, version := addressFile{Format: addressFileFormat, Peers: m.planner.ListAddresses()}, m.planner.GetAddressVersion()
	o.mutex.Unlock()
	data, err := json.Marshal(file)
	if err == nil {
		err = identity.WriteSecret(m.getAddressPath(), data)
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if err == nil {
		m.savedAddressVersion = version
	} else if !m.isAddressSaveFailing {
		m.logger.Warn("cannot save peer addresses", "error", err)
	}
	m.isSavingAddresses, m.isAddressSaveFailing = false, err != nil
}
