package delta

import (
	"bytes"
	"strings"
	"time"
)

// The kinds of a scalar. Each but kindText is a spelling of a number, which takes fewer bits and less time than its digits.
const (
	kindText = iota
	// kindTime is a string that starts like RFC 3339. What follows the milliseconds is text.
	kindTime
	// kindUnixMilliseconds and kindUnixSeconds are integers of 13 and 10 digits, from 2001 to 2033.
	kindUnixMilliseconds
	kindUnixSeconds
	// kindUUID and kindHex are strings of lower-case digits.
	kindUUID
	kindHex
)

const (
	hexDigits    = "0123456789abcdef"
	uuidPattern  = `"xxxxxxxx-xxxx-xxxx-xxxx-xxxxxxxxxxxx"`
	minHexDigits = 16
	// timePattern is the longest layout. A time without milliseconds ends at secondsEnd.
	timePattern = `"0000-00-00T00:00:00.000`
	secondsEnd  = len(`"0000-00-00T00:00:00`)
)

// classifyScalar also returns the Unix milliseconds of a time, and for kindTime how many bytes spell them.
func classifyScalar(scalar []byte) (kind byte, milliseconds int64, size int) {
	if (len(scalar) == 13 || len(scalar) == 10) && scalar[0] == '1' {
		if number, isNumber := parseDigits(scalar); isNumber && len(scalar) == 13 {
			return kindUnixMilliseconds, number, 0
		} else if isNumber {
			return kindUnixSeconds, number * 1000, 0
		}
	}
	if len(scalar) < minHexDigits+2 || scalar[0] != '"' || scalar[len(scalar)-1] != '"' {
		return kindText, 0, 0
	}
	if milliseconds, size = ParseTime(scalar); size > 0 {
		return kindTime, milliseconds, size
	}
	isUUID, isHex := len(scalar) == len(uuidPattern), true
	for index := 1; index < len(scalar)-1 && (isUUID || isHex); index++ {
		isDigit := decodeHexDigit(scalar[index]) < 16
		isUUID, isHex = isUUID && (isDigit && uuidPattern[index] == 'x' || scalar[index] == '-' && uuidPattern[index] == '-'), isHex && isDigit
	}
	switch {
	case isUUID:
		return kindUUID, 0, 0
	case isHex:
		return kindHex, 0, 0
	default:
		return kindText, 0, 0
	}
}

func decodeHexDigit(digit byte) byte { return byte(strings.IndexByte(hexDigits, digit)) }

func parseDigits(digits []byte) (number int64, isNumber bool) {
	for _, digit := range digits {
		if digit < '0' || digit > '9' {
			return 0, false
		}
		number = 10*number + int64(digit-'0')
	}
	return number, true
}

// ParseTime returns the time that the first size bytes of scalar spell. size is 0 unless AppendTime gives the same bytes.
func ParseTime(scalar []byte) (milliseconds int64, size int) {
	if len(scalar) <= secondsEnd || scalar[5] != '-' || scalar[14] != ':' {
		return 0, 0
	}
	parse := func(start, end int) int {
		number, _ := parseDigits(scalar[start:end])
		return int(number)
	}
	milliseconds, size = time.Date(parse(1, 5), time.Month(parse(6, 8)), parse(9, 11), parse(12, 14), parse(15, 17), parse(18, 20), 0, time.UTC).UnixMilli(), secondsEnd
	if len(scalar) > len(timePattern) && scalar[secondsEnd] == '.' {
		if fraction, isNumber := parseDigits(scalar[secondsEnd+1 : len(timePattern)]); isNumber {
			milliseconds, size = milliseconds+fraction, len(timePattern)
		}
	}
	var buffer [len(timePattern)]byte
	if milliseconds < 0 || !bytes.Equal(AppendTime(buffer[:0], milliseconds, scalar[11] == ' ')[:size], scalar[:size]) {
		return 0, 0
	}
	return milliseconds, size
}

// AppendTime appends an opening quote and a time in UTC, up to its milliseconds.
func AppendTime(buffer []byte, milliseconds int64, hasSpace bool) []byte {
	moment := time.UnixMilli(milliseconds).UTC()
	year, month, day := moment.Date()
	hour, minute, second := moment.Clock()
	buffer = append(buffer, timePattern...)
	text := (*[len(timePattern)]byte)(buffer[len(buffer)-len(timePattern):])
	putDigits := func(offset int, number uint) { text[offset], text[offset+1] = '0'+byte(number/10), '0'+byte(number%10) }
	putDigits(1, uint(year)/100%100)
	putDigits(3, uint(year)%100)
	putDigits(6, uint(month))
	putDigits(9, uint(day))
	putDigits(12, uint(hour))
	putDigits(15, uint(minute))
	putDigits(18, uint(second))
	putDigits(21, uint(milliseconds%1000)/10)
	if text[23] += byte(milliseconds % 10); hasSpace {
		text[11] = ' '
	}
	return buffer
}

// timeUnits are the roundings, in milliseconds, that a time may have.
var timeUnits = [...]int64{1, 1000, 60_000, 900_000}

// timeReferences are the Unix milliseconds that a time is coded as a difference to.
type timeReferences struct {
	written, lastInValue int64
	lastByField          [64]int64
}

func (t *timeReferences) startValue(written int64) { t.written, t.lastInValue = written, written }

func (t *timeReferences) listReferences(field uint32) [4]int64 {
	return [4]int64{t.lastInValue, t.written, t.lastByField[field%uint32(len(t.lastByField))]}
}

// choose returns the coarsest unit of a time and its nearest reference, in two bits each.
func (t *timeReferences) choose(field uint32, milliseconds int64) (choice byte) {
	references, unit, nearest := t.listReferences(field), 0, 0
	for unit < len(timeUnits)-1 && milliseconds%timeUnits[unit+1] == 0 {
		unit++
	}
	for index, reference := range references {
		if 2*max(milliseconds-reference, reference-milliseconds) < max(milliseconds-references[nearest], references[nearest]-milliseconds) {
			nearest = index
		}
	}
	return byte(unit<<2 | nearest)
}

// getReference returns the reference of choice in its unit, and the milliseconds of that unit.
func (t *timeReferences) getReference(field uint32, choice byte) (reference, unitSize int64) {
	unitSize = timeUnits[choice>>2&3]
	return t.listReferences(field)[choice&3] / unitSize, unitSize
}

// record makes a time a reference, and reports whether it is in range.
func (t *timeReferences) record(field uint32, milliseconds int64) bool {
	// The times of an encoder are far below this, and sums of such numbers do not overflow.
	const maxMilliseconds = 1 << 50
	if milliseconds < 0 || milliseconds > maxMilliseconds {
		return false
	}
	t.lastInValue, t.lastByField[field%uint32(len(t.lastByField))] = milliseconds, milliseconds
	return true
}
