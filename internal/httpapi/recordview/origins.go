package recordview

import (
	"context"
	"errors"
	"slices"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/document"
)

// originSearch finds the edit that has last changed each member, in a history that it receives newest first.
type originSearch struct {
	members []Member
	// additionTimes has the time of the last addition to each counter, whose value may be in no single version.
	additionTimes map[string]uint64
	// pending are the versions that have yet to be compared, in their order. byVersion has the same ones.
	pending      []dagkv.KeyVersion
	byVersion    map[dagkv.Version]dagkv.KeyVersion
	pendingBytes int
	// isBlocked says that an edit cannot be compared. It may have set any member.
	isBlocked bool
}

func newOriginSearch(ctx context.Context, node *dagkv.Node, key string, members []Member) (*originSearch, error) {
	search := &originSearch{members: members, byVersion: map[dagkv.Version]dagkv.KeyVersion{}}
	if search.isDone() {
		return search, nil
	}
	var live []dagkv.KeyVersion
	sizeBytes := 0
	for version, err := range node.StreamVersions(ctx, key, dagkv.VersionOptions{}) {
		if errors.Is(err, dagkv.ErrNotFound) {
			break
		} else if err != nil {
			return nil, err
		}
		if live, sizeBytes = append(live, version), sizeBytes+len(version.Value); sizeBytes > 2*maxPageBytes {
			return search, nil
		}
	}
	if merged := mergeVersions(live); merged != nil {
		search.additionTimes = merged.ListLastAdditionTimes()
	}
	return search, nil
}

func (o *originSearch) isDone() bool {
	return o.isBlocked || !slices.ContainsFunc(o.members, func(member Member) bool { return member.Author == "" })
}

// addVersion compares each pending version once those that it has superseded have arrived.
func (o *originSearch) addVersion(version dagkv.KeyVersion) {
	if o.isDone() {
		return
	}
	o.pending, o.byVersion[version.Version], o.pendingBytes = append(o.pending, version), version, o.pendingBytes+len(version.Value)
	for len(o.pending) > 0 {
		newest := o.pending[0]
		edit := describeEdit(newest, o.byVersion)
		if !edit.IsCompared {
			o.isBlocked = o.pendingBytes > 2*maxPageBytes
			return
		}
		o.attributeMembers(newest, edit)
		delete(o.byVersion, newest.Version)
		o.pending, o.pendingBytes = slices.Delete(o.pending, 0, 1), o.pendingBytes-len(newest.Value)
	}
}

// attributeMembers gives the origin of edit, which describes version, to the members without one that it has given their present values.
func (o *originSearch) attributeMembers(version dagkv.KeyVersion, edit Edit) {
	newTexts := map[string]*string{}
	for _, change := range edit.Changes {
		if !change.IsConflict {
			newTexts[change.Path] = change.New
		}
	}
	var parsed document.Document
	isParsed := len(o.additionTimes) > 0 && parsed.Parse(version.Value, 0) == nil
	for i := range o.members {
		member := &o.members[i]
		if member.Author != "" || newTexts[member.Path] == nil {
			continue
		}
		isLastAddition := isParsed && o.additionTimes[member.Path] != 0 && o.additionTimes[member.Path] == parsed.GetLastEditTime()
		if isLastAddition || *newTexts[member.Path] == member.Text {
			member.Origin = edit.Origin
		}
	}
}
