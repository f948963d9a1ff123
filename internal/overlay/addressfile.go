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
)

const (
	addressFileName   = "peers.json"
	addressFileFormat = 1
	// addressSaveInterval is the minimum time between two writes of the file.
	addressSaveInterval = 2 * time.Second
)

type addressFile struct {
	Format int            `json:"format"`
	Peers  []savedAddress `json:"peers"`
}

type savedAddress struct {
	Address   string        `json:"address"`
	Name      string        `json:"name"`
	Role      identity.Role `json:"role"`
	Neighbour bool          `json:"neighbour,omitempty"`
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
	for _, saved := range file.Peers {
		if entry := o.learnMember(member{name: saved.Name, role: saved.Role, address: saved.Address}); entry != nil {
			entry.keep = entry.keep || saved.Neighbour
		}
	}
	o.book.changed = false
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
	failing := false
	for open := true; open; {
		select {
		case <-o.saveSignal:
		case <-o.ctx.Done():
			open = false
		}
		err := o.saveAddresses()
		if err != nil && !failing {
			o.logger.Warn("cannot save peer addresses", "error", err)
		}
		failing = err != nil
		o.sleep(addressSaveInterval)
	}
}

func (o *Overlay) saveAddresses() error {
	file := addressFile{Format: addressFileFormat}
	o.mutex.Lock()
	changed := o.book.changed
	o.book.changed = false
	for _, entry := range o.book.entries {
		if entry.role != "" {
			file.Peers = append(file.Peers, savedAddress{Address: entry.address, Name: entry.name, Role: entry.role, Neighbour: entry.keep})
		}
	}
	o.mutex.Unlock()
	if !changed {
		return nil
	}
	data, err := json.Marshal(file)
	if err == nil {
		err = identity.WriteSecret(o.getStatePath(addressFileName), data)
	}
	if err != nil {
		o.mutex.Lock()
		o.book.changed = true
		o.mutex.Unlock()
	}
	return err
}
