// Package workload generates the reference workloads: work orders as JSON of 200 B to 2 kB under keys
// of 29 B. In Rewrites, keys are chosen with a Zipf distribution and each write has a new value. In Orders,
// each write edits a few fields. Equal seeds give equal output. No type is safe for concurrent use.
package workload

import (
	"iter"
	"math/rand/v2"
)

// The size bounds of a value.
const (
	MinValueBytes = 200
	MaxValueBytes = 2000
)

// KeyPrefix starts every key.
const KeyPrefix = "orders/"

const (
	depotCount = 60
	// With these Zipf parameters and 2 million keys, the busiest key takes 2% of
	// the choices and the busiest 1% of the keys take three quarters.
	zipfExponent = 1.1
	zipfOffset   = 8
)

// FormatKey returns the key with the given index, such as
// "orders/depot-07/wo-0000123456". Distinct indexes give distinct keys, and
// consecutive indexes are spread over the depots.
func FormatKey(keyIndex int) string {
	key := append(make([]byte, 0, 32), KeyPrefix+"depot-"...)
	key = appendPadded(key, selectDepot(keyIndex), 2)
	key = append(key, "/wo-"...)
	return string(appendPadded(key, keyIndex, 10))
}

func selectDepot(keyIndex int) int { return int(mixBits(uint64(keyIndex)) % depotCount) }

// Generator produces an endless sequence of writes.
type Generator struct {
	random   *rand.Rand
	zipf     *rand.Zipf
	keyCount int
	// unixMilliseconds is the timestamp of the last value.
	unixMilliseconds int64
	// revisionCounts is nil unless EditOrders has been called.
	revisionCounts map[int]int
	firstRevision  int
}

// NewGenerator returns a generator over keyCount keys, which must be positive.
// Generators with different seeds agree on which keys are busy.
func NewGenerator(seed uint64, keyCount int) *Generator {
	random := rand.New(rand.NewPCG(seed, 0))
	return &Generator{
		random:           random,
		zipf:             rand.NewZipf(random, zipfExponent, zipfOffset, uint64(keyCount-1)),
		keyCount:         keyCount,
		unixMilliseconds: StartUnixMilliseconds,
	}
}

// ChooseKeyIndex returns a Zipf-distributed index below the key count.
func (g *Generator) ChooseKeyIndex() int {
	// Multiplying by a prime above any key count permutes the ranks, which scatters the busy keys.
	const prime = 2654435761
	return int(g.zipf.Uint64() * prime % uint64(g.keyCount))
}

// GenerateWrite returns a Zipf-chosen key and a new value that the caller owns.
func (g *Generator) GenerateWrite() (key string, value []byte) {
	keyIndex := g.ChooseKeyIndex()
	return FormatKey(keyIndex), g.GenerateValue(keyIndex)
}

// Write is one element of GenerateWrites. The caller owns Value.
type Write struct {
	KeyIndex int
	Key      string
	Value    []byte
	// Overwrite says that an earlier Write had the same key.
	Overwrite bool
	// UnixMilliseconds is the clock of the author, or 0 if the workload leaves both to its user.
	UnixMilliseconds int64
	AuthorIndex      int
	IsDelete         bool
	// IsConcurrent says that the author had not received the key's previous Write, but the one before.
	IsConcurrent bool
}

// GenerateWrites yields writeCount writes that create the keys 0 to keyCount-1
// in order. The remaining writes, evenly interleaved, overwrite Zipf-chosen
// existing keys. It requires 0 < keyCount <= writeCount.
func GenerateWrites(seed uint64, writeCount, keyCount int) iter.Seq[Write] {
	return func(yield func(Write) bool) {
		generator := NewGenerator(seed, keyCount)
		createdCount := 0
		for writeIndex := range writeCount {
			write := Write{KeyIndex: createdCount}
			if createdCount == 0 || generator.random.IntN(writeCount-writeIndex) < keyCount-createdCount {
				createdCount++
			} else {
				// Ranks count back from the newest key, since open work orders are the busy ones.
				write.KeyIndex = createdCount - 1 - int(generator.zipf.Uint64()%uint64(createdCount))
				write.Overwrite = true
			}
			write.Key, write.Value = FormatKey(write.KeyIndex), generator.GenerateValue(write.KeyIndex)
			if !yield(write) {
				return
			}
		}
	}
}

// mixBits is the SplitMix64 finalizer.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// appendPadded appends the last digitCount decimal digits of number.
func appendPadded(buffer []byte, number, digitCount int) []byte {
	start := len(buffer)
	buffer = append(buffer, make([]byte, digitCount)...)
	for index := len(buffer) - 1; index >= start; index-- {
		buffer[index] = byte('0' + number%10)
		number /= 10
	}
	return buffer
}
