package state

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// The merge of a carrier depends on the state. Its record therefore stores the outcome of each operation, so that a replay stays blind.

// CarryOutcome is what the merge of a carrier has done with the version of one operation. It always removes the superseded versions.
type CarryOutcome byte

const (
	// OutcomeAdded has made the version live.
	OutcomeAdded CarryOutcome = iota
	// OutcomeRepeated has found the version live, and has given it the position and the dot of the carrier.
	OutcomeRepeated
	// OutcomeObsolete has skipped the version, since it was superseded.
	OutcomeObsolete
)

// CarryOutcomes has the CarryOutcome of each operation of a carrier, or of an original that has merged after one. It is empty if all are OutcomeAdded.
type CarryOutcomes []byte

// Get returns the outcome of operation index.
func (o CarryOutcomes) Get(index int) CarryOutcome {
	if index >= len(o) {
		return OutcomeAdded
	}
	return CarryOutcome(o[index])
}

// MakeOutcomeKey returns the index key of the CarryOutcomes of the carrier at position.
func MakeOutcomeKey(position uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(keyspace.CarryOutcomes), position))
}

// makeCarriedVersionKey has a hash of key, since the entry outlasts an erasure of that key.
func makeCarriedVersionKey(key []byte, version block.Version) string {
	return string(binary.BigEndian.AppendUint64(version.Append([]byte(keyspace.CarriedVersion)), xxhash.Sum64(key)))
}

// MakeCarriedVersionMutation returns the mutation that makes position the result of FindCarrierPosition.
func MakeCarriedVersionMutation(key []byte, version block.Version, position uint64) mergelog.Mutation {
	return mergelog.Mutation{Key: makeCarriedVersionKey(key, version), Value: codec.AppendUints(nil, position)}
}

func makeCarriedBlockKey(hashPrefix uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(keyspace.CarriedBlock), hashPrefix))
}

// AppendCarriedBlock appends the mutation that makes HasCarrier hold for the original of content, if that is a carrier.
func AppendCarriedBlock(mutations []mergelog.Mutation, content *block.Block) []mergelog.Mutation {
	if !content.IsCarrier() {
		return mutations
	}
	return append(mutations, mergelog.Mutation{Key: makeCarriedBlockKey(content.Origin.HashPrefix), Value: keyspace.Present})
}

// HasCarrier reports whether a carrier of the block with hashPrefix has been merged or filled.
func (d *DB) HasCarrier(hashPrefix uint64) (bool, error) {
	value, err := d.GetLatest(makeCarriedBlockKey(hashPrefix))
	return value != nil, err
}

// AppendMutations appends the mutations that store o, the outcomes of content at position.
func (o CarryOutcomes) AppendMutations(mutations []mergelog.Mutation, content *block.Block, position uint64) []mergelog.Mutation {
	for i := range content.Operations {
		if content.IsCarrier() && o.Get(i) == OutcomeAdded {
			mutations = append(mutations, MakeCarriedVersionMutation(content.Operations[i].Key, content.GetVersion(i, nil), position))
		}
	}
	if slices.ContainsFunc(o, func(outcome byte) bool { return CarryOutcome(outcome) != OutcomeAdded }) {
		mutations = append(mutations, mergelog.Mutation{Key: MakeOutcomeKey(position), Value: o})
	}
	return AppendCarriedBlock(mutations, content)
}

// ReadCarryOutcomes returns the outcomes of content, the block at position.
func (d *DB) ReadCarryOutcomes(content *block.Block, position uint64) (CarryOutcomes, error) {
	origins, err := d.ReadCarriedOrigins()
	if err != nil || !content.IsCarrier() && !origins.Covers(content.Dot) {
		return nil, err
	}
	return d.GetLatest(MakeOutcomeKey(position))
}

// MayHaveOutcomes is false if ReadCarryOutcomes would return none. It does no I/O.
func (d *DB) MayHaveOutcomes(content *block.Block) bool {
	origins := d.originCache.origins.Load()
	return content.IsCarrier() || origins == nil || origins.Covers(content.Dot)
}

// maxCarriedOrigins limits the size of the one index entry that has them all.
const maxCarriedOrigins = 256

// CarriedOrigins has, for each writer, the last dot of a block whose versions may have merged before it, in a carrier or a snapshot. The newest entry is last.
// Only a block that they cover needs the lookups of a carrier. They are replaced, never modified.
type CarriedOrigins []block.Dot

// Covers reports whether a carrier of the block with dot may have merged.
func (c CarriedOrigins) Covers(dot block.Dot) bool {
	return slices.ContainsFunc(c, func(last block.Dot) bool { return last.Writer == dot.Writer && last.Sequence >= dot.Sequence })
}

// Add returns origins that cover dot, which c does not.
func (c CarriedOrigins) Add(dot block.Dot) CarriedOrigins {
	added := append(slices.DeleteFunc(slices.Clone(c), func(last block.Dot) bool { return last.Writer == dot.Writer }), dot)
	return added[max(0, len(added)-maxCarriedOrigins):]
}

// AddAll returns origins that cover dots, and reports whether c does not.
func (c CarriedOrigins) AddAll(dots []block.Dot) (_ CarriedOrigins, hasChanged bool) {
	for _, dot := range slices.Backward(dots) {
		if !c.Covers(dot) {
			c, hasChanged = c.Add(dot), true
		}
	}
	return c, hasChanged
}

// MakeMutation returns the mutation that stores c.
func (c CarriedOrigins) MakeMutation() mergelog.Mutation {
	value := codec.AppendUints(nil, uint64(len(c)))
	for _, dot := range c {
		value = dot.Append(value)
	}
	return mergelog.Mutation{Key: keyspace.CarriedOrigins, Value: value}
}

// originCache has the decoded keyspace.CarriedOrigins. Its mutex precedes DB.mutex in the lock order.
type originCache struct {
	mutex   sync.Mutex
	origins atomic.Pointer[CarriedOrigins]
}

func (c *originCache) invalidate() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.origins.Store(nil)
}

// ReadCarriedOrigins returns those of the latest commit.
func (d *DB) ReadCarriedOrigins() (origins CarriedOrigins, err error) {
	if cached := d.originCache.origins.Load(); cached != nil {
		return *cached, nil
	}
	d.originCache.mutex.Lock()
	defer d.originCache.mutex.Unlock()
	value, err := d.GetLatest(keyspace.CarriedOrigins)
	if err != nil {
		return nil, err
	}
	reader := codec.NewReader(value)
	for range reader.Count(reader.Len()) {
		origins = append(origins, block.ReadDot(reader))
	}
	d.originCache.origins.Store(&origins)
	return origins, nil
}

// FindCarrierPosition returns the log position of the carrier that has added a version of key. It may be in a hole, or not yet durable.
// Without one, it returns that of the first filled carrier of the version, whose fill may have been dropped.
func (d *DB) FindCarrierPosition(key []byte, version block.Version) (position uint64, found bool, err error) {
	value, err := d.GetLatest(makeCarriedVersionKey(key, version))
	return codec.NewReader(value).Uint(), value != nil, err
}
