package spare

import "unsafe"

const cacheLine = 64

// Warm reads a byte in each of a value's cache lines. When many values are read so in a row, their cache misses overlap.
// What it returns means nothing, but must be kept somewhere, or the compiler drops the reads.
func Warm[T any](v *T) uint64 {
	bytes := unsafe.Slice((*byte)(unsafe.Pointer(v)), unsafe.Sizeof(*v))
	sum := bytes[len(bytes)-1]
	for i := 0; i < len(bytes); i += cacheLine {
		sum += bytes[i]
	}
	return uint64(sum)
}
