//go:build linux && !race

package server

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// hugeHeap is how much of the heap's address space is offered huge pages.
const hugeHeap = 1 << 30

// useHugePages asks for the heap to be backed by huge pages. A shard touches
// memory all over, and translating the addresses costs more than reading it,
// above all in a virtual machine. Go has no setting for this, so the advice is
// given on a block that is never touched, whose addresses the heap then reuses.
func useHugePages() {
	block := make([]byte, hugeHeap)
	_ = unix.Madvise(block, unix.MADV_HUGEPAGE) // only advice
	runtime.KeepAlive(block)
	debug.FreeOSMemory()
}
