package workload

import "iter"

// GenerateOverwrites yields writeCount writes that first create the keys 0 to
// keyCount-1, and then overwrite Zipf-chosen keys, so that the state stops growing.
func GenerateOverwrites(seed uint64, writeCount, keyCount int) iter.Seq[Write] {
	return func(yield func(Write) bool) {
		generator := NewGenerator(seed, keyCount)
		for writeIndex := range writeCount {
			write := Write{KeyIndex: writeIndex, Overwrite: writeIndex >= keyCount}
			if write.Overwrite {
				write.KeyIndex = generator.ChooseKeyIndex()
			}
			write.Key, write.Value = FormatKey(write.KeyIndex), generator.GenerateValue(write.KeyIndex)
			if !yield(write) {
				return
			}
		}
	}
}
