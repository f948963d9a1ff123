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

// listMarkers returns the unverified binary forms in the names of the marker files of directory. After an error they may be incomplete.
func listMarkers(directory string) (entries [][]byte, err error) {
	files, err := os.ReadDir(directory)
	for _, file := range files {
		text, isMarker := strings.CutPrefix(file.Name(), markerFilePrefix)
		if raw, err := base64.RawURLEncoding.Strict().DecodeString(text); isMarker && err == nil {
			entries = append(entries, raw)
		}
	}
	return entries, err
}

func getMarkerName(raw []byte) string {
	return markerFilePrefix + base64.RawURLEncoding.EncodeToString(raw)
}

// loadMarkers passes the entries of the marker files to addUnsavedEntries.
func (o *Overlay) loadMarkers() error {
	entries, err := listMarkers(o.config.StateDirectory)
	if err != nil {
		return fmt.Errorf("list revocation files: %w", err)
	}
	o.secretFiles.markerNames = map[string]bool{}
	for _, raw := range entries {
		o.secretFiles.markerNames[getMarkerName(raw)] = true
	}
	return o.addUnsavedEntries(entries)
}

// createMarkers saves as many as fit of the revocations that the copies lack. It needs secretFiles.mutex.
func (o *Overlay) createMarkers() (err error) {
	names := o.secretFiles.markerNames
	for _, revocation := range o.revocations.ListFrom(o.secretFiles.revocations.savedCount) {
		name := getMarkerName(revocation.Raw)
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

// removeMarkers needs secretFiles.mutex. The copies or foreignFileName must have the entries of all marker files.
func (o *Overlay) removeMarkers() error {
	for name := range o.secretFiles.markerNames {
		if err := removeFile(o.getStatePath(name), nil); err != nil {
			return err
		}
		delete(o.secretFiles.markerNames, name)
	}
	return nil
}
