package codec

import (
	"reflect"
	"slices"
)

// An Arena has the memory for the slices, and the members of unions, that a Coder reads. It serves only the
// types that it is made with. They cost no allocation each, and after Reset they lie in memory that is still cached.
type Arena struct {
	slabs []Slab
	types []uintptr // for each slab, the addressOfType of a pointer to its values
}

// A Slab is an Arena's memory for one type.
type Slab interface {
	pointerType() uintptr
	new() any
	reset()
	leave()
}

// NewArena returns an arena of these slabs.
func NewArena(slabs ...Slab) *Arena {
	a := &Arena{slabs: slabs}
	for _, s := range slabs {
		a.types = append(a.types, s.pointerType())
	}
	return a
}

// ReaderIn returns a Coder that reads into an arena of these slabs. Reset gives it something to read.
func ReaderIn(slabs ...Slab) *Coder { return &Coder{Arena: NewArena(slabs...), reading: true} }

// Leave leaves what has been read to whoever keeps it. The arena expects about as much again.
func (a *Arena) Leave() {
	for _, s := range a.slabs {
		s.leave()
	}
}

// Reset wipes what has been read, to use its memory again.
func (a *Arena) Reset() {
	for _, s := range a.slabs {
		s.reset()
	}
}

// SlabOf returns a slab that grows to hold so many values. When it is full, it leaves them to the collector and starts afresh.
func SlabOf[T any](most int) Slab { return &slab[T]{most: most} }

type slab[T any] struct {
	values               []T
	used, most, expected int
}

func (s *slab[T]) take(n int) []T {
	if n > s.most {
		return make([]T, n)
	}
	if s.used+n > len(s.values) {
		s.values = make([]T, min(max(2*len(s.values)+n, s.expected), s.most))
		s.used = 0
	}
	s.used += n
	return s.values[s.used-n : s.used : s.used]
}

func (s *slab[T]) pointerType() uintptr { return addressOfType((*T)(nil)) }
func (s *slab[T]) new() any             { return &s.take(1)[0] }

func (s *slab[T]) leave() {
	if s.values != nil {
		*s = slab[T]{most: s.most, expected: (s.used + len(s.values)) / 2}
	}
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

func (a *Arena) newOf(t reflect.Type, pointerType uintptr) any {
	if a != nil {
		if i := slices.Index(a.types, pointerType); i >= 0 {
			return a.slabs[i].new()
		}
	}
	return reflect.New(t).Interface()
}
