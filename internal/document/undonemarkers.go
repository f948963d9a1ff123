package document

import "bytes"

// The undone origins and times are stored in "dots" as markers, whose names have the numbers. Release 2bb644c drops unknown stamps,
// but takes a marker for a removed member, which its patches and merges keep. No edit has markerDot, which is absentDot.
const (
	undoneOriginPrefix = StampsName + ".undone"
	undoneTimesPrefix  = StampsName + ".undone_times"
	markerDot          = "[-1,1]"
)

func (e *stampEncoder) appendUndoneMarkers(d *Document) {
	for _, origin := range d.undoneOrigins {
		e.appendMarker(undoneOriginPrefix, origin.time, origin.checksum)
	}
	if d.HasUndoneTimes() {
		e.appendMarker(undoneTimesPrefix, d.undoneTimes.first, d.undoneTimes.last, d.undoneTimes.author)
	}
}

func (e *stampEncoder) appendMarker(prefix string, numbers ...uint64) {
	e.startItem().appendText(`"`).appendText(prefix)
	for _, number := range numbers {
		e.appendText(".").appendNumber(number)
	}
	e.appendText(`":` + markerDot)
}

// readUndoneMarker reports false for a member of "dots" that is no marker.
func (s *stampDecoder) readUndoneMarker(stamp node) (isMarker bool) {
	if string(stamp.value) != markerDot {
		return false
	}
	if text, found := bytes.CutPrefix(stamp.name, []byte(undoneOriginPrefix+".")); found {
		numbers := s.readMarkerNumbers(text)
		s.undoneOrigins = append(s.undoneOrigins, Origin{time: numbers[0], checksum: numbers[1]})
		return true
	}
	text, found := bytes.CutPrefix(stamp.name, []byte(undoneTimesPrefix+"."))
	if found {
		numbers := s.readMarkerNumbers(text)
		s.document.undoneTimes.addRange(timeRange{numbers[0], numbers[1], numbers[2]})
	}
	return found
}

// readUndoneStamps reads the members in which builds before the markers stored the same. It accepts nil for an absent one.
func (s *stampDecoder) readUndoneStamps(origins, times []byte) {
	s.visitElements(origins, func(element []byte) { s.undoneOrigins = append(s.undoneOrigins, s.readOrigin(element)) })
	if times != nil {
		tuple := s.readTuple(times)
		s.document.undoneTimes.addRange(timeRange{s.readNumber(tuple[0], maxTime), s.readNumber(tuple[1], maxTime), s.readOptionalNumber(tuple[2])})
	}
}

// readMarkerNumbers returns 0 for the numbers that text lacks.
func (s *stampDecoder) readMarkerNumbers(text []byte) (numbers [3]uint64) {
	for i, part := range bytes.SplitN(text, []byte("."), len(numbers)) {
		numbers[i] = s.readNumber(part, maxTime)
	}
	return numbers
}
