//go:build linux && !race

package server

import (
	"runtime"
	"runtime/debug"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The heap's address space is offered huge pages in blocks of hugeHeap: one, and another for every three replicas.
const hugeHeap, mostHugeBlocks = 1 << 30, 4

// UseHugePages asks for the heap to be backed by huge pages. A shard touches
// memory all over, and translating the addresses costs more than reading it,
// above all in a virtual machine. Go has no setting for this, so the advice is
// given on blocks that are never touched, whose addresses the heap then reuses.
func UseHugePages(replicas int) {
	blocks := make([][]byte, min(1+replicas/3, mostHugeBlocks))
	for i := range blocks {
		blocks[i] = untouchedBlock()
		_ = unix.Madvise(blocks[i], unix.MADV_HUGEPAGE) // only advice
	}
	runtime.KeepAlive(blocks)
	debug.FreeOSMemory()
}

func untouchedBlock() []byte {
	// A Builder's memory is not cleared. With make, a block that begins on a page which has been
	// freed is cleared whole, so the start takes a gibibyte, and many seconds on a busy machine.
	var uncleared strings.Builder
	uncleared.Grow(hugeHeap)
	uncleared.WriteByte(0) // an empty string has no address
	return unsafe.Slice(unsafe.StringData(uncleared.String()), hugeHeap)
}
