package transport

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

// MaxFrameBytes is the maximum payload length of a frame.
const MaxFrameBytes = 128 << 10

// Lane says which layer a frame belongs to. Receivers skip unknown lanes.
type Lane uint8

// The lanes in use.
const (
	LaneSync Lane = iota
	LaneControl
	LaneCredentials
	LaneStatements
)

// A frame is uvarint(length<<laneBits | lane) and then the payload, so a
// payload under 32 bytes has a one-byte header.
const laneBits = 2

// ErrFrameTooLarge reports a payload above MaxFrameBytes.
var ErrFrameTooLarge = errors.New("frame is too large")

func checkFrameLength(length uint64) error {
	if length > MaxFrameBytes {
		return fmt.Errorf("%w: %d bytes; the limit is %d", ErrFrameTooLarge, length, MaxFrameBytes)
	}
	return nil
}

// writeFrame leaves errors to writer.Flush, which reports the first one.
func writeFrame(writer *bufio.Writer, lane Lane, payload []byte) {
	_, _ = writer.Write(binary.AppendUvarint(writer.AvailableBuffer(), uint64(len(payload))<<laneBits|uint64(lane)))
	_, _ = writer.Write(payload)
}

// readFrame returns io.EOF only at a frame boundary.
func readFrame(reader *bufio.Reader) (Lane, []byte, error) {
	header, err := binary.ReadUvarint(reader)
	if err != nil {
		return 0, nil, err
	}
	length := header >> laneBits
	if err := checkFrameLength(length); err != nil {
		return 0, nil, err
	}
	payload := make([]byte, length)
	if _, err := io.ReadFull(reader, payload); errors.Is(err, io.EOF) {
		return 0, nil, io.ErrUnexpectedEOF
	} else if err != nil {
		return 0, nil, err
	}
	return Lane(header & (1<<laneBits - 1)), payload, nil
}
