//go:build !purego

package block

import "golang.org/x/sys/cpu"

var hasVectorKernels = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW

// compressLanes applies SHA-256's compression function to chunkCount > 0 chunks per lane, from buffers + offsets[lane] on.
//
//go:noescape
func compressLanes(state *[8][laneCount]uint32, buffers *byte, offsets *[laneCount]int, chunkCount int)

// rankPrefixes sets ranks[i] to the number of the first count > 0 prefixes that are below prefixes[i].
//
//go:noescape
func rankPrefixes(ranks, prefixes *[maxRankedParents]uint32, count int)
