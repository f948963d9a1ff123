package readiness

import (
	"maps"
	"slices"
	"time"
)

const (
	// A question through other devices may be lost, so it is repeated at an interval that doubles between these.
	minRequestInterval, maxRequestInterval = time.Second, 15 * time.Second
	// maxAskedHolders limits the holders that a device asks at one time.
	maxAskedHolders = 256
)

// wait is the part of a recovery that no timeout ends. The device needs the current heads of every relay, and from each holder
// of its lost incarnations the heads that it saved after their session. A relay or holder that is recovering or revoked may have
// lost those blocks too, so its own holders are awaited as well.
//
// A block may move from a holder to a relay that has already answered, and the entry is then removed. So the current heads count
// only if no awaited entry, and no device's incarnation or state, has changed since they were asked for.
type wait struct {
	// devices are the relays, and the holders of the contacts that are not settled.
	devices map[string]*awaitedDevice
	// statuses are from the last answer of each device.
	statuses map[string]deviceStatus
	// settled has the contacts whose saved heads are merged.
	settled map[Contact]bool
	// lostNames and contacts are the last result of listContacts.
	lostNames []string
	contacts  []Contact
	// isOutdated says that the current heads must be asked for again. That happens once every device has answered.
	isOutdated bool

	lastConnectionID           uint64
	lastRequestAt, nextRequest time.Time
	requestInterval            time.Duration
}

type deviceStatus struct {
	incarnationID              uint64
	isReady, isRestoringWrites bool
}

type awaitedDevice struct {
	target
	// contacts are those that the question names.
	contacts []Contact
	isAsked  bool
}

// settles reports whether the answer has the holder's saved heads. Otherwise it has what a new incarnation has recovered so far.
func (d *awaitedDevice) settles(contact Contact) bool {
	return d.IncarnationID == contact.Holder.ID || d.State == StateReady
}

func (d *awaitedDevice) hasCurrentHeads() bool {
	return d.IsRelay || slices.ContainsFunc(d.contacts, func(contact Contact) bool { return !d.settles(contact) })
}

func (d *awaitedDevice) makeQuestion() Question {
	question := d.target.makeQuestion()
	if d.IsRelay || len(d.contacts) > MaxQuestionSubjects {
		return question
	}
	for _, contact := range d.contacts {
		question.SubjectIDs = append(question.SubjectIDs, contact.Subject.ID)
	}
	if first, last := d.contacts[0], d.contacts[len(d.contacts)-1]; first.Holder == last.Holder {
		question.HolderID = first.Holder.ID
	}
	return question
}

// listContacts returns the devices whose disks are lost, and the contacts whose subject is a lost incarnation of one. Both are sorted.
func (w *wait) listContacts(table *Table, ownID uint64) (lostNames []string, contacts []Contact) {
	owner := table.owner
	isLost := func(device Incarnation) bool {
		if device.Name == owner.Name {
			return device.ID != ownID
		}
		status, found := w.statuses[device.Name]
		return found && !status.isReady && status.incarnationID != device.ID || owner.isRevoked(device.Name) || device.Name == UnknownPeerName
	}
	bySubject := make(map[string][]Contact)
	for _, contact := range table.rows.iterateContacts() {
		if isLost(contact.Subject) {
			bySubject[contact.Subject.Name] = append(bySubject[contact.Subject.Name], contact)
		}
	}
	lostNames = []string{owner.Name}
	if len(bySubject[UnknownPeerName]) > 0 {
		lostNames = append(lostNames, UnknownPeerName)
	}
	for _, relay := range table.relays {
		if relay.Name != owner.Name && isLost(Incarnation{Name: relay.Name}) {
			lostNames = append(lostNames, relay.Name)
		}
	}
	for index := 0; index < len(lostNames); index++ {
		for _, contact := range bySubject[lostNames[index]] {
			if contacts = append(contacts, contact); isLost(contact.Holder) && !w.settled[contact] && !slices.Contains(lostNames, contact.Holder.Name) {
				lostNames = append(lostNames, contact.Holder.Name)
			}
		}
	}
	slices.Sort(lostNames)
	slices.SortFunc(contacts, compareContacts)
	return lostNames, contacts
}

func (w *wait) update(table *Table, ownID uint64, check HeadChecker, tags *tagSource) {
	for _, name := range slices.Sorted(maps.Keys(w.devices)) {
		d := w.devices[name]
		d.updateProgress(check)
		for _, contact := range d.contacts {
			if d.progress == ProgressReached && d.settles(contact) {
				w.settled[contact] = true
			}
		}
	}
	lostNames, contacts := w.listContacts(table, ownID)
	if len(w.devices) > 0 && (!slices.Equal(lostNames, w.lostNames) || !slices.Equal(contacts, w.contacts)) {
		w.isOutdated = true
	}
	w.lostNames, w.contacts = lostNames, contacts
	w.updateDevices(table, tags)
	for _, d := range w.devices {
		if !w.isOutdated || d.progress == ProgressUnanswered {
			return
		}
	}
	w.isOutdated = false
	for _, name := range slices.Sorted(maps.Keys(w.devices)) {
		if d := w.devices[name]; d.hasCurrentHeads() {
			d.target, d.isAsked = tags.makeTarget(name, d.IsRelay), false
		}
	}
}

