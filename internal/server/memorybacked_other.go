//go:build !linux

package server

// onDisk reports whether a folder is known not to be memory-backed. Only Linux says.
func onDisk(string) bool { return false }
