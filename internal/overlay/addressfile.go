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

// loadAddresses continues without an unreadable file, since peers resupply it.
func (o *Overlay) loadAddresses() {
	file, err := readAddressFile(o.getStatePath(addressFileName))
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			o.logger.Warn("ignoring remembered peer addresses", "file", o.getStatePath(addressFileName), "error", err)
		}
		return
	}
	o.planner.LoadAddresses(file.Peers)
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
	isFailing := false
	for isOpen := true; isOpen; {
		select {
		case <-o.saveSignal:
		case <-o.ctx.Done():
			isOpen = false
		}
		err := o.saveAddresses()
		if err != nil && !isFailing {
			o.logger.Warn("cannot save peer addresses", "error", err)
		}
		isFailing = err != nil
		sleep(o.ctx, addressSaveInterval)
	}
}

func (o *Overlay) saveAddresses() error {
	o.mutex.Lock()
	file, version := addressFile{Format: addressFileFormat, Peers: o.planner.ListAddresses()}, o.planner.GetAddressVersion()
	isSaved := version == o.savedAddressVersion
	o.mutex.Unlock()
	if isSaved {
		return nil
	}
	data, err := json.Marshal(file)
	if err != nil {
		return err
	}
	if err := identity.WriteSecret(o.getStatePath(addressFileName), data); err != nil {
		return err
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.savedAddressVersion = version
	return nil
}
