package store

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

// BenchmarkLocalWrite measures sequential writes on the disk of the temporary directory.
func BenchmarkLocalWrite(b *testing.B) {
	for _, valueBytes := range []int{200, 16 << 10, 256 << 10} {
		b.Run(fmt.Sprint(valueBytes), func(b *testing.B) {
			s, err := Open(Options{Directory: b.TempDir()})
			requireNoError(b, err)
			requireNoError(b, s.Write(&Write{Now: time.Now()}))
			value, random := make([]byte, valueBytes), rand.NewChaCha8([32]byte{})
			for index := 0; b.Loop(); index++ {
				_, _ = random.Read(value)
				requireNoError(b, s.Write(&Write{Now: time.Now(), Operations: []Operation{{Key: fmt.Append(nil, index), Value: value}}}))
			}
			requireNoError(b, s.Close())
		})
	}
}
