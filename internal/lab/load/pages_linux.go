package load

import (
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// useHugePages has the kernel move the heap to pages of 2 MiB. A terminal speaks once in several seconds, so each of
// its objects misses the processor's table of pages as well as its cache. If the kernel will not, the load only costs more.
func useHugePages() {
	self, err := procfs.Self()
	if err != nil {
		return
	}
	regions, _ := self.ProcMaps()
	for _, r := range regions {
		if r.Inode == 0 && r.Perms.Write {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, r.StartAddr, r.EndAddr-r.StartAddr, unix.MADV_COLLAPSE)
		}
	}
}
