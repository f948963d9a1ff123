package memorylimit

const MaxHeapBytes = maxHeapBytes

var (
	IsTabletProcess = &isTabletProcess
	ReadMetric      = readMetric
)
