package documenttest

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
)

// Request is one write of the key under test.
type Request struct {
	// Value makes it a put, and IsDelete a delete.
	Value    []byte
	IsDelete bool
	// The remaining fields are those of a patch. IsConditional names the versions that the device has.
	Patch, Previous []byte
	Ranks           map[string]uint32
	Replace         []string
	Add             map[string]int64
	IsConditional   bool
}

// Conflict is a leaf that is not part of the value. Value is nil for a removal, and has the amount of a total.
type Conflict struct {
	Path        string
	Value       []byte
	IsTruncated bool
}

// Read is the document on one device.
type Read struct {
	// Value is nil for an absent key.
	Value     []byte
	Conflicts []Conflict
	// UnmergedCount counts the versions that conflict as a whole.
	UnmergedCount int
	// Winner names the greatest live version.
	Winner string
}

// Fleet is devices that exchange writes only when told to.
type Fleet interface {
	// Write reports false if the device refuses a lower rank, or an addition to something other than an integer.
	Write(device int, request Request) (isSaved bool)
	Read(device int) Read
	// Sync gives target all that source has.
	Sync(source, target int)
	// Restart makes the device forget what it has only in memory.
	Restart(device int)
	// Revert undoes the writes of author on device.
	Revert(device, author int)
}

// FaultyDevice is the author that a history with reverts undoes, always on device 0.
const FaultyDevice = 1

// Each number that a history sets has its own multiple of 1<<additionBits, and each addition its own lower bit. So a value names its edits.
const additionBits = 40

// history draws random requests, and records what each caller could read.
type history struct {
	t      testing.TB
	seed   uint64
	random *rand.Rand
	fleet  Fleet
	// known has the writes that each device has.
	known                   []map[*write]bool
	numberCount, addedCount int
	hasReverts              bool
	// origins has the put or the delete on which each version builds.
	origins map[string]*write
	// log describes the steps so far.
	log []string
}

// RunHistory runs stepCount random steps on a key without versions. After each it requires that every edit is visible, is reported
// as a conflict, or was replaced by a caller who could read it, and that no replaced or reverted edit has returned.
func RunHistory(t testing.TB, fleet Fleet, deviceCount, stepCount int, seed uint64) {
	t.Helper()
	h := &history{t: t, seed: seed, random: rand.New(rand.NewPCG(seed, 0)), fleet: fleet, hasReverts: seed%3 == 2, origins: map[string]*write{}}
	for range deviceCount {
		h.known = append(h.known, map[*write]bool{})
	}
	if seed%4 > 0 || h.hasReverts {
		h.sendRequest(0, Request{Value: h.encodeJSON(map[string]any{"a": h.drawObject(1, false), "n": h.drawNumber()})})
		h.syncAll()
	}
	for range stepCount {
		device := h.random.IntN(deviceCount)
		h.runStep(device)
		h.checkRead(device)
	}
	h.syncAll()
	first := h.fleet.Read(0)
	for device := range deviceCount {
		if h.checkRead(device); !reflect.DeepEqual(h.fleet.Read(device), first) {
			h.failf("device %d has %s, and device 0 has %s", device, formatRead(h.fleet.Read(device)), formatRead(first))
		}
	}
}

func (h *history) failf(format string, arguments ...any) {
	h.t.Helper()
	for _, line := range h.log {
		h.t.Log(line)
	}
	h.t.Fatalf("seed %d: %s", h.seed, fmt.Sprintf(format, arguments...))
}

