package server

import "golang.org/x/sys/unix"

// onDisk reports whether a folder is known not to be memory-backed.
func onDisk(dir string) bool {
	var s unix.Statfs_t
	return unix.Statfs(dir, &s) == nil && uint32(s.Type) != unix.TMPFS_MAGIC && uint32(s.Type) != unix.RAMFS_MAGIC
}
