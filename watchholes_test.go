package dagkv_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
)

// watchMirror has the values that a watch has reported.
type watchMirror struct {
	values   map[string]string
	versions map[string]dagkv.Version
	cursor   string
	// eventCounts are those of the last call of followWatch.
	eventCounts map[string]int
}

func startWatchMirror(t *testing.T, node *dagkv.Node) *watchMirror {
	t.Helper()
	m := &watchMirror{versions: make(map[string]dagkv.Version)}
	_, err := node.Watch(t.Context(), dagkv.WatchOptions{OnStart: func(cursor string) { m.cursor = cursor }})
	requireNoError(t, err)
	m.values = readValues(t, node)
	return m
}

func readValues(t *testing.T, node *dagkv.Node) map[string]string {
	t.Helper()
	values := make(map[string]string)
	for _, record := range scanAll(t, node, dagkv.ScanOptions{}) {
		values[record.Key] = string(record.Value)
	}
	return values
}

// followWatch applies the events up to a write of its own, and resumes from the cursor after every eventLimit of them.
func (m *watchMirror) followWatch(t *testing.T, node *dagkv.Node, eventLimit int) error {
	t.Helper()
	last := putValue(t, node, "last", fmt.Sprint(rand.Uint64()))
	ctx, cancel := context.WithCancel(newTestContext(t))
	defer cancel()
	for m.eventCounts = make(map[string]int); m.versions["last"] != last.Version; {
		events, err := node.Watch(ctx, dagkv.WatchOptions{Cursor: m.cursor})
		if err != nil {
			return err
		}
		count := 0
		for event, err := range events {
			if err != nil {
				return err
			}
			version, _, _ := strings.Cut(string(event.Version), "-")
			if dagkv.Version(version) < m.versions[event.Key] || version == "" {
				t.Fatalf("the watch gave %+v after version %s", event, m.versions[event.Key])
			}
			m.cursor, m.versions[event.Key], m.values[event.Key] = event.Cursor, dagkv.Version(version), string(event.Value)
			if m.eventCounts[event.Key]++; event.Deleted {
				delete(m.values, event.Key)
			}
			if count++; count == eventLimit || event.Version == last.Version {
				break
			}
		}
	}
	if expected := readValues(t, node); !maps.Equal(m.values, expected) {
		t.Fatalf("the mirror has %d keys and differs from the %d of a scan", len(m.values), len(expected))
	}
	return nil
}

// returnTablet lets the closed tablet take a snapshot from relay.
func returnTablet(t *testing.T, fleet *testFleet, relay *dagkv.Node) *dagkv.Node {
	t.Helper()
	tablet := fleet.open("tablet", identity.RoleTablet, relay)
	if requireSameState(t, relay, tablet); tablet.Status().Counters.SnapshotsInstalled == 0 {
		t.Fatal("the tablet has taken no snapshot")
	}
	return tablet
}

func TestWatchMirrorCrossesSnapshots(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.configure = enableSmallSnapshots
	relay := fleet.openReady("relay", identity.RoleRelay)
	putValue(t, relay, "unchanged", "1")
	patchOrder := func(node *dagkv.Node, patch string) {
		_, err := node.Apply(t.Context(), []dagkv.Operation{{Key: "order", Patch: []byte(patch)}})
		requireNoError(t, err)
	}
	patchOrder(relay, `{"status":"open"}`)
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	mirror := startWatchMirror(t, tablet)
	for round, eventLimit := range []int{0, 1, 97} {
		// The mirror is behind two snapshots in the last round, with offline writes before each.
		for absence := range 1 + round/2 {
			requireNoError(t, tablet.Close())
			patchOrder(relay, fmt.Sprintf(`{"losing-%d-%d":true}`, round, absence))
			overwriteKeys(t, relay, byte(10*round+absence), 1200, 8000)
			tablet = fleet.open("tablet", identity.RoleTablet)
			patchOrder(tablet, fmt.Sprintf(`{"winning-%d-%d":true}`, round, absence))
			putValue(t, tablet, "key/00007", "offline")
			if round == 0 {
				requireNoError(t, mirror.followWatch(t, tablet, 0))
			}
			requireNoError(t, tablet.Close())
			tablet = returnTablet(t, fleet, relay)
		}
		requireNoError(t, mirror.followWatch(t, tablet, eventLimit))
		for key, count := range mirror.eventCounts {
			if key == "unchanged" || count > 1 && key != "order" {
				t.Fatalf("round %d has %d events for %s", round, count, key)
			}
		}
	}
}

