package wire

import (
	"errors"
	"fmt"
	"slices"

	"github.com/norvane/dagkv/internal/block"
)

// Revision tells apart the builds of one transport.Protocol that cannot sync. This one is released, so it
// stays: a change on any lane is either a field or a message that a peer may skip, or a Capability.
const Revision = 20

// ErrRevisionMismatch ends a connection with a peer that has another Revision.
var ErrRevisionMismatch = errors.New("peer has another revision of the protocol")

// Capability names an optional feature. A connection uses it only if both ends list it. A number is never reused.
type Capability uint64

const (
	// CapabilityEdits lets a relay send a tablet compact packs, whose values are edits of the versions that they supersede.
	CapabilityEdits Capability = 1
	// CapabilityLayers allows a ContentRequest, and groups of short names in a snapshot chunk.
	CapabilityLayers Capability = 2
	// CapabilityVerdicts allows a query with PredicateSuperseded.
	CapabilityVerdicts Capability = 3
	// CapabilityResumedHeaders allows PackStart.ResumesHeader.
	CapabilityResumedHeaders Capability = 4
)

// maxCapabilities limits Hello.Capabilities.
const maxCapabilities = 256

// ListCapabilities returns the capabilities of this build.
func ListCapabilities() []Capability {
	return []Capability{CapabilityEdits, CapabilityLayers, CapabilityVerdicts, CapabilityResumedHeaders}
}

// Hello is the first message in each direction.
type Hello struct {
	// Revision is the sender's value of that constant.
	Revision uint64
	// Capabilities are those that the sender has. The receiver ignores an unknown one.
	Capabilities []Capability
	RunID        uint64
	// IncarnationID changes when the sender loses its disk.
	IncarnationID uint64
	// StartCount is the number of blocks that the sender had merged when RunID started.
	StartCount uint64
	// Mark is the sender's mark of the receiver.
	Mark Mark
	// Release is the sender's version of dagkv. Only a relay is told.
	Release string
	// IsUploadOnly says that the sender fetches nothing on this connection, and needs no announcement of new blocks.
	IsUploadOnly bool
	// IsMetered asks a relay to batch its pushes and announcements.
	IsMetered bool
	// Genesis is zero if the sender has no blocks, and has begun to join no dataset.
	Genesis block.ID
	// HasMetNoRelay says that the sender is a tablet that has seen no relay serve its dataset. Only a relay is told.
	HasMetNoRelay bool
	// ExpectedBytes, unless it is 0, is how much the sender expects this connection to carry before it is cut.
	ExpectedBytes uint64
	// LostDigest is the last LostVersions.Digest that the sender has received, or 0.
	LostDigest uint64
}

func (m *Hello) listFields() []field {
	return []field{
		{1, "run", makeUint(&m.RunID)},
		{2, "start-count", makeUint(&m.StartCount)},
		{3, "mark", structValue{fields: m.Mark.listFields()}},
		{4, "genesis", makeID(&m.Genesis)},
		{5, "release", makeText(&m.Release)},
		{6, "revision", makeUint(&m.Revision)},
		{7, "capabilities", makeList(&m.Capabilities, maxCapabilities, makeUint[Capability])},
		{8, "incarnation", makeUint(&m.IncarnationID)},
		{10, "upload-only", makeBool(&m.IsUploadOnly)},
		{11, "expected-bytes", makeUint(&m.ExpectedBytes)},
		{12, "metered", makeBool(&m.IsMetered)},
		{14, "met-no-relay", makeBool(&m.HasMetNoRelay)},
		{15, "lost-digest", makeUint(&m.LostDigest)},
	}
}

// Negotiate returns the capabilities that both the sender and own have, or ErrRevisionMismatch.
func (m *Hello) Negotiate(own []Capability) ([]Capability, error) {
	if m.Revision != Revision {
		olderNode := "this node"
		if m.Revision < Revision {
			olderNode = "the peer"
		}
		return nil, fmt.Errorf("%w: it has %d, and this node has %d; upgrade %s", ErrRevisionMismatch, m.Revision, Revision, olderNode)
	}
	return slices.DeleteFunc(slices.Clone(own), func(c Capability) bool { return !slices.Contains(m.Capabilities, c) }), nil
}
