package keywatch

import (
	"encoding/base64"
	"fmt"
	"math"
	"strings"

	"github.com/norvane/dagkv/internal/api"
	"github.com/norvane/dagkv/internal/instance"
	"github.com/norvane/dagkv/internal/keyvalue"
	"github.com/norvane/dagkv/internal/store"
)

// watchCursor is a position in the merge log. The log is this replica's own order,
// so a cursor also names the timeline, which a restore or a wipe replaces.
type watchCursor struct {
	timeline, position uint64
	// operation is the index of the next operation in the block at position.
	operation int
	purges    watchPurges
	// holeEnd is 0, or the end of the adjacent holes from position on, whose keys up to holeKey have been passed.
	holeEnd uint64
	holeKey string
}

// voidPosition is beyond every log, so a cursor with it has expired, whatever its other fields are.
const voidPosition = math.MaxUint64

const watchCursorFormat, watchHoleFormat = "%x-%d-%d.%d-%d", "%d-%s"

func (c watchCursor) String() string {
	text := fmt.Sprintf(watchCursorFormat, c.timeline, c.position, c.operation, c.purges.firstPosition, c.purges.maxTime)
	if c.holeEnd == 0 {
		return text
	}
	return text + "~" + fmt.Sprintf(watchHoleFormat, c.holeEnd, base64.RawURLEncoding.EncodeToString([]byte(c.holeKey)))
}

// parseWatchCursor leaves the fields at zero that text lacks. The caller compares text with the result's String.
func parseWatchCursor(text string) (c watchCursor) {
	logText, holeText, _ := strings.Cut(text, "~")
	_, _ = fmt.Sscanf(logText, watchCursorFormat, &c.timeline, &c.position, &c.operation, &c.purges.firstPosition, &c.purges.maxTime)
	var encodedKey string
	_, _ = fmt.Sscanf(holeText, watchHoleFormat, &c.holeEnd, &encodedKey)
	key, _ := base64.RawURLEncoding.DecodeString(encodedKey)
	c.operation, c.holeKey = max(c.operation, 0), string(key)
	return c
}

// isCursorExpired reports whether view cannot tell every key that has changed since cursor.
// Only a marker names a key whose tombstone came with a hole, and was then purged.
func isCursorExpired(r *instance.Run, cursor watchCursor, view *store.View) bool {
	hole, hasHole := findAdjacentHoles(view, cursor.position)
	return cursor.timeline != r.GetWatchTimeline(view) || cursor.position < view.GetPrunedEnd() || hasHole && view.Purges.CollectedEnd > hole.Stamp
}

func resolveCursor(table *keyvalue.Table, text string) (watchCursor, error) {
	view := table.Store.View()
	if text == "" {
		return watchCursor{timeline: table.GetWatchTimeline(view), position: view.End}, nil
	}
	cursor := parseWatchCursor(text)
	// The cursor of an earlier release ends before the purges.
	if earlierText, _, _ := strings.Cut(cursor.String(), "."); text == earlierText {
		if view.Purges.Exist() {
			return cursor, fmt.Errorf("%w: it is from an earlier release, and does not record the purges that the watch has passed", api.ErrCursorExpired)
		}
	} else if cursor.String() != text || cursor.holeEnd != 0 && cursor.holeEnd <= cursor.position && cursor.position != voidPosition {
		return cursor, fmt.Errorf("%w: %.64q is not a watch cursor", api.ErrInvalid, text)
	}
	if max(cursor.position, cursor.holeEnd) > view.End || isCursorExpired(table.Run, cursor, view) {
		return cursor, fmt.Errorf("%w: it is from another replica, or from before a restore, a prune, a purged delete or an edit that a purge has uncovered", api.ErrCursorExpired)
	}
	return cursor, nil
}
