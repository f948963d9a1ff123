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
func makeCarriedVersionKey(prefix string, key []byte, version block.Version) string {
	return string(binary.BigEndian.AppendUint64(version.Append([]byte(prefix)), xxhash.Sum64(key)))
}

// FindRepeatingCarriers returns the dots of the last carriers that have found a version of key live or superseded.
func (d *DB) FindRepeatingCarriers(key []byte, version block.Version) (dots []block.Dot, err error) {
	value, err := d.GetLatest(makeCarriedVersionKey(keyspace.RepeatedVersion, key, version))
	for reader := codec.NewReader(value); reader.Len() > 0; {
		dots = append(dots, block.ReadDot(reader))
	}
	return dots, err
}

// AppendRepeatingCarrier appends the mutations that add content, which has outcomes, to the results of FindRepeatingCarriers.
func (d *DB) AppendRepeatingCarrier(mutations []mergelog.Mutation, content *block.Block, outcomes CarryOutcomes) ([]mergelog.Mutation, error) {
	for i, operation := range content.Operations {
		if !content.IsCarrier() || content.Origin.IsAncestor || outcomes.Get(i) == OutcomeAdded {
			continue
		}
		version := content.GetVersion(i, nil)
		dots, err := d.FindRepeatingCarriers(operation.Key, version)
		if err != nil {
			return nil, err
		}
		value := content.Dot.Append(nil)
		for _, dot := range dots[:min(len(dots), block.MaxWitnessCount/2)] {
			value = dot.Append(value)
		}
		mutations = append(mutations, mergelog.Mutation{Key: makeCarriedVersionKey(keyspace.RepeatedVersion, operation.Key, version), Value: value})
	}
	return mutations, nil
}

// Carrier locates the carrier of a version. Its Dot outlasts the block, as a witness.
type Carrier struct {
	Position uint64
	Dot      block.Dot
}

// MakeCarriedVersionMutation returns the mutation that makes carrier the result of FindCarrier.
func MakeCarriedVersionMutation(key []byte, version block.Version, carrier Carrier) mergelog.Mutation {
	return mergelog.Mutation{Key: makeCarriedVersionKey(keyspace.CarriedVersion, key, version), Value: carrier.Dot.Append(codec.AppendUints(nil, carrier.Position))}
}

// MakeSkippedVersionMutation returns the mutation that makes IsSkippedVersion hold.
func MakeSkippedVersionMutation(key []byte, version block.Version) mergelog.Mutation {
	return mergelog.Mutation{Key: makeCarriedVersionKey(keyspace.SkippedVersion, key, version), Value: keyspace.Present}
}

// IsSkippedVersion reports whether the count of a version's original may be false, and a peer has proved that version superseded.
func (d *DB) IsSkippedVersion(key []byte, version block.Version) (bool, error) {
	value, err := d.GetLatest(makeCarriedVersionKey(keyspace.SkippedVersion, key, version))
	return value != nil, err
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
			mutations = append(mutations, MakeCarriedVersionMutation(content.Operations[i].Key, content.GetVersion(i, nil), Carrier{position, content.Dot}))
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
	carrier, found, err := d.FindCarrier(key, version)
	return carrier.Position, found, err
}

// FindCarrier is FindCarrierPosition with the dot of that carrier.
func (d *DB) FindCarrier(key []byte, version block.Version) (_ Carrier, found bool, err error) {
	value, err := d.GetLatest(makeCarriedVersionKey(keyspace.CarriedVersion, key, version))
	reader := codec.NewReader(value)
	return Carrier{Position: reader.Uint(), Dot: block.ReadDot(reader)}, value != nil, err
}
