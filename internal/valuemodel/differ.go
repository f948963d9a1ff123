package valuemodel

import (
	"bytes"
	"slices"
)

const (
	// maxAlignmentDistance limits the inserted and dropped tokens between two that match, and so the time per token.
	maxAlignmentDistance = 64
	// maxChangedTokens limits the time of an alignment.
	maxChangedTokens = 4096
	// minSplicedBytes exceeds what two times have in common.
	minSplicedBytes = 32
)

// editStep is an operation with the token that it adds. Only operationKeep has a count above 1.
type editStep struct {
	token     token
	operation uint32
	count     int
}

// tokenQueue reads the tokens of a text on demand, so that the memory does not depend on the text's size.
type tokenQueue struct {
	text []byte
	// The tokens were read from text up to end. The first consumedCount are consumed.
	tokens             []token
	end, consumedCount int
}

// peekToken returns a token that is not consumed. Beyond those with a scalar, it returns the last one and false.
func (q *tokenQueue) peekToken(index int) (token, bool) {
	for index += q.consumedCount; index >= len(q.tokens); {
		if last := len(q.tokens) - 1; last >= 0 && len(q.tokens[last].scalar) == 0 {
			return q.tokens[last], false
		}
		next := cutToken(q.text, q.end)
		q.tokens, q.end = append(q.tokens, next), q.end+next.getSize()
	}
	return q.tokens[index], len(q.tokens[index].scalar) > 0
}

func (q *tokenQueue) consumeToken() {
	if q.consumedCount++; q.consumedCount == len(q.tokens) || q.consumedCount > maxAlignmentDistance {
		q.tokens, q.consumedCount = slices.Delete(q.tokens, 0, q.consumedCount), 0
	}
}

// differ aligns the tokens of two values, in reused buffers.
type differ struct {
	base, value tokenQueue
	steps       []editStep
}

func (t token) equals(other token) bool {
	return bytes.Equal(t.scalar, other.scalar) && bytes.Equal(t.separator, other.separator)
}

// alignTokens returns steps whose last has the last token of value, or false if too many tokens differ.
func (d *differ) alignTokens(base, value []byte) ([]editStep, bool) {
	d.base, d.value, d.steps = tokenQueue{text: base, tokens: d.base.tokens[:0]}, tokenQueue{text: value, tokens: d.value.tokens[:0]}, d.steps[:0]
	for len(d.steps) < maxChangedTokens {
		old, hasOld := d.base.peekToken(0)
		next, hasNext := d.value.peekToken(0)
		switch isEqual := old.equals(next); {
		case !hasNext && isEqual:
			d.addStep(operationKeep, token{})
			return d.steps, true
		case !hasNext:
			// The rest of the base is left unread.
			d.addStep(operationInsert, next)
			return d.steps, true
		case isEqual:
			d.consumeTokens(operationKeep, token{})
		case !hasOld:
			d.consumeTokens(operationInsert, next)
		default:
			d.alignGap(d.measureGap())
		}
	}
	return nil, false
}

func (d *differ) addStep(operation uint32, added token) {
	if last := len(d.steps) - 1; operation == operationKeep && last >= 0 && d.steps[last].operation == operationKeep {
		d.steps[last].count++
	} else {
		d.steps = append(d.steps, editStep{added, operation, 1})
	}
}

func (d *differ) consumeTokens(operation uint32, added token) {
	if d.addStep(operation, added); operation != operationInsert {
		d.base.consumeToken()
	}
	if operation != operationDrop {
		d.value.consumeToken()
	}
}

// measureGap returns the fewest tokens of the base and of the value after which both end or continue alike.
func (d *differ) measureGap() (baseCount, valueCount int) {
	// A shorter token is often equal by chance.
	const minAnchorBytes = 8
	for distance := 1; distance <= maxAlignmentDistance; distance++ {
		for baseCount = range distance + 1 {
			old, hasOld := d.base.peekToken(baseCount)
			next, hasNext := d.value.peekToken(distance - baseCount)
			if !hasOld && !hasNext || old.getSize() >= minAnchorBytes && old.equals(next) {
				return baseCount, distance - baseCount
			}
		}
	}
	// Without a match, a token of the base is consumed only if it is replaced, so that it can match later.
	old, _ := d.base.peekToken(0)
	next, _ := d.value.peekToken(0)
	return int(convertToBit(bytes.Equal(old.separator, next.separator))), 1
}

// alignGap pairs the tokens of a gap that have the same separator, or the same name and scalar.
func (d *differ) alignGap(baseCount, valueCount int) {
	for ; valueCount > 0; valueCount-- {
		next, _ := d.value.peekToken(0)
		operation, dropCount := uint32(operationInsert), 0
		for index := 0; index < baseCount && operation == operationInsert; index++ {
			old, _ := d.base.peekToken(index)
			operation, dropCount = choosePairing(old, next), index
		}
		if operation != operationInsert {
			for range dropCount {
				d.consumeTokens(operationDrop, token{})
			}
			baseCount -= dropCount + 1
		}
		d.consumeTokens(operation, next)
	}
	for range baseCount {
		d.consumeTokens(operationDrop, token{})
	}
}

// choosePairing returns operationInsert for unrelated tokens.
func choosePairing(old, next token) uint32 {
	hasSameSeparator, hasSameScalar := bytes.Equal(old.separator, next.separator), bytes.Equal(old.scalar, next.scalar)
	switch {
	case hasSameSeparator && hasSameScalar:
		return operationKeep
	case hasSameSeparator:
		if prefixSize, suffixSize := measureCommonEnds(old.scalar, next.scalar); prefixSize+suffixSize >= minSplicedBytes {
			return operationSplice
		}
		return operationReplace
	case hasSameScalar && parseSeparator(old.separator).member == parseSeparator(next.separator).member:
		return operationRename
	default:
		return operationInsert
	}
}

func measureCommonEnds(old, next []byte) (prefixSize, suffixSize int) {
	limit := min(len(old), len(next))
	for prefixSize < limit && old[prefixSize] == next[prefixSize] {
		prefixSize++
	}
	for prefixSize+suffixSize < limit && old[len(old)-1-suffixSize] == next[len(next)-1-suffixSize] {
		suffixSize++
	}
	return prefixSize, suffixSize
}
