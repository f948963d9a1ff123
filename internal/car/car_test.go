package car

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"testing"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
)

func FuzzReader(f *testing.F) {
	hash := block.Hash(sha256.Sum256([]byte("content")))
	f.Add(AppendBlock(AppendHeader(nil, []block.Hash{hash}), hash, []byte("content")))
	f.Add(codec.AppendBytes(nil, []byte(version2Header)))
	f.Fuzz(func(t *testing.T, file []byte) {
		reader, err := NewReader(bytes.NewReader(file))
		for err == nil {
			var canonical []byte
			if hash, canonical, err = reader.Next(); err == nil && hash != sha256.Sum256(canonical) {
				t.Fatalf("block %x has the hash %s", canonical, hash)
			}
		}
		if !errors.Is(err, io.EOF) && !errors.Is(err, codec.ErrMalformed) {
			t.Fatalf("error %v does not match ErrMalformed", err)
		}
	})
}
