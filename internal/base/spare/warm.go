package spare

import "unsafe"

//go:noescape
func prefetch(p unsafe.Pointer, size uintptr)

// Warm asks the processor for each of a value's cache lines, and does not wait for them.
func Warm[T any](v *T) uint64 {
	prefetch(unsafe.Pointer(v), unsafe.Sizeof(*v))
	return 0
}
