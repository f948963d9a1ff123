// Package recordview describes one key for the status page: its members, their conflicts, and who has changed what.
// Values become text here, since a browser's JSON parser would round large numbers and reorder members.
package recordview

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/document"
)

// The limits of one Summary, and of the work for it.
const (
	maxEditCount     = 20
	maxChangeCount   = 50
	maxConflictCount = 200
	maxSimilarKeys   = 20
	// maxAttachmentKeys keys are examined for attachments, and maxAttachmentVersions of each.
	maxAttachmentKeys, maxAttachmentVersions = 200, 20
	// maxReadVersions and maxReadBytes bound the search for superseded versions and for the authors of conflicts.
	maxReadVersions, maxReadBytes = 2000, 64 << 20
	// maxPageBytes bounds the values of one page of history. Those that they have superseded may take twice that.
	maxPageBytes = 2 << 20
)

// State says whether a key has a value.
type State string

// The states of a key.
const (
	StatePresent State = "present"
	StateDeleted State = "deleted"
	StateAbsent  State = "absent"
)

// Summary describes a key.
type Summary struct {
	Key       string     `json:"key"`
	State     State      `json:"state"`
	Members   []Member   `json:"members"`
	Conflicts []Conflict `json:"conflicts"`
	// ConflictCount includes the conflicts that are not listed.
	ConflictCount int `json:"conflict_count"`
	// History is one page, the newest first. NextPage, unless it is empty, is the startAfter of the next.
	History  []Edit        `json:"history"`
	NextPage dagkv.Version `json:"next_page,omitzero"`
	// IsHistoryTruncated says that this node lacks some earlier versions.
	IsHistoryTruncated bool `json:"is_history_truncated"`
	// Attachments are those of the key, and of the keys that start with it and a slash.
	Attachments []Attachment `json:"attachments"`
	// SimilarKeys start with an absent key, or else with that key without its surrounding white space.
	SimilarKeys        []string `json:"similar_keys"`
	HasMoreSimilarKeys bool     `json:"has_more_similar_keys,omitzero"`
	// OtherDatasets have a value for a key that is absent in this one. Describe leaves them to its caller.
	OtherDatasets []string `json:"other_datasets,omitzero"`
}

// Attachment is a live version whose value is a reference. Version and Author are set only if its key has a conflict.
type Attachment struct {
	Key       string        `json:"key"`
	SizeBytes int64         `json:"bytes"`
	Version   dagkv.Version `json:"version,omitzero"`
	Author    string        `json:"author,omitzero"`
	// IsConflict says that the version is not the winner.
	IsConflict bool `json:"is_conflict,omitzero"`
}

// Origin says which device has made an edit, and when by its clock. Author is empty if the history that was read does not tell.
type Origin struct {
	Author string    `json:"author,omitzero"`
	Time   time.Time `json:"time,omitzero"`
}

// Member is a leaf of a document, or with an empty Path a value that is not a document.
type Member struct {
	Path string `json:"path"`
	Text string `json:"text"`
	Origin
}

// Conflict is an edit that is not part of the value. Its Path is empty for a whole version.
type Conflict struct {
	Path string             `json:"path"`
	Kind dagkv.ConflictKind `json:"kind"`
	Text string             `json:"text"`
	Origin
	version dagkv.Version
}

// Edit is one version of the key.
type Edit struct {
	Origin
	Deleted bool `json:"deleted"`
	// IsCompared is false if this node lacks a version that the edit has superseded. Changes is then empty.
	IsCompared bool     `json:"is_compared"`
	Changes    []Change `json:"changes"`
	// ChangeCount includes the changes that are not listed.
	ChangeCount int `json:"change_count"`
}

// Describe returns the summary of key, with the page of its history after the version startAfter.
func Describe(ctx context.Context, node *dagkv.Node, key string, startAfter dagkv.Version) (*Summary, error) {
	summary := &Summary{Key: key, State: StatePresent}
	err := summary.readValue(ctx, node)
	if errors.Is(err, dagkv.ErrNotFound) {
		summary.State = StateAbsent
		err = summary.findSimilarKeys(ctx, node)
	}
	if err == nil {
		err = summary.findAttachments(ctx, node)
	}
	if err != nil {
		return nil, err
	}
	return summary, summary.readHistory(ctx, node, startAfter)
}

