package layerset

import (
	"slices"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/layerfile"
)

// Scan is a Merger of the adopted files of a result of OpenIntact. It finds the versions whose references the index has lost.
type Scan struct{ *Merger }

// NewScan returns a scan that the caller must close.
func (s *Set) NewScan() Scan {
	m := &Merger{reader: s.NewReader()}
	for _, f := range m.reader.files {
		if f.openError == nil {
			m.inputs = append(m.inputs, &input{file: f, content: f.handle, needsAdvance: true})
		}
	}
	return Scan{m}
}

// Next is Merger.Next, with the versions of the newest file that has the key. It omits the rest of a file from its first damaged page on.
func (s Scan) Next() (key []byte, versions []layerfile.Version, err error) {
	for {
		if key, versions, err = s.Merger.Next(); err == nil || fileutil.IsInconclusive(err) {
			return key, versions, err
		}
		failedIndex := slices.IndexFunc(s.inputs, func(source *input) bool { return source.needsAdvance })
		s.inputs = slices.Delete(s.inputs, failedIndex, failedIndex+1)
	}
}
