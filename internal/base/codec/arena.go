package codec

import "reflect"

// An Arena has the memory for the slices, and the members of unions, that a Coder reads. It serves only the
// types that it is made with. They cost no allocation each, and after Reset they lie in memory that is still cached.
type Arena struct{ slabs []Slab }

// A Slab is an Arena's memory for one type.
type Slab interface {
	newOf(reflect.Type) any
	reset()
}

// NewArena returns an arena of these slabs.
func NewArena(slabs ...Slab) *Arena { return &Arena{slabs} }

// Reset wipes what has been read, to use its memory again.
func (a *Arena) Reset() {
	for _, s := range a.slabs {
		s.reset()
	}
}

// SlabOf returns a slab that grows to hold so many values. When it is full, it leaves them to the collector and starts afresh.
func SlabOf[T any](most int) Slab { return &slab[T]{of: reflect.TypeFor[T](), most: most} }

type slab[T any] struct {
	of         reflect.Type
	values     []T
	used, most int
}

func (s *slab[T]) take(n int) []T {
	if n > s.most {
		return make([]T, n)
	}
	if s.used+n > len(s.values) {
		s.values = make([]T, min(2*len(s.values)+n, s.most))
		s.used = 0
	}
	s.used += n
	return s.values[s.used-n : s.used : s.used]
}

func (s *slab[T]) newOf(t reflect.Type) any {
	if t != s.of {
		return nil
	}
	return &s.take(1)[0]
}

func (s *slab[T]) reset() {
	clear(s.values[:s.used])
	s.used = 0
}

// makeIn and newOf use the heap if the arena is nil, or has no slab for the type.
func makeIn[T any](a *Arena, n int) []T {
	if a != nil {
		for _, s := range a.slabs {
			if s, ok := s.(*slab[T]); ok {
				return s.take(n)
			}
		}
	}
	return make([]T, n)
}

func (a *Arena) newOf(t reflect.Type) any {
	if a != nil {
		for _, s := range a.slabs {
			if v := s.newOf(t); v != nil {
				return v
			}
		}
	}
	return reflect.New(t).Interface()
}
