package valuemodel

import "unicode/utf8"

// An edit has an operation for each token of the base, and for each new one. It ends with the value's last token.
const (
	operationKeep = iota
	// operationKeepRest ends the edit.
	operationKeepRest
	// operationKeepRun precedes the number of tokens minus 1.
	operationKeepRun
	// operationReplace precedes a new scalar.
	operationReplace
	// operationInsert precedes a separator and a scalar, and consumes nothing of the base.
	operationInsert
	operationDrop
	// operationRename precedes a new separator.
	operationRename
	// operationSplice precedes the sizes of the scalar's kept suffix and of what is removed before that, and the words that replace it.
	operationSplice
)

// editCursor is the position in the base, alike for the encoder and the decoder.
type editCursor struct {
	base   []byte
	offset int
	// current is the token at offset, and currentPath and currentField are what keeping it leads to.
	current      token
	currentPath  path
	currentField uint32
	// firstChange and lastChange are hashes of operations with their tokens. The first often names the kind of edit.
	firstChange, lastChange uint32
	lastOperation           uint32
}

// peekToken sets the current token, and returns the contexts of its operation.
func (c *editCursor) peekToken(p *predictor, after path) contexts {
	// After an insertion the token is the same, and may be large.
	if c.currentPath = after; c.lastOperation != operationInsert {
		c.current = cutToken(c.base, c.offset)
	}
	c.currentField = p.model.states[p.model.findState(&c.currentPath, c.current.separator)].field
	separator, scalar := c.currentPath.separatorHash, uint32(0)
	if p.model.fields[c.currentField].isEnumerated && c.firstChange == 0 {
		scalar = hashText(c.current.scalar)
	}
	recent := combineHashes(c.lastChange, separator)
	return contexts{combineHashes(c.firstChange+scalar, recent), recent, separator, c.lastOperation}
}

// startChange precedes the operands of an operation that keeps nothing or a part.
func (c *editCursor) startChange(p *predictor, operation uint32) {
	p.editHash = combineHashes(c.firstChange, combineHashes(c.lastChange, c.currentPath.separatorHash+operation))
	if operation == operationReplace {
		p.recordScalar(c.currentField, c.current.scalar, span{})
	}
}

// finishChange takes the field of the last token of the value.
func (c *editCursor) finishChange(p *predictor, operation, lastField uint32) {
	change := lastField<<3 | operation
	if p.model.fields[lastField].isEnumerated {
		change = combineHashes(p.lastHash, change)
	}
	if c.lastChange = change; c.firstChange == 0 {
		c.firstChange = change
	}
	if operation != operationInsert {
		c.offset += c.current.getSize()
	}
}

// keepToken consumes the current token, which ends at valueEnd in the value.
func (c *editCursor) keepToken(p *predictor, valueEnd int) {
	p.recordScalar(c.currentField, c.current.scalar, span{uint32(valueEnd - len(c.current.scalar)), uint32(valueEnd)})
	c.offset += c.current.getSize()
}

// encodeEdit returns the number of bytes that the base lacks, or false if they do not suit the model.
func (e *encoder) encodeEdit(base []byte) (newSize int, isEncoded bool) {
	// Single tokens are cheaper to keep than runs only where the model has learned which tokens change.
	const minRunOfUnknown, minRunOfKnown = 3, 128
	steps, isAligned := e.differ.alignTokens(base, e.value)
	if !isAligned {
		return 0, false
	}
	cursor, offset, isTrained := editCursor{base: base}, 0, e.sampler != nil || e.tables.roles[roleOperation].levelCount > 0
	for len(steps) > 0 {
		related, step := cursor.peekToken(&e.predictor, e.path), &steps[0]
		operation, count := step.operation, 1
		if operation == operationKeep && len(steps) == 1 {
			operation = operationKeepRest
		} else if operation == operationKeep && (step.count >= minRunOfKnown || !isTrained || step.count >= minRunOfUnknown && cursor.currentField == fieldUnknown) {
			operation, count = operationKeepRun, step.count
		}
		e.encodeNumber(roleOperation, related, uint64(operation))
		switch cursor.lastOperation = operation; operation {
		case operationKeepRest:
			return newSize, true
		case operationKeepRun:
			e.encodeNumber(roleLength, contexts{last: operationKeepRun}, uint64(count-1))
			fallthrough
		case operationKeep:
			for index := range count {
				if index > 0 {
					cursor.peekToken(&e.predictor, e.path)
				}
				offset, e.path, e.lastField = offset+cursor.current.getSize(), cursor.currentPath, cursor.currentField
				cursor.keepToken(&e.predictor, offset)
			}
		default:
			size, isEncoded := e.encodeChange(&cursor, operation, step.token, offset)
			if newSize, offset = newSize+size, offset+step.token.getSize(); !isEncoded || newSize > maxModelledBytes {
				return 0, false
			}
		}
		if step.count -= count; step.count == 0 {
			steps = steps[1:]
		}
	}
	return newSize, true
}