func (s *Summary) findAttachments(ctx context.Context, node *dagkv.Node) error {
	var conflictingKeys []string
	for _, options := range []dagkv.ScanOptions{{Prefix: s.Key, Limit: 1, Raw: true}, {Prefix: s.Key + "/", Limit: maxAttachmentKeys, Raw: true}} {
		for record, err := range node.Scan(ctx, options) {
			if err != nil {
				return err
			}
			if (record.Key == s.Key) != (options.Limit == 1) {
				continue
			}
			if record.ConflictCount > 0 {
				conflictingKeys = append(conflictingKeys, record.Key)
			} else if sizeBytes, isReference := dagkv.GetAttachmentSize(record.Value); isReference {
				s.Attachments = append(s.Attachments, Attachment{Key: record.Key, SizeBytes: sizeBytes})
			}
		}
	}
	for _, key := range conflictingKeys {
		isConflict := false
		for version, err := range node.StreamVersions(ctx, key, dagkv.VersionOptions{Limit: maxAttachmentVersions}) {
			if err != nil {
				return err
			}
			if sizeBytes, isReference := dagkv.GetAttachmentSize(version.Value); isReference {
				s.Attachments = append(s.Attachments, Attachment{key, sizeBytes, version.Version, version.Author, isConflict})
			}
			isConflict = true
		}
	}
	slices.SortStableFunc(s.Attachments, func(a, b Attachment) int { return strings.Compare(a.Key, b.Key) })
	return nil
}

func (s *Summary) findSimilarKeys(ctx context.Context, node *dagkv.Node) error {
	for _, prefix := range slices.Compact([]string{s.Key, strings.TrimSpace(s.Key)}) {
		if prefix == "" || len(s.SimilarKeys) > 0 {
			break
		}
		for record, err := range node.Scan(ctx, dagkv.ScanOptions{Prefix: prefix, Limit: maxSimilarKeys + 1}) {
			if err != nil {
				return err
			}
			if s.HasMoreSimilarKeys = len(s.SimilarKeys) == maxSimilarKeys; !s.HasMoreSimilarKeys {
				s.SimilarKeys = append(s.SimilarKeys, record.Key)
			}
		}
	}
	return nil
}

func (s *Summary) readValue(ctx context.Context, node *dagkv.Node) error {
	merged, err := node.GetDocument(ctx, s.Key)
	if errors.Is(err, dagkv.ErrNotFound) || errors.Is(err, dagkv.ErrInvalid) {
		return s.readVersions(ctx, node)
	} else if err != nil {
		return err
	}
	for _, member := range listLeaves(merged.Value) {
		s.Members = append(s.Members, Member{Path: member.path, Text: formatText(member.value)})
	}
	s.ConflictCount = merged.ConflictCount
	for _, conflict := range merged.Conflicts[:min(len(merged.Conflicts), maxConflictCount)] {
		text := formatText(conflict.Value)
		if conflict.Kind == dagkv.ConflictTotal {
			text = strconv.FormatInt(conflict.Total, 10)
		}
		s.Conflicts = append(s.Conflicts, Conflict{conflict.Path, conflict.Kind, text, Origin{Time: conflict.Time}, conflict.Version})
	}
	return nil
}

// readVersions describes a key whose winner is a tombstone, or a value that is not a document.
func (s *Summary) readVersions(ctx context.Context, node *dagkv.Node) error {
	isWinner := true
	for version, err := range node.StreamVersions(ctx, s.Key, dagkv.VersionOptions{Limit: maxReadVersions}) {
		if err != nil {
			return err
		}
		conflict := Conflict{Kind: dagkv.ConflictRemoved, Origin: Origin{version.Author, version.Time}}
		if !version.Deleted {
			conflict.Kind, conflict.Text = dagkv.ConflictValue, formatText(removeStamps(version.Value))
		}
		switch {
		case !isWinner:
			if s.ConflictCount++; len(s.Conflicts) < maxConflictCount {
				s.Conflicts = append(s.Conflicts, conflict)
			}
		case version.Deleted:
			s.State = StateDeleted
		default:
			s.Members = []Member{{Text: conflict.Text, Origin: conflict.Origin}}
		}
		isWinner = false
	}
	return nil
}

func removeStamps(value []byte) []byte {
	var parsed document.Document
	if parsed.Parse(value, 0) != nil {
		return value
	}
	return parsed.EncodeObject()
}

