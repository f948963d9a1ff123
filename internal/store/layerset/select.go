package layerset

import (
	"cmp"
	"math/bits"
	"slices"
)

const (
	// maxFileCount limits the open files and the memory of their headers. An absence brings up to about 18.
	maxFileCount = 32
	// maxModelCount leaves one of maxParsedModels to an installation.
	maxModelCount = maxParsedModels - 1
	// indexCompressionRatio is that of JSON values. The space for a move does not count on it.
	indexCompressionRatio = 2
	// sampleInterval spaces the samples of a Usage after the first few.
	sampleInterval = 1024
)

// Usage describes the records of one file on which live values depend.
type Usage struct {
	// size is the sum of the sizes of count records, in the unit of FileInfo.Size.
	count, size uint64
	// sampledBytes is the length of the values of some of them, whose records have sampledSize.
	sampledBytes, sampledSize uint64
}

// Usages has the Usage of each file with a live value, by its number.
type Usages map[uint64]*Usage

// Add counts the records of reference. It calls measureValue for a few of them, which returns the length of the value.
func (u Usages) Add(reference Reference, measureValue func() int) {
	u.AddStored(reference)
	for number, size := range reference.ListFiles() {
		usage := u[number]
		if usage.count, usage.size = usage.count+1, usage.size+size; usage.count%sampleInterval == 0 || bits.OnesCount64(usage.count) == 1 {
			usage.sampledBytes, usage.sampledSize = usage.sampledBytes+uint64(measureValue()), usage.sampledSize+size
		}
	}
}

// AddStored is Add for a value that the index has too, so that its move takes no space.
func (u Usages) AddStored(reference Reference) {
	for number := range reference.ListFiles() {
		if u[number] == nil {
			u[number] = new(Usage)
		}
	}
}

// estimateIndexBytes returns what the live values that depend on a file would take in an index with compressionRatio.
func (u Usages) estimateIndexBytes(info FileInfo, compressionRatio float64) int64 {
	usage := u[info.Number]
	if usage == nil || usage.count == 0 {
		return 0
	}
	bytesPerUnit := max(float64(info.ByteCount)/float64(info.Size), float64(usage.sampledBytes)/float64(usage.sampledSize)/compressionRatio)
	return int64(bytesPerUnit * float64(usage.size))
}

// ExceedsLimits reports whether files are too many, or have too many models.
func ExceedsLimits(files []FileInfo) bool {
	return len(files) > maxFileCount || len(listModelIDs(files)) > maxModelCount
}

func listModelIDs(files []FileInfo) (ids []uint64) {
	for _, info := range files {
		if info.ModelID != 0 && !slices.Contains(ids, info.ModelID) {
			ids = append(ids, info.ModelID)
		}
	}
	return ids
}

// MeasureFiles returns the size of the adopted files.
func (s *Set) MeasureFiles() (byteCount int64) {
	_, files := s.getState()
	for _, f := range files {
		byteCount += f.ByteCount
	}
	return byteCount
}

// Room is the space that the moved values may take. Each field is at most the next.
type Room struct {
	// FreeBytes is for any file. It is negative on a full disk.
	FreeBytes int64
	// ReturnedBytes is for a file whose removal returns the space, and GainfulBytes for one whose removal returns a third more.
	ReturnedBytes, GainfulBytes int64
}

// SelectDrops returns the numbers of those of files that are damaged, over a limit, or twice as large as their live values would be
// in the index, and with dropsAll those of all files. A full disk adds the gainful ones.
// It omits the largest ones if their values do not fit into room. usesGainfulBytes says that the others need that part of it.
func (s *Set) SelectDrops(files []FileInfo, usages Usages, room Room, dropsAll bool) (numbers []uint64, usesGainfulBytes bool) {
	_, damaged := s.ListFiles()
	slices.SortStableFunc(files, func(a, b FileInfo) int {
		return cmp.Compare(usages.estimateIndexBytes(b, 1), usages.estimateIndexBytes(a, 1))
	})
	// The models of the files with the most live values stay.
	surplusModels := listModelIDs(files)
	surplusModels = surplusModels[min(len(surplusModels), maxModelCount):]
	// Half of the limit stays, so that the next installations need no collection.
	keptCount := len(files)
	if keptCount > maxFileCount {
		keptCount = maxFileCount / 2
	}
	var movedBytes int64
	for i, info := range slices.Backward(files) {
		indexBytes := usages.estimateIndexBytes(info, 1)
		isDue := dropsAll || i >= keptCount || 2*usages.estimateIndexBytes(info, indexCompressionRatio) < info.ByteCount ||
			slices.Contains(damaged, info.Number) || slices.Contains(surplusModels, info.ModelID)
		fits := indexBytes <= max(0, room.FreeBytes-movedBytes) || indexBytes <= min(info.ByteCount, room.ReturnedBytes-movedBytes)
		isGainful := room.FreeBytes < 0 && indexBytes <= min(info.ByteCount*3/4, room.GainfulBytes-movedBytes)
		if isDue && fits || isGainful {
			numbers, movedBytes, usesGainfulBytes = append(numbers, info.Number), movedBytes+indexBytes, usesGainfulBytes || !fits
		}
	}
	return numbers, usesGainfulBytes
}