// encodeChange is encodeEdit for one token.
func (e *encoder) encodeChange(cursor *editCursor, operation uint32, next token, offset int) (newSize int, isEncoded bool) {
	cursor.startChange(&e.predictor, operation)
	switch operation {
	case operationInsert, operationRename:
		if newSize = len(next.separator); newSize > maxModelledScalarBytes {
			return 0, false
		}
		e.encodeSeparator(next.separator, offset)
	case operationReplace, operationSplice:
		e.path, e.lastField = cursor.currentPath, cursor.currentField
	}
	switch offset += len(next.separator); operation {
	case operationInsert, operationReplace:
		if newSize += len(next.scalar); newSize > maxModelledScalarBytes || !utf8.Valid(next.scalar) {
			return 0, false
		}
		e.encodeScalar(next.scalar, offset)
	case operationRename:
		e.recordScalar(e.lastField, next.scalar, span{uint32(offset), uint32(offset + len(next.scalar))})
	case operationSplice:
		old := cursor.current.scalar
		prefixSize, suffixSize := measureCommonEnds(old, next.scalar)
		if newSize = len(next.scalar) - prefixSize - suffixSize; newSize > maxModelledScalarBytes {
			return 0, false
		}
		e.encodeNumber(roleLength, contexts{third: e.lastField, last: operationSplice}, uint64(suffixSize))
		e.encodeNumber(roleLength, contexts{third: ^e.lastField, last: operationDrop}, uint64(len(old)-prefixSize-suffixSize))
		e.encodeWords(e.lastField, next.scalar[prefixSize:][:newSize], offset+prefixSize)
	}
	cursor.finishChange(&e.predictor, operation, e.lastField)
	return newSize, true
}

func (d *decoder) decodeEdit(base []byte) {
	cursor, after := editCursor{base: base}, path{}
	for hasNext := true; hasNext && d.canContinue(); {
		operation, count := d.decodeNumber(roleOperation, cursor.peekToken(&d.predictor, after)), uint64(0)
		if operation > operationSplice || len(cursor.current.scalar) == 0 && operation != operationKeepRest && operation != operationInsert {
			d.hasFailed = true
			return
		}
		switch cursor.lastOperation = uint32(operation); operation {
		case operationKeepRest:
			d.value = append(d.value, base[cursor.offset:]...)
			return
		case operationKeepRun:
			count = d.decodeNumber(roleLength, contexts{last: operationKeepRun})
			fallthrough
		case operationKeep:
			for ; len(cursor.current.scalar) > 0; count-- {
				d.value, after, d.lastField = append(d.value, base[cursor.offset:][:cursor.current.getSize()]...), cursor.currentPath, cursor.currentField
				if cursor.keepToken(&d.predictor, len(d.value)); count == 0 {
					break
				}
				cursor.peekToken(&d.predictor, after)
			}
		default:
			hasNext = d.decodeChange(&cursor, uint32(operation), &after)
		}
	}
}

// decodeChange reports whether another token follows.
func (d *decoder) decodeChange(cursor *editCursor, operation uint32, after *path) (hasNext bool) {
	cursor.startChange(&d.predictor, operation)
	switch start := len(d.value); operation {
	case operationInsert, operationRename:
		d.decodeSeparator()
		d.model.findState(after, d.value[start:])
	case operationReplace, operationSplice:
		d.value, *after, d.lastField = append(d.value, cursor.current.separator...), cursor.currentPath, cursor.currentField
	}
	hasNext = true
	switch old, start := cursor.current.scalar, len(d.value); operation {
	case operationInsert, operationReplace:
		hasNext = d.decodeScalar()
	case operationRename:
		d.value = append(d.value, old...)
		d.recordScalar(d.lastField, old, d.getSpan(start))
	case operationSplice:
		suffixSize := min(d.decodeNumber(roleLength, contexts{third: d.lastField, last: operationSplice}), uint64(len(old)))
		suffixStart := uint64(len(old)) - suffixSize
		d.value = append(d.value, old[:suffixStart-min(d.decodeNumber(roleLength, contexts{third: ^d.lastField, last: operationDrop}), suffixStart)]...)
		d.decodeWords(d.lastField)
		d.value = append(d.value, old[suffixStart:]...)
	}
	cursor.finishChange(&d.predictor, operation, d.lastField)
	return hasNext
}