// readHistory reads one page, and then further versions while those may complete it.
func (s *Summary) readHistory(ctx context.Context, node *dagkv.Node, startAfter dagkv.Version) error {
	var page []dagkv.KeyVersion
	superseded, awaited := map[dagkv.Version]dagkv.KeyVersion{}, map[dagkv.Version]bool{}
	var readCount, readBytes, supersededBytes int
	var attributedMembers []Member
	if startAfter == "" {
		attributedMembers = s.Members
	}
	origins, err := newOriginSearch(ctx, node, s.Key, attributedMembers)
	if err != nil {
		return err
	}
	for version, err := range node.History(ctx, s.Key, dagkv.VersionOptions{StartAfter: startAfter}) {
		if errors.Is(err, dagkv.ErrNotFound) || errors.Is(err, dagkv.ErrCursorExpired) {
			s.IsHistoryTruncated = s.IsHistoryTruncated || errors.Is(err, dagkv.ErrCursorExpired)
			break
		} else if err != nil {
			return err
		}
		if awaited[version.Version] && supersededBytes <= 2*maxPageBytes {
			superseded[version.Version], supersededBytes = version, supersededBytes+len(version.Value)
		}
		delete(awaited, version.Version)
		if len(page) < maxEditCount && readBytes < maxPageBytes {
			page, s.IsHistoryTruncated = append(page, version), s.IsHistoryTruncated || version.Truncated
			for _, earlier := range version.Supersedes.Split() {
				awaited[earlier] = true
			}
		} else {
			s.NextPage = page[len(page)-1].Version
		}
		origins.addVersion(version)
		isAttributed := startAfter != "" || s.attributeConflicts(version) && origins.isDone()
		readCount, readBytes = readCount+1, readBytes+len(version.Value)
		if s.NextPage != "" && (isAttributed && len(awaited) == 0 || readCount >= maxReadVersions || readBytes >= maxReadBytes) {
			break
		}
	}
	for _, version := range page {
		edit := describeEdit(version, superseded)
		edit.Changes = slices.Clone(edit.Changes[:min(len(edit.Changes), maxChangeCount)])
		s.History = append(s.History, edit)
	}
	return nil
}

// describeEdit compares version with the merge of those that it has superseded, which is what its author had.
// The next older version of the history may be a concurrent one, whose edits the author would seem to have undone.
func describeEdit(version dagkv.KeyVersion, superseded map[dagkv.Version]dagkv.KeyVersion) Edit {
	edit := Edit{Origin: Origin{version.Author, version.Time}, Deleted: version.Deleted}
	var bases []dagkv.KeyVersion
	for _, earlier := range slices.Backward(slices.Sorted(slices.Values(version.Supersedes.Split()))) {
		base, isRead := superseded[earlier]
		if !isRead {
			return edit
		}
		bases = append(bases, base)
	}
	if edit.IsCompared = len(bases) > 0 || !version.Truncated; edit.IsCompared && !version.Deleted {
		edit.Changes = append(compareLeaves(mergeLeaves(bases...), mergeLeaves(version)), listLostChanges(version)...)
		edit.ChangeCount = len(edit.Changes)
	}
	return edit
}

// attributeConflicts gives the author of version to the conflicts that it has written, and reports whether all now have one.
func (s *Summary) attributeConflicts(version dagkv.KeyVersion) (isComplete bool) {
	lacksAuthor := func(conflict Conflict) bool { return conflict.Author == "" && conflict.Kind != dagkv.ConflictTruncated }
	if !slices.ContainsFunc(s.Conflicts, lacksAuthor) {
		return true
	}
	var parsed document.Document
	isDocument := !version.Deleted && parsed.Parse(version.Value, 0) == nil
	for i := range s.Conflicts {
		conflict := &s.Conflicts[i]
		isPatchTime := isDocument && conflict.version == "" && int64(parsed.GetLastEditTime()) == conflict.Time.UnixMilli()
		// Two devices may patch in one millisecond. The author's own version shows the edit, or has it as a conflict.
		if conflict.version == version.Version || isPatchTime && (conflict.isVisibleIn(listLeaves(parsed.EncodeObject())) ||
			slices.ContainsFunc(listLostChanges(version), conflict.matchesChange)) {
			conflict.Author = version.Author
		}
	}
	return !slices.ContainsFunc(s.Conflicts, lacksAuthor)
}

func (c *Conflict) isVisibleIn(leaves []leaf) bool {
	index := slices.IndexFunc(leaves, func(candidate leaf) bool { return candidate.path == c.Path })
	if c.Kind == dagkv.ConflictValue {
		return index >= 0 && formatText(leaves[index].value) == c.Text
	}
	return c.Kind == dagkv.ConflictRemoved && index < 0 || c.Kind == dagkv.ConflictTotal && index >= 0
}

func (c *Conflict) matchesChange(change Change) bool {
	if change.New == nil {
		return change.Path == c.Path && c.Kind == dagkv.ConflictRemoved
	}
	return change.Path == c.Path && c.Kind == dagkv.ConflictValue && *change.New == c.Text
}
