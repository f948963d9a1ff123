package readiness

import (
	"slices"
	"time"
)

const (
	// MaxTabletsPerPage limits one part of a device's list of tablets.
	MaxTabletsPerPage = 1024
	// pageRetryInterval repeats a request for a page that may have been lost.
	pageRetryInterval = 5 * time.Second
)

// PageRequest asks the device Name for the tablets whose names follow After.
type PageRequest struct{ Name, After string }

// tabletPoll asks every tablet for its target, which proves that the blocks below the mark are on no device of the fleet.
type tabletPoll struct {
	// tablets are those that peers have named, and isNamed has the same names.
	tablets []string
	isNamed map[string]bool
	// hasUnnamedTablets says that a peer knows more than it has named. pages has the next request for each such peer.
	hasUnnamedTablets bool
	pages             []PageRequest
	nextPageRequest   time.Time
	// polled are the tablets whose targets are awaited, at most MaxPolledTablets. They precede nextTabletIndex in tablets.
	polled          []string
	nextTabletIndex int
}

// RecordMembers takes the devices that a peer has named with its target. If hasUnnamedTablets is set, no tablet
// is polled until the peers of RecordTabletSource have named all of theirs.
func (m *Machine) RecordMembers(relays, tablets []string, hasUnnamedTablets bool) {
	for _, name := range relays {
		m.table.AddRelay(name)
	}
	if m.isNamed == nil {
		m.isNamed = make(map[string]bool)
	}
	for _, name := range tablets {
		if name != m.table.owner.Name && !m.isNamed[name] && len(m.tablets) < RelayCapacity {
			m.tablets, m.isNamed[name] = append(m.tablets, name), true
		}
	}
	m.hasUnnamedTablets = m.hasUnnamedTablets || hasUnnamedTablets
}

// RecordTabletSource takes a device whose answer has not named its tablets.
func (m *Machine) RecordTabletSource(name string) {
	if !slices.ContainsFunc(m.pages, func(page PageRequest) bool { return page.Name == name }) {
		m.pages = append(m.pages, PageRequest{Name: name})
	}
}

// RecordTabletPage takes the answer to request. A page with fewer than MaxTabletsPerPage names is the last.
func (m *Machine) RecordTabletPage(request PageRequest, names []string) {
	if len(m.pages) == 0 || m.pages[0] != request {
		return
	}
	m.RecordMembers(nil, names, false)
	if m.nextPageRequest = (time.Time{}); len(names) == MaxTabletsPerPage {
		m.pages[0].After = names[len(names)-1]
	} else {
		m.removeFirstPage()
	}
}

func (m *Machine) removeFirstPage() {
	m.pages = m.pages[1:]
	m.hasUnnamedTablets = len(m.pages) > 0
}

// takePageRequest returns nil unless a request is due.
func (m *Machine) takePageRequest(now time.Time) *PageRequest {
	for len(m.pages) > 0 && m.table.isRevoked(m.pages[0].Name) {
		m.removeFirstPage()
	}
	if len(m.pages) == 0 || now.Before(m.nextPageRequest) {
		return nil
	}
	m.nextPageRequest = now.Add(pageRetryInterval)
	return new(m.pages[0])
}

// updatePolled adds tablets only when half of the polled ones have been reached, since each addition repeats the routed request.
func (m *Machine) updatePolled() []string {
	if m.polled = slices.DeleteFunc(m.polled, m.isTabletReached); len(m.polled) <= MaxPolledTablets/2 {
		for ; len(m.polled) < MaxPolledTablets && m.nextTabletIndex < len(m.tablets); m.nextTabletIndex++ {
			if name := m.tablets[m.nextTabletIndex]; !m.isTabletReached(name) {
				m.polled = append(m.polled, name)
			}
		}
	}
	if len(m.polled) == 0 {
		m.nextTabletIndex = 0 // A tablet may have named a new target since.
	}
	return m.polled
}

func (m *Machine) isTabletReached(name string) bool {
	t := m.targetsByName[name]
	return t != nil && t.progress == ProgressReached || m.table.isRevoked(name)
}

// hasReachedAllTablets proves, after the barrier, that the blocks below the mark are on no device of the fleet.
func (m *Machine) hasReachedAllTablets() bool {
	return !m.hasUnnamedTablets && !slices.ContainsFunc(m.tablets, func(name string) bool { return !m.isTabletReached(name) })
}

// isLargeFleet reports whether a request to every tablet would be too costly.
func (m *Machine) isLargeFleet() bool {
	return m.hasUnnamedTablets || len(m.tablets) > MaxPolledTablets
}
