//go:build linux && !race

package server

import (
	"runtime"
	"runtime/debug"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// hugeHeap is how much of the heap's address space is offered huge pages.
const hugeHeap = 1 << 30

// UseHugePages asks for the heap to be backed by huge pages. A shard touches
// memory all over, and translating the addresses costs more than reading it,
// above all in a virtual machine. Go has no setting for this, so the advice is
// given on a block that is never touched, whose addresses the heap then reuses.
func UseHugePages() {
	// A Builder's memory is not cleared. With make, a block that begins on a page which has been
	// freed is cleared whole, so the start takes a gibibyte, and many seconds on a busy machine.
	var uncleared strings.Builder
	uncleared.Grow(hugeHeap)
	uncleared.WriteByte(0) // an empty string has no address
	block := unsafe.Slice(unsafe.StringData(uncleared.String()), hugeHeap)
	_ = unix.Madvise(block, unix.MADV_HUGEPAGE) // only advice
	runtime.KeepAlive(block)
	debug.FreeOSMemory()
}
