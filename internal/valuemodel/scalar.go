package valuemodel

import (
	"bytes"
	"math/bits"
	"slices"
	"strconv"

	"github.com/norvane/dagkv/internal/delta"
)

// This file has the spellings of numbers and times, and splits other text into words.

const (
	// maxDecimalDigits and maxDigitBits keep a number below 1<<62.
	maxDecimalDigits, maxDigitBits = 18, 60
	maxMilliseconds                = 1 << 50
)

var powersOfTen = [32]int64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16, 1e17, 1e18}

func isDigit(character byte) bool { return character-'0' < 10 }

// isLetter includes all of UTF-8 beyond ASCII.
func isLetter(character byte) bool { return character|('a'-'A')-'a' < 26 || character >= 0x80 }

func convertToLower(character byte) byte {
	if character-'A' < 26 {
		return character + 'a' - 'A'
	}
	return character
}

func convertToBit(condition bool) uint32 {
	if condition {
		return 1
	}
	return 0
}

// countLeading returns how many bytes at the start of text match, up to limit.
func countLeading(text []byte, limit int, matches func(byte) bool) (count int) {
	for count < min(len(text), limit) && matches(text[count]) {
		count++
	}
	return count
}

func parseDigits(digits []byte) (number uint64) {
	for _, digit := range digits {
		number = 10*number + uint64(digit-'0')
	}
	return number
}

// appendDigits appends the last digitCount decimal digits of number, for a digitCount below 32.
func appendDigits(buffer []byte, number uint64, digitCount int) []byte {
	var digits [32]byte
	for index := digitCount - 1; index >= 0; index, number = index-1, number/10 {
		digits[index] = '0' + byte(number%10)
	}
	return append(buffer, digits[:digitCount]...)
}

// decimal is mantissa divided by 10 to the power of scale.
type decimal struct {
	mantissa int64
	scale    uint32
}

// parseDecimal accepts only what appendTo produces.
func parseDecimal(scalar []byte) (number decimal, isDecimal bool) {
	digits, isNegative := bytes.CutPrefix(scalar, []byte{'-'})
	wholeSize := countLeading(digits, maxDecimalDigits, isDigit)
	if wholeSize == 0 || wholeSize > 1 && digits[0] == '0' {
		return decimal{}, false
	}
	number.mantissa = int64(parseDigits(digits[:wholeSize]))
	if wholeSize < len(digits) {
		fraction := digits[wholeSize+1:]
		if digits[wholeSize] != '.' || len(fraction) == 0 || countLeading(fraction, maxDecimalDigits-wholeSize, isDigit) < len(fraction) {
			return decimal{}, false
		}
		number = decimal{number.mantissa*powersOfTen[len(fraction)] + int64(parseDigits(fraction)), uint32(len(fraction))}
	}
	if isNegative {
		number.mantissa = -number.mantissa
	}
	return number, !isNegative || number.mantissa != 0
}

// rescale returns the mantissa at a scale of at most maxDecimalDigits, or 0 if that has too many digits.
func (d decimal) rescale(scale uint32) int64 {
	switch {
	case scale == d.scale:
		return d.mantissa
	case scale < d.scale:
		return d.mantissa / powersOfTen[d.scale-scale]
	case max(d.mantissa, -d.mantissa) < powersOfTen[maxDecimalDigits-(scale-d.scale)]:
		return d.mantissa * powersOfTen[scale-d.scale]
	default:
		return 0
	}
}

// trimZeros removes the zeros at the end of the fraction.
func (d decimal) trimZeros() decimal {
	for d.scale > 0 && d.mantissa%10 == 0 {
		d = decimal{d.mantissa / 10, d.scale - 1}
	}
	return d
}

func (d decimal) appendTo(buffer []byte) []byte {
	if d.mantissa < 0 {
		buffer = append(buffer, '-')
	}
	magnitude := uint64(max(d.mantissa, -d.mantissa))
	buffer = strconv.AppendUint(buffer, magnitude/uint64(powersOfTen[d.scale]), 10)
	if d.scale == 0 {
		return buffer
	}
	return appendDigits(append(buffer, '.'), magnitude, int(d.scale))
}

// The formats of a time are sums of formatHasMilliseconds and one other. After formatZoned and formatSpaced, words complete the scalar.
const (
	formatHasMilliseconds = 1
	formatUTC             = 0
	formatZoned           = 2
	formatSpaced          = 4
	// formatUnix is an integer of 10 or 13 digits that starts with 1: a time from 2001 to 2033.
	formatUnix = 6
)

// timeUnits are the roundings, in milliseconds, that a time may have.
var timeUnits = [...]int64{1, 1000, 60_000, 900_000, 3_600_000, 86_400_000}

// parseTime returns all of scalar as rest unless it is a time.
func parseTime(scalar []byte) (milliseconds int64, format uint32, rest []byte) {
	const secondsSize, unixSecondsSize, unixMillisecondsSize = len(`"0000-00-00T00:00:00`), 10, 13
	if (len(scalar) == unixSecondsSize || len(scalar) == unixMillisecondsSize) && scalar[0] == '1' && countLeading(scalar, len(scalar), isDigit) == len(scalar) {
		return int64(parseDigits(scalar)) * powersOfTen[unixMillisecondsSize-len(scalar)], formatUnix + convertToBit(len(scalar) == unixMillisecondsSize), nil
	}
	milliseconds, size := delta.ParseTime(scalar)
	switch format, rest = convertToBit(size > secondsSize), scalar[size:]; {
	case size == 0:
		return 0, 0, scalar
	case scalar[len(`"0000-00-00`)] == ' ':
		return milliseconds, format + formatSpaced, rest
	case string(rest) == `Z"`:
		return milliseconds, format + formatUTC, nil
	default:
		return milliseconds, format + formatZoned, rest
	}
}

