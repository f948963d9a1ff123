package workload

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

const dispatchersPerDepot = 3

// order is a work order in progress. Its strings are JSON, and those of arrays lack the brackets.
type order struct {
	keyIndex, depot, dispatcher, technician int
	// steps are still to come, the first at nextTime. Times are Unix milliseconds.
	steps              []string
	lastTime, nextTime int64
	author             int
	site               location
	total              float64
	// staleRevision is the base of the step "comment", which is a concurrent edit.
	staleRevision *order

	kind, status, priority, createdAt, updatedAt, details                   string
	assignment, events, notes, parts, readings, photos, resolution, invoice string
}

var (
	workSteps       = newSampler(strings.Fields("note part photo reading hold reassign"), 42, 22, 14, 10, 8, 4)
	orderKinds      = newSampler(strings.Fields("repair maintenance inspection installation"), 55, 25, 12, 8)
	orderPriorities = newSampler(strings.Fields("low normal high urgent"), 15, 60, 18, 7)
	dueHours        = map[string]int64{"low": 168, "normal": 72, "high": 24, "urgent": 4}
	resolutionCodes = newSampler(strings.Fields("fixed replaced no_fault_found follow_up beyond_repair"), 55, 20, 8, 12, 5)
	quantities      = []quantity{{"pressure", "bar", 2}, {"voltage", "V", 230}, {"current", "A", 9}, {"temperature", "C", 55}, {"flow", "l/min", 14}}
)

type quantity struct {
	name, unit string
	mean       float64
}

func formatTime(unixMilliseconds int64) string {
	return time.UnixMilli(unixMilliseconds).UTC().Format(`"2006-01-02T15:04:05.000Z"`)
}

func addElement(array *string, format string, arguments ...any) {
	if *array != "" {
		*array += ","
	}
	*array += fmt.Sprintf(format, arguments...)
}

func (o *order) formatValue() []byte {
	return fmt.Appendf(nil, `{"id":"WO-%010d","type":%q,"status":%q,"priority":%q,"depot":"depot-%02d","created_at":%s,"updated_at":%s,%s,`+
		`"assignment":%s,"events":[%s],"notes":[%s],"parts":[%s],"readings":[%s],"photos":[%s],"resolution":%s,"invoice":%s}`,
		o.keyIndex, o.kind, o.status, o.priority, o.depot, o.createdAt, o.updatedAt, o.details,
		o.assignment, o.events, o.notes, o.parts, o.readings, o.photos, o.resolution, o.invoice)
}

// applyStep edits the order at nextTime, as the clock of the step's author shows it.
func (g *orderGenerator) applyStep(o *order, step string) {
	o.author = o.technician
	if slices.Contains([]string{"create", "assign", "reassign", "close", "comment"}, step) {
		o.author = o.dispatcher
	}
	o.lastTime = o.nextTime + g.clockOffsets[o.author]
	o.updatedAt = formatTime(o.lastTime)
	status := g.editOrder(o, step)
	if status == "" {
		return
	}
	o.status = status
	switch step {
	case "en_route":
		addElement(&o.events, `{"at":%s,"status":%q,%s}`, o.updatedAt, status, o.site.drawNear(g.random, 0.05).formatMembers())
	case "on_site", "complete":
		addElement(&o.events, `{"at":%s,"status":%q,%s}`, o.updatedAt, status, o.site.drawNear(g.random, 0.0002).formatMembers())
	default:
		addElement(&o.events, `{"at":%s,"status":%q}`, o.updatedAt, status)
	}
}

// editOrder returns the new status, if the step changes it.
func (g *orderGenerator) editOrder(o *order, step string) (status string) {
	const hour, quarterHour = 3_600_000, 900_000
	random := g.random
	switch step {
	case "create":
		var site string
		site, o.site = g.catalog.generateSite(o.depot)
		o.kind, o.status, o.priority, o.createdAt = orderKinds.draw(random), "open", orderPriorities.draw(random), o.updatedAt
		o.assignment, o.resolution, o.invoice = "null", "null", "null"
		o.details = fmt.Sprintf(`"due_at":%s,"customer":%s,"site":%s,"asset":%s,"description":%q`, formatTime((o.lastTime/hour+dueHours[o.priority])*hour),
			g.catalog.generateCustomer(o.depot), site, g.catalog.generateAsset(), g.text.generateText())
	case "assign", "reassign":
		o.technician = o.depot + depotCount*(dispatchersPerDepot+random.IntN(technicianCount/depotCount-dispatchersPerDepot))
		o.assignment = fmt.Sprintf(`{"technician":"tech-%04d","minutes":%d,"start":%s}`,
			o.technician, chooseItem(random, 30, 60, 60, 90, 120), formatTime((o.lastTime/quarterHour+1+random.Int64N(12))*quarterHour))
		return "assigned"
	case "hold":
		return chooseItem(random, "waiting_for_parts", "waiting_for_access", "paused")
	case "note", "comment":
		addElement(&o.notes, `{"at":%s,"by":"tech-%04d","text":%q}`, o.updatedAt, o.author, g.text.generateText())
	case "part":
		for range chooseItem(random, 1, 1, 1, 2, 3) {
			used, count := g.catalog.parts.draw(random), chooseItem(random, 1, 1, 1, 1, 2, 2, 4)
			addElement(&o.parts, `{"sku":%q,"name":%q,"quantity":%d,"unit_price":%s}`, used.sku, used.name, count, formatRounded(used.unitPrice, 2))
			o.total += float64(count) * used.unitPrice
		}
	case "reading":
		measured := chooseItem(random, quantities...)
		addElement(&o.readings, `{"at":%s,"name":%q,"value":%s,"unit":%q}`, o.updatedAt, measured.name, formatRounded(measured.mean*(1+random.NormFloat64()/6), 1), measured.unit)
	case "photo":
		addElement(&o.photos, `{"at":%s,"id":"%08x-%04x-4%03x-a%03x-%012x","bytes":%d}`, o.updatedAt,
			random.Uint32(), random.IntN(1<<16), random.IntN(1<<12), random.IntN(1<<12), random.Int64N(1<<48), int(drawLogNormal(random, 730_000, 0.5)))
	case "complete":
		minutes := 5 * (3 + random.IntN(38))
		o.resolution = fmt.Sprintf(`{"code":%q,"summary":%q,"labour_minutes":%d}`, resolutionCodes.draw(random), g.text.generateText(), minutes)
		o.total += 1.25 * float64(minutes)
		return "completed"
	case "close":
		o.invoice = fmt.Sprintf(`{"number":"INV-%09d","total":%s}`, (o.lastTime-StartUnixMilliseconds+1e9)/36, formatRounded(o.total, 2))
		return "closed"
	case "en_route", "on_site":
		return step
	}
	return ""
}
