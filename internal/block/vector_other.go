//go:build !amd64 || purego

package block

const hasVectorKernels = false

func compressLanes(*[8][laneCount]uint32, *byte, *[laneCount]int, int) {
	panic("compressLanes requires hasVectorKernels")
}

func rankPrefixes(_, _ *[maxRankedParents]uint32, _ int) {
	panic("rankPrefixes requires hasVectorKernels")
}
