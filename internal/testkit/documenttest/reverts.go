package documenttest

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"testing"
)

// technicianDevice creates the document of a revert history, and makes its only later edits that are not reverted.
const technicianDevice = 2

// RunRevertHistory lets one of three devices put, delete, patch and add at random, and reverts that on device 0, which may itself be the author.
// Another device patches the version before or after those writes, and syncs before or after the revert. The document must end with
// the value that it would have without them.
func RunRevertHistory(t testing.TB, fleet Fleet, seed uint64) {
	t.Helper()
	h := &history{t: t, seed: seed, random: rand.New(rand.NewPCG(seed, 2)), fleet: fleet, known: []map[*write]bool{{}, {}, {}}}
	author, expected := h.random.IntN(2), h.drawObject(0, false)
	expected["n"], expected["status"] = json.Number("100"), "assigned"
	h.writeLogged(technicianDevice, Request{Value: h.encodeJSON(expected)})
	if h.random.IntN(2) == 0 {
		expected["note"] = "ranked"
		h.writeLogged(technicianDevice, Request{Patch: []byte(`{"note":"ranked"}`), Ranks: map[string]uint32{"note": 3}})
	}
	h.syncAll()
	hasNewOrigin := h.writeFaults(author, expected)
	h.syncDevices(author, 0)
	hasSeenFaults := h.random.IntN(2) == 0 && h.fleet.Read(0).Value != nil
	if hasSeenFaults {
		h.syncDevices(0, technicianDevice)
	}
	// A revert skips a put on which a patch builds, so that patch must be late.
	isLate, patchesFirst := hasSeenFaults && hasNewOrigin || h.random.IntN(2) == 0, h.random.IntN(2) == 0
	if isLate && !patchesFirst {
		h.revertAndCheck(author, expected)
	}
	completion, final := Request{Patch: []byte(`{"status":"completed"}`), Ranks: map[string]uint32{"status": 1}}, maps.Clone(expected)
	if final["status"] = "completed"; !isLate && hasSeenFaults {
		completion.Add, final["n"] = map[string]int64{"/n": -2}, json.Number("98")
	}
	h.writeLogged(technicianDevice, completion)
	if isLate && patchesFirst {
		h.revertAndCheck(author, expected)
	}
	h.syncAll()
	if isLate {
		h.requireValue(final)
	}
	h.revertAndCheck(author, final)
}

// writeFaults reports whether one of the writes of author is a put or a delete.
func (h *history) writeFaults(author int, original map[string]any) (hasNewOrigin bool) {
	for range 1 + h.random.IntN(3) {
		faults := h.drawObject(0, false)
		if delete(faults, "n"); h.random.IntN(2) == 0 {
			faults["n"] = h.drawNumber()
		}
		switch choice := h.random.IntN(8); {
		case choice < 3:
			hasNewOrigin = true
			h.writeLogged(author, Request{Value: h.encodeJSON(applyMergePatch(original, applyMergePatch(map[string]any{"status": "wrong"}, faults)))})
		case choice < 4:
			hasNewOrigin = true
			h.writeLogged(author, Request{IsDelete: true})
		case choice < 5:
			h.writeLogged(author, Request{Add: map[string]int64{"/n": -50}})
		default:
			h.writeLogged(author, Request{Patch: h.encodeJSON(faults)})
		}
	}
	return hasNewOrigin
}

func (h *history) writeLogged(device int, request Request) {
	if !h.fleet.Write(device, request) {
		h.failf("device %d has refused %+v", device, request)
	}
	h.log = append(h.log, fmt.Sprintf("device %d: put %s, delete %t, patch %s, add %v", device, request.Value, request.IsDelete, request.Patch, request.Add))
}

func (h *history) revertAndCheck(author int, expected map[string]any) {
	h.log = append(h.log, fmt.Sprint("revert of ", author))
	h.fleet.Revert(0, author)
	h.requireValue(expected)
	h.requireIdempotentRevert(author)
}

func (h *history) requireValue(expected map[string]any) {
	if read := h.fleet.Read(0); !reflect.DeepEqual(omitEmptyObjects(h.decodeJSON(read.Value)), omitEmptyObjects(expected)) {
		h.failf("device 0 has %s, expected %s", formatRead(read), h.encodeJSON(expected))
	}
}

// omitEmptyObjects returns nil for an object without leaves, since one that a reverted patch has created stays as {}.
func omitEmptyObjects(value any) any {
	members, isObject := value.(map[string]any)
	if !isObject {
		return value
	}
	kept := map[string]any{}
	for name, member := range members {
		if member = omitEmptyObjects(member); member != nil {
			kept[name] = member
		}
	}
	if len(kept) == 0 {
		return nil
	}
	return kept
}
