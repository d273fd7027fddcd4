package protofield

// A Slab hands out new memory in pieces, so that the items of a batch cost one allocation between them, and lie together.
// Nothing is used twice. A piece that is kept keeps its whole block from the collector. The zero Slab is ready.
type Slab[T any] struct {
	free []T
	size int // of the last block
}

// largestBlock bounds the number of values that one piece can keep alive.
const largestBlock = 128

// Make returns n zero values.
func (s *Slab[T]) Make(n int) []T {
	if n > len(s.free) {
		s.size = min(max(4*s.size, n), largestBlock)
		s.free = make([]T, max(s.size, n))
	}
	piece := s.free[:n:n]
	s.free = s.free[n:]
	return piece
}

// New returns one zero value.
func (s *Slab[T]) New() *T { return &s.Make(1)[0] }

// Clone returns a copy of values, or nil if there are none.
func (s *Slab[T]) Clone(values []T) []T {
	if len(values) == 0 {
		return nil
	}
	piece := s.Make(len(values))
	copy(piece, values)
	return piece
}
