package transfer

import (
	"errors"
	"slices"

	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// maxValuesBytes limits a Values message of several values, which other control messages wait for.
const maxValuesBytes = 32 << 10

// sentCompactPacks has the compact packs that the peer may not have consumed, and so may ask about.
type sentCompactPacks struct {
	firstNumber uint64
	packs       []sentCompactPack
}

type sentCompactPack struct {
	// offset is the number of pack bytes that the connection had sent before it.
	offset    uint64
	positions []store.Range
}

// recordCompactPack must be called for each compact pack, before its first fragment is taken.
func (d *Sender) recordCompactPack(positions []store.Range) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	sent := &d.sentCompact
	sent.packs = append(sent.packs, sentCompactPack{d.flow.sent, slices.Clone(positions)})
	for len(sent.packs) > 1 && sent.packs[1].offset <= d.flow.acked {
		sent.firstNumber, sent.packs = sent.firstNumber+1, sent.packs[1:]
	}
}

// HandleValueRequest takes the peer's request for AnswerValueRequest. It is safe for concurrent use.
func (c *control) HandleValueRequest(request *wire.ValueRequest) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.valueRequest != nil {
		return errors.New("peer sent a value request before the previous one was answered")
	}
	c.valueRequest = request
	return nil
}

// AnswerValueRequest queues the reply to the open request, if there is one. The reply is a control message,
// since the peer consumes no fragment until it has that.
func (d *Sender) AnswerValueRequest() {
	d.mutex.Lock()
	request := d.valueRequest
	d.valueRequest = nil
	d.mutex.Unlock()
	if request == nil {
		return
	}
	var values []pack.WholeValue
	if index := request.PackNumber - d.sentCompact.firstNumber; index < uint64(len(d.sentCompact.packs)) {
		values = d.server.readWholeValues(d.sentCompact.packs[index:], request.Refs)
	}
	section := pack.EncodeWholeValues(values)
	for ; len(section) > maxValuesBytes && len(values) > 1; section = pack.EncodeWholeValues(values) {
		values = values[:len(values)/2]
	}
	d.host.Queue(&wire.Values{Section: section})
}

// readWholeValues returns the values of refs in packs, up to the first that is not an edited one or cannot be read.
func (s *Server) readWholeValues(packs []sentCompactPack, refs []wire.ValueRef) (values []pack.WholeValue) {
	var stored *store.LogPack
	var readable store.Range
	size := 0
	for _, ref := range refs {
		if ref.PackOffset >= len(packs) {
			break
		}
		position, err := findPosition(packs[ref.PackOffset].positions, uint64(ref.BlockIndex))
		if err == nil && !readable.Contains(position) {
			stored, readable, err = s.getReader().readPack(position, store.DecodeValues)
		}
		if err != nil {
			break
		}
		operations := stored.Blocks[position-stored.First].Operations
		if ref.OperationIndex >= len(operations) || isTooLargeToEdit(operations[ref.OperationIndex]) || size > pack.MaxCompactRawBytes {
			break
		}
		values = append(values, pack.GetWholeValue(&operations[ref.OperationIndex], pack.Selector(ref.Selector)))
		size += len(operations[ref.OperationIndex].Value)
	}
	return values
}

// findPosition returns element index of the concatenated ranges.
func findPosition(ranges []store.Range, index uint64) (uint64, error) {
	for _, positions := range ranges {
		if index < positions.Len() {
			return positions.First + index, nil
		}
		index -= positions.Len()
	}
	return 0, errors.New("the block index exceeds the pack")
}
