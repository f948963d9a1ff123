package documenttest

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"
)

// edit is one leaf of a request. Its value is a json.Number, an empty object, or nil for a removal.
type edit struct {
	path  string
	value any
	// amount is that of an addition.
	amount int64
	// isConcurrent says that the caller had another value than the device, so that the edit may replace nothing.
	isConcurrent bool
}

// write is a saved request, or a revert.
type write struct {
	device int
	edits  []*edit
	// origin is the put or the delete on which it builds, or nil.
	origin *write
	// replaced has the edits that the caller has knowingly replaced.
	replaced, reverted []*edit
	// discarded has the writes that it has superseded without merging them.
	discarded []*write
}

func (h *history) encodeJSON(value any) []byte {
	text, err := json.Marshal(value)
	if err != nil {
		h.failf("encode %v: %v", value, err)
	}
	return text
}

// decodeJSON returns nil for no text.
func (h *history) decodeJSON(text []byte) (value any) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	if decoder.UseNumber(); text != nil && decoder.Decode(&value) != nil {
		h.failf("%q is not JSON", text)
	}
	return value
}

func formatPath(parent, name string) string {
	return parent + "/" + strings.NewReplacer("~", "~0", "/", "~1").Replace(name)
}

func formatRead(read Read) string {
	text := fmt.Appendf(nil, "%s with %d unmerged versions", read.Value, read.UnmergedCount)
	for _, conflict := range read.Conflicts {
		text = fmt.Appendf(text, ", conflict %s=%s", conflict.Path, conflict.Value)
	}
	return string(text)
}

func findValue(value any, path string) any {
	for _, segment := range strings.Split(path, "/")[1:] {
		object, _ := value.(map[string]any)
		value = object[strings.NewReplacer("~0", "~", "~1", "/").Replace(segment)]
	}
	return value
}

func isObject(value any) bool {
	_, isObject := value.(map[string]any)
	return isObject
}

func doPathsOverlap(a, b string) bool {
	return strings.HasPrefix(a+"/", b+"/") || strings.HasPrefix(b+"/", a+"/")
}

// applyMergePatch is the algorithm of RFC 7396.
func applyMergePatch(target, patch any) any {
	changes, isObject := patch.(map[string]any)
	if !isObject {
		return patch
	}
	result := map[string]any{}
	if members, isObject := target.(map[string]any); isObject {
		maps.Copy(result, members)
	}
	for name, value := range changes {
		if result[name] = applyMergePatch(result[name], value); value == nil {
			delete(result, name)
		}
	}
	return result
}

// computeDifference returns the merge patch from previous to current. With listsEqual it also has the leaves that are equal.
func computeDifference(previous, current any, listsEqual bool) any {
	before, wasObject := previous.(map[string]any)
	after, isObject := current.(map[string]any)
	if !wasObject || !isObject {
		return current
	}
	patch := map[string]any{}
	for name := range before {
		patch[name] = nil
	}
	for name, value := range after {
		if patch[name] = computeDifference(before[name], value, listsEqual); !listsEqual && reflect.DeepEqual(before[name], value) {
			delete(patch, name)
		}
	}
	return patch
}

// listEdits returns the leaves of patch, without the empty objects that visible already has.
func listEdits(patch any, path string, visible any) (edits []*edit) {
	members, isPatchObject := patch.(map[string]any)
	if !isPatchObject || len(members) == 0 && path != "" && !isObject(findValue(visible, path)) {
		return []*edit{{path: path, value: patch}}
	}
	for name, value := range members {
		edits = append(edits, listEdits(value, formatPath(path, name), visible)...)
	}
	return edits
}

func parseInteger(value any) int64 {
	number, _ := value.(json.Number)
	integer, _ := number.Int64()
	return integer
}

// isPartOf reports whether value, which is at the path of e, shows e.
func (e *edit) isPartOf(value any) bool {
	switch {
	case e.amount != 0:
		return parseInteger(value)&e.amount != 0
	case isObject(e.value) || isObject(value):
		return isObject(e.value) && isObject(value)
	}
	// A removal counts as 0, since additions may build on it.
	return parseInteger(value)>>additionBits == parseInteger(e.value)>>additionBits
}

// isUnique reports whether no other edit has the value of e.
func (e *edit) isUnique() bool { return e.amount != 0 || e.value != nil && !isObject(e.value) }

func (h *history) isReported(e *edit, read Read, acceptsTruncation bool) bool {
	return slices.ContainsFunc(read.Conflicts, func(conflict Conflict) bool {
		return conflict.Path == e.path && (conflict.IsTruncated && acceptsTruncation || !conflict.IsTruncated && e.isPartOf(h.decodeJSON(conflict.Value)))
	})
}