func hasTimeSuffix(format uint32) bool { return format >= formatZoned && format < formatUnix }

// appendTime reverses parseTime, without the rest.
func appendTime(buffer []byte, milliseconds int64, format uint32) []byte {
	switch format {
	case formatUnix:
		return strconv.AppendInt(buffer, milliseconds/1000, 10)
	case formatUnix + formatHasMilliseconds:
		return strconv.AppendInt(buffer, milliseconds, 10)
	}
	if buffer = delta.AppendTime(buffer, milliseconds, format >= formatSpaced); format&formatHasMilliseconds == 0 {
		buffer = buffer[:len(buffer)-len(".000")]
	}
	if !hasTimeSuffix(format) {
		buffer = append(buffer, 'Z', '"')
	}
	return buffer
}

// cutQuotes returns scalar without its quotes, if it has both.
func cutQuotes(scalar []byte) (text []byte, isQuoted bool) {
	if len(scalar) >= 2 && scalar[0] == '"' && scalar[len(scalar)-1] == '"' {
		return scalar[1 : len(scalar)-1], true
	}
	return scalar, false
}

// alphabet has the digits of a form. Unlike a decimal digit, each has a whole number of bits.
type alphabet struct {
	characters string
	bitCount   int
	// values has 1 plus the value of each digit.
	values [256]uint8
}

func newAlphabet(characters string) *alphabet {
	added := &alphabet{characters: characters, bitCount: bits.Len(uint(len(characters) - 1))}
	for index := range len(characters) {
		added.values[characters[index]] = uint8(index + 1)
	}
	return added
}

const base64Characters = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789"

var alphabets = [formCount]*alphabet{formHex: newAlphabet("0123456789abcdef"), formBase64: newAlphabet(base64Characters + "+/"), formBase64URL: newAlphabet(base64Characters + "-_")}

func (a *alphabet) hasDigit(character byte) bool { return a.values[character] != 0 }

// parseDigits sets a leading bit, which aligns the symbols of the number with the digits.
func (a *alphabet) parseDigits(digits []byte) uint64 {
	number := uint64(1)
	for _, digit := range digits {
		number = number<<a.bitCount | uint64(a.values[digit]-1)
	}
	return number
}

func (a *alphabet) appendDigits(buffer []byte, number uint64, digitCount int) []byte {
	for shift := a.bitCount * (digitCount - 1); shift >= 0; shift -= a.bitCount {
		buffer = append(buffer, a.characters[number>>shift&(1<<a.bitCount-1)])
	}
	return buffer
}

// chooseForm returns formHex for a text that ends like a hash or a UUID, a base64 form for one that looks random, and else formDecimal.
func chooseForm(text []byte) uint32 {
	const minHexBytes, minBase64Bytes = 12, 8
	if len(text) < minBase64Bytes || slices.Contains(text, ' ') {
		return formDecimal
	}
	digitCount, letterCount := 0, 0
	for index := len(text) - 1; index >= 0 && (alphabets[formHex].hasDigit(text[index]) || text[index] == '-'); index-- {
		digitCount, letterCount = digitCount+int(convertToBit(isDigit(text[index]))), letterCount+int(convertToBit(text[index] >= 'a'))
	}
	if digitCount > 0 && letterCount > 0 && digitCount+letterCount >= minHexBytes {
		return formHex
	}
	// The upper bits of ASCII tell digits, capitals and small letters apart. Only a capital before a small letter is usual in words.
	const capital, small = 'A' >> 5, 'a' >> 5
	changeCount, classes := 0, uint8(1)<<(text[0]>>5)
	for index, character := range text[1:] {
		previous, class := text[index]>>5, character>>5
		changeCount, classes = changeCount+int(convertToBit(class != previous && (previous != capital || class != small))), classes|1<<class
	}
	if classes&(1<<capital) != 0 && classes&(1<<small) != 0 && 4*changeCount >= len(text) {
		for _, form := range [...]uint32{formBase64URL, formBase64} {
			if countLeading(text, len(text), alphabets[form].hasDigit) >= len(bytes.TrimRight(text, "=")) {
				return form
			}
		}
	}
	return formDecimal
}

// cutWord returns the first word of text, which is not empty: an optional space, and then letters, digits of form or one other byte.
// digits is empty unless the word is a run of them.
func cutWord(text []byte, form uint32) (word, digits []byte) {
	start := int(convertToBit(text[0] == ' ' && len(text) > 1))
	switch rest, known := text[start:], alphabets[form]; {
	case known != nil && known.hasDigit(rest[0]):
		digits = rest[:countLeading(rest, maxDigitBits/known.bitCount, known.hasDigit)]
	case isDigit(rest[0]):
		digits = rest[:countLeading(rest, maxDecimalDigits, isDigit)]
	default:
		return text[:start+max(1, countLeading(rest, len(rest), isLetter))], nil
	}
	return text[:start+len(digits)], digits
}
