// Package archive writes and restores backups. An archive is a tar of the format file, the files of
// archivedDirectories, the same below the directory of each further dataset, and last a SHA-256 of all names and contents, without which tar accepts a truncation.
package archive

import (
	"archive/tar"
	"fmt"
	"hash"
	"io"
	"regexp"

	"github.com/norvane/dagkv/internal/control"
	"github.com/norvane/dagkv/internal/store/layout"
)

const (
	digestName  = "SHA256"
	bufferBytes = 256 << 10
)

var (
	archivedDirectories = []string{
		layout.IndexDirectoryName, layout.LogDirectoryName, layout.OrphanDirectoryName, layout.NetworkDirectoryName,
		layout.JournalDirectoryName, control.DirectoryName, layout.PinnedDirectoryName, layout.AttachmentDirectoryName, layout.LayerDirectoryName,
	}
	// datasetPrefix matches the start of the entries of a further dataset.
	datasetPrefix    = regexp.MustCompile(`^` + layout.DatasetDirectoryName + `/[a-z0-9][-a-z0-9]{0,62}/`)
	archivedFileName = regexp.MustCompile(`^[0-9A-Za-z][-.0-9A-Za-z]{0,99}$`)
)

// teeEntry adds an entry to digest as its content is read.
func teeEntry(header *tar.Header, content io.Reader, digest hash.Hash) io.Reader {
	fmt.Fprintf(digest, "%q %d\n", header.Name, header.Size)
	return io.TeeReader(content, digest)
}
