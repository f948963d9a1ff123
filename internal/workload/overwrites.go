package workload

import "iter"

// GenerateOverwrites yields writeCount writes that first create the keys 0 to
// keyCount-1, and then overwrite Zipf-chosen keys, so that the state stops growing.
// The first omittedCount choices that repeat a key are skipped, so as many keys
// change as in a sequence that is omittedCount writes longer.
func GenerateOverwrites(seed uint64, writeCount, keyCount, omittedCount int) iter.Seq[Write] {
	return func(yield func(Write) bool) {
		generator, isOverwritten, repeatCount := NewGenerator(seed, keyCount), make([]bool, keyCount), 0
		for writeIndex := range writeCount {
			write := Write{KeyIndex: writeIndex, Overwrite: writeIndex >= keyCount}
			if write.Overwrite {
				for write.KeyIndex = generator.ChooseKeyIndex(); isOverwritten[write.KeyIndex] && repeatCount < omittedCount; repeatCount++ {
					write.KeyIndex = generator.ChooseKeyIndex()
				}
				isOverwritten[write.KeyIndex] = true
			}
			write.Key, write.Value = FormatKey(write.KeyIndex), generator.GenerateValue(write.KeyIndex)
			if !yield(write) {
				return
			}
		}
	}
}
