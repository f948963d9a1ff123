package recordview

import (
	"bytes"
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/document"
)

const (
	// maxTextBytes bounds each text of a Summary.
	maxTextBytes = 2000
	// maxDepth is the nesting from which an object is one leaf. With maxTextBytes it bounds the memory of all paths.
	maxDepth = 8
	// maxLeafCount is the size from which a document is one leaf.
	maxLeafCount = 2000
)

// leaf is a scalar, an array or an empty object, with its exact JSON text. A value that is not a JSON object is one leaf with an empty path.
type leaf struct {
	path  string
	value []byte
}

// listLeaves returns the leaves of a value that has no stamps, in their order.
func listLeaves(value []byte) []leaf {
	var leaves []leaf
	decoder := jsontext.NewDecoder(bytes.NewBuffer(value), jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	if decoder.PeekKind() != '{' || !appendLeaves(decoder, &leaves) || len(bytes.TrimSpace(value[decoder.InputOffset():])) > 0 {
		return []leaf{{"", value}}
	}
	return leaves
}

// appendLeaves reads one value. It reports false for one that is malformed or too large.
func appendLeaves(decoder *jsontext.Decoder, leaves *[]leaf) bool {
	path := string(decoder.StackPointer())
	if len(*leaves) == maxLeafCount || len(path) > maxTextBytes {
		return false
	}
	if decoder.PeekKind() != '{' || decoder.StackDepth() == maxDepth {
		value, err := decoder.ReadValue()
		*leaves = append(*leaves, leaf{path, bytes.Clone(value)})
		return err == nil
	}
	if _, err := decoder.ReadToken(); err != nil {
		return false
	}
	if decoder.PeekKind() == '}' && path != "" {
		*leaves = append(*leaves, leaf{path, []byte("{}")})
	}
	for decoder.PeekKind() != '}' {
		if _, err := decoder.ReadToken(); err != nil || !appendLeaves(decoder, leaves) {
			return false
		}
	}
	_, err := decoder.ReadToken()
	return err == nil
}

// mergeLeaves returns the leaves that a reader saw while exactly versions were live, the winner first.
func mergeLeaves(versions ...dagkv.KeyVersion) []leaf {
	if len(versions) == 0 || versions[0].Deleted {
		return nil
	}
	if merged := mergeVersions(versions); merged != nil {
		return listLeaves(merged.EncodeObject())
	}
	return []leaf{{"", versions[0].Value}}
}

// mergeVersions returns nil unless the first of versions, which is the winner, is a document.
func mergeVersions(versions []dagkv.KeyVersion) *document.Document {
	merged := new(document.Document)
	if len(versions) == 0 || merged.Parse(versions[0].Value, uint64(versions[0].Time.UnixMilli())) != nil {
		return nil
	}
	for _, version := range versions[1:] {
		if !version.Deleted {
			_, _ = merged.Merge(version.Value, uint64(version.Time.UnixMilli())) // One that does not merge was not visible.
		}
	}
	return merged
}

// Change is the edit of one member. Old is nil for a new member, and New for a removed one.
type Change struct {
	Path string  `json:"path"`
	Old  *string `json:"old,omitzero"`
	New  *string `json:"new,omitzero"`
	// IsConflict says that the edit has lost to one that its author's device already had. It has no Old.
	IsConflict bool `json:"is_conflict,omitzero"`
}

// listLostChanges returns the edits of version that are conflicts in that version itself.
func listLostChanges(version dagkv.KeyVersion) (changes []Change) {
	var parsed document.Document
	if !document.MayHaveConflicts(version.Value) || parsed.Parse(version.Value, 0) != nil {
		return nil
	}
	for _, conflict := range parsed.ListLostEdits(maxPageBytes) {
		change := Change{Path: conflict.Path, IsConflict: true}
		if conflict.Value != nil {
			change.New = new(formatText(conflict.Value))
		}
		changes = append(changes, change)
	}
	return changes
}

func compareLeaves(before, after []leaf) (changes []Change) {
	oldValues := make(map[string][]byte, len(before))
	for _, old := range before {
		oldValues[old.path] = old.value
	}
	for _, current := range after {
		if oldValue, existed := oldValues[current.path]; !existed {
			changes = append(changes, Change{Path: current.path, New: new(formatText(current.value))})
		} else if !bytes.Equal(oldValue, current.value) {
			changes = append(changes, Change{Path: current.path, Old: new(formatText(oldValue)), New: new(formatText(current.value))})
		}
		delete(oldValues, current.path)
	}
	for _, old := range before {
		if _, isRemoved := oldValues[old.path]; isRemoved {
			changes = append(changes, Change{Path: old.path, Old: new(formatText(old.value))})
		}
	}
	return changes
}

// formatText returns a JSON string with its escapes resolved, and any other text as it is. The quotes stay, so that "7" differs from 7.
func formatText(value []byte) string {
	if !utf8.Valid(value) {
		return fmt.Sprintf("(%d bytes that are not text)", len(value))
	}
	sizeBytes := len(value)
	if unquoted, err := jsontext.AppendUnquote([]byte(`"`), value); err == nil {
		value = slices.Concat(unquoted, []byte(`"`))
	}
	if len(value) <= maxTextBytes {
		return string(value)
	}
	return fmt.Sprintf("%s… (%d bytes in all)", bytes.ToValidUTF8(value[:maxTextBytes], nil), sizeBytes)
}
