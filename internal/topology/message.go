package topology

import (
	"errors"
	"fmt"

	"golang.org/x/crypto/cryptobyte"

	"github.com/norvane/dagkv/internal/identity"
)

// messageKind is the first byte of a control frame. Receivers ignore unknown
// kinds, and bytes after the fields that they know. Pending messages are sent
// in the order of these values.
type messageKind uint8

const (
	// kindHello is the first frame in each direction.
	kindHello messageKind = iota
	// kindAlias gives another relay a host name of the sender.
	kindAlias
	// kindStatus reports a changed status.
	kindStatus
	// kindMemberRequest asks for kindMembers.
	kindMemberRequest
	// kindMembers lists the sender's connected relays and a sample of tablets.
	kindMembers
	// kindRebalance asks a tablet to replace this relay with a less loaded one.
	kindRebalance
	// kindDisconnect asks the peer to close the link and not to redial it.
	kindDisconnect
	// kindDialRequest asks a tablet to dial the listed relays, which the sender cannot reach.
	kindDialRequest
)

// maxMembers bounds a member list. With the longest names, addresses and aliases it still fits a frame.
const maxMembers = maxListedRelays + peerSampleSize

type hello struct {
	// incarnation and sequence order the links that the sender has admitted.
	incarnation, sequence uint32
	// isStatic means that the sender has discovery off and cannot replace the link.
	isStatic bool
	// address is where the sender accepts connections, or empty.
	address string
	// dialledAlias is the host name and port of the seed that the sender has dialled, or empty.
	dialledAlias string
}

type status struct {
	// tabletCount counts the sender's links to tablets, followerCount those that follow it. A tablet leaves out its links to leaves.
	tabletCount, followerCount uint16
	// hasRelay means that the sender has a link to a relay.
	hasRelay bool
	// isFollowing means that the sender is a tablet, and the receiver its upstream relay.
	isFollowing bool
}

// message is a decoded control frame. Its kind says which fields apply.
type message struct {
	kind    messageKind
	hello   hello
	status  status
	members []Member
	alias   string
}

func encodeMessage(m message) []byte {
	var builder cryptobyte.Builder
	builder.AddUint8(uint8(m.kind))
	switch m.kind {
	case kindHello:
		builder.AddUint32(m.hello.incarnation)
		builder.AddUint32(m.hello.sequence)
		builder.AddUint8(encodeFlag(m.hello.isStatic))
		addString(&builder, m.hello.address)
		addString(&builder, m.hello.dialledAlias)
		addStatus(&builder, m.status)
	case kindStatus:
		addStatus(&builder, m.status)
	case kindMembers, kindDialRequest:
		addStatus(&builder, m.status)
		builder.AddUint16(uint16(len(m.members)))
		for _, member := range m.members {
			builder.AddUint8(encodeFlag(member.Role == identity.RoleRelay))
			addString(&builder, member.Name)
			addString(&builder, member.Address)
			addString(&builder, member.alias)
			addStatus(&builder, member.status)
		}
	case kindAlias:
		addString(&builder, m.alias)
	case kindMemberRequest, kindRebalance, kindDisconnect:
	}
	return builder.BytesOrPanic() // Names and addresses are validated to fit 255 bytes.
}

func decodeMessage(frame []byte) (message, error) {
	if len(frame) == 0 {
		return message{}, errors.New("control frame is empty")
	}
	m := message{kind: messageKind(frame[0])}
	input := cryptobyte.String(frame[1:])
	valid := true
	switch m.kind {
	case kindHello:
		valid = input.ReadUint32(&m.hello.incarnation) && input.ReadUint32(&m.hello.sequence) &&
			readFlag(&input, &m.hello.isStatic) &&
			readString(&input, &m.hello.address) && readString(&input, &m.hello.dialledAlias) && readStatus(&input, &m.status)
	case kindStatus:
		valid = readStatus(&input, &m.status)
	case kindMembers, kindDialRequest:
		valid = readStatus(&input, &m.status) && readMembers(&input, &m.members)
	case kindAlias:
		valid = readString(&input, &m.alias)
	case kindMemberRequest, kindRebalance, kindDisconnect:
	}
	if !valid {
		return message{}, fmt.Errorf("control frame of kind %d and %d bytes is malformed", m.kind, len(frame))
	}
	return m, nil
}

func readMembers(input *cryptobyte.String, members *[]Member) bool {
	var count uint16
	if !input.ReadUint16(&count) || count > maxMembers {
		return false
	}
	for range count {
		next := Member{Role: identity.RoleTablet}
		var isRelay bool
		if !readFlag(input, &isRelay) || !readString(input, &next.Name) || !readString(input, &next.Address) ||
			!readString(input, &next.alias) || !readStatus(input, &next.status) {
			return false
		}
		if isRelay {
			next.Role = identity.RoleRelay
		}
		*members = append(*members, next)
	}
	return true
}

func addStatus(builder *cryptobyte.Builder, s status) {
	builder.AddUint16(s.tabletCount)
	builder.AddUint16(s.followerCount)
	builder.AddUint8(encodeFlag(s.hasRelay) | encodeFlag(s.isFollowing)<<1)
}

func readStatus(input *cryptobyte.String, s *status) bool {
	var flags uint8
	valid := input.ReadUint16(&s.tabletCount) && input.ReadUint16(&s.followerCount) && input.ReadUint8(&flags)
	s.hasRelay, s.isFollowing = flags&1 != 0, flags&2 != 0
	return valid
}

func addString(builder *cryptobyte.Builder, text string) {
	builder.AddUint8LengthPrefixed(func(child *cryptobyte.Builder) { child.AddBytes([]byte(text)) })
}

func readString(input *cryptobyte.String, text *string) bool {
	var content cryptobyte.String
	valid := input.ReadUint8LengthPrefixed(&content)
	*text = string(content)
	return valid
}

func encodeFlag(flag bool) uint8 {
	if flag {
		return 1
	}
	return 0
}

func readFlag(input *cryptobyte.String, flag *bool) bool {
	var value uint8
	valid := input.ReadUint8(&value)
	*flag = value&1 != 0
	return valid
}
