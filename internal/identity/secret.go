package identity

import (
	"fmt"

	"github.com/norvane/dagkv/internal/fileutil"
)

// WriteSecret replaces the file at path with data, with mode 0600. After a
// crash the file has either its old or its new content.
func WriteSecret(path string, data []byte) error {
	if err := fileutil.Publish(path, fileutil.ProduceBytes(data)); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return nil
}