// sendRequest checks the result of a patch on its own device, and records its edits.
func (h *history) sendRequest(device int, request Request) {
	before := h.fleet.Read(device)
	isSaved := h.fleet.Write(device, request)
	h.log = append(h.log, fmt.Sprintf("device %d: put %s, delete %t, patch %s, previous %s, ranks %v, replace %v, add %v, conditional %t: saved %t, %s", device,
		request.Value, request.IsDelete, request.Patch, request.Previous, request.Ranks, request.Replace, request.Add, request.IsConditional, isSaved, formatRead(h.fleet.Read(device))))
	if !isSaved {
		if !reflect.DeepEqual(h.fleet.Read(device), before) || request.IsConditional || request.Patch == nil && request.Add == nil {
			h.failf("the request must not be refused, or has changed the document")
		}
		return
	}
	w := &write{device: device}
	if request.IsDelete || request.Value != nil {
		if w.origin = w; request.Value != nil {
			w.edits = listEdits(h.decodeJSON(request.Value), "", nil)
		}
		for earlier := range h.known[device] {
			w.replaced, w.discarded = append(w.replaced, earlier.edits...), append(w.discarded, earlier)
		}
	} else {
		visible := h.decodeJSON(before.Value)
		// A stale form adds nothing where somebody has made the same edit.
		w.edits = slices.DeleteFunc(h.checkPatch(device, request, visible), func(e *edit) bool {
			return e.isConcurrent && !e.isUnique() && (e.isPartOf(findValue(visible, e.path)) || h.isReported(e, before, false))
		})
		h.recordReplaced(w, request, before)
	}
	h.known[device][w], h.origins[h.fleet.Read(device).Winner] = true, w.origin
}

// checkPatch compares the device's value with RFC 7396, and returns the edits of request.
func (h *history) checkPatch(device int, request Request, visible any) (edits []*edit) {
	after, patch := h.decodeJSON(h.fleet.Read(device).Value), h.decodeJSON(request.Patch)
	for path, amount := range request.Add {
		if actual, expected := parseInteger(findValue(after, path)), parseInteger(findValue(visible, path))+amount; actual != expected {
			h.failf("member %s is %d, expected %d", path, actual, expected)
		}
		return []*edit{{path: path, amount: amount}}
	}
	if request.Previous != nil {
		previous := h.decodeJSON(request.Previous)
		edits = listEdits(computeDifference(previous, patch, false), "", visible)
		for _, e := range edits {
			for end := len(e.path); end > 0; end = strings.LastIndex(e.path[:end], "/") {
				value := findValue(visible, e.path[:end])
				isCompared := end == len(e.path) || !isObject(value)
				e.isConcurrent = e.isConcurrent || isCompared && !reflect.DeepEqual(value, findValue(previous, e.path[:end]))
			}
		}
		return edits
	}
	members, _ := patch.(map[string]any)
	for name := range members {
		if request.Replace != nil {
			members[name] = computeDifference(findValue(visible, formatPath("", name)), members[name], true)
		}
	}
	if expected := applyMergePatch(visible, patch); !reflect.DeepEqual(after, expected) {
		h.failf("the document is %v, expected %v", after, expected)
	}
	return listEdits(patch, "", visible)
}

// recordReplaced gives the patch w the origin of the document that its caller has read, and the edits that it could read there.
func (h *history) recordReplaced(w *write, request Request, before Read) {
	w.origin = h.origins[before.Winner]
	visible := h.decodeJSON(before.Value)
	for earlier := range h.known[w.device] {
		if earlier.origin != w.origin {
			if request.IsConditional && string(request.Patch) == "{}" {
				w.replaced, w.discarded = append(w.replaced, earlier.edits...), append(w.discarded, earlier)
			}
			continue
		}
		for _, e := range earlier.edits {
			isNamed := slices.ContainsFunc(w.edits, func(own *edit) bool {
				return own.amount == 0 && !own.isConcurrent && doPathsOverlap(own.path, e.path)
			})
			if isNamed && (e.isPartOf(findValue(visible, e.path)) || request.IsConditional && h.isReported(e, before, true)) {
				w.replaced = append(w.replaced, e)
			}
		}
	}
}

func (h *history) checkRead(device int) {
	h.t.Helper()
	read := h.fleet.Read(device)
	origin, visible := h.origins[read.Winner], h.decodeJSON(read.Value)
	isReplaced, isReverted, isDiscarded := map[*edit]bool{}, map[*edit]bool{}, map[*write]bool{}
	for w := range h.known[device] {
		for _, earlier := range w.discarded {
			isDiscarded[earlier] = true
		}
	}
	for w := range h.known[device] {
		for _, e := range w.replaced {
			// A patch that a put or a delete has not seen may win against it, and keeps what it had merged.
			isReplaced[e] = isReplaced[e] || w.origin == origin && !isDiscarded[w] && w.discarded == nil
		}
		for _, e := range w.reverted {
			isReverted[e] = true
		}
	}
	for w := range h.known[device] {
		for _, e := range w.edits {
			_, mayBeAbsent := isReplaced[e]
			isShown := e.isPartOf(findValue(visible, e.path))
			switch description := "edit " + e.path + "=" + fmt.Sprint(e.value) + " adding " + strconv.FormatInt(e.amount, 10); {
			case w.origin != origin && !mayBeAbsent && read.UnmergedCount == 0:
				h.failf("%s of another origin is lost on device %d: %s", description, device, formatRead(read))
			case w.origin != origin:
			case !mayBeAbsent && !isReverted[e] && !isShown && !h.isReported(e, read, true):
				h.failf("%s is lost on device %d: %s", description, device, formatRead(read))
			case !e.isUnique() || !isReverted[e] && (!isReplaced[e] || h.hasReverts):
			case isShown || e.amount == 0 && h.isReported(e, read, false): // A total that conflicts has all additions of its writer.
				h.failf("%s has returned on device %d: %s", description, device, formatRead(read))
			}
		}
	}
}