// listRelays returns the awaited relays. An unlisted one has its blocks from the others, so a tablet needs it only if one of those is lost.
func (w *wait) listRelays(table *Table) []string {
	relays := table.ListRelays()
	if table.owner.IsRelay || table.owner.IsUnlisted == nil || slices.ContainsFunc(w.lostNames, table.IsRelay) {
		return relays
	}
	if listed := slices.DeleteFunc(slices.Clone(relays), table.owner.IsUnlisted); len(listed) > 0 {
		return listed
	}
	return relays
}

// updateDevices keeps each answer whose question has named all of its device's open contacts.
func (w *wait) updateDevices(table *Table, tags *tagSource) {
	contactsByDevice := make(map[string][]Contact)
	for _, name := range w.listRelays(table) {
		contactsByDevice[name] = nil
	}
	for _, contact := range w.contacts {
		if name := contact.Holder.Name; !w.settled[contact] && name != table.owner.Name && !table.owner.isRevoked(name) {
			contactsByDevice[name] = append(contactsByDevice[name], contact)
		}
	}
	devices := make(map[string]*awaitedDevice, len(contactsByDevice))
	for _, name := range slices.Sorted(maps.Keys(contactsByDevice)) {
		d, contacts := w.devices[name], contactsByDevice[name]
		if d == nil || table.IsRelay(name) && !d.IsRelay || slices.ContainsFunc(contacts, func(contact Contact) bool { return !slices.Contains(d.contacts, contact) }) {
			d = &awaitedDevice{target: tags.makeTarget(name, table.IsRelay(name)), contacts: contacts}
		}
		devices[name] = d
	}
	w.devices = devices
}

// recordStatus takes an answer to one of the questions of w.
func (w *wait) recordStatus(answer Answer) {
	status := deviceStatus{answer.IncarnationID, answer.State == StateReady, answer.IsRestoringWrites}
	if previous, found := w.statuses[answer.Name]; !found || previous != status {
		w.statuses[answer.Name], w.isOutdated = status, true
	}
}

// isRestoringWrites reports whether the last answer of d may omit blocks that it has.
func (w *wait) isRestoringWrites(d *awaitedDevice) bool {
	return w.statuses[d.Name].isRestoringWrites && d.hasCurrentHeads()
}

// hasAllHeads reports whether every answer is merged. The device may then restore its own writes, which other devices may await.
// Like isComplete, it needs an update since the last answer.
func (w *wait) hasAllHeads() bool {
	return len(w.listDevices(func(d *awaitedDevice) bool { return d.progress != ProgressReached })) == 0
}

func (w *wait) isComplete() bool { return len(w.listPending(true)) == 0 }

// listPending returns the devices without a final answer, and if includesFetching those with unmerged heads.
func (w *wait) listPending(includesFetching bool) []string {
	return w.listDevices(func(d *awaitedDevice) bool {
		return d.progress == ProgressUnanswered || w.isRestoringWrites(d) || includesFetching && d.progress != ProgressReached
	})
}

// listDevices returns the names of the selected devices, sorted.
func (w *wait) listDevices(isSelected func(*awaitedDevice) bool) (names []string) {
	for name, d := range w.devices {
		if isSelected(d) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// takeRequest asks each device at once, and on each of its connections. While any is pending, it periodically asks
// all of them, since only their answers show that an entry has been removed or that a device has recovered.
func (w *wait) takeRequest(input Input, rows *RowSet) (request Request) {
	previousID, hasConnection := w.lastConnectionID, false
	for _, peer := range input.Connections {
		if hasConnection = hasConnection || peer.HasAnnounced; peer.HasAnnounced && peer.ID > previousID {
			w.lastConnectionID = max(w.lastConnectionID, peer.ID)
			w.nextRequest, w.requestInterval = w.lastRequestAt.Add(minRequestInterval), 0
			if d := w.devices[peer.Name]; d != nil && d.progress == ProgressUnanswered {
				d.isAsked = false
			}
		}
	}
	if !hasConnection || w.isComplete() {
		return request
	}
	isDue, holders, hasNewQuestion := !input.Now.Before(w.nextRequest), []string(nil), false
	for _, name := range slices.Sorted(maps.Keys(w.devices)) {
		d := w.devices[name]
		if !d.IsRelay {
			if len(holders) >= maxAskedHolders && d.progress == ProgressUnanswered {
				continue
			}
			holders = append(holders, name)
		}
		if (isDue || !d.isAsked) && name != UnknownPeerName {
			question := d.makeQuestion()
			if w.isRestoringWrites(d) {
				question.AnsweredRunID = 0 // Only another answer shows the end of that.
			}
			request.Questions, hasNewQuestion, d.isAsked = append(request.Questions, question), hasNewQuestion || !d.isAsked, true
		}
	}
	if hasNewQuestion {
		w.requestInterval = 0
	}
	if isDue || hasNewQuestion && w.nextRequest.After(input.Now.Add(minRequestInterval)) {
		w.requestInterval = min(max(2*w.requestInterval, minRequestInterval), maxRequestInterval)
		w.lastRequestAt, w.nextRequest = input.Now, input.Now.Add(w.requestInterval)
	}
	if len(request.Questions) > 0 {
		// A row that has lost its entry for a relay is selected only by its owner.
		request.Selection = rows.makeSelection(slices.Concat(w.lostNames, holders))
	}
	return request
}
