package archive

import (
	"errors"
	"io/fs"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store/layout"
)

const (
	// originFileName is a file in layout.NetworkDirectoryName of each restored dataset. It is empty unless the archive has it.
	originFileName = "restored"
	// relayOriginText is its content in the backup of a relay.
	relayOriginText = "relay\n"
)

// Origin says where the content of a dataset's directory comes from.
type Origin uint8

// The origins.
const (
	// OriginLocal is a directory that was not restored, or whose origin has been cleared.
	OriginLocal Origin = iota
	// OriginBackup is the backup of a tablet, or one of an earlier release.
	OriginBackup
	// OriginRelayBackup is the backup of a relay. The journal and the pins are that relay's.
	OriginRelayBackup
)

// SetRelayOrigin gives the restored dataset OriginRelayBackup.
func (b *Backup) SetRelayOrigin() { b.Attach(originFileName, []byte(relayOriginText)) }

func getOriginPath(directory layout.Directory) string {
	return directory.GetChild(layout.NetworkDirectoryName).Join(originFileName)
}

// ReadOrigin returns OriginLocal after any error, since that permits no erasure.
func ReadOrigin(directory layout.Directory) Origin {
	switch text, err := fileutil.ReadFile(directory.FS, getOriginPath(directory)); {
	case err != nil:
		return OriginLocal
	case string(text) == relayOriginText:
		return OriginRelayBackup
	}
	return OriginBackup
}

// ClearOrigin durably gives directory OriginLocal.
func ClearOrigin(directory layout.Directory) error {
	if err := directory.FS.Remove(getOriginPath(directory)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return directory.GetChild(layout.NetworkDirectoryName).Sync()
}
