package valuemodel

import "unsafe"

// MeasureMemory returns the bytes of the model's large slices, which are nearly all that a decoder needs.
func (m *Model) MeasureMemory() int {
	sizeBytes := measureSlice(m.encoded) + measureSlice(m.texts) + measureSlice(m.longTexts) + measureSlice(m.states) +
		measureSlice(m.tables.roles) + measureSlice(m.tables.entries)
	for i := range m.tables.roles {
		for _, hashed := range m.tables.roles[i].levels {
			sizeBytes += measureSlice(hashed.slots)
		}
	}
	return sizeBytes
}

func measureSlice[Element any](elements []Element) int {
	var element Element
	return cap(elements) * int(unsafe.Sizeof(element))
}