func TestWatchCrossesASnapshotWithAPurge(t *testing.T) {
	for _, name := range []string{"known tombstone", "unknown tombstone", "tombstone of an earlier snapshot", "collected marker", "late edit"} {
		t.Run(name, func(t *testing.T) {
			fleet, start := newTestFleet(t), time.Now().Add(-time.Hour)
			fleet.configure = enableSmallSnapshots
			relay := fleet.openReady("relay", identity.RoleRelay)
			putOrderAt(t, relay, "original", start)
			requireNoError(t, fleet.openReady("late", identity.RoleTablet, relay).Close())
			tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
			mirror := startWatchMirror(t, tablet)
			requireNoError(t, tablet.Close())
			requireNoError(t, relay.ApplyAt([]dagkv.Operation{{Key: "order", Delete: true}}, start.Add(2*time.Second)))
			switch name {
			case "unknown tombstone":
			case "tombstone of an earlier snapshot":
				overwriteKeys(t, relay, 2, 100, 5000)
				requireNoError(t, returnTablet(t, fleet, relay).Close())
			default:
				tablet = fleet.open("tablet", identity.RoleTablet, relay)
				waitForConvergence(t, relay, tablet)
				requireNoError(t, errors.Join(mirror.followWatch(t, tablet, 0), tablet.Close()))
			}
			requireNoError(t, relay.PurgeTombstones())
			if waitForPurge(t, relay, "order"); name == "collected marker" {
				requireNoError(t, relay.CollectMarkers())
			}
			overwriteKeys(t, relay, 1, 100, 5000)
			tablet = returnTablet(t, fleet, relay)
			err := mirror.followWatch(t, tablet, 7)
			if name == "late edit" {
				requireNoError(t, err)
				late := fleet.open("late", identity.RoleTablet)
				putOrderAt(t, late, "late", start.Add(time.Second))
				copyHistory(t, late, relay)
				waitForConvergence(t, relay, tablet)
				err = mirror.followWatch(t, tablet, 7)
			}
			if isExpired := errors.Is(err, dagkv.ErrCursorExpired); isExpired != (name != "known tombstone") || !isExpired && err != nil {
				t.Fatalf("the watch ended with %v", err)
			}
		})
	}
}

func TestWatchRefusesAMalformedHoleCursor(t *testing.T) {
	node := newTestFleet(t).openReady("relay", identity.RoleRelay)
	cursor := startWatchMirror(t, node).cursor
	for suffix, expected := range map[string]error{"~": dagkv.ErrInvalid, "~1-YQ": dagkv.ErrInvalid, "~9-!": dagkv.ErrInvalid, "~9-YQ": dagkv.ErrCursorExpired} {
		if _, err := node.Watch(t.Context(), dagkv.WatchOptions{Cursor: cursor + suffix}); !errors.Is(err, expected) {
			t.Errorf("Watch with the suffix %q = %v, expected %v", suffix, err, expected)
		}
	}
}

// The watch has passed a stored purge of the key, whose tombstone is older than the value that the mirror has.
func TestWatchExpiresAtASecondPurgeInAHole(t *testing.T) {
	fleet, start := newTestFleet(t), time.Now().Add(-time.Hour)
	fleet.configure = enableSmallSnapshots
	relay := fleet.openReady("relay", identity.RoleRelay)
	putOrderAt(t, relay, "first", start)
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	mirror := startWatchMirror(t, tablet)
	purgeOrderAt(t, relay, start.Add(time.Second))
	waitForConvergence(t, relay, tablet)
	putValue(t, relay, "order", "second")
	waitForConvergence(t, relay, tablet)
	requireNoError(t, mirror.followWatch(t, tablet, 0))
	requireNoError(t, tablet.Close())
	purgeOrderAt(t, relay, time.Now())
	overwriteKeys(t, relay, 1, 100, 5000)
	tablet = returnTablet(t, fleet, relay)
	for range 2 {
		if err := mirror.followWatch(t, tablet, 7); !errors.Is(err, dagkv.ErrCursorExpired) {
			t.Fatalf("the watch ended with %v, expected ErrCursorExpired", err)
		}
		requireNoError(t, tablet.Close())
		tablet = fleet.open("tablet", identity.RoleTablet)
	}
}

func purgeOrderAt(t *testing.T, relay *dagkv.Node, clock time.Time) {
	t.Helper()
	requireNoError(t, relay.ApplyAt([]dagkv.Operation{{Key: "order", Delete: true}}, clock))
	requireNoError(t, relay.PurgeTombstones())
	waitForPurge(t, relay, "order")
}

// The hole has the purge that uncovers the tablet's own edit, and an edit that loses to that one.
func TestWatchExpiresAtAnUncoveredEditWithALoserFromTheHole(t *testing.T) {
	fleet, start := newTestFleet(t), time.Now().Add(-time.Hour)
	fleet.configure = enableSmallSnapshots
	relay := fleet.openReady("relay", identity.RoleRelay)
	putOrderAt(t, relay, "original", start)
	for _, name := range []string{"late", "tablet"} {
		requireNoError(t, fleet.openReady(name, identity.RoleTablet, relay).Close())
	}
	late, tablet := fleet.open("late", identity.RoleTablet), fleet.open("tablet", identity.RoleTablet)
	putOrderAt(t, late, "loser", start.Add(time.Second))
	putOrderAt(t, tablet, "uncovered", start.Add(2*time.Second))
	mirror := startWatchMirror(t, tablet)
	requireNoError(t, relay.ApplyAt([]dagkv.Operation{{Key: "order", Delete: true}}, start.Add(3*time.Second)))
	copyHistory(t, relay, tablet)
	requireNoError(t, mirror.followWatch(t, tablet, 0))
	requireNoError(t, errors.Join(tablet.Close(), relay.PurgeTombstones()))
	waitForPurge(t, relay, "order")
	copyHistory(t, late, relay)
	overwriteKeys(t, relay, 1, 100, 5000)
	if err := mirror.followWatch(t, returnTablet(t, fleet, relay), 0); !errors.Is(err, dagkv.ErrCursorExpired) {
		t.Fatalf("the watch ended with %v, expected ErrCursorExpired", err)
	}
}
