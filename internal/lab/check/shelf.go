package check

import (
	"fmt"
	"os"
	"slices"
	"unsafe"
)

const (
	// parts is how many pieces the subjects are dealt into. A worker holds one piece at a time.
	parts = 512
	// A pile that reaches chunkItems goes to its worker's file.
	chunkItems = 128
)

// A shelf collects items from every worker without locks: each worker has a pile
// of its own for each part. Its memory is bounded, and the rest is on file.
type shelf[T plain] [][parts]pile[T]

// Plain items have no pointers, so their bytes are all that there is to them.
type plain interface{ entry | leg | uint64 }

type pile[T plain] struct {
	items  []T
	chunks []int64 // where the earlier ones are on file
}

func bytesOf[T plain](items []T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(&items[0])), len(items)*int(unsafe.Sizeof(items[0])))
}

func (s shelf[T]) put(w *worker, key uint64, item T) {
	p := &s[w.index][key%parts]
	p.items = append(p.items, item)
	if len(p.items) == chunkItems {
		p.chunks = append(p.chunks, w.spill(bytesOf(p.items)))
		p.items = p.items[:0]
	}
}

// take removes one part, and returns it in the memory of items.
func (s shelf[T]) take(w *worker, part int, items []T) []T {
	total := 0
	for i := range s {
		total += len(s[i][part].items) + chunkItems*len(s[i][part].chunks)
	}
	items = slices.Grow(items[:0], total)
	for i := range s {
		for _, at := range s[i][part].chunks {
			if _, err := w.workers[i].spilled.ReadAt(bytesOf(items[len(items):][:chunkItems]), at); err != nil {
				w.fail(fmt.Errorf("read the checker's temporary file: %w", err))
				return nil
			}
			items = items[:len(items)+chunkItems]
		}
		items = append(items, s[i][part].items...)
		s[i][part] = pile[T]{}
	}
	return items
}

// spill adds to the worker's file, which has no name and so goes when it is closed. It returns where.
func (w *worker) spill(chunk []byte) (at int64) {
	var err error
	if w.spilled == nil {
		w.spilled, err = os.CreateTemp("", "tollgate-check-")
		if err == nil {
			err = os.Remove(w.spilled.Name())
		}
	}
	at = w.spilledBytes
	w.spilledBytes += int64(len(chunk))
	if err == nil {
		_, err = w.spilled.WriteAt(chunk, at)
	}
	if err != nil {
		w.fail(fmt.Errorf("write the checker's temporary file: %w", err))
	}
	return at
}
