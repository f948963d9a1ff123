package store

import (
	"bytes"

	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/store/layout"
)

// refutedFile keeps the caller's evidence for the withdrawals that a full disk has kept out of the log.
type refutedFile struct {
	sectorFile
	saved []byte
}

func (s *Store) loadRefutations() (err error) {
	s.refuted.sectorFile, err = s.loadSectorFile(layout.RefutedFileName)
	s.refuted.saved = bytes.Clone(stripChecksum(codec.NewReader(s.refuted.content).Bytes()))
	return err
}

// GetRefutations returns the content of the last SaveRefutations, or none if its file is damaged.
func (s *Store) GetRefutations() []byte { return s.refuted.saved }

// SaveRefutations durably stores content, and needs no free space. One goroutine calls it and GetRefutations.
func (s *Store) SaveRefutations(content []byte) error {
	if bytes.Equal(content, s.refuted.saved) {
		return nil
	}
	err := s.refuted.replaceContent(codec.AppendBytes(nil, appendChecksum(bytes.Clone(content))))
	if err == nil {
		s.refuted.saved = content
	}
	return err
}
