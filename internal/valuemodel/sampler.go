package valuemodel

import (
	"math"
	"math/rand/v2"
	"slices"
)

const (
	// maxEventCount bounds the memory of the events to about 200 MB, and the time of their selection.
	// With 7 million, an order takes 4 bytes more.
	maxEventCount = 12_000_000
	// minRoleEvents is the number of events below which a role is not thinned, unless most roles have fewer.
	minRoleEvents = 4096
	// firstOfKey marks the symbol of a key's first event in a role.
	firstOfKey = 1 << 31
)

// event is a number that an encoder has coded, in 16 bytes.
type event struct {
	contexts [levelCount][3]byte
	symbol   uint32
}

func (e *event) getContext(index int) uint32 {
	context := &e.contexts[index]
	return uint32(context[0]) | uint32(context[1])<<8 | uint32(context[2])<<16
}

// getNumber returns the number with up to maxPrecision leading bits.
func (e *event) getNumber() uint64 {
	return uint64(e.symbol&^firstOfKey>>shiftBits) << (e.symbol & shiftMask)
}

// roleEvents has the events of one in 1<<thinning keys.
type roleEvents struct {
	events   []event
	thinning int
	// isSkipping says that the events of lastKey are not kept.
	lastKey    uint32
	isSkipping bool
	// seenCount events were added, of which missCount had a symbol that was not in recentSymbols, and changeCount not lastSymbol.
	seenCount, missCount, changeCount int
	recentSymbols                     [32]uint32
	lastSymbol                        uint32
}

// eventSampler keeps a bounded sample of each role's events, in the order of their keys. It is deterministic.
type eventSampler struct {
	roles      []roleEvents
	random     rand.PCG
	key        uint32
	eventCount int
}

func (s *eventSampler) addEvent(roleIndex uint32, related *[levelCount]uint32, number uint64) {
	owner, flags := &s.roles[roleIndex], uint32(0)
	if owner.lastKey != s.key {
		owner.lastKey, owner.isSkipping, flags = s.key, s.random.Uint64()&(1<<owner.thinning-1) != 0, firstOfKey
	}
	if owner.isSkipping {
		return
	}
	symbol := quantizeNumber(number, maxPrecision)
	owner.events = append(owner.events, event{symbol: symbol | flags})
	for index, context := range related {
		owner.events[len(owner.events)-1].contexts[index] = [3]byte{byte(context), byte(context >> 8), byte(context >> 16)}
	}
	recent := &owner.recentSymbols[symbol*0x9e3779b1>>27]
	owner.seenCount++
	owner.missCount += int(convertToBit(*recent != symbol))
	owner.changeCount += int(convertToBit(owner.lastSymbol != symbol))
	*recent, owner.lastSymbol = symbol, symbol
	if s.eventCount++; s.eventCount > maxEventCount {
		s.thinRole()
	}
}

// getWeight returns the role's share of the keys, relative to other roles. A role with many symbols needs more, unless they are smooth.
func (r *roleEvents) getWeight(roleIndex uint32) float64 {
	const minWeight, changeWeight, maxNumericWeight, editWeight = 0.003, 0.1, 0.4, 0.5
	weight := minWeight + (float64(r.missCount)+changeWeight*float64(r.changeCount))/float64(r.seenCount+1)
	switch {
	case roleIndex == roleOperation:
		return editWeight
	case isNumericRole(roleIndex):
		return min(weight, maxNumericWeight)
	default:
		return weight
	}
}

// thinRole drops half of the keys of the role that needs them least.
func (s *eventSampler) thinRole() {
	chosen, minNeed := &s.roles[0], math.Inf(1)
	for index := range s.roles {
		owner := &s.roles[index]
		if need := math.Ldexp(owner.getWeight(uint32(index)), owner.thinning); need < minNeed && len(owner.events) >= min(minRoleEvents, s.eventCount/len(s.roles)) {
			chosen, minNeed = owner, need
		}
	}
	kept, isDropped := chosen.events[:0], false
	for _, old := range chosen.events {
		if old.symbol&firstOfKey != 0 {
			isDropped = s.random.Uint64()&1 != 0
		}
		if !isDropped {
			kept = append(kept, old)
		}
	}
	s.eventCount -= len(chosen.events) - len(kept)
	chosen.events, chosen.thinning, chosen.isSkipping = slices.Clone(kept), chosen.thinning+1, chosen.isSkipping || isDropped
}