func (h *history) runStep(device int) {
	switch choice := h.random.IntN(100); {
	case choice < 30:
		h.syncDevices(h.random.IntN(len(h.known)), device)
	case choice < 72:
		h.sendRequest(device, h.drawPatch())
	case choice < 86 && h.addedCount < additionBits:
		h.addedCount++
		path := []string{"/n", "/n", "/a", "/a/b"}[h.random.IntN(4)]
		h.sendRequest(device, Request{Add: map[string]int64{path: 1 << (h.addedCount - 1)}})
	case choice < 90:
		h.sendChangedForm(device)
	case choice < 92:
		h.log = append(h.log, fmt.Sprint("restart of ", device))
		h.fleet.Restart(device)
	case h.hasReverts:
		h.revertFaultyDevice()
	case choice < 94:
		h.sendRequest(device, Request{Value: h.encodeJSON(h.drawObject(0, false))})
	case choice < 95:
		h.sendRequest(device, Request{IsDelete: true})
	case choice < 96:
		h.sendRequest(device, Request{Patch: []byte("{}"), IsConditional: true})
	}
}

func (h *history) syncDevices(source, target int) {
	if source != target {
		h.log = append(h.log, fmt.Sprint("sync from ", source, " to ", target))
		h.fleet.Sync(source, target)
		maps.Copy(h.known[target], h.known[source])
	}
}

func (h *history) syncAll() {
	for device := range h.known {
		h.syncDevices(device, 0)
	}
	for device := range h.known {
		h.syncDevices(0, device)
	}
}

func (h *history) drawNumber() json.Number {
	h.numberCount++
	return json.Number(fmt.Sprint(int64(h.numberCount) << additionBits))
}

// drawObject uses few names, so that most concurrent edits overlap.
func (h *history) drawObject(depth int, hasNulls bool) map[string]any {
	object := map[string]any{}
	for range []int{1, 1, 1, 2, 0}[h.random.IntN(4+min(depth, 1))] {
		name := []string{"a", "b", "a", "b", "n", "c/~"}[h.random.IntN(6-2*min(depth, 1))]
		switch choice := h.random.IntN(100); {
		case choice < 35 && depth < 2:
			object[name] = h.drawObject(depth+1, hasNulls)
		case choice > 87 && hasNulls:
			object[name] = nil
		default:
			object[name] = h.drawNumber()
		}
	}
	return object
}

func (h *history) drawPatch() Request {
	replaces := h.random.IntN(8) == 0
	patch := h.drawObject(0, !replaces)
	request := Request{Patch: h.encodeJSON(patch), Ranks: map[string]uint32{}, IsConditional: h.random.IntN(7) == 0}
	for _, name := range slices.Sorted(maps.Keys(patch)) {
		if request.Ranks[name] = []uint32{0, 0, 0, 0, 1, 3}[h.random.IntN(6)]; replaces {
			request.Replace = append(request.Replace, formatPath("", name))
		}
	}
	return request
}

// sendChangedForm edits what another device shows, as a user does who saves a form that has become stale.
func (h *history) sendChangedForm(device int) {
	if previous := h.fleet.Read(h.random.IntN(len(h.known))).Value; previous != nil && h.fleet.Read(device).Value != nil {
		h.sendRequest(device, Request{Previous: previous, Patch: h.encodeJSON(applyMergePatch(h.decodeJSON(previous), h.drawObject(0, true)))})
	}
}

func (h *history) revertFaultyDevice() {
	h.log = append(h.log, "revert")
	revert := &write{origin: h.origins[h.fleet.Read(0).Winner]}
	h.fleet.Revert(0, FaultyDevice)
	h.origins[h.fleet.Read(0).Winner] = revert.origin
	for earlier := range h.known[0] {
		if earlier.device == FaultyDevice {
			revert.reverted = append(revert.reverted, earlier.edits...)
		}
	}
	h.known[0][revert] = true
	h.checkRead(0)
	h.requireIdempotentRevert(FaultyDevice)
}

func (h *history) requireIdempotentRevert(author int) {
	before := h.fleet.Read(0)
	if h.fleet.Revert(0, author); !reflect.DeepEqual(h.fleet.Read(0), before) {
		h.failf("a repeated revert has written %s after %s", formatRead(h.fleet.Read(0)), formatRead(before))
	}
}
