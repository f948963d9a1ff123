package packetlink

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Capacity maps the time since Link.SetSettings to the bytes that one direction can have carried, and back.
type Capacity interface {
	getBytes(elapsed time.Duration) int64
	getTime(byteCount int64) time.Duration
}

// Rate is a constant capacity in bits per second, IP headers included.
type Rate float64

func (r Rate) getBytes(elapsed time.Duration) int64 { return int64(elapsed.Seconds() * float64(r) / 8) }

func (r Rate) getTime(byteCount int64) time.Duration {
	return time.Duration(float64(byteCount) * 8 / float64(r) * float64(time.Second))
}

// Trace is a recorded capacity, which repeats at its end.
type Trace struct {
	// times are ascending. At each, the link can deliver mtuBytes.
	times  []time.Duration
	offset time.Duration
}

// ReadTrace reads a file in Mahimahi's format: each line is a millisecond at which the link can deliver
// 1,500 bytes.
func ReadTrace(file string) (*Trace, error) {
	text, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	trace := &Trace{}
	for field := range strings.FieldsSeq(string(text)) {
		milliseconds, err := strconv.ParseUint(field, 10, 32)
		if err != nil {
			return nil, fmt.Errorf("trace %s: entry %d is %.20q, expected milliseconds", file, len(trace.times)+1, field)
		}
		trace.times = append(trace.times, time.Duration(milliseconds)*time.Millisecond)
	}
	if len(trace.times) == 0 || !slices.IsSorted(trace.times) || trace.getPeriod() == 0 {
		return nil, fmt.Errorf("trace %s must list ascending milliseconds and end above 0", file)
	}
	return trace, nil
}

// StartAt returns the trace with its replay starting at offset, which may be negative or past the end.
func (t *Trace) StartAt(offset time.Duration) *Trace {
	return &Trace{t.times, (offset%t.getPeriod() + t.getPeriod()) % t.getPeriod()}
}

// Recording is a trace of each direction.
type Recording struct{ Down, Up *Trace }

// UnmarshalText reads the files PATH.down and PATH.up.
func (r *Recording) UnmarshalText(path []byte) (err error) {
	if r.Down, err = ReadTrace(string(path) + ".down"); err == nil {
		r.Up, err = ReadTrace(string(path) + ".up")
	}
	return err
}

func (t *Trace) getPeriod() time.Duration { return t.times[len(t.times)-1] }

func (t *Trace) getBytes(elapsed time.Duration) int64 {
	elapsed += t.offset
	index, _ := slices.BinarySearch(t.times, elapsed%t.getPeriod()+1)
	return (int64(elapsed/t.getPeriod())*int64(len(t.times)) + int64(index)) * mtuBytes
}

func (t *Trace) getTime(byteCount int64) time.Duration {
	index, count := (byteCount-1)/mtuBytes, int64(len(t.times))
	return time.Duration(index/count)*t.getPeriod() + t.times[index%count] - t.offset
}
