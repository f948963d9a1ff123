package workload

import (
	"strconv"
	"strings"
	"time"
)

// StartUnixMilliseconds is the time of the first generated value: 2026-03-02T06:00:00Z.
const StartUnixMilliseconds = 1772431200000

const (
	technicianCount = 4000
	// maxSentenceBytes exceeds the longest sentence of a note.
	maxSentenceBytes = 160
)

var (
	statuses     = strings.Fields("open assigned assigned en_route on_site on_site waiting_for_parts completed completed cancelled")
	priorities   = strings.Fields("low normal normal normal high urgent")
	namePrefixes = strings.Fields(`Alder Ash Bay Birch Black Bridge Brook Castle Cedar Clear Cliff Copper Crown Deer East Elm Fair Fern
		Fox Glen Gold Green Hazel High Holly Iron King Lake Long Maple Mill Moor New North Oak Pine Red River Rock Rose Sand Silver
		South Spring Stone Thorn West White Willow Wind`)
	nameSuffixes = strings.Fields("bank borough bury cliff crest croft dale field ford gate grove haven hill hurst land mere mont port ridge side stead ton vale view wick wood")
	businesses   = strings.Fields("Apartments Bakery Brewery Clinic Dairy Dental Foods Foundry Garage Hotel Laundry Library Logistics Market Motors Offices Pharmacy Plastics Printing School Storage Textiles")
	streetTypes  = strings.Fields("Avenue Close Court Drive Lane Road Road Street Street Way")
	actions      = strings.Fields("Adjusted Bled Bypassed Calibrated Checked Cleaned Drained Flushed Inspected Isolated Lubricated Measured Ordered Photographed Refitted Removed Repaired Replaced Resealed Reset Rewired Tested Tightened")
	components   = strings.Fields(`actuator battery bearing belt blower breaker burner capacitor coil compressor condenser contactor controller coupling
		damper drain evaporator fan filter fuse gasket gauge igniter impeller inverter manifold meter motor nozzle pump regulator relay seal
		sensor solenoid strainer switch thermostat transformer valve`)
	positions = strings.Fields("auxiliary basement inlet left lower main outdoor outlet primary rear return right rooftop secondary supply upper")
	symptoms  = strings.Fields("blocked corroded cracked damp leaking loose misaligned noisy overheating scaled seized tripping vibrating worn")
	units     = strings.Fields("A V bar kPa C Hz rpm ohm mm l/min")
	remarks   = strings.Split("Customer informed|Access through the loading dock|No fault found|Follow-up visit needed|Left running|"+
		"Quote requested|Under warranty|Site contact unavailable|Permit required|Second technician needed|Call before arrival|"+
		"Area left clean|Parking at the rear|Recurring fault|Signed off on site|Awaiting approval", "|")
)

// GenerateValue returns a new revision of the work order with the given key
// index. The customer and the address depend on keyIndex alone.
func (g *Generator) GenerateValue(keyIndex int) []byte {
	if g.revisionCounts != nil {
		return g.generateNextRevision(keyIndex)
	}
	targetBytes := MinValueBytes + int(g.random.ExpFloat64()*70)
	if g.random.IntN(25) == 0 {
		targetBytes += g.random.IntN(MaxValueBytes - MinValueBytes)
	}
	targetBytes = min(targetBytes, MaxValueBytes-maxSentenceBytes)
	g.unixMilliseconds += g.random.Int64N(9)

	siteBits := mixBits(uint64(keyIndex) + 1<<40)
	value := append(make([]byte, 0, targetBytes+maxSentenceBytes), `{"customer":"`...)
	value = appendWords(value, selectWord(&siteBits, namePrefixes), selectWord(&siteBits, nameSuffixes), " ",
		selectWord(&siteBits, businesses), `","address":"`)
	value = strconv.AppendUint(value, 1+siteBits>>40%400, 10)
	value = appendWords(value, " ", selectWord(&siteBits, namePrefixes), selectWord(&siteBits, nameSuffixes), " ",
		selectWord(&siteBits, streetTypes), `","status":"`, g.chooseWord(statuses), `","priority":"`, g.chooseWord(priorities),
		`","technician":"tech-`)
	value = appendPadded(value, g.random.IntN(technicianCount), 4)
	value = append(value, `","updated":"`...)
	value = time.UnixMilli(g.unixMilliseconds).UTC().AppendFormat(value, time.RFC3339)
	value = append(value, `","notes":"`...)
	for value = g.appendSentence(value); len(value) < targetBytes; {
		value = g.appendSentence(append(value, ' '))
	}
	return append(value, `"}`...)
}

func (g *Generator) appendSentence(value []byte) []byte {
	switch g.random.IntN(6) {
	case 0:
		value = appendWords(value, g.chooseWord(remarks))
	case 1:
		value = appendWords(value, "Found the ", g.chooseWord(positions), " ", g.chooseWord(components), " ", g.chooseWord(symptoms))
	case 2:
		value = appendWords(value, "Reading at the ", g.chooseWord(components), " was ")
		value = strconv.AppendInt(value, g.random.Int64N(500), 10)
		value = appendWords(value, " ", g.chooseWord(units))
	case 3:
		value = appendWords(value, "Fitted a new ", g.chooseWord(components), ", part P-")
		value = appendPadded(value, g.random.IntN(10000), 4)
	default:
		value = appendWords(value, g.chooseWord(actions), " the ", g.chooseWord(positions), " ", g.chooseWord(components))
	}
	return append(value, '.')
}

func (g *Generator) chooseWord(words []string) string { return words[g.random.IntN(len(words))] }

// selectWord consumes some of bits to select a word.
func selectWord(bits *uint64, words []string) string {
	word := words[*bits%uint64(len(words))]
	*bits = mixBits(*bits)
	return word
}

func appendWords(value []byte, words ...string) []byte {
	for _, word := range words {
		value = append(value, word...)
	}
	return value
}
