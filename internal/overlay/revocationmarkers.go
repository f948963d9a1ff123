package overlay

import (
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/norvane/dagkv/internal/fileutil"
)

// markerFilePrefix and a revocation in base64url name an empty file, which needs no data block.
// Such files replace reserveFileName if the disk had no space to allocate it.
const markerFilePrefix = "unsaved-"

// maxMarkerCount bounds the inodes that the marker files take.
const maxMarkerCount = 128

// loadMarkers adds the valid revocations in the names of marker files. It leaves those of another CA.
func (o *Overlay) loadMarkers() error {
	entries, err := os.ReadDir(o.config.StateDirectory)
	if err != nil {
		return fmt.Errorf("list revocation files: %w", err)
	}
	o.secretFiles.markerNames = map[string]bool{}
	for _, entry := range entries {
		text, isMarker := strings.CutPrefix(entry.Name(), markerFilePrefix)
		raw, err := base64.RawURLEncoding.DecodeString(text)
		if !isMarker || err != nil {
			continue
		}
		if err := o.addValidRevocations([][]byte{raw}); err != nil {
			return err
		}
		if _, isKnown := o.revocations.Find(raw); isKnown {
			o.secretFiles.markerNames[entry.Name()] = true
		}
	}
	return nil
}

// createMarkers saves as many as fit of the revocations that the copies lack. It needs secretFiles.mutex.
func (o *Overlay) createMarkers() (err error) {
	names := o.secretFiles.markerNames
	for _, revocation := range o.revocations.ListFrom(o.secretFiles.revocations.savedCount) {
		name := markerFilePrefix + base64.RawURLEncoding.EncodeToString(revocation.Raw)
		if names[name] || len(names) >= maxMarkerCount {
			continue
		}
		if err = os.WriteFile(o.getStatePath(name), nil, 0o600); err != nil {
			break
		}
		names[name] = true
	}
	return errors.Join(err, fileutil.SyncDirectory(fileutil.Disk, o.config.StateDirectory))
}

// removeMarkers needs secretFiles.mutex. The copies must have the revocations of all marker files.
func (o *Overlay) removeMarkers() error {
	for name := range o.secretFiles.markerNames {
		if err := removeFile(o.getStatePath(name), nil); err != nil {
			return err
		}
		delete(o.secretFiles.markerNames, name)
	}
	return nil
}
