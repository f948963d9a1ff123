package topology

import "slices"

// SetSeeds replaces Config.Seeds. The links to former seeds stay, and a former seed without one is forgotten.
func (p *Planner) SetSeeds(seeds []string) {
	book := &p.book
	former := slices.DeleteFunc(slices.Clone(book.seeds), func(entry *addressEntry) bool { return slices.Contains(seeds, entry.address) })
	book.seeds = slices.DeleteFunc(book.seeds, func(entry *addressEntry) bool { return slices.Contains(former, entry) })
	for _, entry := range former {
		entry.isSeed, entry.isNeighbour = false, false
	}
	book.removeMatching(func(entry *addressEntry) bool { return entry.isRemovable() && slices.Contains(former, entry) })
	for _, address := range seeds {
		if entry := book.insertAddress(address, ""); entry != nil && !entry.isSeed {
			entry.isSeed, entry.isNeighbour, book.seeds = true, true, append(book.seeds, entry)
		}
	}
	p.config.Wake()
}
